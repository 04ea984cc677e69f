"""What a cluster run did with a SQLite database: the statements that it committed, and the rows that it read.

Replay leaves those statements out, and is given those rows, if this runner has the same file.
"""

from __future__ import annotations

import marshal
import pickle
from contextlib import suppress
from zlib import crc32

from lookahead.core.identity import digest
from lookahead.core.tuples import NamedTuple
from lookahead.script.files import databases
from lookahead.script.files.elsewhere.notes import Noted, identity

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from typing import Any

    from lookahead.script.files.elsewhere.outside import Outside

    Key = tuple[Any, ...]  # A digest of a statement's text, and its turn.

_MOST_BYTES = 4 << 20  # Of the rows that an attempt reads.
_BYTES_A_FETCH = 400  # So that there are at most about 10,000.
_MOST_LEFT_OUT = 64
_FORMAT = 2  # Of `marshal`. Equal values have equal bytes in it.


class Change(NamedTuple):
    key: Key
    values: int  # A checksum.
    last_row: int
    row_count: int
    in_transaction: bool
    gives_rows: bool


class Reading:
    """The rows of one statement, as far as they have been fetched."""

    def __init__(self, key: Key, columns: Sequence[str]) -> None:
        self.key, self.columns = key, columns
        self.rows: list[Any] = []
        self.is_whole = False


class Statements(Noted):
    kind = "database"

    def __init__(self, path: str, outside: Outside) -> None:
        """Make it before the first connection, which may create the file or roll it back."""
        super().__init__(path)
        self.outside = outside
        self._changes: dict[Key, Change] = {}
        self._readings: dict[Key, Reading] = {}
        self._committed: list[Change] = []
        self._fetched: list[Any] = []
        self._room = _MOST_BYTES
        self._shifts: dict[Key, int] = {}
        self._has_gaps = self._had_gaps = False  # Some rows were not noted: in this attempt, or in an earlier one.
        self._last: Key | None = None  # Of the earlier attempts' changes, until replay gets there.
        now, earlier = self.state(), outside.earlier.get((self.kind, path), [])
        self.is_changed = bool(earlier)  # Until it is, replay would read the same anyway.
        is_new = not databases.size(path) or path in outside.runtime.folder.renewed  # Its inode may be an old one's.
        self._is_anew = bool(earlier) and is_new
        earlier = [entry for entry in earlier if entry.state[:2] == now[:2] and not self._is_anew]
        self._is_in_doubt = bool(outside.is_behind and earlier and earlier[-1].is_open and earlier[-1].state != now)
        for entry in earlier:
            self._take(*entry.news)

    def state(self) -> tuple[int, ...]:
        return *identity(self.path), *databases.stamp(self.path)

    def take_news(self) -> Sequence[Any]:
        news = self._is_anew, self._has_gaps, self._committed, self._fetched
        self._is_anew, self._committed, self._fetched = False, [], []
        return news

    @property
    def follows_queries(self) -> bool:
        return self._room > 0 or bool(self._readings) or self._had_gaps

    def catch_up(self) -> None:
        self._is_in_doubt = self._had_gaps = False

    def look_up(self, sql: str, values: object) -> tuple[Key, int, Change | None, Reading | None]:
        """The key and checksum of the statement that is next, and what is known of it from an earlier attempt."""
        text, checksum = digest(sql.encode(errors="replace"))[:16], 0
        *where, count = self.outside.turn((self.path, text))
        with suppress(ValueError):
            checksum = crc32(marshal.dumps(values, _FORMAT))  # type: ignore[arg-type]
        series = text, *where
        count += self._shifts.get(series, 0)
        if (change := self._changes.get((*series, count))) and change.values != checksum:
            for more in range(1, _MOST_LEFT_OUT):  # Replay may have left some out, as when the file exists now.
                if (later := self._changes.get((*series, count + more))) and later.values == checksum:
                    self._shifts[series], count = self._shifts.get(series, 0) + more, count + more
                    break
        if (key := (*series, count)) == self._last:
            self._last = None
        return key, checksum, self._changes.get(key), self._readings.get(key)

    def before_change(self) -> None:
        if self._is_in_doubt:
            self._is_in_doubt = False
            self.outside.refuse(f"change {self.path}, to which an earlier attempt was committing when it was cut short")

    def before_query(self) -> None:
        """One whose rows are not known is about to run."""
        if self._had_gaps and (self._last or self.outside.rewrites.ahead.get(self.path)):
            self.outside.refuse(f"query {self.path}, which the run has changed since, for rows that were not saved")

    def before_effect(self) -> None:
        """A side effect is about to change it, so what has been read can no longer be read again."""
        with self.outside.notes.lock:
            self.is_changed = True
            if (self._fetched or self._has_gaps) and not self._is_in_doubt:
                self.outside.notes.tell(self)

    def begin_commit(self) -> None:
        self.is_changed = True
        self.outside.notes.begin(self)

    def end_commit(self, changes: list[Change]) -> None:
        with self.outside.notes.lock:
            self._committed += changes
            self.outside.notes.end(self)

    def fetched(self, reading: Reading, rows: list[Any], always: bool) -> bool:
        """These follow the rows that it has. Returns whether they could be noted."""
        data = _packed(rows) if always or self._room > 0 else b""
        self._room -= len(data) + _BYTES_A_FETCH
        self._has_gaps |= self._room <= 0 or not data
        if not data or (self._room < 0 and not always):
            return False
        with self.outside.notes.lock:
            self._fetched.append((reading.key, reading.columns, len(reading.rows), data, reading.is_whole))
            if self.is_changed and not self._is_in_doubt:
                self.outside.notes.unsent[self] = None
        return True

    def _take(self, is_anew: bool, has_gaps: bool, committed: Sequence[Any], fetched: Sequence[Any]) -> None:
        if is_anew:
            self._changes.clear()
            self._readings.clear()
        self._had_gaps |= has_gaps
        self._last = committed[-1][0] if committed else None if is_anew else self._last
        self._changes |= {fields[0]: Change(*fields) for fields in committed}
        for key, columns, start, data, is_whole in fetched:
            try:
                rows = pickle.loads(data)
            except Exception:  # A converter's class is not there yet.
                self._had_gaps = True
                continue
            reading = self._readings.setdefault(key, Reading(key, columns))
            reading.rows[start:], reading.is_whole = rows, is_whole


def _packed(rows: list[Any]) -> bytes:
    try:
        return pickle.dumps(rows)
    except Exception:  # A converter has made objects of them that cannot be saved.
        return b""
