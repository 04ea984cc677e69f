"""The callbacks that a cluster has yet to deliver.

Triggers add a run's in the transaction that ends the run, so no crash comes between the two. A gateway takes one by
putting off the time at which it is due, and deletes it once it has been delivered. If that gateway dies, it falls due
again. Only a try that was seen to fail counts towards the limit on tries.
"""

from __future__ import annotations

from collections import Counter
from datetime import UTC, datetime
from typing import Any, NamedTuple

from lookahead.core.callers import own_name
from lookahead.store import endings
from lookahead.store.base import Run
from lookahead.store.cipher import UNREADABLE
from lookahead.store.cluster_batches import shown_outcome
from lookahead.store.postgres import PostgresStore
from lookahead.store.primary import Lane

_REPORT_AGAIN = """
    WITH done AS (
        DELETE FROM batches_going_on
        WHERE NOT EXISTS (SELECT FROM batch_rows WHERE batch = name AND state IN ('queued', 'running', 'ended'))
        RETURNING name
    ) UPDATE batches SET reported_turn = least(reported_turn, turn - 1), ended = CASE WHEN ended NOTNULL THEN now() END
    WHERE name IN (SELECT name FROM done)
"""
_REPORT_BATCHES = """
    UPDATE batches SET reported_turn = turn WHERE callback IS NOT NULL AND reported_turn < turn AND ended IS NOT NULL
        AND NOT EXISTS (SELECT FROM batch_rows WHERE batch = name AND state IN ('queued', 'running', 'ended'))
"""
# After a failover, `due` may be by a clock that was ahead. That costs time, and loses nothing.
_TAKE = """
    UPDATE callbacks SET due = now() + make_interval(secs => %(seconds)s) WHERE id = ANY (ARRAY(
        SELECT id FROM callbacks WHERE due <= now() ORDER BY due LIMIT %(most)s FOR NO KEY UPDATE SKIP LOCKED
    )) RETURNING id::text, failures, callback, subject, state, ending, batch, at
"""


class Report(NamedTuple):
    id: str
    failures: int
    target: tuple[str, str] | None  # Its address and secret. None if they were encrypted under another secret.
    subject: str
    event: dict[str, Any]


class Callbacks:
    def __init__(self, store: PostgresStore) -> None:
        self._lane, self._cipher = Lane(store.primary), store.cipher

    async def report_batches(self) -> None:
        """Add a callback for each batch whose last run has ended."""
        await self._lane.run(_REPORT_AGAIN, barrier=False)
        await self._lane.run(_REPORT_BATCHES, barrier=False)

    async def take(self, most: int, seconds: float) -> list[Report]:
        """Some that are due, and which nobody else will take for so many seconds."""
        found = await self._lane.run(_TAKE, {"most": most, "seconds": seconds}, barrier=False)
        return [
            Report(key, failures, self._cipher.open_callback(callback), subject, self._event(subject, *details))
            for key, failures, callback, subject, *details in found
        ]

    async def remove(self, report: Report) -> None:
        await self._lane.run("DELETE FROM callbacks WHERE id = %s", [report.id], barrier=False)

    async def put_off(self, report: Report, seconds: float) -> None:
        """Count a failed try, and make it due again later."""
        await self._lane.run(
            "UPDATE callbacks SET failures = failures + 1, due = now() + make_interval(secs => %s) "
            "WHERE id = %s AND failures = %s",
            [seconds, report.id, report.failures],
            barrier=False,
        )

    def _event(
        self, subject: str, state: str, ending: bytes | None, batch: dict[str, Any] | None, at: datetime
    ) -> dict[str, Any]:
        data: dict[str, Any]
        if batch is None:
            opened = self._cipher.unpack(subject, ending, UNREADABLE) if ending else None
            run = Run(subject, "", (), state, 0, 0.0, None, opened)
            data = {
                "id": own_name(subject),
                "state": state,
                "exit_code": endings.exit_code(run),
                "reason": endings.reason_of(run),
            }
        else:
            counts: Counter[str] = Counter()
            for row_state, count in batch["rows"].items():
                counts[shown_outcome(row_state, state)] += count
            data = {"name": own_name(subject), "state": state, "reason": batch["reason"] or None}
            data |= {"size": batch["size"], "counts": dict(counts)}
        kind = "run.ended" if batch is None else "batch.ended"
        return {"type": kind, "timestamp": at.astimezone(UTC).isoformat(), "data": data}
