"""Randomness for closed functions. Unless the script has set a seed, one random number is as good as another.

So such a function draws from the system wherever it runs, and leaves the script's own sequence as it was.
"""

from __future__ import annotations

import _thread
import sys

is_apart = False
is_seeded = False
"""The script has set or read the state of the `random` module, so it may count on the order of its draws."""


def is_free() -> bool:
    return not is_seeded and not _thread._count()


class Apart:
    """Draws come from the system until `end`."""

    def __init__(self) -> None:
        global is_apart
        is_apart = True
        self._generator = getattr(sys.modules.get("random"), "_inst", None)
        if self._generator:
            self._state = self._generator.getstate()
            self._generator.seed()

    def end(self) -> None:
        global is_apart
        is_apart = False
        if self._generator:
            self._generator.setstate(self._state)
