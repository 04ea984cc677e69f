"""Notices that replay gives equal calls to other servers or accounts than the run did, as by a loop in another order.

A step is compared without its address or credential, so that a server may move and a key be rotated. But then the old
one is out of use. If the script still uses it, only for another step, the calls have been swapped.
"""

from __future__ import annotations

from lookahead.core.identity import digest
from lookahead.core.threads import get_ident
from lookahead.script import origin
from lookahead.script.journal.trail import Input

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.interfaces import Runtime

_KEY = "targets"
_usual: dict[str, tuple[int, str]] = {}  # By group: its first step, and that one's target, which others need not note.
_used: set[str] = set()  # By replayed steps.
_replaced: dict[str, str] = {}  # Recorded targets that replay has not kept to, and the step of each.


def before_step(runtime: Runtime, group: str, target: str) -> None:
    """A park here leaves no step that would count as cut short."""
    if _replaced:
        _refuse_if_replaced(runtime, _name(group, target))


def at_step(runtime: Runtime, group: str, target: str, step: Any, is_replayed: bool) -> None:
    """Threads may share out a pool of keys in any way, so their steps are left out."""
    if not step.ordered or get_ident() != runtime.main_thread:
        return
    now, earlier = _name(group, target), runtime.root.earlier
    saved = earlier.inputs if earlier else {}
    if group not in _usual and (first := saved.get((-1, f"targets of {group}"))):
        _usual[group] = tuple(first[0])
    if is_replayed:
        _used.add(now)
        since, usual = _usual.get(group, (step.number + 1, ""))  # Earlier releases noted none.
        if step.number >= since and (old := (saved.get((-1, f"target {step.number}")) or [usual])[-1]) != now:
            _replaced.setdefault(old, step.shown)
            if old in _used:
                _refuse_if_replaced(runtime, old)
    elif group not in _usual:
        _usual[group] = step.number, now
        runtime.journal.add(Input(0, -1, f"targets of {group}", _usual[group]))
    elif now != _usual[group][1]:
        runtime.journal.add(Input(0, -1, f"target {step.number}", now))


def _name(group: str, target: str) -> str:
    return digest(f"{group} {target}".encode(errors="replace"))[:16]


def _refuse_if_replaced(runtime: Runtime, name: str) -> None:
    if name in _replaced and _KEY not in runtime.settled:
        runtime.ends.park(
            f"replay has made {_replaced[name]} on another server or account than the run did, though the script "
            "still uses that one. Make it go through them in the same order, and resume. If any of them will do, "
            "settle this as not done.",
            origin.line(),
            _KEY,
        )
