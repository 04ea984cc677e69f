"""Makes the files in a cluster run's folder, which replay builds anew, look to `stat` as they did in the run.

A script may compare inodes or times to notice a change. So when replay gives it a recorded status, the rebuilt file
gets that modification time. The inode, the device and the change time cannot be set, so later answers are translated.
So is the order of a folder's names, which differs between disks.
"""

from __future__ import annotations

import os
import posix
import stat
from contextlib import suppress

from lookahead.record.notes import OPERATION, PATH
from lookahead.script.files import listings, raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.files.earlier import Answer
    from lookahead.script.files.recorder import Recorder

_MODE, _INODE, _DEVICE, _LINKS, _SIZE, _MTIME, _CTIME = 0, 1, 2, 3, 6, 8, 9  # Places in a packed status.
_UNUSED = 1 << 62  # Added to a real inode whose number the script knows as another file's.


class Statuses:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._shown: dict[int, int] = {}  # The inode that the script knows, by the real one.
        self._real: dict[int, int] = {}  # The reverse.
        self._device = self._shown_device = posix.stat(recorder.root).st_dev
        self._change_times: dict[tuple[int, ...], int] = {}  # By `_version`.
        self._orders: dict[str, dict[str, int]] = {}  # By folder: the place of each name in its last listing.
        self._last_change: dict[str, int] = {}  # By path: the number of the last answer that changed it or its names.
        for key, answer in recorder.earlier.changes:
            if not answer.errno and key[OPERATION] != "sql":
                paths = [recorder.full(short) for short in key[PATH:] if short and type(short) is str]
                is_named_anew = key[OPERATION] != "open" or not (answer.value and answer.opened.size)
                paths += [os.path.dirname(path) for path in paths if is_named_anew]
                self._last_change.update(dict.fromkeys(paths, answer.number))

    def recall(self, name: str, path: str, answer: Answer, follows: bool, may_be_later: bool) -> bool:
        """Make a rebuilt file agree with a replayed `stat` or listing. Return whether its time had to be set.

        The file `may_be_later` than the answer if other threads or commands are at work.
        """
        if name in ("listdir", "scandir"):
            names = answer.value if name == "listdir" else [entry[0] for entry in answer.value]
            self._orders[os.path.realpath(path)] = {os.fsdecode(one): at for at, one in enumerate(names)}
            for entry, inode, _ in answer.value if name == "scandir" else ():
                if found := raw.status(os.path.join(path, os.fsdecode(entry)), follow=False):
                    self._pair(found, inode)
            return False
        old, found = answer.value, raw.status(path, follows)
        if not found or found.st_dev != self._device or stat.S_IFMT(found.st_mode) != stat.S_IFMT(old[_MODE]):
            return False
        self._pair(found, old[_INODE])
        self._shown_device = old[_DEVICE]
        if may_be_later and self._last_change.get(path, 0) > answer.number:
            return False
        if stat.S_ISREG(found.st_mode) and found.st_size != old[_SIZE]:
            return False
        self._change_times[_version(listings.pack_status(found), old[_MTIME])] = old[_CTIME]
        if found.st_mtime_ns == old[_MTIME]:
            return False
        with suppress(OSError):
            posix.utime(path, ns=(found.st_atime_ns, old[_MTIME]), follow_symlinks=follows)
        return True

    def shown(self, status: tuple[int, ...]) -> tuple[int, ...]:
        """Translate a packed status that is new."""
        if status[_DEVICE] != self._device:
            return status
        fields = list(status)
        fields[_INODE], fields[_DEVICE] = self._inode(status[_INODE]), self._shown_device
        fields[_CTIME] = self._change_times.get(_version(status, status[_MTIME]), status[_CTIME])
        return tuple(fields)

    def shown_entries(self, path: str, entries: list[tuple[Any, int, int]]) -> list[tuple[Any, int, int]]:
        """Translate a listing that is new."""
        if raw.nearest(path).st_dev != self._device:
            return entries
        by_name = {name: (name, self._inode(inode), kind) for name, inode, kind in entries}
        return [by_name[name] for name in self.shown_names(path, list(by_name))]

    def shown_names(self, path: str, names: list[Any]) -> list[Any]:
        """Put the names of a listing that is new in the order that the script knows."""
        with self._recorder.quiet:
            order = self._orders.get(os.path.realpath(path), {})
        return sorted(names, key=lambda name: order.get(os.fsdecode(name), len(order)))

    def _inode(self, real: int) -> int:
        return self._shown.get(real) or (real + _UNUSED if real in self._real else real)

    def _pair(self, found: os.stat_result, shown: int) -> None:
        """Disks use the numbers of removed files again, so a pair replaces any that has either of its numbers."""
        if found.st_dev == self._device:
            self._shown.pop(self._real.get(shown, 0), None)
            self._real.pop(self._shown.get(found.st_ino, 0), None)
            self._shown[found.st_ino], self._real[shown] = shown, found.st_ino


def _version(status: tuple[int, ...], mtime: int) -> tuple[int, ...]:
    """Return the fields of which one differs after any usual change to a file."""
    return status[_INODE], status[_MODE], status[_LINKS], status[_SIZE], mtime
