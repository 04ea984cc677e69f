"""Gets from relays what a run's record lacks, once the script that made the call can no longer save it.

A script that lives on is only told, by `trace`. It may judge an answer otherwise, or send its call again, so nothing
is saved over its head.
"""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from lookahead.calls.stored_answers import debt_name, id_in
from lookahead.calls.verdicts import is_turned_away
from lookahead.core import relaying
from lookahead.core.messages import Part
from lookahead.core.nodes import AwaitStream
from lookahead.core.relaying import Carrier, Collected, LooseCall, Trace, Traced
from lookahead.core.wire import fit
from lookahead.gateway.members.relays import Relay, Relays
from lookahead.store.base import Kind, Row, Run
from lookahead.store.debt import Debt
from lookahead.store.debts import StoreDebts
from lookahead.store.postgres import PostgresStore
from lookahead.store.record import Place, Record, last_carrier, part_row

log = logging.getLogger(__name__)

PATIENCE_SECONDS = 60.0  # For a silent node. A node that says it is still at work is waited for without limit.
_LOOK_SECONDS = 1.0  # Between looks at one loose call.
_POLL_SECONDS = 0.1
HOPEFUL = relaying.AT_WORK, relaying.SILENT
_AT_ONCE = 4
_LIVE = "queued", "running"

Save = Callable[[str, int, list[Row]], Awaitable[None]]
"""Saves rows about the script of a run that an epoch started, as one who does not own that run."""


class Salvage:
    def __init__(
        self,
        store: PostgresStore,
        relays: Relays,
        debts: StoreDebts,
        save: Save,
        is_dead: Callable[[Place], bool],
        spawn: Callable[[Coroutine[Any, Any, None]], object],
    ) -> None:
        self._store, self._relays, self._debts, self._save, self._is_dead = store, relays, debts, save, is_dead
        self.had_guesses: Callable[[str], bool] = lambda origin: True  # Whether that server has had any lately.
        self._spawn = spawn
        self._looking: set[LooseCall | tuple[str, str]] = set()
        self._turns = asyncio.Semaphore(_AT_ONCE)
        relays.on_loose = self._hear_loose

    async def trace(self, run: str, trace: Trace) -> Traced:
        """Answer a script whose link to a relay has ended."""
        found = await self._collect(run, trace.carrier, max(0, trace.first), trace.how)
        return Traced(found.state, found.parts)

    async def effect(self, run: str, key: str, born: int) -> str:
        """Save what has become of a side effect if that is known, and return its state as in `Collected`."""
        is_over = await self._is_over(run, born)  # First, so that no later carrier can have been used.
        if (carrier := await self._carrier(run, key, born)) is None:
            return relaying.LOST
        found = await self._collect(run, carrier, how="" if is_over else relaying.PEEK)
        if not is_over or found.state not in (relaying.WHOLE, relaying.UNSENT):
            return found.state
        rows = [part_row(part, True) for part in self._outcome(key, found)]
        await self._save(run, born, rows if found.state == relaying.WHOLE else [Row(Kind.UNSENT, key, born, b"")])
        await self._collect(run, carrier, how=relaying.FORGET)
        return found.state

    async def sequel(self, run: str, asked: AwaitStream) -> tuple[Part, ...]:
        """Answer a resumed script. A side effect that is whole before it begins to follow is left to `effect`."""
        key, first = asked.key, max(0, asked.first)
        born = Record(await self._store.rows(run, [Kind.INTENT, Kind.UNSENT], key)).intents.get(key)
        carrier, is_left = await self._carrier(run, key, born), born is not None and not first
        while carrier and (found := await self._collect(run, carrier, first)).state in (*HOPEFUL, relaying.WHOLE):
            if found.state == relaying.WHOLE:
                return () if is_left else found.parts
            if found.parts and first + len(found.parts) >= asked.least:
                return found.parts
            await asyncio.sleep(_POLL_SECONDS)
        rows = () if is_left else await self._store.rows(run, [Kind.LEFT, Kind.OUTCOME], key)
        return tuple(Record(row._replace(kind=Kind.RESULT) for row in rows).whole(key) or ())[first:]

    def drop(self, run: str, key: str) -> None:
        """Have a relay hang up on a call that a resumed script has left."""

        async def hang_up() -> None:
            if carrier := await self._carrier(run, key):
                await self._collect(run, carrier, how=relaying.HANG_UP)
            self._looking.discard((run, key))

        if (run, key) not in self._looking:
            self._looking.add((run, key))
            self._spawn(hang_up())

    async def sender(self, run: str, key: str, born: int) -> str | None:
        """Return the relay that has a side effect, if it may yet send it or has an outcome to be saved."""
        carrier = await self._carrier(run, key, born)
        state = (await self._collect(run, carrier, how=relaying.PEEK)).state if carrier else relaying.LOST
        is_silent = state in (relaying.SILENT, relaying.GIVEN_UP)
        if is_silent and born in Record(await self._store.rows(run, [Kind.GONE], key)).gone:  # By an operator's word.
            return None
        return carrier.relay if carrier and state not in (relaying.LOST, relaying.UNSENT) else None

    async def live_sender(self, run: str, key: str, born: int) -> str | None:
        """Return the relay that had a side effect, if it is still alive and cannot say that it never sent it."""
        carrier = await self._carrier(run, key, born)
        if not (carrier and (relay := self._relays.by_name.get(carrier.relay)) and relay.hello.boot == carrier.boot):
            return None
        return None if (await self._collect(run, carrier, how=relaying.PEEK)).state == relaying.UNSENT else relay.name

    async def _collect(self, run: str, carrier: Carrier, first: int = 0, how: str = "") -> Collected:
        found = await self._relays.collect(run, carrier, first, how)
        is_hopeless = found.state == relaying.SILENT and self._relays.silence_of(carrier) > PATIENCE_SECONDS
        return found._replace(state=relaying.GIVEN_UP) if is_hopeless else found

    async def _carrier(self, run: str, key: str, born: int | None = None) -> Carrier | None:
        """Return where a call's latest try is, if the record says, and the script of the epoch `born` made it."""
        maker, fields = last_carrier(await self._store.rows(run, [Kind.CARRIER], key))
        carrier = fit(Carrier, fields)
        is_well_formed = tuple(map(type, carrier)) == tuple(map(type, Carrier()))  # A runner has written it.
        return carrier if maker and born in (None, maker) and is_well_formed else None

    async def _is_over(self, run: str, born: int, is_fenced: bool = False) -> bool:
        """Tell whether a script can send nothing more, or if it `is_fenced`, can have no more saved either."""
        if (found := await self._store.run(run)) is None or found.state not in _LIVE:
            return True
        record = Record(await self._store.rows(run, [Kind.PLACE, Kind.GONE]))
        if born < max(record.places, default=0) or born <= found.base:
            return True
        place = record.places.get(born)
        return not is_fenced and (born in record.gone or (place is not None and self._is_dead(place)))

    def _outcome(self, key: str, found: Collected) -> list[Part]:
        """A refusal that guesses may have caused is marked, as its session would have done."""
        parts = [part._replace(key=key) for part in found.parts]
        if parts and is_turned_away(parts[0]) and self.had_guesses(found.origin):
            parts[0] = parts[0]._replace(blames_guesses=True)
        return parts

    # What relays offer.

    def _hear_loose(self, relay: Relay, call: LooseCall) -> None:
        if call not in self._looking:
            self._looking.add(call)
            self._spawn(self._look_at(call, relay.carrier_of(call)))

    async def _look_at(self, call: LooseCall, carrier: Carrier) -> None:
        try:
            async with self._turns:
                run = await self._store.run(call.run)
                if run is None or call.born <= run.base:
                    is_done = True
                elif call.number > 0:
                    is_done = await self._see_to_effect(run, call, carrier)
                else:
                    is_done = await self._see_to_read(run, call, carrier)
            if is_done:
                await self._collect(call.run, carrier, how=relaying.FORGET)
            await asyncio.sleep(_LOOK_SECONDS)
        finally:
            self._looking.discard(call)

    async def _see_to_effect(self, run: Run, call: LooseCall, carrier: Carrier) -> bool:
        """Return whether its relay may hang up on it and forget it."""
        record = Record(await self._store.rows(run.id, [Kind.INTENT, Kind.UNSENT, Kind.OUTCOME], call.key))
        if record.whole(call.key) or await self._carrier(run.id, call.key, call.born) != carrier:
            return True
        if not await self._is_over(run.id, call.born):
            return False
        if record.intents.get(call.key) != call.born:
            return (await self._collect(run.id, carrier, how=relaying.PEEK)).state != relaying.AT_WORK
        if run.state == "finished" and call.key in record.parts:  # Python would have hung up as the script exited.
            return True
        return await self.effect(run.id, call.key, call.born) == relaying.LOST

    async def _see_to_read(self, run: Run, call: LooseCall, carrier: Carrier) -> bool:
        if not await self._is_over(run.id, call.born, is_fenced=bool(call.creditor)):
            return False
        found = await self._collect(run.id, carrier)
        if found.state not in (relaying.WHOLE, relaying.LOST):
            return False
        saved = Record(await self._store.rows(run.id, [Kind.RESULT], call.key)).parts.get(call.key, [])
        is_owed = saved and not saved[-1].last and tuple(saved) == found.parts[: len(saved)]
        if is_owed and found.state == relaying.WHOLE:
            await self._save(run.id, call.born, [part_row(it, False)._replace(kind=Kind.LEFT) for it in found.parts])
        if call.creditor and (stored_id := id_in(found.parts)):
            name = debt_name(call.run, call.born, call.key, stored_id)
            await self._pay(Debt(name, call.creditor, call.run, call.born, call.key, stored_id), carrier)
        return True

    async def _pay(self, debt: Debt, carrier: Carrier) -> None:
        """Have a stored answer deleted unless its script has used it. One that is refused stays in the ledger."""
        if not await self._debts.is_unused(debt):
            return
        self._debts.enter(debt, is_unwanted=True)
        answer = (await self._collect(debt.run, carrier, how=relaying.DELETE)).parts
        if answer and answer[0].head and (answer[0].head.status < 300 or answer[0].head.status == 404):
            self._debts.remove(debt, is_used=False)
