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

_PLAIN = frozenset({int, float, str, bytes, bool, type(None)})
_SHOWN_WHOLE = "datetime", "decimal", "uuid"  # Their text has all that an adapter could use.


class Tally:
    """The script's adapters are not called for it, since they may count their calls."""

    def __init__(self) -> None:
        self.rows, self._sum, pid = 0, 0, os.getpid()
        self._has_pid, self._pids = False, (b"%d" % pid, marshal.dumps(pid, 2))

    def add(self, row: Any) -> Any:
        """Returns the row."""
        self.rows += 1
        if type(row) is dict or type(row) in (list, sqlite3.Row) or isinstance(row, tuple):
            with suppress(ValueError, RuntimeError):
                cells = row.values() if type(row) is dict else row
                data = marshal.dumps([one if type(one) in _PLAIN else _shown(one) for one in cells], 2)
                self._has_pid |= self._pids[0] in data or self._pids[1] in data
                self._sum = crc32(data, self._sum)
        return row

    @property
    def digest(self) -> tuple[int, int]:
        """The process id is new in each attempt, so values that have it are only counted."""
        return self.rows, 0 if self._has_pid else self._sum

    def differs(self, digest: tuple[int, int]) -> bool:
        rows, checksum = self.digest
        return rows != digest[0] or bool(checksum and digest[1] and checksum != digest[1])


def _shown(value: Any) -> str:
    return str(value) if type(value).__module__ in _SHOWN_WHOLE else ""
