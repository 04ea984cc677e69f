"""One attempt's writes to its run's record, saved in the order in which they are made."""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable

from lookahead.core.messages import Output, Part
from lookahead.gateway.hub import Hub
from lookahead.gateway.saver import Draft
from lookahead.store.base import UNFENCED, Ending, Kind, Row
from lookahead.store.record import Mark, Record, Span, part_row, timeline_row

_SPANS_A_ROW = 64
_SPAN_SECONDS = 2.0  # So that the timeline of a live run is not far behind.


class Recorder:
    def __init__(self, hub: Hub, run: str, epoch: int, on_fenced: Callable[[], None]) -> None:
        self._hub, self._run, self._epoch, self._on_fenced = hub, run, epoch, on_fenced
        self._saver = hub.saver(run)
        self._latest: Draft | None = None
        self._flushed = asyncio.Event()
        self._flushed.set()
        self._intents = 0
        self._written = {1: 0, 2: 0}
        self._spans: list[Span] = []
        self._span_rows = 0
        self._spans_saved_at = time.monotonic()

    async def read(self, *kinds: Kind) -> Record:
        return Record(await self._saver.persist(lambda: self._hub.store.rows(self._run, kinds)))

    def resume_from(self, record: Record) -> None:
        self._intents = len(record.intents)
        self._written = {stream: len(data) for stream, data in record.output.items()}

    @property
    def mark(self) -> Mark:
        return Mark(self._intents, self._written[1])

    def row(self, row: Row, then: Callable[[], None] | None = None) -> None:
        """`then` is called once the row is saved, and never if it is fenced."""
        draft = self._draft(then, row.kind in UNFENCED)
        draft.rows.append(row)

    def part(self, part: Part, effect: bool, whole: bool, then: Callable[[], None] | None) -> None:
        """`whole` says that the call's last part is saved along with this one."""
        self.row(part_row(part, effect, None if whole or part.number else self.mark), then)

    def intent(self, key: str, then: Callable[[], None]) -> None:
        self._intents += 1
        self.row(Row(Kind.INTENT, key, self._epoch, b""), then)

    def unsent(self, key: str) -> None:
        self._intents -= 1
        self.row(Row(Kind.UNSENT, key, self._epoch, b""))

    def output(self, output: Output) -> None:
        """Save what is new in it. A resumed script writes everything again."""
        written = self._written[output.stream]
        if output.offset > written:
            raise ValueError(f"output at offset {output.offset} leaves a gap after the {written} bytes so far")
        if data := output.data[written - output.offset :]:
            self._written[output.stream] += len(data)
            self.row(Row(Kind.OUTPUT, str(output.stream), written, data))

    def forget(self, key: str, then: Callable[[], None]) -> None:
        self._draft(then).forget.append(key)

    def end(self, ending: Ending, then: Callable[[], None]) -> None:
        self._draft(then).ending = ending

    def span(self, span: Span) -> None:
        self._hub.count(self._run, span)
        self._spans.append(span)
        if len(self._spans) >= _SPANS_A_ROW or time.monotonic() - self._spans_saved_at > _SPAN_SECONDS:
            self.save_spans()

    def save_spans(self) -> None:
        if self._spans:
            self.row(timeline_row(self._epoch, self._span_rows, self._spans))
            self._spans, self._span_rows, self._spans_saved_at = [], self._span_rows + 1, time.monotonic()

    async def flushed(self) -> None:
        while self._latest:
            await self._flushed.wait()

    def _draft(self, then: Callable[[], None] | None, unfenced: bool = False) -> Draft:
        draft = self._saver.draft(self._run, self._epoch)
        if draft is not self._latest:
            self._latest = draft
            self._flushed.clear()
            draft.waiters.append(lambda fenced: self._written_out(draft, fenced))
        if then:
            draft.waiters.append(lambda fenced: then() if unfenced or not fenced else None)
        return draft

    def _written_out(self, draft: Draft, fenced: bool) -> None:
        if draft is self._latest:
            self._latest = None
            self._flushed.set()
        if fenced:
            self._on_fenced()
