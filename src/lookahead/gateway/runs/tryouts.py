"""Finds out whether a live script could be resumed on another runner, by replaying its record there.

A move that nothing forces must not park a run, and only a replay can tell whether it would. So the script is ended only
after a *tryout* has gone through the record, and on to the first new request or command: a resume makes its last checks
there. Nothing that a tryout says is saved, and it is answered from the record alone, so it has no side effect.
"""

from __future__ import annotations

import asyncio
from contextlib import suppress
from typing import Any

from lookahead.core.messages import ALONE, CALM, Arrived, Exit, Granted, Kept, Need, Park, Part, Trail, TrailKept
from lookahead.core.nodes import TRYOUT, Envelope, GoAhead, Revoke
from lookahead.gateway.members.fleet import Runner
from lookahead.gateway.runs.steps import Steps, sends_anything
from lookahead.record import notes, trail
from lookahead.store.record import Record

LONGEST_SECONDS = 60.0  # The live script waits meanwhile. One that takes longer to replay stays where it is.


class Tryout:
    """A guest of the runner, as `fleet.Guest` describes."""

    is_suspect = False

    def __init__(self, runner: Runner, run: str, record: Record) -> None:
        """This adds a note to the `record`, so assign that afterwards."""
        self._runner, self._run, self._record = runner, run, record
        self._has_caught_up = False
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
        """A script writes its own messages, and a bad one must not close the connection that others share."""
        try:
            if epoch == TRYOUT and not self._verdict.done():
                self._hear(message)
        except Exception as error:
            self._decide(False, f"its replay could not be followed ({type(error).__name__})")

    def _hear(self, message: Any) -> None:
        kind = type(message)
        if kind is Need:
            self._answer(message.key, is_question=bool(message.call.tool))
        elif kind is Trail:
            self._follow(message)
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
        if parts := self._record.parts.get(key):
            self._give(parts)
        if not self._record.whole(key) and self._steps.progress > self._recorded:
            self._come_to_end()

    def _follow(self, more: Trail) -> None:
        """Say that entries are saved, unless the script would take that as leave to act."""
        self._steps.add(more.entries)
        is_sending = sends_anything(more.entries)
        if self._steps.is_rooted or (self._steps.is_acting and not (is_sending or self._has_caught_up)):
            self._decide(False, "it is about to do what cannot be replayed")
        elif is_sending:
            self._come_to_end()
        elif more.awaited and not self._has_caught_up:
            self._send(TrailKept(more.first + len(more.entries)))

    def _come_to_end(self) -> None:
        self._has_caught_up = True
        self._send(GoAhead(""))  # The runner returns this once it has compared the output so far.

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
