"""Recognises a request that a script may be sending again because a deadline of its own has passed.

A script can act on a deadline by the clock only if one strand looks at the time while another, which it has started,
has a request with no answer. The deadline may date from any earlier reading. So whatever time the runtime has taken
since the first one may have used it up, even if that was over before the request began. `overdue` then parks the run.
"""

from __future__ import annotations

from _contextvars import ContextVar
from collections import deque
from time import monotonic

from lookahead.record import trail

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.replay.position import Position
    from lookahead.script.threads.strands import Strand

_NEVER = float("inf")
EARLIER_ATTEMPT = -_NEVER  # Stands for the time of a reading that is replayed.
_MAIN = 0  # The name of the main strand.
_REMEMBERED = 256  # So many of the latest requests are compared with a new one.

_current: ContextVar[_Request | None] = ContextVar("lookahead.request", default=None)


class _Request:
    """A request that is a side effect."""

    def __init__(self, step: trail.Step, strand: Strand, is_new: bool) -> None:
        self.asked, self.target = step.asked, step.shown.rpartition(" (")[0] or step.shown
        self.strand, self.strand_began = strand.name, strand.began
        self.supervisors = {_MAIN, *strand.lineage} - {strand.name}
        self.reached_at = monotonic()
        self.answered_at = _NEVER if is_new else self.reached_at
        self.is_given_up = False
        self.is_sample = False  # It was set going beside an equal one, with no look at the time to explain that.
        self.watchers: set[int] = set()  # Those who read a clock before its answer, and have sent nothing since.


class SecondTries:
    def __init__(self, position: Position) -> None:
        self._position = position
        self._requests: deque[_Request] = deque(maxlen=_REMEMBERED)
        self._looks: dict[int, tuple[float, float]] = {}  # When each strand first and last read a clock.

    def read_clock(self) -> None:
        """Note that the script's own code has read a clock."""
        name, now = self._position.strands.current().name, monotonic()
        first, _ = self._looks.get(name) or (EARLIER_ATTEMPT if self._position.is_resuming else now, now)
        self._looks[name] = first, now

    def note_wait(self, is_waiting: bool) -> None:
        """Note that this strand begins or ends a wait for the cluster."""
        request = _current.get()  # A task starts with that of the strand which made it.
        if request and request.strand == self._position.strands.current().name:
            looks = [(name, self._looks[name][1]) for name in request.supervisors if name in self._looks]
            request.watchers = {name for name, at in looks if at >= request.reached_at}
            request.answered_at = _NEVER if is_waiting else monotonic()

    def gave_up(self, step: trail.Step) -> None:
        """Note that the script has stopped waiting for this step."""
        for request in self._requests.copy():
            request.is_given_up |= request.asked == step.asked

    def reach(self, step: trail.Step, is_new: bool) -> float | None:
        """Call at each step, one at a time. For a second try, return the earliest time that its deadline dates from."""
        if not (step.write and step.kind == trail.HTTP):
            _current.set(None)
            return None
        _current.set(new := _Request(step, self._position.strands.current(), is_new))
        watchers = [name for name in (new.strand, *new.supervisors) if is_new and name in self._looks]
        starts = [
            self._looks[name][0]
            for name in watchers
            for old in self._requests
            # A deadline that is over at once lets the second try overtake the first.
            if old.strand != new.strand and (self._repeats(name, old, new) or self._repeats(name, new, old))
        ]
        for old in self._requests:
            old.watchers.discard(new.strand)
            if old.asked == new.asked and new.strand not in (old.strand, *old.supervisors):
                new.is_sample |= old.is_sample or (not starts and new.strand_began < old.answered_at)
        self._requests.append(new)
        return min(starts, default=None)

    def is_repeat(self, asked: str) -> bool:
        """Tell whether this has been asked before, by a script that does not ask it several times at once anyway."""
        equals = [request for request in self._requests.copy() if request.asked == asked]
        return len(equals) > 1 and not any(request.is_sample for request in equals)

    def _repeats(self, watcher: int, first: _Request, second: _Request) -> bool:
        """Tell whether the `watcher` strand's look at the time may have made it repeat `first` as `second`."""
        if second.strand == watcher and watcher in first.watchers and first.asked == second.asked:
            return True  # A later look, as by a wrapper that times the retry, does not undo the one that decided.
        looked_at = self._looks[watcher][1]
        if first.target != second.target or watcher not in first.supervisors:
            return False
        if not first.strand_began <= looked_at <= first.answered_at:
            return False
        if second.strand == watcher:
            return first.asked == second.asked or first.answered_at == _NEVER or first.is_given_up
        # Jobs that are handed out by the clock go to one URL too, but each with arguments of its own.
        return first.asked == second.asked and watcher in second.supervisors and second.strand_began >= looked_at
