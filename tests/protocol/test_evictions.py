"""When a runner's wish that a script should leave leads to a move."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest
from support.attempts import MemoryStore
from support.stand_in_runner import JOB
from support.virtual import run_virtually

from lookahead.calls.hub import Hub
from lookahead.core.messages import Trail
from lookahead.gateway.runs.attempt import Attempt
from lookahead.gateway.runs.programs import Program
from lookahead.gateway.runs.witness import Witness
from lookahead.record import trail
from lookahead.store.queue import Claim, Crashes

REQUEST = trail.Step(1, 0, True, trail.HTTP, "ask", "digest", "POST /", "script.py:1", "key", 0)


async def moves_at(step, is_from_old_runner=False):
    store = MemoryStore()
    store.epochs["run"] = 2
    attempt = Attempt(Hub(store, {}), Claim("run", 2, JOB, {}, Crashes()), AsyncMock(), Witness(Program(), Crashes()))
    attempt.try_out = AsyncMock(return_value=True)
    runner = MagicMock(boot="boot", home=((), ""), local=False, silent=False, guests={})
    runner.name = "new"
    if is_from_old_runner:
        attempt.evict()
    attempt.start(runner, store.record("run"), {})
    attempt.hear(2, Trail(0, (trail.encode(trail.Attempt(trail.VERSION)),), False))
    if not is_from_old_runner:
        attempt.evict()
    attempt.hear(2, Trail(1, (trail.encode(step),), False))
    await asyncio.sleep(1)
    assert attempt.try_out.called == attempt.cut.done()
    return attempt.cut.done()


def test_a_script_that_has_moved_does_not_move_again_for_its_old_runner():
    assert not run_virtually(moves_at(REQUEST, is_from_old_runner=True))


@pytest.mark.parametrize(("write", "strand", "moves"), [(0, 0, True), (1, 0, True), (0, 7, True), (1, 7, False)])
def test_a_script_moves_at_any_request_but_a_side_effect_of_a_thread_or_task(write, strand, moves):
    assert run_virtually(moves_at(REQUEST._replace(write=write, strand=strand))) == moves
