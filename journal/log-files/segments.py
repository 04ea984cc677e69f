"""Makes the next files of PostgreSQL's log before they are needed.

Unless it has an old one to reuse, the server fills each new file with zeros in the middle of a commit, and every other
commit waits. Then the standbys do the same. It uses a file that is already there as it would one of its own.
"""

from __future__ import annotations

import asyncio
import contextlib
import os
from pathlib import Path

from lookahead.cluster.rules import Position

SIZE = 16 << 20  # initdb's default.
_PIECE = 1 << 20  # Synced one by one, so that a commit never finds much ahead of it on the way to the disk.
_BRISK = 32 << 10  # A log that grows by less between two looks seldom needs a new file.
_MOST_AHEAD = 8


def name_of(timeline: int, number: int) -> str:
    high, low = divmod(number, (1 << 32) // SIZE)
    return f"{timeline:08X}{high:08X}{low:08X}"


class Segments:
    def __init__(self, folder: Path, spare: Path) -> None:
        """`spare` is a file's name on the same file system as `folder`, and outside the database."""
        self._folder, self._spare = folder, spare
        self._last: Position | None = None
        self._filling: asyncio.Future[None] | None = None

    def follow(self, position: Position) -> None:
        """Call this several times a second while the server runs. It does not wait."""
        last, self._last = self._last, position
        grown = position.lsn - last.lsn if last and last.timeline == position.timeline else 0
        if grown < _BRISK or (self._filling and not self._filling.done()):
            return
        first = position.lsn // SIZE + 1
        ahead = range(first, first + min(_MOST_AHEAD, 1 + 8 * grown // SIZE))
        paths = [self._folder / name_of(position.timeline, number) for number in ahead]
        if missing := [path for path in paths if not path.exists()]:
            self._filling = asyncio.get_running_loop().run_in_executor(None, self._fill, missing)

    async def settle(self) -> None:
        """Wait until no file is on its way into the folder."""
        if self._filling:
            await asyncio.wait([self._filling])

    def _fill(self, paths: list[Path]) -> None:
        with contextlib.suppress(OSError):  # The server was quicker, or will say itself what is wrong with the disk.
            try:
                for path in paths:
                    self._spare.unlink(missing_ok=True)  # After a crash, it may be a second name of a file in use.
                    _write_zeros(self._spare)
                    os.link(self._spare, path)  # Unlike a rename, this never replaces a file.
                    sync(self._folder)
            finally:
                self._spare.unlink(missing_ok=True)


def _write_zeros(path: Path) -> None:
    with open(path, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        for _ in range(SIZE // _PIECE):
            file.write(bytes(_PIECE))
            file.flush()
            os.fsync(file.fileno())


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
