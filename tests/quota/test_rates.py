"""Limits by the minute are counted as their providers count them. All on a virtual clock."""

import asyncio
import functools
import json
import random
import statistics
import time

import pytest
from support.providers import Fleet, Provider, later
from support.rated import Metered, SharingFleet, batch
from support.virtual import run_virtually

from lookahead.calls.scopes import Selectors
from lookahead.core.errors import UsageError
from lookahead.core.messages import Request
from lookahead.dialects.hints import Budget
from lookahead.gateway.runs.programs import Programs
from lookahead.quota.estimates import Estimates, Tokens, Weight
from lookahead.quota.limit import Limit, limits_of, parse_quotas
from lookahead.quota.machine import Quota, Start

pytestmark = pytest.mark.quick


def virtually(test):
    @functools.wraps(test)
    def run(*args, **kwargs):
        run_virtually(asyncio.wait_for(test(*args, **kwargs), 3600))

    return run


def asking(model, key="sk-0000"):
    body = json.dumps({"model": model, "messages": []}).encode()
    return Request("POST", "http://provider/v1/chat/completions", (("Authorization", f"Bearer {key}"),), body)


def test_a_bucket_lets_a_call_go_as_soon_as_enough_has_refilled():
    quota = Quota(Limit(input_tokens=600))
    quota.need("first", "run", 0, 600)
    assert quota.step(0) == [Start("first")]
    quota.release("first", 2, tokens=600)
    quota.need("second", "run", 2, 100)
    assert not quota.step(2) and quota.wake_at(2) == pytest.approx(12)
    assert not quota.step(11.9) and quota.step(12)


def test_a_corrected_estimate_takes_nothing_off_other_calls_debts():
    quota = Quota(Limit(input_tokens=600))
    quota.need("slow", "run", 0, 300)
    quota.step(0)
    quota.need("quick", "run", 40, 300)
    quota.step(40)
    quota.release("quick", 40, tokens=300)
    quota.release("slow", 40, tokens=1)
    quota.need("next", "run", 40, 300)
    assert not quota.step(40)


@pytest.mark.parametrize(("readings", "seconds"), [([], 61), ([True], 31), ([True, False, True], 61)])
def test_requests_are_a_window_until_the_provider_shows_a_bucket(readings, seconds):
    quota = Quota(Limit(requests=2))
    for refills in readings:
        quota.refills("requests", refills)
    for holder in "abc":
        quota.need(holder, "run", 0)
    assert len(quota.step(0)) == 2
    assert not quota.step(seconds - 0.1) and quota.step(seconds)


@pytest.mark.parametrize(
    ("remaining", "limit", "reset", "refills"),
    [(599, 600, 0.1, True), (400, 600, 20, True), (599, 600, 60, False), (0, 1, 60, None), (5, None, 1, None)],
)
def test_headers_tell_a_bucket_from_a_window(remaining, limit, reset, refills):
    assert Budget("x-ratelimit-remaining-requests", remaining, limit, reset).refills is refills


def test_a_forecast_goes_by_what_was_measured_and_a_call_in_flight_by_its_most():
    estimates, weight = Estimates(), Weight(9000, 4000, kind="line")
    for _ in range(99):
        estimates.learn(weight, Tokens(450, 100))
    assert estimates.likely(weight) == (450, 100) and estimates.set_aside(weight) == (9000, 4000)
    assert estimates.likely(weight._replace(kind="another line")) == (9000, 0)


@pytest.mark.parametrize(("tokens", "most_seconds"), [(120_000, 25), (100_000, 70)])
@virtually
async def test_a_chain_waits_only_if_what_it_has_used_and_one_largest_call_pass_the_limit(tokens, most_seconds):
    limit = Limit(tokens=tokens)
    fleet = SharingFleet(provider := Metered(limit, latency=(1, 1), headers=False), limit)
    seconds = await fleet.agent("run", system=30_000, max_tokens=16_000).chain(20)
    await fleet.close()
    assert seconds < most_seconds and not provider.refused


@pytest.mark.parametrize("gateways", [1, 3])
@pytest.mark.parametrize("limit", [Limit(tokens=80_000), Limit(input_tokens=52_000), Limit(output_tokens=30_000)])
@virtually
async def test_a_batch_that_is_bound_by_tokens_keeps_up_with_the_refill_and_is_never_refused(limit, gateways):
    provider = Metered(limit, latency=(1, 3), output=(300, 300))
    seconds = await batch(provider, limit, 40, gateways, at_once=20, system=3000, max_tokens=1000)
    assert provider.floor() <= seconds < provider.at_the_rate() and not provider.refused


@pytest.mark.parametrize("headers", [False, True])
@pytest.mark.parametrize("gateways", [1, 4])
@virtually
async def test_lookahead_goes_on_under_a_rate_that_is_half_needed(gateways, headers):
    limit = Limit(requests=2400)
    fleet = SharingFleet(provider := Metered(limit, latency=(2, 2), headers=headers), limit, gateways)
    runs = [later(number / 2, lambda name=str(number): fleet.agent(name).batch(10)) for number in range(240)]
    seconds = await asyncio.gather(*runs)
    await fleet.close()
    assert statistics.quantiles(seconds[130:], n=10)[-1] < 2.4 and not provider.refused


@pytest.mark.parametrize("headers", [False, True])
@virtually
async def test_a_flood_of_right_guesses_leaves_a_chain_its_part_of_a_rate(headers):
    limit = Limit(requests=300)
    fleet = SharingFleet(provider := Metered(limit, latency=(3, 3), headers=headers), limit)
    chain, flood = await asyncio.gather(fleet.agent("chain").chain(50), fleet.agent("flood").batch(400))
    await fleet.close()
    assert not any(span.waited for span in fleet.spans) and not provider.refused
    assert chain < 50 * 3.25 and flood < 400


@pytest.mark.parametrize("headers", [False, True])
@virtually
async def test_a_new_thread_pool_waits_for_no_guess_that_was_right(headers):
    limit = Limit(requests=600)
    fleet = SharingFleet(Metered(limit, latency=(3, 3), headers=headers), limit)

    async def pool():
        await (script := fleet.agent("pool")).session.open(fresh=True)
        await asyncio.gather(*map(script.ask, script.keys(120)))

    await asyncio.gather(fleet.agent("flood", prompt=20, max_tokens=500).batch(900), later(50, pool))
    await fleet.close()
    assert max(span.waited for span in fleet.spans) < 1


@pytest.mark.parametrize("headers", [False, True])
@pytest.mark.parametrize("shape", ["batch", "gamble"])
@virtually
async def test_a_rise_from_three_tenths_of_a_rate_to_eight_waits_for_no_guess(shape, headers):
    limit = Limit(requests=600)
    fleet = SharingFleet(Metered(limit, latency=(3, 3), headers=headers), limit)
    starts = [number / 0.3 for number in range(30)] + [100 + number / 0.8 for number in range(80)]

    def run(name):
        return getattr(fleet.agent(name, prompt=20, max_tokens=500), shape)(10)

    await asyncio.gather(*(later(start, functools.partial(run, str(start))) for start in starts))
    await fleet.close()
    assert not any(span.waited for span in fleet.spans)


@pytest.mark.parametrize("seed", range(4))
@virtually
async def test_shares_of_a_bucket_that_move_between_gateways_never_overdraw_it(seed):
    limit, dice = Limit(input_tokens=20_000), random.Random(seed)
    fleet = SharingFleet(provider := Metered(limit, seed, latency=(0.1, 20), headers=False), limit, 4)
    agents = [fleet.agent(str(number), prompt=dice.choice([200, 2000, 14_000])) for number in range(16)]
    await asyncio.gather(*(later(dice.uniform(0, 600), lambda agent=agent: agent.batch(4)) for agent in agents))
    await fleet.close()
    assert provider.spent["requests"] >= 64 and not provider.refused


# Quotas that name a model or a key.


def test_a_quota_for_a_model_has_only_its_own_limits_and_is_cancellable_with_its_base():
    slots, rates = parse_quotas(["model[other]=16,600rpm", "model[claude-*]=50rpm,30000itpm,8000OTPM"])
    assert limits_of(slots, rates, ["model"]) == {
        "model[other]": Limit(16, 600, cancellable=True),
        "model[claude-*]": Limit(None, 50, cancellable=True, input_tokens=30_000, output_tokens=8000),
    }


@pytest.mark.parametrize("name", ["model[]", "[gpt]", "model[a,b]", "model[key:]", "model[key:sk-a-whole-secret]"])
def test_a_wrong_selector_shows_the_right_form_and_no_key(name):
    with pytest.raises(UsageError, match=r"\[key:a1b2\]") as raised:
        parse_quotas([f"{name}=4"])
    assert "whole-secret" not in str(raised.value)


@pytest.mark.parametrize(
    ("model", "key", "chosen"),
    [
        ("gpt-5", "sk-a1b2", "model[gpt-*,key:a1b2]"),
        ("gpt-5", "sk-0000", "model[gpt-5,key:0000]"),
        ("gpt-5-mini", "sk-0000", "model[other]"),
        ("llama3:8b", "sk-c3d4", "model[key:c3d4]"),
        ("llama3:8b", "sk-0000", "model[other]"),
        ("qwen3", "sk-0000", "model[qwen*,key:0000]"),
    ],
)
def test_a_request_counts_against_the_quota_that_covers_it(model, key, chosen):
    names = [f"model[{it}]" for it in ("other", "gpt-5,key:0000", "key:c3d4", "gpt-*,key:a1b2", "qwen*,key:0000")]
    names.append("search[llama3:8b]")
    assert Selectors(names).choose("model", asking(model, key), model) == chosen


def test_a_program_that_has_used_a_quota_may_need_those_for_its_models():
    program = Programs()["script.py"]
    program.quotas.add("model")
    program.has_finished = True
    assert program.may_need("model[gpt-5]") and not program.may_need("search[key:a1b2]")


@virtually
async def test_a_model_whose_rate_is_spent_holds_up_no_other():
    fleet = Fleet(Provider(latency=(1, 1)))
    fleet.hubs[0].declare({"model[big]": Limit(requests=2)})
    big, small, began = fleet.script("big"), fleet.script("small"), time.monotonic()
    big._request, small._request = (lambda key: asking("big")), (lambda key: asking("small"))
    _, seconds = await asyncio.gather(big.chain(3), small.chain(10))
    await fleet.close()
    assert seconds < 11 and time.monotonic() - began > 60
