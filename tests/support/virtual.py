"""A clock that moves only while every task sleeps, so that a test of timing comes out the same on any machine."""

import asyncio
import selectors
import time

import pytest


class _VirtualLoop(asyncio.SelectorEventLoop):
    """Jumps to the next timer rather than wait for it."""

    def __init__(self):
        self.now, loop = 1.0, self

        class Jump(selectors.SelectSelector):
            def select(self, timeout=None):
                assert timeout is not None, "every task waits for another"
                loop.now += timeout
                return []

        super().__init__(Jump())

    def time(self):
        return self.now


def run_virtually(coroutine):
    with asyncio.Runner(loop_factory=_VirtualLoop) as runner, pytest.MonkeyPatch.context() as patch:
        patch.setattr(time, "time", runner.get_loop().time)
        patch.setattr(time, "monotonic", runner.get_loop().time)
        return runner.run(coroutine)
