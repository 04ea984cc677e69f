"""The row of a local batch that a run belongs to. A resumed batch's row is queued while its run looks stopped."""

from __future__ import annotations

import sqlite3
from collections.abc import Iterator
from contextlib import closing, suppress

from lookahead.core.errors import UsageError
from lookahead.store.local_batches import BatchFile, folder_of


def is_driven(run: str, outcome: str | None = None) -> bool:
    """Tell whether the run has a row in a batch that is running, with this outcome or by default with any."""
    return any(
        outcome in (None, found) and file.state().state == "running" and file.has_driver()
        for file, number in _row_of(run)
        if (found := file.outcome(number, run))
    )


def take_back(run: str) -> None:
    """Cancel the run's row, if that waits for its turn."""
    for file, number in _row_of(run):
        if file.outcome(number, run) == "waiting":
            file.end_wait(number, run, "cancelled")


def _row_of(run: str) -> Iterator[tuple[BatchFile, int]]:
    """Yield the batch and the row that the run's id names, if there are such."""
    name, _, last = run.rpartition(".")
    if (number := last.partition("-")[0]).isdecimal():
        with suppress(sqlite3.Error, UsageError), closing(BatchFile(folder_of(name))) as file:
            if int(number) <= file.plan.size:
                yield file, int(number)
