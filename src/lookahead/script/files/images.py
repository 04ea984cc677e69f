"""Images of files: what is needed to put one back as it was, taken as cheaply as the coming change allows."""

from __future__ import annotations

import os
import stat
from contextlib import suppress

from lookahead.core.tuples import NamedTuple
from lookahead.script.files.locks import opened

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

ABSENT, DATA, BLOB, DATABASE = "absent", "data", "blob", "database"
PREFIX = "prefix"  # The first `size` bytes of the file that is there.
TAIL = "tail"  # The first `size` bytes of the file that is there, and then a blob.
TREE = "tree"  # A folder, moved whole.
UNREAD = "unread"  # A large file that the script replaced without reading it, so any content will do.
LOST = "lost"

_INLINE = 1 << 14
_ALWAYS_COPIED = 8 << 20
_LARGEST_EDITED = 64 << 20  # A change in place may be tiny, so the copy has nothing to hide behind.
_BUDGET = 1 << 30  # For all of a run's blobs.
_CHUNK = 1 << 20

Stamp = tuple[int, ...]


class Image(NamedTuple):
    kind: str
    mode: int = 0
    size: int = 0
    mtime: int = 0
    data: bytes = b""  # The content, or a blob's name.


def status_of(path: str) -> os.stat_result | None:
    try:
        return os.lstat(path)
    except (OSError, ValueError):
        return None


def stamp(path: str) -> Stamp:
    """Changes when the file does. Putting an image back restores it."""
    status = status_of(path)
    if status is None:
        return ()
    return (status.st_mode, status.st_size, status.st_mtime_ns) if stat.S_ISREG(status.st_mode) else (status.st_mode,)


def described(kind: str, status: os.stat_result, data: bytes = b"") -> Image:
    return Image(kind, status.st_mode, status.st_size, status.st_mtime_ns, data)


def chunks(path: str | bytes, start: int = 0, end: int = 1 << 62) -> Iterator[bytes]:
    with opened(path, os.O_RDONLY) as fd:
        while data := os.pread(fd, min(_CHUNK, end - start), start):
            start += len(data)
            yield data


def fill(path: str | bytes, pieces: Iterator[bytes], start: int = 0, mode: int = 0o600) -> None:
    """Write in place, since the script may have the file open."""
    with opened(path, os.O_WRONLY | os.O_CREAT, mode) as fd:
        for data in pieces:
            while data:
                count = os.pwrite(fd, data, start)
                start, data = start + count, data[count:]
        os.ftruncate(fd, start)


def clear(path: str) -> None:
    """A folder that still holds something stays."""
    if status := status_of(path):
        if stat.S_ISDIR(status.st_mode):
            with suppress(OSError):
                os.rmdir(path)
        else:
            os.remove(path)


def write(path: str, mode: int, pieces: Iterator[bytes]) -> None:
    """Make a file of any kind."""
    now = status_of(path)
    if now and (stat.S_IFMT(now.st_mode) != stat.S_IFMT(mode) or stat.S_ISLNK(mode) or not os.access(path, os.W_OK)):
        clear(path)
    os.makedirs(path if stat.S_ISDIR(mode) else os.path.dirname(path), exist_ok=True)
    if stat.S_ISLNK(mode):
        return os.symlink(b"".join(pieces), path)
    if stat.S_ISREG(mode):
        fill(path, pieces)
    elif not os.path.lexists(path):  # A named pipe, or a socket's name.
        os.mknod(path, mode)
    with suppress(PermissionError):  # It belongs to someone else.
        os.chmod(path, stat.S_IMODE(mode))


class Blobs:
    """A folder of contents. A blob may be a hard link to a file, which is then only appended to or unlinked."""

    def __init__(self, folder: str) -> None:
        self._folder = os.fsencode(folder)
        self._names: dict[int, list[bytes]] = {}  # By inode.
        self._bytes = self._count = 0
        with suppress(FileNotFoundError), os.scandir(self._folder) as entries:
            for entry in entries:
                self._count = max(self._count, int(entry.name.partition(b"-")[0]))  # As in SQLite's `3-wal`.
                self._note(entry.name)

    def before_change(self, path: str, in_place: bool, whole: bool, was_read: bool, end: int | None = None) -> Image:
        """An image within the budget. `whole` says that nothing of the content will be left, anywhere."""
        status = status_of(path)
        size = 0 if status is None else status.st_size if end is None else end
        if status and size > _INLINE and (whole or in_place):
            room = min(_BUDGET - self._bytes, _BUDGET if whole or was_read else _LARGEST_EDITED)
            if whole and not was_read and size > (min(room, _ALWAYS_COPIED) if in_place else room):
                return described(UNREAD, status)
            if size > room:
                return Image(LOST)
        try:
            return self.take(path, link=not in_place, end=end)
        except OSError:
            return Image(LOST)

    def take(self, path: str, link: bool, end: int | None = None) -> Image:
        status = status_of(path)
        if status is None:
            return Image(ABSENT)
        if not stat.S_ISREG(status.st_mode):
            return described(DATA, status, os.fsencode(os.readlink(path)) if stat.S_ISLNK(status.st_mode) else b"")
        size = status.st_size if end is None else end
        if size <= _INLINE:
            return described(DATA, status, b"".join(chunks(path, 0, size)))._replace(size=size)
        name = self.new_name()
        if not (link and _linked(path, self.path(name))):
            fill(self.path(name), chunks(path, 0, size))
        self._note(name)
        return described(BLOB, status, name)._replace(size=size)

    def take_tail(self, path: str, start: int) -> Image:
        name = self.new_name()
        fill(self.path(name), chunks(path, start))
        return described(TAIL, os.lstat(path), name)._replace(size=start)

    def put(self, path: str, image: Image) -> None:
        """Doing it again after a crash does no harm."""
        kind, now = image.kind, status_of(path)
        if kind == DATABASE:
            from lookahead.script.files import databases

            return databases.copy(self.path(image.data), path, image.mode)
        if kind in (ABSENT, TREE):
            return clear(path)
        if kind == LOST or (kind == UNREAD and now):
            return None
        if kind in (PREFIX, TAIL):
            fill(path, chunks(self.path(image.data)) if kind == TAIL else iter(()), image.size)
        else:
            if now and now.st_nlink > 1 and now.st_ino in self._names:
                clear(path)
            self._put_whole(path, image)
        if stat.S_ISREG(image.mode):
            with suppress(PermissionError):
                os.utime(path, ns=(image.mtime, image.mtime))
        return None

    def unshare(self, path: str) -> None:
        """The file is about to be changed in place, so no blob may be a link to it."""
        status = status_of(path)
        for name in self._names.pop(status.st_ino, ()) if status and status.st_nlink > 1 else ():
            copy = self.path(self.new_name())
            fill(copy, chunks(self.path(name)))
            os.replace(copy, self.path(name))

    def sync(self, image: Image) -> None:
        status = status_of(self.path(image.data)) if image.kind in (BLOB, TAIL, DATABASE) else None
        if status and status.st_nlink == 1:
            with opened(self.path(image.data), os.O_RDONLY) as fd:
                os.fsync(fd)

    def drop(self, image: Image) -> None:
        if image.kind in (BLOB, TAIL, DATABASE) and (status := status_of(self.path(image.data))):
            with suppress(KeyError, ValueError):
                self._names[status.st_ino].remove(image.data)
            os.remove(self.path(image.data))

    def new_name(self) -> bytes:
        if not self._count:
            os.makedirs(self._folder, 0o700, exist_ok=True)
        self._count += 1
        return b"%d" % self._count

    def path(self, name: bytes) -> str:
        return os.fsdecode(os.path.join(self._folder, name))

    def _put_whole(self, path: str, image: Image) -> None:
        if image.kind != BLOB:
            write(path, image.mode, iter([image.data]))
            if image.kind == UNREAD:
                os.truncate(path, image.size)
            return
        blob = self.path(image.data)
        if image.size <= _ALWAYS_COPIED or stamp(blob)[:2] != (image.mode, image.size) or not _linked(blob, path):
            write(path, image.mode, chunks(blob, 0, image.size))

    def _note(self, name: bytes) -> None:
        status = os.lstat(self.path(name))
        self._names.setdefault(status.st_ino, []).append(name)
        self._bytes += status.st_size


def _linked(source: str, target: str) -> bool:
    try:
        os.link(source, target)
    except OSError:
        return False
    return True
