"""The points at which a pass could not follow the script, for `lookahead explain`."""

from __future__ import annotations

from collections.abc import Sized

from lookahead.core.misses import Stop


class Stops(set[Stop]):
    """A pass's stops, which also remembers where on the pass's path each was met."""

    def __init__(self, path: Sized) -> None:
        self.placed: dict[tuple[int, Stop], None] = {}  # In order, each with the length of the path by then.
        self._path = path
        self.has_reached_end = False  # The pass went on to the end of the script all the same.

    def add(self, stop: Stop) -> None:
        super().add(stop)
        self.placed[len(self._path), stop] = None
