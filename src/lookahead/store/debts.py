"""A cluster's ledger of the answers that providers have stored for guesses.

Nobody waits for it: changes gather for a moment, and go in one statement. So an entry may outlast its answer's use, and
proves nothing by itself. An answer is *abandoned* in one of two cases:

- The session that sent the guess has given it up. No other can use it.
- That session's script can save nothing more, and the run's record does not have the answer. A script sees only what
  is saved, and a resume or a retry has only that to go by.
"""

from __future__ import annotations

import asyncio
import logging
import math
import uuid
from collections.abc import Callable
from typing import Any, NamedTuple

from lookahead.core.messages import Part
from lookahead.store.base import Kind
from lookahead.store.debt import KEEP_SECONDS, MOST_AT_ONCE, Debt
from lookahead.store.postgres import PostgresStore
from lookahead.store.primary import Lane
from lookahead.store.record import Record

log = logging.getLogger(__name__)

_VERSION = 1
_GATHER_SECONDS = 0.1
_EXPIRY_SECONDS = 3600.0
_WRITE = """
    WITH removed AS (DELETE FROM debts WHERE id = ANY (%s::uuid[]))
    INSERT INTO debts SELECT * FROM unnest(%s::uuid[], %s::bytea[], %s::text[], %s::int[], %s::bytea[], %s::boolean[])
    ON CONFLICT (id) DO UPDATE SET is_unwanted = debts.is_unwanted OR excluded.is_unwanted
"""
_CANDIDATES = """
    SELECT id, run, epoch, answer, is_unwanted, extract(epoch FROM now() - at)::float8 FROM debts
    WHERE creditor = ANY (%s::bytea[]) AND (
        is_unwanted OR NOT EXISTS (
            SELECT FROM runs
            WHERE runs.id = debts.run AND runs.epoch = debts.epoch AND state IN ('running', 'finished', 'parked')
        )
    ) LIMIT %s
"""


class _Entry(NamedTuple):
    id: uuid.UUID
    creditor: bytes
    run: str
    epoch: int
    answer: bytes
    is_unwanted: bool


class StoreDebts:
    def __init__(self, store: PostgresStore, id_in: Callable[[list[Part]], str]) -> None:
        """`id_in` gives the id of the answer that some parts begin, or nothing."""
        self._store, self._lane, self._id_in = store, Lane(store.primary), id_in
        self._changes: dict[str, _Entry | None] = {}  # By name. None removes an entry.
        self._has_changes = asyncio.Event()

    def enter(self, debt: Debt, is_unwanted: bool) -> None:
        cipher = self._store.cipher
        answer = cipher.pack(debt.run, (_VERSION, debt.key, debt.stored_id))
        creditor = cipher.tags(debt.creditor)[-1]
        self._changes[debt.name] = _Entry(uuid.UUID(debt.name), creditor, debt.run, debt.epoch, answer, is_unwanted)
        self._has_changes.set()

    def remove(self, debt: Debt, is_used: bool) -> None:
        self._changes[debt.name] = None
        self._has_changes.set()

    def leave(self, debt: Debt) -> None:
        """Nothing holds an entry. Two gateways may delete one answer, which does no harm."""

    async def abandoned(self, creditor: str) -> list[Debt]:
        found, cipher = [], self._store.cipher
        for name, run, epoch, answer, is_unwanted, age in await self._lane.run(
            _CANDIDATES, [cipher.tags(creditor), MOST_AT_ONCE]
        ):
            version, *fields = cipher.unpack(run, answer, (None,))
            if version == _VERSION and name.hex not in self._changes:
                debt = Debt(name.hex, creditor, run, epoch, *fields)._replace(age=age)
                if not is_unwanted and await self._may_be_used(debt):
                    continue
                if is_unwanted or await self.is_unused(debt):
                    found.append(debt)
                else:
                    self.remove(debt, is_used=True)
        return found

    async def _may_be_used(self, debt: Debt) -> bool:
        """Whether its script may live on under another gateway, and so may yet have the answer saved."""
        if (run := await self._store.run(debt.run)) is None or run.state not in ("queued", "running"):
            return False
        return debt.epoch >= max(Record(await self._store.rows(debt.run, [Kind.PLACE])).places, default=math.inf)

    async def is_unused(self, debt: Debt) -> bool:
        """Whether the run's record proves it. One that has been deleted, restored or lost proves nothing."""
        parts = Record(await self._store.rows(debt.run, [Kind.RESULT], debt.key)).parts.get(debt.key, [])
        run = await self._store.run(debt.run)
        if run is None or debt.epoch <= run.base or run.restored or run.has_lost_record:
            return False
        return not parts or self._id_in(parts) not in ("", debt.stored_id)

    async def keep(self, leads: Callable[[], bool]) -> None:
        """Save the changes as they come, until cancelled. The gateway that `leads` also removes old entries."""
        await asyncio.gather(self._keep_saving(), self._keep_expiring(leads))

    async def _keep_saving(self) -> None:
        while True:
            await self._has_changes.wait()
            await asyncio.sleep(_GATHER_SECONDS)
            await self.flush()

    async def flush(self) -> None:
        changes, self._changes = self._changes, {}
        self._has_changes.clear()
        if changes:
            removed = [uuid.UUID(name) for name, entry in changes.items() if entry is None]
            entries = [entry for entry in changes.values() if entry]
            columns = [[entry[place] for entry in entries] for place in range(len(_Entry._fields))]
            await self._write(_WRITE, [removed, *columns])

    async def _keep_expiring(self, leads: Callable[[], bool]) -> None:
        while True:
            await asyncio.sleep(_EXPIRY_SECONDS)
            if leads():
                await self._write("DELETE FROM debts WHERE at < now() - make_interval(secs => %s)", [KEEP_SECONDS])

    async def _write(self, statement: str, values: list[Any]) -> None:
        try:
            await self._lane.run(statement, values, barrier=False)
        except Exception:  # Runs must go on, and neither a missing entry nor a spare one deletes a used answer.
            log.exception("the ledger of stored guesses could not be saved")
