"""What becomes of a declared rate when calls are unlike those before them. All on a virtual clock."""

import asyncio

import pytest
from support.providers import Provider
from support.rated import Metered, SharingFleet
from support.virtual import run_virtually

from lookahead.quota.limit import Limit

pytestmark = pytest.mark.quick


async def surprise(change, effect=False):
    """Teach a gateway that calls are small, and then make them large. Return the refusals, and those seen."""
    limit = Limit(output_tokens=40_000) if change == "long answers" else Limit(tokens=100_000)
    fleet = SharingFleet(provider := Metered(limit, latency=(3, 3), output=(20, 20)), limit)
    await fleet.agent("first", system=20_000, prompt=100).chain(150, effect)
    if change == "long answers":
        provider.output = 3500, 4000
    else:
        provider.empty_cache()
    agents = [fleet.agent(str(number), system=20_000, prompt=100) for number in range(30)]
    await asyncio.wait_for(asyncio.gather(*(agent.chain(2, effect) for agent in agents)), 3600)
    await fleet.close()
    return provider.refused, sum(len(agent.errors) for agent in agents)


@pytest.mark.parametrize("change", ["long answers", "a lost cache"])
def test_side_effects_count_in_full_and_are_never_refused(change):
    assert run_virtually(surprise(change, effect=True)) == (0, 0)


@pytest.mark.parametrize("change", ["long answers", "a lost cache"])
def test_calls_that_suddenly_grow_stay_within_a_limit_on_tokens(change):
    assert run_virtually(surprise(change)) == (0, 0)


def test_one_provider_with_a_bucket_does_not_get_another_with_a_window_flooded():
    limit, window = Limit(requests=60), Provider(window=("requests", 60, 60))

    async def play():
        fleet = SharingFleet(Metered(limit), limit)
        await fleet.agent("first").chain(1)
        fleet.send_to(window)
        await asyncio.gather(*(fleet.script(str(number)).chain(5) for number in range(40)))
        await fleet.close()

    run_virtually(play())
    assert window.refused_share() == 0


def test_a_rate_far_below_the_providers_bucket_holds_in_its_first_minute_too():
    async def play():
        fleet = SharingFleet(provider := Metered(Limit(requests=6000), latency=(1, 1)), Limit(requests=60))
        runs = asyncio.gather(*(fleet.agent(str(number)).chain(10) for number in range(15)))
        await asyncio.sleep(60)
        sent = provider.spent["requests"]
        await runs
        await fleet.close()
        return sent

    assert run_virtually(play()) == 60
