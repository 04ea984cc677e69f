"""The agent replaces a shadow that is stuck or has ended, and keeps one that only waits for a core."""

import asyncio
import contextlib
import subprocess
import sys
import time

import pytest
from support.virtual import run_virtually
from support.waiting import wait_until

from lookahead.agent.director import LONGEST_SLEEP, Director
from lookahead.agent.kin import Kin
from lookahead.agent.odds import BranchCounts
from lookahead.core.messages import Call, Snapshot
from lookahead.shadow.processes import snapshot
from lookahead.shadow.processes.doorkeeper import Doorkeeper
from lookahead.shadow.processes.protocol import Joined, Nudge, Working


class Fork:
    """Stands for a connection from one of the shadow's processes."""

    def __init__(self, director, is_working=False):
        self.role, self.snapshot, self._director, self._is_working = "", 0, director, is_working

    def say(self, message):
        self._director._from_shadow(self, message)

    def send(self, message):
        if type(message) is Nudge and self._is_working:
            asyncio.get_running_loop().call_soon(self.say, Working())


@contextlib.contextmanager
def waiting_script():
    """Gives a director, and the times at which it has asked for a snapshot."""
    asked = []
    director = Director(lambda message: asked.append(time.monotonic()), lambda _: None, BranchCounts(), float, Kin())
    with contextlib.closing(director):
        director.reached("key.0.0.0", Call("ask", "model", "script.py:1"))
        assert len(asked) == 1
        yield director, asked


@pytest.mark.quick
@pytest.mark.parametrize(("is_working", "snapshots"), [(True, 1), (False, 2)])
def test_a_long_pass_is_given_up_only_if_it_sleeps(is_working, snapshots):
    async def main():
        with waiting_script() as (director, asked):
            fork = Fork(director, is_working)
            fork.role = "snapshot"
            fork.say(Joined("snapshot"))
            await asyncio.sleep(LONGEST_SLEEP - 1)
            assert director.is_passing and len(asked) == 1
            await asyncio.sleep(10 * LONGEST_SLEEP)
            assert (director.is_passing, len(asked)) == (is_working, snapshots)

    run_virtually(main())


@pytest.mark.quick
def test_a_fork_that_ends_as_it_loads_is_asked_for_again_ever_less_often():
    async def main():
        with waiting_script() as (director, asked):
            for tries in range(1, 9):
                (fork := Fork(director)).say(Snapshot(""))
                fork.say(None)
                await asyncio.sleep(0.25 * 2 ** (tries - 1) - 0.01)
                assert len(asked) == tries
                await asyncio.sleep(0.02)
                assert len(asked) == tries + 1

    run_virtually(main())


@pytest.mark.parametrize(("source", "is_working"), [("while True: pass", True), ("input()", False)])
def test_a_snapshot_tells_a_process_that_computes_from_one_that_sleeps(source, is_working):
    with subprocess.Popen([sys.executable, "-c", source], stdin=subprocess.PIPE) as process:
        try:
            wait_until(lambda: snapshot._is_working(process.pid, Doorkeeper()) == is_working)
        finally:
            process.kill()
