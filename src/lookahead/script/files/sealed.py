"""Encrypted copies of files, in a local run's state. Copies with other names are in clear: 0.3.0 made some."""

from __future__ import annotations

import os
import posix
import stat

from lookahead.core import vault
from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable, Iterator

SUFFIX = ".sealed"


def make(name: str, pieces: Iterable[bytes]) -> int:
    """`name` ends with `SUFFIX`. Returns how much it holds."""
    sizes = []

    def frames() -> Iterator[bytes]:
        for data in pieces:
            sizes.append(len(data))
            yield vault.frame(vault.current().close(data))

    raw.make(name, stat.S_IFREG | 0o600, frames())
    return sum(sizes)


def read(name: str, most: int = 1 << 62) -> Iterator[bytes]:
    """Yield up to `most` bytes of a copy. It stops at the first piece that a crash has damaged."""
    if not name.endswith(SUFFIX):
        yield from raw.read_file(name, 0, most)
        return
    with raw.opened(name, os.O_RDONLY) as fd:
        at = 0
        while most > 0:
            found, length = vault.frames(posix.pread(fd, int.from_bytes(posix.pread(fd, 4, at)) + vault.HEAD, at))
            if not found:
                return
            at += length
            data = vault.current().open(found[0])[:most]
            most -= len(data)
            yield data


def size(name: str) -> int | None:
    """Of what can be read from it. None if it is missing."""
    if not (found := raw.status(name)):
        return None
    return sum(map(len, read(name))) if name.endswith(SUFFIX) else found.st_size
