"""The files that the script has open for writing. No audit event tells of a write, so `open` gets a stand-in."""

from __future__ import annotations

import builtins
import io
import os
import stat
from _io import open as plain_open
from _weakref import ref
from contextlib import suppress
from functools import partial
from types import FunctionType

from lookahead.core.marks import without_runtime_frames
from lookahead.script.inputs.hooks import replace

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    Write = Callable[[Any], int]


def path_of(fd: int, name: object = None) -> str:
    try:
        return os.readlink(f"/proc/self/fd/{fd}")
    except OSError:
        return os.path.realpath(name) if isinstance(name, str) else ""


def is_followed(file: Any) -> bool:
    """The standard streams have a hook too, which is no plain function."""
    return type(raw := _raw_of(file)) is io.FileIO and type(raw.__dict__.get("write")) is FunctionType


def buffer_of(file: Any) -> Any:
    try:
        return getattr(file, "buffer", None)
    except ValueError:  # Python 3.15's answer once it has been detached.
        return None


def _raw_of(file: Any) -> Any:
    buffer = buffer_of(file) or file
    return getattr(buffer, "raw", buffer)


def _write_through(write: Write, flush: Callable[[], None], data: Any) -> int:
    count = write(data)
    flush()
    return count


def _heard(listener: Callable[[Any], None], raw: Any, read: Callable[..., Any], *args: Any) -> Any:
    listener(raw)
    return read(*args)


class Handle:
    __slots__ = ("appends", "fd", "file", "path")

    def __init__(self, path: str, fd: int, appends: bool, file: Callable[[], Any] = lambda: None) -> None:
        self.path, self.fd, self.appends, self.file = path, fd, appends, file

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> None:
        """A standard stream may remember the pipe that it began as."""
        self.file().seek(offset, whence) if self.file().seekable() else os.lseek(self.fd, offset, whence)

    def has_lost(self, path: str) -> bool:
        """Whether it was opened by this path, at which there is another file now."""
        try:
            return path == self.path and not os.path.samestat(os.fstat(self.fd), os.stat(path))
        except OSError:
            return False

    def is_open(self) -> bool:
        try:
            return not self.file().closed
        except (AttributeError, ValueError):
            return False


class Handles:
    def __init__(self, is_followed: Callable[[str], bool], write: Callable[[Handle, Write, Any], int]) -> None:
        """`write` makes each write to a followed file, with the function that it is given."""
        self.on_read: Callable[[Any], None] | None = None  # Hears of files opened only to read, and reads of "a+".
        self.is_on = True
        self.descriptors: set[str] = set()  # Files that `os.open` has opened to append to.
        self._is_followed, self._write = is_followed, write
        self._handles: dict[int, Handle] = {}
        self._unbuffered: list[tuple[Handle, bool | None]] = []
        self._impatient = 0

    def install(self) -> None:
        def open(*args: Any, **kwargs: Any) -> Any:
            try:
                file = plain_open(*args, **kwargs)
            except BaseException as error:
                error.__traceback__ = without_runtime_frames(error.__traceback__)
                raise
            if self.is_on and file.writable():
                self._follow(file)
            elif self.is_on and self.on_read:
                self.on_read(file)
            return file

        replace(io, "open", open)
        builtins.open = io.open

    def write_descriptor(self, plain: Callable[[int, Any], int], fd: int, data: Any) -> int:
        """For `os.write`."""
        if self._handles and self.is_on and (handle := self.at(fd)):
            return self._write(handle, lambda data: plain(fd, data), data)
        if self.descriptors and self.is_on and (path := path_of(fd)) in self.descriptors:
            return self._write(Handle(path, fd, True), lambda data: plain(fd, data), data)
        return plain(fd, data)

    def adopt(self, fd: int, stream: Any) -> Handle | None:
        """Something has been put behind a standard stream's descriptor. Follow it, if it is one of our files."""
        import fcntl

        self._handles.pop(fd, None)
        if self.is_on and stream and self._is_followed(path := path_of(fd)):
            self._handles[fd] = Handle(path, fd, bool(fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_APPEND), ref(stream))
        return self._handles.get(fd)

    def at(self, fd: int) -> Handle | None:
        handle = self._handles.get(fd)
        return handle if handle and handle.is_open() else None

    def all(self) -> list[Handle]:
        for fd, handle in list(self._handles.items()):
            if not handle.is_open() and self._handles.get(fd) is handle:
                self._handles.pop(fd, None)
        return list(self._handles.values())

    def flush(self) -> list[Handle]:
        handles = self.all() if self._handles else []
        for handle in handles:
            with suppress(AttributeError, OSError, ValueError, RuntimeError):
                handle.file().flush()
        return handles

    def write_through(self) -> None:
        """Until the matching `buffer_again`, so that each write is made by the thread or task whose it is."""
        self._impatient += 1
        for handle in self.all() if self._handles else ():
            with suppress(AttributeError, OSError, ValueError, RuntimeError):
                file = handle.file()
                buffer = getattr(file, "buffer", file)
                if "write" not in buffer.__dict__:
                    file.flush()
                    buffer.write = partial(_write_through, buffer.write, buffer.flush)
                    self._unbuffered.append((handle, getattr(file, "write_through", None)))
                    if buffer is not file:
                        file.reconfigure(write_through=True)

    def buffer_again(self) -> None:
        self._impatient -= 1
        while self._unbuffered and not self._impatient:
            with suppress(AttributeError, OSError, ValueError, RuntimeError, IndexError):
                handle, write_through = self._unbuffered.pop()
                del getattr(file := handle.file(), "buffer", file).write
                file.reconfigure(write_through=write_through)

    def is_open_test(self) -> Callable[[str], bool]:
        """Also for files that were opened in other ways."""
        held = {handle.path for handle in self.all()}
        inodes: set[tuple[float, ...]] = set()

        def is_open(path: str) -> bool:
            if path in held:
                return True
            if not inodes:
                for fd in os.listdir("/dev/fd"):
                    with suppress(OSError):
                        inodes.add(os.fstat(int(fd))[1:3])
            with suppress(OSError):
                return stat.S_ISREG((status := os.lstat(path)).st_mode) and status[1:3] in inodes
            return False

        return is_open

    def _follow(self, file: Any) -> None:
        raw = _raw_of(file)
        if type(raw) is not io.FileIO:
            return
        fd = raw.fileno()
        path = path_of(fd, raw.name)
        if not self._is_followed(path):
            return
        appends = "a" in raw.mode or (type(raw.name) is int and path in self.descriptors)
        handle = self._handles[fd] = Handle(path, fd, appends, ref(file))
        if appends and self.on_read and raw is not file and raw.readable():
            for name in "readinto", "readall":
                setattr(raw, name, partial(_heard, self.on_read, raw, getattr(raw, name)))
        # An unbuffered file has to close when it is dropped, so it must not be part of a cycle.
        plain: Any = raw.write if raw is not file else lambda data: io.FileIO.write(handle.file(), data)
        raw.write = lambda data: self._write(handle, plain, data) if self.is_on else plain(data)  # type: ignore
