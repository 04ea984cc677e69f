"""Whether anything may still act for a run that has stopped. `settle`, `retry`, `cancel`, `delete` and `prune` ask.

A script may act until its runner says that it has ended, or that runner is known to be dead. A relay may act until
the side effect that it was sending has an outcome, or it is known to be dead. No run is retried while either may, so
the answer for a retry holds for the runs before it too.
"""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from lookahead.core.api import Conflict
from lookahead.core.nodes import Inquire
from lookahead.gateway.members.fleet import Fleet
from lookahead.store.base import Batch, Kind, Row
from lookahead.store.postgres import PostgresStore
from lookahead.store.record import Record

_PATIENCE_SECONDS = 60.0  # For a node that is heard from to finish.
_SILENT_SECONDS, _POLL_SECONDS = 5.0, 0.1
_REMEDY = "Bring that node back or restart it, or if its machine is gone for good, use `lookahead cancel --force`"


class Actors:
    def __init__(
        self, store: PostgresStore, fleet: Fleet, sender: Callable[[str, str, int], Awaitable[str | None]]
    ) -> None:
        """`sender` gives the relay that may still send a side effect, from its run, key and intent's epoch."""
        self._store, self._fleet, self.sender = store, fleet, sender

    def runners(self, run: str, record: Record) -> list[str]:
        """The runners on which a script of this run may be alive. Each is asked, if it can be."""
        alive = []
        for born in record.places.keys() - record.gone:
            if not self._fleet.is_dead(place := record.places[born]):
                alive.append(place.runner)
                if runner := self._fleet.runner_at(place):
                    runner.entrust(run, born)
                    runner.channel.send(Inquire(run, born))
        return alive

    async def lingering(self, runs: Sequence[str]) -> dict[str, list[str]]:
        """Give the scripts of stopped runs time to end. Returns the runners of those that may not have, by run."""
        waited = in_vain = 0.0
        while True:
            records = {run: Record(rows) for run, rows in (await self._store.unheard(runs)).items()}
            alive = {run: on for run, record in records.items() if (on := self.runners(run, record))}
            runs = list(alive)
            reached = (self._fleet.runner_at(place) for run in runs for place in records[run].places.values())
            in_vain = 0.0 if any(runner and not runner.silent for runner in reached) else in_vain + _POLL_SECONDS
            if not alive or in_vain > _SILENT_SECONDS or (waited := waited + _POLL_SECONDS) > _PATIENCE_SECONDS:
                return alive
            await asyncio.sleep(_POLL_SECONDS)

    async def require_none(self, run: str, verb: str) -> None:
        """Raise `Conflict` unless no script or sender of a stopped run can act any more."""
        nodes = (await self.lingering([run])).get(run, [])
        for _ in range(0 if nodes else round(_SILENT_SECONDS / _POLL_SECONDS)):
            intents = await self._store.open_intents(run)
            if not (nodes := [name for key, born in intents if (name := await self.sender(run, key, born))]):
                return
            await asyncio.sleep(_POLL_SECONDS)
        raise Conflict(
            f"run {run} cannot be {verb} yet: {nodes[0]} has not said that its work for that run is over, so a call "
            f"may be in flight. Try again later. {_REMEDY}"
        )

    async def give_up_senders(self, run: str) -> None:
        """Save an operator's word that any silent relay which has a side effect of this run is gone for good."""
        for key, born in await self._store.open_intents(run):
            if await self.sender(run, key, born):
                await self._store.write([Batch(run, -born, [Row(Kind.GONE, key, born, b"")])])

    async def confirm_cancelled(self, runs: Sequence[str], force: bool) -> None:
        """Return once no script of these runs can act. With `force`, the operator vouches for those not heard of."""
        alive = await self.lingering(runs)
        if force:
            for run, places in (await self._store.unheard(list(alive)) if alive else {}).items():
                gone = [Row(Kind.GONE, "", place.number, b"") for place in places]
                await self._store.write([Batch(run, -max(place.number for place in places), gone)])
            for run in runs:
                await self.give_up_senders(run)
        if force or not alive:
            return
        run, (runner, *_) = next(iter(alive.items()))
        which = f"run {run} is cancelled, but its script"
        if len(alive) > 1:
            which = f"the runs are cancelled, but the scripts of {len(alive):,}, such as {run},"
        raise Conflict(
            f"{which} may still act: {runner} has not said that it has ended. It ends when that runner is heard from, "
            f"and any side effect that it is sending is over. Cancel it again to check. {_REMEDY}"
        )
