"""One try at one call: it waits for a slot, goes to the server, and holds the slot for as long as the server does."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import logging
import time
import weakref
from collections.abc import AsyncGenerator, Iterator

from lookahead.calls import bulk
from lookahead.calls.blame import Blame
from lookahead.calls.couriers import Courier, Order, Undelivered
from lookahead.calls.echoes import Echoes
from lookahead.calls.hosts import Stamp
from lookahead.calls.interfaces import FlightOwner, FlightSession
from lookahead.calls.ledger import OWN, Entry
from lookahead.calls.leftovers import Receipt
from lookahead.calls.tariff import weight_of
from lookahead.calls.verdicts import Verdict, is_turned_away, judge, may_be_load, may_be_rate
from lookahead.calls.waste import Cost
from lookahead.core import orders
from lookahead.core.identity import is_stored
from lookahead.core.messages import STAND_IN, UNSENT, Failure, Granted, Part, Request, Revoked, error_of
from lookahead.core.orders import Send
from lookahead.dialects.errors import Cause
from lookahead.dialects.hints import Hints, hints_of
from lookahead.dialects.reader import Reader
from lookahead.dialects.streaming import asks_for_stream, place_of
from lookahead.quota.congestion import LONGEST_PAUSE, Congestion
from lookahead.quota.evidence import Evidence
from lookahead.quota.fairness import FIRST
from lookahead.quota.limit import RATES, SLOWEST_SECONDS
from lookahead.quota.machine import MOVING_SECONDS
from lookahead.quota.rates import BUCKETS
from lookahead.store.record import RUNNER_LOST, Span
from lookahead.transport import digests, framing
from lookahead.upstream.client import signs_in_connection
from lookahead.upstream.deadlines import Watchdog

_log = logging.getLogger(__name__)
MOVED = "moved"  # The fate of a try that another gateway may go on with. That one records it.
_DRAIN_TIMEOUTS, _DRAIN_SECONDS = 10, 120.0  # A server that stays silent for the shorter of these has given up too.
_LEEWAY = 1.5  # A declared rate may be this far below the one that its provider states, as a margin.
_NOTICE_SECONDS = 1.0  # For a server that only feeds a stream to see that its reader has gone.
_LOOK_SECONDS = 0.02
_UNDER_QUOTA = 3  # A declared quota that is kept speaks against guesses, so it takes this many failures to blame them.


def _patience(timeout: float) -> float:
    return min(timeout * _DRAIN_TIMEOUTS, timeout + _DRAIN_SECONDS)


def _may_be_shut_out(part: Part) -> bool:
    """Tell whether this is how a firewall, or a server that admits only the gateways' addresses, answers a runner."""
    return part.failure.kind in UNSENT if part.failure else part.head is not None and part.head.status == 403


def _origin_of(request: Request) -> str:
    return "/".join(request.url.split("/", 3)[:3])


def _progressed(reference: weakref.ref[Flight]) -> None:
    """The reference is weak, since a response may wait for the collector, and must not keep a request alive."""
    if (flight := reference()) and flight._watchdog:
        flight._watchdog.restart()


def _may_time_out(reference: weakref.ref[Flight]) -> bool:
    flight = reference()
    return flight is None or flight._may_time_out()


class Flight:
    """The script's runner or this gateway sends the request. With none, the script or its agent makes the call."""

    def __init__(
        self, owner: FlightOwner[Flight], session: FlightSession[Flight], adopted: Order | None = None
    ) -> None:
        """An `adopted` try is in flight already, under a slot that stays with the gateway that ordered it."""
        self.owner: FlightOwner[Flight] | None = owner  # None once its answer is not wanted.
        self.session = session
        self.run, self.key, self.call, self.effect = session.run, owner.key, owner.call, owner.effect
        self.request: Request | None = owner.request
        self.by_node = owner.request is not None  # A runner or this gateway sends it.
        self.at_runner, self.is_adopted = adopted, adopted is not None
        self._courier: Courier | None = None
        self.name = ""  # Its `orders.try_name`, if a runner sends it.
        self._entry: Entry | None = None  # Where the ledger counts it.
        self.sent, owner.sent = owner.sent, 0.0  # When the script sent it, if the script holds its connection.
        self.timeout = owner.request.read_timeout if owner.request else None
        self._shape = shape._replace(body=b"") if (shape := owner.request or owner.own) else None
        self._has_begun = self._has_said_done = False
        self._had_company = False  # A guess of its own run was at the same provider when it was sent, or since.
        self.was_among_guesses = False  # The same for any run's guesses, up to its last part.
        self._failed_with = owner.failed_with
        self.crowd = 0  # The most guesses that its provider is known to have had meanwhile.
        self._is_counted = False  # In its provider's `Evidence`.
        self.answered_at = self._first_data_at = self._heard_at = self.last_data_at = 0.0
        self.began_early = self.guess = owner.needed_at is None  # `guess` turns false when the script reaches it.
        self.odds = owner.odds if self.guess else 1.0
        self.held: list[Part] = []  # Parts that have come, and that the owner has not taken yet.
        self.withheld_to: float | None = None  # If its start has been kept from the script, until what time of day.
        self.admitted = self.ended = False
        self.started = self.ended_at = 0.0
        self.sent_at = 0.0  # `started` on the monotonic clock.
        self.verdict, self.status, self.is_too_large = Verdict.FINE, 0, False
        self.retry_after: float | None = None
        self._may_be_rate = self._is_rejected = False
        self.is_broken = False  # Its connection failed, or brought an unreadable head, which goes by status 502.
        self.never_left = False  # It has failed before any of it was written.
        self.error = ""  # As in `Span`.
        self.waited, self.behind_guess = owner.waited, owner.behind_guess  # Its earlier tries' waits included.
        self.track = owner.track
        self.stamp = Stamp(0.0, 0, 0)
        self._overdue = self._is_billed = self._is_whole = self._is_unsent = False
        self.is_free = False  # Its request goes, and is billed, under another key.
        self._is_held = self.effect and self.by_node and session.asks_first  # Until its runner lets it go.
        self._fate = "dropped"
        self._parts = self._bytes = self.overdue_part = 0
        self._has_length = False
        self._number, self._size = owner.number, owner.size
        self._order, self.scope = owner.order, owner.scope
        self._reader = Reader(owner.estimate > 0, shape.url if shape else "")
        self.receipt: Receipt | None = None  # For a guess whose answer the provider stores.
        if self.guess and owner.request and is_stored(self.key):
            self.receipt = session.leftovers.receipt(self.key, owner.request)
        self.echoes = Echoes(digests.drawn_ids(owner.request) if self.guess and owner.request else [])
        self.witness: Flight | None = None  # A guess that was sent again, to see how it ends when it is alone.
        self._task: asyncio.Task[None] | None = None
        self._watchdog: Watchdog | None = None

        hub = session.hub
        self._shared_tokens = hub.prefixes.shared_tokens(owner.prompt)
        hub.prefixes.lead(self, owner.prompt)
        self.gate, self.host = hub.gate_for(owner.quota, self.request)
        url = shape.url if shape else owner.url
        self.server = self.host or (hub.host(url) if url else None)  # Its host, also if a quota governs it.
        self.blame = Blame(self.run, self.scope, self.gate, self.server.gate if self.server else None)
        quota, now, tokens = self.gate.quota, self.gate.now(), self._size.most
        self._drains = quota.drains
        weight = weight_of(self._size, self._order, shape.url if shape else "", hub.prefixes.cold(owner.prompt))
        self._weight = weight
        self._declared = hub.declared.get(owner.quota or "")
        self.asked_at, self._rate_seconds_before, self._rate_wait = now, owner.rate_seconds_before, 0.0
        self._was_held_back, self._budget_wait = owner.was_held_back, owner.budget_wait
        self._has_slot = not adopted  # Or a claim on one.
        self._cut_off: asyncio.TimerHandle | None = None
        if self.guess:
            session.waste(self.call.quota).opened(self, self._order)
        later = self.effect or self._is_written_by_node
        if adopted:
            self.admitted = True
        elif self.guess:
            quota.guess(self, self.run, now, self.odds, tokens, session.owner, owner.number, weight, self.scope, later)
        elif self.key.startswith(STAND_IN):  # Its call is at the server already.
            quota.need(self, self.run, now, tokens, session.owner._replace(priority=FIRST))
        else:
            quota.need(self, self.run, now, tokens, session.owner, weight, leaves_later=later, scope=self.scope)
            if owner.reading:
                self._ask_own_streams(owner.reading, now)
        if self.server:
            self.server.users += 1
        self.gate.stir()
        session.flights.add(self)
        if self.sent:
            self.send()

    def _ask_own_streams(self, keys: tuple[str, ...], since: float) -> None:
        """The script waits for this call in the middle of streams that may never end, so their slots give way."""
        if self.admitted or self.ended:
            return
        waited = self.gate.now() - since
        for stream in self.session.flights:
            patience = self._longest() if stream.only_listens else SLOWEST_SECONDS
            if stream.key in keys and stream.gate is self.gate and stream._has_slot and waited >= patience:
                stream._has_slot = stream._drains = False
                self.gate.quota.release(stream, self.gate.now(), hung_up=True)
                self.gate.stir()
        asyncio.get_running_loop().call_later(_NOTICE_SECONDS, self._ask_own_streams, keys, since)

    # From the gate.

    def admit(self, waited: float, behind_guess: bool) -> None:
        self.admitted, self.waited, self.behind_guess = True, self.waited + waited, self.behind_guess or behind_guess
        self._rate_wait = max(0.0, min(self.waited, self.gate.rate_seconds() - self._rate_seconds_before))
        assert self.owner
        if self.guess and not self.ended:
            self.owner.charge = self.gate.quota.charge_of(self)
        self.owner.left_queue()
        if self.sent:
            return
        self._courier, hub = self._choose_courier(), self.session.hub
        if hub.ledger and self._declared and self._declared.slots is not None:
            self._entry = self.owner.quota or "", self._courier.link if self._courier else OWN
            hub.ledger.take(self, self._entry, self._begin)
        else:
            self._begin()

    def _begin(self) -> None:
        if self.ended or not self.owner:
            return
        if self.session.hub.may_send():
            self.owner.admitted(self)
        else:  # The lease has run out during the wait for the ledger.
            asyncio.get_running_loop().call_later(_LOOK_SECONDS, self._begin)

    def _choose_courier(self) -> Courier | None:
        """Return the link to the runner that is to send this request, or None if this gateway has to.

        Only this gateway can hang up on a guess whose runner has gone silent, as a cancellable quota needs. It also has
        the connections that have carried the script's side effects and sign-ins, by which a server may know the script.
        An answer on whose start the script may act has to outlive the runner: see `runner.habits`.
        """
        courier, request, bound = self.session.courier, self.request, self.session.bound_origins
        if not (courier and request) or (self.guess and self.owner and self.owner.was_doubted):
            return None  # A runner keeps no guess's request once it has had an answer.
        if self.receipt:
            return None  # See `leftovers`.
        origin = _origin_of(request)
        if self.effect or signs_in_connection(request):
            bound.add(origin)
            return None
        if (self.guess and self.gate.quota.limit.cancellable and not self.host) or not courier.reaches(origin):
            return None
        if asks_for_stream(request) is not False and place_of(self.call, request) not in self.session.safe_places:
            return None
        if origin not in bound:
            return courier
        asks_model = self._order is not None  # A provider knows a script by its key.
        return courier if asks_model and self.session.hub.upstream.make_way(self.session.attempt, request) else None

    def preempt(self) -> None:
        if self.owner:
            self.owner.preempted()
        if self.by_node:
            self.hang_up()

    def call_off(self) -> None:
        if self.owner and self._task and not self.effect:
            self.owner.called_off()

    # From the owner.

    def send(self) -> None:
        self.started, self.sent_at = self.sent or time.time(), time.monotonic()
        request, self.request = self.request, None
        if request and is_stored(self.key):
            self.session.leftovers.pay_old_debts(request)
        self.blame.sent(self, self.guess, time.time() - self.started)
        if self.guess and self.server:
            self.server.gates.add(self.gate)
            self.session.on_guess(self.server.name)
        self._note_company()
        if self.admitted and not self._is_written_by_node:
            self._note_left()
        if request is None:
            by_request = self.session.hub.selectors.divides(self.call.quota) or self.gate.quota.limit.has_rates
            self.session.send(Granted(self.key, covers_requests=not by_request))
            return
        if self.host:
            self.stamp = self.host.sent(self, self.guess)
        if self.sent:
            return
        # The script's timeout is kept apart from the connection's, so that the call can be drained after it.
        patience = _patience(self.timeout) if self.timeout and (self._drains or (self.host and self.guess)) else None
        if self._courier:
            self._follow(self._order_from(self._courier, patience))
            return
        if self.timeout and patience:
            request = request._replace(read_timeout=patience)
            may_time_out = functools.partial(_may_time_out, weakref.ref(self))
            self._watchdog = Watchdog(self.session.hub.contact, self.timeout, may_time_out, self._time_out)
        self._task = self.session.hub.watch(asyncio.create_task(self._exchange(self._send_from_here(request))))

    @property
    def _is_written_by_node(self) -> bool:
        return self.by_node and not self.sent

    def _note_left(self) -> None:
        """Start its minute under the quota's rates. A node that is paused or slow to connect writes it late."""
        if self.admitted and self._has_slot and not self.ended and self.gate.quota.limit.has_rates:
            self.gate.quota.left(self, self.gate.now())
            self.gate.stir()

    def _order_from(self, courier: Courier, patience: float | None) -> Order:
        quota, longest = self._entry[0] if self._entry else "", self._longest()
        send = Send(0, *self.session.attempt, self.key, quota, self.guess, longest * self._drains, patience)
        send = send._replace(is_metered=self.gate.quota.limit.has_rates)
        order = courier.order(send, longest, ends_at_hang_up=not self._drains)
        order.on_left = self._note_left
        self.name = orders.try_name(courier.link, order.number)
        return order

    def _follow(self, order: Order) -> None:
        self.at_runner = order
        self._task = self.session.hub.watch(asyncio.create_task(self._exchange(order.parts(self._time_out))))

    def take_over(self, flying: orders.Flying) -> None:
        """Go on with an adopted try."""
        assert self.at_runner
        self.started, self.sent_at = time.time() - flying.age, time.monotonic() - flying.age
        self.request, self.began_early, self.name = None, flying.began_early, flying.name
        self.blame.sent(self, self.guess, flying.age)
        if flying.began_early:
            self.echoes = Echoes(digests.drawn_ids(flying.request))
        for part in flying.seen:
            self._parts += 1
            self.note(part)
        self._follow(self.at_runner)

    def rank(self, odds: float) -> None:
        if self.guess and self._has_slot and not self.ended:
            self.gate.quota.rank(self, odds)
            self.odds = self.odds if self.started else odds

    def promote(self) -> None:
        """The script has reached this guess while it is in flight."""
        self.guess = False
        self.session.waste(self.call.quota).closed(self)
        self.session.hub.bulk.release(self)
        if self._has_slot:
            self.gate.quota.promote(self)
        if self.at_runner:
            self.at_runner.steer(orders.NEEDED)
        if self.host:
            self.host.ended(self)
        self.gate.stir()

    def disown(self, fate: str) -> None:
        """Nobody wants the answer. Hang up, unless the server would work on regardless."""
        self.owner, self._fate, self.held = None, fate, []
        self.session.hub.bulk.release(self)
        if self.ended:
            self._write_off()
        elif not self.started:
            self.end()
        elif self._is_held or (self.at_runner and not self.at_runner.is_heard):
            self.hang_up()
        elif not self.by_node and fate == "preempted":
            self.session.revoked[self.key] = self
            self.session.send(Revoked(self.key))
        elif self.by_node and (self._drains or self.leaves_record or self._may_be_queued()):
            if self.receipt and self.leaves_record:
                self.session.leftovers.expect(self.receipt)
            if self._has_slot:
                self.gate.quota.abandon(self)
            if self.at_runner:
                self.at_runner.steer(orders.DRAIN)
            self.gate.stir()
            self._limit_drain()
        else:
            self.hang_up()

    def _may_be_queued(self) -> bool:
        return bool(self.host and self.guess and (self._overdue or self.host.queues()))

    def hang_up(self) -> None:
        task, self._task = self._task, None  # Its cancellation would refer back to this, and keep the request alive.
        if task and task is not asyncio.current_task():
            task.cancel()
        self.end(hung_up=True)

    def _limit_drain(self) -> None:
        """An unwanted stream may never end, and its server sees a hang-up when it next writes."""
        if self._has_begun and not (self.owner or self._has_length or self._cut_off or self.ended):
            self._time_hang_up()

    def lose_runner(self) -> None:
        """A lost runner's guess keeps its slot no longer if this gateway has sent it than if that runner had."""
        is_ours = self.guess and self.by_node and not self.at_runner
        if is_ours and not (self.owner or self.leaves_record or self._cut_off or self.ended):
            self._time_hang_up()

    def _time_hang_up(self) -> None:
        seconds = 0.0 if self.only_listens else self._longest() - (time.monotonic() - self.sent_at)
        self._cut_off = asyncio.get_running_loop().call_later(max(0.0, seconds), self.hang_up)

    @property
    def only_listens(self) -> bool:
        """Whether it is a stream such as a log, which the script has read for as long as it wanted."""
        return bool(self._has_begun and not self.guess and self._shape and self._shape.method == "GET")

    def _longest(self) -> float:
        return max(self.session.hub.longest_call, 1.5 * self.gate.quota.longest.at(self.gate.now()))

    def _unseen_work(self) -> float:
        """For how much longer the server may work on this call, now that nobody can see it end."""
        if not self._drains or self._is_held or self.call.is_offline or self._has_length or self._has_said_done:
            return 0.0
        age, timeout = time.monotonic() - self.sent_at, self._shape and self._shape.read_timeout
        if self.session.is_moving and not (self.by_node or self.guess):
            return MOVING_SECONDS
        if self.only_listens:
            return _NOTICE_SECONDS * self.by_node
        if self._has_begun and not self.by_node:
            return max(0.0, self.gate.quota.longest.at(self.gate.now()) - age)
        if timeout and self.verdict is Verdict.TIMED_OUT:
            return max(0.0, _patience(timeout) - age)
        return max(0.0, self._longest() - age)

    def end(self, hung_up: bool = False, answered: bool = False, unused: bool = False) -> None:
        """Give the slot back."""
        if self.ended:
            return
        self.ended, self.ended_at = True, time.time()
        if self._watchdog:
            self._watchdog.close()
        waste, stated = self.session.waste(self.call.quota), self._reader.tokens
        order = self.at_runner
        rest = self._unseen_work() if hung_up and (not order or order.is_heard) else 0.0
        may_go_on = hung_up and self.by_node and not self._has_begun and not self.gate.quota.limit.cancellable
        self.blame.ended(self, may_go_on, answered and self.is_request)
        if order and not order.is_over:  # The slot is taken for as long as the runner has the connection.
            order.steer(orders.HANG_UP)
            order.on_over = functools.partial(self._free_slot, hung_up, answered, rest, unused)
            if self._has_slot:
                self.gate.quota.lose_sight(self)
        else:
            self._free_slot(hung_up, answered, rest, unused)
        if self._cut_off:
            self._cut_off.cancel()
        if answered and self._order:
            waste.tariff.answered(self._order, stated, self._reader.written)
        # A server bills for a call that it has taken, even if its client hangs up or stops waiting.
        was_taken = self.verdict is Verdict.TIMED_OUT or (hung_up and self.verdict is Verdict.FINE)
        self._is_billed = (answered or was_taken or stated > 0) and not (self._is_unsent or self.is_free)
        self.session.hub.prefixes.release(self, is_warm=False)
        self.gate.stir()
        if self.server:
            self.server.users -= 1
        if self.host:
            self.host.ended(self, hung_up)
            if answered:
                self.host.answered(self.stamp, self.timeout)
                if not (self.effect or self.sent):
                    self.host.took(self.call.tool, self.stamp, self.began_early, not self.guess)
        if self.guess:
            waste.closed(self)
        if self.owner is None:
            self._write_off()
        self.session.landed(self)

    def _free_slot(self, hung_up: bool, answered: bool, rest: float, unused: bool) -> None:
        if self._has_slot:
            stated, usage, now = self._reader.tokens, self._reader.usage, self.gate.now()
            output = min(stated, usage[-1]) if usage else max(0, stated - self._size.prompt)
            if not stated and self._weight.is_open and self._reader.written > self._weight.output:
                stated, output = self._weight.input + self._reader.written, self._reader.written
            tokens = stated if answered else None
            self.gate.quota.release(
                self, now, hung_up=hung_up, tokens=tokens, output=output, rest=rest, unused=unused,
                rejected=self._is_rejected,
            )  # fmt: skip
            self.gate.stir()
        if self._entry and (ledger := self.session.hub.ledger):
            ledger.give_back(self, self._entry, rest)

    @property
    def moves_with_script(self) -> bool:
        """Whether the live script's runner is sending it, so that the script's next gateway could go on with it."""
        return bool(self.at_runner and self.owner and not self.owner.inherited)

    @property
    def is_streaming(self) -> bool:
        """Whether a node is reading an answer that has begun."""
        return self.by_node and self._parts > 0 and not self.ended

    @property
    def is_success(self) -> bool:
        """Whether all that has come is part of a success. Once the last part has come, whether it is a whole one."""
        return self.verdict is Verdict.FINE and self._reader.is_success

    @property
    def is_stream(self) -> bool:
        return self._reader.is_stream

    @property
    def was_cut_for_load(self) -> bool:
        return self._reader.was_cut_for_load

    @property
    def has_odd_ending(self) -> bool:
        """Whether a model's stream has stopped short in a way at which its SDK raises no error."""
        return self.verdict is Verdict.FINE and self.status == 200 and self.is_stream and self._reader.has_odd_ending

    @property
    def seconds_to_first_data(self) -> float:
        """How long the server took to begin its answer's body, or has taken so far."""
        return (self._first_data_at or time.time()) - self.started

    @property
    def leaves_record(self) -> bool:
        """Whether it is a guess that was given up, and whose answer the provider stores."""
        return self.receipt is not None and self.owner is None and self._fate != "needed"

    @property
    def was_beside_own_guesses(self) -> bool:
        return self._had_company or any(other.started for other in self.guesses_beside())

    def _note_company(self) -> None:
        self._had_company = not (self.guess or self.effect) and self.was_beside_own_guesses
        self.was_among_guesses = self.was_among_guesses or self.blame.had_company(self)
        self.crowd = max(self.crowd, self.blame.most_guesses() + self.stamp.ghosts, self.was_among_guesses)

    @property
    def fails_as_before(self) -> bool:
        """Whether it has failed like its call's last try, with a status that is no word of overload."""
        return self.status not in (0, 200, 503) and self.status == self._failed_with

    @property
    def is_lookup(self) -> bool:
        return not (self.effect or self._order)

    @property
    def evidence(self) -> Evidence:
        """How calls like this one have fared at its provider."""
        return self._congestion.streams if self.is_stream and self.status < 400 else self._congestion.effects

    @property
    def _congestion(self) -> Congestion:
        return (self.gate if self._declared or not self.server else self.server.gate).quota.congestion

    @property
    def is_under_quota(self) -> bool:
        return self._declared is not None and (self._declared.slots is not None or self._declared.has_rates)

    def fails_with_guesses(self, least: int = 1) -> bool:
        """Tell whether its failure is one of at `least` so many that rise with the guesses at its provider."""
        least = _UNDER_QUOTA if self.is_under_quota else least
        return self.evidence.blames(self.crowd, least, self._is_counted)

    def _is_blamed_for_bare_failure(self) -> bool:
        """For a side effect's 500 or lost connection. One guess is no crowd, unless it is the run's own lookup."""
        has_own = any(other.started and other.is_lookup for other in self.guesses_beside())
        is_crowded = has_own or self.crowd > 1 or self.blame.is_shared()
        return self.effect and self.was_among_guesses and is_crowded and self.fails_with_guesses()

    def guesses_beside(self) -> Iterator[Flight]:
        """Its run's other guesses for the same provider, in flight or waiting for a slot."""
        gates = {*self.blame.gates}
        return (other for other in self.session.flights if other.guess and not gates.isdisjoint(other.blame.gates))

    def blames_guesses(self, is_first: bool = True, pause: float | None = None) -> bool:
        """Tell whether guesses may be why it failed. `is_first` says that no earlier try has had them stopped.

        `pause` is what is left of its `Retry-After`, if not all.
        """
        if self.verdict is Verdict.TIMED_OUT:
            return self._is_crowded_out()
        if self.verdict is Verdict.FAILED and self.status >= 500:
            return self._is_blamed_for_bare_failure()
        if self.verdict is Verdict.DOUBTFUL and not self._may_be_rate:
            if self.is_broken and not self.is_stream:
                return self._is_blamed_for_bare_failure()
            had_company = self.was_among_guesses and self.blame.had_company(self)
            # A refusal is a sign of overload by itself. A stream's failure is judged in `early_streams`.
            return had_company and (self._is_rejected or self.status < 400 or self.fails_with_guesses())
        if self.verdict in (Verdict.FINE, Verdict.FAILED) or (self.verdict is Verdict.LASTING and self.status < 400):
            return False
        return self.blame.for_refusal(self.verdict, pause or self.retry_after or 0.0, self._may_be_rate, not is_first)

    def blames_estimates(self) -> bool:
        """Tell whether it may have been refused because calls have used more tokens than were set aside for them."""
        quota, now = self.gate.quota, self.gate.now()
        if not (self._may_be_rate and self._declared):
            return False
        return quota.may_be_overdrawn(now, but=self) or quota.congestion.others_may_be_overdrawn()

    @property
    def _silence(self) -> float:
        return time.monotonic() - (self._heard_at or self.sent_at)

    def _is_crowded_out(self) -> bool:
        """Guesses can slow a server that has no queue too, but such a one is given only twice the time."""
        timeout, silence = self.timeout or self._silence, self._silence
        may_be_queued = not self._has_begun and self.blame.may_be_queued()
        return (may_be_queued or silence < 2 * timeout) and self.blame.for_silence(self, timeout)

    def _may_time_out(self) -> bool:
        """Silence is no timeout while the script is busy between two reads, or guesses delay what cannot go again."""
        if not (call := self.owner):
            return True
        if call.is_paced and self.overdue_part < self._parts:
            return False
        if not self.timeout or self._silence >= _patience(self.timeout):
            return True
        link = None if self.session.detached else self.session.courier
        if link and link.was_away(self.gate.now() - self.timeout):  # The same cut may have held the answer up.
            return False
        return not (call.is_last_try and self._is_crowded_out())

    @property
    def may_be_ours(self) -> bool:
        """Whether a failure may be owed to this gateway's having been paused or cut off since the call was sent."""
        return self.session.hub.contact.deposed_at > self.sent_at

    @property
    def is_drained_briefly(self) -> bool:
        """It is an unwanted stream whose hang-up has been timed."""
        return self._cut_off is not None

    @property
    def is_request(self) -> bool:
        """Otherwise it is a tool's slot, or a request under no limit, and is left only when its work is done."""
        return self._shape is not None

    def span(self, fate: str, needed_at: float | None = None, saving: float = 0.0) -> Span:
        tool, quota, line, writes, _ = self.call
        times = (self.started, self.ended_at, needed_at)
        waits = (self.waited, self.behind_guess, saving) if fate != "failed" else (0.0, False, 0.0)
        may_go_on = self._is_billed and not (self._is_whole or self.gate.quota.limit.cancellable)
        bill = self.cost().tokens, may_go_on and self.by_node
        span = Span(self.key, tool, line, quota, self.effect, self.odds, *times, fate, *waits, writes, *bill)
        span = span._replace(track=self.track) if self.track else span
        if span.tokens:
            span = span._replace(model=self._size.model[:200], usage=self._reader.usage if self.is_stated else ())
        if limit := self._declared:
            span = span._replace(limits=tuple(getattr(limit, kind, None) or 0 for kind in ("slots", *RATES)))
        if self._budget_wait and fate != "failed":
            span = span._replace(budget_wait=self._budget_wait)
        if self._rate_wait or self._was_held_back:
            span = span._replace(rate_wait=min(span.waited, self._rate_wait), was_held_back=self._was_held_back)
        if self.began_early and self._shared_tokens and self._reader.cache_read == 0:
            span = span._replace(uncached=self._shared_tokens)
        return span._replace(error=self.error) if self.error else span

    def span_so_far(self, now: float) -> Span:
        """For the web page, with the fate "in flight", or "waiting" if it has no slot yet."""
        needed_at = self.owner.needed_at if self.owner else None
        if self.started:
            return self.span("in flight", needed_at)._replace(ended=now)
        return self.span("waiting")._replace(started=now, ended=now, waited=now - (needed_at or now))

    @property
    def is_whole(self) -> bool:
        """Whether its answer was read to the end."""
        return self._is_whole

    @property
    def is_stated(self) -> bool:
        """Whether its tokens are its server's own figure, and no estimate."""
        return self._is_whole and self._reader.tokens > 0 and not self._reader.is_pending

    def cost(self) -> Cost:
        """Once it has ended. A server states its usage last, so a call that was hung up on has only an estimate."""
        is_reread = self._shape is not None and self._shape.method == "GET"  # It states the usage of an earlier call.
        reader, tariff = self._reader, self.session.waste(self.call.quota).tariff
        tokens = reader.tokens if self._is_billed and not is_reread else 0
        if self._order and self._is_billed and not self.is_stated:
            unstated = tariff.unstated(self._order, reader.written, self._is_whole, reader.is_pending)
            tokens = max(tokens, unstated, sum(reader.usage[:-1]) + reader.written if reader.usage else 0)
        return Cost(self.ended_at - self.started, tokens, self._bytes)

    def _write_off(self) -> None:
        if not self.started or self._fate == MOVED:
            return
        if self.receipt and self.leaves_record:
            self.session.leftovers.delete(self.receipt)
        if self.guess and (self._fate != "failed" or self._is_billed):
            waste, cost = self.session.waste(self.call.quota), self.cost()
            if self._order and self._is_billed and not (self._is_whole or waste.tariff.knows(self._order)):
                cost.tokens = waste.tariff.may_cost(self._order)
            waste.lost(cost)
        self.session.recorder.span(self.span(self._fate, self.started if self._fate == "needed" else None))

    # From the server.

    def _send_from_here(self, request: Request) -> AsyncGenerator[Part, None]:
        return self.session.hub.upstream.send(
            self.key,
            request,
            effect=self.effect,
            waited=self.waited,
            run=self.session.attempt,
            is_early=lambda: self.guess,
            progressed=functools.partial(_progressed, weakref.ref(self)),
            may_time_out=functools.partial(_may_time_out, weakref.ref(self)),
            connected=self._connected if self._is_held else None,
            wanted=None if self.effect else self._still_wanted,
            leaving=self._leaving,
        )

    async def _exchange(self, sending: AsyncGenerator[Part, None]) -> None:
        try:
            async with contextlib.aclosing(sending) as parts:
                async for part in parts:
                    if self._courier and self._shape and not self._parts and _may_be_shut_out(part):
                        self._courier.note_unreached(_origin_of(self._shape))
                        self._is_unsent = True
                        raise Undelivered
                    if may_be_load(part) and not (self.began_early or self.blame.had_company(self)):
                        await self.session.hub.confer()
                    if self.effect and part.failure and self.owner and not self.owner.is_unsent:
                        if self._watchdog:
                            self._watchdog.suspend()
                        await self.session.hub.contact.confirm()  # For `may_be_ours`.
                    self.receive(part)
                    if not part.last:
                        await self._wait_for_lane()
                        if self.ended:
                            break
            if self in self.session.hub.bulk:
                await self.session.flushed()
        except Undelivered:
            self._lose_answer()
        except Exception as error:
            _log.exception("a call of run %r failed in the gateway", self.run)
            failure = Failure("ours", f"lookahead's gateway failed: {type(error).__name__}")
            self.receive(Part(self.key, self._parts, b"", True, failure=failure))
        finally:
            self.session.hub.bulk.release(self)

    def _lose_answer(self) -> None:
        """End a try that failed through no fault of its server's."""
        assert self.at_runner
        self.error = self.error or RUNNER_LOST
        self.at_runner.steer(orders.LET_GO)
        if self.owner:
            self.owner.undelivered()
        self.hang_up()

    async def _wait_for_lane(self) -> None:
        lanes, large = self.session.hub.bulk, bulk.LARGE_STREAM if self._reader.is_stream else bulk.LARGE
        if not (self.guess and self.owner and self._bytes >= large) or self.ended or self in lanes:
            return
        waste = self.session.waste(self.call.quota)
        waste.growing(self._bytes)
        turn = lanes.lane(self, self._number, waste.has_bytes_left)
        # A server may hang up on a reader that stalls. Only a stated length shows that before the script has read on.
        if turn is None or not (turn.done() or self._has_length):
            self.owner.put_off()
            return
        if self._watchdog:
            self._watchdog.suspend()
        await turn
        if self._watchdog and not self.ended:
            self._watchdog.restart()

    async def _connected(self) -> None:
        assert self.owner
        await self.owner.connected()
        self._is_held = False

    async def _still_wanted(self) -> None:
        """A silent store may have given the run to another gateway. Its runner then no longer answers this one."""
        contact, asked = self.session.hub.contact, None
        while self.session.asks_first and contact.is_lost:
            if asked is not self.session:
                asked, question = self.session, self.session.ask_runner()
            if asked.answered >= question:
                return
            await asyncio.sleep(_LOOK_SECONDS)

    def _leaving(self) -> None:
        """A read is not sent if the gateway has lost its run meanwhile. The next owner has asked for it already."""
        if self.effect or not (self.may_be_ours and self.session.detached):
            if self.gate.quota.limit.has_rates:
                asyncio.get_running_loop().call_soon(self._note_left)  # Once it is written.
            return
        self._is_held = True
        if call := self.owner:
            call.give_up()
        self.hang_up()
        raise asyncio.CancelledError

    def receive(self, part: Part) -> None:
        if self.ended:
            return
        if not self._parts:
            self._note_left()
        self._parts += 1
        self.session.hub.prefixes.release(self, is_warm=part.head is not None and part.head.status < 400)
        self.note(part)
        if self._watchdog and not part.last:
            self._watchdog.restart()
        if self.owner:
            self.owner.arrived(self, part)
        elif part.last:
            self.land(part)
        else:
            self._limit_drain()

    def note(self, part: Part) -> None:
        """Judge a part, and tell the provider's controller what it says."""
        self._has_begun |= part.head is not None
        self._has_said_done = part.data[-16:].rstrip().endswith(b"[DONE]")
        if part.head:
            self._has_length = bool(part.head.version) and framing.body_length("GET", part.head) is not None
        self._bytes += len(part.data)
        self.last_data_at = time.time()
        self._heard_at = self._heard_at if part.failure else time.monotonic()
        self.answered_at = self.answered_at or self.last_data_at
        if part.data and not self._first_data_at:
            self._first_data_at = self.last_data_at
        self._reader.read(part)
        self._note_company()
        if self.receipt:
            self.receipt.read(part)
        self.echoes.read(part)
        self.error = self.error or error_of(part) or ("an error in its stream" if self._reader.trouble else "")
        if self.verdict is not Verdict.FINE or not (part.head or part.failure or self._reader.trouble):
            return
        hints = hints_of(part.head, part.data, time.time()) if part.head else Hints()
        self.status = part.head.status if part.head else self.status
        is_spent = any(not budget.remaining for budget in hints.budgets)
        is_over_limit = any(it.counts_tokens and it.limit and it.limit < self._size.prompt for it in hints.budgets)
        is_lasting = is_over_limit or (hints.retry_after or 0) > LONGEST_PAUSE
        cause = Cause.LASTING if is_lasting and self.status >= 400 else self._reader.cause
        is_told_to_wait = hints.retry_after is not None or is_spent
        self.verdict = judge(part, self._reader.trouble, cause, is_told_to_wait)
        self._may_be_rate = is_told_to_wait or may_be_rate(self.status, cause)
        self._is_rejected = is_turned_away(part)
        self.is_broken = bool(part.failure or (part.head and part.head.status == 502 and not part.head.version))
        self.is_too_large = part.failure is not None and part.failure.kind == "too_large"
        self.never_left = part.failure is not None and part.failure.kind in UNSENT
        if self.verdict is Verdict.REFUSED:
            self.retry_after = hints.retry_after
        if self.verdict in (Verdict.REFUSED, Verdict.DOUBTFUL):
            self.blame.refused(self)
        if not (self.admitted and self._has_slot) or self.gate is self.session.hub.unlimited:
            return
        congestion, now = self.gate.quota.congestion, self.gate.now()
        if hints.budgets:
            congestion.told(self, now, hints.budgets)
        if part.head and self.status == 200 and self._declared:
            self._note_refills(hints)
        if self.verdict is Verdict.REFUSED:
            congestion.refused(self, now, self.retry_after, self.scope)
        elif self.verdict is Verdict.DOUBTFUL or (self.verdict is Verdict.TIMED_OUT and not self.host):
            congestion.doubted(self, now, self.scope, is_news=not self.fails_as_before)
        if self.verdict is not Verdict.FINE:
            self.gate.stir()

    def _note_refills(self, hints: Hints) -> None:
        """Tell the quota which of its declared rates this answer shows to be buckets, and which to be windows.

        A bucket lets twice its size through in a minute. So a rate is one only if every server under the quota says so,
        and states a limit of about that size. A rate that is far below the stated one is somebody else's.
        """
        for kind in RATES:
            if size := getattr(self._declared, kind, None):
                stated = [it for it in hints.budgets if it.kind == kind and (it.limit or 0) <= _LEEWAY * size]
                for refills in {it.refills for it in stated} - {None}:
                    self.gate.quota.refills(kind, bool(refills))
                if not stated and kind not in BUCKETS and (self._order or kind == "requests"):
                    self.gate.quota.refills(kind, False)

    def land(self, last: Part) -> None:
        """End with this part."""
        timed_out = last.failure is not None and last.failure.kind in ("read_timeout", "too_large")
        is_error = self.verdict is not Verdict.FINE or self.status >= 400
        self._is_whole = not last.failure
        if (self.effect or (self.is_stream and self.status < 400)) and not self.ended:
            has_failed = self.verdict is not Verdict.FINE or self.has_odd_ending
            if has_failed or not is_error:
                self.evidence.ended(self.crowd, has_failed)
                self._is_counted = True
            if self.effect and self.is_stream and self.status < 400:  # It has not failed at its start.
                self._congestion.effects.ended(self.crowd, False)
        if self.is_stream and self.is_success:
            self.session.ends_streams_well[self.scope] = True
            if self.server and self._order:
                self.server.ends_streams_well = True
        self.end(hung_up=timed_out, answered=not is_error)

    def hear_overdue(self, number: int, is_shortened: bool) -> None:
        self.overdue_part = number
        if is_shortened and number >= self._parts and not self.ended:
            self._end_as_timed_out()

    def _time_out(self) -> None:
        self._watchdog, self._overdue = None, True
        if self.host and self.guess:
            self.host.overdue(self)
        self._end_as_timed_out()

    def _end_as_timed_out(self) -> None:
        self.note(failure := Part(self.key, self._parts, b"", True, None, Failure("read_timeout", "timed out")))
        if self.owner:
            self.owner.timed_out(self, failure)
