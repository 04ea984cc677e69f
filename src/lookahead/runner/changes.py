"""Asks the kernel which files a script's commands change outside the run's folder. Another machine will lack those.

One fanotify group has two kinds of mark. Those on the mounts of the script's own namespace report the programs that
it starts and the files that they write, and so tell which processes are the run's. Those on whole file systems report
new, removed and renamed names, which the kernel does not report by mount. Of these, only the run's processes' count.

This needs CAP_SYS_ADMIN and CAP_DAC_READ_SEARCH. A disk that cannot be watched is reported as changed.
"""

from __future__ import annotations

import ctypes
import os
import stat
import struct
import time
from collections.abc import Iterator
from contextlib import suppress

from lookahead.process import mounts
from lookahead.script.children.keeper_link import CHANGED, REMOVED, UNWATCHED
from lookahead.script.files.zones import is_networked

_CLOSE_ON_EXEC, _NON_BLOCKING, _UNLIMITED_QUEUE, _REPORT_FOLDER_AND_NAME = 0x1, 0x2, 0x10, 0xC00
_ADD_TO_MOUNT, _ADD_TO_FILE_SYSTEM = 0x11, 0x101
_MODIFY, _ATTRIBUTES, _CLOSE_WRITE, _EXECUTE, _FOLDERS_TOO = 0x2, 0x4, 0x8, 0x1000, 0x40000000
_MOVED_FROM, _MOVED_TO, _CREATE, _DELETE = 0x40, 0x80, 0x100, 0x200
_BY_MOUNT = _MODIFY | _CLOSE_WRITE | _EXECUTE
_BY_FILE_SYSTEM = _ATTRIBUTES | _MOVED_FROM | _MOVED_TO | _CREATE | _DELETE | _FOLDERS_TOO
_EVENT = struct.Struct("I4xQ4xi")  # Its length, its mask and the process.
_PLACE = struct.Struct("=4xQI")  # The file system, and the length of the folder's handle, at which the handle starts.
_WITHOUT_FILES = ("devtmpfs", "autofs", "efivarfs", "hugetlbfs")
_COARSE_CLOCK = 5  # The one that stamps files.
_OUTSIDER = 0  # Any process outside our pid namespace, which no command can leave.
_MOST_REPORTED = 24  # So many of the longest paths fit in one answer.

_libc = ctypes.CDLL(None)
_libc.fanotify_mark.argtypes = [ctypes.c_int, ctypes.c_uint, ctypes.c_uint64, ctypes.c_int, ctypes.c_char_p]

_Folder = tuple[int, bytes]  # A file system's id, and a handle.


class Changes:
    """Watches from when it is made until it is closed."""

    def __init__(self, script: int, own_folder: str) -> None:
        self._script, self._own_folder = script, own_folder + "/"
        self._since = time.clock_gettime_ns(_COARSE_CLOCK)
        self._group = _libc.fanotify_init(
            _CLOSE_ON_EXEC | _NON_BLOCKING | _UNLIMITED_QUEUE | _REPORT_FOLDER_AND_NAME, os.O_RDONLY
        )
        self._watched: dict[int, str] = {}  # A mount point, by its file system's id.
        self._unwatched: list[str] = []
        self._processes: set[int] = set()
        self._touched: dict[_Folder, set[bytes]] = {}  # The names in each folder, since the last report.
        self._is_new: dict[tuple[_Folder, bytes], bool] = {}  # Whether the first event of a name was its making.
        for _ in range(2):  # A try also fails if a disk is mounted or unmounted just then.
            self._unwatched.clear()
            for point, disk in writable_disks(script):
                if self._watch(point):
                    self._watched.setdefault(disk, point)
                else:
                    self._unwatched.append(point)
            if not self._unwatched:
                break

    def close(self) -> None:
        if self._group >= 0:
            os.close(self._group)

    def read_events(self) -> None:
        """Empty the kernel's queue, which also has what other processes do."""
        with suppress(BlockingIOError):
            while self._watched:
                events, start = os.read(self._group, 1 << 16), 0
                while start < len(events):
                    length, mask, process = _EVENT.unpack_from(events, start)
                    if mask & _BY_MOUNT and process not in (self._script, _OUTSIDER):
                        self._processes.add(process)
                    if process in self._processes and mask != _EXECUTE:
                        self._note(mask, events[start + _EVENT.size : start + length])
                    start += length

    def report(self) -> list[tuple[str, int]]:
        """Return each path that has been changed since the last report, and how."""
        self.read_events()
        touched, self._touched = self._touched, {}
        found: dict[str, int] = {}
        for folder, names in touched.items():
            parent = self._path_of(folder)
            if parent is None or (parent + "/").startswith(self._own_folder):
                continue
            for name in names:
                path = os.path.normpath(os.path.join(parent, os.fsdecode(name)))
                if (how := self._outcome(path, self._is_new[folder, name])) is not None:
                    found[path] = how
        return summary(found, self._unwatched)

    def _watch(self, point: str) -> bool:
        path = os.fsencode(self._inside(point))
        marks = (_ADD_TO_FILE_SYSTEM, _BY_FILE_SYSTEM), (_ADD_TO_MOUNT, _BY_MOUNT)
        if any(_libc.fanotify_mark(self._group, how, mask, -1, path) for how, mask in marks):
            return False
        handle = ctypes.create_string_buffer(struct.pack("I", 128), 136)
        is_named = _libc.name_to_handle_at(-1, path + b"/", handle, ctypes.byref(ctypes.c_int()), 0) == 0
        return is_named and self._open(point, handle.raw) is not None

    def _note(self, mask: int, place: bytes) -> None:
        if not place:
            return
        disk, length = _PLACE.unpack_from(place)
        start = _PLACE.size - 4
        end = start + 8 + length
        folder, name = (disk, place[start:end]), place[end:].partition(b"\0")[0]
        self._touched.setdefault(folder, set()).add(name)
        self._is_new.setdefault((folder, name), bool(mask & (_CREATE | _MOVED_TO)))

    def _outcome(self, path: str, is_new: bool) -> int | None:
        """Return None for a passing file, a file that was only opened, a pipe, or Python's bytecode."""
        if "/__pycache__/" in path + "/" or path + "/" == self._own_folder:
            return None
        try:
            found = os.lstat(self._inside(path))
        except OSError:
            return None if is_new else REMOVED
        holds_data = stat.S_IFMT(found.st_mode) in (stat.S_IFREG, stat.S_IFDIR, stat.S_IFLNK)
        return CHANGED if holds_data and found.st_ctime_ns >= self._since else None

    def _path_of(self, folder: _Folder) -> str | None:
        """None if the folder has been removed, which is an event of its own."""
        disk, handle = folder
        return self._open(self._watched[disk], handle) if disk in self._watched else None

    def _open(self, point: str, handle: bytes) -> str | None:
        """Return the path of the folder that has this handle, on the file system that is mounted at `point`."""
        try:
            mount = os.open(self._inside(point), os.O_RDONLY | os.O_DIRECTORY)
        except OSError:
            return None
        folder = _libc.open_by_handle_at(mount, handle, os.O_RDONLY | os.O_DIRECTORY)
        os.close(mount)
        if folder < 0:
            return None
        try:
            return os.readlink(f"/proc/self/fd/{folder}") if os.fstat(folder).st_nlink else None
        except OSError:  # Its path is longer than any that a script could use.
            return None
        finally:
            os.close(folder)

    def _inside(self, path: str) -> str:
        """The same path in the script's mount namespace."""
        return f"/proc/{self._script}/root{path}"


def summary(found: dict[str, int], unwatched: list[str]) -> list[tuple[str, int]]:
    """Return the outermost of these changes, as many as fit in a report, and the folders that may hold more."""
    outermost = sorted(item for item in found.items() if os.path.dirname(item[0]) not in found)
    unlisted = [os.path.dirname(path) for path, _ in outermost[_MOST_REPORTED:][:1]]
    return outermost[:_MOST_REPORTED] + [(folder, UNWATCHED) for folder in (*unlisted, *unwatched)]


def writable_disks(script: int) -> Iterator[tuple[str, int]]:
    """Yield each mount point at which a script could leave files on this machine, with its file system's id."""
    try:
        kinds = mounts.kinds(script)
    except OSError:  # The script has just ended.
        return
    for point, kind in kinds.items():
        if kind in _WITHOUT_FILES or point.startswith(("/sys/", "/proc/")) or is_networked(point):
            continue
        with suppress(OSError):
            disk = os.statvfs(top := f"/proc/{script}/root{point}/")
            is_removed = not os.stat(top).st_nlink  # A mount outlasts the folder that it shows.
            if disk.f_blocks and not (disk.f_flag & os.ST_RDONLY or is_removed):
                yield point, disk.f_fsid
