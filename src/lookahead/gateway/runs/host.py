"""The runs that this gateway owns: it claims them, keeps an attempt going for each, and hands them back."""

from __future__ import annotations

import asyncio
import itertools
import logging
import random
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Mapping, Sequence
from functools import partial
from typing import Any

from lookahead.calls.hub import Hub
from lookahead.core.job import Job, with_keys
from lookahead.core.nodes import BEAT_SECONDS, TRYOUT
from lookahead.gateway.members.fleet import WARM_SECONDS, Fleet, Runner
from lookahead.gateway.runs.admission import Admission
from lookahead.gateway.runs.attempt import HANDED_OVER, OUT_OF_BUDGET, TAKEOVER_SECONDS, Attempt, Cut
from lookahead.gateway.runs.outcomes import Outcomes
from lookahead.gateway.runs.strain import Strain
from lookahead.gateway.runs.tenancy import Tenancy
from lookahead.gateway.runs.tryouts import Tryout
from lookahead.gateway.runs.witness import Witness
from lookahead.store.base import Row
from lookahead.store.queue import Claim, Queue
from lookahead.store.record import Place, Record, timeline_row
from lookahead.store.turns import Line

log = logging.getLogger(__name__)

MAX_STRIKES = 6  # A lost runner is one strike, and a script killed by itself is two. Getting further clears them.
MAX_CRASHES = 100
ROOM_WAIT_SECONDS = 3.0  # Then the run is queued, in case another gateway can reach a runner.
RECONCILE_SECONDS = 5.0
STANDBY_AFTER_SECONDS = 3.0  # A shorter run is not worth warming another runner for.
_CLAIM_PAGE = 200
_LONG_QUEUE = 8  # For each gateway.
_HELD_BACK_SECONDS = 0.1  # Between looks at a queue whose runs the quotas cannot feed.
_NEWCOMER_SECONDS = 1.0  # Between runs that are claimed with no permit.
_CLAIM_DUTY = 0.25  # With a very long queue, looking at it takes at most this share of the time.
_SET_ASIDE = (
    "it was set aside, because {count} runners died while it was at the same point. The last time, {last}. "
    "If it uses up their memory, give it a --memory-limit"
)
_NO_ROOM = Cut("no runner has room", 0)


class _Owned:
    def __init__(self, claim: Claim) -> None:
        self.claim = claim
        self.attempt: Attempt | None = None
        self.runner: Runner | None = None  # Of its latest attempt that got one.
        self.served_until = time.monotonic()  # Its last script has had no answer from the store since.
        self.successor: Runner | None = None  # That on which a tryout has passed, until the next attempt is placed.
        self.lost_row: Row | None = None  # For the timeline, unless the script of its last attempt turns out to live.
        self.task: asyncio.Task[None]


class Host:
    def __init__(
        self,
        queue: Queue,
        hub: Hub,
        fleet: Fleet,
        admission: Admission,
        tenancy: Tenancy,
        quotas: dict[str, tuple[Any, ...]],
        outcomes: Outcomes,
        spawn: Callable[[Coroutine[Any, Any, None]], asyncio.Task[None]],
    ) -> None:
        """`spawn` starts work on one run, whose failure must not end the gateway."""
        hub.saver.on_unsavable = self._give_up_saving
        self._queue, self._hub, self._fleet, self._quotas = queue, hub, fleet, quotas
        self._outcomes, self._spawn = outcomes, spawn
        self._admission, self.tenancy = admission, tenancy
        self._claim_at = self._newcomer_at = 0.0
        self._moved = 0
        self.owned: dict[str, _Owned] = {}
        self._finishing: Counter[str] = Counter()  # Stopped attempts that may still save an outcome.
        self._lingering = 0  # Stopped attempts with any call in flight.
        self._arriving: Counter[str] = Counter()  # Submits that may turn out to be claims.
        self._unplaced = 0
        self.strain = Strain()
        self._queued, self._gateways = 0, 1
        self._advancing: list[tuple[Claim, asyncio.Future[bool]]] = []
        self._work = asyncio.Event()
        self._reconcile_at = 0.0
        self._claiming = asyncio.Lock()
        self.draining = False
        self.keys_of: Callable[[str], Awaitable[dict[str, str] | None]] | None = None  # A team's stored keys.
        self.recall: Callable[[str], Awaitable[None]] | None = None  # Updates the hub's history of a program.
        self.on_exit: Callable[[str], Coroutine[Any, Any, None]] | None = None  # Told of each run that finishes.
        self.counters: Counter[str] = Counter()
        self._running_seconds, self._counted_at = 0.0, time.monotonic()

    def running_seconds(self) -> float:
        """The time for which it has had runs, summed over them. This is called before their number changes."""
        before, self._counted_at = self._counted_at, time.monotonic()
        self._running_seconds += len(self.owned) * (self._counted_at - before)
        return self._running_seconds

    def counts(self) -> tuple[int, tuple[str, ...]]:
        return len(self.owned), tuple(self._finishing)

    def progress(self) -> tuple[int, int]:
        """Return how many runs are live, and how many results their scripts have got since this gateway started."""
        return len(self.owned), self._hub.counters["calls_needed"] + self._hub.counters["calls_early"]

    def programs(self) -> Counter[str]:
        """Return how many runs of each program are live."""
        return Counter(owned.claim.job.program for owned in self.owned.values())

    def save_wait(self) -> float:
        return self._hub.saver.oldest_wait()

    def backlog(self) -> tuple[float, bool]:
        return self._admission.backlog()

    def ration_guesses(self) -> None:
        """Let only as many runs guess as have a permit. The newest runs of the teams with the most go without."""
        allowed, runs = self.strain.permits.guessing(len(self.owned)), list(self.owned.values())
        if allowed < len(runs):
            by_team: defaultdict[str, Iterator[int]] = defaultdict(itertools.count)
            runs.sort(key=lambda owned: next(by_team[owned.claim.job.team]))
        for place, owned in enumerate(runs):
            if owned.attempt:
                owned.attempt.allow_guesses(place < allowed)

    def finishing(self, run: str) -> bool:
        return run in self._finishing

    def hear_queue(self, queued: int, gateways: int) -> None:
        self._queued, self._gateways = queued, max(1, gateways)
        self._work.set()

    @property
    def has_long_queue(self) -> bool:
        """Whether every gateway knows of runs to claim, so that one more is no news."""
        return self._queued > _LONG_QUEUE * self._gateways

    def expect_moved_runs(self, count: int) -> None:
        """Note that gateways with so many runs have just been lost or are leaving. Each beat says so anew."""
        self._moved = count

    def check_soon(self) -> None:
        """Some run may have been taken away."""
        self._reconcile_at = 0.0
        self._work.set()

    def with_imports(self, job: Job) -> Job:
        """The job with the libraries that earlier runs of its code have imported."""
        return job._replace(imports=tuple(sorted(self._admission.programs[job.program].imports)))

    async def submit(self, run: str, job: Job, env: Mapping[str, str], base: int | None = None) -> bool:
        job = self.with_imports(job)
        take = not self._queued and self._room(1) > 0 and self._admission.has_room(job.program, len(self._arriving))
        take = take and not self.tenancy.must_queue(job.team, self._unplaced + len(self._arriving))
        self._arriving[run] += 1
        try:
            new, claim = await self._queue.submit(run, job, env, take, base)
        finally:
            _count_down(self._arriving, run)
        if claim is not None:
            self._adopt(claim)
        elif new:
            self.hear_queue(self._queued + 1, self._gateways)
        self.counters["runs_submitted"] += new
        return new

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        while True:
            await self._work.wait()
            self._work.clear()
            await self._advance()
            if loop.time() >= self._reconcile_at:
                self._reconcile_at = loop.time() + RECONCILE_SECONDS
                await self._queue.sweep()
                await self.reconcile()
            if self._queued and loop.time() >= self._claim_at:
                permitted = self._room_to_claim()
                if (room := max(permitted, self._room_for_moved_runs())) > 0:
                    await self._claim(min(room, -(-self._queued // self._gateways)), permitted)
                elif loop.time() >= self._newcomer_at and self._has_time_for_newcomer:
                    await self._claim_newcomer()

    async def _claim(self, most: int, permitted: int) -> None:
        """Claim runs from the queue. Beyond the `permitted`, take only those that were going."""
        loop = asyncio.get_running_loop()
        began, looked, waiting = loop.time(), 0.0, 0

        def deal(lines: Sequence[Line], most: int) -> Counter[Line]:
            nonlocal looked, waiting
            open_lines = self.tenancy.open_lines(lines)
            moved = sum(line.returning for line in open_lines)
            most, self._moved = min(most, max(permitted, moved)), self._moved if moved else 0
            places = self.tenancy.places(open_lines, lambda enough: max(self.spare(enough), moved), self._gateways)
            dealt = self._admission.deal(open_lines, most, places)
            looked, waiting = loop.time() - began, sum(line.queued for line in lines)
            return dealt

        async with self._claiming:
            heard = self._queued
            claims = await self._queue.claim(most, deal)
            for claim in claims:
                self._adopt(claim)
        self._queued = max(0, waiting - len(claims), self._queued - heard)
        # A short wait lets the other gateways hear of the queue, and take their part.
        pause = 0.05 * (self._gateways - 1) * min(1, 4 / self._gateways) if claims else _HELD_BACK_SECONDS
        pause = min(1.0, max(pause, looked / _CLAIM_DUTY - looked)) if self._queued else 0.0
        self._claim_at = loop.time() + pause
        loop.call_later(pause + 0.002, self._work.set)  # Some loops round a timer down.

    @property
    def _has_time_for_newcomer(self) -> bool:
        is_waiting = not self.draining and self.strain.awaits_permits(len(self.owned))
        return is_waiting and self._fleet.room(self._unplaced + 1) > self._unplaced

    async def _claim_newcomer(self) -> None:
        """Claim one run of a line that has none going, with no permit, so that it does not wait behind a batch."""

        def deal(lines: Sequence[Line], most: int) -> Counter[Line]:
            lines = [it._replace(queued=0, returning=0) if it.running else it for it in self.tenancy.open_lines(lines)]
            return self._admission.deal(lines, most)

        loop = asyncio.get_running_loop()
        began = loop.time()
        async with self._claiming:
            for claim in await self._queue.claim(1, deal):
                self._adopt(claim)
        self._newcomer_at = began + max(_NEWCOMER_SECONDS, (loop.time() - began) / _CLAIM_DUTY)

    async def reconcile(self) -> None:
        """Let go of runs that the store says are not ours, and queue those whose claim we never heard back from."""
        async with self._claiming:
            before, arriving = dict(self.owned), set(self._arriving)
            stored = await self._queue.owned()
            for run, owned in before.items():
                if run not in stored and self.owned.get(run) is owned:
                    owned.task.cancel()
            known = before.keys() | self.owned.keys() | arriving | self._arriving.keys()
            if strays := [(run, epoch) for run, epoch in stored.items() if run not in known]:
                await self._queue.release(strays)

    async def claim(self, orphans: Sequence[str], shed: Sequence[str]) -> None:
        """Claim queued runs whose scripts are alive, and so need no room on a runner.

        `orphans` have lost their gateway, and need no permit. The others were `shed` for a gateway with time to spare.
        """
        if self._takes_moved_runs and (runs := [*orphans, *shed[: self.spare(len(shed))]]):
            async with self._claiming:
                for claim in await self._queue.claim_these(runs):
                    self._adopt(claim)

    def spare(self, enough: int) -> int:
        """For how many more runs this gateway has the time, counted no further than `enough`."""
        return 0 if self.draining else self.strain.room(len(self.owned), enough)

    async def drain(self, alone: Callable[[], bool]) -> None:
        """Return once every run is with another gateway or in the queue, and no call is in flight."""
        self.draining = True
        while self.owned or self._lingering or self._arriving or self._claiming.locked():
            for owned in list(self.owned.values()):
                if owned.attempt is not None:
                    owned.attempt.hand_over(alone())
            await asyncio.sleep(0.05)

    def _room(self, enough: int) -> int:
        promised = self._unplaced + len(self._arriving)
        enough = self.strain.room(len(self.owned) + len(self._arriving), enough)
        return 0 if self.draining else self._fleet.room(promised + enough) - promised

    def _room_to_claim(self) -> int:
        """Return how many runs to claim. A gateway that is too busy still takes one of a team that has few going."""
        part = -(-self._fleet.room(_CLAIM_PAGE * self._gateways) // self._gateways)  # The others see the same room.
        room = min(self._room(_CLAIM_PAGE), part)
        if room <= 0 and self.tenancy.is_shared and not self.draining:
            return self._fleet.room(self._unplaced + 1) - self._unplaced
        return room

    @property
    def _takes_moved_runs(self) -> bool:
        return not (self.draining or self.strain.is_slow)

    def _room_for_moved_runs(self) -> int:
        """Return how many runs of lost gateways to claim. They were let in once, so only the runners limit that."""
        if not (self._moved and self._takes_moved_runs):
            return 0
        return -(-(self._fleet.room(self._moved + self._unplaced) - self._unplaced) // self._gateways)

    def attempts(self) -> list[Attempt]:
        return [owned.attempt for owned in self.owned.values() if owned.attempt]

    def _adopt(self, claim: Claim) -> None:
        if stale := self.owned.get(claim.run):
            if stale.claim.epoch >= claim.epoch:
                return
            stale.task.cancel()
        self.running_seconds()
        self.counters["runs_taken"] += 1
        owned = self.owned[claim.run] = _Owned(claim)
        self._admission.expect(owned, self._admission.programs[claim.job.program], claim.job.team)
        owned.task = self._spawn(self._keep(owned))
        owned.task.add_done_callback(lambda _: self._disown(owned))

    def _disown(self, owned: _Owned) -> None:
        self._admission.forget(owned)
        if self.owned.get(owned.claim.run) is owned:
            self.running_seconds()
            del self.owned[owned.claim.run]

    def _give_up_saving(self, run: str, epoch: int, reason: str) -> Awaitable[None]:
        return self._queue.fail(run, epoch, f"the store refused part of its record ({reason}): see its gateway's log")

    async def _keep(self, owned: _Owned) -> None:
        run = owned.claim.run
        try:
            while await self._attempt(owned):
                advanced = asyncio.get_running_loop().create_future()
                self._advancing.append((owned.claim, advanced))
                self._work.set()
                if not await advanced:
                    return
                owned.claim = owned.claim._replace(epoch=owned.claim.epoch + 1)
                self.counters["runs_restarted"] += 1
        except Exception as error:
            log.exception("run %s cannot be hosted", run)
            reason = f"its gateway could not host it ({type(error).__name__}): see that gateway's log"
            await self._queue.fail(run, owned.claim.epoch, reason)

    async def _attempt(self, owned: _Owned) -> bool:
        """Whether to try again on this gateway."""
        run, epoch = owned.claim[:2]
        witness = Witness(self._admission.programs[owned.claim.job.program], owned.claim.crashes)
        attempt = owned.attempt = Attempt(self._hub, owned.claim, self._outcomes, witness)
        attempt.on_try_out(partial(self._try_out, owned, attempt))
        attempt.claims.draw_on(self.tenancy.accounts.till(owned.claim.job.team), owned.claim.job.script)
        scribe = attempt.scribe
        stops: list[asyncio.Future[Any]] = [scribe.ended, attempt.cut]
        starting = asyncio.create_task(self._start(owned, attempt))
        try:
            await asyncio.wait([*stops, starting], return_when=asyncio.FIRST_COMPLETED)
            if starting.done() and (refusal := starting.result()):
                await self._queue.fail(run, epoch, refusal)
                return False
            pause = STANDBY_AFTER_SECONDS
            while not (await asyncio.wait(stops, timeout=pause, return_when=asyncio.FIRST_COMPLETED))[0]:
                if owned.runner:
                    self._fleet.prepare_standby(owned.runner, owned.claim.job, attempt.env)
                pause = WARM_SECONDS / 2
            stopped = time.monotonic()
            if runner := owned.runner:
                owned.served_until = stopped - runner.silence * runner.channel.closed.done()
        finally:
            starting.cancel()
            attempt.stop()
            self._finishing[run] += 1
            self._lingering += 1
            self._spawn(self._finish(run, attempt))
        await scribe.flushed()
        if scribe.ended.done():
            if (ending := scribe.ended.result()) and not ending.park:
                witness.program.has_finished |= ending.code == 0
                self.counters["runs_errored" if ending.code else "runs_succeeded"] += 1
                if self.on_exit:
                    self._spawn(self.on_exit(run))
            return False
        cut = attempt.cut.result()
        if cut.final:
            await self._queue.fail(run, epoch, cut.reason)
            return False
        if cut in (_NO_ROOM, HANDED_OVER, OUT_OF_BUDGET) or self.draining:
            await self._queue.release([(run, epoch)])
            return False
        crashes = owned.claim.crashes._replace(suspicions=witness.suspicions)
        crashes = crashes._replace(
            strikes=crashes.strikes + cut.strikes, total=crashes.total + bool(cut.strikes), reason=cut.reason
        )
        if cut.strikes and (runner := owned.runner) and runner.channel.closed.done():
            died = stopped - max(0.0, runner.silence - BEAT_SECONDS)
            place, is_killer = Place(runner.name, runner.boot, *runner.home, ()), False
            if not runner.silent or self._fleet.is_dead(place):  # Otherwise it may be only paused or cut off.
                crashes, is_killer = witness.after_death(crashes, died, runner.suspects)
            if is_killer and not await self._fleet.await_return(place, TAKEOVER_SECONDS):
                log.warning("run %s is set aside: %s", run, cut.reason)
                await self._queue.fail(run, epoch, _SET_ASIDE.format(count=crashes.suspicions, last=cut.reason))
                return False
        log.info("run %s starts again: %s", run, cut.reason)
        owned.lost_row = timeline_row(epoch, -1, attempt.lost_spans) if attempt.lost_spans else None
        owned.claim = owned.claim._replace(crashes=crashes)
        return True

    async def _start(self, owned: _Owned, attempt: Attempt) -> str | None:
        """Returns the reason if the run has to fail."""
        claim = owned.claim
        if claim.env is None:
            return "its environment was encrypted under another secret: restore the cluster's secret, and resume it"
        self._unplaced += 1
        try:
            if self.keys_of and claim.job.team:
                if (keys := await self.keys_of(claim.job.team)) is None:
                    return "a key of its team was encrypted under another secret: store that again, and resume it"
                attempt.env = with_keys(attempt.env, keys)
            if self.recall:
                await self.recall(claim.job.program)
            is_fresh = claim.epoch == claim.base + 1 and not claim.job.is_retry
            record = Record() if is_fresh else await attempt.read_record()
            attempt.witness.resume_from(record.trail)
            await attempt.claims.take_seats(is_new=not record.trail)
            if alive_on := await attempt.adopt(self._fleet, record, time.monotonic() - owned.served_until):
                owned.runner = alive_on
                self._admission.started(owned, attempt.witness.quotas)
                return None
            if owned.lost_row:
                attempt.scribe.add(owned.lost_row)
            crashes = claim.crashes
            if (progress := attempt.witness.progress + len(record.output[1])) != crashes.progress:
                crashes = crashes._replace(strikes=0, progress=progress)
            owned.claim = claim._replace(crashes=crashes)
            if crashes.strikes >= MAX_STRIKES or crashes.total >= MAX_CRASHES:
                return f"it could not be run to its end in {crashes.total} tries. The last time, {crashes.reason}"
            if crashes.strikes > 1:
                # Runs that died together come back apart, so one that kills its runner takes the others only once.
                await asyncio.sleep(random.uniform(0.25, 0.5) * 2 ** (crashes.strikes - 1))
            calls = () if is_fresh else await attempt.read_calls()
            # The runs of a lost runner would otherwise take all the places that are kept free for other teams.
            must_queue = owned.runner is not None and self.tenancy.must_queue(claim.job.team)
            runner = None if must_queue else await self._find_runner(owned)
        finally:
            self._unplaced -= 1
        if runner is None:
            attempt.stop(_NO_ROOM)
        elif not attempt.is_stopped:
            owned.runner = runner
            runner.note_warm(claim.job.program)
            self._admission.started(owned, attempt.witness.quotas)
            is_alone = all(born in record.gone or self._fleet.is_dead(place) for born, place in record.places.items())
            attempt.start(runner, record, calls, self._quotas, is_alone)
        return None

    async def _try_out(self, owned: _Owned, attempt: Attempt) -> bool | None:
        """Return whether a live run can be resumed on another runner, or None if none can tell just now."""
        run, job = owned.claim.run, owned.claim.job
        await attempt.scribe.flushed()
        record, calls = await attempt.read_record(), await attempt.read_calls()
        avoid, cores = owned.runner.name if owned.runner else None, attempt.witness.program.cores
        runner = self._fleet.choose(avoid, cores, job.program, 0, job.team)
        if runner is None or run in runner.guests:
            return None
        tryout = Tryout(runner, run)
        runner.note_warm(job.program)
        attempt.assign(runner, TRYOUT, record, calls, self._quotas)
        if verdict := await tryout.judge():
            log.info("run %s can move from %s to %s", run, avoid, runner.name)
            owned.successor = runner
        elif verdict is False:
            log.info("run %s stays on %s: %s", run, avoid, tryout.obstacle)
        return verdict

    async def _find_runner(self, owned: _Owned) -> Runner | None:
        successor, owned.successor = owned.successor, None
        if successor and not (successor.draining or successor.silent or successor.channel.closed.done()):
            return successor
        claim, avoid = owned.claim, owned.runner.name if owned.runner else None
        cores = self._admission.programs[claim.job.program].cores
        resumed = claim.job.program * (claim.epoch > claim.base + 1)
        for _ in range(round(ROOM_WAIT_SECONDS / 0.25)):
            terms = claim.crashes.suspicions, claim.job.team, self.tenancy.is_overtaking(claim.job.team)
            if runner := self._fleet.choose(avoid, cores, resumed, *terms):
                return runner
            await asyncio.sleep(0.25)
        return None

    async def _finish(self, run: str, attempt: Attempt) -> None:
        try:
            await attempt.scribe.flushed()
        finally:
            _count_down(self._finishing, run)
            self._lingering -= 1
        if self._queued:
            self._work.set()

    async def _advance(self) -> None:
        waiting, self._advancing = self._advancing, []
        if waiting:
            advanced = await self._queue.advance([claim for claim, _ in waiting])
            for claim, future in waiting:
                if not future.done():
                    future.set_result(claim.run in advanced)


def _count_down(counts: Counter[str], run: str) -> None:
    counts[run] -= 1
    if not counts[run]:
        del counts[run]
