"""Keeps every line that earlier attempts appended to a log. After a crash they are the evidence of what happened.

A replayed line that is there already is not written again. One that differs, as by a process id, is added.
"""

from __future__ import annotations

import io
import os
from collections import Counter
from contextlib import suppress

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Container

LARGEST = 64 << 20


def rotated(path: str, since: int = 0, but: Container[str] = ()) -> dict[str, bytes]:
    """The contents of a log's older parts, such as `app.log.1` and `app.log-20270105.gz`, by path and newest first."""
    import gzip
    import re
    import zlib

    folder, name = os.path.split(path)
    is_part = re.compile(re.escape(name) + r"[.-]\d[\d_.-]*(gz)?").fullmatch
    parts, room = {}, LARGEST
    with suppress(OSError):
        times = {entry.path: entry.stat().st_mtime_ns for entry in os.scandir(folder) if is_part(entry.name)}
        for part in sorted(times, key=times.__getitem__, reverse=True):
            if room > 0 and times[part] >= since and part not in but:
                with suppress(OSError, EOFError, zlib.error):
                    with gzip.open(part) if part.endswith("gz") else io.FileIO(part) as file:
                        parts[part] = file.read(room)
                    room -= len(parts[part])
    return parts


class Lines:
    def __init__(self, old: bytes, count: int, is_taken_back: bool) -> None:
        """`old` is all that has been appended since the run began. Only the first `count` lines can be repeats.

        A log that is taken back grows again as it did, for a script that asks whether it exists or how long it is.
        """
        self._old, self._count = old, count
        self.cursor: int | None = 0  # How much of `old` has been written again, until all of it is back.
        self._there: Counter[bytes] = Counter()
        self._held = self._torn = b""  # The start of a line that may be a repeat; and the file's unfinished last.
        self._is_new_line = False  # Part way through one that is no repeat.
        if not is_taken_back:
            self.bring_back()

    def bring_back(self) -> bytes:
        """What is still to be written for the file to have all of its old lines."""
        if self.cursor is None:
            return b""
        cursor, self.cursor, old = self.cursor, None, self._old
        start = old.rfind(b"\n", 0, cursor) + 1
        *whole, self._torn = old[start:].split(b"\n")
        self._there, self._held = Counter(whole), old[start:cursor]
        self._count -= old.count(b"\n", 0, start)
        self._old = b"\n" + old[start:]
        return old[cursor:]

    def expects_more(self) -> bool:
        return self._count > 0

    def expect_no_more(self) -> None:
        """Replay has caught up, so no line from here on is a repeat."""
        self._count = min(self._count, int(bool(self._held)))

    def filter(self, data: bytes) -> bytes:
        """What to write in place of `data`."""
        if self.cursor is not None and self._old.startswith(data, self.cursor):
            self.cursor += len(data)
            return data
        written = [self.bring_back()]
        if self._count <= 0 and not (self._held or self._torn):
            return written[0] + data
        *whole, rest = data.split(b"\n")
        for piece in whole:
            line, self._held = self._held + piece, b""
            if self._count > 0 and not self._is_new_line and self._there[line]:
                self._there[line] -= 1
            else:
                written.append(self._begin(line + b"\n"))
            self._count, self._is_new_line = self._count - 1, False
        line = self._held + rest
        may_repeat = self._torn.startswith(line) or (self._count > 0 and b"\n" + line in self._old)
        if line and (self._is_new_line or not may_repeat):
            written.append(self._begin(line))
            line, self._is_new_line = b"", True
        self._held = line
        return b"".join(written)

    def _begin(self, line: bytes) -> bytes:
        """It completes the line that a crash cut short, or else must not run on from it."""
        torn, self._torn = self._torn, b""
        return line[len(torn) :] if line.startswith(torn) else b"\n" + line
