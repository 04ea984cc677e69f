"""One occurrence of one call at its gateway, through all its tries, until its result is saved. See `states`."""

from __future__ import annotations

import asyncio
import functools
import logging
import math
import time
from collections.abc import Callable
from itertools import count
from typing import Protocol

from lookahead.calls import couriers
from lookahead.calls.clearance import Clearance
from lookahead.calls.delays import Delays
from lookahead.calls.early_streams import awaits_other_endings, may_echo_later, spoils_stream, withheld_until
from lookahead.calls.flight import Flight
from lookahead.calls.interfaces import FlightSession, Pausable
from lookahead.calls.prefixes import Prompt, prompt_of
from lookahead.calls.purse import Purse
from lookahead.calls.retries import Retries
from lookahead.calls.scopes import scope_of
from lookahead.calls.spacing import Spacing
from lookahead.calls.states import DONE, MOVES, State
from lookahead.calls.tariff import Order
from lookahead.calls.timeline import Timeline
from lookahead.calls.verdicts import Verdict, is_turned_away, says_nothing
from lookahead.calls.vetting import Ruling, Vetting, awaits_rest, is_vetted, note_model
from lookahead.core.identity import is_lookup_key, is_stored, may_go_stale
from lookahead.core.messages import (
    LEAST_DELAY,
    REFUSED_FOR_GUESSES,
    STAND_IN,
    Arrived,
    Call,
    Failure,
    Kept,
    Need,
    Part,
    Request,
    hung_up,
)
from lookahead.core.nodes import GoAhead
from lookahead.core.orders import Accepted, Flying
from lookahead.dialects import asks_model, has_unseen_input, is_model_route, runs_model
from lookahead.dialects.size import Size, size_of
from lookahead.dialects.streaming import asks_for_stream
from lookahead.quota.congestion import Phase
from lookahead.quota.rates import Charge
from lookahead.store.base import Kind
from lookahead.store.record import Mark, Span, part_row
from lookahead.transport.framing import header

_log = logging.getLogger(__name__)
_numbers = count()
_LOOK_SECONDS = 0.05
_MOST_DEFERRED_BYTES = 1 << 20
_FAILED_FOR_GUESSES = (
    "this side effect failed while lookahead's early calls were at its server, which may yet have carried it out. "
    "A --quota for that server prevents this"
)
_OF_LOAD = Verdict.REFUSED, Verdict.DOUBTFUL


class _Proposals(Pausable, Protocol):
    def add(self, call: Occurrence) -> None: ...


class CallSession(FlightSession[Flight], Protocol):
    """A session, as its occurrences see it."""

    credit: float
    echoing: set[str]
    delays: Delays
    spacing: Spacing
    clearance: Clearance
    timeline: Timeline
    purse: Purse | None
    on_queued: Callable[[bool], None] | None
    on_stream_cut: Callable[[], None]

    @property
    def proposals(self) -> _Proposals: ...
    def hold_back(self, call: Occurrence, is_held: bool) -> None: ...
    def seat_to_await(self, quota: str | None) -> asyncio.Future[None] | None: ...
    def take_seat_wait(self, quota: str | None) -> tuple[float, bool]: ...
    def forget(self, call: Occurrence) -> None: ...
    def leave_open(self, call: Occurrence) -> None: ...
    def use(self, quota: str | None) -> None: ...
    def may_restart(self, key: str, began: Mark) -> bool: ...
    def recall_refuted(self) -> None: ...
    def park_failed(self, call: Occurrence, need: Need, reason: str) -> None: ...
    def retire(self, call: Occurrence, unseen: list[Part]) -> None: ...


class Occurrence:
    def __init__(self, session: CallSession, key: str, call: Call, request: Request | None) -> None:
        self.session, self.key, self.call, self.request = session, key, call, request
        self.state = State.NEW
        self.number = next(_numbers)  # A run's guesses are made in program order.
        self.effect = False
        self.odds = 1.0
        self.charge: Charge | None = None  # What its latest try as a guess counts for under limits by the minute.
        self.needed_at: float | None = None
        self.sent = 0.0  # As in `Need`, for the first try.
        self.own: Request | None = None  # Likewise.
        self.reading: tuple[str, ...] = ()  # Likewise.
        self.track: tuple[int, ...] = ()  # Likewise.
        self.will_request, self.url = False, ""  # Likewise.
        self.may_write_unseen = False  # Likewise.
        self.asked: Need | None = None  # For a side effect that the present attempt waits for.
        self.flight: Flight | None = None
        self.inherited = False  # An earlier attempt started it.
        self._weigh(request)
        self.waited, self.behind_guess = 0.0, False  # Before its present try.
        self.was_held_back, self.budget_wait = False, 0.0  # As in `Span`.
        self.rate_seconds_before = math.inf  # Its gate's `rate_seconds` when the script reached it.
        self._parts: list[Part] = []
        self._saved = self._shown = 0  # Counts of parts.
        self._deferred: list[Part] = []  # Its latest parts, if the script may read them and no write has them yet.
        self._was_deferred = False
        self._listening = True  # Whether the attempt wants its parts: not if it made them, or has not asked yet.
        self._intent: bool | None = None  # Whether an intent is saved yet, until the side effect is sent.
        self._never_left = False  # It is a side effect that failed before it was sent.
        self._was_undelivered = False
        self._began: Mark | None = None  # What the run had done when the script got the start of its answer.
        self._go_ahead: asyncio.Future[None] | None = None
        self._retries, self._vetting = Retries(), Vetting()
        self.was_doubted = False  # An answer to it has been taken for a busy page.
        self._awaits_funds = False  # It is in its present state because of its team's budget.
        self._wake: asyncio.TimerHandle | asyncio.Future[None] | None = None  # What it waits for, besides its flight.
        self._held_at = self._done_at = self._saving = self._ahead = 0.0

    def _weigh(self, request: Request | None) -> None:
        """Work out what the call counts for, and against whose limits."""
        is_billed = request is not None and runs_model(request, self.call.quota)
        is_counted = is_billed or self.call.quota
        self.size = size_of(request.body, request.url) if request and is_counted else Size(0, 0, None)
        self.estimate = self.size.likely if is_billed else 0  # Its likely bill.
        self.order: Order | None = None
        if request and is_billed:
            is_sure = bool(self.call.quota) or not self.effect or (is_model_route(request.url) and asks_model(request))
            self.order = Order(self.call.line, self.size, has_unseen_input(request, self.call.quota), is_sure)
        self.scope = scope_of(request, self.size.model if is_billed else "")
        self._head, self._model = request and request._replace(body=b""), self.size.model
        self.quota = self._choose_quota()
        self.prompt = prompt_of(request, self.scope) if request and is_billed else Prompt()

    def _choose_quota(self) -> str | None:
        """Quotas can change while a call waits, so each try asks as it lines up and again as it leaves."""
        selectors = self.session.hub.selectors
        if self.will_request and selectors.divides(self.call.quota):
            return None  # Only that request can tell.
        return selectors.choose(self.call.quota, self._head, self._model)

    @property
    def done(self) -> bool:
        """Its last part has come."""
        return self.state in DONE

    @property
    def is_provisional(self) -> bool:
        """Its agent may yet find it stale, so a resume must not find it saved."""
        return self.needed_at is None and may_go_stale(self.key)

    @property
    def failed_with(self) -> int:
        """The status of its last try, if that failed."""
        return self._retries.status

    @property
    def may_be_deleted(self) -> bool:
        """Whether, once its attempt is fenced, another gateway may take its stored answer for abandoned."""
        return bool(self.flight and self.flight.receipt and self.flight.receipt.was_entered and not self._saved)

    @property
    def is_unsent(self) -> bool:
        """It is a side effect that has an intent, and has not left yet."""
        return self._intent is not None and not self.done

    @property
    def is_last_try(self) -> bool:
        """It cannot be sent again, since it is a side effect or the script has the start of its answer."""
        return self.effect or bool(self._parts)

    @property
    def is_unanswered_effect(self) -> bool:
        """The gateway has sent it, and its outcome is not known yet."""
        is_sent = self.flight and self.flight.started and self.flight.by_node and not self.is_unsent
        return bool(self.effect and is_sent and not self._parts)

    @property
    def is_paced(self) -> bool:
        """The script has been given the start of the answer, and says when it has waited too long for more."""
        return bool(self._parts and self.request and self.request.is_paced and not self.session.detached)

    @property
    def heard_of_feed(self) -> int:
        """How many parts have come, if it is a GET's stream of events, which may have no end. Otherwise 0."""
        head = self._parts[0].head if self.may_be_endless else None
        return len(self._parts) if head and "text/event-stream" in header(head.headers, "content-type") else 0

    @property
    def may_be_endless(self) -> bool:
        """It is a GET whose answer has begun, and states no length."""
        head = self._parts[0].head if self._parts and self.request and self.request.method == "GET" else None
        return head is not None and not header(head.headers, "content-length")

    @property
    def is_owed(self) -> bool:
        """The script may have the start of this read's answer, and only this gateway can get the rest."""
        is_ours = self.flight and self.flight.by_node and not self.flight.at_runner
        is_unsaved = (self._saved or self._was_deferred) and (self._saved < len(self._parts) or not self.done)
        return bool(is_ours and is_unsaved and not (self.effect or self.may_be_endless))

    # From the session.

    def leave_for_next_owner(self) -> None:
        """Save the whole answer in rows that the store takes from a gateway that has lost the run."""
        for part in self._parts if self.is_owed and self.done and not self._parts[-1].failure else ():
            self.session.recorder.row(part_row(part, False)._replace(kind=Kind.LEFT))

    def go_ahead(self) -> None:
        if self._go_ahead and not self._go_ahead.done():
            self._intent = None
            self._go_ahead.set_result(None)

    def propose(self) -> None:
        """Have this guess launched when its run can afford it."""
        self._move(State.PROPOSED)
        self.session.proposals.add(self)

    def launch(self) -> None:
        is_guess, hub, purse = self.needed_at is None, self.session.hub, self.session.purse
        self.quota = self._choose_quota()
        if self.key in self.session.revoked:  # The agent's `Leave` brings us back here.
            self._move(State.DEFERRED if is_guess else State.HELD)
        elif is_guess and (self.call.tool in self.session.echoing or self._might_stay_stored()):
            self._move(State.DEFERRED)
        elif is_guess and (turn := hub.prefixes.follow(self.prompt)):
            self._wait_for(turn)
        elif not (is_guess or self.sent) and (seat := self.session.seat_to_await(self.quota)):
            self._wait_for(seat)
        elif not is_guess and (seconds := self._hold()) > 0:
            self._wait_for(seconds)
        elif purse and (funds := purse.turn_for(self)):
            self._wait_for(funds)
            self._awaits_funds = True
        else:
            self._move(State.GUESSING if is_guess else State.FETCHING)
            self.session.use(self.quota)
            self.flight = Flight(self, self.session)
            if purse:
                purse.open(self, self.flight)
            if not is_guess and self.session.on_queued:
                asyncio.get_running_loop().call_soon(self._say_if_queued, self.flight)

    def _might_stay_stored(self) -> bool:
        """A cancellable quota hangs up on a guess, and its answer's id, by which to delete it, is then never known."""
        return is_stored(self.key) and self.session.hub.gate_for(self.quota, None)[0].quota.limit.cancellable

    def take_over(self, flying: Flying, order: couriers.Order) -> None:
        """Go on with a try that the script's runner began for an earlier gateway."""
        if flying.is_needed:
            self.needed_at = time.time() - flying.age * (not flying.began_early)
        else:
            self._move(State.PROPOSED)
        self._move(State.FETCHING if flying.is_needed else State.GUESSING)
        self.session.use(self.quota)
        self.flight = Flight(self, self.session, order)
        if self.session.purse:
            self.session.purse.open(self, self.flight)
        self.flight.take_over(flying)
        if flying.seen:
            self._shown = len(flying.seen)
            self._accept(list(flying.seen))

    def launch_now(self) -> None:
        """Send a deferred guess, whatever it was waiting for."""
        self.stop("dropped")
        self._move(State.PROPOSED)
        self.launch()

    def need(self, call: Call, request: Request | None, effect: bool) -> None:
        if self.needed_at is not None:
            self._listening = True
            self._show(self._saved)
            self._retire()
            return
        is_provisional, session = self.is_provisional, self.session
        if self.flight:
            self.flight.track = self.track
            if self.flight.receipt:
                self.flight.receipt.reach()
        has_other_quota = call.quota != self.call.quota
        self.call, self.effect, self.needed_at = call, effect, time.time()
        if self.state is State.NEW or has_other_quota:
            self._weigh(request or self.own)
        if self.key.startswith(STAND_IN):  # Its request only names its quota. The earlier gateway has counted it.
            self.own, self.size, self.estimate, self.order, self.prompt = None, Size(0, 0, None), 0, None, Prompt()
        gate, _ = session.hub.gate_for(self.quota, request)
        self.rate_seconds_before = gate.rate_seconds()
        if request and gate.quota.drains and asks_for_stream(request) is not False:
            gate.quota.streams.setdefault(call.tool, True)
        is_sent = self.done or bool(self.flight and self.flight.started)
        gate.reached(self.charge if is_sent and not has_other_quota else None)
        if self.state is State.NEW:
            gate.quota.congestion.relied_on(session.run, gate.now(), 0.0 if effect else session.credit)
        if effect:
            gate.quota.congestion.will_act(gate.now(), self.scope)
        self.waited, self.behind_guess = session.take_seat_wait(self.quota)
        if self.done:
            self._move(State.ANSWERED)
            self._vetting.reached(request)
            session.waste(call.quota).claimed(self)
            if self.flight:
                self.flight.blame.used(self.flight, session.credit, is_in_flight=False)
            self._gain(self._ahead)
            session.hub.bulk.stir()
            if is_provisional or self._vetting.is_open:
                self._done_at = time.monotonic()
                self._save_if_trusted()
            elif self._saved < len(self._parts):
                self._done_at = time.monotonic()
                session.recorder.hurry()
            self._retire()
            return
        self.request = request
        if self.flight and self.flight.started:
            self._move(State.FETCHING)
            self.flight.blame.used(self.flight, session.credit, is_in_flight=True)
            self._gain(self.needed_at - self.flight.started)
            self.flight.promote()
            self._take(self.flight)
        else:
            if self.flight and not self.flight.admitted:
                self.was_held_back = gate.now() - self.flight.asked_at >= LEAST_DELAY
            self.stop("dropped")
            self.launch()

    def _gain(self, seconds: float) -> None:
        self.session.credit += seconds
        self.session.clearance.fanned += seconds if self.track else 0.0

    def stop(self, fate: str) -> None:
        """Give up the try that is under way or to come. The caller then moves it to its next state."""
        if self._wake:
            self._wake.cancel()
        flight, self.flight, self._wake = self.flight, None, None
        if flight:
            flight.disown(fate)

    def put(self, part: Part) -> None:
        """A part from the script or its agent."""
        flight = self.flight
        if self.done or not flight or flight.by_node or not flight.started:
            return
        self._listening = flight.began_early
        flight.note(part)
        is_refusal = part.head is not None and is_turned_away(part)
        may_retry = part.head is not None and self._may_retry(part)
        is_own_read = is_refusal and self.url and flight.verdict in _OF_LOAD  # No node can send that again either.
        is_blamed = not part.number and bool(self.effect or is_own_read) and flight.blames_guesses()
        if part.last:
            flight.land(part)
        if is_blamed and not (is_refusal or may_retry):
            self._blame_guesses(part)
        else:
            flight.held.append(part._replace(blames_guesses=is_blamed))
            self._take(flight)

    def leave(self, unused: bool = False) -> Part | None:
        """The script or its agent has hung up. Returns a part with which to `close` what it has seen."""
        flight = self.flight
        if self.done:
            return None
        self.session.delays.ended(self)
        if flight and flight.started and not flight.by_node:
            failed_guess = flight.began_early and not self._parts
            flight.end(hung_up=bool(self._parts) or (flight.is_request and not unused), unused=unused)
            self.stop("failed" if failed_guess else "needed")
            if failed_guess and self.needed_at is not None:
                self.launch()
                return None
        self.abort()
        if not self._parts:
            self.session.forget(self)
            return None
        return hung_up(self.key, len(self._parts))

    def hang_up(self) -> None:
        if not self.done:
            self.abort()
            self.close(hung_up(self.key, len(self._parts)))

    def close(self, last: Part) -> None:
        self._listening = False
        self._accept([last])

    def abort(self) -> None:
        """Stop for good."""
        self._save_deferred()
        if self.is_unsent:
            self.session.recorder.unsent(self.key)
        self._intent = None
        self.stop("dropped" if self.needed_at is None else "needed")
        self._retries.end()
        self._vetting.end()
        self.session.spacing.ended(self)
        if not self.done and self.state is not State.DROPPED:
            self._move(State.DROPPED)

    def give_up(self) -> None:
        """Stop for good, and leave the session."""
        self.abort()
        self.session.forget(self)

    def detach(self) -> bool:
        """The attempt is over. Returns whether this is of use to the next."""
        self._listening = False
        self._save_deferred()
        if self._never_left:  # Another attempt may send it, so only the store can say whether its failure counts.
            return False
        if self._vetting.is_open and self.needed_at is not None:
            self.abort()
            return False
        flight = self.flight
        is_sent = flight and flight.started and flight.by_node and not self.is_unsent
        if self.needed_at is not None and (self.done or is_sent):
            return True
        if self.done and flight:
            is_saved = not (self.is_provisional or self._vetting.is_open)
            self.session.timeline.left_unused(flight.span("unused", None, self._saving), is_saved)
            self.flight = None
            if flight.receipt:
                self.session.leftovers.delete(flight.receipt)
        else:
            self.abort()
        return False

    def move_to(self, session: CallSession) -> None:
        """Carry on for a later attempt. What the earlier one wrote last may have been fenced."""
        self.session, self.inherited, self._shown, self.asked = session, True, 0, None
        if self.flight and not self.flight.ended:
            self.flight.session.landed(self.flight)
            self.flight.session = session
            session.flights.add(self.flight)
        if not self._vetting.is_open:
            self._save(self._parts[self._saved :])

    # From its flight.

    def left_queue(self) -> None:
        self.session.hold_back(self, False)

    def admitted(self, flight: Flight) -> None:
        if self._intent is None and self.session.hub.gate_for(self._choose_quota(), self.request)[0] is not flight.gate:
            self.stop("dropped")
            self._go_on()
        elif seconds := self.session.clearance.keeps_back(flight):
            self.stop("dropped")
            self._wait_for(seconds)
        elif not self.effect or self._intent:
            if not (flight.by_node and self.session.asks_first):
                self._intent = None
            flight.send()
        else:
            self._intent = False
            self.session.recorder.intent(self.key, self._intent_saved)

    async def connected(self) -> None:
        """Returns once the request may be written."""
        if self.is_unsent:
            self._go_ahead = asyncio.get_running_loop().create_future()
            self.session.send(GoAhead(self.key))
            await self._go_ahead

    def _intent_saved(self) -> None:
        if self._intent is None or not self.flight:
            return
        self._intent = True
        if self.session.hub.may_send():
            self.admitted(self.flight)
        else:  # The slot may be another gateway's by now.
            self.stop("dropped")
            self.launch()

    def preempted(self) -> None:
        self.stop("preempted")
        self.propose()

    def called_off(self) -> None:
        """The gateway is losing its share. A stream whose start the script has seen cannot be asked for again."""
        if self.needed_at is None:
            self.preempted()
        elif not self._parts:
            self.stop("failed")
            if self.session.detached:
                self.give_up()
            else:
                self.launch()

    def undelivered(self) -> None:
        """The runner could not send this try, or can no longer pass its answer on."""
        self.stop("failed")
        if self._parts or not self._listening:
            self.give_up()
            if self._parts and not self.session.detached:
                self.session.on_stream_cut()
        elif self.needed_at is None or self._was_undelivered:
            self._wait_for(_LOOK_SECONDS)
        else:
            self.inherited, self._was_undelivered = False, True
            self.launch()

    def put_off(self) -> None:
        """This guess has to wait for the script."""
        self.stop("preempted")
        self._move(State.DEFERRED)

    def arrived(self, flight: Flight, part: Part) -> None:
        if part.head and flight.is_success and flight.gate.quota.drains and self.request:
            has_no_end = not (part.last or header(part.head.headers, "content-length"))
            flight.gate.quota.streams[self.call.tool] = has_no_end and asks_for_stream(self.request) is not False
        discard, is_blamed = self._must_discard(flight), self._fails_for_guesses(flight)
        if part.last:
            flight.land(part)
        if discard:
            self._try_again(flight)
        elif part.failure and part.failure.kind != "too_large" and self._leave_open(flight):
            return
        elif is_blamed:
            self._blame_guesses(part)
        else:
            flight.held.append(part)
            self._take(flight)

    def timed_out(self, flight: Flight, failure: Part) -> None:
        """The script's own timeout has passed, and the server has not let go."""
        if self._must_discard(flight):
            self._try_again(flight)
        elif not self._leave_open(flight):
            is_blamed = self._fails_for_guesses(flight)
            if self.is_unsent:
                failure = failure._replace(failure=Failure("connect_timeout", "timed out"))
            elif self._parts and (fault := spoils_stream(flight)):
                failure = failure._replace(failure=Failure("ours", fault))
            self.stop("needed")
            self._blame_guesses(failure) if is_blamed else self._accept([failure])

    def _may_retry(self, part: Part) -> bool:
        """Tell whether this is a refusal or a bare failure, and the script would notice anything but a retry."""
        is_watched = self.session.detached or not self.asked or self.asked.may_retry
        return is_watched and (says_nothing(part) or (part.head is not None and is_turned_away(part)))

    def _blame_guesses(self, part: Part) -> None:
        """Mark the failure, so that the script parks unless its client retries, or else save it as no outcome."""
        if self._may_retry(part) and (part.head or (self.flight and self.flight.by_node)):
            self._accept([part._replace(blames_guesses=True)])
            return
        self.abort()
        if self.asked and not self.session.detached:
            reason = REFUSED_FOR_GUESSES if is_turned_away(part) else _FAILED_FOR_GUESSES
            self.session.park_failed(self, self.asked, reason)
        else:
            self.session.leave_open(self)

    def _leave_open(self, flight: Flight) -> bool:
        """A side effect may have been done, so a failure that may be the gateway's own is not its outcome."""
        if is_in_doubt := self.effect and flight.may_be_ours and not self.is_unsent:
            self.abort()
            self.session.leave_open(self)
        return is_in_doubt

    # States, and waiting between tries.

    def _move(self, state: State) -> None:
        if state not in MOVES[self.state]:  # The tests make this fatal. Here it must not stop the gateway's other runs.
            self.session.hub.counters["illegal_moves"] += 1
            _log.error("call %s of run %r went from %s to %s", self.key, self.session.run, self.state.name, state.name)
        if self.state is State.HELD and self._awaits_funds:
            self.budget_wait += time.monotonic() - self._held_at
        elif self.state is State.HELD:
            seconds = time.monotonic() - self._held_at
            self.waited, self.behind_guess = self.waited + seconds, True
            self.session.credit -= seconds
        self.state, self._held_at, self._awaits_funds = state, time.monotonic(), False
        if state is not State.FETCHING or (self.flight and self.flight.admitted):
            self.session.hold_back(self, state is State.HELD)

    def _say_if_queued(self, flight: Flight) -> None:
        if flight is self.flight and not flight.ended:
            self.session.hold_back(self, not flight.admitted)

    def _hold(self) -> float:
        """For how long a needed call waits for its provider. One that we cannot send again waits until it is sure."""
        if self.sent:
            return 0.0
        gate, _ = self.session.hub.gate_for(self.quota, self.request)
        credit = math.inf if self.effect or self.request is None else self.session.credit
        congestion, pause = gate.quota.congestion, 0.0
        if congestion.phase is not Phase.CALM:
            pause = congestion.hold(gate.now(), credit, self.scope, self.session.run)
        seconds = max(self._retries.hold(self.needed_at or 0.0), pause)
        if not self.effect:
            return seconds
        url = self.request.url if self.request else self.url
        if seconds <= 0 and url and self.quota not in self.session.hub.gates:
            seconds = self.session.clearance.hold(self.session.hub.host(url), self.session.flights, self.session.credit)
        return self.session.spacing.hold(self, gate, seconds)

    def _wait_for(self, what: float | asyncio.Future[None]) -> None:
        """Go on after so many seconds, or when this is done."""
        self._move(State.DEFERRED if self.needed_at is None else State.HELD)
        if isinstance(what, asyncio.Future):
            self._wake = what
            what.add_done_callback(lambda _: self._go_on() if self._wake is what else None)
        else:
            self._wake = asyncio.get_running_loop().call_later(what + 0.001, self._go_on)  # A timer may round down.

    def _go_on(self) -> None:
        self._wake = None
        self.propose() if self.needed_at is None else self.launch()

    def _must_discard(self, flight: Flight) -> bool:
        return not self._parts and (not self.effect or self._may_resend(flight)) and self._retries.hides(flight)

    def _may_resend(self, flight: Flight) -> bool:
        """Tell whether a side effect that has failed may go again, as it is idempotent or has provably not left."""
        if not self.asked or flight.verdict is Verdict.FINE or self.session.spacing.is_overtaken(self):
            return False
        if self.asked.may_repeat and flight.verdict in _OF_LOAD:
            return True
        is_safe = flight.never_left or self.is_unsent or (self.asked.may_repeat and flight.status >= 500)
        return is_safe and flight.blames_guesses()

    def _fails_for_guesses(self, flight: Flight) -> bool:
        """Tell whether the script is about to get a side effect's failure that plain Python might not have met."""
        return self.effect and not self._parts and flight.blames_guesses()

    def _try_again(self, flight: Flight) -> None:
        self.stop("failed")
        if flight.echoes.are_found and flight.verdict is Verdict.FINE:
            self.session.echoing.add(self.call.tool)
        elif flight.began_early and flight.is_stream and flight.status == 200 and not flight.is_success:
            self.session.stream_failed_at = time.monotonic()
        if self.needed_at is None:
            seconds = self._retries.next_guess(flight)
            self._move(State.DEFERRED) if seconds is None else self._wait_for(seconds)
        elif self.session.detached:
            self.give_up()
        else:
            lost = time.time() - max(self.needed_at, flight.started)
            self.waited, self.behind_guess = flight.waited + lost, True
            room = self._retries.next_need(flight)
            self._wait_for(room) if room else self.launch()

    # The result.

    def _take(self, flight: Flight) -> None:
        """Accept the parts that have come, unless this may yet turn out to be a failed guess."""
        held = flight.held
        if not held:
            return
        if not held[-1].last and not self._parts and flight.began_early:
            head = held[0].head
            if flight.guess or not head or (header(head.headers, "content-length") and not flight.is_stream):
                return
            if may_echo_later(flight, is_model=bool(self.estimate)):
                self._try_again(flight)
                return
        if self._wake:
            self._wake.cancel()
            self._wake = None
        if not self._parts and self.request and is_vetted(flight):
            if left := awaits_rest(flight):
                self._wake = asyncio.get_running_loop().call_later(left + 0.001, self._take, flight)
                return
            if held[-1].last and not self._vet(flight, self.request):
                return
        elif held[-1].last and self.request and is_vetted(flight):
            note_model(flight, self.request, [*self._parts, *held])
        if self._parts and flight.by_node:
            if fault := spoils_stream(flight):
                self._spoil(Part(self.key, held[0].number, b"", True, None, Failure("ours", fault)))
                return
            if awaits_other_endings(flight):
                self._wake = asyncio.get_running_loop().call_later(_LOOK_SECONDS, self._take, flight)
                return
        is_withheld = not (held[-1].last or self._parts or self.effect) and flight.by_node and self.estimate
        if is_withheld and (left := withheld_until(flight, self.needed_at or 0.0) - time.time()) > 0:
            flight.withheld_to = math.inf
            self._wake = asyncio.get_running_loop().call_later(left + 0.001, self._take, flight)
            return
        if flight.withheld_to == math.inf:
            flight.withheld_to = time.time()
        flight.held = []
        self._accept(held)

    def _spoil(self, failure: Part) -> None:
        """End a stream that guesses may have harmed. The run parks at that, unless it can ask again."""
        if self.estimate and not self.effect and self._began and self.session.may_restart(self.key, self._began):
            self.undelivered()
        else:
            self.stop("needed")
            self._accept([failure])

    def _vet(self, flight: Flight, request: Request) -> bool:
        """Tell whether a lookup's whole answer may be shown to the shadow. If not, the call goes again."""
        if self._vetting.arrived(flight, request, self.session.credit):
            self.session.recall_refuted()
        if is_doubted := self._vetting.rule(flight) is Ruling.ASK_AGAIN:
            self._ask_again(flight)
        return not is_doubted

    def recall_if_refuted(self) -> None:
        if self.state is State.EARLY and self.flight and self._vetting.is_refuted:
            self._ask_again(self.flight)

    def _ask_again(self, flight: Flight) -> None:
        """Take back an answer that may be a busy page. The agent has it only until the next one's first part comes."""
        self.session.waste(self.call.quota).withdraw(self)
        self.request, self._parts, self._shown, self.was_doubted = self._vetting.request, [], 0, True
        self.stop("failed")
        if self.needed_at is None:
            seconds = self._vetting.next_guess(flight)
            self._move(State.DEFERRED) if seconds is None else self._wait_for(seconds)
        elif self.session.detached:
            self.give_up()
        else:
            self.session.credit -= flight.ended_at - flight.started
            self._wait_for(self._vetting.next_need(flight))

    def _save_if_trusted(self) -> None:
        """The script has reached a whole answer, which it gets only once that is saved."""
        ruling = self._vetting.rule(self.flight, is_needed=True) if self.flight else Ruling.KEEP
        if self.flight and ruling is Ruling.ASK_AGAIN:
            self._ask_again(self.flight)
        elif ruling is Ruling.WAIT:
            self._wake = asyncio.get_running_loop().call_later(_LOOK_SECONDS / 5, self._save_if_trusted)
        else:
            self._save(self._parts)

    def _accept(self, parts: list[Part]) -> None:
        self._retries.end()
        self._vetting.end()
        if self.is_unsent:  # With its intent taken back, the store takes this failure only from the run's owner.
            self._never_left, self._intent = True, None
            self.session.recorder.unsent(self.key)
        self._parts += parts
        self._began = self._began or self.session.recorder.mark
        self.session.spacing.ended(self)
        if parts[-1].last:
            self._move(State.EARLY if self.needed_at is None else State.ANSWERED)
            self._done_at, self.request, self.own = time.monotonic(), None, None
            if self.flight and not self.effect:
                self._ahead = max(0.0, (self.needed_at or self.flight.ended_at) - self.flight.started)
                waste = self.session.waste(self.call.quota)
                if waste.is_strict or not self.key.endswith(".early"):  # By default, a read may cost one more copy.
                    waste.finished(self, self.flight.cost(), self.needed_at is not None)
        self._show()
        if self._vetting.is_open and self.needed_at is not None:
            self._save_if_trusted()
        elif not (self.is_provisional or self._vetting.is_open):
            self._save(parts)

    def _save(self, parts: list[Part]) -> None:
        if not parts:
            return
        parts, self._deferred = self._deferred + parts, []
        if self._may_defer and sum(len(part.data) for part in parts) < _MOST_DEFERRED_BYTES:
            self._deferred, self._was_deferred = parts, True
            self.session.recorder.defer(self.key, self._save_deferred)
            self.session.send(Kept(self.key, parts[-1].number, is_deferred=True))
        else:
            self._write(parts, awaited=self.needed_at is not None)

    @property
    def _may_defer(self) -> bool:
        """Whether the script may read on unsaved, since a resume would ask again unless it had recorded an act.

        A local script's acts do not wait for the recorder. Nor may the id of a stored answer be seen and not saved.
        """
        is_read = self.state is State.FETCHING and self._listening and self.session.asks_first
        is_models = self.estimate and not (self.effect or is_lookup_key(self.key) or is_stored(self.key))
        return bool(is_read and is_models and self.flight and self.flight.by_node and not self.may_write_unseen)

    def _save_deferred(self) -> None:
        if parts := self._deferred:
            self._deferred = []
            self._write(parts, awaited=False)

    def _write(self, parts: list[Part], awaited: bool) -> None:
        then = functools.partial(self._kept, parts[-1].number + 1, self.needed_at is None)
        span = self._span_to_keep() if parts[-1].last else None
        self.session.recorder.parts(parts, self.effect, then, span, awaited)

    def _span_to_keep(self) -> Span | None:
        """Return what the timeline is to say of this call, should its gateway be lost before it can say more."""
        if not (self.flight and self.flight.ended):
            return None
        fate = "unused" if self.needed_at is None else "early" if self.flight.began_early else "needed"
        return self.flight.span(fate, self.needed_at)

    def _show(self, saved: int = 0) -> None:
        if self._listening:
            for part in self._parts[self._shown :]:
                if self.flight and self.flight.moves_with_script and (part.data or part.head):
                    self.session.send(Accepted(self.key, part.number, part.last, self._ahead))
                else:
                    self.session.send(Arrived(part, self._ahead))
            self._shown = len(self._parts)
            if saved:
                self.session.send(Kept(self.key, saved - 1))

    def _kept(self, count: int, is_early: bool) -> None:
        if not self._saved < count <= len(self._parts):
            return
        self._saved = count
        if self._listening or self._was_deferred or (self.flight and not self.flight.by_node):
            self.session.send(Kept(self.key, count - 1, self._parts[0].blames_guesses, is_early))
        if self.done and count == len(self._parts):
            self._saving = 0.0 if self.needed_at is None else time.monotonic() - self._done_at
            if self._listening:
                self._parts, self._saved, self._shown = [], 0, 0
            self._retire()

    def _retire(self) -> None:
        if not self.done or self._saved < len(self._parts) or self.needed_at is None:
            return
        if self.state is State.ANSWERED:
            self._move(State.RETIRED)
        self.session.delays.ended(self)
        flight, self.flight = self.flight, None
        if flight:
            if flight.began_early:
                flight.waited, flight.behind_guess = self.waited, self.behind_guess
            fate = "early" if flight.began_early else "needed"
            self.session.recorder.span(flight.span(fate, self.needed_at, self._saving))
        self.session.retire(self, self._parts if self.inherited and not self._listening else [])
