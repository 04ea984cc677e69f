"""One attempt at a run, as its gateway sees it: the far end of the line to a script's session on a runner.

The script is either started for this attempt, or adopted alive from an earlier one, as `core.handover` describes.
Whatever its runner says is checked first, and a bad message ends this attempt only.
"""

from __future__ import annotations

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import partial
from hashlib import sha256
from typing import Any, NamedTuple

from lookahead.calls.counterpart import Counterpart
from lookahead.calls.hub import Hub
from lookahead.calls.line import Leg, Line, Question
from lookahead.calls.safe_places import ProgramPlaces
from lookahead.calls.saving import TO_REPLAY, plain
from lookahead.core.forms import is_well_formed
from lookahead.core.handover import LAST_SECONDS, Adopt, NoScript, Rejoined, Release, seal_of
from lookahead.core.learning import Lesson
from lookahead.core.nodes import (
    Assign,
    AwaitAlone,
    AwaitOutcome,
    AwaitStream,
    Cleared,
    Depart,
    Doing,
    DropStream,
    Envelope,
    Quit,
    Ration,
    Resting,
    Revoke,
    Saved,
    SavedRows,
    ShowFlights,
    TryOut,
    Usage,
    Why,
)
from lookahead.core.relaying import Trace
from lookahead.core.waiting import wait_for
from lookahead.gateway.members.fleet import Fleet, Runner
from lookahead.gateway.runs.outcomes import Outcomes
from lookahead.gateway.runs.witness import Witness
from lookahead.quota.fairness import Owner
from lookahead.store.base import Kind, Row
from lookahead.store.queue import Claim
from lookahead.store.record import Place, Record, Span, place_row

log = logging.getLogger(__name__)

NEWS_SECONDS = 1.5  # For so long after it is told to stop, the other gateways may be stopping too without its knowing.
TAKEOVER_SECONDS = 2.5  # Longer than a script trusts, from the store's last answer, that it may change shared files.
_ROWS_BYTES = 4 << 20  # In one message, unless one row is larger.
_SHOW_SECONDS = 2.0


class Cut(NamedTuple):
    """Why an attempt stopped before its script ended."""

    reason: str
    strikes: int  # How much this counts towards giving up on the run.
    final: bool = False  # Give up at once.


HANDED_OVER = Cut("its gateway has handed it over", 0)
OUT_OF_BUDGET = Cut("its team has spent its budget", 0)
_CUTS = {
    Why.HANDED_OVER: HANDED_OVER,
    Why.OUT_OF_BUDGET: OUT_OF_BUDGET,
    Why.STREAM_CUT: Cut("a streamed answer was cut off, by the loss of a node or beside early calls", 0),
    Why.EVICTED: Cut("its runner is slow, or has been told to stop", 0),
}


def _in_messages(rows: Sequence[Row]) -> Iterator[SavedRows]:
    start = size = 0
    for end, row in enumerate(rows, 1):
        size += len(row.data) + len(row.key)
        if size >= _ROWS_BYTES or end == len(rows):
            yield SavedRows(plain(rows[start:end]))
            start, size = end, 0


class Attempt:
    def __init__(self, hub: Hub, claim: Claim, outcomes: Outcomes, witness: Witness) -> None:
        self._hub, self._claim, self._outcomes, self.witness = hub, claim, outcomes, witness
        run, epoch, job = claim.run, claim.epoch, claim.job
        self._began = time.monotonic()
        self._runner: Runner | None = None
        self._adopting: asyncio.Future[bool] | None = None
        self._leaving_since: float | None = None
        self._is_told_to_leave = self.is_stopped = False
        self._may_guess = True
        self._opened = hub.opened if job.team else None
        self._places: ProgramPlaces | None = None
        self.lost_spans: list[Span] = []  # Of the tries that its runner was sending when that was lost.
        self.env = claim.env or {}  # The host adds its team's keys, which are never stored with the run.
        self.cut: asyncio.Future[Cut] = asyncio.get_running_loop().create_future()
        self.line = line = Line()
        self.counterpart = Counterpart(hub, line, run, epoch, Owner(job.submitter, job.program, job.priority, job.team))
        self.scribe, self.claims = self.counterpart.scribe, self.counterpart.claims
        self.scribe.on_fenced = self.stop
        line.on_fault = self._fail
        line.on(Rejoined, lambda _: self._end_adoption(True))
        line.on(NoScript, lambda _: self._end_adoption(False))
        line.on(Doing, witness.hear)
        line.on(Resting, lambda _: witness.hear_rest())
        line.on(Usage, self._learn)
        line.on(Lesson, self._take_lesson)
        line.on(Quit, lambda quit: self.stop(_CUTS[quit.why]))
        line.answer(AwaitOutcome, lambda asked: outcomes.wait(run, asked.key, asked.epoch))
        line.answer(Trace, lambda trace: outcomes.salvage.trace(run, trace))
        line.answer(AwaitAlone, self._await_alone)
        line.answer(AwaitStream, lambda asked: outcomes.salvage.sequel(run, asked))
        line.on(DropStream, lambda drop: outcomes.salvage.drop(run, drop.key))

    def on_try_out(self, try_out: Callable[[], Awaitable[bool | None]]) -> None:
        """Say how to find out whether the run could be resumed on another runner."""
        self.line.answer(TryOut, lambda _: try_out())

    @property
    def is_suspect(self) -> bool:
        return self.witness.suspicions > 0

    @property
    def is_placed(self) -> bool:
        return self._runner is not None and self._adopting is None

    # Finding a script, or starting one.

    async def read_record(self) -> Record:
        """Return the run's record without its calls, which only a session opens."""
        return Record(await self.scribe.read(Kind.TRAIL, Kind.OUTPUT, Kind.LOOSE, Kind.PLACE, Kind.GONE))

    async def read_calls(self) -> Sequence[Row]:
        return await self.scribe.read(*TO_REPLAY)

    def start(
        self, runner: Runner, record: Record, calls: Sequence[Row], quotas: dict[str, tuple[Any, ...]], is_alone: bool
    ) -> None:
        run, epoch = self._claim[:2]
        self.scribe.born = epoch
        self.scribe.add(place_row(epoch, Place(runner.name, runner.boot, *runner.home, ())))
        self._hub.counters["scripts_restarted"] += bool(record.places)
        if record.places:
            self.claims.on_first_grant = partial(self._log_restart, time.monotonic())
        self._join(runner)
        runner.entrust(run, epoch)
        self.assign(runner, epoch, record, calls, quotas, is_alone)
        self._brief()

    def _log_restart(self, placed_at: float, slot_wait: float) -> None:
        seconds = placed_at - self._began, max(0.0, time.monotonic() - slot_wait - placed_at), slot_wait
        log.info("run %s goes on: %.2f s for a runner, %.2f s to replay, %.2f s for a slot", self._claim.run, *seconds)

    def assign(
        self,
        runner: Runner,
        epoch: int,
        record: Record,
        calls: Sequence[Row],
        quotas: dict[str, tuple[Any, ...]],
        is_alone: bool = False,
    ) -> None:
        """Have a runner start the script from this record."""
        run, job = self._claim.run, self._claim.job
        written = tuple((len(stream), sha256(stream).hexdigest()) for stream in (record.output[1], record.output[2]))
        runner.allow_folder(job.bundle)
        is_local = runner.local and self._opened is None
        assign = Assign(run, epoch, job, self.env, quotas, tuple(record.trail), written, is_local)
        for stream, data in record.output.items():
            if data:
                runner.channel.send(Saved(stream, bytes(data), tuple(record.loose)))
        for rows in _in_messages(calls):
            runner.channel.send(rows)
        if (lead := self._hub.store_lead) is not None:
            assign = assign._replace(store_time=time.monotonic() + lead)
        assign, cores = assign._replace(opened=self._opened), self.witness.program.cores
        assign = assign._replace(known=self._hub.history.known(job.program))
        runner.channel.send(assign._replace(suspect=self.is_suspect, cores=cores, is_alone=is_alone))

    async def adopt(self, fleet: Fleet, record: Record, silence: float = 0.0) -> Runner | None:
        """Take over the run's last script if it is alive, and return its runner. Otherwise one has to be started.

        `silence` is for how long that script is known to have had no answer from the store.
        """
        born = max(record.places, default=0)
        if not born or born in record.gone:
            return None
        place, until = record.places[born], time.monotonic() + TAKEOVER_SECONDS - silence
        runner = await fleet.find(place.runner, place.boot)
        if runner is None and await fleet.await_return(place, until - time.monotonic()):  # Only its connection broke.
            runner = fleet.runner_at(place)
        if runner is None and not fleet.hears_any():
            self.stop(HANDED_OVER)  # The first runner to call is unlikely to be that one.
        if runner is None or self.is_stopped:
            return None
        run, epoch = self._claim[:2]
        self.scribe.born, self._adopting = born, asyncio.get_running_loop().create_future()
        self._join(runner)
        written = len(record.output[1]), len(record.output[2])
        runner.channel.send(Adopt(run, epoch, born, len(record.trail), seal_of(record.trail), written))
        return runner if await self._adopting else None

    def _end_adoption(self, has_script: bool) -> None:
        adopting, self._adopting = self._adopting, None
        if adopting is None or adopting.done():
            return
        adopting.set_result(has_script)
        if has_script:
            self._hub.counters["scripts_adopted"] += 1
            self._brief()
        else:
            self._part()

    def _brief(self) -> None:
        """Tell the session what this gateway knows of its program, now and whenever that changes."""
        self.claims.open()
        self._places = self._hub.history.places(self._claim.job, self._claim.env or {})
        self._places.watch(self.line.tell)
        if not self._may_guess:
            self.line.tell(Ration(False))

    # From the runner.

    def hear(self, epoch: int, message: Any) -> None:
        """A fault in one attempt must not close the connection that the runner's others share."""
        if epoch != self._claim.epoch:
            return
        try:
            if not (is_well_formed(message) and (type(message) is not Question or is_well_formed(message.message))):
                raise ValueError(f"a runner has sent a malformed {type(message).__name__}")
            self.line.hear(message, is_late=self.is_stopped)
            if self.witness.is_cleared():
                self.line.tell(Cleared())
        except Exception as error:
            self._fail(error)

    def _fail(self, error: BaseException) -> None:
        log.error("attempt %s at run %r failed", self._claim.epoch, self._claim.run, exc_info=error)
        self.stop(Cut(f"its gateway failed with {type(error).__name__}: see its log", 2))

    def _take_lesson(self, lesson: Lesson) -> None:
        self._hub.history.teach(self._claim.job.program, lesson)
        if lesson.gain is not None and math.isfinite(lesson.gain):
            self.witness.program.note_gain(lesson.gain)

    def _learn(self, usage: Usage) -> None:
        self.witness.program.learn(usage)
        self._hub.history.teach(self._claim.job.program, Lesson(branches=usage.branches, was_chain=usage.was_chain))
        if self._places:
            self._places.note_unsafe(usage.unsafe_places)
            self._places.note_safe(usage.safe_places)

    async def _await_alone(self, _: AwaitAlone) -> bool:
        await self.scribe.flushed()  # Until its place is saved, the script before this one would pass for the latest.
        return await self._outcomes.await_alone(self._claim.run)

    def mute(self, silent: bool) -> None:
        self.claims.mute(silent)

    def lose(self, epoch: int | None, reason: str, blame: bool, final: bool = False) -> None:
        """The runner says that this attempt is over, or with no epoch, the runner is gone."""
        if epoch is None:
            self.lost_spans = self.lost_spans or self.claims.spans_if_lost(time.time())
            self.stop(Cut(reason, 1))
        elif epoch == self._claim.epoch:
            self.stop(Cut(reason, 2 if blame else 0, final))

    # To the runner.

    def allow_guesses(self, is_allowed: bool) -> None:
        if is_allowed != self._may_guess:
            self._may_guess = is_allowed
            self.line.tell(Ration(is_allowed))

    async def flights(self) -> list[Span]:
        """Return the spans of the calls in flight, or none if the runner does not say in good time."""
        try:
            spans = await wait_for(self.line.ask(ShowFlights()), _SHOW_SECONDS) if self.is_placed else ()
            return [span for span in spans if type(span) is Span and is_well_formed(span)]
        except (TimeoutError, TypeError):
            return []

    def evict(self) -> None:
        """Let the script start again on another runner, just before its next request or command."""
        if self.is_placed:  # Otherwise this is the old runner's wish, which must not follow the script to its next.
            self.line.tell(Depart(Why.EVICTED))

    def stand_down(self) -> None:
        """End a script that waits for its team's budget, unless it has a call in flight or its resume could park."""
        if self.is_placed:
            self.line.tell(Depart(Why.OUT_OF_BUDGET))

    def hand_over(self, alone: bool, must: bool = True) -> None:
        """Let go of the run. Call this again and again. If it `must` go, this gateway is stopping.

        A script that moves is never harmed. If the gateway is `alone`, the script may die before another takes it, so
        its runner first brings it to a safe point.
        """
        self._leaving_since = self._leaving_since or time.monotonic()
        waited = time.monotonic() - self._leaving_since
        if not (self.is_placed and must) or waited > (LAST_SECONDS if alone else NEWS_SECONDS):
            self.stop(HANDED_OVER)
        elif alone and not self._is_told_to_leave:
            self._is_told_to_leave = True
            self.line.tell(Depart(Why.HANDED_OVER))

    def stop(self, cut: Cut | None = None) -> None:
        """Hear no more. The script is ended if the run has, or is to start again. Otherwise it is left alive."""
        self.is_stopped, heard_on = True, self._runner
        if runner := self._part():
            has_ended = self.scribe.ended.done() and self.scribe.ended.result()
            is_leaving = not has_ended and (cut is HANDED_OVER or cut is None)
            runner.channel.send((Release if is_leaving else Revoke)(self._claim.run, self._claim.epoch))
        self.counterpart.detach()
        if heard_on and len(self.claims):  # Its runner has yet to say when these slots are free.
            heard_on.leavers[name := self._claim[:2]] = self
            self.claims.on_empty = partial(heard_on.leavers.__delitem__, name)
        if cut is not None and not self.cut.done():
            self.cut.set_result(cut)

    def _join(self, runner: Runner) -> None:
        run, epoch = self._claim[:2]
        self._runner, runner.guests[run] = runner, self
        link = runner.courier.link if runner.courier else ""
        self.line.leg = Leg(lambda message: runner.channel.send(Envelope(run, epoch, message)), epoch, link)
        self.mute(runner.silent)

    def _part(self) -> Runner | None:
        """Return the runner, if this was still its attempt at the run."""
        runner, self._runner = self._runner, None
        self.line.lose()
        if self._places:
            self._places.unwatch()
        if runner is None or runner.guests.get(self._claim.run) is not self:
            return None
        del runner.guests[self._claim.run]
        return runner
