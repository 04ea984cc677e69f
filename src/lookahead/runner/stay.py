"""A script's session on its runner, and its stay with one gateway after another.

Everything that the script's agent says passes through here. So this tells the gateway how far the script has got, and
holds the script at a point where it can be stopped or left without harm, when the gateway asks for that.
"""

from __future__ import annotations

import asyncio
import time
from collections.abc import Callable
from typing import Any

from lookahead.calls.flight import Flight
from lookahead.calls.history import History
from lookahead.calls.home import Home
from lookahead.calls.line import Leg, Line
from lookahead.calls.recorder import SaveLate
from lookahead.calls.safe_places import KnownPlaces
from lookahead.calls.session import Session
from lookahead.calls.states import On
from lookahead.core.handover import FINISH_SECONDS, LAST_SECONDS, Adopt, Rejoined
from lookahead.core.messages import ALONE, CALM, Arrived, Exit, Leave, Need, Output, Park, Pull, Trail
from lookahead.core.nodes import (
    Assign,
    AwaitAlone,
    AwaitOutcome,
    Depart,
    Doing,
    Quit,
    Ration,
    Resting,
    ShowFlights,
    TryOut,
    Why,
)
from lookahead.quota.fairness import Owner
from lookahead.quota.limit import SLOWEST_SECONDS
from lookahead.record import trail
from lookahead.record.steps import Steps, acts_in_background, first_act, lacks_observation, sends_anything
from lookahead.store.record import Record

_EVICTING_SECONDS = 2.0  # For which a gateway's leave to move holds. A runner that is slow asks again late.
_LOOK_SECONDS = 0.05
_FLUSH_SECONDS = 0.5  # For which the web page waits for the timeline to be saved.


class Stay:
    def __init__(self, hub: Home, line: Line, assign: Assign, record: Record, to_agent: Callable[[Any], None]) -> None:
        """`to_agent` must not call back into this."""
        job = assign.job
        self._hub, self._line, self._to_agent = hub, line, to_agent
        owner = Owner(job.submitter, job.program, job.priority, job.team)
        history = History()  # Its gateway keeps what the run adds to this.
        history.take(job.program, assign.known)
        history.on_lesson = lambda _, lesson: line.tell(lesson)
        self.session = session = Session(
            hub, assign.run, assign.epoch, self._from_session, job.max_waste, self._await_outcome, owner, line, history
        )
        self.on_quit: Callable[[str], None] = lambda why: None  # Ends the script, or lets go of its gateway.
        self._steps, self._is_suspect = Steps(), assign.suspect
        self._steps.add(record.trail)
        self._first_progress = self._steps.progress
        self._doing = Doing(progress=self._steps.progress)
        self._told: Doing | None = self._doing
        self._awaited: str | None = None  # The last request that the script has asked for, until that is answered.
        self._early: set[str] = set()  # Calls that it has the answer to, and has not asked for yet.
        self._last_need: Need | None = None  # If the script has recorded nothing since.
        self._pulled_at: float | None = None
        self._held: list[Any] | None = None  # What the script has said while it stands still.
        self._departing: asyncio.Task[None] | None = None
        self._evicting_until, self._is_replayable = 0.0, True
        self._leaving_since: float | None = None
        self._may_guess = True
        session.await_alone = lambda: line.ask(AwaitAlone())
        session.on_stream_cut = self._quit_in_stream
        session.recorder.before_sending = self._report
        session.resume_from(record)
        if lacks_observation(record.trail, record.parts):
            session.recorder.trail(Trail(len(record.trail), (observed := trail.encode(trail.Observed()),)), None)
            record.trail.append(observed)
        line.on(Depart, self._on_depart)
        line.on(Ration, lambda ration: self._ration(ration.may_guess))
        line.on(KnownPlaces, lambda known: setattr(session.safe_places, "program", known))
        line.answer(ShowFlights, self._show_flights)

    @property
    def has_concluded(self) -> bool:
        """Whether the script's exit or parking is among what it has to save."""
        return self.session.has_concluded

    @property
    def is_served(self) -> bool:
        """Whether the script is waiting for nothing but its own calls."""
        return self._line.leg is not None and self._held is None and self.session.is_in_touch

    # The script's messages, and its session's.

    def receive(self, message: Any) -> None:
        kind = type(message)
        if kind is Trail and self._held is None:
            self._begin_eviction(message)
        if self._held is not None:
            self._held.append(message)
            return self._go_on() if kind in (Exit, Park) else None
        if kind is Trail and self._leaving_since is not None and (count := self._before_act(message)) is not None:
            self._pass_on(Trail(message.first, message.entries[:count], False))
            # It cannot act until the rest is saved, so it stays at a safe point.
            self._held = [Trail(message.first + count, message.entries[count:], message.awaited)]
        elif kind is Need and self._leaving_since is not None and self._is_safe_at(message):
            self._held = [message]
        else:
            self._pass_on(message)

    def _pass_on(self, message: Any) -> None:
        kind, doing = type(message), self._doing
        if kind is Trail:
            self._steps.add(message.entries)
            self._last_need, has_news = None, doing.has_news or self._steps.progress > self._first_progress
            self._doing = doing._replace(progress=self._steps.progress, has_news=has_news)
        elif kind is Output and message.stream == 1:
            self._doing = doing._replace(has_news=True)
        elif kind is Need:
            self._note_need(message)
        elif kind is Leave:
            self._note_answered(message.key)
        elif kind is Pull:  # The response is too large to save, so no other script could go on with it.
            self._last_need, self._pulled_at = None, time.monotonic()
        self.session.receive(message)
        self._report(is_lazy=not self._is_suspect)

    def _note_need(self, need: Need) -> None:
        self._last_need, doing = need, self._doing
        if not need.key.startswith((ALONE, CALM)):
            self._awaited = need.key if need.request and need.key not in self._early else None
            self._early.discard(need.key)
            quotas = doing.quotas if need.call.quota in doing.quotas else (*doing.quotas, need.call.quota)
            reads = doing.reads + (not need.effect)
            self._doing = doing._replace(reads=reads, is_waiting=self._awaited is not None, quotas=quotas)

    def _note_answered(self, key: str) -> bool:
        if was_awaited := key == self._awaited:
            self._awaited, self._doing = None, self._doing._replace(is_waiting=False)
        return was_awaited

    def _from_session(self, message: Any) -> None:
        if type(message) is Arrived and message.part.last:
            if self._note_answered(message.part.key):
                self._report()
            else:
                self._early.add(message.part.key)
        elif type(message) is Park and self._line.leg and self._line.leg.epoch != self.session.epoch:
            self.session.recorder.count("moves_parked_on_a_side_effect")
        self._to_agent(message)

    def _report(self, is_lazy: bool = False) -> None:
        """Tell the gateway what has changed. If this `is_lazy`, mere progress waits for the next batch of rows."""
        told, doing = self._told, self._doing
        if doing != told and not (
            is_lazy and told and (told.reads, told.is_waiting) == (doing.reads, doing.is_waiting)
        ):
            self._told = doing
            self._line.tell(doing)

    def note_rest(self) -> None:
        """The script has used no CPU since the last beat. Whatever it says next tells the gateway that it is awake."""
        if not self._steps.is_acting:
            self._line.tell(Resting())
            self._told = None

    # Questions for the gateway, and from it.

    async def _await_outcome(self, key: str, epoch: int) -> bool:
        return bool(await self._line.ask(AwaitOutcome(key, epoch)))

    async def _show_flights(self, _: ShowFlights) -> tuple[Any, ...]:
        now, session = time.time(), self.session
        spans = tuple(flight.span_so_far(now) for flight in session.flights if flight.started or not flight.guess)
        session.recorder.save_spans()
        await asyncio.wait([self._hub.watch(asyncio.create_task(session.flushed()))], timeout=_FLUSH_SECONDS)
        return spans

    def _ration(self, may_guess: bool) -> None:
        self.session.proposals.pause(self._may_guess - may_guess)
        self._may_guess = may_guess

    # Changing gateways.

    def may_join(self, adopt: Adopt) -> bool:
        return self.session.recorder.continues(adopt)

    def join(self, adopt: Adopt, leg: Leg) -> None:
        if self._departing:
            self._departing.cancel()
        leg.tell(Rejoined())
        self._line.rejoin(leg)
        self._told, self._leaving_since, self._evicting_until = None, None, 0.0
        self.session.held_up_at = time.monotonic()
        self.session.recorder.send_again(adopt)
        self._ration(True)
        self._go_on()

    def send_now(self) -> None:
        self.session.recorder.send_now()

    def dismiss(self, save_late: SaveLate) -> None:
        """No gateway has any more use for the script."""
        self._held = None
        self._go_on()
        self.session.recorder.turn_to(save_late)
        self.session.outlet.close()
        self.session.slots.dismiss()
        self.session.detach()
        for flight in list(self.session.flights):
            if flight.owner and not flight.effect:
                flight.owner.handle(On.GIVEN_UP)

    async def see_out(self) -> None:
        """After `dismiss`, wait until no call is in flight and all is saved. A stream may never end, so it is cut."""
        session, began = self.session, time.monotonic()
        while session.flights:
            await asyncio.sleep(2 * _LOOK_SECONDS)
            waited = time.monotonic() - began
            if session.has_finished or waited > LAST_SECONDS:
                session.cut_short(streams_only=waited < (LAST_SECONDS if session.has_finished else SLOWEST_SECONDS))
        await session.idle()

    # Stopping where that does no harm.

    def _on_depart(self, depart: Depart) -> None:
        if self.session.detached:
            return
        if depart.why == Why.EVICTED:
            self._evicting_until = time.monotonic() + _EVICTING_SECONDS
            if not self._steps.version and self._may_evict():  # It has yet to begin.
                self._quit(Why.EVICTED)
        elif depart.why == Why.OUT_OF_BUDGET:
            if self._may_restart and not any(flight.owner and flight.started for flight in self.session.flights):
                self._quit(Why.OUT_OF_BUDGET)
        elif self._leaving_since is None:
            self._go_on()
            self._leaving_since = time.monotonic()
            self._departing = self._hub.watch(asyncio.create_task(self._leave_at_safe_point()))

    def _quit(self, why: str) -> None:
        self.send_now()
        self._line.tell(Quit(why))
        self.on_quit(why)

    def _quit_in_stream(self) -> None:
        """The rest of an answer that has begun cannot be had. What follows is for the rules of a resume to say."""
        self.session.recorder.count("moves_cut_in_a_stream")
        asyncio.get_running_loop().call_soon(self._quit, Why.STREAM_CUT)

    def _go_on(self) -> None:
        """Let the script go on where it is."""
        departing, held, self._departing, self._held = self._departing, self._held, None, None
        if departing and departing is not asyncio.current_task():
            departing.cancel()
        if held:
            self.session.held_up_at = time.monotonic()
        for message in held or ():
            self._pass_on(message)

    def _needed_flights(self) -> list[Flight]:
        return [flight for flight in self.session.flights if flight.owner and not flight.guess]

    @property
    def _may_restart(self) -> bool:
        return self._steps.may_restart and self._pulled_at is None

    def _may_evict(self) -> bool:
        if time.monotonic() > self._evicting_until or not (self._line.leg and self._may_restart):
            return False
        return all(flight.by_node and not (flight.effect or flight.is_streaming) for flight in self._needed_flights())

    def _begin_eviction(self, more: Trail) -> None:
        """Hold the script before a request or command. A move could use up the deadline of one in the background."""
        is_due = self._is_replayable and not self._departing and self._may_evict()
        if is_due and sends_anything(more.entries) and not acts_in_background(more.entries):
            self._held, self._departing = [], self._hub.watch(asyncio.create_task(self._evict_if_replayable()))

    async def _evict_if_replayable(self) -> None:
        await self.session.flushed()
        verdict = await self._line.ask(TryOut())
        self._is_replayable = verdict is not False
        if verdict and self._may_evict():
            self._quit(Why.EVICTED)
        else:
            self._go_on()

    def _before_act(self, more: Trail) -> int | None:
        """Return how many of these entries come before the script begins to act, if it does and was not acting."""
        return None if self._steps.is_acting else first_act(more.entries)

    def _is_safe_at(self, need: Need | None) -> bool:
        """Tell whether the script, which no gateway may take, could die unharmed while it waits for this call.

        It cannot begin a side effect until more of its trail is saved, but may have one under way in its own process.
        """
        assert self._leaving_since is not None
        if not (need and need.request and need.request.portable):
            return False
        if any(flight.is_streaming for flight in self._needed_flights()):
            return False
        return not self._steps.is_acting or time.monotonic() - self._leaving_since > FINISH_SECONDS

    async def _leave_at_safe_point(self) -> None:
        """Hold the script, and let go of the last gateway once the calls that it has in flight are saved."""
        while True:
            if self._held is None and self._is_safe_at(self._last_need):
                self._held = []
            if self._held is not None:
                await self.session.flushed()
                is_sending = any(flight.admitted and flight.by_node for flight in self._needed_flights())
                if not is_sending and self.session.recorder.is_flushed:
                    return self._quit(Why.HANDED_OVER)
            await asyncio.sleep(_LOOK_SECONDS)
