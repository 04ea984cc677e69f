"""For how long a script's streams may be held back, so that each is saved in few parts. No I/O.

A stream's end is passed on at once. So holding its middle costs a script time only if it acts on the middle, or is slow
to work through the last part. That cost is measured, and kept within a small share of the script's age.
"""

from __future__ import annotations

_SHARE = 0.02


class Leeway:
    def __init__(self, now: float) -> None:
        self._born = self._given_at = now
        self._spent = self._held = 0.0
        self._was_last = False

    def seconds(self, now: float) -> float:
        """Return the longest delay that the script can afford now."""
        return _SHARE * (now - self._born) - self._spent

    def note_given(self, now: float, held: float, is_last: bool) -> None:
        """The script has been given a part, whose data was held for up to `held` seconds longer than is usual."""
        self._given_at, self._held, self._was_last = now, held, is_last

    def note_step(self, now: float) -> None:
        """The script has begun or left a call, or a side effect, which it might have done sooner."""
        self._spent += min(self._held, now - self._given_at) if self._was_last else self._held
        self._held = 0.0
