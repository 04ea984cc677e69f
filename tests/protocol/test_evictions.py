"""When a runner's wish that a script should leave leads to a move."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest
from support.attempts import MemoryStore
from support.stand_in_runner import JOB
from support.virtual import run_virtually

from lookahead.calls.home import Home
from lookahead.calls.hub import Hub
from lookahead.calls.line import Leg, Line
from lookahead.core.messages import Trail
from lookahead.core.nodes import Assign, Envelope
from lookahead.gateway.runs.attempt import Attempt
from lookahead.gateway.runs.programs import Program
from lookahead.gateway.runs.witness import Witness
from lookahead.record import trail
from lookahead.runner.stay import Stay
from lookahead.store.queue import Claim, Crashes
from lookahead.store.record import Record

REQUEST = trail.Step(1, 0, True, trail.HTTP, "ask", "digest", "POST /", "script.py:1", "key", 0)


async def moves_at(step, is_from_old_runner=False):
    store = MemoryStore()
    store.epochs["run"] = 2
    attempt = Attempt(Hub(store, {}), Claim("run", 2, JOB, {}, Crashes()), AsyncMock(), Witness(Program(), Crashes()))
    attempt.on_try_out(try_out := AsyncMock(return_value=True))
    runner = MagicMock(boot="boot", home=((), ""), local=False, silent=False, guests={}, courier=None)
    runner.name, soon = "new", asyncio.get_running_loop().call_soon
    line = Line(Leg(lambda message: soon(attempt.hear, 2, message), 2))
    runner.channel.send = lambda sent: type(sent) is Envelope and soon(line.hear, sent.message)
    stay = Stay(Home(), line, Assign("run", 2, JOB, {}, {}, (), (), False), Record(), lambda _: None)
    if is_from_old_runner:
        attempt.evict()
    attempt.start(runner, store.record("run"), (), {}, True)
    stay.receive(Trail(0, (trail.encode(trail.Attempt(trail.VERSION)),), False))
    if not is_from_old_runner:
        attempt.evict()
    await asyncio.sleep(0.1)
    stay.receive(Trail(1, (trail.encode(step),), False))
    await asyncio.sleep(1)
    assert try_out.called == attempt.cut.done() == (len(store.record("run").trail) == 1)
    return attempt.cut.done()


def test_a_script_that_has_moved_does_not_move_again_for_its_old_runner():
    assert not run_virtually(moves_at(REQUEST, is_from_old_runner=True))


@pytest.mark.parametrize(("write", "strand", "moves"), [(0, 0, True), (1, 0, True), (0, 7, True), (1, 7, False)])
def test_a_script_moves_at_any_request_but_a_side_effect_of_a_thread_or_task(write, strand, moves):
    assert run_virtually(moves_at(REQUEST._replace(write=write, strand=strand))) == moves
