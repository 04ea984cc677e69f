"""Finds out whether a live script could be resumed on another runner, by replaying its record there.

A move that nothing forces must not park a run, and only a replay can tell whether it would. So the script is ended only
after a *tryout* has come as far as the record goes. Nothing that a tryout says is saved, and it is answered from the
record alone, so it makes no request and no side effect.
"""

from __future__ import annotations

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

from lookahead.core.messages import ALONE, CALM, Arrived, Exit, Granted, Kept, Need, Park, Part, Trail, TrailKept
from lookahead.core.nodes import TRYOUT, Envelope, GoAhead, Resting, Revoke
from lookahead.gateway.fleet import Runner
from lookahead.gateway.steps import Steps
from lookahead.record import notes, trail
from lookahead.store.record import Record

LONGEST_SECONDS = 60.0  # The live script waits meanwhile. One that takes longer to replay stays where it is.


class Tryout:
    """A guest of the runner, as `fleet.Guest` describes."""

    is_suspect = False

    def __init__(self, runner: Runner, run: str, record: Record, awaited: Iterable[str]) -> None:
        """`awaited` has the keys of the calls that the live script is in. Assign the `record` after this."""
        self._runner, self._run, self._record = runner, run, record
        self._awaited = {key for key in awaited if not record.whole(key)}
        self._steps = Steps()
        self._steps.add(record.trail)
        self._recorded = self._steps.progress
        self._verdict: asyncio.Future[bool | None] = asyncio.get_running_loop().create_future()
        self._gone = asyncio.Event()
        self.obstacle = f"its replay took over {LONGEST_SECONDS:.0f} s"
        record.trail.append(trail.encode(trail.Files([(notes.LIVES,)])))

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
        if epoch != TRYOUT or self._verdict.done():
            return
        kind = type(message)
        if kind is Need:
            self._answer(message.key, is_question=bool(message.call.tool))
        elif kind is Trail:
            self._follow(message)
        elif kind is Resting:
            self._come_to_end()
        elif kind is GoAhead:
            self._decide(True)
        elif kind is Park:
            self._decide(False, f"its replay has parked at {message.line or 'a file'}")  # The reason may quote data.
        elif kind is Exit:
            self._decide(False, f"its replay has ended, with exit code {message.code}")

    def mute(self, silent: bool) -> None:
        if silent:
            self.lose(None, "", blame=False)

    def evict(self) -> None:
        self._decide(None)

    def lose(self, epoch: int | None, reason: str, blame: bool, final: bool = False) -> None:
        if epoch in (None, TRYOUT):
            self._decide(False if blame else None, reason)
            self._gone.set()

    def _answer(self, key: str, is_question: bool) -> None:
        if key.startswith(CALM):
            return self._give([Part(key, 0, b"0", True)]) if is_question else self._send(Granted(key))
        if key.startswith(ALONE):
            return self._decide(False, "it would repeat a step")
        self._awaited.discard(key)
        if parts := self._record.parts.get(key):
            self._give(parts)
        if not self._record.whole(key):
            self._come_to_end()

    def _follow(self, more: Trail) -> None:
        """Say that entries are saved, unless the script would take that as leave to act."""
        self._steps.add(more.entries)
        if self._steps.progress > self._recorded:
            self._recorded = -1
            self._come_to_end()
        elif self._steps.is_acting:
            self._decide(False, "it would send something again")
        elif more.awaited:
            self._send(TrailKept(more.first + len(more.entries)))

    def _come_to_end(self) -> None:
        """A thread is at the end of its record. The runner returns this once it has compared the output so far."""
        if not self._awaited:
            self._send(GoAhead(""))

    def _give(self, parts: list[Part]) -> None:
        for part in parts:
            self._send(Arrived(part))
        self._send(Kept(parts[-1].key, parts[-1].number))

    def _send(self, message: Any) -> None:
        self._runner.channel.send(Envelope(self._run, TRYOUT, message))

    def _decide(self, verdict: bool | None, obstacle: str = "") -> None:
        if not self._verdict.done():
            self._verdict.set_result(verdict)
            self.obstacle = obstacle
