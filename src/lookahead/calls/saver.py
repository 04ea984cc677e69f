"""Group commit: the writes of many runs share a transaction, and each run's are saved in order.

A transaction costs the gateway and the store more than tens of rows do. So a busy gateway spaces its writes, and
rows that nobody waits for gather first. The more gateways share the store, the wider the spacing. A lone run's write
starts at once.

The store waits for no run that another transaction has locked. That run's rows join a later write, and the rest go on.
"""

from __future__ import annotations

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

from lookahead.store.base import LOCKED_SECONDS, Batch, Ending, Postponed, Row, Store, Unsavable

T = TypeVar("T")
_log = logging.getLogger(__name__)
_GAP_SECONDS = 0.005  # At least so long between the starts of a busy gateway's writes,
_BURST_SECONDS = 0.1  # once it has used up those that it did not make in this long.
_WRITES_A_SECOND = 1500  # Of all gateways together. They take about 1.5 cores of the primary.
HOLD_SECONDS = 0.1  # The longest that rows gather if nobody waits for them.
_WRITE_BYTES = 1 << 20  # No run joins a write that it would take past this.
_MOST_BYTES = 16 << 20  # One run's rows go together up to this, and beyond it in several writes, in order.


@dataclass(slots=True)
class Draft:
    """One attempt's next batch."""

    rows: list[Row] = field(default_factory=list)
    size: int = 0  # Of the rows' data.
    forget: list[str] = field(default_factory=list)
    ending: Ending | None = None
    waiters: list[Callable[[bool], None]] = field(default_factory=list)  # Each is told whether it was fenced.
    awaited: bool = False  # Until it is, it gathers rows.
    since: float = 0.0  # When it stopped gathering, by the event loop's clock.


Attempt = tuple[str, int]  # A run and an epoch.


class Saver:
    def __init__(self, store: Store, counters: Counter[str], lanes: int = 1) -> None:
        """Up to `lanes` writes go to the store at once, and no run is in two of them."""
        self._store, self._counters, self._lanes = store, counters, lanes
        self._drafts: dict[Attempt, Draft] = {}
        self._gathering: dict[Attempt, Draft] = {}  # No attempt is in both.
        self._locked: set[str] = set()  # The runs that have a postponed draft.
        self._again: dict[Attempt, Draft] = {}  # Postponed ones that are due.
        self._writes: dict[asyncio.Task[None], float] = {}  # Each with the `since` of its oldest draft.
        self._busy: set[str] = set()  # The runs in those writes, and the postponed ones.
        self._next_write: asyncio.Handle | None = None
        self._next_release: asyncio.Handle | None = None
        self._gap_ends = 0.0
        self._shared = self._closed = False  # Whether the last two writes had several runs between them.
        self._last_runs: set[str] = set()
        self.gateways = 1  # That share the store.
        self.trouble: tuple[float, Exception] | None = None  # Since when the store has been failing, and how.
        self.on_unsavable: Callable[[str, int, str], Awaitable[None]] | None = (
            None  # Its attempt then counts as fenced.
        )

    def draft(self, run: str, epoch: int, awaited: bool = True) -> Draft:
        """Add to the result before the event loop next runs, and it will be saved.

        Unless something in it is `awaited`, it first gathers for up to `HOLD_SECONDS`.
        """
        draft = self._drafts.get((run, epoch)) or self._gathering.get((run, epoch))
        if draft is None:
            draft = self._gathering[run, epoch] = Draft()
        if awaited:
            self.hurry(run, epoch)
        elif not draft.awaited:
            self._plan_release()
        return draft

    def hurry(self, run: str, epoch: int) -> None:
        """Have whatever this attempt has gathered written now."""
        if draft := self._gathering.pop((run, epoch), None):
            draft.awaited, draft.since = True, asyncio.get_running_loop().time()
            self._drafts[run, epoch] = draft
            self._plan_write()

    def oldest_wait(self) -> float:
        """Return the seconds for which the oldest unsaved rows have waited, but not to gather or for a lock."""
        now = asyncio.get_running_loop().time()
        waiting = (draft.since for (run, _), draft in self._drafts.items() if run not in self._locked)
        return now - min([next(waiting, now), *self._writes.values()])

    async def persist(self, action: Callable[[], Awaitable[T]]) -> T:
        """Try something on the store until it works: a stall costs time, and nothing else."""
        delay = 0.02
        while True:
            try:
                result = await action()
            except (Unsavable, Postponed):
                raise
            except Exception as error:
                self._counters["store_errors"] += 1
                if self.trouble is None:
                    _log.warning("the store failed, and will be tried until it works: %r", error)
                self.trouble = (self.trouble[0] if self.trouble else time.monotonic(), error)
                await asyncio.sleep(delay)
                delay = min(delay * 2, 0.5)
            else:
                self.trouble = None
                return result

    def close(self) -> None:
        self._closed = True
        for pending in (*self._writes, self._next_write, self._next_release):
            if pending:
                pending.cancel()

    def _plan_release(self) -> None:
        if self._next_release is None:
            self._next_release = asyncio.get_running_loop().call_later(HOLD_SECONDS, self._release)

    def _release(self) -> None:
        self._next_release = None
        for attempt in list(self._gathering):
            self.hurry(*attempt)

    def _plan_write(self) -> None:
        if self._next_write or self._closed or not (self._drafts or self._again) or len(self._writes) >= self._lanes:
            return
        loop = asyncio.get_running_loop()
        wait = self._gap_ends - loop.time() if self._writes or self._shared else 0.0
        self._next_write = loop.call_later(wait, self._start_write) if wait > 0 else loop.call_soon(self._start_write)

    def _start_write(self) -> None:
        self._next_write = None
        if drafts := self._take():
            runs = {run for run, _ in drafts}
            self._busy |= runs
            self._shared, self._last_runs = len(runs | self._last_runs) > 1, runs
            now, gap = asyncio.get_running_loop().time(), max(_GAP_SECONDS, self.gateways / _WRITES_A_SECOND)
            self._gap_ends = min(max(self._gap_ends, now - _BURST_SECONDS), now) + gap
            task = asyncio.create_task(self._write(drafts))
            self._writes[task] = min(
                (it.since for (run, _), it in drafts.items() if run not in self._locked), default=now
            )
            task.add_done_callback(self._end_write)
            self._plan_write()

    def _end_write(self, task: asyncio.Task[None]) -> None:
        del self._writes[task]
        self._plan_write()

    def _try_again(self, drafts: dict[Attempt, Draft]) -> None:
        self._again |= drafts
        self._plan_write()

    def _freed(self, runs: set[str]) -> None:
        """Note that these runs are locked no more. Their later drafts begin to wait for the store only now."""
        self._locked -= runs
        for attempt in [attempt for attempt in self._drafts if attempt[0] in runs] if runs else ():
            draft = self._drafts[attempt] = self._drafts.pop(attempt)
            draft.since = asyncio.get_running_loop().time()

    def _take(self) -> dict[Attempt, Draft]:
        again, self._again = self._again, {}
        taken: dict[Attempt, Draft] = {}
        size = 0
        for attempt, draft in self._drafts.items():
            if attempt[0] not in self._busy:
                size += draft.size
                if taken and size > _WRITE_BYTES:
                    break
                taken[attempt] = draft
        for attempt in taken:
            del self._drafts[attempt]
        return again | taken

    async def _write(self, drafts: dict[Attempt, Draft]) -> None:
        batches = [Batch(*key, it.rows, it.forget, it.ending, may_postpone=True) for key, it in drafts.items()]
        fenced: set[Attempt] = set()
        locked: set[str] = set()
        fit_together = len(batches) > 1 and sum(it.size for it in drafts.values()) <= _MOST_BYTES
        try:
            for write in [batches] if fit_together else ([piece] for batch in batches for piece in _pieces(batch)):
                await self._write_or_refuse(write, fenced, locked)
        finally:
            ended = {run for run, _ in drafts} - locked
            self._busy -= ended
            self._freed(ended & self._locked)
            self._locked |= locked
        self._counters["writes"] += 1
        if postponed := {attempt: drafts.pop(attempt) for attempt in list(drafts) if attempt[0] in locked}:
            self._counters["saves_postponed"] += len(postponed)
            asyncio.get_running_loop().call_later(LOCKED_SECONDS, self._try_again, postponed)
        for attempt, draft in drafts.items():
            self._counters["rows_saved"] += len(draft.rows)
            for waiter in draft.waiters:
                try:
                    waiter(attempt in fenced)
                except Exception:  # One run's fault must not stop the saving of all the others.
                    _log.exception("run %r failed after a save", attempt[0])
            draft.waiters.clear()  # They refer to the draft, and the cycle would keep its rows until a collection.

    async def _write_or_refuse(self, batches: Sequence[Batch], fenced: set[Attempt], locked: set[str]) -> None:
        """Write these, and add to the attempts that were `fenced` and the runs that were `locked`.

        A batch that can never be saved holds up no other.
        """
        if not (batches := [batch for batch in batches if batch.run not in locked]):
            return
        try:
            fenced.update(await self.persist(lambda: self._store.write(batches)))
        except Postponed as postponed:
            fenced.update(postponed.fenced)
            locked.update(postponed.runs)
        except Unsavable as error:
            if len(batches) > 1:
                for batch in batches:
                    await self._write_or_refuse([batch], fenced, locked)
                return
            run, epoch = batches[0][:2]
            _log.exception("the store refuses a write of run %r", run)
            if self.on_unsavable:
                await self.on_unsavable(run, epoch, str(error))
            fenced.add((run, epoch))


def _pieces(batch: Batch) -> Iterator[Batch]:
    """A crash between two of these leaves what it would have left if the later rows had come later."""
    start = size = 0
    for place, row in enumerate(batch.rows):
        if size and size + len(row.data) > _MOST_BYTES:
            yield batch._replace(rows=batch.rows[start:place], forget=() if start else batch.forget, ending=None)
            start, size = place, 0
        size += len(row.data)
    yield batch._replace(rows=batch.rows[start:], forget=()) if start else batch
