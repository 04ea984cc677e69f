"""A side effect that a cluster's script may be sending again only because the cluster held its first try up.

Most timers are held through a stall: see `stalls`. A deadline by the clock cannot be, nor a timer of a kind that is
unknown here. What they lead to can be seen, though: an equal request, or one in an equal call of a tool, while the
script has had no answer to the first.
"""

from __future__ import annotations

from time import monotonic

from lookahead.script.boundary import stalls

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_BACK_OFF = 120.0  # The longest between giving up on a request and a retry of it.
_PATIENCE = 120.0

_unanswered: set[Try] = set()


class Try:
    """One request."""

    def __init__(self, asked: str, tool: tuple[int, str] | None) -> None:
        """`tool` is the call of a side-effect tool that makes it: its number, and what it was asked."""
        self._asked, self._tool = asked, tool
        self._began = self._left = 0.0  # The second is when the script gave up on it.
        self._has_company = False  # The script has it in flight beside an equal one, and no stall explains that.

    def is_owed_to_stall(self, runtime: Any) -> bool:
        """Whether the run was held up after an equal request began that has no answer. It waits out any stall.

        If so, it also waits for the tries that are still wanted. One that has not left yet would go on the resume,
        after an operator has looked for its effect.
        """
        now = monotonic()
        _unanswered.difference_update([one for one in _unanswered.copy() if one._left and now - one._left > _BACK_OFF])
        earlier = [one for one in self._equals() if one._left or not one._has_company]
        seconds = now - min((one._began for one in earlier), default=now)
        if seconds < stalls.SHORTEST_STALL or not stalls.was_held_up(runtime, seconds):
            return False
        runtime.link.wait(lambda: all(one._left or one not in _unanswered for one in earlier), monotonic() + _PATIENCE)
        return True

    def begin(self) -> None:
        self._began = monotonic()
        _unanswered.add(self)
        for other in self._equals():
            if other._left:
                _unanswered.discard(other)  # This is its retry, if it has one.
            else:
                self._has_company = other._has_company = True

    def end(self, is_answered: bool) -> None:
        is_explained = not self._left and stalls.has_just_timed_out()
        self._left = self._left or monotonic()
        if is_answered or is_explained or self._left - self._began < stalls.SHORTEST_STALL:
            _unanswered.discard(self)

    def _equals(self) -> list[Try]:
        return [other for other in _unanswered.copy() if other is not self and self._is_like(other)]

    def _is_like(self, other: Try) -> bool:
        ours, theirs = self._tool, other._tool
        return self._asked == other._asked or bool(ours and theirs and ours[0] != theirs[0] and ours[1] == theirs[1])
