"""A command's output may tell the script that a file is ready, so each read of it is a point.

A replayed command has all its output at once. So a read stops where the run's had, if a checkpoint belongs there.
"""

from __future__ import annotations

from _io import FileIO
from _weakref import ref
from bisect import bisect

from lookahead.script.files.folder.checkpoints import OUTPUT

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.files.tracker import Files

_END = -1


def follow(files: Files, command: int, fd: int, file: Any) -> None:
    """The script is going to read this stream of a command's through that file object."""
    buffered = getattr(file, "buffer", file)
    if (checkpoints := files.operations.checkpoints) and type(raw := getattr(buffered, "raw", buffered)) is FileIO:
        name = command, fd, OUTPUT
        _Output(files, name, checkpoints.output_stops.get(name, []), raw, raw is not buffered)


class _Output:
    """It takes the place of a raw file's methods. It keeps that file alive only if a buffer will close it."""

    def __init__(self, files: Files, name: tuple[object, ...], stops: list[int], raw: Any, has_buffer: bool) -> None:
        self._files, self._name, self._stops, self._count = files, name, sorted(stops), 0
        self._raw: Callable[[], Any] = (lambda: raw) if has_buffer else ref(raw)
        raw.read, raw.readinto, raw.readall = self._read, self._readinto, self._read

    def _read(self, size: int | None = -1, /) -> bytes | None:
        is_all = size is None or size < 0
        data = FileIO.read(self._raw(), -1 if is_all else self._limit(size or 0))
        self._pass(None if data is None else 0 if is_all else len(data))
        return data

    def _readinto(self, buffer: Any, /) -> int | None:
        with memoryview(buffer).cast("B") as view:
            self._pass(size := FileIO.readinto(self._raw(), view[: self._limit(len(view))]))
        return size

    def _limit(self, size: int) -> int:
        at = bisect(self._stops, self._count)
        return min([size, *(stop - self._count for stop in self._stops[at : at + 1])])

    def _pass(self, size: int | None) -> None:
        if size is not None:
            self._count += size
            self._files.woken((*self._name, self._count if size else _END))
