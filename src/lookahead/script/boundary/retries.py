"""A side effect that a cluster's script may be sending again only because the cluster held its first try up.

Most timers are held through a stall: see `stalls`. A deadline by the clock cannot be, nor a timer of a kind that is
unknown here. What they lead to can be seen, though: an equal request, while the script has had no answer to the first.
"""

from __future__ import annotations

from time import monotonic

from lookahead.script.boundary import stalls

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_BACK_OFF = 120.0  # The longest between giving up on a request and a retry of it.
_PATIENCE = 120.0

# By the key of each request that has no answer: its digest, when it began, and when the script gave up on it.
_unanswered: dict[str, tuple[str, float, float | None]] = {}


def began(step: Any) -> None:
    _unanswered[step.key] = step.asked, monotonic(), None


def ended(step: Any, is_answered: bool) -> None:
    if known := _unanswered.get(step.key):
        asked, start, left = known[0], known[1], known[2] or monotonic()
        if is_answered or left - start < stalls.SHORTEST_STALL:
            _unanswered.pop(step.key, None)
        else:
            _unanswered[step.key] = asked, start, left


def is_owed_to_stall(runtime: Any, step: Any) -> bool:
    """Whether the run was held up after an equal request began that has no answer. It waits out any stall.

    If so, it also waits for the tries that are still wanted. One that has not left yet would go on the resume, after
    an operator has looked for its effect.
    """
    now = monotonic()
    for key, (_, _, left) in _unanswered.copy().items():
        if left and now - left > _BACK_OFF:
            _unanswered.pop(key, None)
    oldest = min((start for start, _ in _tries(step)), default=now)
    if now - oldest < stalls.SHORTEST_STALL or not stalls.was_held_up(runtime, now - oldest):
        return False
    runtime.link.wait(lambda: all(left for _, left in _tries(step)), monotonic() + _PATIENCE)
    return True


def _tries(step: Any) -> list[tuple[float, float | None]]:
    return [(start, left) for asked, start, left in _unanswered.copy().values() if asked == step.asked]
