"""One occurrence of one call, through all its tries, until its result is saved.

This gives the call's `machine` its events, with the facts that they need, and carries out its commands.
"""

from __future__ import annotations

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import NamedTuple

from lookahead.calls import bookings
from lookahead.calls.clearance import Clearance
from lookahead.calls.context import Context
from lookahead.calls.delays import Delays
from lookahead.calls.flight import Flight
from lookahead.calls.judge import Decision, Judge, Pause
from lookahead.calls.question import Came, GotSlot, News, NoSlot, Question, Reconsider, TimedOut
from lookahead.calls.spacing import Spacing
from lookahead.calls.states import (
    Admitted,
    Command,
    Complain,
    CountWait,
    Detached,
    Do,
    End,
    Event,
    HeldOff,
    Intent,
    IntentSaved,
    Left,
    On,
    ParkAt,
    Reached,
    Retire,
    Saved,
    Shelve,
    Show,
    State,
    StopTry,
    Wait,
    Write,
)
from lookahead.core.identity import is_stored
from lookahead.core.messages import LEAST_DELAY, Arrived, Call, Kept, Need, Part, Request
from lookahead.dialects.streaming import asks_for_stream

_log = logging.getLogger(__name__)
_ROUNDING_SECONDS = 0.001  # A timer may go off so much too soon.


class Company(NamedTuple):
    """What the calls of one session keep together, besides their `Context`."""

    delays: Delays
    spacing: Spacing
    clearance: Clearance
    on_end: Callable[[Occurrence, End | ParkAt], None]


class Occurrence(Question[Flight]):
    def __init__(
        self, session: Context[Flight], company: Company, key: str, call: Call, request: Request | None
    ) -> None:
        super().__init__(key, call, request)
        self._session, self._company, self._judge = session, company, Judge(company.spacing)
        self._wake: asyncio.TimerHandle | asyncio.Future[None] | None = None  # What it waits for, besides its try.
        self._ahead = 0.0  # The seconds for which its answer was under way before the script asked.

    # Events.

    def handle(self, event: Event | News) -> None:
        flight = self.flight
        if not isinstance(event, News):
            for command in self.machine.handle(event, time.monotonic()):
                self._carry_out(command)
        elif flight:
            self._hear(flight, event)

    def need(self, need: Need, request: Request | None) -> None:
        """The script has asked for it. `request` is the one in `need`, if a node can send that."""
        self.reading, self.track, self.may_write_unseen = need.reading, need.track, need.may_write_unseen
        self.asked, flight = need if need.effect else None, self.flight
        if self.state is State.NEW:
            self.sent, self.own, self.will_request, self.url = need.sent, need.own, need.will_request, need.url
        if self.needed_at is None:
            self._note_reached(need, request)
        self.handle(Reached(need.effect, bool(flight and flight.started), self._judge.vetting.is_open))

    def put(self, part: Part) -> None:
        """Take a part that the script or its agent has made."""
        if (flight := self.flight) and flight.started and not (self.done or flight.by_node):
            flight.hear(part, partial(self._hear_made, flight))

    def leave(self, is_unused: bool) -> None:
        """The script or its agent has hung up. `is_unused` says that it has sent nothing under its slot."""
        if self.done:
            return
        self._company.delays.ended(self)
        if (flight := self.flight) and flight.started and not flight.by_node:
            flight.end(hung_up=bool(self.machine.parts) or (flight.is_request and not is_unused), unused=is_unused)
            self.handle(Left(was_making=True, began_early=flight.began_early))
        else:
            self.handle(Left(was_making=False, began_early=False))

    def detach(self) -> None:
        """The script is gone, or has no use for this guess."""
        self.handle(Detached(self.is_flying, self._judge.vetting.is_open))

    def _note_reached(self, need: Need, request: Request | None) -> None:
        has_other_quota, flight = need.call.quota != self.call.quota, self.flight
        self.call, self.needed_at = need.call, time.time()
        if self.state is State.NEW or has_other_quota:
            self.weigh(request or self.own, need.effect)
        if has_other_quota or not flight:
            self.quota = self._choose_quota()
        self._tell_gateway(need, request, is_charged=not has_other_quota)
        if flight:
            flight.track = self.track
            if flight.receipt:
                flight.receipt.reach()
            if not (flight.started or flight.admitted):
                self.was_held_back = time.monotonic() - flight.asked_at >= LEAST_DELAY
        if self.done:
            self._judge.vetting.reached(request)
        else:
            self.request = request

    def _tell_gateway(self, need: Need, request: Request | None, is_charged: bool) -> None:
        """Tell it of the true demand, and of any guess that has met it."""
        slots, flight = self._session.slots, self.flight
        may_stream = request is not None and bool(slots.declared(self.quota)) and asks_for_stream(request) is not False
        guess = flight.ticket.number if flight and flight.started else None
        is_new, streams = self.state is State.NEW, self.call.tool * may_stream
        where, credit = self._where(request), self._session.credit
        slots.line.tell(bookings.Reached(where, credit, guess, not self.done, is_charged, is_new, need.effect, streams))

    def _hear(self, flight: Flight, news: News) -> None:
        match news:
            case Came(part):
                self._obey(self._judge.hear(self, flight, part))
            case GotSlot():
                self._session.hold_back(self, False)
                if not flight.sent:
                    self._admit(flight)
            case NoSlot(seconds):
                self._hold_off(flight, seconds)
            case TimedOut(failure):
                self._obey(self._judge.time_out(self, flight, failure))
            case Reconsider():
                self._obey(self._judge.reconsider(self, flight))

    def _hear_made(self, flight: Flight, part: Part) -> None:
        if flight is self.flight:
            self._obey(self._judge.hear_made(self, flight, part))

    def _obey(self, decision: Decision) -> None:
        if decision is None:
            return
        self._stop_waiting()
        if not isinstance(decision, Pause):
            self.handle(decision)
        elif self.done:
            self._wait(decision.seconds, self._vet)
        elif decision.needs_facts:
            self._wait(decision.seconds, self._consult)
        else:
            self._wait(decision.seconds, partial(self.handle, Reconsider()))

    def _vet(self) -> None:
        self._obey(self._judge.vet(self, self.flight))

    def _consult(self) -> None:
        assert self.flight
        facts = self._session.hub.watch(asyncio.create_task(self.flight.consult()))
        self._wait(facts, partial(self.handle, Reconsider()))

    # Commands.

    def _carry_out(self, command: Command) -> None:
        session = self._session
        match command:
            case Do():
                _ACTIONS[command](self)
            case Show(parts):
                for part in parts:
                    session.send(Arrived(part, self._ahead))
            case Kept():
                session.send(command)
            case Write(parts, is_awaited):
                self._write(parts, is_awaited)
            case StopTry(fate):
                self._stop_waiting()
                flight, self.flight = self.flight, None
                if flight:
                    flight.disown(fate)
            case Wait(until):
                self._wait(until, partial(self.handle, On.READY))
            case CountWait(seconds):
                self.waited, self.behind_guess = self.waited + seconds, True
                session.credit -= seconds
            case Shelve(is_saved):
                self._shelve(is_saved)
            case Retire(saving):
                self._retire(saving)
            case End() | ParkAt():
                self._company.on_end(self, command)
            case Complain(what):  # The tests make this fatal. Here it must not stop the node's other runs.
                session.recorder.count("illegal_moves")
                _log.error("call %s of run %r %s", self.key, session.run, what)

    def _wait(self, until: float | Awaitable[None], then: Callable[[], None]) -> None:
        if isinstance(until, Awaitable):
            self._wake = asyncio.ensure_future(until)
            self._wake.add_done_callback(lambda work: self._end_wait(then) if work is self._wake else None)
        else:
            self._wake = asyncio.get_running_loop().call_later(until + _ROUNDING_SECONDS, self._end_wait, then)

    def _end_wait(self, then: Callable[[], None]) -> None:
        self._wake = None
        then()

    def _stop_waiting(self) -> None:
        wake, self._wake = self._wake, None
        if wake:
            wake.cancel()

    # Getting a try under way.

    def _choose_quota(self) -> str | None:
        """Quotas can change while a call waits, so each try asks as it lines up and again as it leaves."""
        selectors = self._session.slots.selectors
        if self.will_request and selectors.divides(self.call.quota):
            return None  # Only that request can tell.
        return selectors.choose(self.call.quota, self.head, self.size.model)

    def _where(self, request: Request | None) -> bookings.Where:
        url = shape.url if (shape := request or self.own) else self.url
        return self._session.slots.where(self.quota, url, request is not None, self.scope)

    def _clear(self) -> None:
        self.quota, is_guess = self._choose_quota(), self.needed_at is None
        if self.key in self._session.revoked or (is_guess and self._is_not_worth_guessing()):
            self.handle(HeldOff(None))
        elif not is_guess and (seconds := self._hold()) > 0:
            self.handle(HeldOff(seconds))
        else:
            self.handle(On.CLEARED)

    def _is_not_worth_guessing(self) -> bool:
        """A cancellable quota hangs up on a guess, and a stored answer's id, by which to delete it, is then lost."""
        limit = self._session.slots.declared(self.quota)
        return self.call.tool in self._session.echoing or bool(limit and limit.cancellable and is_stored(self.key))

    def _hold(self) -> float:
        """Return for how long a needed call waits for its own run's sake. Its gateway may hold it off too."""
        if self.sent:
            return 0.0
        session, seconds = self._session, self._judge.retries.hold(self.needed_at or 0.0)
        if not self.effect:
            return seconds
        where = self._where(self.request)
        if seconds <= 0 and not where.quota:
            seconds = self._company.clearance.hold(where.host, session.flights, session.credit)
        return self._company.spacing.hold(self, where.gate, seconds)

    def _start_try(self) -> None:
        self.flight = Flight(self, self._session)
        if self.needed_at is not None and self._session.on_queued:
            asyncio.get_running_loop().call_soon(self._say_if_queued, self.flight)

    def _say_if_queued(self, flight: Flight) -> None:
        if flight is self.flight and not flight.ended:
            self._session.hold_back(self, not flight.admitted)

    def _admit(self, flight: Flight) -> None:
        if self._has_other_quota(flight) and not self.machine.is_unsent:
            self.handle(On.READY)
        elif seconds := self._keep_apart(flight):
            self._hold_off(flight, seconds)
        else:
            self.handle(Admitted(bool(flight.relay)))

    def _has_other_quota(self, flight: Flight) -> bool:
        """Tell whether a try has got a slot that no longer governs it. A change of mere limits costs it no turn."""
        quota = self._choose_quota()
        if not ((limit := self._session.slots.declared(quota)) and flight.declared):
            return limit != flight.declared
        return quota != flight.where.quota or (flight.guess and limit.cancellable != flight.declared.cancellable)

    def _keep_apart(self, flight: Flight) -> float:
        """Return for how long a try that has its slot has to wait, to keep side effects and early lookups apart."""
        clearance = self._company.clearance
        if not self.effect or flight.where.quota or self.machine.intent is Intent.SAVED:
            return clearance.keeps_back(flight)
        clearance.hear(flight)
        return clearance.hold(flight.where.host, self._session.flights, self._session.credit)

    def _hold_off(self, flight: Flight, seconds: float) -> None:
        self.waited, self.behind_guess, self.budget_wait = flight.waited, flight.behind_guess, flight.budget_wait
        if self.effect:
            self._company.spacing.hold(self, flight.where.gate, seconds)
        self.handle(HeldOff(seconds))

    def _save_intent(self) -> None:
        self._session.recorder.intent(self.key, self._intent_saved)

    def _intent_saved(self) -> None:
        self.handle(IntentSaved(self.flight.is_granted if self.flight else None))

    # The result.

    @property
    def _try(self) -> Flight:
        assert self.flight
        return self.flight

    def _promote(self) -> None:
        assert self.needed_at is not None
        self._gain(self.needed_at - self._try.started)
        self._try.promote()
        self.handle(Reconsider())

    def _claim(self) -> None:
        self._session.waste(self.call.quota).claimed(self)
        self._gain(self._ahead)
        self._session.hub.bulk.stir()

    def _gain(self, seconds: float) -> None:
        self._session.credit += seconds
        self._company.clearance.fanned += seconds if self.track else 0.0

    def _complete(self) -> None:
        self.request = self.own = None
        if self.flight and not self.effect:
            self._ahead = max(0.0, (self.needed_at or self.flight.ended_at) - self.flight.started)
            waste = self._session.waste(self.call.quota)
            if waste.is_strict or not self.key.endswith(".early"):  # By default, a read may cost one more copy.
                waste.finished(self, self.flight.cost(), self.needed_at is not None)

    def _write(self, parts: list[Part], is_awaited: bool) -> None:
        span, is_early = None, self.needed_at is None
        if parts[-1].last and self.flight and self.flight.ended:  # For the timeline, should no more be saved.
            span = self.flight.span("unused" if is_early else _fate_of(self.flight), self.needed_at)
        then = partial(self._note_saved, parts[-1].number + 1, is_early)
        self._session.recorder.parts(parts, self.effect, then, span, is_awaited)
        if span:  # The word that its try has ended is still in the line's buffer, and one frame can carry both.
            self._session.recorder.send_now()

    def _note_saved(self, count: int, is_early: bool) -> None:
        self.handle(Saved(count, is_early, is_made=bool(self.flight and not self.flight.by_node)))

    def _shelve(self, is_saved: bool) -> None:
        flight, self.flight = self.flight, None
        if flight:
            self._session.timeline.left_unused(flight.span("unused"), is_saved)
            if flight.receipt:
                self._session.leftovers.delete(flight.receipt)

    def _retire(self, saving: float) -> None:
        self._company.delays.ended(self)
        flight, self.flight = self.flight, None
        if flight:
            if flight.began_early:
                flight.waited, flight.behind_guess = self.waited, self.behind_guess
            self._session.recorder.span(flight.span(_fate_of(flight), self.needed_at, saving))


def _fate_of(flight: Flight) -> str:
    """Of a try whose answer the script gets."""
    return "early" if flight.began_early else "needed"


_ACTIONS: dict[Do, Callable[[Occurrence], None]] = {
    Do.PROPOSE: lambda call: call._session.proposals.add(call),
    Do.CLEAR: Occurrence._clear,
    Do.START_TRY: Occurrence._start_try,
    Do.SAVE_INTENT: Occurrence._save_intent,
    Do.TAKE_BACK_INTENT: lambda call: call._session.recorder.unsent(call.key),
    Do.ADMIT: lambda call: call._admit(call._try),
    Do.SEND: lambda call: call._try.send(),
    Do.PROMOTE: Occurrence._promote,
    Do.CLAIM: Occurrence._claim,
    Do.END_TRIES: lambda call: call._judge.end(call),
    Do.COMPLETE: Occurrence._complete,
    Do.VET: Occurrence._vet,
    Do.DEFER: lambda call: call._session.recorder.defer(call.key, partial(call.handle, On.ACTED)),
    Do.HURRY: lambda call: call._session.recorder.hurry(),
    Do.HOLD_BACK: lambda call: call._session.hold_back(call, True),
    Do.LET_GO: lambda call: call._session.hold_back(call, False),
    Do.CUT_STREAM: lambda call: call._session.on_stream_cut(),
}
