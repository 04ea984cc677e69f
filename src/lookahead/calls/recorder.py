"""One attempt's writes to its run's record. None is saved before one that was made earlier.

Nobody waits for most of the trail, for output or for the timeline. Those are held for a moment, so that pieces join
into one row, and go with the attempt's next write if that comes first. The results of guesses gather likewise, until
the script asks for one.

The start of a model's answer is *deferred*: the script may read it unsaved, and it is written just before the first
thing that it may have caused. So a record never holds a consequence without its cause.
"""

from __future__ import annotations

import asyncio
import math
import time
from collections.abc import Callable, Sequence

from lookahead.calls.hub import Hub
from lookahead.calls.saver import HOLD_SECONDS, Draft
from lookahead.core.messages import Output, Part, Trail
from lookahead.record.past import is_act
from lookahead.store.base import UNFENCED, Ending, Kind, Row
from lookahead.store.headway import Headway
from lookahead.store.record import Mark, Record, Span, part_row, result_rows, timeline_row, trail_row

_HELD_BYTES = 64 << 10
_SPANS_A_ROW = 64
_BEHIND_SECONDS, _STALL_SECONDS = 0.25, 1.0
_SPAN_SECONDS = 2.0  # So that the timeline of a live run is not far behind.


class Recorder:
    def __init__(self, hub: Hub, run: str, epoch: int, on_fenced: Callable[[], None]) -> None:
        self._hub, self._run, self._epoch, self._on_fenced = hub, run, epoch, on_fenced
        self._saver = hub.saver
        self._latest: Draft | None = None
        self._moved_at = 0.0  # When a write last ended, or began with none under way.
        self.stalled_at = -math.inf  # When a write that had stalled last ended.
        self._flushed = asyncio.Event()
        self._flushed.set()
        self._intents = 0
        self._written = {1: 0, 2: 0}
        self._held = 0  # The size of the next three.
        self._trail: list[bytes] = []
        self._output: dict[int, bytearray] = {}  # The last bytes of each stream.
        self._rows: list[Row] = []
        self._trail_start = 0
        self._deferred: dict[str, Callable[[], None]] = {}
        self._spans: list[Span] = []
        self._headway = Headway()
        self._span_rows = 0
        self._span_timer: asyncio.TimerHandle | None = None

    async def read(self, *kinds: Kind) -> Record:
        return Record(await self._saver.persist(lambda: self._hub.store.rows(self._run, kinds)))

    def resume_from(self, record: Record) -> None:
        self._intents = len(record.intents)
        self._written = {stream: len(data) for stream, data in record.output.items()}

    @property
    def mark(self) -> Mark:
        return Mark(self._intents, self._written[1], self._written[2])

    @property
    def is_behind(self) -> bool:
        """Whether its writes are waiting for the store."""
        return bool(self._latest) and time.monotonic() - self._moved_at > _BEHIND_SECONDS

    def row(self, row: Row, then: Callable[[], None] | None = None, awaited: bool = True) -> None:
        """`then` is called once the row is saved, and never if it is fenced. Unless `awaited`, it gathers first."""
        draft = self._draft(then, row.kind in UNFENCED, awaited)
        draft.rows.append(row)
        draft.size += len(row.data)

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

    def hurry(self) -> None:
        """Write now what is gathering, since the script has begun to wait for it."""
        self._release()
        self._saver.hurry(self._run, self._epoch)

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
            self._draft(then)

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
        self._draft(then)

    def after_either(self, then: Callable[[bool], None]) -> None:
        """`then` is told whether the attempt was fenced, once everything so far is saved or refused."""
        self._draft(None, awaited=False).waiters.append(then)

    def forget(self, key: str, then: Callable[[], None]) -> None:
        self._draft(then).forget.append(key)

    def end(self, ending: Ending, then: Callable[[], None]) -> None:
        self._save_deferred()
        self._draft(then).ending = ending

    def span(self, span: Span, is_urgent: bool = False) -> None:
        """Count a span and record it. One that `is_urgent` has no result that would keep it, so it is saved soon."""
        self._hub.count(self._run, span)
        self._hub.saved_seconds += self._headway.add(span)
        self.add_spans([span])
        if is_urgent:
            self.save_spans()

    def add_spans(self, spans: Sequence[Span]) -> None:
        """Record spans without counting them in the gateway's figures."""
        self._spans += spans
        if len(self._spans) >= _SPANS_A_ROW:
            self.save_spans()
        elif self._spans and not self._span_timer:
            self._span_timer = asyncio.get_running_loop().call_later(_SPAN_SECONDS, self.save_spans)

    def save_spans(self) -> None:
        if self._span_timer:
            self._span_timer.cancel()
            self._span_timer = None
        if self._spans:
            self._rows.append(row := timeline_row(self._epoch, self._span_rows, self._spans))
            self._spans, self._span_rows = [], self._span_rows + 1
            self._hold(len(row.data))

    async def flushed(self) -> None:
        self._save_deferred()
        self.hurry()
        while self._latest:
            await self._flushed.wait()
            self.hurry()

    def _save_deferred(self) -> None:
        deferred, self._deferred = self._deferred, {}
        for save in deferred.values():
            save()

    def _hold(self, size: int, room: int = 1) -> None:
        self._held += size
        if self._held >= room * _HELD_BYTES:
            self._release()
        else:
            self._saver.later(self._release)

    def _release(self) -> None:
        if self._held:
            self._draft(None)

    def _take_held(self) -> list[Row]:
        rows = [trail_row(Trail(self._trail_start, tuple(self._trail)))] if self._trail else []
        for stream, data in self._output.items():
            rows.append(Row(Kind.OUTPUT, str(stream), self._written[stream] - len(data), bytes(data)))
        rows += self._rows
        self._trail_start += len(self._trail)
        self._held, self._trail, self._output, self._rows = 0, [], {}, []
        return rows

    def _draft(self, then: Callable[[], None] | None, unfenced: bool = False, awaited: bool = True) -> Draft:
        draft = self._saver.draft(self._run, self._epoch, awaited)
        if draft is not self._latest:
            if not self._latest:
                self._moved_at = time.monotonic() + (0.0 if awaited else HOLD_SECONDS)
            self._latest = draft
            self._flushed.clear()
            draft.waiters.append(lambda fenced: self._written_out(draft, fenced))
        if self._held:
            draft.size += self._held
            draft.rows += self._take_held()
        if then:
            draft.waiters.append(lambda fenced: then() if unfenced or not fenced else None)
        return draft

    def _written_out(self, draft: Draft, fenced: bool) -> None:
        if (now := time.monotonic()) - self._moved_at > _STALL_SECONDS:
            self.stalled_at = now
        self._moved_at = now
        if draft is self._latest:
            self._latest = None
            self._flushed.set()
        if fenced:
            self._on_fenced()
