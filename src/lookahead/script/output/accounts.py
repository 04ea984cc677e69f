"""The length and checksum of all that one writer has written to one file or stream."""

from __future__ import annotations

import posix
from zlib import crc32

from lookahead.script.files import pids

Sum = tuple[int, int, int, int]
"""A length and a checksum, and then the same two without this process's id and addresses."""

NOTHING: Sum = 0, 0, 0, 0
_PID = posix.getpid()
_PID_DIGITS = b"%d" % _PID
_LONGEST_WITH_IDS = 1 << 16  # Bulk data has none, and the search takes ten times as long as the checksum.
_SHAPES = bytes(48 if byte in pids.DIGITS else byte if byte in b"." else 32 for byte in range(256))
_AN_ID = b" %b " % (b"0" * 15)  # The shape of a thread's or an object's id.


class Account:
    __slots__ = ("due", "now")

    def __init__(self, due: Sum | None = None) -> None:
        self.now = NOTHING
        self.due = due  # What an earlier attempt had written, until this one has written the same.

    def add(self, data: bytes, plain: bytes) -> bool:
        """Count one write, which is `plain` without ids. Return False if replay can no longer match what is due."""
        size, crc, plain_size, plain_crc = before = self.now
        new_crc = crc32(data, crc)
        new_plain_crc = new_crc if plain is data and plain_crc == crc else crc32(plain, plain_crc)
        self.now = size + len(data), new_crc, plain_size + len(plain), new_plain_crc
        if (due := self.due) is None:
            return True
        if _reaches(before[:2], data, due[:2]) or _reaches(before[2:], plain, due[2:]):
            self.due = None
            return True
        return self.now[0] < due[0] or self.now[2] < due[2]


def _reaches(before: tuple[int, int], data: bytes, due: tuple[int, int]) -> bool:
    """Whether some start of `data` takes a length and checksum to the due ones."""
    missing = due[0] - before[0]
    return 0 <= missing <= len(data) and crc32(data[:missing], before[1]) == due[1]


def without_ids(data: bytes) -> bytes:
    """Take out of a write the numbers that are new in each process, which a file of records may well hold."""
    if len(data) > _LONGEST_WITH_IDS:
        return data
    if data.find(_PID_DIGITS) >= 0:
        data = pids.without(data, [_PID])
    if len(data) > 10 and (data.find(b" at 0x") >= 0 or (b" %b " % data.translate(_SHAPES)).find(_AN_ID) >= 0):
        return pids.without_addresses(data)
    return data
