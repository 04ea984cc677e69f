"""Notices that replay gives equal calls to other servers or accounts than the run did, as by a loop in another order.

A step is compared without its address or credential, so that a server may move and a key be rotated. But then the old
one is out of use. If the script still uses it, only for another step, the calls have been swapped.
Threads and tasks may share out a pool of keys in any way, so among theirs that counts only between equal calls.
"""

from __future__ import annotations

from lookahead.core.identity import digest
from lookahead.process import origin
from lookahead.process.threads import get_ident
from lookahead.record import facts

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.replay.steps import Steps

_KEY = "targets"
_usual: dict[str, tuple[int, str]] = {}  # By group: its first step, and that one's target, which others need not note.
# In these two, each target is paired with what a thread or task asked of it, or with "" for the main thread.
_used: set[tuple[str, str]] = set()  # By replayed steps.
_replaced: dict[tuple[str, str], str] = {}  # Recorded targets that replay has not kept to, and the step of each.


def before_step(steps: Steps, group: str, target: str, asked: str) -> None:
    """Call it once other threads have replayed theirs. A park here leaves no step that would count as cut short."""
    if _replaced:
        _refuse_if_replaced(steps, _name(group, target), asked)


def at_step(steps: Steps, group: str, target: str, step: Any, is_replayed: bool) -> None:
    is_main = step.ordered and get_ident() == steps.main_thread
    now, asked = _name(group, target), "" if is_main else step.asked
    group = group if is_main else f"{group}, for threads"
    with steps.journal.lock:
        if group not in _usual and (first := steps.facts.first(facts.USUAL_TARGET.of(group))):
            _usual[group] = tuple(first)
        if not is_replayed:
            return _note(steps, group, now, step.number)
        _used.update([(now, asked), (now, step.asked)])
        since, usual = _usual.get(group, (step.number + 1, ""))  # Earlier releases noted none.
        old = steps.facts.last(facts.TARGET.of(step.number)) or (usual if step.number >= since else now)
        if old != now:
            _replaced.setdefault((old, asked), step.shown)
    if (old, asked) in _used:
        _refuse_if_replaced(steps, old, asked)
    _refuse_if_replaced(steps, now, step.asked)


def _note(steps: Steps, group: str, name: str, number: int) -> None:
    if group not in _usual:
        _usual[group] = number, name
        steps.facts.note(facts.USUAL_TARGET.of(group), _usual[group])
    elif name != _usual[group][1] or number < _usual[group][0]:
        steps.facts.note(facts.TARGET.of(number), name)


def _name(group: str, target: str) -> str:
    return digest(f"{group} {target}".encode(errors="replace"))[:16]


def _refuse_if_replaced(steps: Steps, name: str, asked: str) -> None:
    if (shown := _replaced.get((name, "")) or _replaced.get((name, asked))) and _KEY not in steps.settled:
        steps.park(
            f"replay has made {shown} on another server or account than the run did, though the script "
            "still uses that one. Make it go through them in the same order, and resume. If any of them will do, "
            "settle this as not done.",
            origin.line(),
            _KEY,
        )
