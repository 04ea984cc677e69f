"""Keeps a retry from following a run that is no longer the last of its line to have acted.

A retry has only what the runs before it had done when it was made. One of those goes on once its warning is settled,
and then all others of the line get a warning in their turn.
"""

from __future__ import annotations

from collections.abc import Iterator, Sequence

from lookahead.core.api import Conflict
from lookahead.core.callers import own_name
from lookahead.record import bequest, trail
from lookahead.record.doubts import OpenDoubts
from lookahead.store.base import Run
from lookahead.store.endings import ACTIVE

_RETRIED = "retried"  # The kind of doubt in `bequest.warning`.
_OVERTAKEN = "overtaken"
_MOST_DELETED = 8  # Retries in a row, past which no later one is looked for.


class Line:
    """The ids that the other runs of a run's line may have. Ask `has` about each, or the later ones do not come."""

    def __init__(self, run: str, entries: Sequence[bytes]) -> None:
        self._run, self._entries, self._missing = run, entries, 0

    def __iter__(self) -> Iterator[str]:
        yield from bequest.ids_before(self._run)
        yield from self.later()

    def later(self) -> Iterator[str]:
        name, self._missing = self._run, 0
        while self._missing <= _MOST_DELETED:
            self._missing += 1
            yield (name := bequest.next_id(name))

    def has(self, entries: Sequence[bytes] | None) -> bool:
        """Tell whether the run with this trail belongs to the line."""
        if is_related := _share_seed(self._entries, entries):
            self._missing = 0
        return is_related


def lets_go_on(entries: Sequence[bytes], settlement: bytes) -> bool:
    """Tell whether this settlement clears a warning that another run of the line has acted."""
    return _is_warned(entries) and not _is_warned([*entries, settlement])


def warning_of(run: str, other: Run, entries: Sequence[bytes]) -> bytes | None:
    """Return the entry that another run of the line needs in its trail before `run` goes on, or raise `Conflict`."""
    if other.state in ACTIVE:
        raise Conflict(
            f"run {other.id} is {other.state}, and may make the same side effects as {run}: "
            "wait for its end or cancel it, and then settle again"
        )
    if _is_warned(entries) or not bequest.warning(other):
        return None
    reason = f"run {own_name(run)} has gone on in its place, and it may repeat the side effects of that run."
    return trail.encode(trail.Doubt(_OVERTAKEN, reason))


def _is_warned(entries: Sequence[bytes]) -> bool:
    kinds = _RETRIED.encode(), _OVERTAKEN.encode()
    if not any(kind in entry for entry in entries for kind in kinds):  # A gateway need not understand other trails.
        return False
    doubts = OpenDoubts()
    for entry in entries:
        doubts.take(trail.decode(entry))
    return any(doubt.kind in (_RETRIED, _OVERTAKEN) for doubt in doubts.open.values())


def _share_seed(one: Sequence[bytes] | None, other: Sequence[bytes] | None) -> bool:
    return bool(one and other and trail.decode(one[0]).seed == trail.decode(other[0]).seed)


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
    if earlier and _share_seed(earlier, retry) and has_gone_on(earlier):
        raise Conflict(
            f"run {run} has gone on since it was retried, and its retries lack what it did then: "
            "delete them and retry it again, or delete it to go on with them"
        )
