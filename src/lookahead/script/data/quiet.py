"""Keeps from the script the warnings that reading its data raises."""

from __future__ import annotations

import _warnings
import sys
from _thread import get_ident
from contextlib import suppress


class Quiet:
    """A filter for this thread alone. `catch_warnings` would affect all, and let a once-only warning show again."""

    def __enter__(self) -> None:
        self._thread: int | None = get_ident()
        self._filters = sys.modules.get("warnings", _warnings).filters
        self._filters.insert(0, ("ignore", self, Warning, None, 0))

    def __exit__(self, *_: object) -> None:
        self._thread = None
        with suppress(ValueError):
            self._filters.remove(("ignore", self, Warning, None, 0))

    def match(self, _: str) -> bool:
        return get_ident() == self._thread
