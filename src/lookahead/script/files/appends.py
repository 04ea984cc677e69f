"""Counts what the run appends to each file.

The count tells whether anything else has appended to it too. If so, a resume leaves it as it is, and drops from
what replay appends as many lines as are there already. In a log that the script never reads, they must be equal too.
"""

from __future__ import annotations

import os
from _struct import Struct
from contextlib import suppress

from lookahead.core.tuples import NamedTuple
from lookahead.script.files import images

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.files.lines import Lines

_HEAD = 32
_LAYOUT = Struct(f"<7Q{_HEAD}s")

Mark = tuple[int, int]  # Whole lines, and the bytes after them.


class Tally(NamedTuple):
    """It is saved just before a write, which may or may not have followed."""

    size: int
    lines: int
    rest: int
    next_size: int
    next_lines: int
    next_rest: int
    head_size: int
    head: bytes

    @property
    def next_mark(self) -> Mark:
        return self.next_lines, self.next_rest

    def reached(self, path: str, base: int) -> Mark:
        head, seen = self.head[: self.head_size], b""
        for chunk in images.chunks(path, base + self.size):
            if head in (seen := seen[-_HEAD:] + chunk):
                return self.next_mark
        return self.lines, self.rest


class Tallies:
    def __init__(self, path: str) -> None:
        self._path, self._fd = path, -1

    def raw(self, index: int) -> bytes:
        return os.pread(self._file(), _LAYOUT.size, index * _LAYOUT.size).ljust(_LAYOUT.size, b"\0")

    def read(self, index: int) -> Tally:
        return Tally(*_LAYOUT.unpack(self.raw(index)))

    def write(self, index: int, raw: bytes = bytes(_LAYOUT.size)) -> None:
        os.pwrite(self._file(), raw, index * _LAYOUT.size)

    def close(self) -> None:
        if self._fd >= 0:
            os.close(self._fd)
            self._fd = -1

    def _file(self) -> int:
        if self._fd < 0:
            self._fd = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
        return self._fd


class Appender:
    """One attempt's appends to one file."""

    def __init__(self, tallies: Tallies, index: int, there: Mark = (0, 0)) -> None:
        self._tallies, self._index, self._there = tallies, index, there
        self.size = 0
        self.lines: Lines | None = None  # Of a text log that the script does not read.
        self.earlier = b""  # The tally that it had, if it was taken back.
        self._mark = self._before = 0, 0

    def admit(self, data: bytes) -> bytes:
        """Count `data`, and return what to write for it."""
        known = self.count(data)
        if self.lines is None:
            return data[known:] if known else data
        written = self.lines.filter(data)
        self._count_on_from_earlier()
        return written

    def bring_back(self) -> bytes:
        """The earlier attempts' lines that replay has not written again."""
        missing = self.lines.bring_back() if self.lines else b""
        self._count_on_from_earlier()
        return missing

    def count(self, data: bytes) -> int:
        """Returns how much of its start an earlier attempt has counted."""
        lines, rest = self._before = self._mark
        count = data.count(b"\n")
        self._mark = mark = (lines + count, len(data) - 1 - data.rfind(b"\n")) if count else (lines, rest + len(data))
        size, self.size = self.size, self.size + len(data)
        if mark <= self._there:
            return len(data)
        known, start = 0, self._before
        if self._before < self._there:
            for _ in range(self._there[0] - lines):
                known, rest = data.index(b"\n", known) + 1, 0
            end = data.find(b"\n", known)
            known = min(known + self._there[1] - rest, len(data) if end < 0 else end)
            start = self._there
        head = data[known : known + _HEAD]
        self._tallies.write(self._index, _LAYOUT.pack(size + known, *start, self.size, *mark, len(head), head))
        return known

    def count_file(self, path: str, start: int) -> None:
        """Take all that it has from there on for the run's own."""
        with suppress(FileNotFoundError):
            for chunk in images.chunks(path, start):
                self.count(chunk)

    def retract(self, data: bytes, written: int) -> None:
        """Only the start of what was admitted could be written."""
        self._mark, self.size = self._before, self.size - len(data)
        self.count(data[:written])

    def _count_on_from_earlier(self) -> None:
        if self.earlier and self.lines and self.lines.cursor is None:
            tally = Tally(*_LAYOUT.unpack(self.earlier))
            if self._mark < (there := tally.next_mark):
                self._tallies.write(self._index, self.earlier)
                self._there = there
            self.earlier = b""
