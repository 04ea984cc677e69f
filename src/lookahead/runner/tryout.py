"""Finds out whether a live script could be resumed on another runner, by replaying its record there.

A move that nothing forces must not park a run, and only a replay can tell whether it would. So the script is ended only
after a *tryout* has gone through the record, and on to the first new request or command: a resume makes its last checks
there. Nothing that a tryout says is saved, and it is answered from the record alone, so it has no side effect.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from lookahead.core.messages import ALONE, CALM, Arrived, Exit, Granted, Kept, Need, Park, Part, Trail, TrailKept
from lookahead.core.nodes import Verdict
from lookahead.record import notes, trail
from lookahead.record.steps import Steps, sends_anything
from lookahead.store.record import Record


class Tryout:
    """Takes the place of a session."""

    def __init__(
        self,
        record: Record,
        to_agent: Callable[[Any], None],
        tell: Callable[[Verdict], None],
        after_output: Callable[[Callable[[], None]], None],
    ) -> None:
        """This adds a note to the `record`, so start the script from that.

        `after_output` calls back once what the script has printed so far has been compared with the record.
        """
        self._record, self._send, self._tell, self._after_output = record, to_agent, tell, after_output
        self._has_caught_up = self._is_decided = False
        self._steps = Steps()
        self._steps.add(record.trail)
        self._recorded = self._steps.progress
        record.trail.append(trail.encode(trail.Files([(notes.LIVES,)])))

    def receive(self, message: Any) -> None:
        kind = None if self._is_decided else type(message)
        if kind is Need:
            self._answer(message.key, is_question=bool(message.call.tool))
        elif kind is Trail:
            self._follow(message)
        elif kind is Park:
            self._decide(False, f"its replay has parked at {message.line or 'a file'}")  # The reason may quote data.
        elif kind is Exit:
            self._decide(False, f"its replay has ended, with exit code {message.code}")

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
        self._after_output(lambda: self._decide(True))

    def _give(self, parts: list[Part]) -> None:
        for part in parts:
            self._send(Arrived(part))
        self._send(Kept(parts[-1].key, parts[-1].number))

    def _decide(self, may_move: bool, obstacle: str = "") -> None:
        if not self._is_decided:
            self._is_decided = True
            self._tell(Verdict(may_move, obstacle))
