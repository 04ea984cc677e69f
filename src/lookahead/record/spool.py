"""A local run's trail as a file. An entry counts as saved once it is written, with no round trip."""

from __future__ import annotations

import os
from os import pread  # Bound now, since a run replaces it.

from lookahead.core import vault
from lookahead.core.errors import UsageError
from lookahead.core.settings import run_folder
from lookahead.process import descriptors
from lookahead.record import trail

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable, Iterator
    from typing import Any

_LARGE = 2048  # Bytes.


def trail_of(run_id: str) -> str:
    return os.path.join(run_folder(run_id), "trail")


def _vault_of(path: str) -> vault.Vault:
    return vault.of(os.path.abspath(os.path.join(path, "../../..")))


def read(path: str) -> list[bytes]:
    """The whole entries. Those of a write that a crash cut short are left out."""
    return list(each_entry(path))


def each_entry(path: str) -> Iterator[bytes]:
    """The same, with one write in memory at a time."""
    for _, _, entries in _writes(path):
        yield from entries


def _writes(path: str) -> Iterator[tuple[int, int, list[bytes]]]:
    """Yield where each whole write begins and ends, and its entries."""
    try:
        file = open(path, "rb")  # noqa: SIM115
    except FileNotFoundError:
        return
    with file:
        start, length = 0, os.fstat(file.fileno()).st_size
        while True:
            head = file.read(vault.HEAD)
            found, size = vault.frames(head + file.read(min(int.from_bytes(head[:4]), length)))
            if not found:
                break
            yield start, start + size, _entries_in(found[0], _vault_of(path))
            start += size
        file.seek(start)
        if vault.is_damage(file.read()):  # Going on from before it would repeat what the rest records.
            raise UsageError(f"{path} is damaged at byte {start}: restore it, or delete its folder to forget the run")


def _entries_in(write: bytes, keys: vault.Vault) -> list[bytes]:
    """Each write is one encrypted frame, with a frame inside for each entry. Up to 0.2.0 there were only the latter."""
    return vault.frames(keys.open(write))[0] if vault.is_sealed(write) else [write]


def append(run_id: str, entry: bytes) -> None:
    """Add to the trail of a run that is not running."""
    spool = Spool(trail_of(run_id))
    try:
        spool.write([entry])
    finally:
        spool.close()


def _without_body(entry: bytes, place: tuple[int, int, int]) -> bytes:
    if len(entry) < _LARGE or trail.kind_of(entry) is not trail.Fetched:
        return entry
    return trail.encode(trail.decode(entry)._replace(data=place))


class Spool:
    def __init__(self, path: str) -> None:
        self.saved: list[bytes] = []  # A large answer stays in the file until `whole` is asked for it.
        self._vault, length = _vault_of(path), 0
        for start, length, entries in _writes(path):
            self.saved += (_without_body(entry, (start, length, nth)) for nth, entry in enumerate(entries))
        self._vault.prepare()
        self._fd = descriptors.keep(os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o600))
        os.ftruncate(self._fd, length)

    def whole(self, part: Any) -> Any:
        """Return the `Part` of a saved `Fetched` with its data."""
        if type(part.data) is not tuple:
            return part
        start, end, nth = part.data
        write = vault.frames(pread(self._fd, end - start, start))[0][0]
        return trail.decode(_entries_in(write, self._vault)[nth]).part()

    def write(self, entries: Iterable[bytes]) -> None:
        if data := b"".join(map(vault.frame, entries)):
            vault.append(self._fd, self._vault, data)

    def sync(self) -> None:
        getattr(os, "fdatasync", os.fsync)(self._fd)

    def close(self) -> None:
        descriptors.release(self._fd)
