"""What a session saves, in which order, and what a later attempt makes of it."""

import asyncio

import pytest
from support.waiting import until

from lookahead.calls import saver
from lookahead.core.messages import Exit, Granted, Head, Kept, Leave, Output, Park, Part, Put, Trail, TrailKept
from lookahead.store.base import Kind

EFFECT = "effect.1.0"


async def test_a_stall_holds_back_the_script_and_not_the_shadow(attempt, store, sim, run):
    script = await attempt()
    store.open.clear()
    store.errors = 3
    script.tell(Trail(0, (b"x", b"y")))
    script.need("a")
    script.need(EFFECT, effect=True)
    await until(lambda: script.arrived["a"])
    assert not script.kept and [entry["tool"] for entry in sim.log(run)] == ["ask"]
    store.open.set()
    await script.result("a"), await script.result(EFFECT)
    assert await script.hears(TrailKept) == TrailKept(2)
    assert [kind for kind, *_ in store.saved[run]][:2] == [Kind.TRAIL, Kind.INTENT]
    assert len(sim.log(run)) == 2


async def test_a_guesss_result_gathers_until_the_script_asks_for_it(attempt, store, run, monkeypatch):
    monkeypatch.setattr(saver, "HOLD_SECONDS", 1e6)
    script = await attempt()
    script.guess("guessed")
    await until(lambda: script.arrived["guessed"])
    assert not (store.saved[run] or script.session.hub.saver._drafts or script.session.hub.saver._writes)
    await script.get("guessed"), await script.get("asked")
    assert [(it.key, it.is_early) for it in script.heard if type(it) is Kept] == [("guessed", True), ("asked", False)]


async def test_a_resumed_run_gets_the_same_results_and_asks_nothing_again(attempt, sim, run):
    first = await attempt()
    first.guess("guessed")
    results = [await first.get("a"), await first.result("guessed"), await first.get(EFFECT, effect=True)]
    first.tell(Trail(0, (b"x",)))
    await first.hears(TrailKept)
    second = await attempt()
    second.guess("guessed")
    assert [await second.get("a"), await second.get("guessed"), await second.get(EFFECT, effect=True)] == results
    assert second.record.trail == [b"x"] and len(sim.log(run)) == 3


@pytest.mark.parametrize("same_gateway", [True, False])
async def test_a_side_effect_outlives_its_script_and_is_sent_once(attempt, new_hub, start_sim, store, same_gateway):
    sim, hub = start_sim(), new_hub()
    sim.script(["hold"])
    first = await attempt(hub, sim.url)
    first.need(EFFECT, effect=True)
    await until(sim.log)
    first.session.detach()
    second = await attempt(hub if same_gateway else None, sim.url, orphan=lambda key, epoch: first.session.idle())
    second.need(EFFECT, effect=True)
    sim.release()
    assert (await second.result(EFFECT))[0].head.status == 200
    assert len(sim.log()) == 1


@pytest.mark.parametrize("is_cut", [True, False])
async def test_no_call_starts_while_a_side_effects_stream_may_be_cut(attempt, sim, run, is_cut):
    first, is_known = await attempt(), asyncio.Event()
    first.need(EFFECT, effect=True, own=True)
    await first.hears(Granted)
    first.tell(Put(Part(EFFECT, 0, b"session 1", False, Head(200, "OK", ()))))
    await first.session.flushed()
    second = await attempt(orphan=lambda key, epoch: is_known.wait())
    second.need(EFFECT, effect=True), second.need("left"), second.need("next"), second.tell(Leave("left"))
    assert not second.session.flights
    if not is_cut:
        first.tell(Put(Part(EFFECT, 1, b"", True)))
        await first.session.flushed()
    is_known.set()
    await (second.hears(Park) if is_cut else second.result("next"))
    assert len(sim.log(run)) == (not is_cut)


@pytest.mark.parametrize("own", [True, False])
async def test_an_unknown_outcome_parks(attempt, new_hub, start_sim, store, run, own):
    sim, hub = start_sim(), new_hub()
    sim.script(["hold"])
    first = await attempt(hub, sim.url)
    first.need(EFFECT, effect=True, own=own)
    await (first.hears(Granted) if own else until(sim.log))
    if own:
        first.tell(Leave(EFFECT))
    await hub.close()
    second = await attempt(url=sim.url)
    second.need(EFFECT, effect=True)
    park = await second.hears(Park)
    assert (park.key, park.line) == (EFFECT, "script.py:2")
    assert (await second.session.ended).park == store.endings[run].park == park
    assert len(sim.log()) == (not own)


async def test_an_intent_that_was_never_acted_on_is_taken_back(attempt, store, sim, run):
    first = await attempt()
    store.open.clear()
    before = first.session.recorder.mark
    first.need(EFFECT, effect=True)
    await until(lambda: first.session.recorder.mark != before)
    first.session.detach()
    store.open.set()
    await first.session.idle()
    assert not sim.log(run)
    second = await attempt()
    await second.get(EFFECT, effect=True)
    assert len(sim.log(run)) == 1


async def test_an_attempt_that_was_taken_over_changes_nothing(attempt, store, sim, run):
    first = await attempt()
    await attempt()
    first.tell(Output(1, 0, b"stale"))
    first.need(EFFECT, effect=True)
    assert await first.session.ended is None
    await first.session.idle()
    record = store.record(run)
    assert not (sim.log(run) or record.intents or record.output[1])


@pytest.mark.parametrize("printed", [True, False])
async def test_a_stream_cut_by_a_crash_is_never_spliced(attempt, new_hub, start_sim, store, run, printed):
    sim, hub = start_sim(), new_hub()
    sim.script(["stall"])
    first = await attempt(hub, sim.url)
    first.tell(Output(1, 0, b"before "))
    first.need("a", stream=True)
    await until(lambda: first.kept)
    if printed:
        first.tell(Output(1, 7, b"its start"))
    await first.session.flushed()
    await hub.close()
    second = await attempt(url=sim.url)
    second.need("a", stream=True)
    if printed:
        *start, end = await second.result("a")
        assert start == store.record(run).parts["a"] and end.failure.kind == "ours" and len(sim.log()) == 1
    else:
        assert await second.result("a") == store.record(run).whole("a") and len(sim.log()) == 2


@pytest.mark.parametrize(("code", "asked"), [(0, 1), (-2, 2)])
async def test_a_stream_that_the_script_left_replays_unless_that_was_ctrl_c(attempt, start_sim, code, asked):
    sim = start_sim()
    sim.script(["stall"])
    first = await attempt(url=sim.url)
    first.need("a", stream=True)
    await until(lambda: first.kept)
    first.tell(Leave("a"))
    first.tell(Exit(code, {}))
    await first.session.idle()
    second = await attempt(url=sim.url)
    parts = await second.get("a", stream=True)
    assert len(sim.log()) == asked
    assert parts[:-1] == first.arrived["a"] if code == 0 else parts[-1].failure is None


async def test_output_is_saved_once(attempt, store, run):
    first = await attempt()
    first.tell(Output(1, 0, b"one "))
    first.tell(Output(2, 0, b"error"))
    await first.session.flushed()
    second = await attempt()
    second.tell(Output(1, 0, b"on"))
    second.tell(Output(1, 2, b"e two"))
    second.tell(Exit(3, {}))
    assert (await second.session.ended).code == 3
    assert store.record(run).output == {1: b"one two", 2: b"error"}


async def test_a_large_result_is_saved_whole(attempt, store, run):
    script = await attempt()
    script.guess("a", reply="<bytes 5000000>")
    parts = await script.get("a", reply="<bytes 5000000>")
    assert sum(len(part.data) for part in parts) > 5_000_000 and store.record(run).whole("a") == parts


async def test_no_request_is_stored(attempt, store, run):
    script = await attempt()
    for turn in range(3):
        await script.get(f"{turn}", reply="<words 3>")
    script.tell(Exit(0, {}))
    await script.session.idle()
    record = store.record(run)
    stored = repr((record.parts, record.timeline))
    assert len(record.timeline) == 3 and run not in stored and "Reply as" not in stored and "127.0.0.1" not in stored


async def test_a_call_that_is_cut_off_after_the_next_attempt_began_is_in_the_timeline(
    attempt, new_hub, start_sim, store, run
):
    sim, hub, counted = start_sim(), new_hub(), []
    hub.on_span = lambda _, span: counted.append(span)
    sim.script(["hold"])
    first = await attempt(hub, sim.url)
    first.need("a")
    await until(sim.log)
    first.session.detach()
    await attempt(url=sim.url)
    first.session.hang_up()
    await first.session.idle()
    [span] = counted
    assert span.tokens and [(saved.key, saved.tokens) for saved in store.record(run).timeline] == [("a", span.tokens)]
