"""One script's writes to its run's record, sent on its line in numbered batches. None is saved before an earlier one.

A batch is kept until it is known to be saved, and is sent again to the script's next gateway. Nobody waits for most of
the trail, for output or for the timeline. Those are held for a moment, so that pieces join into one row, and go with
the next batch if that comes first. The results of guesses gather at the gateway, until the script asks for one.

The start of a model's answer is *deferred*: the script may read it unsaved, and it is written just before the first
thing that it may have caused. So a record never holds a consequence without its cause.
"""

from __future__ import annotations

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from lookahead.calls.line import Line
from lookahead.calls.saver import HOLD_SECONDS
from lookahead.calls.saving import Counts, Hurry, Read, Rows, Save, Stored, plain, unfenced
from lookahead.core.handover import Adopt, seal_of
from lookahead.core.messages import Output, Part, Trail
from lookahead.record.past import is_act
from lookahead.store.base import UNFENCED, Ending, Kind, Row
from lookahead.store.headway import Headway
from lookahead.store.record import Mark, Record, Span, part_row, result_rows, timeline_row, trail_row

_HELD_BYTES = 64 << 10
_BURST_SECONDS = 0.005  # After a quiet time, rows are held only for so long. They would be lost with the runner.
_BATCH_BYTES = 16 << 20  # A batch that has reached this takes no more rows.
_KEPT_BATCHES, _KEPT_BYTES = 64, 256 << 10  # So much of what is saved is kept, for a store that has been restored.
_SPANS_A_ROW = 64
_BEHIND_SECONDS, _STALL_SECONDS = 0.25, 1.0
_SPAN_SECONDS = 2.0  # So that the timeline of a live run is not far behind.

SaveLate = Callable[[int, Rows, Counts | None, Callable[[], None]], None]
"""Gives a batch's number, its `UNFENCED` rows and any figures to some gateway, and calls back once they are saved."""


class _Extent(NamedTuple):
    """How far a record goes."""

    trail: int
    seal: bytes
    written: tuple[int, ...]


@dataclass(slots=True, eq=False)
class _Batch:
    number: int
    start: _Extent  # Of the record before this batch.
    rows: list[Row] = field(default_factory=list)
    size: int = 0
    forget: list[str] = field(default_factory=list)
    ending: Ending | None = None
    is_awaited: bool = False
    waiters: list[Callable[[bool], None]] = field(default_factory=list)  # Each is told whether it was fenced.
    trail_ends: list[tuple[int, bytes]] = field(default_factory=list)  # The trail's length and seal after each row.


class Recorder:
    def __init__(self, line: Line, epoch: int, on_fenced: Callable[[], None]) -> None:
        """`epoch` is the one that started the script."""
        self._line, self._epoch, self._on_fenced = line, epoch, on_fenced
        self._loop = asyncio.get_running_loop()
        self.before_sending: Callable[[], None] = lambda: None
        self._save_late: SaveLate | None = None
        self._saved: deque[_Batch] = deque()
        self._unsaved: deque[_Batch] = deque()
        self._open: _Batch | None = None  # The last of those, until it is sent.
        self._next_number = 0
        self._extent = _Extent(0, seal_of(()), (0, 0))  # With all that is in batches.
        self._moved_at = 0.0  # When a write last ended, or began with none under way.
        self.stalled_at = -math.inf  # When a write that had stalled last ended.
        self._flushed = asyncio.Event()
        self._intents = 0
        self._written = {1: 0, 2: 0}
        self._held = 0  # The size of the next three.
        self._trail: list[bytes] = []
        self._output: dict[int, bytearray] = {}  # The last bytes of each stream.
        self._rows: list[Row] = []
        self._trail_start = 0
        self._deferred: dict[str, Callable[[], None]] = {}
        self._hold_timer: asyncio.TimerHandle | None = None
        self._released_at = -math.inf
        self._spans: list[Span] = []
        self._headway = Headway()
        self._span_rows = 0
        self._span_timer: asyncio.TimerHandle | None = None
        self._counted: list[Span] = []  # These three are for the next `Counts`.
        self._events: list[str] = []
        self._saved_seconds = 0.0
        line.on(Stored, self._on_stored)

    async def read(self, key: str) -> Record:
        """Return what the store has of one call."""
        return Record(Row(*row) for row in await self._line.ask(Read(key)))

    def resume_from(self, record: Record) -> None:
        self._intents = len(record.intents)
        self._written = {stream: len(data) for stream, data in record.output.items()}
        self._extent = _Extent(len(record.trail), seal_of(record.trail), (self._written[1], self._written[2]))

    @property
    def mark(self) -> Mark:
        return Mark(self._intents, self._written[1], self._written[2])

    @property
    def is_flushed(self) -> bool:
        return not (self._unsaved or self._held)

    @property
    def is_behind(self) -> bool:
        """Whether its writes are waiting for the store."""
        return bool(self._unsaved) and time.monotonic() - self._moved_at > _BEHIND_SECONDS

    # Adding to the record.

    def row(self, row: Row, then: Callable[[], None] | None = None, awaited: bool = True) -> None:
        """`then` is called once the row is saved, and never if it is fenced. Unless `awaited`, it gathers first."""
        batch = self._batch(then, row.kind in UNFENCED, awaited)
        batch.rows.append(row)
        batch.size += len(row.data)

    def parts(
        self,
        parts: Sequence[Part],
        effect: bool,
        then: Callable[[], None] | None,
        span: Span | None = None,
        awaited: bool = True,
    ) -> None:
        """Save consecutive parts of one call. `span` is as in `part_row`."""
        self._deferred.pop(parts[0].key, None)
        mark = None if parts[-1].last or parts[0].number else self.mark
        if effect:
            rows = [part_row(it, True, None if it.number else mark, span if it.last else None) for it in parts]
        else:
            rows = result_rows(parts, mark, span)
        for row in rows:
            self.row(row, then if row is rows[-1] else None, awaited)

    def defer(self, key: str, save: Callable[[], None]) -> None:
        """Call `save` before any act of the script is written, unless parts of this call are saved first."""
        self._deferred[key] = save

    def intent(self, key: str, then: Callable[[], None]) -> None:
        self._save_deferred()
        self._intents += 1
        self.row(Row(Kind.INTENT, key, self._epoch, b""), then)

    def unsent(self, key: str) -> None:
        self._save_deferred()
        self._intents -= 1
        self.row(Row(Kind.UNSENT, key, self._epoch, b""))

    def trail(self, trail: Trail, then: Callable[[], None] | None) -> None:
        """`then` is called once these entries and all before them are saved."""
        if self._deferred and (then or any(map(is_act, trail.entries))):
            self._save_deferred()
        if trail.first != self._trail_start + len(self._trail):
            self._release()
            self._trail_start = trail.first
        if trail.entries:
            self._trail += trail.entries
            self._hold(len(trail.entries) + sum(map(len, trail.entries)))
        if then:
            self._batch(then)

    def output(self, output: Output) -> None:
        """Save what is new in it. A resumed script writes everything again."""
        written = self._written[output.stream]
        if output.offset > written:
            raise ValueError(f"output at offset {output.offset} leaves a gap after the {written} bytes so far")
        if data := output.data[written - output.offset :]:
            self._save_deferred()
            self._written[output.stream] += len(data)
            self._output.setdefault(output.stream, bytearray()).extend(data)
            self._hold(len(data), room=2 if output.stream == 2 else 1)  # A count of that write may come next.

    def after(self, then: Callable[[], None]) -> None:
        """`then` is called once everything so far is saved."""
        self._save_deferred()
        self._batch(then)

    def after_either(self, then: Callable[[bool], None]) -> None:
        """`then` is told whether the attempt was fenced, once everything so far is saved or refused."""
        self._batch(None, awaited=False).waiters.append(then)

    def forget(self, key: str, then: Callable[[], None]) -> None:
        self._saved.clear()  # They may have rows of that key, which must not be sent again.
        self._batch(then).forget.append(key)

    def end(self, ending: Ending, then: Callable[[], None]) -> None:
        self._save_deferred()
        self._batch(then).ending = ending

    # The timeline, and the gateway's figures.

    def span(self, span: Span, is_urgent: bool = False) -> None:
        """Count a span and record it. One that `is_urgent` has no result that would keep it, so it is saved soon."""
        self.count(span)
        self._saved_seconds += self._headway.add(span)
        self.add_spans([span])
        if is_urgent:
            self.save_spans()

    def count(self, what: Span | str) -> None:
        """Add a span or an event to the gateway's figures, and not to the record."""
        if isinstance(what, str):
            self._events.append(what)
        else:
            self._counted.append(what)
        self._release_soon()

    def add_spans(self, spans: Sequence[Span]) -> None:
        """Record spans without counting them in the gateway's figures."""
        self._spans += spans
        if len(self._spans) >= _SPANS_A_ROW:
            self.save_spans()
        elif self._spans and not self._span_timer:
            self._span_timer = self._loop.call_later(_SPAN_SECONDS, self.save_spans)

    def save_spans(self) -> None:
        if self._span_timer:
            self._span_timer.cancel()
            self._span_timer = None
        if self._spans:
            self._rows.append(row := timeline_row(self._epoch, self._span_rows, self._spans))
            self._spans, self._span_rows = [], self._span_rows + 1
            self._hold(len(row.data))

    # Waiting for the store.

    def hurry(self) -> None:
        """Write now what is held or gathering, since the script has begun to wait for it."""
        self._release()
        if self._unsaved and not (last := self._unsaved[-1]).is_awaited:
            last.is_awaited = True
            if last is not self._open:
                self._line.tell(Hurry())

    def send_now(self) -> None:
        """Put all that there is on the line, before whatever is sent next."""
        self._release()
        self._send()

    async def flushed(self) -> None:
        self._save_deferred()
        self.hurry()
        while self._unsaved:
            self._flushed.clear()
            await self._flushed.wait()
            self.hurry()

    # Changing gateways.

    def continues(self, adopt: Adopt) -> bool:
        """Tell whether the record is this script's, and lacks nothing that has been forgotten here."""
        batches = [*self._saved, *self._unsaved]
        start = batches[0].start if batches else self._extent
        ends = {start[:2], *(end for batch in batches for end in batch.trail_ends)}
        return (adopt.trail, adopt.last) in ends and _has_output(adopt, start)

    def send_again(self, adopt: Adopt) -> None:
        """Send a new gateway what its record may lack. A restore can have cut that anywhere after its trail's end."""
        self.before_sending()
        batches = [*self._saved, *self._unsaved]
        ends = [*(batch.start for batch in batches[1:]), self._extent]
        for place, batch in enumerate(batches):
            is_there = place < len(self._saved) and ends[place].trail < adopt.trail and _has_output(adopt, ends[place])
            if not (is_there or batch is self._open):
                self._tell(batch)

    def turn_to(self, save_late: SaveLate) -> None:
        """The run goes on without this script. Any gateway still takes what became of its calls."""
        self._save_late = save_late
        self._saved.clear()
        for batch in list(self._unsaved):
            if batch is not self._open:
                self._tell(batch)

    # Batches.

    def _save_deferred(self) -> None:
        deferred, self._deferred = self._deferred, {}
        for save in deferred.values():
            save()

    def _hold(self, size: int, room: int = 1) -> None:
        self._held += size
        if self._held >= room * _HELD_BYTES:
            self._batch(None)
        else:
            self._release_soon()

    def _release_soon(self) -> None:
        if self._hold_timer is None:
            seconds = max(_BURST_SECONDS, self._released_at + HOLD_SECONDS - self._loop.time())
            self._hold_timer = self._loop.call_later(seconds, self._end_hold)

    def _end_hold(self) -> None:
        self._hold_timer = None
        if self._held:
            self._released_at = self._loop.time()
        self.send_now()

    def _release(self) -> None:
        if self._held or (self._save_late and (self._counted or self._events)):
            self._batch(None, awaited=False)

    def _batch(self, then: Callable[[], None] | None, is_unfenced: bool = False, awaited: bool = True) -> _Batch:
        if self._open and self._open.size >= _BATCH_BYTES:
            self._send()
        if (batch := self._open) is None:
            if not self._unsaved:
                self._moved_at = time.monotonic() + (0.0 if awaited else HOLD_SECONDS)
            batch = self._open = _Batch(self._next_number, self._extent)
            self._next_number += 1
            self._unsaved.append(batch)
            self._loop.call_soon(self._send)
        batch.is_awaited |= awaited
        if self._held:
            self._take_held(batch)
        if then:
            batch.waiters.append(lambda is_fenced: then() if is_unfenced or not is_fenced else None)
        return batch

    def _take_held(self, batch: _Batch) -> None:
        trail_end = self._extent[:2]
        if self._trail:
            batch.rows.append(trail_row(Trail(self._trail_start, tuple(self._trail))))
            self._trail_start += len(self._trail)
            batch.trail_ends.append(trail_end := (self._trail_start, seal_of(self._trail)))
        for stream, data in self._output.items():
            batch.rows.append(Row(Kind.OUTPUT, str(stream), self._written[stream] - len(data), bytes(data)))
        batch.rows += self._rows
        batch.size += self._held
        self._extent = _Extent(*trail_end, (self._written[1], self._written[2]))
        self._held, self._trail, self._output, self._rows = 0, [], {}, []

    def _send(self) -> None:
        batch, self._open = self._open, None
        if self._line.leg and (counts := self._take_counts()):
            self._line.tell(counts)
        if batch:
            self.before_sending()
            self._tell(batch)

    def _take_counts(self) -> Counts | None:
        if not (self._counted or self._events):
            return None
        counts = Counts(tuple(map(tuple, self._counted)), self._saved_seconds, tuple(self._events))
        self._counted, self._events, self._saved_seconds = [], [], 0.0
        return counts

    def _tell(self, batch: _Batch) -> None:
        rows = plain(batch.rows)
        if self._save_late:
            self._save_late(batch.number, unfenced(rows), self._take_counts(), partial(self._end_batch, batch, True))
        else:
            self._line.tell(Save(batch.number, rows, batch.is_awaited, tuple(batch.forget), batch.ending))

    def _on_stored(self, stored: Stored) -> None:
        while self._unsaved and (batch := self._unsaved[0]).number <= stored.number:
            self._keep(batch)
            self._end_batch(batch, stored.is_fenced)

    def _keep(self, batch: _Batch) -> None:
        self._saved.append(batch)
        if batch.forget:
            self._saved.clear()
        while len(self._saved) > _KEPT_BATCHES or sum(kept.size for kept in self._saved) > _KEPT_BYTES:
            self._saved.popleft()

    def _end_batch(self, batch: _Batch, is_fenced: bool) -> None:
        self._unsaved.remove(batch)
        if (now := time.monotonic()) - self._moved_at > _STALL_SECONDS:
            self.stalled_at = now
        self._moved_at = now
        if not self._unsaved:
            self._flushed.set()
        if is_fenced:
            self._on_fenced()
        waiters, batch.waiters = batch.waiters, []
        for waiter in waiters:
            waiter(is_fenced)


def _has_output(adopt: Adopt, extent: _Extent) -> bool:
    return all(theirs >= ours for theirs, ours in zip(adopt.written, extent.written, strict=True))
