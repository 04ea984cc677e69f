"""A file that changes while the script is reading it, such as a log that it follows.

Its version at the `open` no longer says what a read gave. So from then on each read's bytes are noted.
"""

from __future__ import annotations

import os
import posix
from _io import FileIO
from _weakref import ref
from functools import partial

from lookahead.record import notes
from lookahead.script.files.raw import buffer_in

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.files.handle import Handle
    from lookahead.script.files.uses import Uses


class Reader:
    """It takes the place of a raw file's methods. That makes a cycle, but the file's buffer closes it."""

    __slots__ = ("_count", "_handle", "_operations", "_raw", "_uses")

    def __init__(self, uses: Uses, handle: Handle, raw: Any) -> None:
        self._uses, self._operations, self._handle, self._count = uses, uses.operations, handle, 0
        self._raw, raw.seek = raw, self._seek
        raw.readinto, raw.readall, handle.notes_reads = self._readinto, self._readall, True
        handle.reader = (raw.fileno(), ref(raw)) if raw.closefd else None

    def _seek(self, *args: int) -> int:
        if args[1:] == (os.SEEK_SET,):
            return FileIO.seek(self._raw, *args)
        return self._uses.seek(self._handle, self._raw.fileno(), partial(FileIO.seek, self._raw), *args)

    def _readinto(self, *args: Any) -> int | None:
        if (buffer := buffer_in(args)) is None:
            return FileIO.readinto(self._raw, *args)
        if (data := self._recall()) is not None:
            buffer[: len(data)] = data
            return len(data)
        size = FileIO.readinto(self._raw, buffer)
        self._handle.is_at_end = not size
        if self._has_changed():
            self._note(bytes(buffer[:size]))
        return size

    def _readall(self) -> bytes:
        if (data := self._recall()) is None:
            data, self._handle.is_at_end = FileIO.readall(self._raw), True
            if self._has_changed():
                self._note(data)
        return data

    def _has_changed(self) -> bool:
        return self._uses.has_changed(self._handle, self._raw.fileno())

    def _recall(self) -> bytes | None:
        self._count += 1
        operations, handle = self._operations, self._handle
        if not (noted := operations.earlier.reads.get(handle.number)):
            self._uses.before_new(handle)
            return None
        if (digests := noted.pop(self._count, None)) is None:
            return None
        data = b"".join(operations.contents.load(digests))
        posix.lseek(self._raw.fileno(), len(data), os.SEEK_CUR)
        if not noted:  # The next read is new.
            with operations.recorder.lock, operations.recorder.quiet:
                operations.handles.read_on(handle)
        return data

    def _note(self, data: bytes) -> None:
        self._uses.note(notes.READ, self._handle, self._count, data)
