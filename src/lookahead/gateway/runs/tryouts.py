"""Awaits a runner's word on whether a live run could be resumed there: see `runner.tryout`."""

from __future__ import annotations

import asyncio
from contextlib import suppress
from typing import Any

from lookahead.core.nodes import TRYOUT, Revoke, Verdict
from lookahead.gateway.members.fleet import Runner

LONGEST_SECONDS = 60.0  # The live script waits meanwhile. One that takes longer to replay stays where it is.


class Tryout:
    """A guest of the runner, as `fleet.Guest` describes."""

    is_suspect = False

    def __init__(self, runner: Runner, run: str) -> None:
        self._runner, self._run = runner, run
        self._verdict: asyncio.Future[bool | None] = asyncio.get_running_loop().create_future()
        self._gone = asyncio.Event()
        self.obstacle = f"its replay took over {LONGEST_SECONDS:.0f} s"

    async def judge(self) -> bool | None:
        """Return whether the run can be resumed, or None if the runner could not tell. Its folder is free by then."""
        guests = self._runner.guests
        guests[self._run] = self
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(LONGEST_SECONDS):
                    try:
                        verdict = await self._verdict
                    finally:
                        self._runner.channel.send(Revoke(self._run, TRYOUT))
                    await self._gone.wait()
                    return verdict
            return False
        finally:
            if guests.get(self._run) is self:
                del guests[self._run]

    def hear(self, epoch: int, message: Any) -> None:
        if epoch == TRYOUT and type(message) is Verdict:
            self._decide(message.may_move is True, str(message.obstacle))

    def mute(self, silent: bool) -> None:
        if silent:
            self.lose(None, "", blame=False)

    def evict(self) -> None:
        self._decide(None)

    def lose(self, epoch: int | None, reason: str, blame: bool, final: bool = False) -> None:
        if epoch in (None, TRYOUT):
            self._decide(False if blame else None, reason)
            self._gone.set()

    def _decide(self, verdict: bool | None, obstacle: str = "") -> None:
        if not self._verdict.done():
            self._verdict.set_result(verdict)
            self.obstacle = obstacle
