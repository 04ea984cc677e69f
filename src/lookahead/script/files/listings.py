"""What `os.stat` and `os.scandir` give, as plain data and back."""

from __future__ import annotations

import os
import posix
import stat
from types import GenericAlias

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable, Iterator
    from typing import Any

_TIMES = "st_atime", "st_mtime", "st_ctime"
_FOLDER, _FILE, _LINK, _UNFOLLOWED = (
    1,
    2,
    4,
    8,
)  # For the last, records of 0.3.0 have the kind of a link's target.
_PLAIN = posix.DirEntry


def pack_status(found: os.stat_result) -> tuple[int, ...]:
    return (
        *found[:7],
        found.st_atime_ns,
        found.st_mtime_ns,
        found.st_ctime_ns,
        found.st_blksize,
        found.st_blocks,
        found.st_rdev,
    )


def unpack_status(fields: tuple[int, ...]) -> os.stat_result:
    more: dict[str, float] = dict(zip(("st_blksize", "st_blocks", "st_rdev"), fields[10:], strict=True))
    for name, time in zip(_TIMES, fields[7:10], strict=True):
        more[name], more[name + "_ns"] = time // 10**9 + time % 10**9 * 1e-9, time
    return os.stat_result((*fields[:7], *(time // 10**9 for time in fields[7:10])), more)


def kinds(entries: Any) -> list[tuple[Any, int, int]]:
    """Return the name, inode and kind of each entry that a plain `scandir` has."""
    with entries:
        return [(entry.name, entry.inode(), _kind(entry)) for entry in entries]


def _kind(entry: os.DirEntry[Any]) -> int:
    if entry.is_symlink():
        return _LINK | _UNFOLLOWED
    return _FOLDER * entry.is_dir() | _FILE * entry.is_file()


class _EntryType(type):
    def __instancecheck__(cls, instance: object) -> bool:
        return type(instance) in (cls, _PLAIN)


class DirEntry(metaclass=_EntryType):
    """It takes the place of `os.DirEntry`, whose `stat` could be neither noted nor given again."""

    __module__ = "posix"
    __slots__ = ("_fd", "_inode", "_kind", "_statuses", "name", "path")
    __class_getitem__ = classmethod(GenericAlias)  # type: ignore[var-annotated]

    def __init__(self, prefix: Any, fd: int | None, name: Any, inode: int, kind: int) -> None:
        self.name, self.path, self._fd, self._inode, self._kind = name, prefix + name, fd, inode, kind
        self._statuses: dict[bool, os.stat_result] = {}

    def __fspath__(self) -> Any:
        return self.path

    def __repr__(self) -> str:
        return f"<DirEntry {self.name!r}>"

    def inode(self) -> int:
        return self._inode

    def is_dir(self, *, follow_symlinks: bool = True) -> bool:
        return self._is(_FOLDER, stat.S_IFDIR, follow_symlinks)

    def is_file(self, *, follow_symlinks: bool = True) -> bool:
        return self._is(_FILE, stat.S_IFREG, follow_symlinks)

    def is_symlink(self) -> bool:
        return bool(self._kind & _LINK)

    if hasattr(_PLAIN, "is_junction"):

        def is_junction(self) -> bool:
            return False

    def stat(self, *, follow_symlinks: bool = True) -> os.stat_result:
        if (follows := follow_symlinks and self.is_symlink()) not in self._statuses:
            self._statuses[follows] = os.stat(self.path, dir_fd=self._fd, follow_symlinks=follows)
        return self._statuses[follows]

    def _is(self, kind: int, mode: int, follow_symlinks: bool) -> bool:
        """As in Python, a link's target is looked at when the script first asks."""
        if self._kind & _LINK and not follow_symlinks:
            return False
        if not self._kind & _UNFOLLOWED:
            return bool(self._kind & kind)
        try:
            return stat.S_IFMT(self.stat().st_mode) == mode
        except FileNotFoundError:
            return False


class ScandirIterator:
    __module__ = "posix"

    def __init__(self, folder: Any, entries: Iterable[tuple[Any, int, int]]) -> None:
        fd = folder if isinstance(folder, int) else None
        prefix = "" if fd is not None else os.path.join(name := os.fspath(folder), name[:0])
        self._entries: Iterator[DirEntry] = iter([DirEntry(prefix, fd, *entry) for entry in entries])

    def __iter__(self) -> ScandirIterator:
        return self

    def __next__(self) -> DirEntry:
        return next(self._entries)

    def __enter__(self) -> ScandirIterator:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._entries = iter(())
