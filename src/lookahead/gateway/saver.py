"""Group commit: whatever comes while one write is under way goes into the next, in order."""

from __future__ import annotations

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import TypeVar

from lookahead.store.base import Batch, Ending, Row, Store

T = TypeVar("T")
_log = logging.getLogger(__name__)
_WRITE_BYTES = 8 << 20  # A write takes no more runs once it is this large. One run's rows always go together.


@dataclass(slots=True)
class Draft:
    """One attempt's next batch."""

    rows: list[Row] = field(default_factory=list)
    forget: list[str] = field(default_factory=list)
    ending: Ending | None = None
    waiters: list[Callable[[bool], None]] = field(default_factory=list)  # Each is told whether it was fenced.


class Saver:
    def __init__(self, store: Store, counters: Counter[str]) -> None:
        self._store, self._counters = store, counters
        self._drafts: dict[tuple[str, int], Draft] = {}
        self._task: asyncio.Task[None] | None = None
        self.trouble: tuple[float, Exception] | None = None  # Since when the store has been failing, and how.

    def draft(self, run: str, epoch: int) -> Draft:
        """Add to the result before the event loop next runs, and it will be saved."""
        draft = self._drafts.get((run, epoch))
        if draft is None:
            draft = self._drafts[run, epoch] = Draft()
            self._task = self._task or asyncio.create_task(self._write_all())
        return draft

    async def persist(self, action: Callable[[], Awaitable[T]]) -> T:
        """Try something on the store until it works: a stall costs time, and nothing else."""
        delay = 0.02
        while True:
            try:
                result = await action()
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
        if self._task:
            self._task.cancel()

    async def _write_all(self) -> None:
        try:
            while self._drafts:
                await self._write(self._take())
        finally:
            self._task = None

    def _take(self) -> dict[tuple[str, int], Draft]:
        taken, size = {}, 0
        for attempt in list(self._drafts):
            taken[attempt] = draft = self._drafts.pop(attempt)
            size += sum(len(row.data) for row in draft.rows)
            if size > _WRITE_BYTES:
                break
        return taken

    async def _write(self, drafts: dict[tuple[str, int], Draft]) -> None:
        batches = [Batch(*attempt, draft.rows, draft.forget, draft.ending) for attempt, draft in drafts.items()]
        fenced = set(await self.persist(lambda: self._store.write(batches)))
        self._counters["writes"] += 1
        for attempt, draft in drafts.items():
            self._counters["rows_saved"] += len(draft.rows)
            for waiter in draft.waiters:
                try:
                    waiter(attempt in fenced)
                except Exception:  # One run's fault must not stop the saving of all the others.
                    _log.exception("run %r failed after a save", attempt[0])
            draft.waiters.clear()  # They refer to the draft, and the cycle would keep its rows until a collection.
