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

# By a request's digest, and the key of each try that has no answer: when it began, and when the script gave up on it.
_unanswered: dict[str, dict[str, tuple[float, float | None]]] = {}


def began(step: Any) -> None:
    _unanswered.setdefault(step.asked, {})[step.key] = monotonic(), None


def ended(step: Any, is_answered: bool) -> None:
    if (times := (tries := _unanswered.get(step.asked, {})).pop(step.key, None)) is None:
        return
    if not is_answered and (left := times[1] or monotonic()) - times[0] >= stalls.SHORTEST_STALL:
        tries[step.key] = times[0], left
    elif not tries:
        _unanswered.pop(step.asked, None)


def is_owed_to_stall(runtime: Any, step: Any) -> bool:
    """Whether the run was held up after an equal request began that has no answer. It waits out any stall.

    If so, it also waits for the tries that are still wanted. One that has not left yet would go on the resume, after
    an operator has looked for its effect.
    """
    now, tries = monotonic(), _tries(step)
    oldest = min((start for start, left in tries if now - (left or now) < _BACK_OFF), default=now)
    if now - oldest < stalls.SHORTEST_STALL or not stalls.was_held_up(runtime, now - oldest):
        return False
    runtime.link.wait(lambda: all(left for _, left in _tries(step)), monotonic() + _PATIENCE)
    return True


def _tries(step: Any) -> list[tuple[float, float | None]]:
    return list(_unanswered.get(step.asked, {}).values())
