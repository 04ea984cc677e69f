"""What a batch is, on a cluster and on one machine alike.

A batch is one script and a list of rows. Each row has the arguments for one run, and is numbered from 1. A row is
small, and becomes a run only shortly before there is room for it. It then remembers that run's id and outcome, so that
a batch is counted without reading its runs. `cluster_batches` and `local_batches` keep them.
"""

from __future__ import annotations

import hashlib
import json
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

from lookahead.core.api import Conflict, UnknownRun
from lookahead.core.callers import own_name
from lookahead.core.errors import UsageError
from lookahead.core.superseded import last_try
from lookahead.core.wire import pack, record
from lookahead.store import endings
from lookahead.store.base import Run
from lookahead.store.record import Record

MAX_NAME = 80
MAX_ROWS = 1_000_000
OUTCOMES = ("succeeded", "errored", "failed", "parked", "interrupted", "cancelled", "deleted", "running", "queued")
FAILURES = ("errored", "failed", "parked", "interrupted")
STDERR_TAIL = 1 << 16  # So many bytes are searched for a run's error.


class Input(NamedTuple):
    """One row, as it is submitted."""

    text: str  # Its value, in JSON.
    args: dict[int, str]  # The arguments that it fills in, by their place.

    def fill(self, template: tuple[str, ...]) -> tuple[str, ...]:
        return tuple(self.args.get(place, word) for place, word in enumerate(template))


@record
class BatchStatus(NamedTuple):
    """What `list` and the progress bar say about a batch. Times are Unix times."""

    name: str
    script: str
    args: tuple[str, ...]  # With their placeholders.
    state: str  # incomplete, running, finished, stopped, cancelled, interrupted or deleting
    size: int
    counts: dict[str, int]  # Its rows, by `OUTCOMES`. An outcome that no row has is left out.
    submitted: float
    ended: float | None = None
    submitter: str = ""
    max_live: int | None = None
    max_failures: int | None = None
    reason: str = ""  # Why it was stopped.
    ticket: bytes = b""  # Differs between batches that have had one name.
    turn: int = 0  # Rises when it is resumed, so that a late request changes nothing.

    def count(self, *outcomes: str) -> int:
        return sum(self.counts.get(outcome, 0) for outcome in outcomes)

    @property
    def is_active(self) -> bool:
        return self.state != "incomplete" and self.count(*endings.ACTIVE) > 0

    @property
    def has_succeeded(self) -> bool:
        return self.count("succeeded") == self.size


@record
class RowResult(NamedTuple):
    """What has become of one row. Until its run is made, `run` is a stand-in with the id that it will have."""

    number: int
    input_json: str
    run: Run
    stdout: bytes = b""
    error: str | None = None
    tokens: int = 0  # All that model servers billed for it, with the guesses that it did not use.

    @property
    def input(self) -> Any:
        return json.loads(self.input_json)

    @property
    def exit_code(self) -> int | None:
        return None if self.run.state == "deleted" else endings.exit_code(self.run)


def run_id(batch: str, number: int) -> str:
    return f"{batch}.{number}"


def stand_in(batch: BatchStatus, number: int, row: Input | None, state: str, error: str | None = None) -> RowResult:
    """The result of a row that has no run to read. A row's input is deleted with its run."""
    args = row.fill(batch.args) if row else ()
    run = Run(run_id(batch.name, number), batch.script, args, state, 0, batch.submitted, submitter=batch.submitter)
    return RowResult(number, row.text if row else "null", run, error=error)


def with_record(result: RowResult, record: Record) -> RowResult:
    """The result with the output, the error and the tokens that are in its run's record."""
    return result._replace(
        stdout=last_try(result.run.ending, bytes(record.output[1])),
        error=endings.error_of(result.run, bytes(record.output[2][-STDERR_TAIL:])),
        tokens=sum(span.tokens for span in record.timeline),
    )


def digest(rows: Iterable[Input]) -> str:
    """Equal for the same rows in the same order."""
    total = hashlib.sha256()
    for row in rows:
        total.update(pack(tuple(row)))
    return total.hexdigest()


def shown_state(stored: str, counts: Mapping[str, int]) -> str:
    """A batch that was not stopped is running for as long as any of its rows is."""
    if stored not in ("running", "finished"):
        return stored
    return "running" if any(counts.get(state) for state in endings.ACTIVE) else "finished"


def too_many_failures(count: int) -> str:
    return f"{count:,} run{'s' * (count != 1)} failed, which is its limit"


def check(name: str, size: int, max_live: int | None, max_failures: int | None) -> None:
    """Raise `UsageError` if no batch can be like this."""
    if type(name) is not str or not 0 < len(own_name(name)) <= MAX_NAME or not name.isprintable():
        raise UsageError(f"a batch's name has 1 to {MAX_NAME} printable characters: choose another, or leave it out")
    if not 0 < size <= MAX_ROWS:
        raise UsageError(f"a batch has 1 to {MAX_ROWS:,} rows, not {size:,}")
    for what, limit in ("live runs", max_live), ("failures", max_failures):
        if limit is not None and not (type(limit) is int and 0 < limit <= MAX_ROWS):
            raise UsageError(f"a limit on {what} is a whole number from 1 to {MAX_ROWS:,}, not {limit!r}")


def unknown(name: str) -> UnknownRun:
    return UnknownRun(f"there is no batch {name}: `lookahead list --batches` shows them, and finished ones expire")


def differs(name: str) -> Conflict:
    return Conflict(
        f"batch {name} was submitted before with other rows, code, arguments or settings: "
        "choose another --batch, or submit exactly the same again to follow that batch"
    )


def id_is_taken(name: str, run: str) -> Conflict:
    name, run = own_name(name), own_name(run)
    return Conflict(f"batch {name} needs the id {run}, which another run has: choose another --batch, or delete that")
