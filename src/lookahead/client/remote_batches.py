"""The batches of a cluster."""

from __future__ import annotations

from collections.abc import Collection, Iterator, Sequence
from typing import cast

from lookahead.client.folder import Shipment
from lookahead.client.gateways import Gateways
from lookahead.core.api import Answer, NoBundle
from lookahead.core.job import MIB, Job
from lookahead.store import batches
from lookahead.store.batches import BatchStatus, Input, RowResult

_PAGE, _PAGE_CHARACTERS = 5000, MIB // 4  # With one more row, and four bytes a character, a request still fits.


class RemoteBatches:
    def __init__(self, gateways: Gateways) -> None:
        self._gateways = gateways

    def submit(
        self,
        name: str,
        job: Job,
        env: dict[str, str],
        shipment: Shipment,
        rows: Sequence[Input],
        limits: tuple[int | None, int | None],
    ) -> None:
        """Send whatever the store does not have yet. No run starts until it has every row."""
        opening = name, job, env, batches.digest(rows), len(rows), *limits
        try:
            ticket, loaded = self._gateways.ask("open_batch", *opening)
        except NoBundle:
            shipment.upload(self._gateways.ask)
            ticket, loaded = self._gateways.ask("open_batch", *opening)
        while loaded < len(rows):
            loaded = self._gateways.ask("add_rows", name, ticket, loaded, _page(rows[loaded : loaded + _PAGE]))

    def status(self, name: str) -> BatchStatus:
        return cast(BatchStatus, self._gateways.ask("batch", name))

    def newest(self, limit: int) -> Sequence[BatchStatus]:
        return cast("Sequence[BatchStatus]", self._gateways.ask("batches", limit))

    def results(self, batch: BatchStatus, outcomes: Collection[str], whole: bool) -> Iterator[RowResult]:
        """A second gateway goes on where the first broke off."""
        last = [0]
        for item in self._gateways.stream("results", lambda: (batch.name, batch.ticket, *last, tuple(outcomes), whole)):
            if type(item) is not Answer:
                last[0] = item.number
                yield item

    def cancel(self, batch: BatchStatus, force: bool) -> None:
        self._gateways.ask("cancel_batch", batch.name, batch.ticket, batch.turn, *[True] * force)

    def resume(self, batch: BatchStatus) -> None:
        self._gateways.ask("resume_batch", batch.name, batch.ticket, batch.turn)

    def delete(self, batch: BatchStatus) -> None:
        self._gateways.ask("delete_batch", batch.name, batch.ticket, batch.turn)


def _page(rows: Sequence[Input]) -> list[tuple[object, ...]]:
    """As many of the first rows as go in one request."""
    page, size = list[tuple[object, ...]](), 0
    for row in rows:
        page.append(tuple(row))
        size += len(row.text) + sum(map(len, row.args.values()))
        if size > _PAGE_CHARACTERS:
            break
    return page
