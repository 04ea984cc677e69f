"""The fresh folder of each attempt.

A run's folder has the same path on every runner, because scripts put paths in their output and their prompts, and
a replay has to match. Runners on one machine therefore share a root, and a lock says which attempt a folder is for.
"""

from __future__ import annotations

import asyncio
import fcntl
import hashlib
import os
import shutil
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from lookahead.core.config import Node

_TRIES, _PAUSE_SECONDS = 20, 0.05  # Time for an attempt that has just been cut off to let go.


class Folder(NamedTuple):
    locked: Path
    lock: int  # Held by the runner and by the script's keeper, so until no process can write here.

    @property
    def path(self) -> Path:
        return self.locked / "script"


class Folders:
    def __init__(self, node: Node) -> None:
        data = Path(node.data)
        shared = data.name == node.name and os.access(data.parent, os.W_OK)
        self._root = (data.parent if shared else data) / ".runs"

    async def claim(self, run: str, epoch: int) -> Folder:
        """Its `path` does not exist yet. It is another path only if an older attempt is frozen on this machine."""
        self._root.mkdir(0o700, parents=True, exist_ok=True)
        name = hashlib.sha256(run.encode()).hexdigest()[:20]
        for choice in [*[name] * _TRIES, f"{name}-{epoch}"]:
            with suppress(FileExistsError):
                (self._root / choice).mkdir(0o700)
            if folder := _lock(self._root / choice):
                if not folder.path.exists():
                    return folder
                await self.release(folder)
            else:
                await asyncio.sleep(_PAUSE_SECONDS)
        raise OSError(f"cannot get an empty folder in {self._root}")

    async def release(self, folder: Folder) -> None:
        await asyncio.shield(asyncio.to_thread(_delete, folder))

    def sweep(self) -> None:
        """Delete what runners that died have left. It blocks."""
        for path in self._root.glob("*"):
            if folder := _lock(path):
                _delete(folder)


def _lock(path: Path) -> Folder | None:
    try:
        fd = os.open(path, os.O_RDONLY)
    except FileNotFoundError:
        return None
    with suppress(BlockingIOError, FileNotFoundError):
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if os.path.samestat(os.fstat(fd), path.stat()):  # Its last holder may have deleted it.
            return Folder(path, fd)
    os.close(fd)
    return None


def _delete(folder: Folder) -> None:
    shutil.rmtree(folder.locked, ignore_errors=True)
    os.close(folder.lock)
