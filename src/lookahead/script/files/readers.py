"""A file that changes while the script is reading it, such as a log that it follows.

Its version at the `open` no longer says what a read gave. So from then on each read's bytes are noted.
"""

from __future__ import annotations

import os
import posix
from _io import FileIO
from _weakref import ref

from lookahead.record import notes

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.files.handle import Handle
    from lookahead.script.files.operations import Operations


class Reader:
    """It takes the place of a raw file's two methods. That makes a cycle, but the file's buffer closes it."""

    __slots__ = ("_count", "_handle", "_is_on", "_operations", "_raw")

    def __init__(self, operations: Operations, handle: Handle, raw: Any, is_on: Callable[[], bool]) -> None:
        self._operations, self._handle, self._is_on, self._count = operations, handle, is_on, 0
        self._raw = raw
        raw.readinto, raw.readall, handle.notes_reads = self._readinto, self._readall, True
        handle.reader = (raw.fileno(), ref(raw)) if raw.closefd else None

    def _readinto(self, buffer: Any) -> int | None:
        if (data := self._recall()) is not None:
            memoryview(buffer).cast("B")[: len(data)] = data
            return len(data)
        size = FileIO.readinto(self._raw, buffer)
        self._handle.is_at_end = not size
        if self._has_changed():
            self._note(bytes(memoryview(buffer).cast("B")[:size]))
        return size

    def _readall(self) -> bytes:
        if (data := self._recall()) is None:
            data, self._handle.is_at_end = FileIO.readall(self._raw), True
            if self._has_changed():
                self._note(data)
        return data

    def _has_changed(self) -> bool:
        handle, found = self._handle, posix.fstat(self._raw.fileno())
        return (found.st_size, found.st_mtime_ns) != handle.seen and handle.scratch < 0 and self._is_on()

    def _recall(self) -> bytes | None:
        self._count += 1
        operations, handle = self._operations, self._handle
        if not (noted := operations.earlier.reads.get(handle.number)):
            if handle.scratch >= 0 and self._is_on() and self._is_new():
                with operations.recorder.lock, operations.recorder.quiet:
                    operations.handles.read_on(handle)
            return None
        if (digests := noted.pop(self._count, None)) is None:
            return None
        data = b"".join(operations.contents.load(digests))
        posix.lseek(self._raw.fileno(), len(data), os.SEEK_CUR)
        if not noted:  # The next read is new.
            with operations.recorder.lock, operations.recorder.quiet:
                operations.handles.read_on(handle)
        return data

    def _is_new(self) -> bool:
        """Whether the file has been open since before the last step, and the record has nothing after this read."""
        operations, handle = self._operations, self._handle
        recorder = operations.recorder
        if recorder.is_behind() or handle.opened_at == recorder.key() or not recorder.is_alone():
            return False
        is_ahead = operations.handles.is_written(handle.path) and operations.handles.have_unnoted_appends()
        return not (is_ahead or any(recorder.short(handle.path) in key for key, _ in operations.earlier.passed_by()))

    def _note(self, data: bytes) -> None:
        recorder = self._operations.recorder
        with recorder.lock:
            digests = self._operations.contents.store([data] if data else [])[0]
            recorder.add(notes.READ, self._handle.number, self._count, digests)
