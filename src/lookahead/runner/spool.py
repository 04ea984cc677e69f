"""Holds an attempt's standard output past what the record takes, on the runner's disk, until the script has ended.

Nobody sees it before then. So if the attempt is lost, it is like output that was still in the pipe: replay prints it.
"""

from __future__ import annotations

import asyncio
import os
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO

from lookahead.core import bundle
from lookahead.core.kept import PIECE

_MOST_WAITING = 4 * PIECE


class Spool:
    """It compresses and writes in a thread, so that a slow disk holds up only this script."""

    def __init__(self, folder: Path, on_room: Callable[[], None], on_fault: Callable[[OSError], None]) -> None:
        """`on_room` is called when it is no longer full. Its file in `folder` has no name."""
        self._folder, self._on_room, self._on_fault = folder, on_room, on_fault
        self.size = 0
        self._waiting = bytearray()
        self._file: IO[bytes] | None = None
        self._sizes: list[int] = []  # Of the pieces in that file.
        self._writing: asyncio.Task[None] | None = None
        self._has_failed = False

    @property
    def is_full(self) -> bool:
        return len(self._waiting) >= _MOST_WAITING

    def add(self, data: bytes) -> None:
        self.size += len(data)
        self._waiting += data
        if len(self._waiting) >= PIECE and not (self._has_failed or (self._writing and not self._writing.done())):
            self._writing = asyncio.create_task(self._write_waiting())

    async def pieces(self) -> Iterator[bytes]:
        """Return all of it, cut and compressed as kept files are. The iterator blocks. Raises `OSError`."""
        if self._writing:
            await asyncio.wait([self._writing])
        if self._has_failed:
            raise OSError("a part of standard output could not be written")
        return self._read()

    async def close(self) -> None:
        self._waiting.clear()
        if self._writing:
            await asyncio.wait([self._writing])
        if self._file:
            await asyncio.to_thread(self._file.close)

    async def _write_waiting(self) -> None:
        while len(self._waiting) >= PIECE:
            was_full, piece = self.is_full, bytes(self._waiting[:PIECE])
            del self._waiting[:PIECE]
            if was_full and not self.is_full:
                self._on_room()
            try:
                await asyncio.to_thread(self._write, piece)
            except OSError as error:
                self._has_failed = True
                return self._on_fault(error)

    def _write(self, piece: bytes) -> None:
        self._file = self._file or tempfile.TemporaryFile(dir=self._folder, buffering=0)  # noqa: SIM115
        left = memoryview(compressed := bundle.compress(piece))
        while left:
            left = left[self._file.write(left) :]
        self._sizes.append(len(compressed))

    def _read(self) -> Iterator[bytes]:
        at = 0
        for size in self._sizes:
            assert self._file
            yield os.pread(self._file.fileno(), size, at)
            at += size
        if self._waiting:
            yield bundle.compress(bytes(self._waiting))
