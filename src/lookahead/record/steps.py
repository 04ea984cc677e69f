"""What a run's trail says about how far its script has got, and whether it could be stopped unharmed. No I/O."""

from __future__ import annotations

import re
from collections.abc import Container, Iterable, Sequence
from itertools import takewhile

from lookahead.record import facts, notes, trail
from lookahead.record.past import is_passing_time

# The script has changed files outside its folder, has left a process running, or has learnt more than can be saved.
_ROOTS = notes.DISK, notes.OUTSIDE, notes.LEFT, notes.FULL
# It has had a connection of its own. Replay may not find that the state of that is missed until it is next used.
_CONNECTIONS = facts.ACCEPTED, facts.SENT_NATIVELY, facts.KEPT_CONNECTION
_MAY_BE_CONNECTION = re.compile("|".join(_CONNECTIONS).encode())  # Spares decoding the many readings of clocks.
_OBSERVING = trail.Observed, trail.Attempt, trail.Settled  # No later entry has a say in the readings before these.


def sends_anything(entries: Iterable[bytes]) -> bool:
    """Tell whether these entries of a trail begin a request, a command or another crossing."""
    steps = (trail.decode(entry) for entry in entries if trail.kind_of(entry) is trail.Step)
    return any(step.kind in (trail.HTTP, trail.CROSSING) for step in steps)


def acts_in_background(entries: Iterable[bytes]) -> bool:
    """Tell whether these entries begin a side effect on a thread or task, which another strand may be timing."""
    steps = (trail.decode(entry) for entry in entries if trail.kind_of(entry) is trail.Step)
    return any(step.write and step.strand for step in steps)


def first_act(entries: Iterable[bytes]) -> int | None:
    """Return how many of these entries come before one that begins to act from the script's process, if any does."""
    steps = Steps()
    for count, entry in enumerate(entries):
        steps.add([entry])
        if steps.is_acting:
            return count
    return None


def lacks_observation(entries: Sequence[bytes], answered: Container[str]) -> bool:
    """Tell whether a script may have taken an answer, and been cut off before its `Observed` was saved.

    A resume would read the clock afresh, and so ask again if the time was in the request. An answer is saved before
    the script gets it, so the `answered` keys stand for that entry, and the script need not wait for a second commit.
    """
    since = list(takewhile(lambda data: trail.kind_of(data) not in _OBSERVING, reversed(entries)))
    has_read_clock = False
    for data in reversed(since):
        kind = trail.kind_of(data)
        if kind is trail.Input and not has_read_clock:
            has_read_clock = is_passing_time(trail.decode(data).kind)
        elif kind is trail.Step and has_read_clock and trail.decode(data).key in answered:
            return True
    return False


class Steps:
    """Give it all of a trail's entries in order. Each attempt adds notes of its own, and those count for nothing."""

    def __init__(self) -> None:
        self.progress = 0
        self.version = 0  # The newest format that an attempt has written.
        self._ended: set[int] = set()
        self._open: set[int] = set()  # Steps that act from the script's process, and that a resume would park on.
        self._doubts = 0
        self._is_rooted = False

    @property
    def may_restart(self) -> bool:
        """Whether nothing is known that could park the run, if its script were killed and begun on another machine."""
        return not (self._open or self._doubts or self._is_rooted)

    @property
    def is_rooted(self) -> bool:
        return self._is_rooted

    @property
    def is_acting(self) -> bool:
        return bool(self._open)

    def add(self, entries: Iterable[bytes]) -> None:
        for entry in entries:
            self._add(entry)

    def _add(self, data: bytes) -> None:
        kind = trail.kind_of(data)
        if kind is trail.Step:
            self.progress += 1
            if (step := trail.decode(data)).kind == trail.CROSSING and step.write:
                self._open.add(step.number)
            self._is_rooted |= step.kind == trail.OUTSIDE
            self._is_rooted |= step.kind == trail.CROSSING and step.name != "subprocess"  # As with `_CONNECTIONS`.
        elif kind is trail.Input and _MAY_BE_CONNECTION.search(data, 0, 16):
            self._is_rooted |= trail.decode(data).kind in _CONNECTIONS
        elif kind is trail.Strayed:
            self._open.add(trail.decode(data).step)
        elif kind is trail.End:
            self._open.discard(number := trail.decode(data).step)
            self.progress += number not in self._ended
            self._ended.add(number)
        elif kind is trail.Withdrawn:
            self._open.discard(trail.decode(data).step)
            self.progress -= 1
        elif kind in (trail.Doubt, trail.Undoubt):
            self._doubts += 1 if kind is trail.Doubt else -1
        elif kind is trail.Files and not self._is_rooted:
            self._is_rooted = any(note[0] in _ROOTS for note in trail.decode(data).notes)
        elif kind in (trail.Start, trail.Attempt):
            self.version = max(self.version, trail.decode(data).version)
        elif kind is None:  # A later release has written it.
            self.progress += 1
