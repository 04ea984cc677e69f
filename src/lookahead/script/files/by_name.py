"""A file that the script has open to read and write, and that a process or C code changes by its name meanwhile.

Replay's scratch file has only the script's own writes. So after such a change each read's bytes are noted, until the
next mark notes the whole file. Beside threads there are no marks. There any thread's next step notes the file, with
the number of the script's uses of it so far, and replay shows that version before the next use.
"""

from __future__ import annotations

import os
import posix
from _io import FileIO
from _weakref import ref
from functools import partial

from lookahead.record import notes
from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.files.handle import Handle
    from lookahead.script.files.operations import Operations


class Watch:
    """It takes the place of a raw file's methods, without keeping that file alive."""

    def __init__(self, operations: Operations, handle: Handle, file: Any, is_on: Callable[[], bool]) -> None:
        self._operations, self._handle, self._is_on, self._count = operations, handle, is_on, 0
        self._file: Callable[[], Any] = ref(file)
        self._fd = FileIO.fileno(file)
        handle.own_stamp = self._stamp()
        for name in "write", "truncate":
            setattr(file, name, partial(self._use, self._change, name, vars(file).get(name)))
        for name, method in ("readinto", self._readinto), ("readall", self._readall), ("seek", self._seek):
            setattr(file, name, partial(self._use, method))

    def _use(self, method: Callable[..., Any], /, *args: Any) -> Any:
        handle, operations = self._handle, self._operations
        handle.is_in_use = True
        try:
            if handle.uses in operations.earlier.edits.get(handle.number, ()) and self._is_on():
                with operations.recorder.lock, operations.recorder.quiet:
                    operations.handles.pass_edit(handle)
            handle.uses += 1
            return method(*args)
        finally:
            handle.is_in_use = False

    def _seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        """The collector clears weak references before a buffer's last flush."""
        file = self._file()
        return posix.lseek(self._fd, offset, whence) if file is None else FileIO.seek(file, offset, whence)

    def _stamp(self) -> tuple[int, ...]:
        return raw.stamp(raw.status(self._fd))

    def _change(self, name: str, hook: Callable[..., Any] | None, /, *args: Any) -> Any:
        if is_on := self._is_on():
            self._handle.compare(self._stamp())
        try:
            return hook(*args) if hook else getattr(FileIO, name)(self._file(), *args)
        finally:
            if is_on:
                self._handle.own_stamp = self._stamp()

    def _readinto(self, buffer: Any) -> int | None:
        if (data := self._recall()) is not None:
            memoryview(buffer).cast("B")[: len(data)] = data
            return len(data)
        size = FileIO.readinto(self._file(), buffer)
        self._note(memoryview(buffer).cast("B")[:size])
        return size

    def _readall(self) -> bytes:
        if (data := self._recall()) is None:
            self._note(data := FileIO.readall(self._file()))
        return data

    def _recall(self) -> bytes | None:
        self._count += 1
        digests = self._operations.earlier.reads.get(self._handle.number, {}).pop(self._count, None)
        if digests is None:
            return None
        data = b"".join(self._operations.contents.load(digests))
        posix.lseek(self._fd, len(data), os.SEEK_CUR)
        return data

    def _note(self, data: bytes | memoryview) -> None:
        handle, recorder = self._handle, self._operations.recorder
        if self._is_on() and handle.compare(self._stamp()):
            with recorder.lock:
                digests = self._operations.contents.store([bytes(data)] if data else [])[0]
                recorder.add(notes.READ, handle.number, self._count, digests)
