"""How a session's rows reach the store: what its `Recorder` says on the line, and the `Scribe` that answers.

Rows come finished, and are not opened here. A runner is believed about its own run only, so the scribe checks that each
row is one that a session may write.
"""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any, NamedTuple

from lookahead.calls.hub import Hub
from lookahead.calls.line import Line
from lookahead.calls.saver import Draft
from lookahead.core.forms import is_well_formed
from lookahead.core.kept import OVERFLOW, Overflow, Tally
from lookahead.core.limits import PASSED
from lookahead.core.superseded import SUPERSEDED
from lookahead.core.wire import fit, record
from lookahead.store.base import SEALED, UNFENCED, Ending, Kind, Row
from lookahead.store.record import Span

Rows = tuple[tuple[int, str, int, bytes], ...]

_OF_CALLS = Kind.RESULT, Kind.INTENT, Kind.OUTCOME, Kind.UNSENT
TO_REPLAY = (*_OF_CALLS, Kind.TIMELINE)
"""The kinds of row that a session needs to resume, besides the trail and the output."""
_WRITABLE = frozenset({*TO_REPLAY, Kind.TRAIL, Kind.OUTPUT, Kind.LOOSE, Kind.CARRIER})
_LONGEST_KEY, _MOST_NUMBER = 1024, 1 << 62
_MOST_SECONDS = 1e11  # Beyond any clock's reading, and too little for any sum to overflow.
_FATES = frozenset({"needed", "early", "unused", "dropped", "preempted", "failed"})
_EVENTS = frozenset(
    {"illegal_moves", "stored_guesses_not_deleted", "moves_parked_on_a_side_effect", "moves_cut_in_a_stream"}
)


@record
class Save(NamedTuple):
    """One batch, to be saved after all earlier ones. Saving it twice does no harm. Answered by `Stored`."""

    number: int
    rows: Rows
    is_awaited: bool  # Otherwise it may gather with other runs' rows for a moment.
    forget: tuple[str, ...] = ()  # As in `Batch`.
    ending: Ending | None = None


@record
class Hurry(NamedTuple):
    """The script has begun to wait for a batch that was not awaited."""


@record
class Stored(NamedTuple):
    """The batches up to this one are saved. If the attempt `is_fenced`, only their `UNFENCED` rows are."""

    number: int
    is_fenced: bool = False


@record
class Counts(NamedTuple):
    """For the gateway's figures: the tries that have ended since the last of these."""

    spans: tuple[tuple[Any, ...], ...]
    saved_seconds: float = 0.0
    events: tuple[str, ...] = ()


@record
class Read(NamedTuple):
    """A question. Its answer is the saved rows of this call."""

    key: str


@record
class InTouch(NamedTuple):
    """A question. Its answer is for how many seconds the store has served the gateway, or None if it does not."""


def checked_rows(rows: Rows, born: int, kinds: Collection[int] = _WRITABLE) -> list[Row]:
    """Return the rows of the script that this epoch started. Raises `ValueError` for one that it may not write."""
    checked = [Row(*row) for row in rows]
    for row in checked:
        if row.kind not in kinds or row.kind not in _WRITABLE or not _is_possible(row, born):
            raise ValueError(f"a runner has sent a row of kind {row.kind} that it may not write")
    return checked


def _is_possible(row: Row, born: int) -> bool:
    kind, key, number, data = row
    if not 0 <= number < _MOST_NUMBER or len(key) > _LONGEST_KEY or "\0" in key:
        return False
    if kind == Kind.OUTPUT:
        return key in ("1", "2")
    if kind in (Kind.INTENT, Kind.UNSENT) and number != born:
        return False
    if kind == Kind.CARRIER and number >> 32 != born:
        return False
    if (kind == Kind.TIMELINE and key != str(born)) or (kind == Kind.LOOSE and not key.isdecimal()):
        return False
    return not data.startswith(SEALED)


def _check_ending(ending: Ending) -> None:
    """Raise an error unless those of its notes are sound that lists and callbacks read, for all teams' runs at once."""
    notes = ending.notes
    ranges = [pair for name in SUPERSEDED.values() for pair in notes.get(name, ())]
    if (
        any(type(notes.get(name, "")) is not str for name in ("error", PASSED))
        or any([*map(type, pair)] != [int, int] for pair in ranges)
        or ("files" in notes and not is_well_formed(fit(Tally, notes["files"])))
        or (OVERFLOW in notes and not is_well_formed(fit(Overflow, notes[OVERFLOW])))
    ):
        raise ValueError("a runner has sent an ending with malformed notes")


def unfenced(rows: Iterable[tuple[int, str, int, bytes]]) -> Rows:
    return tuple(row for row in rows if row[0] in UNFENCED)


def count(hub: Hub, run: str, counts: Counts) -> None:
    """Add to the hub's figures. Raises `ValueError` for anything that would spoil them."""
    spans = [fit(Span, fields) for fields in counts.spans]
    for span in spans:
        if not (is_well_formed(span) and span.fate in _FATES):
            raise ValueError("a runner has sent a malformed span")
    times = [seconds for span in spans for seconds in (span.started, span.ended, span.saving, span.waited)]
    times.append(counts.saved_seconds)
    if not (all(abs(seconds) < _MOST_SECONDS for seconds in times) and _EVENTS.issuperset(counts.events)):
        raise ValueError("a runner has sent impossible figures")
    hub.saved_seconds += counts.saved_seconds
    hub.counters.update(counts.events)
    for span in spans:
        hub.count(run, span)


class Scribe:
    """Writes one attempt's batches under its epoch."""

    def __init__(self, hub: Hub, line: Line, run: str, epoch: int) -> None:
        self._hub, self._line, self._run, self._epoch = hub, line, run, epoch
        self.born = epoch  # The epoch that started the script. It is lower if the script has been adopted.
        self.ended: asyncio.Future[Ending | None] = asyncio.get_running_loop().create_future()
        """Set once the script's exit or parking is saved, or to None if another attempt has taken the run."""
        self.on_fenced: Callable[[], None] = lambda: None  # Called before the session is told.
        self._drafts: list[tuple[Draft, int]] = []  # Those not yet written, each with the last batch in it.
        self._flushed = asyncio.Event()
        line.on(Save, self._save)
        line.on(Hurry, lambda _: hub.saver.hurry(run, epoch))
        line.on(Counts, lambda counts: count(hub, run, counts))
        line.answer(Read, self._read_call)
        line.answer(InTouch, self._time_in_touch)

    async def read(self, *kinds: Kind) -> Sequence[Row]:
        return await self._hub.saver.persist(lambda: self._hub.store.rows(self._run, kinds))

    def add(self, row: Row) -> None:
        """Save a row of the gateway's own, before whatever the session sends next."""
        self._draft(-1, is_awaited=True).rows.append(row)

    async def flushed(self) -> None:
        """Wait until all that has come so far is saved or refused."""
        while self._drafts:
            self._hub.saver.hurry(self._run, self._epoch)
            self._flushed.clear()
            await self._flushed.wait()

    def _save(self, save: Save) -> None:
        rows = checked_rows(save.rows, self.born)
        if save.ending:
            _check_ending(save.ending)
        draft = self._draft(save.number, save.is_awaited)
        if save.forget:
            draft.rows[:] = (row for row in draft.rows if row.kind != Kind.RESULT or row.key not in save.forget)
        draft.rows += rows
        draft.size += sum(len(row.data) for row in rows)
        draft.forget += save.forget
        draft.ending = draft.ending or save.ending

    def _draft(self, number: int, is_awaited: bool) -> Draft:
        draft = self._hub.saver.draft(self._run, self._epoch, is_awaited)
        if self._drafts and self._drafts[-1][0] is draft:
            number = max(number, self._drafts.pop()[1])
        else:
            draft.waiters.append(self._written)
        self._drafts.append((draft, number))
        return draft

    def _written(self, is_fenced: bool) -> None:
        draft, number = self._drafts.pop(0)
        if not self._drafts:
            self._flushed.set()
        if (is_fenced or draft.ending) and not self.ended.done():
            self.ended.set_result(None if is_fenced else draft.ending)
        if is_fenced:
            self.on_fenced()
        if number >= 0:
            self._line.tell(Stored(number, is_fenced))

    async def _read_call(self, read: Read) -> Rows:
        return plain(row for row in await self.read(*_OF_CALLS) if row.key == read.key)

    async def _time_in_touch(self, _: InTouch) -> float | None:
        contact = self._hub.contact
        await contact.confirm()
        return time.monotonic() - contact.back_at if contact.is_fresh else None


def plain(rows: Iterable[Row]) -> Rows:
    """Return rows in the form in which they travel."""
    return tuple((int(kind), key, number, data) for kind, key, number, data in rows)
