"""Runs as exit codes, sentences and JSON."""

from __future__ import annotations

import os
import shlex
from collections import Counter
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

from lookahead.core import parking
from lookahead.core.config import Config
from lookahead.core.errors import SUDDEN
from lookahead.core.kept import File, Tally
from lookahead.store.endings import ACTIVE, exit_code, reason_of

if TYPE_CHECKING:
    from lookahead.core.login import Login
    from lookahead.store.base import Run
    from lookahead.store.batches import BatchStatus, RowResult
    from lookahead.store.record import Span

STOPPABLE = (*ACTIVE, "parked")
STATES = (*ACTIVE, "finished", "parked", "interrupted", "cancelled", "failed")
STOPPED = tuple(state for state in STATES if state not in ACTIVE)


def flags_for(cluster: Config | Login | None) -> str:
    """What commands need in order to find this cluster's runs."""
    place = cluster and (cluster.path if isinstance(cluster, Config) else ",".join(cluster.urls))
    return f"--cluster {shlex.quote(place)}" if place and place != os.environ.get("LOOKAHEAD_URL") else ""


def target(flags: str, run_id: str) -> str:
    return f"{flags} {shlex.quote(run_id)}".lstrip()


def trouble(run: Run, flags: str) -> str | None:
    """Why a run stopped short, and what to do."""
    if run.state in (*ACTIVE, "finished"):
        return None
    from lookahead.report.summary import printable

    park, words = run.ending and run.ending.park, target(flags, run.id)
    what = f"is parked at {park.line}" if park and park.line else "is parked"
    if not park:
        what = "failed" if run.state == "failed" else f"was {run.state}"
        remedy = f"`lookahead resume {words}` starts it again."
    elif park.key:
        remedy = parking.remedy(run.id, park, tuple(shlex.split(flags))).lstrip()
    else:
        remedy = f"Once the cause is removed, `lookahead resume {words}` starts it again."
    lines = ": ".join(filter(None, [f"run {run.id} {what}", reason_of(run)])).splitlines()
    if park and park.call_id and park.call_id not in park.reason:
        lines.append(f"Its call id is {park.call_id}.")
    return "\n".join(map(printable, [*lines, *remedy.splitlines()]))


def turn_of(run: Run) -> str:
    """What differs between any two parks of a run."""
    return f"{run.epoch}-{run.turn}"


def describe(run: Run) -> dict[str, Any]:
    park = run.ending.park if run.ending else None
    return {
        "id": run.id,
        "script": run.script,
        "args": list(run.args),
        "state": run.state,
        "exit_code": exit_code(run),
        "attempts": run.attempts,
        "submitter": run.submitter or None,
        "priority": run.priority,
        "submitted": run.submitted,
        "ended": run.ended,
        "turn": turn_of(run),
        "reason": run.waiting or reason_of(run),
        "line": park and park.line,
        "unknown_call": park and park.key,
        "call_id": park and park.call_id,
    }


def describe_batch(batch: BatchStatus) -> dict[str, Any]:
    return {
        "name": batch.name,
        "script": batch.script,
        "args": list(batch.args),
        "state": batch.state,
        "reason": batch.reason or None,
        "size": batch.size,
        "counts": batch.counts,
        "submitter": batch.submitter or None,
        "max_live": batch.max_live,
        "max_failures": batch.max_failures,
        "submitted": batch.submitted,
        "ended": batch.ended,
        "turn": batch.turn,
    }


def describe_result(result: RowResult) -> dict[str, Any]:
    return {
        "row": result.number,
        "input": result.input,
        "run": result.run.id,
        "state": result.run.state,
        "exit_code": result.exit_code,
        "stdout": result.stdout.decode(errors="replace"),
        "error": result.error,
        "tokens": result.tokens,
    }


def describe_file(file: File) -> dict[str, Any]:
    return {"path": file.path, "fate": file.fate, "size": file.size, "link": file.link, "reason": file.reason or None}


def files_remark(tally: Tally, words: str) -> str:
    """`words` name the run on a command line."""
    kept = f"{tally.kept:,} kept" + (f", {tally.left_out:,} LEFT OUT" if tally.left_out else "")
    return f"files that the run made or changed: {kept}. `lookahead files {words}` lists them, and --into DIR fetches"


def calls(timeline: Sequence[Span]) -> dict[str, int]:
    """How many tries met each fate."""
    return dict(Counter(span.fate for span in timeline))


def kept_as(run: Run) -> str:
    """The state that `prune` and `delete` go by. One that a limit or `os._exit` has cut short can go on."""
    is_cut_short = run.ending and (run.ending.has_passed_limit or SUDDEN in run.ending.notes)
    return "interrupted" if run.state == "finished" and is_cut_short else run.state
