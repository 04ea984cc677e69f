"""Keeps a cluster's replay from writing to standard error what an earlier attempt has written there.

Such lines often differ on replay, by a duration or a path, and a new line may equal an old one. So their text is not
compared. The trail says how many writes each thread or task has made from each place in the script, between each two of
its steps, and replay drops as many. The runner sifts only what this module cannot count: see `runner.output`.
"""

from __future__ import annotations

import posix
import sys
from functools import partial
from zlib import crc32

from lookahead.core.messages import CaughtUp, Logging, Output, Withdrawn
from lookahead.process import origin
from lookahead.record import facts, trail
from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.record.past import Past
    from lookahead.script.link import Link
    from lookahead.script.replay.steps import Steps

    Key = tuple[int, int, int]  # The step of the tool call in progress or 0, the steps made in that, and a place.

_LONGEST_HELD = 64 << 10


class Logged:
    def __init__(self, steps: Steps, link: Link, past: Past) -> None:
        self._steps, self._link = steps, link
        self._is_counting = not past.lacks.logged_counts
        self._pipe = raw.stamp(raw.status(2))[:1]
        self._is_sifted = steps.is_resuming  # The runner would drop a line from the pipe that equals a saved one.
        self._counts: dict[int, dict[Key, int]] = {}  # By writer.
        self._due: dict[int, dict[Key, int]] = {}  # The same, of earlier attempts.
        self._writes: dict[int, dict[tuple[Key, int], tuple[int, int]]] = {}  # Theirs, by key and count.
        for writer in map(int, steps.facts.subjects(facts.LOGGED)):
            rows = steps.facts.take(facts.LOGGED.of(writer))
            self._due[writer] = {row[:3]: row[3] for row in rows}
            self._writes[writer] = {(row[:3], row[3]): row[4:] for row in rows if row[4:]}
        void: list[list[Any]] = [
            [one.value for one in each if one.kind.startswith(facts.LOGGED)] for each in past.taken_back
        ]
        first_tries = [tuple(row[4:] for row in rows if row[4:]) for rows in void]
        for writes in filter(None, (*first_tries, *steps.facts.take(facts.WITHDRAWN_LOGS))):
            self._link.send(Withdrawn(writes))

    def write(self, plain: Callable[[Any], Any], data: Any, is_repeat: bool) -> Any:
        """Write to descriptor 2, unless that was done before. What a skipped tool had printed `is_repeat`."""
        steps, writer = self._steps, self._steps.strands.writer()
        if steps.detached or not self._is_counting or (posix.fstat(2).st_ino,) != self._pipe:
            return plain(data)
        if is_repeat:
            return memoryview(data).nbytes
        if writer is None:
            size = self._write_new(plain, data)
            self._link.drain()
            return size
        scope, counts = steps.scope.get().number, self._counts.setdefault(writer, {})
        key = scope, steps.strands.current().counts.get(("step", scope), 0), _place()
        counts[key] = count = counts.get(key, 0) + 1
        if count <= self._due.get(writer, {}).get(key, 0):
            return memoryview(data).nbytes
        size = self._write_new(partial(self._write_announced, plain), data)
        row = *key, count, size or 0, crc32(bytes(memoryview(data))[: size or 0])
        steps.facts.note(facts.LOGGED.of(writer), row)  # A crash before this loses nothing.
        steps.journal.flush()
        self._link.drain()
        return size

    def _write_new(self, plain: Callable[[Any], Any], data: Any) -> Any:
        if not self._is_sifted:
            return plain(data)
        self._link.queue(Output(2, 0, data := bytes(memoryview(data))))  # It goes together with its count.
        return len(data)

    def _write_announced(self, plain: Callable[[Any], Any], data: Any) -> Any:
        """The runner keeps these bytes back until their count comes, so that both are saved or neither is."""
        if not 0 < memoryview(data).nbytes <= _LONGEST_HELD:
            return plain(data)
        try:
            self._link.send(Logging(bytes(memoryview(data))))
            self._link.drain()
            return plain(data)
        except BaseException:
            self._link.send(Logging(b""))
            raise

    def forgive_strand(self) -> None:
        """This thread or task is about to make again a step that was cut short, so what it writes next is new."""
        if (writer := self._steps.strands.writer()) is not None:
            counts, dues = self._counts.get(writer, {}), self._due.pop(writer, {})
            earlier = self._writes.pop(writer, {}).items()
            if writes := tuple(one for (key, nth), one in earlier if counts.get(key, 0) < nth <= dues[key]):
                self._steps.facts.note(facts.WITHDRAWN_LOGS, writes)
                self._link.send(Withdrawn(writes))
            for key, due in dues.items():
                if due > (count := counts.get(key, 0)):
                    self._steps.facts.note(facts.LOGGED.of(writer), (*key, count))

    def catch_up(self) -> None:
        """Tell the runner if replay is over. It answers only once it has compared the output so far."""
        steps = self._steps
        if self._is_sifted and steps.order.is_over:
            self._link.send(CaughtUp())
            steps.journal.add(trail.Files(()))
            steps.journal.save()
            self._is_sifted = False


def _place() -> int:
    """A name for the lines of the user's code that are in progress, which is the same in any folder."""
    frame: Any = sys._getframe(2)
    lines = []
    while frame:
        if origin.is_users(frame.f_code.co_filename):
            lines.append(frame.f_lineno)
        frame = frame.f_back
    return crc32(repr(lines).encode())
