"""A file that the script has open to read and write, and that a process or C code changes by its name meanwhile.

Replay's scratch file has only the script's own writes. So after such a change each read's bytes are noted, until the
next mark notes the whole file. Beside threads there are no marks. There any thread's next step notes the file, with
the number of the script's uses of it so far, and replay shows that version before the next use. A file that is open
for appending is never noted whole, so all its later reads are.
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
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.files.handle import Handle
    from lookahead.script.files.uses import Uses


class Watch:
    """It takes the place of a raw file's methods, without keeping that file alive."""

    def __init__(self, uses: Uses, handle: Handle, file: Any) -> None:
        self._uses, self._operations, self._handle, self._count = uses, uses.operations, handle, 0
        self._file: Callable[[], Any] = ref(file)
        self._fd, handle.is_watched = FileIO.fileno(file), True
        for name in "write", "truncate":
            setattr(file, name, partial(self._change, name, vars(file).get(name)))
        file.readinto, file.readall = (
            partial(uses.count, handle, self._readinto),
            partial(uses.count, handle, self._all),
        )
        file.seek = self._seek

    def _change(self, name: str, hook: Callable[..., Any] | None, /, *args: Any) -> Any:
        return self._uses.change(self._handle, self._fd, hook or partial(getattr(FileIO, name), self._file()), *args)

    def _seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        """The collector clears weak references before a buffer's last flush."""
        file = self._file()
        act = partial(posix.lseek, self._fd) if file is None else partial(FileIO.seek, file)
        return self._uses.seek(self._handle, self._fd, act, offset, whence)

    def _readinto(self, *args: Any) -> int | None:
        if (buffer := buffer_in(args)) is None:
            return FileIO.readinto(self._file(), *args)
        if (data := self._recall(len(buffer))) is not None:
            buffer[: len(data)] = data
            return len(data)
        size = FileIO.readinto(self._file(), buffer)
        if self._uses.has_changed(self._handle, self._fd):
            self._note(buffer[:size])
        return size

    def _all(self) -> bytes:
        if (data := self._recall(-1)) is None:
            data = FileIO.readall(self._file())
            if self._uses.has_changed(self._handle, self._fd):
                self._note(data)
        return data

    def _recall(self, size: int) -> bytes | None:
        self._count += 1
        digests = self._operations.earlier.reads.get(self._handle.number, {}).pop(self._count, None)
        if digests is not None:
            data, self._handle.has_recalled = b"".join(self._operations.contents.load(digests)), True
        elif path := self._uses.before_new(self._handle):
            self._note(data := self._uses.read_by_name(path, self._fd, size))
        else:
            return None
        posix.lseek(self._fd, len(data), os.SEEK_CUR)
        return data

    def _note(self, data: bytes | memoryview) -> None:
        self._uses.note(notes.READ, self._handle, self._count, data)
