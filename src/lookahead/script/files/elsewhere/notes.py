"""Keeps the trail ahead of changes to files, so that a resume knows which were made, and which may have been."""

from __future__ import annotations

from _thread import RLock

from lookahead.script import inputs
from lookahead.script.trail import Elsewhere

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from typing import Any

    from lookahead.script.runtime import Runtime

_CREDIT = 8  # Changes that may each wait for the store. A step earns one more, and the rest go in bursts.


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
    def __init__(self, runtime: Runtime, lock: RLock) -> None:
        self._runtime, self.lock = runtime, lock
        self._credit = _CREDIT
        self._open: dict[Noted, None] = {}  # The trail says that these may have changed since their last entry.
        self.unsent: dict[Noted, None] = {}  # These have news that can wait for a pause.

    def add(self, file: Noted) -> None:
        self.unsent.pop(file, None)
        self._runtime.journal.add(Elsewhere(file.kind, file.path, file in self._open, file.state(), file.take_news()))

    def begin(self, file: Noted) -> None:
        """Call before a change, and `end` after it."""
        with self.lock:
            if file not in self._open:
                self._open[file] = None
                self._credit -= 1
                inputs.flush()
                self.add(file)
                self._runtime.journal.save() if self._credit > -_CREDIT else self._runtime.release()
            file.under_way += 1

    def end(self, file: Noted, is_urgent: bool = True) -> None:
        with self.lock:
            file.under_way -= 1
            if self._credit > 0 and not file.under_way:
                del self._open[file]
            if is_urgent or file not in self._open:
                self.add(file)
                self._runtime.release()

    def pause(self, earned: int = 0) -> None:
        """A wait begins, in which a crash is most likely to come. It should find nothing in doubt."""
        with self.lock:
            self._credit = min(_CREDIT, max(self._credit, 0) + earned)
            if files := self._open | self.unsent:
                self._open = {file: None for file in self._open if file.under_way}
                for file in files:
                    self.add(file)
                self._runtime.release()
