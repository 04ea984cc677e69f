"""What a power cut has taken from the files, which the record may have outlasted. Only a resume after a reboot asks.

A file system saves changes to folders in order, and files' data later. So two things may be missing:

* All changes from some point on. A folder that is older than a change to it shows that. Replay makes those again.
* Data. A file that nobody has touched since, and that is not what was written, is *torn*. Replay mends it.

What a command wrote is not in the record, so it can be neither checked nor mended.
"""

from __future__ import annotations

import os
import posix
from contextlib import suppress

from lookahead.record.notes import OPERATION, PATH, REMOVALS
from lookahead.script.files import pids, raw
from lookahead.script.files.repeats import without_repeats
from lookahead.script.files.zones import is_networked

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.record.notes import Key
    from lookahead.script.files.earlier import Answer
    from lookahead.script.files.handle import Handle
    from lookahead.script.files.recorder import Recorder

_WRITTEN_BACK = 60_000_000_000  # Nanoseconds. Linux writes data to the disk within about half of that.
_CREATIONS = "mkdir", "link", "symlink", "mkfifo"


class _File:
    def __init__(self, inode: int, path: str) -> None:
        self.inode, self.paths = inode, [path]  # All that it has had.
        self.handles: list[int] = []  # Those that have written it since it was last empty.
        self.time = 0


class PowerCut:
    def __init__(self, recorder: Recorder, until: int) -> None:
        """The run made no change after `until`."""
        self._recorder, self._earlier, self._until = recorder, recorder.earlier, until
        self._changes = [(key, answer) for key, answer in self._earlier.changes if answer.errno == 0 and key[PATH]]
        self._torn = {number: file for file in self._files() if self._is_torn(file) for number in file.handles}

    def has_doubtful_command(self, boot: bytes) -> bool:
        """Whether a command ended so shortly before the machine went down that its files may not be on the disk."""
        attempt, time = self._earlier.last_command or (0, -1)
        return time > self._until - _WRITTEN_BACK and self._earlier.attempts[attempt].boot != boot

    def find_lost(self) -> str | None:
        """Mark the changes that the disks have lost. Returns a file that may have been lost, or may have been taken."""
        by_disk: dict[int, list[tuple[Key, Answer, os.stat_result]]] = {}
        folders: dict[str, os.stat_result | None] = {}
        for key, answer in self._changes:
            if (folder := os.path.dirname(self._target(key))) not in folders:
                folders[folder] = None if is_networked(folder) else raw.nearest(folder)
            if found := folders[folder]:
                by_disk.setdefault(found.st_dev, []).append((key, answer, found))
        doubtful = None
        for changes in by_disk.values():
            first, is_proven = len(changes), False
            for at, (key, answer, folder_status) in reversed(list(enumerate(changes))):
                is_made = key[OPERATION] in (*_CREATIONS, *REMOVALS) or (
                    key[OPERATION] == "open" and answer.before == ()
                )
                if not (is_made and answer.time):
                    continue
                if folder_status.st_ctime_ns < answer.time:
                    first, is_proven = at, is_proven or self._is_undone(key)
                elif folder_status.st_ctime_ns <= self._until or answer.time < self._until - _WRITTEN_BACK:
                    break
                elif key[OPERATION] not in ("remove", "rmdir"):  # Someone has changed its folder since.
                    if self._is_undone(key) and self._recorder.short(self._target(key)) in self._earlier.left:
                        doubtful = self._target(key)
                    break
            for _, answer, _ in changes[first:] if is_proven else ():
                answer.is_lost = True
        return doubtful

    def is_torn(self, handle: Handle) -> bool:
        return handle.number in self._torn

    def mend(self, handle: Handle, source: int, base: int) -> None:
        """Replay has come to a mark or to the close of a torn file, and has written to `source` from `base` on."""
        file = self._torn[handle.number]
        if self._recorder.is_trial or file.inode == handle.backing or not (path := self._find(file)):
            return
        with raw.opened(path, os.O_RDWR) as fd:
            if handle.appends:
                data = b"".join(raw.read(source, base))
                there = b"".join(raw.read(fd, handle.size))
                if (outcome := without_repeats(data, there)) is None:
                    self._recorder.refuse(f"go on with {path}, which a power cut has damaged")
                posix.lseek(fd, 0, os.SEEK_END)
                raw.write(fd, outcome[0] if outcome else b"")
            elif handle.is_whole or handle.scratch < 0:
                size = posix.fstat(source).st_size
                is_last = handle.number == file.handles[-1] and handle.number in self._earlier.closed
                if is_last or not raw.starts_alike(source, fd, size):
                    raw.fill(fd, raw.read(source))
            with suppress(PermissionError):  # So a resume that is cut short finds it torn again.
                posix.utime(fd, ns=(file.time, file.time))

    def _target(self, key: Key) -> str:
        return self._recorder.full(key[PATH + (key[OPERATION] == "rename")])

    def _is_undone(self, key: Key) -> bool:
        if key[OPERATION] in REMOVALS and os.path.lexists(self._recorder.full(key[PATH])):
            return True
        if key[OPERATION] == "rename" and not self._has_left(self._target(key)):
            return True
        return key[OPERATION] not in REMOVALS and not os.path.lexists(self._target(key))

    def _has_left(self, path: str) -> bool:
        """Whether the file that the run had last put at this path is there."""
        found, file = raw.status(path, follow=False), self._by_path.get(path)
        return bool(found and (not file or file.inode == found.st_ino))

    def _files(self) -> list[_File]:
        """Those that the script has written and not removed, followed through their renames."""
        files = self._by_path = dict[str, _File]()
        for key, answer in self._changes:
            path, target = self._recorder.full(key[PATH]), self._target(key)
            if key[OPERATION] == "open" and answer.value:
                number, inode, size, *_ = answer.value
                if path not in files or files[path].inode != inode or not size:
                    files[path] = _File(inode, path)
                files[path].handles.append(number)
            elif key[OPERATION] in ("remove", "truncate"):
                files.pop(path, None)
            elif key[OPERATION] == "rename":
                moved = [path] if path in files else [one for one in files if one.startswith(path + "/")]
                files.pop(target, None)
                for old in moved:
                    files[new := target + old[len(path) :]] = file = files.pop(old)
                    file.paths.append(new)
        return list(files.values())

    def _find(self, file: _File) -> str | None:
        return next((path for path in file.paths if raw.stamp(raw.status(path))[:1] == (file.inode,)), None)

    def _is_torn(self, file: _File) -> bool:
        earlier, path = self._earlier, self._find(file)
        noted = [stamp for one in file.handles if (stamp := earlier.closed.get(one) or earlier.marked.get(one))]
        if not (path and noted and (found := raw.status(path))):
            return False
        size, file.time = max(noted, key=lambda stamp: stamp[::-1])
        is_open = any(number not in earlier.closed for number in file.handles)
        if found.st_mtime_ns > (self._until if is_open else file.time):
            return False
        if found.st_size < size:
            return True
        checksum = earlier.checksums.get(file.handles[-1], [-1])[0]
        with suppress(OSError):  # A time that the script has set is no sign of damage, so the content has to tell.
            return (
                checksum >= 0 and found.st_mtime_ns == file.time and pids.checksums(raw.read_file(path))[0] != checksum
            )
        return False
