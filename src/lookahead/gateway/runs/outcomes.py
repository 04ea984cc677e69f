"""Side effects whose sender was cut off: how long to hope for the outcome, and when an operator may give one."""

from __future__ import annotations

import asyncio
import logging
import math
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, NoReturn

from lookahead.calls.saver import Saver
from lookahead.core import relaying
from lookahead.core.api import Conflict
from lookahead.core.handover import Gone
from lookahead.core.identity import may_be_early
from lookahead.core.nodes import Outcome, OutcomeKept, receipt_for
from lookahead.core.parking import LOST_RECORD, UNKNOWN_OUTCOME
from lookahead.gateway.members.actors import Actors
from lookahead.gateway.members.fleet import Fleet, Runner
from lookahead.gateway.members.relays import Relays
from lookahead.gateway.runs.salvage import HOPEFUL, PATIENCE_SECONDS, Salvage
from lookahead.store.base import UNFENCED, Batch, Kind, Row, Run
from lookahead.store.debts import StoreDebts
from lookahead.store.postgres import PostgresStore
from lookahead.store.queue import Queue
from lookahead.store.record import Place, Record, part_row

log = logging.getLogger(__name__)

_NEWS_SECONDS = 3.0  # For word to come that some node is still at work.
_POLL_SECONDS = 0.25
_UNPARK_SECONDS = 2.0
_FENCE_SECONDS = 4.0  # For a runner that is well to end a parked run's script, and say so.
_BACK = (
    "{} has only just come back, and may have carried out that call since the run parked. "
    "Find out again whether the call took effect, and settle then"
)


def _may_carry_out(run: Run, record: Record) -> set[int]:
    """Return the scripts that could have given the run's call an effect since it parked.

    A call that may start early has none. Only a restore parks a run unasked: any other park is the answer to the latest
    script, which does not make that call afterwards.
    """
    park = run.ending.park if run.ending else None
    if park is None or (park.key or "").startswith(LOST_RECORD):
        return set(record.places)
    return set() if park.key and may_be_early(park.key) else record.places.keys() - {max(record.places, default=0)}


def _is_warned(run: Run, rows: Sequence[Row]) -> bool:
    return any(row[:3] == (Kind.WARNED, "", run.epoch) for row in rows)


def _outlived_park_unannounced(run: Run, record: Record, rows: Sequence[Row]) -> Place | None:
    """Where an earlier attempt's script ended after the run had parked, unless the operator has been warned.

    The operator may have looked for the call's effect just before that script made it.
    """
    if run.ended is None or _is_warned(run, rows):
        return None
    late = {row.number for row in rows if row.kind == Kind.GONE and row.data and float(row.data) > run.ended}
    return next((place for born, place in record.places.items() if born in late and born < max(record.places)), None)


def _is_resolved(record: Record, key: str) -> bool:
    """Tell whether a script would get past this side effect. At a refusal that blames guesses it would park again."""
    if (parts := record.whole(key)) is None:
        return key not in record.intents
    return parts[-1].failure is None and not parts[0].blames_guesses


class Outcomes:
    def __init__(
        self,
        store: PostgresStore,
        queue: Queue,
        saver: Saver,
        fleet: Fleet,
        relays: Relays,
        debts: StoreDebts,
        spawn: Callable[[Coroutine[Any, Any, None]], object],
    ) -> None:
        self._store, self._queue, self._saver, self._fleet = store, queue, saver, fleet
        self._relays = relays
        self.salvage = Salvage(store, relays, debts, self._save_rows, fleet.is_dead, spawn)
        self.actors = Actors(store, fleet, self.salvage.sender)
        self._saving: set[OutcomeKept] = set()

    async def wait(self, run: str, key: str, epoch: int) -> bool:
        """Return when the store says what became of this intent, or when nobody is left who could say.

        The answer is whether its relay, which is only silent, could still send it.
        """
        places = Record(await self._store.rows(run, [Kind.PLACE])).places
        place = places.get(max((born for born in places if born <= epoch), default=0))
        # Time is counted in answers from the store, so none passes while it is stalled.
        waited = hopeless = 0.0
        while True:
            state = await self.salvage.effect(run, key, epoch)
            record = await self._read(run, key)
            if record.whole(key) or key not in record.intents:
                return False
            if hopeless >= _NEWS_SECONDS:
                if is_silent := state in (relaying.SILENT, relaying.GIVEN_UP):
                    await self._save_rows(run, epoch, [Row(Kind.WARNED, key, epoch, b"")])
                return is_silent
            is_at_work = state in HOPEFUL or any(run in runner.finishing for runner in self._fleet.runners)
            hope = is_at_work or (waited < PATIENCE_SECONDS and self._runner_is_silent(place))
            hopeless = 0.0 if hope else hopeless + _POLL_SECONDS
            waited += _POLL_SECONDS
            await asyncio.sleep(_POLL_SECONDS)

    async def _save_rows(self, run: str, born: int, rows: list[Row]) -> None:
        draft, saved = self._saver.draft(run, -born), asyncio.Event()
        draft.rows += rows
        draft.size += sum(len(row.data) for row in rows)
        draft.waiters.append(lambda _: saved.set())
        await saved.wait()

    async def await_alone(self, run: str) -> bool:
        """Whether all of a run's scripts but the latest have ended, or do so in good time."""
        for _ in range(1 + round(PATIENCE_SECONDS / _POLL_SECONDS)):
            record = Record(await self._store.rows(run, [Kind.PLACE, Kind.GONE]))
            record.gone.add(max(record.places, default=0))
            if not self.actors.runners(run, record):
                return True
            await asyncio.sleep(_POLL_SECONDS)
        return False

    def save(self, runner: Runner, news: Outcome | Gone) -> None:
        which = receipt_for(news)
        if which in self._saving:
            return
        self._saving.add(which)
        draft = self._saver.draft(news.run, -abs(which.epoch))
        if isinstance(news, Outcome):
            rows = [part_row(part, True) for part in news.parts]
        else:
            rows = [Row(Kind.GONE, which.key, which.epoch, str(time.time()).encode())]
        draft.rows += rows
        draft.size += sum(len(row.data) for row in rows)
        draft.waiters += [lambda _: self._saving.discard(which), lambda _: runner.channel.send(which)]

    async def fence(self, run: Run, force: bool) -> None:
        """Raise `Conflict` unless nothing can still carry out the call that the run is parked on.

        A node that is only paused or cut off would go on with it, whatever an operator has said meanwhile.
        """
        key = run.ending.park.key if run.ending and run.ending.park else None
        away: dict[int, Place] = {}  # Its scripts that may be alive, on runners that have been silent during this wait.
        was_sender_away = False  # Its relay could still send the call when the operator may have looked.
        for _ in range(round(_FENCE_SECONDS / _POLL_SECONDS)):
            rows = await self._store.rows(run.id, [Kind.PLACE, Kind.GONE, Kind.INTENT, Kind.UNSENT, Kind.WARNED])
            record = Record(rows)
            unheard = record.places.keys() - record.gone
            alive = self.actors.runners(run.id, record)
            heard = {runner.boot for runner in self._fleet.runners if not runner.silent}
            woken = (place for born, place in away.items() if place.boot in heard or born in record.gone)
            back = next((place for place in woken if not self._fleet.is_dead(place)), None)
            if key in record.intents and not (back or force):
                back = _outlived_park_unannounced(run, record, rows)
            if back:
                await self._refuse(run, _BACK.format(back.runner))
            suspects = unheard & _may_carry_out(run, record)
            away |= {born: record.places[born] for born in suspects if record.places[born].boot not in heard}
            if key is not None and key in record.intents:
                born = record.intents[key]
                was_silent_at_park = (Kind.WARNED, key, born) in (row[:3] for row in rows)
                was_sender_away |= was_silent_at_park and not _is_warned(run, rows)
                if sender := await self.actors.sender(run.id, key, born):
                    alive.append(sender)
                    was_sender_away |= was_silent_at_park or not self._relays.hears(sender)
            if force and alive:
                await self.actors.give_up_senders(run.id)
            elif not (force or alive) and await self._has_turned_up(run):
                raise Conflict(f"run {run.id} was not settled: that call's outcome has turned up, and the run goes on")
            elif not (force or alive) and was_sender_away and key in record.intents:
                relay = await self.salvage.live_sender(run.id, key, record.intents[key])
                if relay:
                    await self._refuse(run, _BACK.format(relay))
            if force or not alive:
                await self._store.write(
                    [Batch(run.id, -run.epoch, [Row(Kind.GONE, "", born, b"") for born in unheard])]
                )
                return
            await asyncio.sleep(_POLL_SECONDS)
        await self._refuse(
            run,
            f"{' and '.join(sorted(set(alive)))} may be only paused, cut off or slow, and could still carry out that "
            "call. Bring the node back or restart it, find out again whether the call took effect, and settle then. "
            "If its machine is gone for good, add --force",
        )

    async def _has_turned_up(self, run: Run) -> bool:
        """Tell whether `unpark` is about to resume a run. Its relay may have woken since the operator looked."""
        park = run.ending.park if run.ending else None
        if not (park and park.key and park.reason.startswith(UNKNOWN_OUTCOME)):
            return False
        record = await self._read(run.id, park.key)
        if not (record.whole(park.key) and _is_resolved(record, park.key)):
            return False
        return any(doubt[0] == run.id for doubt in await self._queue.doubts())

    async def _refuse(self, run: Run, why: str) -> NoReturn:
        """Refuse a settlement, and remember that the operator has been told to look at the call again."""
        await self._store.write([Batch(run.id, -run.epoch, [Row(Kind.WARNED, "", run.epoch, b"")])])
        raise Conflict(f"run {run.id} cannot be settled yet: {why}")

    async def unpark(self) -> None:
        while True:
            await asyncio.sleep(_UNPARK_SECONDS)
            for run, epoch, key, rows in await self._queue.doubts():
                try:
                    record = await self._read(run, key)
                except Exception:
                    log.exception("run %s stays parked, since its record cannot be read", run)
                    await self._queue.judge_doubt(run, epoch, rows, False)
                    continue
                if resolved := _is_resolved(record, key):
                    log.info("run %s goes on: the outcome of %s has turned up", run, key)
                await self._queue.judge_doubt(run, epoch, rows, resolved)

    async def _read(self, run: str, key: str) -> Record:
        return Record(await self._store.rows(run, [Kind.INTENT, *UNFENCED], key))

    def _runner_is_silent(self, place: Place | None) -> bool:
        if place is None or self._fleet.is_dead(place):
            return False
        if self._fleet.vanished.get(place.runner, -math.inf) > asyncio.get_running_loop().time() - PATIENCE_SECONDS:
            return True
        return any(runner.silent and runner.boot == place.boot for runner in self._fleet.runners)
