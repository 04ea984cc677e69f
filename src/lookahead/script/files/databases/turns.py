"""Keeps the statements of threads that share a connection in the same order as their notes."""

from __future__ import annotations

from lookahead.process.threads import RLock, get_ident

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.files.recorder import Recorder

_LONGEST_WAIT = 2.0  # Seconds. The script's adapter or callback may be waiting for the thread that is next.


class Turns:
    """One for each connection. A statement that comes between a commit and its note would pass for committed.

    So statements take turns. Where they cannot, the run has a doubt until the connection is next at rest.
    """

    def __init__(self, recorder: Recorder, path: str) -> None:
        self._recorder, self._steps, self._path = recorder, recorder.steps, path
        self._lock = RLock()
        self._inside: list[tuple[int, bool]] = []  # Each statement under way: its thread, and whether it may nest.
        self._doubts: list[int] = []

    def enter(self, has_iterator: bool, has_functions: bool) -> tuple[tuple[int, bool], bool]:
        """Wait for this thread's turn, and return what `leave` needs.

        A statement that `has_iterator` gives its turn up at once, since the iterator may wait for any thread. Both an
        iterator and the script's functions may run statements of their own, which replay runs too.
        """
        holds_lock = self._lock.acquire(timeout=_LONGEST_WAIT)
        self._inside.append(own := (get_ident(), has_iterator or has_functions))
        if holds_lock and has_iterator:
            self._lock.release()
        if len(self._inside) > 1 and not self._doubts:
            others = [one for one in list(self._inside) if one is not own]
            if any(one != (own[0], True) for one in others):
                self._doubts.append(self._add_doubt())
        return own, holds_lock and not has_iterator

    def leave(self, turn: tuple[tuple[int, bool], bool], is_at_rest: bool) -> None:
        """End a turn. The connection `is_at_rest` if it is in no transaction."""
        own, holds_lock = turn
        self._inside.remove(own)
        while holds_lock and self._doubts and is_at_rest and not self._inside:
            self._recorder.hand_over()
            self._steps.doubts.withdraw(self._doubts.pop())
        if holds_lock:
            self._lock.release()

    def _add_doubt(self) -> int:
        return self._steps.doubts.add(
            "shared-connection",
            f"two threads, or a signal's handler, used one connection to {self._path} at the same time, so it is not "
            "known which of their rows were committed. Check its latest rows. To avoid this, give each thread a "
            "connection of its own, or put a lock around its use.",
        )
