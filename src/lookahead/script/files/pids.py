"""A process id is new in each attempt, so it is the one thing in which what replay writes may differ."""

from __future__ import annotations

import os
import posix
from zlib import crc32

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable

DIGITS = b"0123456789"


def without(data: bytes, pids: Iterable[int]) -> bytes:
    """With a mark in place of each whole number that is one of these."""
    for pid in pids:
        if (word := b"%d" % pid) in data:
            import re

            data = re.sub(rb"%b(?<!\d%b)(?!\d)" % (word, word), b"\0", data)
    return data


def without_addresses(data: bytes) -> bytes:
    """A line of a log may also have an object's default `repr`, or the id of a thread, which is its stack's address."""
    import re

    return re.sub(rb"(?<= at 0x)[0-9a-f]{6,16}(?=[>,;])|(?<![\d.])(?:1[234]|2[78])\d{13}(?!\d)", b"\0", data)


def is_in(data: bytes, pids: Iterable[int]) -> bool:
    return without(data, pids) != data


def renamed(path: str, old: int, new: int) -> str:
    """The path that an attempt with another id has used in place of this one."""
    return os.fsdecode(without(os.fsencode(path), [old]).replace(b"\0", b"%d" % new))


def is_parents(data: bytes) -> bool:
    return len(data) < 32 and data.strip() == b"%d" % posix.getppid() != b"1"  # That id is the same in each attempt.


def checksums(pieces: Iterable[bytes]) -> tuple[int, int]:
    """Of the data, and of the data without this process's id."""
    whole = rest = 0
    held, ours = b"", [posix.getpid()]
    for at, piece in enumerate(pieces):
        data = held + piece
        held = data[-32:][len(data[-32:].rstrip(DIGITS)) :]  # The number may go on in the next piece.
        data = data[: len(data) - len(held)]
        if not at and is_parents(piece):
            data = held = b""
        plain = without(data, ours)
        whole, rest = crc32(piece, whole), crc32(plain, rest)
    return whole, crc32(without(held, ours), rest)
