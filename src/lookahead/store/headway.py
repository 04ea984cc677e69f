"""By how much early calls have put a script ahead of a plain run of it.

Gains add up only along calls that the script makes one after another. Those of its own threads and tasks overlap in a
plain run too, so of such a fan only the longest track counts. That leaves out the time for which jobs would have
queued for a small pool, and the figure is then too low.
"""

from __future__ import annotations

from lookahead.store.record import Span


class Headway:
    def __init__(self) -> None:
        self.seconds = 0.0
        self._fans: dict[tuple[int, str], float] = {}  # The headway at the start of each.
        self._tracks: dict[tuple[int, ...], float] = {}

    def add(self, span: Span) -> float:
        """Count the next call that the script has reached, and return by how much the headway has grown."""
        if span.fate not in ("needed", "early") or span.needed is None:
            return 0.0
        before, gain = self.seconds, max(0.0, min(span.needed, span.ended) - span.started)
        if not span.track:
            self.seconds += gain
            self._fans, self._tracks = {}, {}
            return gain
        if span.track not in self._tracks:
            self._tracks[span.track] = self._fans.setdefault((span.track[0], span.line), before)
        self._tracks[span.track] += gain
        self.seconds = max(before, self._tracks[span.track])
        return self.seconds - before
