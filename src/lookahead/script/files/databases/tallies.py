"""A digest of the values that a statement writes, whatever their kind, and however they are given."""

from __future__ import annotations

import marshal
import os
import sqlite3
from contextlib import suppress
from zlib import crc32

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_ROWS, _BATCH = (tuple, list, dict), 1 << 16
_PLAIN = frozenset({int, float, str, bytes, bool, type(None)})
_SHOWN_WHOLE = "datetime", "decimal", "uuid"  # Their text has all that an adapter could use.


class Tally:
    """The script's adapters are not called for it, since they may count their calls."""

    def __init__(self) -> None:
        self._rows, self._data = 0, bytearray()
        self._sum: int | None = 0  # None if they have the process id, which is new in each attempt.

    def add(self, row: Any) -> Any:
        """Returns the row."""
        self._rows += 1
        if self._sum is None:
            return row
        try:
            self._data += marshal.dumps(row if type(row) in _ROWS else _cells(row), 2)
        except ValueError:
            with suppress(ValueError):
                self._data += marshal.dumps(_cells(row), 2)
        if len(self._data) > _BATCH:
            self._fold()
        return row

    @property
    def digest(self) -> tuple[int, int]:
        self._fold()
        return self._rows, self._sum or 0

    def _fold(self) -> None:
        data, self._data, pid = self._data, bytearray(), os.getpid()
        has_pid = b"%d" % pid in data or marshal.dumps(pid, 2) in data
        self._sum = None if has_pid or self._sum is None else crc32(data, self._sum)

    def differs(self, digest: tuple[int, int]) -> bool:
        rows, checksum = self.digest
        return rows != digest[0] or bool(checksum and digest[1] and checksum != digest[1])


def _cells(row: Any) -> list[Any]:
    cells = row.values() if type(row) is dict else row if isinstance(row, list | tuple | sqlite3.Row) else ()
    return [one if type(one) in _PLAIN else _shown(one) for one in cells]


def _shown(value: Any) -> str:
    return str(value) if type(value).__module__ in _SHOWN_WHOLE else ""
