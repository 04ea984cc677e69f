"""Resumes a run that was recorded in format 1, which has no notes about files.

Such a local run has an undo log. Its files are taken back once, and the first replay then makes every change again,
with notes, as a live run does. What that displaces is kept in the run's state. A call that format 1 skips has its
changes to files in its record.
"""

from __future__ import annotations

import os
import posix
import stat
from contextlib import suppress
from functools import partial

from lookahead.record.older.undo_log import UndoLog
from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator, Sequence
    from typing import Any

    from lookahead.record.older.undo_log import Image
    from lookahead.record.past import Past
    from lookahead.script.files.operations import Operations

_WHOLE, _DATABASE, _APPENDED, _PIECE, _TOKEN, _MARK = range(6)
_TALLY, _APPENDED_SIZE = 88, slice(24, 32)  # The size of a record in the file of tallies, and one of its fields.
_COMPANIONS = "-wal", "-shm", "-journal"


class Version1:
    def __init__(self, operations: Operations, home: str, past: Past) -> None:
        self._operations, self._recorder, self._home, self._past = operations, operations.recorder, home, past
        self._log = UndoLog(home)

    def prepare(self) -> None:
        operations, recorder, home = self._operations, self._recorder, self._home
        operations.redoes_all = True
        if recorder.is_trial:
            return
        for entry in self._past.elsewhere if self._past.last_attempt_lacks.file_notes else ():
            if entry.kind == "log" and entry.news[0] and not operations.handles.may_repeat(entry.path):
                operations.doubt_appends(entry.path, entry.news[0][0][2])
            elif entry.kind in ("database", "rewrite"):
                recorder.refuse(f"change {entry.path} again, as the version that started the run did not note enough")
        if self._log.originals and not os.path.exists(f"{home}/displaced/done"):
            self._migrate()
        made = (path for path, image in self._log.originals.items() if image[0] == "absent")
        operations.left_folders = set(filter(os.path.isdir, made))

    def _migrate(self) -> None:
        recorder, home = self._recorder, self._home
        if os.path.exists(f"{home}/behind"):
            recorder.refuse("use files that the version which started the run had left half taken back")
        if not os.path.exists(f"{home}/displaced/ready"):
            if (ended := raw.status(f"{home}/ended")) and not os.path.exists(f"{home}/displaced/ended"):
                raw.make(f"{home}/displaced/ended", ended.st_mode, (), ended.st_mtime_ns)  # A park would move it on.
            for path in filter(self._is_shared, self._log.originals):
                recorder.refuse(f"repeat a change to {path}, which cannot be taken back: something else has changed it")
            self._set_aside()
        self._take_back()

    def restore(self, changes: Sequence[Any]) -> None:
        """Make a skipped call's changes. Each is noted like one of the script's own, so it is made once."""
        operations, handles = self._operations, self._operations.handles
        handles.flush()
        gone = [change for change in reversed(changes) if change[0] == _WHOLE and not change[2]]
        for kind, short, number, name in gone + [one for one in changes if one not in gone and one[0] != _MARK]:
            path = self._recorder.full(short)
            held = [handle for handle in handles.writers.values() if handle.path == path]
            if kind == _PIECE and held:
                posix.pwrite(held[-1].fds[0], data := self._data(name), number)
                held[-1].file().seek(number + len(data))
            elif not self._recorder.home.is_fresh or operations.zones.is_own(path):
                operations.change("restore", path, partial(self._make, kind, path, number, name))
                if kind == _WHOLE and not number:
                    handles.removed(path)
                for handle in held:
                    with suppress(AttributeError, OSError):
                        if not handle.reads:
                            handle.file().seek(0, os.SEEK_END)

    def _make(self, kind: int, path: str, mode: int, name: str) -> None:
        with self._recorder.quiet, self._recorder.parts.fence.permit:
            self._operations.contents.before_change(path)
            if kind == _APPENDED:
                os.makedirs(os.path.dirname(path), exist_ok=True)
                with open(
                    os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | raw.OURS, stat.S_IMODE(mode)), "ab"
                ) as file:
                    file.write(self._data(name))
            elif kind == _DATABASE:
                from lookahead.script.files.databases import images

                images.load(path, self._data(name))
            elif os.path.isdir(aside := self._aside(path)) and self._log.originals.get(path, ("",))[0] == "tree":
                _copy(aside, path)
            elif kind == _TOKEN and (path, name) in self._log.kept:
                self._put(path, self._log.kept[path, name])
            elif kind == _TOKEN:
                _copy(aside, path)
            elif mode:
                raw.make(path, mode, [self._data(name)])
            else:
                _clear(path)

    def _data(self, digest: str) -> bytes:
        tails = []
        while digest:
            _, digest, tail = self._past.contents[digest]
            tails.append(tail)
        return b"".join(reversed(tails))

    def _is_shared(self, path: str) -> bool:
        found, ended = raw.status(path, follow=False), raw.status(f"{self._home}/displaced/ended")
        kind, _, size, *_ = self._log.originals[path]
        if kind == "lost" or path in self._log.shared:
            return True
        if not found:  # It may have been consumed.
            is_folder_newer = ended and raw.nearest(path).st_mtime_ns > ended.st_mtime_ns
            return bool(is_folder_newer and self._log.left.get(path) != ())
        if ended and any(one.st_mtime_ns > ended.st_mtime_ns for one in _swept_with(path, kind)):
            return True
        if not stat.S_ISREG(found.st_mode):
            return False
        if kind in ("database", "absent") and raw.is_locked(path + "-shm"):  # Another program has it open.
            return True
        if path in self._log.tallies:
            start = self._log.tallies[path] * _TALLY
            with suppress(OSError):
                tally = b"".join(raw.read_file(f"{self._home}/appended", start, start + _TALLY))
                return not 0 <= found.st_size - size <= int.from_bytes(tally[_APPENDED_SIZE], "little")
            return found.st_size != size
        if left := self._log.left.get(path):
            return bool(left[1:] != (found.st_size, found.st_mtime_ns))
        return bool(ended and found.st_mtime_ns > ended.st_mtime_ns)

    def _aside(self, path: str) -> str:
        return f"{self._home}/displaced/format1{path}"

    def _set_aside(self) -> None:
        for path, image in self._log.originals.items():
            for one in (path, *(path + ending for ending in _COMPANIONS)):
                if os.path.lexists(one) and (image[0] == "tree" or not os.path.isdir(one) or os.path.islink(one)):
                    _copy(one, self._aside(one))
        raw.make(f"{self._home}/displaced/ready", stat.S_IFREG | 0o600, ())

    def _take_back(self) -> None:
        """To do this again after a crash does no harm."""
        for path, image in sorted(self._log.originals.items(), reverse=True):
            if image[0] in ("absent", "database", "tree"):
                if image[0] == "tree":
                    raw.remove(path)
                else:
                    _clear(path)
                for ending in _COMPANIONS:
                    _clear(path + ending)
        for path, image in sorted(self._log.originals.items()):
            self._put(path, image)
        raw.make(f"{self._home}/displaced/done", stat.S_IFREG | 0o600, ())

    def _put(self, path: str, image: Image) -> None:
        kind, mode, size, time, data = image
        if kind == "prefix" and os.path.isfile(path):
            raw.truncate(path, size)
        elif kind in ("data", "blob", "database"):
            blob = f"{self._home}/blobs/{data.decode()}" if kind != "data" else ""
            pieces: Iterator[bytes] = raw.read_file(blob, 0, size if kind == "blob" else 1 << 62)
            if blob and (found := raw.status(path)) and os.path.samestat(found, posix.stat(blob)):
                posix.unlink(path)
            raw.make(path, mode, pieces if blob else [data], time)


def _swept_with(path: str, kind: str) -> list[os.stat_result]:
    """What else goes when this path is taken back: all that is in a folder, or the log of a database."""
    from lookahead.script.files import trees

    return list(trees.scan([path] if kind == "tree" else [path + "-wal"]).values())


def _clear(path: str) -> None:
    """A folder that holds somebody else's file stays."""
    with suppress(OSError):
        if os.path.isdir(path) and not os.path.islink(path):
            posix.rmdir(path)
        else:
            posix.unlink(path)


def _copy(source: str, target: str) -> None:
    from lookahead.script.files import trees

    listing = trees.scan([source])
    if not listing:
        raise FileNotFoundError(source)
    for path, found in sorted(listing.items()):
        raw.make(target + path[len(source) :], found.st_mode, trees.content(path, found), found.st_mtime_ns)
