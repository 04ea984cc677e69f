"""One attempt at a run, as its gateway sees it: a session, joined to a script on a runner.

The script is either started for this attempt, or adopted alive from an earlier one, as `core.handover` describes.
"""

from __future__ import annotations

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Collection
from hashlib import sha256
from typing import Any, NamedTuple

from lookahead.calls.flight import Flight
from lookahead.calls.hub import Hub
from lookahead.calls.ledger import OWN
from lookahead.calls.session import Orphan, Session
from lookahead.core.handover import Adopt, NoScript, Rejoined, Release, Restore, Sync, Synced, seal_of
from lookahead.core.learning import Lesson
from lookahead.core.limits import PASSED
from lookahead.core.messages import Exit, Made, Need, Park, Plan, Pull, Trail, hung_up
from lookahead.core.nodes import (
    SERVING_SECONDS,
    Assign,
    Cleared,
    Envelope,
    GoAhead,
    Queued,
    Revoke,
    Saved,
    Serving,
    Usage,
)
from lookahead.core.orders import Flying
from lookahead.gateway.members.fleet import Fleet, Runner
from lookahead.gateway.runs.forms import is_well_formed
from lookahead.gateway.runs.steps import acts_in_background, lacks_observation, sends_anything
from lookahead.gateway.runs.witness import Witness
from lookahead.quota.fairness import Owner
from lookahead.quota.limit import SLOWEST_SECONDS
from lookahead.record import trail
from lookahead.store.queue import Claim
from lookahead.store.record import Place, Record, place_row

log = logging.getLogger(__name__)

# Seconds from the first wish to hand a run over.
NEWS_SECONDS = 1.5  # Until then, the other gateways may be stopping too without this one's knowing.
FINISH_SECONDS = 15.0  # Until then, calls in flight are left to end.
LAST_SECONDS = 120.0  # Until then, a stream may end, and a script that nobody can take may come to a safe point.
_FOR_AN_ANSWER = 7  # Times that, for a stream that is no feed. A model may think for minutes, and systemd waits for 15.
TAKEOVER_SECONDS = 2.5  # Longer than a script trusts, from the store's last answer, that it may change shared files.


class Cut(NamedTuple):
    """Why an attempt stopped before its script ended."""

    reason: str
    strikes: int  # How much this counts towards giving up on the run.
    final: bool = False  # Give up at once.


HANDED_OVER = Cut("its gateway has handed it over", 0)
OUT_OF_BUDGET = Cut("its team has spent its budget", 0)
_STREAM_CUT = Cut("a streamed answer was cut off, by the loss of a node or beside early calls", 0)
_EVICTED = Cut("its runner is slow, or has been told to stop", 0)
_EVICTING_SECONDS = 2.0  # For which a runner's wish holds. One that is slow repeats it late.


def _outward_only(message: Any, opened: str) -> Any:
    """Keep the requests in a runner's message from what only the gateway's own machine should reach.

    A runner has its script send such requests itself, but a name may resolve otherwise here than it did there.
    """
    if type(message) is Plan:
        return message._replace(add=tuple(_outward_only(guess, opened) for guess in message.add))
    return message._replace(request=message.request.confined_to(opened)) if message.request else message


class Attempt:
    def __init__(self, hub: Hub, claim: Claim, orphan: Orphan, witness: Witness) -> None:
        self._claim, self.witness, self._counters = claim, witness, hub.counters
        self._runner: Runner | None = None
        self._adopting: asyncio.Future[Rejoined | NoScript] | None = None
        self._adopted: Place | None = None
        self._begun: Collection[str] = ()  # While it adopts, the side effects that the record knows of.
        self._last_need: Need | None = None  # If the script has recorded nothing since.
        self._leaving_since: float | None = None
        self._alone = self._must_leave = False
        self._stopped_at = self._evicting_until = 0.0
        self.try_out: Callable[[], Awaitable[bool | None]] | None = None  # See `tryouts.Tryout`.
        self._trying: asyncio.Task[None] | None = None
        self._held: list[Any] = []  # What the runner has said during the tryout, for which the record stands still.
        self._pulled_at = -FINISH_SECONDS
        owner = Owner(claim.job.submitter, claim.job.program, claim.job.priority, claim.job.team)
        self._hub, self._opened = hub, hub.opened if claim.job.team else None
        self.env = claim.env or {}  # The host adds its team's keys, which are never stored with the run.
        self.session = Session(hub, claim.run, claim.epoch, self._send, claim.job.max_waste, orphan, owner, claim.base)
        self.session.safe_places.program = hub.history.places(claim.job, self.env)
        self.cut: asyncio.Future[Cut] = asyncio.get_running_loop().create_future()
        self.session.on_stream_cut = lambda: self.stop(_STREAM_CUT)
        if claim.job.time_limit:
            self.session.on_queued = lambda waiting: self._send(Queued(waiting))
            self._serve()

    def _serve(self) -> None:
        if not self.session.detached:
            asyncio.get_running_loop().call_later(SERVING_SECONDS, self._serve)
            if self.is_placed and self.session.is_in_touch and not self._held:
                self._send(Serving())

    @property
    def is_suspect(self) -> bool:
        return self.witness.suspicions > 0

    @property
    def has_calls(self) -> bool:
        """Whether any is in flight that this gateway would have to see through before it let go of the run."""
        return any(flight.owner for flight in self.session.flights)

    @property
    def is_placed(self) -> bool:
        return self._runner is not None and self._adopting is None

    def start(self, runner: Runner, record: Record, quotas: dict[str, tuple[Any, ...]], is_alone: bool = False) -> None:
        run, epoch = self._claim[:2]
        unfinished = tuple(key for key in record.parts if not record.whole(key))
        if lacks_observation(record.trail, record.parts):  # First, so that no script can be adopted without it.
            self.session.recorder.trail(Trail(len(record.trail), (observed := trail.encode(trail.Observed()),)), None)
            record.trail.append(observed)
        self.session.recorder.row(place_row(epoch, Place(runner.name, runner.boot, *runner.home, unfinished)))
        self._counters["scripts_restarted"] += bool(record.places)
        self._join(runner)
        runner.entrust(run, epoch)
        self.assign(runner, epoch, record, quotas, is_alone)

    def assign(
        self, runner: Runner, epoch: int, record: Record, quotas: dict[str, tuple[Any, ...]], is_alone: bool = False
    ) -> None:
        """Have a runner start the script from this record."""
        run, job = self._claim.run, self._claim.job
        written = tuple((len(stream), sha256(stream).hexdigest()) for stream in (record.output[1], record.output[2]))
        runner.allow_folder(job.bundle)
        assign = Assign(run, epoch, job, self.env, quotas, tuple(record.trail), written, self._is_local(runner))
        for stream, data in record.output.items():
            if data:
                runner.channel.send(Saved(stream, bytes(data), tuple(record.loose)))
        if (lead := self._hub.store_lead) is not None:
            assign = assign._replace(store_time=time.monotonic() + lead)
        assign, cores = assign._replace(opened=self._opened), self.witness.program.cores
        assign = assign._replace(known=self._hub.history.known(job.program))
        runner.channel.send(assign._replace(suspect=self.is_suspect, cores=cores, is_alone=is_alone))

    def _is_local(self, runner: Runner | None) -> bool:
        """Whether the script has this gateway's loopback, if it is on that runner."""
        return runner is not None and runner.local and self._opened is None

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
        if runner is None and not (fleet.hears_any() or (self.has_calls and fleet.is_dead(place))):
            self.stop(HANDED_OVER)  # The first runner to call is unlikely to be that one.
        if runner is None or self.cut.done():
            return None
        run, epoch = self._claim[:2]
        self._adopted, self._adopting = record.places[born], asyncio.get_running_loop().create_future()
        self._begun = {*record.intents, *record.parts}
        self._join(runner)
        written, is_local = (len(record.output[1]), len(record.output[2])), self._is_local(runner)
        runner.channel.send(Adopt(run, epoch, born, len(record.trail), seal_of(record.trail), written, is_local))
        return runner if type(await self._adopting) is Rejoined else None

    # From the runner.

    def hear(self, epoch: int, message: Any) -> None:
        """A fault in one attempt must not close the connection that the runner's others share."""
        try:
            if epoch == self._claim.epoch:
                self._hear(message)
        except Exception as error:
            log.exception("attempt %s at run %r failed", epoch, self._claim.run)
            self.stop(Cut(f"its gateway failed with {type(error).__name__}: see its log", 2))

    def _hear(self, message: Any) -> None:
        kind = type(message)
        if kind is Trail and self._evicting_until:
            self._begin_eviction(message)
        if self._trying and kind is not GoAhead:
            self._held.append(message)
            return self._end_tryout() if kind in (Exit, Park) else None
        if self._claim.job.team and not is_well_formed(message):
            return self.stop(Cut(f"its script has sent a malformed {kind.__name__}", 2, final=True))
        if self._claim.job.team and kind in (Need, Plan, Flying) and not self._is_local(self._runner):
            message = _outward_only(message, self._opened or "")
        if kind is Trail and not (self._leaving_since is not None and self._alone):
            self.witness.steps.add(message.entries)
        elif kind is Trail and (count := self.witness.steps.add_until_it_acts(message.entries)) is not None:
            self.session.receive(Trail(message.first, message.entries[:count], False))
            return self.stop(HANDED_OVER)  # It cannot act until the rest is saved, so it stays at a safe point.
        if self.witness.heard(message):
            self._send(Cleared())
        if kind is Need:
            self._last_need = message
            if self._leaving_since is not None and self._may_leave():
                return self.stop(HANDED_OVER)
        elif kind is Trail:
            self._last_need = None
        elif kind is Pull:  # The response is too large to save, so no other gateway could go on with it.
            self._last_need, self._pulled_at = None, time.monotonic()
        elif kind is Made:  # The runner's clock may differ from that of the run's other spans.
            now = time.time()
            message = message._replace(started=now - (message.ended - message.started), ended=now)
        elif kind is Usage:
            self.session.safe_places.program.note_unsafe(message.unsafe_places)
            self.session.safe_places.program.note_safe(message.safe_places)
            lesson = Lesson(branches=message.branches, was_chain=message.was_chain)
            self._hub.history.teach(self._claim.job.program, lesson)
        elif kind is Sync and not self.session.detached:
            return self.session.recorder.after(lambda: self._send(Synced()))
        elif kind is Restore:
            return self.session.restore(message.parts, message.effect)
        elif kind is Flying and self.session.courier:
            return self.session.take_over(message, self.session.courier.expect(message.number, message.age))
        elif kind in (Rejoined, NoScript):
            return self._hear_answer(message)
        self.session.receive(message)

    def _hear_answer(self, answer: Rejoined | NoScript) -> None:
        adopting, self._adopting = self._adopting, None
        if adopting is None or adopting.done():
            return
        adopting.set_result(answer)
        begun, self._begun = self._begun, ()
        if isinstance(answer, Rejoined):
            for parts in answer.unsaved:
                self.session.save_seen(parts)
            for key in answer.answered:
                if key not in begun:  # A restore has lost it. With an intent and no outcome, a later resume parks.
                    self.session.recorder.intent(key, lambda: None)
            self.session.held_up_at = time.monotonic()
            self._settle_streams(answer)
        else:
            self._adopted = None
            self._part()

    def _settle_streams(self, script: Rejoined) -> None:
        """Deal with each answer of which only the start is saved, and whose rest went with the last gateway."""
        assert self._adopted
        unfinished = self.session.unfinished()
        if not unfinished.keys().isdisjoint(script.reading):
            self._counters["moves_cut_in_a_stream"] += 1
            return self.stop(_STREAM_CUT)  # What follows is for the rules of a resume to say.
        self._counters["scripts_adopted"] += 1
        for key, count in unfinished.items():
            if key in script.restoring:
                continue
            if key in script.left:
                self.session.restore((hung_up(key, count),), effect=False)
            elif key not in self._adopted.unfinished:  # Otherwise an earlier script may have read it.
                self.session.discard(key)

    def mute(self, silent: bool) -> None:
        self.session.mute(silent)

    def lose(self, epoch: int | None, reason: str, blame: bool, final: bool = False) -> None:
        """The runner says that this attempt is over, or with no epoch, the runner is gone."""
        if epoch is None:
            self.stop(Cut(reason, 1))
            for flight in self.session.flights:
                flight.lose_runner()
        elif epoch == self._claim.epoch:
            self.stop(Cut(reason, 2 if blame else 0, final))

    # Letting go.

    def evict(self) -> None:
        """Have the script start again on another runner, just before its next request or command."""
        if not self.is_placed:  # This is the old runner's wish, which must not follow the script to its next one.
            return
        self._evicting_until = time.monotonic() + _EVICTING_SECONDS
        if not self.witness.steps.version and self._may_evict():  # It has yet to begin.
            self.stop(_EVICTED)

    def _begin_eviction(self, more: Trail) -> None:
        if acts_in_background(more.entries):  # A move could use up its deadline, and the script would then repeat it.
            return
        if self.try_out and not (self._trying or self._held) and self._may_evict() and sends_anything(more.entries):
            self._trying = self._hub.watch(asyncio.create_task(self._evict_if_replayable(self.try_out)))

    async def _evict_if_replayable(self, try_out: Callable[[], Awaitable[bool | None]]) -> None:
        try:
            if (verdict := await try_out()) and self._may_evict():
                self.stop(_EVICTED)
            elif verdict is False:
                self.try_out = None
        finally:
            if self._trying is asyncio.current_task():
                self._end_tryout()

    def _end_tryout(self) -> None:
        """Let the script go on where it is, unless the attempt has been stopped."""
        trying, self._trying = self._trying, None
        if trying and trying is not asyncio.current_task():
            trying.cancel()
        if self._held:
            self.session.held_up_at = time.monotonic()
        for message in self._held:
            if self._runner:
                self.hear(self._claim.epoch, message)
        self._held = []

    def _needed_flights(self) -> list[Flight]:
        return [flight for flight in self.session.flights if flight.owner and not flight.guess]

    def _may_evict(self) -> bool:
        if time.monotonic() > self._evicting_until or not (self.is_placed and self.witness.steps.may_restart):
            return False
        if self._pulled_at > 0:  # It has read a response that was too large to save.
            return False
        return all(flight.by_node and not (flight.effect or flight.is_streaming) for flight in self._needed_flights())

    def hand_over(self, alone: bool, must: bool = True) -> None:
        """Let go of the run when that costs least. Call this again and again.

        `alone`: no other gateway can take it. Unless it `must` go, no stream of its script's is cut for that.
        """
        if self._leaving_since is None:
            self._leaving_since = time.monotonic()
        self._alone, self._must_leave = alone, self._must_leave or must
        self.session.proposals.muted = True  # The guesses in flight go on.
        if not self.is_placed or self._may_leave():
            self.stop(HANDED_OVER)

    def stand_down(self) -> None:
        """End a script that waits for its team's budget, unless it has a call in flight or its resume could park."""
        if self.is_placed and self.witness.steps.may_restart and self._pulled_at < 0 and not self.has_calls:
            self.stop(OUT_OF_BUDGET)

    def _may_leave(self) -> bool:
        """A script that moves is never harmed, but what this gateway sends is lost. One that nobody takes may die.

        A script that asks for a call cannot begin a side effect until more of its trail is saved. That is a safe point,
        unless it has one under way in its own process. No other gateway could go on with a stream that this one reads.
        """
        assert self._leaving_since is not None
        waited, need = time.monotonic() - self._leaving_since, self._last_need
        tied = [it for it in self.session.flights if it.owner and (self._alone or not it.moves_with_script)]
        streams = [flight for flight in tied if flight.is_streaming and not flight.guess]
        will_end = not self._alone and any(not stream.only_listens for stream in streams)
        if waited > LAST_SECONDS * (_FOR_AN_ANSWER if will_end else 1) and self._must_leave:
            return True
        if streams:
            return False
        is_safe = bool(need and need.request and need.request.portable)
        is_safe = is_safe and (waited > FINISH_SECONDS or not self.witness.steps.is_acting)
        if self._alone or time.monotonic() - self._pulled_at < FINISH_SECONDS:
            return is_safe
        is_idle = not any(flight.started and flight.by_node for flight in tied)
        return waited > FINISH_SECONDS or (is_idle and (is_safe or waited > NEWS_SECONDS))

    def stop(self, cut: Cut | None = None) -> None:
        """Drop the guesses. Needed calls and side effects in flight are finished and saved.

        The script is ended if the run has, or is to start again. If the run is only leaving, it is left alive.
        """
        if runner := self._part():
            has_ended = self.session.ended.done() and self.session.ended.result()
            is_leaving = cut is HANDED_OVER or (cut is None and not has_ended)
            self.session.is_moving = is_leaving
            if is_leaving and not self._alone:
                self.session.let_go()
            runner.channel.send((Release if is_leaving else Revoke)(self._claim.run, self._claim.epoch))
        self._end_tryout()
        self._stopped_at = self._stopped_at or time.monotonic()
        self.session.detach()
        if cut is not None and not self.cut.done():
            self.cut.set_result(cut)

    def give_up_calls(self) -> None:
        """After `stop`, if nothing can be saved for the run any more but outcomes, and streams for its next owner."""
        has_ended = self.session.ended.done() and self.session.ended.result()
        for flight in list(self.session.flights):
            if (call := flight.owner) and not flight.effect and (has_ended or not self.session.is_owed(flight.key)):
                call.give_up()

    async def answered(self) -> None:
        """After `stop`, wait until the calls that the script waited for are saved. Guesses may still be draining."""
        while self.has_calls:
            await self._wait_for_calls()
        await self.session.flushed()
        self.session.leave_streams()
        await self.session.flushed()

    async def idle(self) -> None:
        """After `stop`, wait until no call is in flight."""
        while self.session.flights:
            await self._wait_for_calls()
        await self.session.idle()

    async def _wait_for_calls(self) -> None:
        """For a moment. A stream may never end, and Python would have hung up on it when the script exited."""
        await asyncio.sleep(0.1)
        ending = self.session.ended.result() if self.session.ended.done() else None
        has_finished = bool(ending and not ending.park and PASSED not in ending.notes)
        since = self._leaving_since if self._must_leave and self._leaving_since else self._stopped_at
        waited = time.monotonic() - since
        if has_finished or waited > LAST_SECONDS:
            self.session.cut_short(streams_only=waited < (LAST_SECONDS if has_finished else SLOWEST_SECONDS))

    def _join(self, runner: Runner) -> None:
        self._runner, self.session.courier = runner, runner.courier
        self._count_script(1)
        runner.guests[self._claim.run] = self
        self.mute(runner.silent)

    def _part(self) -> Runner | None:
        """The runner, if this was still its attempt at the run."""
        self._count_script(-1)
        runner, self._runner, self.session.courier = self._runner, None, None
        if runner is None or runner.guests.get(self._claim.run) is not self:
            return None
        del runner.guests[self._claim.run]
        return runner

    def _count_script(self, change: int) -> None:
        if self._runner and self._hub.ledger:
            self._hub.ledger.count_script(self._runner.courier.link if self._runner.courier else OWN, change)

    def _send(self, message: Any) -> None:
        if type(message) is Park and self._adopted:
            self._counters["moves_parked_on_a_side_effect"] += 1
        if self._runner is not None:
            self.witness.told(message)
            self._runner.channel.send(Envelope(self._claim.run, self._claim.epoch, message))
