"""Records what lanes made of each request that they came to, and where they stopped, for `explain`. No I/O.

The script takes the same steps as the leader did, though its requests may read differently. So a late call's cause is
whatever lanes met one step after the script's previous call.
"""

from __future__ import annotations

from lookahead.core import misses
from lookahead.core.misses import Cause

_MOST_STEPS = 4096


class Course:
    """The steps of one sweep, and the script's place among them."""

    def __init__(self) -> None:
        self._next: dict[str, str] = {}  # By key: the leader's request after that one.
        self._causes: dict[str, Cause] = {}  # By key: why that request did not start as soon as it was found.
        self._after_lane: dict[str, Cause] = {}  # By key: what a lane met once it had that call's real answer.
        self._leader_at = self._script_at = ""
        self.ending: Cause | None = None  # Why the leader went no further.

    def leader_asked(self, key: str) -> None:
        self._next[self._leader_at], self._leader_at = key, key
        for steps in self._next, self._causes, self._after_lane:
            while len(steps) > _MOST_STEPS:
                del steps[next(iter(steps))]

    def held(self, key: str, cause: Cause) -> None:
        """Note why a request that has been found does not start now."""
        self._causes.setdefault(key, cause)

    def lane_stopped(self, after: str, cause: Cause) -> None:
        self._after_lane.setdefault(after, cause)

    def end(self, cause: Cause) -> None:
        self.ending = self.ending or cause

    def script_reached(self, key: str) -> None:
        is_known = key in self._next or key == self._leader_at or key in self._after_lane
        self._script_at = key if is_known else self._next.get(self._script_at, key)

    def why_held(self, key: str) -> Cause | None:
        return self._causes.get(key)

    def why_late(self, key: str) -> Cause | None:
        """Tell why the call that the script now comes to did not start in good time, or return None if unknown."""
        if cause := self._causes.get(key) or self._after_lane.get(self._script_at):
            return cause
        if key in self._next or key == self._leader_at:
            return misses.LANES_BEHIND
        if instead := self._next.get(self._script_at):
            cause = self._causes.get(instead)
            return cause if cause not in (None, misses.NARROW, misses.NOT_FOR_LANES) else misses.LANES_WRONG
        return self.ending or (misses.LANES_BEHIND if self._script_at == self._leader_at else None)
