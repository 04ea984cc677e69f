"""When the run was at the point to which each thread of a replay has come. The tracer reads this from its own process.

The main thread's steps and changes have times, so it is always between two. Any thread's *wakes* have times too: the
ends of its sleeps, its commands and the tools that replay skips, and the start of a thread.
"""

from __future__ import annotations

import mmap
import posix
from _thread import get_native_id

TICK = 10_000_000
"""Nanoseconds by which a file's time can be early, since it comes from a coarse clock."""

_NEXT, _LAST, _MAINS, _FLOOR, _IS_ALONE, _SLOTS = range(6)
_OWNER, _WOKE, _LISTS, _WIDTH = range(4)  # Within a thread's slot.
_THREADS = 1024  # Two that share a slot cost at worst a park.


class Progress:
    """Make it before the tracer is forked. Threads go by their native ids."""

    def __init__(self, since: int, until: int) -> None:
        """Earlier attempts ran between these times."""
        self.since, self.until, self.main_thread = since, until, posix.getpid()
        self._shared = memoryview(mmap.mmap(-1, 8 * (_SLOTS + _WIDTH * _THREADS))).cast("q")
        self._shared[_MAINS] = self._shared[_FLOOR] = since

    # The script's side.

    def reach(self, last: int, following: int, is_alone: bool) -> None:
        """The main thread was at its present point between these times. With 0, that is not known."""
        shared = self._shared
        shared[_NEXT], shared[_LAST] = following, max(last, shared[_LAST])
        self._pass(last - TICK, is_alone)

    def wake(self, time: int, is_alone: bool) -> None:
        slot = self._own_slot()
        self._shared[slot + _WOKE] = time
        self._pass(time, is_alone)

    def start_thread(self) -> None:
        self._shared[_IS_ALONE] = 0

    def excuse_listing(self) -> None:
        """The next folder that this thread lists is Python's doing, as for an import."""
        self._shared[self._own_slot() + _LISTS] = 1

    def _pass(self, time: int, is_alone: bool) -> None:
        shared = self._shared
        shared[_MAINS], shared[_IS_ALONE] = max(time, shared[_MAINS]), is_alone
        if is_alone:
            shared[_FLOOR] = shared[_MAINS]

    def _own_slot(self) -> int:
        shared, slot = self._shared, _slot(thread := get_native_id())
        if shared[slot + _OWNER] != thread:
            shared[slot + _WOKE], shared[slot + _LISTS], shared[slot + _OWNER] = 0, 0, thread
        return slot

    # The tracer's.

    @property
    def last(self) -> int:
        """The last time that the main thread has passed."""
        return self._shared[_LAST] or self.since

    def is_in_step(self, thread: int) -> bool:
        """Tell whether this is the main thread, or one of C code's that can be working for no other."""
        return thread == self.main_thread or bool(self._shared[_IS_ALONE])

    def latest(self, thread: int) -> int:
        """Return a time by which the run had got past this thread's point, or 0 if it is not known to have."""
        return self._shared[_NEXT] if self.is_in_step(thread) else 0

    def earliest(self, thread: int) -> int:
        """Return a file's time up to which its change came before this thread's point.

        Replay may take the main thread far ahead of the others, so its times say nothing of them.
        """
        shared, slot = self._shared, _slot(thread)
        if self.is_in_step(thread):
            # What came in the last tick is a call's own doing, unless the next one followed soon enough to cause it.
            time = max(shared[_MAINS], 0 if 0 < shared[_NEXT] < shared[_LAST] + TICK else shared[_LAST])
            return min(time, shared[_NEXT] or time)
        return max(shared[_FLOOR], shared[slot + _WOKE] * (shared[slot + _OWNER] == thread))

    def takes_excuse(self, thread: int) -> bool:
        shared, slot = self._shared, _slot(thread)
        if is_excused := shared[slot + _OWNER] == thread and bool(shared[slot + _LISTS]):
            shared[slot + _LISTS] = 0
        return is_excused


def _slot(thread: int) -> int:
    return _SLOTS + thread % _THREADS * _WIDTH
