"""Tells whether another process has changed a database since a query or a transaction of the script's began.

Under Python such a query keeps its snapshot. A resume has to run it again for the rows that were not fetched, and must
not go on with today's. The same goes for a transaction that it runs again. So while either is part way through, the
state of the files is saved after each of the script's own commits, and any other change to them is marked.

A script that stops changes those files too. Python's exit folds a write-ahead log into the database, and a resume
may take a clean-up's commit back. So a digest of the rows is saved before either.
"""

from __future__ import annotations

from _weakrefset import WeakSet
from contextlib import contextmanager
from time import monotonic

from lookahead.record import facts
from lookahead.script.files.cleanups import digest_of_rows
from lookahead.script.files.recorder import Allowance

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Any

    from lookahead.script.files.recorder import Recorder


class OtherWriters:
    def __init__(self, recorder: Recorder, name: str, state: Callable[[], tuple[int, ...]]) -> None:
        """`state` gives the inode, size and time of each of the database's files."""
        self._recorder, self._facts, self._read_state = recorder, recorder.steps.facts, state
        self._state_fact, self._rows_fact = facts.SQL_STATE.of(name), facts.SQL_ROWS.of(name)
        self._unsaved_fact = facts.SQL_UNSAVED.of(name)
        self._unsaved: tuple[int, ...] | None = None  # The files when the script last read what was not saved.
        self._time = Allowance(4, 0.02)
        self._seen: tuple[int, ...] | None = None  # The files as the script last left or found them.
        self._is_followed = False  # The commit that is under way.
        saved = self._facts.all(self._state_fact) or [(0, None)]
        self._last_spoilt: int = saved[-1][0]  # The queries up to this number have been overtaken.
        self._known: tuple[int, ...] | None = saved[-1][1] and tuple(saved[-1][1])
        self.cursors: WeakSet[Any] = WeakSet()  # Those that are part way through their rows, and transactions.

    def follow(self, cursor: Any, number: int, began: int) -> None:
        """Note that the query with this number, which `began` at that time, has rows left after a fetch."""
        self.cursors.add(cursor)
        if (state := self._state()) != self._known:
            has_changed_since = max(state[2::3], default=0) > began
            self._save(number if has_changed_since else number - 1, state)

    def note_unsaved(self) -> None:
        """The script reads something that replay will have to read from the files again."""
        if (state := self._state()) != self._unsaved:
            self._unsaved = state
            self._facts.note(self._unsaved_fact, (state, None))

    def lacks_unsaved(self, last_time: int) -> bool:
        """Whether the files have changed since any such read. Older records tell only the time of their last note."""
        states: set[tuple[int, ...]] = set()
        for state, replaced in self._facts.all(self._unsaved_fact):
            states = states - {tuple(replaced or ())} | {tuple(state)}
        return states != {self._state()} if states else max(self._state()[2::3], default=0) > last_time

    def before_statement(self) -> None:
        """What another process has committed may be the word that the script is waiting for."""
        seen, self._seen = self._seen, (state := self._state())
        waits = self._recorder.parts.waits
        if state != seen and any(state[1::3]) and max(state[2::3]) > waits.began:
            waits.happens()

    def before_commit(self) -> None:
        if self.cursors and (state := self._state()) != self._known and self._known is not None:
            self._save(self._recorder.count, state)
        # A loop drops its cursor as an exception leaves it.
        self._is_followed = self._recorder.is_cleaning_up and self._known == self._state()

    def after_commit(self) -> None:
        self._seen = self._state()
        if self.cursors or self._is_followed:
            self._save(self._last_spoilt, self._state())

    @contextmanager
    def closing(self) -> Iterator[None]:
        """Use around the close of a connection, which may fold a write-ahead log into the database."""
        is_known = self._known and self._known == self._state()
        is_seen = self._seen == self._state()
        is_as_read = self._unsaved == self._state()
        yield
        if is_as_read and (state := self._state()) != self._unsaved:
            self._facts.note(self._unsaved_fact, (state, self._unsaved))
            self._unsaved = state
        if is_seen:
            self._seen = self._state()
        if is_known and (state := self._state()) != self._known:
            self._save(self._last_spoilt, state)

    def before_stop(self, path: str) -> None:
        """Save a digest of the rows, if a query has been left part way and nobody else has written since."""
        if self._known and self._time and self._known == self._state():
            began = monotonic()
            with self._recorder.quiet:
                digest = digest_of_rows(path)
            if digest and self._known == self._state():
                self._facts.note(self._rows_fact, digest)
            self._time.spend(began)

    def after_stop(self, path: str) -> None:
        """Call before a resume's first connection. Files that have changed count as known if their rows have not."""
        digests = self._facts.all(self._rows_fact)
        if digests and self._known != self._state() and digest_of_rows(path) in digests:
            self._save(self._last_spoilt, self._state())

    def have_overtaken(self, number: int) -> bool:
        """Return whether another process may have written since this query began. Older records do not tell."""
        return number <= self._last_spoilt or self._known not in (None, self._state())

    def _state(self) -> tuple[int, ...]:
        """An empty write-ahead log counts as none, since any reader makes one and removes it."""
        state = self._read_state()
        return state if any(state[4:5]) else state[:3]

    def _save(self, last_spoilt: int, state: tuple[int, ...]) -> None:
        self._last_spoilt, self._known = max(last_spoilt, self._last_spoilt), state
        self._facts.note(self._state_fact, (self._last_spoilt, state))
