"""Ships the bulk of a large folder in parts, with one in memory at a time. `core.bundle` describes them."""

from __future__ import annotations

import os
import stat
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

from lookahead.core import bundle
from lookahead.core.errors import UsageError
from lookahead.core.job import MIB

_HELD_BYTES = 32 * MIB  # In the bundle itself, which also needs room for all names.
_DESCRIBING = (".py", ".toml", ".lock", ".cfg", "requirements.txt", ".env", "/.git", "/config", "/config.worktree")


class Bulk(NamedTuple):
    """The files whose content is in parts. They are read once for the parts' hashes, and again for an upload."""

    root: str = ""
    files: tuple[tuple[str, int], ...] = ()  # Each one's whole path and size.
    hashes: tuple[str, ...] = ()

    def with_hashes(self, salt: bytes) -> Bulk:
        return self._replace(hashes=tuple(map(bundle.hash_of, self._parts(salt))))

    def upload(self, ask: Callable[..., Any], salt: bytes, lacking: set[str]) -> None:
        try:
            for hash_, part in zip(self.hashes, self._parts(salt), strict=True):
                if hash_ in lacking:
                    if bundle.hash_of(part) != hash_:
                        raise UsageError(f"a file in {self.root} has changed since the folder was read: submit again")
                    ask("upload", hash_, bundle.compress(part))
                    lacking.remove(hash_)
        except OSError as error:
            raise UsageError(f"cannot ship {error.filename} ({error.strerror}): submit again") from None

    def _parts(self, salt: bytes) -> Iterator[bytes]:
        """A large file begins a part, so that a change to another file does not make it be sent again."""
        pieces: list[tuple[bytes, bytes]] = []
        room = bundle.PART_BYTES
        for path, size in self.files:
            with open(path, "rb") as file:
                while size:
                    if pieces and (not room or size >= bundle.PART_BYTES):
                        yield bundle.serialise_part(pieces, salt)
                        pieces, room = [], bundle.PART_BYTES
                    length = min(size, room)
                    pieces.append((os.fsencode(os.path.relpath(path, self.root)), file.read(length)))
                    size, room = size - length, room - length
        if pieces:
            yield bundle.serialise_part(pieces, salt)


def choose(found: Sequence[tuple[str, os.stat_result]], script: str) -> dict[str, os.stat_result]:
    """Return the files that have to go in parts. Code and settings are the last to, and then the small files."""
    files = {path: status for path, status in found if stat.S_ISREG(status.st_mode) and status.st_size}
    if len(found) <= bundle.MAX_FILES and sum(status.st_size for status in files.values()) <= bundle.MAX_CONTENT:
        return {}
    room = _HELD_BYTES
    for path in sorted(files, key=lambda it: (it != script, not it.endswith(_DESCRIBING), files[it].st_size, it)):
        if files[path].st_size <= room:
            room -= files.pop(path).st_size
    return files
