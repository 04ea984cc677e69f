"""Guesses and quotas, through a session to a real server."""

import asyncio
import math

import pytest
from support.waiting import until

from lookahead.calls import claims
from lookahead.core.messages import Call, Exit, Granted, Guess, Leave, Part, Plan, Put, Revoked
from lookahead.quota.limit import Limit
from lookahead.quota.machine import Quota, Start


def prompts(sim, run):
    return [entry["args"]["prompt"] for entry in sim.log(run)]


async def test_a_prefetched_result_is_claimed_with_no_request_and_no_write(attempt, sim, store, run):
    script = await attempt()
    script.guess("a")
    await script.result("a")
    store.open.clear()
    script.guess("a")
    assert (await script.get("a"))[0].head.status == 200
    store.open.set()
    script.tell(Exit(0, {}))
    await script.session.idle()
    assert prompts(sim, run) == ["a"]
    assert [span.fate for span in store.record(run).timeline] == ["early"]


@pytest.mark.parametrize("step", [401, 403, 408, 409, 429, 500, 503, "cut"])
async def test_a_failed_guess_is_tried_again_and_never_shown(attempt, sim, run, step):
    sim.script([step], run=run)
    script = await attempt()
    script.guess("a")
    parts = await script.result("a")
    assert parts[0].head.status == 200 and not parts[-1].failure
    assert prompts(sim, run) == ["a", "a"]


async def test_a_guess_that_fails_after_it_is_needed_is_sent_afresh(attempt, sim, run):
    sim.script([{"status": 500, "fault": "hold"}, 502], run=run)
    script = await attempt()
    script.guess("a")
    await until(lambda: sim.log(run))
    script.need("a")
    sim.release()
    assert (await script.result("a"))[0].head.status == 502


async def test_a_needed_call_gets_its_own_failure_once(attempt, sim, run):
    sim.script([429], run=run)
    script = await attempt()
    assert (await script.get("a"))[0].head.status == 429
    assert prompts(sim, run) == ["a"]


async def test_a_guess_that_outlasts_the_timeout_is_not_a_result(attempt, start_sim):
    sim = start_sim()
    sim.script(["hold", *[{"seconds": 600}] * 20])  # The release must not answer a later try in time.
    script = await attempt(url=sim.url)
    script.guess("a", timeout=0.2)
    await until(sim.log)
    flight = min(script.session.flights, key=lambda flight: flight.started or math.inf)
    await until(lambda: flight._is_overdue)  # A gateway that has stalled gives the answer more time.
    sim.release()
    await until(lambda: flight.ended)
    assert (await script.get("a", timeout=0.2))[0].failure.kind == "read_timeout"


async def test_a_healthy_host_takes_a_wide_plan_at_once(attempt, start_sim, run):
    sim = start_sim()
    sim.script(["hold"] * 200)
    script = await attempt(url=sim.url)
    script.earn(200)
    script.guess(*map(str, range(200)))
    await until(lambda: sim.stats()["in_flight"] == 200)
    script.drop(*map(str, range(200)))
    await until(lambda: sim.stats()["cancelled"] == 200)


async def test_guesses_never_get_a_needed_call_refused_by_an_undeclared_quota(attempt, start_sim):
    script = await attempt(url=start_sim(quota=4).url)
    script.guess(*map(str, range(30)))
    for key in ["unforeseen", *map(str, range(30))]:
        assert (await script.get(key))[0].head.status == 200


@pytest.mark.parametrize("cancellable", [True, False])
async def test_with_guesses_wanting_three_times_the_quota(attempt, new_hub, start_sim, monkeypatch, cancellable):
    """A new run's wait for its seat is judged by what happens meanwhile, as its length is the machine's speed."""
    step, passed_over = Quota.step, []

    def watched(quota, *args):
        todo = step(quota, *args)
        has_guessed = any(isinstance(one, Start) and one.holder in quota._guessing for one in todo)
        if quota._joining and (has_guessed or quota._committed() < 9):
            passed_over.extend(quota._joining)
        return todo

    monkeypatch.setattr(Quota, "step", watched)
    monkeypatch.setattr(claims, "_SEAT_SECONDS", math.inf)
    monkeypatch.setattr(claims, "_SEAT_PATIENCE", None)
    sim = start_sim(quota=9, hang_up="at-once" if cancellable else "never", latency={"ask": (0.1, 0.5, 0.03, 0.3)})
    hub = new_hub(Limit(9, cancellable=cancellable))

    async def work(name, delay):
        await asyncio.sleep(delay)
        script = await attempt(hub, sim.url, name)
        for step in range(12):
            wrong = [f"wrong {step} {n}" for n in range(7)]
            script.guess(*wrong, odds=0.3)
            assert (await script.get(str(step)))[0].head.status == 200
            script.drop(*wrong)
        script.tell(Exit(0, {}))
        await script.session.idle()

    await asyncio.gather(*(work(f"run{n}", n * 0.2) for n in range(4)))
    assert sim.stats()["refused"] == 0 and sim.stats()["peak"] > 4
    assert hub.counters["calls_needed"] == 48 and hub.counters["needed_waited"] == 0 and passed_over == []
    assert bool(sim.stats()["cancelled"]) == cancellable


@pytest.mark.parametrize("cancellable", [True, False])
async def test_no_call_of_a_run_that_has_its_seat_waits(attempt, new_hub, start_sim, monkeypatch, cancellable):
    monkeypatch.setattr(claims, "_SEAT_SECONDS", math.inf)  # With no guess out yet, that is only the machine's speed.
    sim = start_sim(quota=9, hang_up="at-once" if cancellable else "never", latency={"ask": (0.1, 0.5, 0.03, 0.3)})
    hub = new_hub(Limit(9, cancellable=cancellable))

    async def work(script):
        for step in range(12):
            wrong = [f"wrong {step} {n}" for n in range(7)]
            script.guess(*wrong, odds=0.3)
            assert (await script.get(str(step)))[0].head.status == 200
            script.drop(*wrong)
        script.tell(Exit(0, {}))
        await script.session.idle()

    await asyncio.gather(*map(work, [await attempt(hub, sim.url, f"run{n}") for n in range(4)]))
    assert sim.stats()["refused"] == 0
    assert hub.counters["calls_needed"] == 48 and hub.counters["needed_waited"] == 0


async def test_a_new_run_is_seated_and_served_though_no_guess_ever_ends(attempt, new_hub, start_sim):
    sim = start_sim(quota=9, hang_up="at-once")
    hub = new_hub(Limit(9, cancellable=True))
    first = await attempt(hub, sim.url, "first")
    sim.script(["hold"] * 27, run="first")
    first.guess(*map(str, range(27)))
    await until(lambda: sim.stats()["in_flight"] > 4)
    try:
        second = await asyncio.wait_for(attempt(hub, sim.url, "second"), 60)
        assert (await second.get("needed"))[0].head.status == 200
    finally:
        first.drop(*map(str, range(27)))
        sim.release()


@pytest.mark.parametrize("cancellable", [True, False])
@pytest.mark.parametrize("end", ["success", "error", "drop", "timeout", "leave", "death", "own", "own death"])
async def test_with_a_quota_of_one_the_next_call_is_admitted(attempt, new_hub, start_sim, end, cancellable):
    sim = start_sim(quota=1, hang_up="at-once" if cancellable else "never", latency={"ask": 0.4})
    sim.script({"error": [500], "drop": ["drop"], "timeout": ["hold"]}.get(end, []))
    hub = new_hub(Limit(1, cancellable=cancellable))
    hub.longest_call = 2  # A dead script's own call keeps its slot for so long.
    first, second = await attempt(hub, sim.url, "first"), await attempt(hub, sim.url, "second")
    first.need("a", own=end.startswith("own"), timeout=1 if end == "timeout" else None)  # Drained for ten times that.
    await (first.hears(Granted) if end.startswith("own") else until(sim.log))
    second.need("b")
    if end in ("leave", "own"):
        first.tell(Leave("a"))
    elif end.endswith("death"):
        first.session.detach()
    elif end == "timeout":
        await first.result("a")
        sim.release()
    assert (await second.result("b"))[0].head.status == 200
    if end == "timeout":
        assert first.arrived["a"][0].failure.kind == "read_timeout"


async def test_a_silent_runner_gets_no_slot_for_its_guesses_until_it_is_heard_again(attempt, new_hub, start_sim):
    sim = start_sim()
    script = await attempt(new_hub(Limit(8, cancellable=True)), sim.url)
    script.session.counterpart.claims.mute(True)
    script.guess("a", "b")
    await script.get("needed")
    assert len(sim.log()) == 1
    script.session.counterpart.claims.mute(False)
    await script.result("b")


async def test_a_granted_guess_is_revoked_for_a_new_run_and_granted_again_when_needed(attempt, new_hub):
    hub = new_hub(Limit(2, cancellable=True))
    script = await attempt(hub)
    script.tell(Plan((Guess("a", Call("f", "model", "s.py:1"), None, 0.5),), {}, ()))
    await script.hears(Granted)
    other = asyncio.create_task(attempt(hub, name="other"))
    await script.hears(Revoked)
    script.heard.clear()
    script.need("a", own=True)
    assert not other.done()
    script.tell(Leave("a"))
    await other
    await script.hears(Granted)
    script.tell(Put(Part("a", 0, b"value", True)))
    await until(lambda: "a" in script.kept)


async def test_nothing_is_sent_without_a_lease(attempt, new_hub, sim, run):
    leased = [True]
    hub = new_hub(may_send=lambda: leased[0])
    script = await attempt(hub)
    leased[0] = False
    script.guess("a")
    script.need("effect.1.0", effect=True)
    await asyncio.sleep(0.2)
    assert not sim.log(run)
    leased[0] = True
    hub.reopen()
    await script.result("a"), await script.result("effect.1.0")


async def test_right_guesses_are_never_cut_off(attempt, start_sim, store, run):
    script = await attempt(url=start_sim(latency={"ask": 0.05}).url)
    keys = [str(n) for n in range(700)]
    script.guess(*keys)
    for key in keys:
        await script.result(key)  # It comes before the script asks.
        await script.get(key)
    script.tell(Exit(0, {}))
    await script.session.idle()
    assert [span.fate for span in store.record(run).timeline] == ["early"] * 700


async def test_a_few_failures_do_not_throttle_a_host(attempt, start_sim):
    sim = start_sim()
    sim.script([503, 503, 429], match="unlucky")
    sim.script(["hold"] * 101, match="held")
    script = await attempt(url=sim.url)
    script.earn(101)
    script.guess("held", "unlucky")
    await script.result("unlucky")
    script.guess(*(f"held {n}" for n in range(100)))
    await until(lambda: sim.stats()["in_flight"] == 101)


@pytest.mark.parametrize("first", ["answers", "is dropped"])
async def test_guesses_that_share_a_cacheable_prefix_follow_the_first(attempt, start_sim, first):
    sim, document = start_sim(), "word " * 2000
    sim.script(["hold"])
    script = await attempt(url=sim.url)
    script.guess(*"abcde", document=document)
    await until(sim.log)
    await script.get("e", document=document)
    assert len(sim.log()) == 2
    sim.release() if first == "answers" else script.drop("a")
    for key in "bcd":
        await script.result(key)
    assert len(sim.log()) == 5


async def test_a_guess_that_never_ends_does_not_hold_up_a_needed_call_that_failed(attempt, start_sim):
    sim = start_sim()
    sim.script(["hold"] * 20)
    script = await attempt(url=sim.url)
    script.guess("endless")
    await until(sim.log)
    assert (await script.get("a", timeout=0.2))[0].failure.kind == "read_timeout"
