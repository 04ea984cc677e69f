"""A machine's ledger of the answers that providers have stored for guesses: a file for each.

The process that sent a guess holds a lock on its file, and empties the file for good before the script may use the
answer. So a file with an entry and no lock is of an answer that no run can use.
"""

from __future__ import annotations

import contextlib
import fcntl
import os
import time
from pathlib import Path

from lookahead.core.wire import pack, unpack
from lookahead.store.debt import KEEP_SECONDS, MOST_AT_ONCE, Debt

_VERSION = 1
_LARGEST = 1 << 16


class LocalDebts:
    """A disk that fails costs entries, and never a run."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._held: dict[str, int] = {}  # The locked descriptor of each debt that this process sees to.

    def enter(self, debt: Debt, is_unwanted: bool) -> None:
        if debt.name not in self._held:
            with contextlib.suppress(OSError):
                self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
                self._held[debt.name] = fd = os.open(self._path(debt), os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o600)
                fcntl.flock(fd, fcntl.LOCK_EX)
                os.write(fd, pack((_VERSION, debt.name, debt.creditor, debt.run, debt.epoch, debt.key, debt.stored_id)))

    def remove(self, debt: Debt, is_used: bool) -> None:
        if (fd := self._held.get(debt.name)) is not None:
            with contextlib.suppress(OSError):
                os.ftruncate(fd, 0)
                if is_used:  # Not even a power cut may bring it back.
                    os.fdatasync(fd)
            with contextlib.suppress(OSError):
                self._path(debt).unlink()
            self.leave(debt)

    def leave(self, debt: Debt) -> None:
        if (fd := self._held.pop(debt.name, None)) is not None:
            os.close(fd)

    async def abandoned(self, creditor: str) -> list[Debt]:
        found: list[Debt] = []
        for path in self._folder.glob("*.*"):
            with contextlib.suppress(OSError):
                if (status := path.stat()).st_mtime < time.time() - KEEP_SECONDS:
                    path.unlink()
                elif path.stem == creditor and status.st_size and len(found) < MOST_AT_ONCE:
                    found += self._take(path)
        return found

    def _take(self, path: Path) -> list[Debt]:
        """Lock a file and return its debt, unless another holds it or it cannot be read."""
        fd = os.open(path, os.O_RDWR)
        with contextlib.suppress(OSError, ValueError, TypeError):
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            version, *fields = unpack(os.read(fd, _LARGEST))
            if version == _VERSION:
                debt = Debt(*fields)._replace(age=time.time() - os.fstat(fd).st_mtime)
                self._held[debt.name] = fd
                return [debt]
        os.close(fd)
        return []

    def _path(self, debt: Debt) -> Path:
        return self._folder / f"{debt.creditor}.{debt.name}"
