"""Side effects whose sender was cut off: how long to hope for the outcome, and what to do when it turns up late."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Callable

from lookahead.core.nodes import Outcome, OutcomeKept, Unsent, receipt_for
from lookahead.gateway.fleet import Fleet, Runner
from lookahead.gateway.peers import Peers
from lookahead.store.base import UNFENCED, Batch, Kind, Row
from lookahead.store.postgres import PostgresStore
from lookahead.store.queue import Queue
from lookahead.store.record import Record, part_row

log = logging.getLogger(__name__)

PATIENCE_SECONDS = 60.0  # For a silent node. A node that says it is still at work is waited for without limit.
_NEWS_SECONDS = 3.0  # For word to come that some node is still at work.
_POLL_SECONDS = 0.25
_UNPARK_SECONDS = 2.0


class Outcomes:
    def __init__(
        self, store: PostgresStore, queue: Queue, peers: Peers, fleet: Fleet, finishing: Callable[[str], bool]
    ) -> None:
        self._store, self._queue, self._peers, self._fleet, self._finishing = store, queue, peers, fleet, finishing
        self._saving: set[OutcomeKept] = set()

    async def wait(self, run: str, key: str, epoch: int) -> None:
        """Return when the store says what became of this intent, or when nobody is left who could say."""
        sender = await self._queue.owner(run, epoch)
        # Time is counted in answers from the store, so none passes while it is stalled.
        waited = hopeless = 0.0
        while hopeless < _NEWS_SECONDS:
            record = await self._read(run, key)
            if record.whole(key) or key not in record.intents:
                return
            hope = self._at_work(run) or (waited < PATIENCE_SECONDS and self._silent(sender))
            hopeless = 0.0 if hope else hopeless + _POLL_SECONDS
            waited += _POLL_SECONDS
            await asyncio.sleep(_POLL_SECONDS)

    async def save(self, runner: Runner, news: Outcome | Unsent) -> None:
        which = receipt_for(news)
        if which in self._saving:
            return
        self._saving.add(which)
        if isinstance(news, Unsent):
            rows = [Row(Kind.UNSENT, news.key, news.epoch, b"")]
        else:
            rows = [part_row(part, True) for part in news.parts]
        try:
            await self._store.write([Batch(news.run, 0, rows)])
        finally:
            self._saving.discard(which)
        runner.channel.send(which)

    async def unpark(self) -> None:
        while True:
            await asyncio.sleep(_UNPARK_SECONDS)
            for run, epoch, key, rows in await self._queue.doubts():
                record = await self._read(run, key)
                parts = record.whole(key)
                resolved = key not in record.intents if parts is None else parts[-1].failure is None
                if resolved:
                    log.info("run %s goes on: the outcome of %s has turned up", run, key)
                await self._queue.judge_doubt(run, epoch, rows, resolved)

    async def _read(self, run: str, key: str) -> Record:
        return Record(await self._store.rows(run, [Kind.INTENT, *UNFENCED], key))

    def _at_work(self, run: str) -> bool:
        return (
            self._finishing(run)
            or any(run in member.report.finishing for member in self._peers.members if member.state == "live")
            or any(run in runner.finishing for runner in self._fleet.runners)
        )

    def _silent(self, sender: str | None) -> bool:
        # The record does not say whether the gateway sent it or a runner did, or which runner.
        since = asyncio.get_running_loop().time() - PATIENCE_SECONDS
        return (
            any(m.boot == sender and m.state != "dead" and m.term != m.report.term for m in self._peers.members)
            or any(runner.silent for runner in self._fleet.runners)
            or any(when > since for when in self._fleet.vanished.values())
        )
