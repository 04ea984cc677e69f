"""Whole sessions against a provider with limits of its own, on a virtual clock with seeded schedules."""

import asyncio
import statistics
import time

import pytest
from support.providers import Fleet, Provider, crowd, later
from support.virtual import run_virtually

from lookahead.calls import bulk
from lookahead.calls.waste import FIRST_TOKENS
from lookahead.core.messages import Failure, Head, Part
from lookahead.quota.fairness import Owner
from lookahead.quota.limit import Limit, reserve_of
from lookahead.report.summary import summarise

pytestmark = pytest.mark.quick

SHARE = Limit(24, reserve=4)


def play(scenario, provider, gateways=1, limit=None):
    async def whole():
        fleet = Fleet(provider, gateways, limit)
        try:
            return await scenario(fleet)
        finally:
            await fleet.close()

    return run_virtually(whole())


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("limits", "limit", "change"),
    [
        ({"slots": 48}, SHARE, {"slots": 12}),
        ({"slots": 48, "frees_slots": False}, SHARE, {"slots": 12}),
        ({"slots": 48}, None, {"slots": 12}),
        ({"slots": 48}, SHARE, {"rate": 12}),
        ({"slots": 16, "status": 529, "retry_after": 0}, None, None),
        ({"window": ("tokens", 6000, 10), "headers": True}, None, None),
    ],
)
def test_no_script_sees_a_refusal_and_chains_keep_their_pace(limits, limit, change, seed):
    options = {"chains": 5, "batches": 2, "gateways": 2, "limit": limit, "change": change, "calls": (60, 120)}
    plain, ours = (run_virtually(crowd(Provider(seed, **limits), ahead=ahead, **options)) for ahead in (False, True))
    assert plain.errors == ours.errors == [] and not ours.provider.too_soon()
    assert all(a <= 1.05 * b for a, b in zip(ours.chains, plain.chains, strict=True))
    assert sum(plain.batches) > 1.5 * sum(ours.batches) and ours.provider.refused_share() < 0.1


@pytest.mark.parametrize(
    ("limits", "gain"), [({"slots": 12}, 7), ({"rate": 10}, 6), ({"window": ("requests", 60, 10)}, 4)]
)
def test_a_batch_gains_from_the_room_that_there_is(limits, gain):
    ours = run_virtually(crowd(Provider(**limits), chains=0, batches=1, ahead=True, calls=(0, 200)))
    assert not ours.errors and not ours.provider.too_soon() and 200 / ours.batches[0] > gain


class Whimsical(Provider):
    """Refuses every eighth request for 0.2 s, whatever its load."""

    def _refusal(self, now, tokens):
        return (429, 0.2) if len(self.log) % 8 == 4 else None


def test_stray_refusals_delay_only_their_own_calls():
    async def scenario(fleet):
        return await (script := fleet.script("batch")).batch(120), script.errors

    seconds, errors = play(scenario, provider := Whimsical())
    assert not errors and seconds < 6 and not provider.too_soon()


def test_a_lone_run_tries_whether_one_early_refusal_was_a_limit():
    async def scenario(fleet):
        await (script := fleet.script("batch")).session.open(fresh=True)
        first = asyncio.create_task(script.ask((keys := script.keys(8))[0]))
        for key in keys[1:]:  # As a shadow finds them.
            await asyncio.sleep(0.02)
            script.guess([key])
        await first
        for key in keys[1:]:
            await script.ask(key)
        return script.end()

    assert play(scenario, Whimsical(latency=(1, 1))) < 1.6


def test_a_lone_run_tries_again_after_two_refusals_among_a_few_calls_that_were_taken():
    class Thrice(Provider):
        def _refusal(self, now, tokens):
            return (429, 0.2) if len(self.log) in (3, 14, 20) else None

    async def scenario(fleet):
        await (script := fleet.script("batch")).session.open(fresh=True)
        first = asyncio.create_task(script.ask((keys := script.keys(40))[0]))
        for key in keys[1:20]:
            await asyncio.sleep(0.005)
            script.guess([key])
        await first
        script.guess(keys[20:])
        for key in keys[1:]:
            await script.ask(key)
        return script.end()

    assert play(scenario, Thrice(latency=(1, 1))) < 2.5


@pytest.mark.parametrize("gateways", [1, 2])
def test_guesses_are_back_soon_after_an_outage(gateways):
    async def scenario(fleet):
        chains = [asyncio.create_task(fleet.script(f"chain{number}").chain(200)) for number in range(20)]
        batches = [asyncio.create_task(fleet.script(f"batch{number}").batch(3000)) for number in range(2)]
        await asyncio.sleep(20)
        provider.slots = 0
        await asyncio.sleep(60)
        provider.slots = 1000
        await asyncio.sleep(15)
        for task in chains + batches:
            task.cancel()
        return provider.live

    provider = Provider(latency=(3, 7), retry_after=2)
    assert play(scenario, provider, gateways, Limit(80 // gateways)) > 70


async def guesses_after(fleet, provider, trouble, seconds, times=1):
    """Return how many calls beyond their seats 60 chains and two batches have, 15 s after the provider's trouble."""
    runs = [asyncio.create_task(fleet.script(f"chain{number}").chain(200)) for number in range(60)]
    runs += [asyncio.create_task(fleet.script(f"batch{number}").batch(1500)) for number in range(2)]
    for _ in range(times):
        await asyncio.sleep(25)
        before = {name: getattr(provider, name) for name in trouble}
        vars(provider).update(trouble)
        await asyncio.sleep(seconds)
        vars(provider).update(before)
    await asyncio.sleep(15)
    for task in runs:
        task.cancel()
    return provider.live - len(runs)


@pytest.mark.parametrize(("trouble", "times"), [({"slots": 0}, 1), ({"slots": 0}, 2), ({"noise": 1.0}, 3)])
def test_guesses_are_back_soon_after_a_large_provider_has_stalled(trouble, times):
    provider = Provider(latency=(3, 9))
    assert play(lambda fleet: guesses_after(fleet, provider, trouble, 3, times), provider, 2, Limit(70)) > 70


def test_a_large_providers_limit_that_has_shrunk_is_tried_only_twice():
    provider = Provider(latency=(3, 9))
    play(lambda fleet: guesses_after(fleet, provider, {"slots": 80}, 120), provider, 2, Limit(70))
    moments = {int(each.at / 5) for each in provider.log if each.status != 200 and each.at > 70}
    assert len(moments) <= 2


def test_side_effects_are_left_room_once_a_limit_is_known():
    async def scenario(fleet):
        batch, effects = fleet.script("batch"), fleet.script("effects")
        await asyncio.gather(batch.batch(400), effects.chain(25, effect=True))
        return batch.errors + effects.errors

    assert play(scenario, Provider(slots=12)) == []


@pytest.mark.parametrize(("unused", "least", "most"), [(2, 59, 64), (0, 0, 4)])
def test_a_refusal_is_shown_once_no_unused_guess_is_under_a_minute_old(unused, least, most):
    async def scenario(fleet):
        await fleet.script("batch").batch(5, 4 - unused)
        provider.slots, script, began = 0, fleet.script("chain"), time.monotonic()
        chain = asyncio.create_task(script.chain(1))
        while not script.errors:
            await asyncio.sleep(0.1)
        chain.cancel()
        return time.monotonic() - began

    provider = Provider()
    assert least < play(scenario, provider) < most


def test_a_needed_call_is_shielded_from_guesses_that_another_gateway_has_only_just_sent():
    async def scenario(fleet):
        batch, chain = fleet.script("batch"), fleet.script("chain")
        await asyncio.gather(batch.batch(30), later(0.025, lambda: chain.chain(3)))
        return chain.errors, [span for span in fleet.spans if span.key == "chain 0" and span.fate == "needed"]

    errors, [span] = play(scenario, Provider(slots=8), gateways=2)
    assert errors == [] and span.waited >= 1 and span.behind_guess


def test_a_run_that_fails_at_once_wastes_its_first_allowance_and_proven_code_starts_wider():
    async def scenario(fleet):
        bills, owner = [], Owner(program="a")
        for number, stop_after in enumerate([0, None, 0, 0]):
            before = provider.bill()
            await fleet.script(f"run{number}", 5000, owner).batch(100, stop_after)
            await asyncio.sleep(0.1)
            bills.append(provider.bill() - before)
        return bills, summarise(fleet.spans, 1)

    provider = Provider(latency=(1, 1))
    (first, whole, proven, after_failure), summary = play(scenario, provider)
    assert first == after_failure and FIRST_TOKENS <= first <= FIRST_TOKENS + 15_000
    assert (whole, proven) == (500_000, 500_000), "it starts as wide as the run that ended well"
    assert summary.tokens + summary.extra_tokens == pytest.approx(provider.bill(), rel=0.08)


@pytest.mark.parametrize(("max_waste", "most"), [(None, FIRST_TOKENS + 2 * 2000), (0.5, 1000)])
def test_wrong_guesses_that_are_quick_and_long_are_limited_by_their_tokens(max_waste, most):
    async def scenario(fleet):
        script = fleet.script("run", max_waste=max_waste)
        await script.session.open(fresh=True)
        for key in script.keys(8):
            script.tokens = 30_000
            script.guess([f"{key} long"])
            script.tokens = 20
            await script.ask(key)

    play(scenario, provider := Provider())
    assert provider.bill() - 8 * 20 <= most


@pytest.mark.parametrize(("slots", "newcomers"), [(40, 8), (5000, 200)])
def test_newcomers_start_at_once_behind_guesses_that_cannot_be_cancelled(slots, newcomers):
    async def scenario(fleet):
        for number in range(1 + slots // 48):
            script = fleet.script(f"wide{number}")
            await script.session.open(fresh=True)
            script.guess(script.keys(250))
        await asyncio.sleep(15)
        for session in list(fleet.hubs[0].sessions.values()):
            session.detach()
        assert provider.live > 0.75 * slots
        provider.latency = (1, 1)
        return await asyncio.gather(*(fleet.script(f"small{number}").chain(3) for number in range(newcomers)))

    provider = Provider(latency=(60, 60), slots=slots, frees_slots=False)
    assert max(play(scenario, provider, limit=Limit(slots, reserve=reserve_of(slots)))) < 3.1


def test_a_wait_for_a_seat_is_counted():
    async def scenario(fleet):
        wide = asyncio.create_task(fleet.script("wide").batch(4))
        await later(1, lambda: fleet.script("late").chain(1))
        await wide
        await asyncio.sleep(0.1)  # For the figures to reach the gateway.
        return fleet.hubs[0].counters

    counters = play(scenario, Provider(latency=(10, 10)), limit=Limit(4))
    assert counters["needed_waited_behind_guess"] == 1 and counters["needed_wait_seconds"] == pytest.approx(9, abs=0.1)


def test_a_large_guess_of_unknown_length_is_never_left_half_read():
    """Its server may give up on a reader that stalls, and that would look like the end of the body."""

    async def scenario(fleet):
        script = fleet.script("run")
        await script.session.open(fresh=True)
        script.guess(keys := script.keys(40))
        await asyncio.sleep(10)
        assert not script.session.flights
        for key in keys:
            await script.ask(key)

    provider = Provider(size=8 << 20)
    provider.states_length = False
    play(scenario, provider)


def test_large_early_results_are_read_only_as_the_script_makes_room():
    async def scenario(fleet):
        script = fleet.script("run")
        await script.session.open(fresh=True)
        script.guess(keys := script.keys(40))
        await asyncio.sleep(10)
        megabytes = provider.parts_read
        for key in keys:
            await script.ask(key)
        return megabytes

    provider = Provider(size=8 << 20)
    assert play(scenario, provider) <= 40 + 32 + (bulk._LANES + 1) * 8 and len(provider.log) == 40


class Streams(Provider):
    """Fails any stream that overlaps another, after it has sent some of it."""

    first_byte, fails_after = 0.0, 1.5

    async def send(self, key, request, *_, **__):
        self.log.append(key)
        self.live += 1
        is_doomed = self.live > 1
        try:
            await asyncio.sleep(self.first_byte)
            yield Part(key, 0, b"data: {}\n\n", False, Head(200, "OK", (("Content-Type", "text/event-stream"),)))
            await asyncio.sleep(self.fails_after if is_doomed else 1)
        finally:
            self.live -= 1
        yield Part(key, 1, b'data: {"error": {"type": "overloaded"}}\n\n' if is_doomed else b"data: [DONE]\n\n", True)


@pytest.mark.parametrize(("first_byte", "fails_after"), [(0.6, 1.5), (0.0, 1.1)])
def test_a_guess_that_fails_in_mid_stream_after_the_script_has_reached_it_is_not_shown(first_byte, fails_after):
    """It fails within the time that the script would have waited for a first byte."""

    async def scenario(fleet):
        script, heard = fleet.script("run"), []
        script.session._send = lambda message: (heard.append(message), script._hear(message))
        await script.batch(6)
        return [message.part.data for message in heard if hasattr(message, "part")]

    provider = Streams(first_byte=first_byte, fails_after=fails_after)
    assert set(play(scenario, provider)) == {b"data: {}\n\n", b"data: [DONE]\n\n"}


@pytest.mark.parametrize("ahead", [True, False])
@pytest.mark.parametrize("small", [Owner("bob", "small"), Owner("greedy", "small")])
def test_a_quota_is_shared_between_submitters_and_between_their_programs(small, ahead):
    """With `ahead` their guesses compete, and without, their needed calls."""

    async def scenario(fleet):
        greedy = [fleet.script(f"greedy{n}", owner=Owner("greedy", "wide")) for n in range(4 if ahead else 100)]
        others = asyncio.gather(*(each.batch(200) if ahead else each.chain(10) for each in greedy))
        await asyncio.sleep(3)
        script = fleet.script("small", owner=small)
        seconds = await (script.batch(30) if ahead else script.chain(3))
        await others
        return seconds

    assert play(scenario, Provider(), limit=Limit(20, cancellable=True)) < (6 if ahead else 4.5)


def test_a_higher_priority_goes_first():
    async def scenario(fleet):
        owners = [Owner("a", "p", 0), Owner("b", "p", 5)] * 10
        seconds = await asyncio.gather(*(fleet.script(f"run{n}", owner=each).chain(3) for n, each in enumerate(owners)))
        return statistics.mean(seconds[0::2]), statistics.mean(seconds[1::2])

    low, high = play(scenario, Provider(), limit=Limit(5))
    assert high < 0.6 * low


def test_guesses_come_all_the_way_back_once_a_provider_recovers():
    async def scenario(fleet):
        runs = asyncio.gather(fleet.script("chain").chain(400), *(fleet.script(f"b{n}").batch(1000) for n in range(4)))
        await asyncio.sleep(100)
        provider.slots, provider.peak = 60, 0
        await asyncio.sleep(120)
        runs.cancel()

    provider = Provider(slots=8)
    play(scenario, provider)
    assert provider.peak > 40


def test_a_run_whose_wrong_guesses_used_up_a_window_loses_no_second_one():
    plain = play(lambda fleet: fleet.script("run").chain(60), Provider())
    provider = Provider(window=("requests", 20, 10))
    assert play(lambda fleet: fleet.script("run").gamble(60), provider) < plain + 10


def test_calls_that_their_server_always_cuts_are_tried_only_a_few_times():
    class Cutting(Provider):
        async def send(self, key, request, *_, **__):
            tries.append(key)
            await asyncio.sleep(0.15)
            if key == "batch 0":
                yield Part(key, 0, b"{}", True, Head(200, "", ()))
            else:
                yield Part(key, 0, b"", True, None, Failure("disconnected", "cut"))

    async def scenario(fleet):
        return await fleet.script("batch").batch(8)

    tries = []
    seconds = play(scenario, Cutting())
    assert max(map(tries.count, tries)) <= 5 and seconds < 10
