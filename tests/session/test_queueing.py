"""A host with no declared quota that queues requests, and never says so."""

import heapq
import random
from types import SimpleNamespace

import pytest
from support.waiting import until

from lookahead.calls.queueing import Answer, Queueing
from lookahead.calls.scopes import host_of


def burst(latencies, width=10**6):
    """The answers to calls that are sent together, of which the last is needed, in the order in which they come."""
    free, answers = [0.0] * min(width, len(latencies)), []
    for ahead, seconds in enumerate(latencies):
        heapq.heapreplace(free, end := free[0] + seconds)
        answers.append(Answer(end, ahead, ahead == len(latencies) - 1))
    return sorted(answers)


def width_seen(answers):
    queueing = Queueing()
    for answer in answers:
        queueing.answered(answer)
    return queueing.width


@pytest.mark.quick
@pytest.mark.parametrize("width", [1, 2, 4, 8])
def test_a_queue_is_seen_and_its_width_not_overrated(width):
    assert width / 2 <= width_seen(burst([1.0] * 60, width)) <= max(2, width)


@pytest.mark.quick
def test_a_queue_that_harms_no_needed_call_is_left_alone():
    assert width_seen(burst([1.0] * 60, 2)[:-1]) is None


@pytest.mark.quick
def test_healthy_calls_of_2_to_30_seconds_are_hardly_ever_taken_for_a_queue():
    rng = random.Random(0)
    bursts = [[min(30, max(2, rng.lognormvariate(2, 0.7))) for _ in range(40)] for _ in range(1000)]
    assert sum(width_seen(burst(latencies)) is not None for latencies in bursts) <= 10


@pytest.mark.quick
def test_calls_that_are_slow_with_nothing_ahead_end_the_suspicion():
    assert width_seen([*burst([1.0] * 60, 2), Answer(10.0, 0, False)]) is None


async def test_a_host_that_queues_gets_few_guesses_and_they_are_drained(attempt, new_hub, start_sim):
    clock = SimpleNamespace(now=0.0)
    sim, hub = start_sim(), new_hub()
    (host := hub.host(host_of(sim.url)))._now = lambda: clock.now
    script = await attempt(hub, sim.url)
    script.earn(48)  # Or the limit on waste, which goes by the real clock, could hold guesses back too.

    async def call(key, seconds, guesses):
        """The needed call is answered so much later, with these wrong guesses ahead of it."""
        sim.script(["hold"] * (len(guesses) + 1))
        calls = len(sim.log())
        script.guess(*guesses)
        await until(lambda: len(sim.log()) == calls + len(guesses))
        script.drop(*guesses)
        await until(lambda: all(state == "draining" for _, _, state in host.gate.holders()))
        clock.now += 0.001
        script.need(key)
        await until(lambda: len(sim.log()) == calls + len(guesses) + 1)
        clock.now += seconds
        sim.release()
        await script.result(key)

    await call("alone", 1, [])
    for turn in range(3):
        await call(f"behind{turn}", 5, [f"wrong{turn}-{number}" for number in range(12)])
    gate = host.gate
    sim.script(["hold"] * 12)
    script.guess(*(guesses := [f"late{number}" for number in range(12)]))
    await until(lambda: any(flight.started for flight in script.session.flights))
    assert gate.demand().guessing == 2
    script.drop(*guesses)
    await until(lambda: [state for _, _, state in gate.holders()] == ["draining"] * 2)
