"""How much room a replica's disk has, and a reserve that lets its server start once the disk is full."""

from __future__ import annotations

import os
import shutil
from contextlib import suppress
from pathlib import Path

TO_START_BYTES = 16 << 20  # Enough to start a server, and to promote it.
_FULL_BYTES, _FEWEST_INODES = 1 << 20, 16
_NEARLY_FULL_BYTES = 4 << 30  # Runs' large files leave this much of a disk free, or a tenth of a small one.
_RESERVE_BYTES = 2 * TO_START_BYTES


class Room:
    def __init__(self, pgdata: Path) -> None:
        self._pgdata, self._reserve = pgdata, pgdata.with_name("lookahead-reserve")

    def lacks(self, size: int = _FULL_BYTES) -> bool:
        with suppress(OSError):
            if shutil.disk_usage(self._pgdata).free < size:
                return True
            inodes = os.statvfs(self._pgdata)
            return inodes.f_favail < _FEWEST_INODES < inodes.f_files
        return False

    def is_nearly_full(self) -> bool:
        with suppress(OSError):
            return self.lacks(min(_NEARLY_FULL_BYTES, shutil.disk_usage(self._pgdata).total // 10))
        return False

    def fits_a_copy(self) -> bool:
        """Tell whether a second copy of the store would leave room to spare. It blocks."""
        size = 0
        for path in self._pgdata.glob("base/*/*"):
            with suppress(OSError):
                size += path.stat().st_size
        return not self.lacks(2 * size + _RESERVE_BYTES)

    def keep_reserve(self) -> None:
        with suppress(OSError), self._reserve.open("ab") as file:
            if file.tell() < _RESERVE_BYTES and not self.lacks(8 * _RESERVE_BYTES):
                os.posix_fallocate(file.fileno(), 0, _RESERVE_BYTES)

    def spend_reserve_if_full(self) -> None:
        if self.lacks(TO_START_BYTES):
            with suppress(OSError):
                self._reserve.unlink()
