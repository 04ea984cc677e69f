"""Keeps a retry from following a run that is no longer the last of its line to have acted.

A retry has only what the runs before it had done when it was made. One of those goes on once its warning is settled.
"""

from __future__ import annotations

from collections.abc import Sequence

from lookahead.core.api import Conflict
from lookahead.record import bequest, trail
from lookahead.record.doubts import OpenDoubts
from lookahead.store.base import Run

_RETRIED = "retried"  # The kind of doubt in `bequest.warning`.


def has_gone_on(entries: Sequence[bytes]) -> bool:
    """Tell whether the run with this trail was retried, and an operator has since let it go on."""
    doubts, warned = OpenDoubts(), 0
    for entry in map(trail.decode, entries):
        if doubts.take(entry) and type(entry) is trail.Doubt and entry.kind == _RETRIED:
            warned = doubts.count
    return bool(warned) and warned not in doubts.open


def warning(run: Run, entries: Sequence[bytes]) -> bytes | None:
    """As `bequest.warning`. A run that has gone on gets one even after a success, to show that its retry is fresh."""
    return bequest.warning(run._replace(ending=None) if has_gone_on(entries) else run)


def refuse_stale(run: str, earlier: Sequence[bytes] | None, retry: Sequence[bytes] | None) -> None:
    """Raise `Conflict` if these are the trails of a run that has gone on, and of any retry that stems from it."""
    if earlier and retry and trail.decode(earlier[0]).seed == trail.decode(retry[0]).seed and has_gone_on(earlier):
        raise Conflict(
            f"run {run} has gone on since it was retried, and its retries lack what it did then: "
            "delete them and retry it again, or delete it to go on with them"
        )
