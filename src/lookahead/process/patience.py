"""The time for which replay, or a call in line for a slot, has waited for another thread in vain.

It leaves out a standstill of the whole process, as by Ctrl-Z or a paused machine, and a thread's wait for its disk.
Neither says that the thread will not come. Whoever waits by this clock has to read it at least every `LONGEST_GAP`.
"""

from __future__ import annotations

from posix import getpid
from time import monotonic

from lookahead.process import proc

LONGEST_GAP = 0.25
_LONGEST_HOLD_UP = 600.0  # A thread can look like one that waits for a disk, and never come back.
_read = 0.0, 0.0  # When it was last read, and what it showed. Threads share it with no lock, so the two are one value.
_held_up_at = 0.0


def now() -> float:
    global _read
    real = monotonic()
    last, shown = _read  # No call until it is written, so that no other thread comes between.
    if (gap := real - last) > 0:
        shown += gap if gap < LONGEST_GAP else LONGEST_GAP
        _read = real, shown
    return shown


def has_run_out(since: float, seconds: float) -> bool:
    """Tell whether so long has passed since a reading of `now`. It starts again if a thread then waits for a disk."""
    global _held_up_at
    if now() > since + seconds + _LONGEST_HOLD_UP:
        return True
    if now() <= max(since, _held_up_at) + seconds:
        return False
    if any(proc.status(thread)[:1] == [b"D"] for thread in proc.threads(getpid())):
        _held_up_at = now()
        return False
    return True
