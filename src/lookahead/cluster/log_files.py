"""Finds how far a folder of PostgreSQL's log goes, with no server and no write.

PostgreSQL and its tools take the first record that they cannot read for the end of the log. This looks from the other
side, so damage hides nothing that comes after it: each page carries its own position, which a reused file's do not.
"""

from __future__ import annotations

import os
import re
import struct
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

from lookahead.cluster.rules import NOTHING, Position

PARTIAL = ".partial"
_SEGMENT = re.compile(r"[0-9A-F]{24}(\.partial)?")
_PAGE = 8192
_PAGE_HEAD = struct.Struct("=8xQI4x")  # Its position, and how much is left of a record that began on an earlier page.
_FIRST_PAGE_HEAD_BYTES = 40
_RECORD_HEAD = struct.Struct("=I4xQ")  # Its length, and where the one before it begins.
_SHORTEST_RECORD, _LONGEST_RECORD = 24, 1 << 30


def segments(folder: Path) -> list[Path]:
    """List the files of a log, oldest first."""
    return sorted((path for path in folder.iterdir() if _SEGMENT.fullmatch(path.name)), key=place_of)


def place_of(segment: Path | str) -> tuple[str, int]:
    """Give a log file's number and its timeline, by which such files sort."""
    name = os.path.basename(segment)
    return name[8:24], int(name[:8], 16)


def last_record(folder: Path) -> Position:
    """Give a position inside the last record, which may be unfinished. Whoever has got there has all of this log."""
    return next(_records_backwards(folder), NOTHING)


def last_whole_record(folder: Path) -> Position:
    """Give a position inside the last record that another follows. A replay that stops before it has met damage."""
    return next(islice(_records_backwards(folder), 1, None), NOTHING)


def _records_backwards(folder: Path) -> Iterator[Position]:
    for path in sorted(segments(folder), reverse=True):  # The newest timeline comes first.
        try:
            content = path.read_bytes()
        except FileNotFoundError:  # It has just been completed.
            content = path.with_suffix("").read_bytes()
        first = (int(path.name[8:16], 16) << 32) + int(path.name[16:24], 16) * len(content)
        for start in reversed(range(0, len(content) - _PAGE + 1, _PAGE)):
            head_bytes = _PAGE_HEAD.size if start else _FIRST_PAGE_HEAD_BYTES
            for at in reversed(list(_records_in(content[start : start + _PAGE], first + start, head_bytes))):
                yield Position(place_of(path)[1], at + 1)


def _records_in(page: bytes, position: int, head_bytes: int) -> Iterator[int]:
    """Yield the position of each record that begins on a page."""
    written_for, length = _PAGE_HEAD.unpack_from(page)
    offset = head_bytes
    while written_for == position and (offset := offset + (length + 7) // 8 * 8) < _PAGE:
        # If the page ends within a record's head, its length alone says that there is one.
        length, previous = _RECORD_HEAD.unpack_from(page + struct.pack("=Q", position), offset)
        if length < _SHORTEST_RECORD or not 0 < position + offset - previous < _LONGEST_RECORD:
            return
        yield position + offset
