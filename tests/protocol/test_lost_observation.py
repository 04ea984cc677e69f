"""A runner is lost just after its script has taken an answer, before the note of that has been saved."""

import asyncio

import pytest

from lookahead import Client
from lookahead.core.messages import Trail
from lookahead.record import trail
from lookahead.record.past import Past
from lookahead.record.steps import lacks_observation
from lookahead.store.base import Kind

START, CLOCK = trail.Start(trail.VERSION, bytes(32), None, "/"), trail.Input(0, 0, "clock.time", 5.0)


def step(key, number=1):
    return trail.Step(number, 0, True, trail.HTTP, "POST", "asked", "", "script.py:1", key, 0)


def encoded(*entries):
    return tuple(map(trail.encode, entries))


@pytest.mark.quick
@pytest.mark.parametrize(
    ("entries", "is_lacking"),
    [
        ((CLOCK, step("answered")), True),
        ((CLOCK, step("answered"), CLOCK, step("open", 2)), True),  # As on two threads.
        ((CLOCK, step("open")), False),
        ((step("answered"), CLOCK, step("open", 2)), False),
        ((CLOCK, step("answered"), trail.Observed(), CLOCK, step("open", 2)), False),
        ((CLOCK, step("answered"), trail.Attempt(trail.VERSION)), False),
        ((CLOCK._replace(kind="clock.monotonic.httpx"), step("answered")), False),
    ],
)
def test_a_saved_answer_stands_only_for_the_readings_before_its_request(entries, is_lacking):
    assert lacks_observation(encoded(START, *entries), {"answered"}) is is_lacking


async def test_the_resume_keeps_the_time_that_went_into_the_request(start_rig, start_sim):
    sim, rig = start_sim(), await start_rig()
    first = await rig.begin("run")
    first.send(Trail(0, encoded(START, CLOCK, step("key")), False))
    answer = await first.ask(sim.url, "key")
    await rig.add_runner()
    first.runner.die()
    second = await rig.next_attempt()
    past = Past(second.assign.trail)
    assert list(past.root.inputs[0, "clock.time"]) == [5.0] and not past.steps[1].is_optional
    assert await second.ask(sim.url, "key") == answer
    second.send(Trail(len(second.assign.trail), again := encoded(trail.Attempt(trail.VERSION)), False))
    second.finish()
    await rig.result("run")
    saved = await asyncio.to_thread(Client(rig.config.path).record, "run", [Kind.TRAIL])
    assert tuple(saved.trail) == second.assign.trail + again
