"""The private paths that C code has read on replay. The fence's tracer adds them, from its own process."""

from __future__ import annotations

import os
from zlib import crc32

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_SLOTS = 1 << 18  # Two paths that share one cost at worst a park.


class NativeReads:
    _slots: Any = b""  # The last tells whether there has been any read.

    def share(self) -> None:
        """Call before the tracer is forked."""
        import mmap

        self._slots = mmap.mmap(-1, _SLOTS + 1)

    def add(self, path: str) -> None:
        self._slots[_slot(path)] = self._slots[_SLOTS] = 1

    def forget(self) -> None:
        if self.has_had_any:
            self._slots[:_SLOTS] = bytes(_SLOTS)

    @property
    def has_had_any(self) -> bool:
        return any(self._slots[_SLOTS:])

    def __contains__(self, path: Any) -> bool:
        return self.has_had_any and bool(self._slots[_slot(path)])


def _slot(path: str) -> int:
    return crc32(os.fsencode(path)) % _SLOTS
