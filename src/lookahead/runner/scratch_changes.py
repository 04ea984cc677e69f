"""Finds what the commands of a team's script change outside the run's folder. No later attempt will have that.

Inside the walls, the keeper may not use fanotify as `changes` does. But all that can be written there, apart from
shared folders, is one small file system of the run's own. So it compares listings.
"""

from __future__ import annotations

import os
import stat
from contextlib import suppress

from lookahead.runner.changes import summary, writable_disks
from lookahead.script.children.keeper_link import CHANGED, REMOVED


class ScratchChanges:
    """Has the methods of `Changes`. What the script itself writes while a command runs counts as that command's."""

    def __init__(self, script: int, own_folder: str) -> None:
        self._unwatched = [point for point, _ in writable_disks(script) if point not in ("/", own_folder)]
        self._listing = _listing()

    def close(self) -> None:
        pass

    def read_events(self) -> None:
        pass

    def report(self) -> list[tuple[str, int]]:
        before, self._listing = self._listing, _listing()
        found = {path: CHANGED for path, stamp in self._listing.items() if before.get(path) != stamp}
        return summary(found | dict.fromkeys(before.keys() - self._listing.keys(), REMOVED), self._unwatched)


def _listing() -> dict[str, tuple[int, ...]]:
    """Return a stamp for each file and folder of the root's file system. A folder's does not depend on its entries."""
    device, folders = os.stat("/").st_dev, ["/"]
    stamps: dict[str, tuple[int, ...]] = {}
    for folder in folders:
        with suppress(OSError):
            for entry in list(os.scandir(folder)):
                with suppress(OSError):
                    found = entry.stat(follow_symlinks=False)
                    if found.st_dev != device or entry.name == "__pycache__":
                        continue
                    if stat.S_ISDIR(found.st_mode):
                        folders.append(entry.path)
                        stamps[entry.path] = found.st_ino, found.st_mode
                    elif stat.S_ISREG(found.st_mode) or stat.S_ISLNK(found.st_mode):
                        stamps[entry.path] = found.st_ino, found.st_size, found.st_ctime_ns
    return stamps
