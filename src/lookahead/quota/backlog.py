"""Which runs of a quota belong to a batch that is large enough to fill it. It has no clock and does no I/O.

Such a batch ends when the quota has served all its calls, so lookahead can only keep the slots full. Two rules follow:

- A wrong guess delays the whole batch, so its runs start no doubtful guess while other calls can fill the quota.
- Its runs take turns at guessing, where other runs go oldest first. They then end together, and no last few are left
  that are too narrow to fill the quota.

journal/seats.md has what each rule gains.
"""

from __future__ import annotations

import math

SURE = 0.95
"""A guess with lower odds is doubtful."""

_FULL_SECONDS = 10.0  # A quota still counts as full for this long after a needed call or a sure guess found no slot.
_SLOTS_PER_RUN = 4  # A queue is long if it has a run for every so many slots, and all runs outnumber the slots.
_SHORTEST_QUEUE = 8
_FIRST_TURN = -(2**62)  # Turns are compared with the ages of other runs, which began later.


class Backlog:
    def __init__(self) -> None:
        self.full_until = -math.inf
        self._expected = 0  # So many of the next runs to start have been in a long queue.
        self._turns: dict[str, int] = {}  # For each live run that has, the turn of its last guess.

    def note_queue(self, queued: int, running: int, slots: int, gateways: int = 1) -> None:
        """Take in the counts of the whole cluster. The short end of a queue that was long is part of its batch."""
        is_long = queued >= max(_SHORTEST_QUEUE, slots / _SLOTS_PER_RUN) and queued + running > slots
        part = math.ceil(queued / gateways)
        self._expected = part if is_long else min(self._expected, queued)

    def note_full(self, now: float) -> None:
        self.full_until = now + _FULL_SECONDS

    def join(self, run: str) -> None:
        if self._expected:
            self._expected -= 1
            self._turns[run] = _FIRST_TURN

    def leave(self, run: str) -> None:
        self._turns.pop(run, None)

    def next_turn(self, run: str) -> int | None:
        """Return the place in line for a new guess of this run, or None if the run is in no batch."""
        if run not in self._turns:
            return None
        self._turns[run] += 1
        return self._turns[run]

    def forbids(self, run: str, odds: float, now: float) -> bool:
        """Tell whether a guess has to wait until the quota has slots to spare."""
        return odds < SURE and run in self._turns and now < self.full_until
