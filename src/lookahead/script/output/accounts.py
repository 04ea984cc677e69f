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
    """Callers take turns at `total`. Only the account's own writer calls the other methods."""

    __slots__ = ("_excuses_ids", "_total", "due", "held")

    def __init__(self, excuses_ids: bool, due: Sum | None = None) -> None:
        self._excuses_ids, self._total = excuses_ids, NOTHING
        self.held: list[bytes] = []  # The writes that are not counted yet. Counting many at once takes less time.
        self.due = due  # What an earlier attempt had written, until this one has written the same.

    def total(self) -> Sum:
        if writes := self.held[:]:
            del self.held[: len(writes)]
            data = b"".join(writes)
            searched = writes if _is_searched(data) else filter(_is_searched, writes)
            has_ids = self._excuses_ids and _may_have_ids(b"\n".join(searched))
            self._count(data, b"".join(map(without_ids, writes)) if has_ids else data)
        return self._total

    def compare(self, data: bytes) -> bool:
        """Count one write while something is due. Return False if replay can no longer match that."""
        before, due, plain = self._total, self.due or NOTHING, without_ids(data) if self._excuses_ids else data
        self._count(data, plain)
        if _reaches(before[:2], data, due[:2]) or _reaches(before[2:], plain, due[2:]):
            self.due = None
            return True
        return self._total[0] < due[0] or self._total[2] < due[2]

    def _count(self, data: bytes, plain: bytes) -> None:
        size, crc, plain_size, plain_crc = self._total
        new_crc = crc32(data, crc)
        new_plain_crc = new_crc if plain is data and plain_crc == crc else crc32(plain, plain_crc)
        self._total = size + len(data), new_crc, plain_size + len(plain), new_plain_crc


def _reaches(before: tuple[int, int], data: bytes, due: tuple[int, int]) -> bool:
    """Whether some start of `data` takes a length and checksum to the due ones."""
    missing = due[0] - before[0]
    return 0 <= missing <= len(data) and crc32(data[:missing], before[1]) == due[1]


def without_ids(data: bytes) -> bytes:
    """Take out of a write the numbers that are new in each process, which a file of records may well hold."""
    return pids.without_addresses(pids.without(data, [_PID])) if _is_searched(data) and _may_have_ids(data) else data


def _is_searched(data: bytes) -> bool:
    return len(data) <= _LONGEST_WITH_IDS


def _may_have_ids(data: bytes) -> bool:
    return _PID_DIGITS in data or b" at 0x" in data or _AN_ID in b" %b " % data.translate(_SHAPES)
