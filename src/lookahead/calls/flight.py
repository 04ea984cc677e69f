"""One try at one call: it asks for a slot, goes to the server, and holds the slot for as long as the server does."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import logging
import math
import weakref
import zlib
from collections import deque
from collections.abc import Callable, Iterator

from lookahead.calls import bookings, bulk, states
from lookahead.calls.bookings import Ask, Bill, Consult, End, Grant, Quote, Scene, Signs
from lookahead.calls.context import Context
from lookahead.calls.echoes import Echoes
from lookahead.calls.leftovers import Receipt
from lookahead.calls.outlets import Passage, Undelivered
from lookahead.calls.question import Came, GotSlot, NoSlot, Question, Reconsider, TimedOut
from lookahead.calls.states import On
from lookahead.calls.tariff import weight_of
from lookahead.calls.tries import Stage, Try
from lookahead.calls.verdicts import Verdict, may_be_load
from lookahead.core.identity import is_stored
from lookahead.core.messages import Failure, Granted, Part, Request, Revoked
from lookahead.dialects.hints import Hints
from lookahead.dialects.streaming import asks_for_stream, place_of
from lookahead.quota.limit import SLOWEST_SECONDS
from lookahead.store.record import RUNNER_LOST, Span
from lookahead.transport import digests
from lookahead.transport.framing import header
from lookahead.upstream.deadlines import Watchdog

_log = logging.getLogger(__name__)
_DRAIN_TIMEOUTS, _DRAIN_SECONDS = 10, 120.0  # A server that stays silent for the shorter of these has given up too.
_NOTICE_SECONDS = 1.0  # For a server that only feeds a stream to see that its reader has gone.
_FRESH_SECONDS = 0.2  # For so long, the gateway's facts are not asked for again.

Then = Callable[[Part], None]


def _patience(timeout: float) -> float:
    return min(timeout * _DRAIN_TIMEOUTS, timeout + _DRAIN_SECONDS)


def _progressed(reference: weakref.ref[Flight]) -> None:
    """The reference is weak, since a response may wait for the collector, and must not keep a request alive."""
    if (flight := reference()) and flight._watchdog:
        flight._watchdog.restart()


def _may_time_out(reference: weakref.ref[Flight]) -> bool:
    flight = reference()
    return flight is None or flight._may_time_out()


class Flight(Try):
    """This process or a relay sends the request. With none, the script or its agent makes the call."""

    def __init__(self, owner: Question[Flight], session: Context[Flight]) -> None:
        shape = shape._replace(body=b"") if (shape := owner.request or owner.own) else None
        super().__init__(owner.key, owner.call, shape, owner.size, owner.order, session.waste(owner.call.quota).tariff)
        self.owner: Question[Flight] | None = owner  # None once its answer is not wanted.
        self.session, self._slots, self._clock = session, session.slots, session.slots.clock
        self.request: Request | None = owner.request  # Until it is sent.
        self.effect, self.scope, self._number = owner.effect, owner.scope, owner.number
        self.began_early = self.guess = owner.needed_at is None  # `guess` turns false when the script reaches it.
        self.odds, self.track, self.failed_with = owner.odds if self.guess else 1.0, owner.track, owner.failed_with
        self.waited, self.behind_guess = owner.waited, owner.behind_guess
        self.was_held_back, self.budget_wait = owner.was_held_back, owner.budget_wait
        self.where = self._slots.where(owner.quota, shape.url if shape else owner.url, bool(owner.request), self.scope)
        self.declared = self._slots.declared(owner.quota)
        self.sent, owner.sent = owner.sent, 0.0  # When the script sent it, if the script holds its connection.
        self.timeout = owner.request.read_timeout if owner.request else None
        self.asked_at, self.sent_at, self._heard_at = self._clock.monotonic(), 0.0, 0.0  # On the monotonic clock.
        self.held: list[Part] = []  # Parts that have come, and that the owner has not taken yet.
        self.withheld_to: float | None = None  # If its start has been kept from the script, until what time of day.
        self.is_free = False  # Its request goes, and is billed, under another key.
        self.overdue_part = self._parts = 0
        self.guesses_ahead = 0  # In flight at its host as it got its slot, if no quota governs it.
        self.witness: Flight | None = None  # A guess that was sent again, to see how it ends when it is alone.
        self.echoes = Echoes(digests.drawn_ids(owner.request) if self.guess and owner.request else [])
        self.receipt: Receipt | None = None  # For a guess whose answer the provider stores.
        if self.guess and owner.request and is_stored(self.key):
            self.receipt = session.leftovers.receipt(self.key, owner.request)
        self.passage = self._choose_passage(owner.request) if owner.request and not self.sent else None
        if self.receipt:
            self.receipt.passage = self.passage
        self._drains = self.limit.slots is not None and not self.limit.cancellable  # A hang-up frees no slot.
        self._had_own_company = self._is_overdue = self._is_counted = self._has_given_way = False
        self._is_unsent = self.effect and bool(self.relay)  # It is known not to have left.
        self._fate = "dropped"
        self._inbox: deque[tuple[Part, Then]] = deque()  # Parts that have come behind one that waits for facts.
        self._informed_at = -math.inf
        self._task: asyncio.Task[None] | None = None
        self._judging: asyncio.Task[None] | None = None  # Fetches the facts for which a part waits.
        self._looking: asyncio.Task[None] | None = None  # Fetches them for a later look.
        self._watchdog: Watchdog | None = None
        self._cut_off: asyncio.TimerHandle | None = None

        if self.guess:
            session.waste(self.call.quota).opened(self, self.order)
        self.ticket = self._slots.ask(self, functools.partial(self._describe, owner))
        session.flights.add(self)
        if owner.reading and not self.guess:
            asyncio.get_running_loop().call_later(_NOTICE_SECONDS, self._ask_own_streams, owner.reading)
        if self.sent:
            self.send()

    def _choose_passage(self, request: Request) -> Passage:
        """A relay sends what must outlive the runner, and a guess that the gateway must be able to hang up on.

        An answer on whose start the script may act is among the former: see `runner.habits`.
        """
        is_streamed = asks_for_stream(request) is not False
        may_be_acted_on = is_streamed and place_of(self.call, request) not in self.session.safe_places
        must_outlive = bool(self.receipt) or may_be_acted_on or (self.guess and self.limit.cancellable)
        return self.session.outlet.passage(
            self.key, request, effect=self.effect, must_outlive=must_outlive, asks_model=self.order is not None,
            is_metered=self.limit.has_rates,
        )  # fmt: skip

    def _describe(self, owner: Question[Flight], number: int) -> Ask:
        size, order = self._size, self.order
        weight = weight_of(size, order, self.shape.url if self.shape else "")
        credit = math.inf if self.effect or not self.by_node else self.session.credit  # Those cannot be sent again.
        kind, quote, age = 0, None, max(0.0, self._clock.time() - self.sent) if self.sent else None
        if order:
            kind, likely = zlib.crc32(ascii(order.kind).encode()), self._tariff.likely(order)
            quote = Quote(size.model[:200], size.prompt, weight[0], size.longest_answer, likely, order.has_unseen_input)
        odds = self.odds if self.guess else None
        names = number, self.key, self.where, self.call.tool
        ask = Ask(*names, odds, self._number, self.effect, credit, weight, kind, *owner.prompt, quote, self.relay, age)
        return ask._replace(line=self.call.line)

    def _ask_own_streams(self, keys: tuple[str, ...]) -> None:
        """The script waits for this call in the middle of streams that may never end, so their slots give way."""
        if self.admitted or self.ended:
            return
        waited = self._clock.monotonic() - self.asked_at
        for stream in self.session.flights:
            patience = stream._longest() if stream.only_listens else SLOWEST_SECONDS
            is_in_the_way = stream.key in keys and stream.where.gate == self.where.gate and not stream._has_given_way
            if is_in_the_way and waited >= patience:
                stream._has_given_way, stream._drains = True, False
                stream.ticket.tell(bookings.GiveWay(stream.ticket.number))
        asyncio.get_running_loop().call_later(_NOTICE_SECONDS, self._ask_own_streams, keys)

    @property
    def relay(self) -> str:
        return self.passage.relay if self.passage else ""

    @property
    def admitted(self) -> bool:
        return self.ticket.is_granted

    @property
    def is_granted(self) -> bool:
        """Whether it has a slot under which it may still leave."""
        return self.ticket.is_granted and not self.ticket.is_void

    @property
    def has_moved(self) -> bool:
        """Whether its script has changed gateways since it got its slot."""
        return self.ticket.has_moved

    @property
    def is_unsettled(self) -> bool:
        """Whether its parts must be kept back until the gateway has answered."""
        return self._judging is not None or self.ticket.is_revocable

    @property
    def is_streaming(self) -> bool:
        """Whether a node is reading an answer that has begun."""
        return self.by_node and self._parts > 0 and not self.ended

    @property
    def only_listens(self) -> bool:
        """Whether it is a stream such as a log, which the script has read for as long as it wanted."""
        return bool(self.has_begun and not self.guess and self.shape and self.shape.method == "GET")

    @property
    def leaves_record(self) -> bool:
        """Whether it is a guess that was given up, and whose answer the provider stores."""
        return self.receipt is not None and self.owner is None and self._fate != "needed"

    @property
    def is_drained_briefly(self) -> bool:
        """It is an unwanted stream whose hang-up has been timed."""
        return self._cut_off is not None

    @property
    def seconds_to_first_data(self) -> float:
        """How long the server took to begin its answer's body, or has taken so far."""
        return (self.first_data_at or self._clock.time()) - self.started

    @property
    def _age(self) -> float:
        return self._clock.monotonic() - self.sent_at

    def span_so_far(self, now: float) -> Span:
        """For the web page, with the fate "in flight", or "waiting" if it has no slot yet."""
        needed_at = self.owner.needed_at if self.owner else None
        if self.started:
            return self.span("in flight", needed_at)._replace(ended=now)
        return self.span("waiting")._replace(started=now, ended=now, waited=now - (needed_at or now))

    # From its ticket.

    def admit(self, grant: Grant) -> None:
        self.waited, self.behind_guess = self.waited + grant.waited, self.behind_guess or grant.behind_guess
        self.rate_wait, self.budget_wait = grant.rate_wait, self.budget_wait + grant.budget_wait
        self.shared_tokens = grant.shared_tokens
        self.guesses_ahead = grant.counters[2] if grant.counters else 0
        self._learn(grant.facts)
        if self.owner and not self.ended:
            self.owner.handle(GotSlot())

    def hold_off(self, seconds: float) -> None:
        if self.owner:
            self.owner.handle(NoSlot(seconds))

    def preempt(self) -> None:
        """A guess that has become needed meanwhile goes on, unless its relay is hanging up on it."""
        if self.ended or not (self.guess or self.ticket.is_revocable or not self.owner):
            return
        if self.owner:
            self.owner.handle(On.CALLED_OFF)
        if self.by_node:
            self.hang_up()

    def call_off(self) -> None:
        if self.owner and self._task and not self.effect:
            self.owner.handle(On.CALLED_OFF)

    def promoted(self) -> None:
        if self.owner:
            self.owner.handle(Reconsider())

    # From the owner.

    def send(self) -> None:
        self.move(Stage.FLYING)
        self.started, self.sent_at = self.sent or self._clock.time(), self._clock.monotonic()
        request, self.request = self.request, None
        if request and is_stored(self.key):
            self.session.leftovers.pay_old_debts(request)
        if self.guess and self.where.host:
            self.session.on_guess(self.where.host)
        self._note_own_company()
        if request is None:
            self._note_written()
            by_request = self._slots.selectors.divides(self.call.quota) or self.limit.has_rates
            self.session.send(Granted(self.key, covers_requests=not by_request))
        elif self.passage:
            if self.timeout and (self._drains or (self.host and self.guess)):
                # The script's timeout is kept apart from the connection's, so that the call can be drained after it.
                request = request._replace(read_timeout=_patience(self.timeout))
                may_time_out = functools.partial(_may_time_out, weakref.ref(self))
                self._watchdog = Watchdog(self.session.hub.contact, self.timeout, may_time_out, self._time_out)
            self._task = self.session.hub.watch(asyncio.create_task(self._exchange(self.passage, request)))

    def rank(self, odds: float) -> None:
        if self.guess and not self.ended:
            self.ticket.rank(odds)
            self.odds = self.odds if self.started else odds

    def promote(self) -> None:
        """The script has reached this guess while it is in flight."""
        self.guess = False
        self.session.waste(self.call.quota).closed(self)
        self.session.hub.bulk.release(self)
        self.ticket.promote(self.limit.cancellable)
        if self.passage:
            self.passage.promote()

    def disown(self, fate: str) -> None:
        """Nobody wants the answer. Hang up, unless the server would work on regardless."""
        self.owner, self._fate, self.held = None, fate, []
        self.session.hub.bulk.release(self)
        if self._judging:
            self._judging.cancel()
        may_be_queued = bool(
            self.host and self.guess and (self._is_overdue or self._slots.latest(self.where).host_queues)
        )
        if self.ended:
            self._write_off()
        elif self.ended_at or not self.started:
            self.end()
        elif not self.by_node and fate == "preempted":
            self.session.revoked[self.key] = self
            self.session.send(Revoked(self.key))
        elif self.by_node and not self._is_unsent and (self._drains or self.leaves_record or may_be_queued):
            if self.receipt and self.leaves_record:
                self.session.leftovers.expect(self.receipt)
            self.ticket.tell(bookings.Abandon(self.ticket.number))
            self._limit_drain()
        else:
            self.hang_up()

    def hang_up(self) -> None:
        task, self._task = self._task, None  # Its cancellation would refer back to this, and keep the request alive.
        if task and task is not asyncio.current_task():
            task.cancel()
        self.end(hung_up=True)

    def hear_overdue(self, number: int, is_shortened: bool) -> None:
        self.overdue_part = number
        if is_shortened and number >= self._parts and not self.ended:
            self._end_as_timed_out()

    def _limit_drain(self) -> None:
        """An unwanted stream may never end, and its server sees a hang-up when it next writes."""
        if self.has_begun and not (self.owner or self.has_length or self._cut_off or self.ended):
            seconds = 0.0 if self.only_listens else self._longest() - self._age
            self._cut_off = asyncio.get_running_loop().call_later(max(0.0, seconds), self.hang_up)

    def _longest(self) -> float:
        return max(self._slots.longest_call, 1.5 * self._slots.latest(self.where).longest)

    # Its provider, and the other guesses there.

    def guesses_beside(self) -> Iterator[Flight]:
        """Its run's other guesses for the same provider, in flight or waiting for a slot."""
        return (other for other in self.session.flights if other.guess and self.shares_provider(other))

    @property
    def was_beside_own_guesses(self) -> bool:
        return self._had_own_company or any(other.started for other in self.guesses_beside())

    @property
    def may_meet_guesses(self) -> bool:
        """Whether its gate has lately had any."""
        return self.began_early or self._slots.latest(self.where).has_guessed or self.was_among_guesses

    def _note_own_company(self) -> None:
        self._had_own_company = not (self.guess or self.effect) and self.was_beside_own_guesses
        self.was_among_guesses |= self._had_own_company

    def blames_guesses(self, is_first: bool = True) -> bool:
        """Tell whether guesses may be why it failed. `is_first` says that no earlier try has had them stopped."""
        if self.verdict is Verdict.FINE:
            return False
        has_own_lookups = any(other.started and other.is_lookup for other in self.guesses_beside())
        return self.is_blamed(is_first, has_own_lookups, self._is_crowded_out())

    @property
    def _silence(self) -> float:
        return self._clock.monotonic() - (self._heard_at or self.sent_at)

    def _is_crowded_out(self) -> bool:
        """Guesses can slow a server that has no queue too, but such a one is given only twice the time."""
        may_be_queued = not self.has_begun and self.facts.may_be_queued
        is_in_time = not self.timeout or self._silence < 2 * self.timeout
        return (may_be_queued or is_in_time) and self.facts.explains_silence

    async def consult(self, confers: bool = False) -> None:
        """Bring the `facts` up to date. While the script has no gateway, this waits for the next."""
        pause = max(0.0, (self.retry_after or 0.0) - (self._clock.time() - self.judged_at))
        is_judged = (self.effect or self.began_as_stream) and not (self.is_success and self.verdict is Verdict.FINE)
        asked = Consult(
            self.ticket.number, self.where, self._clock.time() - self.started, self.ticket.counters, self.began_early,
            self.verdict.name, pause, self.may_be_rate, self.timeout or self._silence, is_judged or self.has_odd_ending,
            self.began_as_stream, self.crowd if self.ended else None, self._is_counted, confers,
        )  # fmt: skip
        self._learn(await self._slots.consult(asked, self.facts))
        self._informed_at = self._clock.monotonic()

    def look(self) -> bool:
        """Tell whether the `facts` are fresh. If not, they are fetched for a later look."""
        is_fresh = self._clock.monotonic() - self._informed_at < _FRESH_SECONDS
        if not (is_fresh or self._looking or self._judging):
            self._looking = self.session.hub.watch(asyncio.create_task(self.consult()))
            self._looking.add_done_callback(lambda _: setattr(self, "_looking", None))
        return is_fresh

    def _learn(self, facts: Scene) -> None:
        self.facts = facts
        self._slots.note_scene(self.where, facts)
        if not self.ended:
            self.was_among_guesses |= facts.was_among_guesses
            self.crowd = max(self.crowd, facts.crowd, self.was_among_guesses)

    def make_way(self, seconds: float, at_any_cost: bool, clear_seconds: float = 0.0) -> None:
        """Stop all guesses at its provider, since its call goes again in so many seconds."""
        self._slots.line.tell(bookings.StopGuesses(self.where, seconds, at_any_cost, clear_seconds))

    def _may_time_out(self) -> bool:
        """Silence is no timeout while the script is busy between two reads, or guesses delay what cannot go again."""
        if not (call := self.owner):
            return True
        if call.is_paced and self.overdue_part < self._parts:
            return False
        if not self.timeout or self._silence >= _patience(self.timeout):
            return True
        if self.passage and self.passage.was_away(self._clock.monotonic() - self.timeout):
            return False
        if not (call.is_last_try or self.ticket.name):
            return True
        if not self.look() or self.facts.was_away_lately:  # The same cut may have held the answer up.
            return False
        return not (call.is_last_try and self._is_crowded_out())

    # Sending.

    async def _exchange(self, passage: Passage, request: Request) -> None:
        sending = passage.send(
            request,
            self.ticket.name,
            waited=self.waited,
            is_early=lambda: self.guess,
            progressed=functools.partial(_progressed, weakref.ref(self)),
            may_time_out=functools.partial(_may_time_out, weakref.ref(self)),
            connected=self._connected if self._is_unsent else None,
            wanted=self._check_grant if self.ticket.name and not self.effect else None,
            leaving=self._leaving,
        )
        del request
        try:
            async with contextlib.aclosing(sending) as parts:
                async for part in parts:
                    self.receive(part)
                    while self._judging:
                        await asyncio.wait([self._judging])
                    if not part.last:
                        await self._wait_for_lane()
                        if self.ended:
                            break
            if self in self.session.hub.bulk:
                await self.session.flushed()
        except Undelivered as lost:
            self._lose_answer(lost)
        except Exception as error:
            _log.exception("a call of run %r failed in lookahead", self.session.run)
            failure = Failure("ours", f"lookahead failed while sending it: {type(error).__name__}")
            self.receive(Part(self.key, self._parts, b"", True, failure=failure))
        finally:
            self.session.hub.bulk.release(self)

    async def _check_grant(self) -> None:
        """Send nothing under the slot of a gateway that has hung up."""
        await self.ticket.catch_up()
        if self.ticket.is_void:
            raise Undelivered(has_left=False)

    async def _connected(self) -> None:
        await self._check_grant()
        assert self.owner
        self.owner.handle(On.CONNECTED)
        self._is_unsent = False

    def _leaving(self) -> None:
        if self.limit.has_rates:  # Only after the write, since a pause can come just before it.
            asyncio.get_running_loop().call_soon(self._note_written)

    def _note_written(self) -> None:
        if self.limit.has_rates:
            self.ticket.tell(bookings.Departed(self.ticket.number))

    def _lose_answer(self, lost: Undelivered) -> None:
        """End a try that failed through no fault of its server's."""
        self.error, self._is_unsent = self.error or RUNNER_LOST, not lost.has_left
        self._drains |= lost.may_go_on
        owner = self.owner
        self.hang_up()
        if owner:
            owner.handle(states.Undelivered(lost.has_left))

    async def _wait_for_lane(self) -> None:
        lanes, large = self.session.hub.bulk, bulk.LARGE_STREAM if self.is_stream else bulk.LARGE
        if not (self.guess and self.owner and self.size >= large) or self.ended or self in lanes:
            return
        waste = self.session.waste(self.call.quota)
        waste.growing(self.size)
        turn = lanes.lane(self, self._number, waste.has_bytes_left)
        # A server may hang up on a reader that stalls. Only a stated length shows that before the script has read on.
        if turn is None or not (turn.done() or self.has_length):
            self.owner.handle(On.PUT_OFF)
            return
        if self._watchdog:
            self._watchdog.suspend()
        await turn
        if self._watchdog and not self.ended:
            self._watchdog.restart()

    # The answer.

    def receive(self, part: Part) -> None:
        """Take a part of a request that a node has sent, or whose connection the script lends."""
        self.hear(part, self._pass_on)

    def hear(self, part: Part, then: Then) -> None:
        """Note a part, and call `then` once the facts by which to judge it have come. Parts stay in order."""
        self._inbox.append((part, then))
        self._read_inbox()

    def _read_inbox(self) -> None:
        while self._inbox and not (self._judging or self.ended):
            part, then = self._inbox.popleft()
            was_fine = self.verdict is Verdict.FINE
            self.note(part)
            if not (self.owner and self._needs_facts(self.owner, part, was_fine)):
                then(part)
                continue
            if self._watchdog:
                self._watchdog.suspend()
            if part.last and then == self._pass_on:  # The provider's controller counts on hearing of its end at once.
                self._settle(*self._note_ending(part))
            confers = may_be_load(part) and not self.began_early
            self._judging = self.session.hub.watch(asyncio.create_task(self.consult(confers)))
            self._judging.add_done_callback(functools.partial(self._judged, part, then))

    def _needs_facts(self, owner: Question[Flight], part: Part, was_fine: bool) -> bool:
        """Tell whether what becomes of a part depends on other runs' guesses. For most successes it does not."""
        if not self.by_node:
            return not part.number and self.verdict is not Verdict.FINE and bool(self.effect or owner.url)
        if self.verdict is not Verdict.FINE:
            return was_fine or part.last
        if part.last and (self.has_odd_ending or self.was_cut_for_load):
            return True
        is_in_doubt = owner.was_doubted or not (self.began_early or self.was_among_guesses)
        is_vetted = bool(self.host) and self.is_lookup and self.is_success and not self.is_stream
        return is_vetted and is_in_doubt and (part.last or not part.number)

    def _judged(self, part: Part, then: Then, _: object) -> None:
        self._judging = None
        if self.ended:
            return
        is_broken = part.failure is not None and part.failure.kind in ("read_timeout", "disconnected")
        if is_broken and self.passage and not self.relay and self.facts.was_away:
            self._lose_answer(Undelivered(has_left=True))  # This runner may have been cut off from the server too.
            return
        then(part)
        self._read_inbox()

    def _pass_on(self, part: Part) -> None:
        self._parts += 1
        if self._watchdog and not part.last:
            self._watchdog.restart()
        if self.owner:
            self.owner.handle(Came(part))
        elif part.last:
            self.land(part)
        else:
            self._limit_drain()

    def note(self, part: Part) -> None:
        """Judge a part, and tell the gateway what it says of the provider."""
        self._heard_at = self._heard_at if part.failure else self._clock.monotonic()
        hints = self.read(part, self._clock.time())
        self._note_own_company()
        if self.receipt:
            self.receipt.read(part)
        self.echoes.read(part)
        if hints is not None and (hints.budgets or self.verdict is not Verdict.FINE or self.ticket.wants_signs):
            self.ticket.tell(self._signs(part, hints))

    def _signs(self, part: Part, hints: Hints) -> Signs:
        is_stream, request = None, self.owner.request if self.owner else None
        if part.head and request and self.is_success and self._drains:
            has_no_end = not (part.last or header(part.head.headers, "content-length"))
            is_stream = has_no_end and asks_for_stream(request) is not False
        budgets = tuple((it.name, it.remaining, it.limit, it.reset) for it in hints.budgets)
        status, is_news = part.head.status if part.head else 0, not self.fails_as_before
        return Signs(self.ticket.number, self.verdict.name, status, self.retry_after, budgets, is_news, is_stream)

    def _time_out(self) -> None:
        self._watchdog, self._is_overdue = None, True
        if self.host and self.guess:
            self.ticket.tell(bookings.Outlasted(self.ticket.number))
        self._end_as_timed_out()

    def _end_as_timed_out(self) -> None:
        failure = Part(self.key, self._parts, b"", True, None, Failure("read_timeout", "timed out"))
        self.hear(failure, lambda part: self.owner.handle(TimedOut(part)) if self.owner else None)

    # The end.

    def land(self, last: Part) -> None:
        """End with this part."""
        self.end(*self._note_ending(last))

    def _note_ending(self, last: Part) -> tuple[bool, bool]:
        """Return whether this last part means a hang-up, and whether an answer."""
        self.is_whole = not last.failure
        if (self.effect or self.began_as_stream) and not self.ended:
            self._is_counted = self.verdict is not Verdict.FINE or not self.is_error
        if self.is_stream and self.is_success:
            self.session.ends_streams_well[self.scope] = True
        return last.failure is not None and last.failure.kind in ("read_timeout", "too_large"), not self.is_error

    def end(self, hung_up: bool = False, answered: bool = False, unused: bool = False) -> None:
        if self.ended:
            return
        self._settle(hung_up, answered, unused)
        self.move(Stage.ENDED)
        self._inbox.clear()
        for pending in self._judging, self._looking, self._cut_off:
            if pending:
                pending.cancel()
        if self._watchdog:
            self._watchdog.close()
        if self.guess:
            self.session.waste(self.call.quota).closed(self)
        if self.owner is None:
            self._write_off()
        self.session.landed(self)

    def _settle(self, hung_up: bool, answered: bool, unused: bool = False) -> None:
        """Work out its bill and give its slot back, unless that has been done."""
        if self.ended_at:
            return
        self.ended_at = self._clock.time()
        if answered:
            self._slots.note_answer(self.where, self._age)
        if answered and self.order:
            self._tariff.answered(self.order, self.reader.tokens, self.reader.written)
        # A server bills for a call that it has taken, even if its client hangs up or stops waiting.
        was_taken = self.verdict is Verdict.TIMED_OUT or (hung_up and self.verdict is Verdict.FINE)
        is_unsent = self._is_unsent or not self.started
        self.is_billed = (answered or was_taken or self.reader.tokens > 0) and not (is_unsent or self.is_free)
        self._give_back(self._account(hung_up, answered, unused or not self.started))

    def _give_back(self, end: End) -> None:
        """The slot stays taken for as long as a relay may have the connection."""
        if not (self.started and self.passage and self.relay):
            return self.ticket.end(end)
        if end.hung_up or self.passage.was_away(self._clock.monotonic()):  # Its time is then not its server's.
            self.ticket.tell(bookings.Abandon(self.ticket.number, is_unseen=True))
        if not end.hung_up:
            return self.ticket.end(end)
        unsure = end._replace(rest=max(end.rest, self._longest() - self._age))
        self.passage.when_over(lambda is_sure: self.ticket.end(end if is_sure else unsure))

    def _account(self, hung_up: bool, answered: bool, unused: bool) -> End:
        """Return what the gateway is to be told of the try, which has just ended."""
        reader, (most_input, most_output, is_open, _) = self.reader, self.ticket.ask.weight
        stated, usage = reader.tokens, reader.usage
        output = min(stated, usage[-1]) if usage else max(0, stated - self._size.prompt)
        if not stated and is_open and reader.written > most_output:
            stated, output = most_input + reader.written, reader.written
        bill = None
        if (tokens := self.cost().tokens) or (self.order and self.started):
            bill = Bill(tokens, self._size.model[:200], usage if self.is_stated else (), self.is_stated, self.is_whole)
        has_failed = self.verdict is not Verdict.FINE or self.has_odd_ending
        return End(
            self.ticket.number,
            hung_up,
            stated if answered else None,
            output,
            self._unseen_work() if hung_up else 0.0,
            unused,
            self.is_rejected,
            may_go_on=hung_up and self.by_node and not (self.has_begun or self.limit.cancellable),
            is_request=self.is_request,
            timeout=self.timeout,
            has_failed=has_failed if self._is_counted else None,
            is_stream=self.began_as_stream,
            is_whole_stream=self.is_whole and self.is_stream and self.is_success,
            bill=bill,
        )

    def _unseen_work(self) -> float:
        """For how much longer the server may work on this call, now that nobody can see it end."""
        is_over = self._is_unsent or self.call.is_offline or self.has_length or self.has_said_done
        if is_over or not (self._drains and self.started):
            return 0.0
        if self.only_listens:
            return _NOTICE_SECONDS * self.by_node
        if self.has_begun and not self.by_node:
            return max(0.0, self._slots.latest(self.where).longest - self._age)
        timeout = self.shape and self.shape.read_timeout
        if timeout and self.verdict is Verdict.TIMED_OUT:
            return max(0.0, _patience(timeout) - self._age)
        return max(0.0, self._longest() - self._age)

    def _write_off(self) -> None:
        if self.passage and not self.receipt:
            self.passage.release()
        if not self.started:
            return
        if self.receipt and self.leaves_record:
            self.session.leftovers.delete(self.receipt)
        if self.guess and (self._fate != "failed" or self.is_billed):
            cost = self.cost()
            if self.order and self.is_billed and not (self.is_whole or self._tariff.knows(self.order)):
                cost.tokens = self._tariff.may_cost(self.order)
            self.session.waste(self.call.quota).lost(cost)
        self.session.recorder.span(self.span(self._fate, self.started if self._fate == "needed" else None))
