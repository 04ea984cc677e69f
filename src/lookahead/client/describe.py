"""Runs as exit codes, sentences and JSON."""

from __future__ import annotations

import shlex
from collections import Counter
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

from lookahead.core.errors import PARKED

if TYPE_CHECKING:
    from lookahead.store.base import Run
    from lookahead.store.record import Span

ACTIVE = ("queued", "running")
STATES = (*ACTIVE, "finished", "parked", "interrupted", "cancelled", "failed")
CANCELLED, FAILED = 130, 70


def exit_code(run: Run) -> int | None:
    """As a shell would report it. None while the run is active."""
    if run.state == "finished" and run.ending:
        return run.ending.code if run.ending.code >= 0 else 128 - run.ending.code
    return None if run.state in ACTIVE else {"parked": PARKED, "failed": FAILED}.get(run.state, CANCELLED)


def trouble(run: Run, flags: str = "") -> str | None:
    """Why a run stopped short, and what to do. `flags` are those that commands need to find the run."""
    target = f"{flags} {shlex.quote(run.id)}".lstrip()
    park = run.ending.park if run.ending else None
    if run.state == "parked" and park and park.key:
        return (
            f"run {run.id} is parked at {park.line}: {park.reason}\n"
            f"Find out whether that call took effect, then run `lookahead settle {target}` with --done or --not-done."
        )
    if run.state == "parked" and park:
        return (
            f"run {run.id} is parked at {park.line}: {park.reason}\n"
            f"Remove the cause and run `lookahead resume {target}`, or start again under a new run id."
        )
    if run.state in (*ACTIVE, "finished"):
        return None
    what = "failed" if run.state == "failed" else f"was {run.state}"
    why = f": {reason}" if (reason := _reason(run)) else ""
    return f"run {run.id} {what}{why}\n`lookahead resume {target}` starts it again."


def describe(run: Run) -> dict[str, Any]:
    park = run.ending.park if run.ending else None
    return {
        "id": run.id,
        "script": run.script,
        "args": list(run.args),
        "state": run.state,
        "exit_code": exit_code(run),
        "attempts": run.epoch,
        "submitted": run.submitted,
        "ended": run.ended,
        "reason": _reason(run),
        "line": park and park.line,
        "unknown_call": park and park.key,
    }


def calls(timeline: Sequence[Span]) -> dict[str, int]:
    """How many tries met each fate."""
    return dict(Counter(span.fate for span in timeline))


def _reason(run: Run) -> str | None:
    if run.ending is None:
        return None
    return run.ending.park.reason if run.ending.park else run.ending.notes.get("error")
