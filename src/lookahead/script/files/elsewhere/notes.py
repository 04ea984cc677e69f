"""Keeps the trail ahead of changes to files, so that a resume knows which were made, and which may have been."""

from __future__ import annotations

from _thread import RLock
from time import monotonic

from lookahead.script.trail import Elsewhere

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from typing import Any

    from lookahead.script.runtime import Runtime

# An intent is closed if the attempt has waited for fewer than so many, or for less than this share of its time.
_AT_CHANGES, _AT_PAUSES = (8, 0.01), (16, 0.03)
_TOLD_SINGLY, _BATCH = 64, 256  # Of the changes in a burst.
_MOST_OPEN = 16  # Beyond these, an intent may be sent without a wait.


class Noted:
    """A file whose changes are noted."""

    kind = ""

    def __init__(self, path: str) -> None:
        self.path = path
        self.under_way = 0

    def state(self) -> tuple[int, ...]:
        """From which to tell later whether it has changed."""
        raise NotImplementedError

    def take_news(self) -> Sequence[Any]:
        raise NotImplementedError

    def catch_up(self) -> None:
        """No change from here on is a repeat."""
        raise NotImplementedError


class Notes:
    """A change waits until the store has its intent, and is then reported. Between the two it is in doubt.

    Where that would slow the run, the intent stays open, and covers the changes that follow too.
    """

    def __init__(self, runtime: Runtime, lock: RLock) -> None:
        self._runtime, self.lock = runtime, lock
        self._began, self._waits, self._waited = monotonic(), 0, 0.0
        self._burst = 0  # Changes since the last pause.
        self._open: dict[Noted, None] = {}
        self.unsent: dict[Noted, None] = {}  # These have news that can wait for a pause.

    def begin(self, file: Noted) -> None:
        """Call before a change, and `end` after it."""
        with self.lock:
            if file not in self._open:
                self._open[file] = None
                self._tell(file)
                if len(self._open) <= _MOST_OPEN or self._can_afford(*_AT_PAUSES):
                    began = monotonic()
                    self._runtime.journal.save()
                    self._waits, self._waited = self._waits + 1, self._waited + monotonic() - began
            file.under_way += 1

    def end(self, file: Noted) -> None:
        with self.lock:
            file.under_way -= 1
            if not file.under_way and self._can_afford(*_AT_CHANGES):
                del self._open[file]
            self._burst += 1
            if file not in self._open or self._burst <= _TOLD_SINGLY or not self._burst % _BATCH:
                self._tell(file)
            else:
                self.unsent[file] = None

    def pause(self) -> None:
        """A wait begins, in which a crash is most likely to come. It should find nothing in doubt."""
        self._burst = 0
        if self._open or self.unsent:
            with self.lock:
                for file in list(self._open) if self._can_afford(*_AT_PAUSES) else ():
                    if not file.under_way:
                        self.unsent[file] = self._open.pop(file)
                for file in list(self.unsent):
                    self._tell(file)

    def _can_afford(self, waits: int, share: float) -> bool:
        return self._waits < waits or self._waited < share * (monotonic() - self._began)

    def _tell(self, file: Noted) -> None:
        self.unsent.pop(file, None)
        self._runtime.journal.add(Elsewhere(file.kind, file.path, file in self._open, file.state(), file.take_news()))
        self._runtime.release()
