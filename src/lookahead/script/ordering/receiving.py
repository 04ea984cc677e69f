"""To read from a pipe, a terminal or a socket is to wait, however soon the read returns."""

from __future__ import annotations

import os
import posix
from _io import FileIO
from functools import wraps
from stat import S_ISFIFO, S_ISSOCK

from lookahead.core.marks import hide_runtime_frames
from lookahead.script.patches import set_method, wrap
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

_OF_SOCKETS = "accept", "recv", "recv_into", "recvfrom", "recvfrom_into", "recvmsg", "recvmsg_into"
_listeners: list[Callable[[], None]] = []
_channels: set[int] = set()  # Descriptors that have been those of such files.


def install(on_read: Callable[[], None]) -> None:
    _listeners.append(on_read)
    _hook(os, "readv")  # `inputs.stdin` has `os.read`.
    when_imported("socket", lambda socket: _hook(socket.socket, *_OF_SOCKETS))
    when_imported("multiprocessing.connection", lambda module: _hook(module.Connection, "_recv"))


def note(source: object) -> None:
    """Call after a read from this descriptor, socket or connection."""
    for listener in _listeners:
        if type(source) is not int or _is_channel(source):
            listener()


def watch(file: Any) -> Any:
    """Return a new file, whose reads are now noted if it is a channel."""
    raw = getattr(getattr(file, "buffer", file), "raw", file)
    if _listeners and type(raw) is FileIO and raw.readable() and _is_channel(raw.fileno()):
        for name in () if _channels else ("read", "readall", "readinto"):
            _hook_files(name)
        _channels.add(raw.fileno())
    return file


def _is_channel(fd: int) -> bool:
    try:
        return S_ISFIFO(mode := posix.fstat(fd).st_mode) or S_ISSOCK(mode) or posix.isatty(fd)
    except OSError:
        return False


def _hook(owner: Any, *names: str) -> None:
    for name in names:
        wrap(owner, name)(_read)


def _read(plain: Any, source: object, /, *args: Any, **kwargs: Any) -> Any:
    data = plain(source, *args, **kwargs)
    note(source)
    return data


def _hook_files(name: str) -> None:
    """A method set on one file would either keep it open for good, or let it close before the read."""
    plain, channels, descriptor_of = vars(FileIO)[name], _channels, FileIO.fileno

    @wraps(plain)
    def read(file: FileIO, /, *args: Any) -> Any:
        try:
            data = plain(file, *args)
        except BaseException as error:
            hide_runtime_frames(error)
            raise
        if not file.closed and (fd := descriptor_of(file)) in channels:
            note(fd)
        return data

    set_method(FileIO, name, read)
