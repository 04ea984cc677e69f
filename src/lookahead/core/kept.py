"""The files that a cluster run made or changed, as they are kept in the store.

The contents are joined in the order of the index, and cut into pieces that are numbered from 1. Piece 0 is the index,
and is saved last. Each piece is compressed and then sealed. The run's ending names the attempt whose pieces count.

Standard output that the record had no room for follows the files, in pieces of its own.
"""

from __future__ import annotations

import zlib
from collections.abc import Iterable
from typing import Any, NamedTuple

from lookahead.core import wire
from lookahead.core.errors import UsageError
from lookahead.core.job import MIB

VERSION = 1
MAX_KEPT_BYTES = 8192 * MIB
MAX_KEPT_FILES = 250_000
MAX_PRINTED = 8192 * MIB  # To standard output. It stops a script that would print for ever.
PIECE = MIB
OVERFLOW = "overflow"  # The name of that note.
KEPT, DELETED, LEFT_OUT = "kept", "deleted", "left out"
# A database applies such a file to its namesake, whichever version of that it was written for.
LOGS = "-wal", "-shm", "-journal", ".wal"
ABOVE = "../"  # Begins the path of what the run wrote beside its folder.
ENVIRONMENT = "it is a Python environment"  # The one reason to leave something out that loses nothing.


class File(NamedTuple):
    path: str  # Inside the run's folder. That of a folder ends with "/".
    fate: str  # kept, deleted or left out
    size: int = 0
    mode: int = 0
    modified: int = 0  # In nanoseconds.
    link: str | None = None  # What a symbolic link points to.
    shipped: tuple[int, int] | None = None  # The size and time of the shipped file that it replaces or deletes.
    reason: str = ""  # Why it was left out.

    @property
    def is_private(self) -> bool:
        """Of a folder: whether its group or others may not look into it."""
        return self.mode & 0o055 != 0o055


class Tally(NamedTuple):
    """What a run's ending says about its files."""

    attempt: int
    pieces: int  # Without the index.
    kept: int
    deleted: int
    left_out: int  # The index names at most `MAX_KEPT_FILES` of them.
    lost: int = 0  # Those of them that cannot be installed again.

    def as_notes(self) -> dict[str, Any]:
        return {"files": tuple(self if self.lost else self[:-1])}


class Overflow(NamedTuple):
    """What a run's ending says about the standard output that follows what is in its record."""

    attempt: int
    first_piece: int
    start: int  # These two are offsets in the stream.
    end: int

    def as_notes(self) -> dict[str, Any]:
        return {OVERFLOW: tuple(self)}

    def pieces_from(self, offset: int) -> range:
        """The numbers of the pieces that have its bytes from this offset on."""
        skipped, count = max(0, offset - self.start) // PIECE, -((self.start - self.end) // PIECE)
        return range(self.first_piece + skipped, self.first_piece + count) if offset < self.end else range(0)

    def unpack(self, number: int, piece: bytes) -> tuple[int, bytes]:
        """Return the offset and the bytes of one of its pieces."""
        return self.start + (number - self.first_piece) * PIECE, zlib.decompressobj().decompress(piece, PIECE)


def piece_name(run: str, attempt: int, number: int) -> str:
    return f"{attempt} {number} {run}"


def write_index(files: Iterable[File]) -> bytes:
    return zlib.compress(wire.pack((VERSION, [tuple(file) for file in files])), 1)


def read_index(piece: bytes) -> list[File]:
    version, rows = wire.unpack(zlib.decompress(piece))
    if version != VERSION:
        raise UsageError("this run's files were kept by a newer version of lookahead: upgrade to read them")
    return [File(*row[: len(File._fields)]) for row in rows]


def database_of(file: File) -> str | None:
    """The path of the database that would apply this file, if it is a log with something in it."""
    ends = (end for end in LOGS if end != "-shm" and file.size and file.path.endswith(end))
    return next((file.path.removesuffix(end) for end in ends), None)
