"""A cluster run's life as phases: when it was queued, running and stopped, and why each phase ended."""

from __future__ import annotations

from collections.abc import Mapping
from typing import NamedTuple

from lookahead.report.summary import limit_passed
from lookahead.store.base import Ending
from lookahead.store.history import Change, Life
from lookahead.store.record import Place


class Phase(NamedTuple):
    state: str
    start: float
    end: float
    where: str = ""
    why: str = ""  # Why it ended. Empty while it goes on.


def _reason(ending: Ending | None) -> str:
    if ending and ending.park:
        return f" at {ending.park.line}: {ending.park.reason}"
    return f": {ending.notes['error']}" if ending and ending.notes.get("error") else ""


def _why_it_stopped(change: Change, ending: Ending | None, gateway: str) -> str:
    if change.cause == "crashed":
        return str(change.detail.reason) if change.detail else "it was started again"
    if change.cause == "lost":
        return f"{gateway} died or fell silent"
    if change.cause == "released":
        return f"{gateway} gave it up: it was stopping or full, or no runner had room"
    if change.state == "finished" and (limit := limit_passed(ending)):
        return f"the script passed {limit}"
    if change.state == "finished" and ending:
        how = f"exited with code {ending.code}" if ending.code >= 0 else f"was killed by signal {-ending.code}"
        return f"the script {how}{_reason(ending)}"
    return f"it {'failed' if change.state == 'failed' else f'was {change.state}'}{_reason(ending)}"


def phases(life: Life, places: Mapping[int, Place], now: float) -> list[Phase]:
    run, changes = life.run, life.changes
    if not changes:  # It is new, or an older release stored it.
        changes = [Change(run.ended, run.state, run.epoch, "", None)] if run.ended else []
    elif (resumed := changes[0]).cause == "reopened":  # It stopped under an older release, at an unknown time.
        changes = [resumed._replace(state="parked" if resumed.detail.park else "failed", cause=""), *changes]
    # A run that finds room is running from its submit, so no change says that it began.
    first = changes[0] if changes else None
    was_queued = run.state == "queued"
    if first:
        was_queued = (first.state == "running" and not first.cause) or first.epoch == run.base
    state, start = "queued" if was_queued else "running", run.submitted
    epoch = first.epoch - (first.state == "running") if first else run.epoch

    def where() -> str:
        if state != "running" or not 0 < epoch - run.base <= len(life.gateways):
            return ""
        started = f", started on {places[epoch].runner}" if epoch in places else ""
        return life.gateways[epoch - run.base - 1] + started

    found = []
    for change, following in zip(changes, [*changes[1:], None], strict=False):
        if state == "running":
            ending = run.ending if following is None else following.detail if following.cause == "reopened" else None
            why = _why_it_stopped(change, ending, where().partition(",")[0])
        else:
            why = {"running": "a gateway took it", "queued": "it was resumed"}.get(change.state, "it was cancelled")
        found.append(Phase(state, start, max(start, change.at), where(), why))
        state, start, epoch = change.state, max(start, change.at), change.epoch
    if state in ("queued", "running", "parked"):
        found.append(Phase(state, start, max(start, now), where()))
    return found
