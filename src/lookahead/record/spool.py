"""A local run's trail as a file. An entry counts as saved once it is written, with no round trip."""

from __future__ import annotations

import os

from lookahead.core import vault
from lookahead.core.errors import UsageError
from lookahead.core.settings import run_folder
from lookahead.process import descriptors

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable


def trail_of(run_id: str) -> str:
    return os.path.join(run_folder(run_id), "trail")


def _vault_of(path: str) -> vault.Vault:
    return vault.of(os.path.abspath(os.path.join(path, "../../..")))


def read(path: str) -> list[bytes]:
    """The whole entries. Those of a write that a crash cut short are left out."""
    return _read(path)[0]


def _read(path: str) -> tuple[list[bytes], int]:
    """Each write is one encrypted frame, with a frame inside for each entry. Up to 0.2.0 there were only the latter."""
    try:
        with open(path, "rb") as file:
            writes, length = vault.frames(whole := file.read())
    except FileNotFoundError:
        return [], 0
    if vault.is_damage(whole[length:]):  # Going on from before it would repeat what the rest records.
        raise UsageError(f"{path} is damaged at byte {length}: restore it, or delete its folder to forget the run")
    entries = []
    for data in writes:
        entries += vault.frames(_vault_of(path).open(data))[0] if vault.is_sealed(data) else [data]
    return entries, length


def append(run_id: str, entry: bytes) -> None:
    """Add to the trail of a run that is not running."""
    spool = Spool(trail_of(run_id))
    try:
        spool.write([entry])
    finally:
        spool.close()


class Spool:
    def __init__(self, path: str) -> None:
        self.saved, length = _read(path)
        self._vault = _vault_of(path)
        self._vault.prepare()
        self._fd = descriptors.keep(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600))
        os.ftruncate(self._fd, length)

    def write(self, entries: Iterable[bytes]) -> None:
        if data := b"".join(map(vault.frame, entries)):
            vault.append(self._fd, self._vault, data)

    def sync(self) -> None:
        getattr(os, "fdatasync", os.fsync)(self._fd)

    def close(self) -> None:
        descriptors.release(self._fd)
