"""Checks by hash that a local replay prints what the run printed before. On a cluster, the runner does that."""

from __future__ import annotations

import _thread
import os
import sys
from _blake2 import blake2b

from lookahead.script.trail import Printed

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any, NoReturn


class Prefix:
    """Only output from before one of the script's own steps counts: what came later may have been cut short."""

    def __init__(self, recorded: Printed | None, on_change: Callable[[str], NoReturn]) -> None:
        """`on_change` gets the line by which the output has changed."""
        self._medium = f"{os.isatty(1)} {getattr(sys.stdout, 'encoding', '')}"  # The same text may differ with it.
        self._expected = recorded if recorded and recorded.medium == self._medium else None
        self._on_change = on_change
        self._hash = blake2b(digest_size=16)
        self._size = self._noted = 0
        self._in_order = True  # Threads and tasks print in no fixed order.

    @property
    def is_unchecked(self) -> bool:
        return self._expected is not None

    def add(self, data: memoryview) -> None:
        self._in_order &= not _thread._count()
        expected = self._expected
        if expected and (left := expected.size - self._size) <= len(data):
            known = self._hash.copy()
            known.update(data[:left])
            if known.digest() == expected.digest:
                self._expected = None
            self.demand_match()
        self._hash.update(data)
        self._size += len(data)

    def demand_match(self) -> None:
        """Replay has caught up, and its output is flushed."""
        if self._expected:
            self._on_change(self._expected.line)

    def entry_before(self, step: Any) -> Printed | None:
        self._in_order &= step.ordered
        if not self._in_order or step.parent or self._size == self._noted:
            return None
        self._noted = self._size
        return Printed(self._size, self._hash.digest(), self._medium, step.line)
