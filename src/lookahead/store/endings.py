"""How a run ended, as an exit code and as one line of error."""

from __future__ import annotations

import re

from lookahead.core.errors import PARKED, STOPPED
from lookahead.core.kept import OVERFLOW, Overflow, Tally
from lookahead.store.base import Run

ACTIVE = ("queued", "running")
CANCELLED, FAILED = 130, 70
_LONGEST_ERROR = 500
_TRACEBACK = r"(?m)^( *\+ Exception Group )?Traceback \(most recent call last\):$"


def exit_code(run: Run) -> int | None:
    """As a shell would report it. None while the run is active. A run that has lost files has not succeeded."""
    if run.ending and (run.state == "finished" or STOPPED in run.ending.notes):
        if run.ending.code == 0 and (tally := tally_of(run)) and tally.lost:
            return FAILED
        return run.ending.code if run.ending.code >= 0 else 128 - run.ending.code
    return None if run.state in ACTIVE else {"parked": PARKED, "failed": FAILED}.get(run.state, CANCELLED)


def tally_of(run: Run) -> Tally | None:
    fields = run.ending and run.ending.notes.get("files")
    return Tally(*fields[: len(Tally._fields)]) if fields else None


def overflow_of(run: Run) -> Overflow | None:
    fields = run.ending and run.ending.notes.get(OVERFLOW)
    return Overflow(*fields[: len(Overflow._fields)]) if fields else None


def reason_of(run: Run) -> str | None:
    """Why a run was parked, or has failed."""
    if run.ending is None:
        return None
    return run.ending.park.reason if run.ending.park else run.ending.notes.get("error")


def outcome_of(run: Run) -> str:
    """The run's state, with `finished` told apart into `succeeded` and `errored`."""
    if run.state == "finished":
        return "errored" if exit_code(run) else "succeeded"
    return run.state


def error_of(run: Run, stderr: bytes) -> str | None:
    """What went wrong with a run, if anything did, given the end of its standard error.

    For a script that exited with an error, that is the exception of its last traceback, or else its last line.
    """
    if run.state == "interrupted":
        return "a signal stopped it" if run.ending and STOPPED in run.ending.notes else "its process was killed"
    if outcome_of(run) != "errored":
        return reason_of(run)
    assert run.ending
    if run.ending.code == 0:
        return "some of the files that it wrote were left out: see `lookahead files`"
    if run.ending.code < 0:
        return f"signal {-run.ending.code} ended it"
    text = stderr.decode(errors="replace")
    lines = [line for line in text.splitlines() if line.strip()][-1:]
    if run.ending.code == 1 and (tracebacks := list(re.finditer(_TRACEBACK, text))):
        after = (line.removeprefix("  | ") for line in text[tracebacks[-1].end() :].splitlines())
        lines = [line for line in after if line[:1].strip()] or lines
    return lines[0].strip()[:_LONGEST_ERROR] if lines else f"it exited with {run.ending.code}"
