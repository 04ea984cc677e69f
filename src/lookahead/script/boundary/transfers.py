"""Keeps the time that a large folder takes to save or to fetch off the script's own timeouts.

A command's end is shown only once its files are saved, so a timeout could otherwise go off after it has ended.
Unlike a stall, a transfer only stops a timer and does not start it again: a run may be saving folders all the time.
"""

from __future__ import annotations

import os
from collections import deque
from contextlib import contextmanager
from time import monotonic

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

_SHORTEST = 0.5  # Seconds. A shorter one is part of what any step costs.
_spans: deque[list[float]] = deque(maxlen=1000)  # When each began and ended.
os.register_at_fork(after_in_child=_spans.clear)  # The thread that would end one is not in the fork.


@contextmanager
def under_way() -> Iterator[None]:
    """Count a block as a transfer. There is only one at a time."""
    _spans.append(span := [monotonic(), float("inf")])
    try:
        yield
    finally:
        span[1] = monotonic()
        if span[1] - span[0] < _SHORTEST:
            _spans.pop()


def any_since(since: float) -> bool:
    """Tell whether a transfer has been under way since that time."""
    return any(ended > since and monotonic() - began >= _SHORTEST for began, ended in _spans.copy())


def seconds_since(since: float) -> float:
    """Return for how long transfers have been under way since that time."""
    now = monotonic()
    spans = [(began, min(ended, now)) for began, ended in _spans.copy() if ended > since and now - began >= _SHORTEST]
    return sum(ended - max(began, since) for began, ended in spans)


def time_owed(seconds: float, since: float) -> float:
    """Return for how much longer a timer of this length has to run, if it was set at the time `since`."""
    stopped = seconds_since(since) if _spans and seconds > 0 else 0.0
    return max(0.0, since + seconds + stopped - monotonic()) if stopped else 0.0
