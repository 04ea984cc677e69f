"""Tells whether another process has changed a database since a query of the script's began to give its rows.

Under Python such a query keeps its snapshot. A resume has to run it again for the rows that were not fetched, and must
not go on with today's. So while a query is part way through, the state of the files is saved after each of the
script's own commits, and any other change to them is marked.
"""

from __future__ import annotations

from _weakrefset import WeakSet

from lookahead.script.journal.trail import Input

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.files.recorder import Recorder


class OtherWriters:
    def __init__(self, recorder: Recorder, name: str, state: Callable[[], tuple[int, ...]]) -> None:
        """`state` gives the inode, size and time of each of the database's files."""
        self._recorder, self._kind, self._state = recorder, f"sql state {name}", state
        earlier = recorder.runtime.root.earlier
        saved = (earlier and earlier.inputs.get((-1, self._kind))) or [(0, None)]
        self._last_spoilt: int = saved[-1][0]  # The queries up to this number have been overtaken.
        self._known: tuple[int, ...] | None = saved[-1][1] and tuple(saved[-1][1])
        self.cursors: WeakSet[Any] = WeakSet()  # Those that are part way through their rows.

    def follow(self, cursor: Any, number: int, began: int) -> None:
        """Note that the query with this number, which `began` at that time, has rows left after a fetch."""
        self.cursors.add(cursor)
        if (state := self._state()) != self._known:
            has_changed_since = max(state[2::3], default=0) > began
            self._save(number if has_changed_since else number - 1, state)

    def before_commit(self) -> None:
        if self.cursors and (state := self._state()) != self._known and self._known is not None:
            self._save(self._recorder.count, state)

    def after_commit(self) -> None:
        if self.cursors:
            self._save(self._last_spoilt, self._state())

    def have_overtaken(self, number: int) -> bool:
        """Return whether another process may have written since this query began. Older records do not tell."""
        return number <= self._last_spoilt or self._known not in (None, self._state())

    def _save(self, last_spoilt: int, state: tuple[int, ...]) -> None:
        self._last_spoilt, self._known = max(last_spoilt, self._last_spoilt), state
        self._recorder.runtime.journal.add(Input(0, -1, self._kind, (self._last_spoilt, state)))
