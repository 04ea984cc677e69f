"""A session's end of the slots seam: a ticket for each try, and what the gateway has said of its quotas.

See `bookings`. When the script changes gateways, a try that has its slot goes on, and one that waits asks again.
"""

from __future__ import annotations

import asyncio
import functools
import itertools
import math
import time
from collections import Counter
from collections.abc import Callable
from typing import Any, Protocol

from lookahead.calls import bookings
from lookahead.calls.bookings import Ask, Counters, End, Grant, Scene, Where
from lookahead.calls.holdings import Holdings, Link
from lookahead.calls.line import Leg, Line
from lookahead.calls.scopes import Selectors, host_of
from lookahead.core import orders
from lookahead.quota.congestion import Scope
from lookahead.quota.limit import LONGEST_CALL, Limit

_numbers = itertools.count()
_NOTICED_SECONDS = 0.25  # A shorter wait for the budget is only for the store's next grant.
_CATCH_UP_SECONDS = 0.1
_NO_SCENE = Scene()


class Clock(Protocol):
    def time(self) -> float: ...
    def monotonic(self) -> float: ...


class Bearer(Protocol):
    """A try, as its ticket sees it."""

    def admit(self, grant: Grant) -> None: ...
    def hold_off(self, seconds: float) -> None: ...
    def preempt(self) -> None: ...
    def call_off(self) -> None: ...
    def promoted(self) -> None: ...


class Ticket:
    """One try's claim on a slot, until its `end`."""

    def __init__(self, slots: Slots, bearer: Bearer, ask: Ask) -> None:
        self.number, self.ask = ask.number, ask
        self.bearer: Bearer | None = bearer  # None once it has ended.
        self.name = ""  # As in `orders.try_name`, once it has a slot on a cluster.
        self.is_granted = self.has_moved = False
        self.is_revocable = False  # The script has reached it, but its gateway may have a relay hang up on it still.
        self.wants_signs = False
        self.counters: Counters | None = None
        self._slots, self._asked_at, self._granted_at = slots, slots.clock.monotonic(), 0.0
        self._legs: list[Leg] = []  # Those that know of it. The first has its slot.
        self._link: Link | None = None  # Of that first one.
        self._waited = 0.0  # At earlier gateways.

    def tell(self, message: Any) -> None:
        for leg in self._legs if self.bearer else ():
            leg.tell(message)

    def rank(self, odds: float) -> None:
        if odds != self.ask.odds:
            self.ask = self.ask._replace(odds=odds)
            self.tell(bookings.Rank(self.number, odds))

    def promote(self, is_cancellable: bool) -> None:
        self.is_revocable = is_cancellable and bool(self.ask.relay and self.bearer)
        self.ask = self.ask._replace(odds=None)
        self.tell(bookings.Promote(self.number))

    @property
    def is_void(self) -> bool:
        """Whether its slot may be another's by now, if its request has not left yet."""
        return self._link is not None and self._link.may_be_lost(self._since_grant)

    @property
    def _since_grant(self) -> float:
        """The seconds since just before its `Grant` was read."""
        return self._slots.clock.monotonic() - self._granted_at + _CATCH_UP_SECONDS

    async def catch_up(self) -> None:
        """A runner that was paused reads its `Grant` before it reads that the gateway has hung up. Wait for that."""
        if self._link and self._link.was_away(self._since_grant):
            await asyncio.sleep(_CATCH_UP_SECONDS)

    def end(self, end: End) -> None:
        if not self.bearer:
            return
        self.tell(end)
        self.bearer, self.is_revocable = None, False
        self._slots.ended(self, end)
        if self._link:
            self._link.give_back(self.number, end.rest)

    # From `Slots`.

    def present(self, leg: Leg) -> None:
        """Ask this gateway for a slot, or else tell it that the try is in flight."""
        self._legs.append(leg)
        self.has_moved, self.counters = self.is_granted, None
        leg.tell(self.as_adopted() if self.is_granted else self.ask)

    def as_adopted(self) -> Ask:
        age = self._slots.clock.monotonic() - self._granted_at + (self.ask.age or 0.0)
        return self.ask._replace(age=age, adopts=self.name)

    def withdraw(self) -> None:
        """Take back an `Ask` whose gateway has lost the script. A `Grant` that is on its way is not heard."""
        self.tell(End(self.number, unused=True))
        self._legs, now = [], self._slots.clock.monotonic()
        self._waited, self._asked_at = self._waited + now - self._asked_at, now

    def hear_grant(self, grant: Grant, link: Link, run: str) -> None:
        self.counters = grant.counters
        if self.is_granted or not self.bearer:
            return
        self.is_granted, self.wants_signs = True, grant.wants_signs
        self._link, self._granted_at = link, self._slots.clock.monotonic()
        self.name = link.name and orders.try_name(link.name, self.number)
        link.held[self.number] = run, self.ask.where.quota
        self.bearer.admit(grant._replace(waited=grant.waited + self._waited) if self._waited else grant)


class Slots:
    def __init__(self, line: Line, run: str, holdings: Holdings, clock: Clock = time) -> None:
        self.line, self.clock = line, clock
        self.selectors = Selectors()
        self.longest_call = LONGEST_CALL  # For how long a server may work on a call whose end cannot be seen.
        self.held_up_at = -math.inf  # When its needed calls last ceased to wait for the budget.
        self._run, self._holdings = run, holdings
        self._limits: dict[str, Limit | None] = {}
        self._tickets: dict[int, Ticket] = {}
        self._link = holdings.link(line.leg.link) if line.leg else None  # Of its latest leg.
        self._scenes: dict[str, Scene] = {}  # The latest word on each gate.
        self._answers: dict[str, float] = {}  # The seconds of the run's own latest answer at each.
        self._pauses: Counter[tuple[str, bool]] = Counter()  # By host, and whether at every gateway.
        self._bills: dict[int, tuple[Ask, End]] = {}  # Each is given to the next gateway too, until it is `Billed`.
        self._unfunded_since: float | None = None
        self._dismissed: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        line.on(bookings.Terms, self.obey)
        line.on(bookings.Unfunded, lambda word: self._set_unfunded(word.is_waiting))
        line.on(Grant, self._on_grant)
        line.on(bookings.Later, self._on_later)
        line.on(bookings.Preempted, functools.partial(self._pass_on, lambda it: it.preempt()))
        line.on(bookings.CalledOff, functools.partial(self._pass_on, lambda it: it.call_off()))
        line.on(bookings.Promoted, self._on_promoted)
        line.answer(bookings.Billed, self._on_billed)
        line.on_lost.append(self._on_lost)
        line.on_rejoin.append(self._on_rejoin)

    # The quotas.

    def obey(self, terms: bookings.Terms) -> None:
        self._limits = {name: Limit(*fields) if fields else None for name, fields in terms.limits.items()}
        self.selectors = Selectors(name for name, limit in self._limits.items() if limit)
        self.longest_call = terms.longest_call

    def declared(self, quota: str | None) -> Limit | None:
        return self._limits.get(quota or "")

    def where(self, quota: str | None, url: str, is_by_node: bool, scope: Scope) -> Where:
        return Where(quota if quota and quota in self._limits else "", host_of(url), is_by_node, *scope)

    @property
    def awaits_funds(self) -> bool:
        """While a needed call waits for the budget, the script's own timeouts and its time limit stand still."""
        return self._unfunded_since is not None

    def latest(self, where: Where) -> Scene:
        """Return the last that the gateway has said of any of the run's tries at this gate."""
        return self._scenes.get(where.gate, _NO_SCENE)

    def typical(self, where: Where) -> float:
        """Return the seconds of a call at this gate. The run may have had answers since the gateway's last word."""
        return self._answers.get(where.gate) or self.latest(where).typical

    def note_scene(self, where: Where, scene: Scene) -> None:
        self._scenes[where.gate] = scene
        self._answers.pop(where.gate, None)

    def note_answer(self, where: Where, seconds: float) -> None:
        self._answers[where.gate] = max(seconds, self.latest(where).typical)

    # The run's calls.

    def ask(self, bearer: Bearer, describe: Callable[[int], Ask]) -> Ticket:
        """Ask for a slot. `describe` is given the ticket's number."""
        ticket = Ticket(self, bearer, describe(next(_numbers)))
        self._tickets[ticket.number] = ticket
        if self.line.leg:
            ticket.present(self.line.leg)
        return ticket

    def ended(self, ticket: Ticket, end: End) -> None:
        del self._tickets[ticket.number]
        if ticket.name and end.bill:
            self._bills[ticket.number] = ticket.as_adopted(), end

    async def consult(self, asked: bookings.Consult, known: Scene) -> Scene:
        """Return the facts about a try. With no gateway left to ask, any guesses that were there get the blame."""
        asking = asyncio.ensure_future(self.line.ask(asked))
        try:
            await asyncio.wait([asking, self._dismissed], return_when=asyncio.FIRST_COMPLETED)
        finally:
            asking.cancel()
        if asking.done():
            facts: Scene = asking.result()
            return facts
        blames = known.has_guessed or known.was_among_guesses
        return known._replace(failures=bookings.MOST_FAILURES, may_explain_refusal=blames, explains_silence=blames)

    def dismiss(self) -> None:
        """Note that the script will have no gateway again."""
        if not self._dismissed.done():
            self._dismissed.set_result(None)

    def pause_host(self, host: str, change: int, is_everywhere: bool = False) -> None:
        """Stop all guesses at a host while the sum of the changes is above 0."""
        self._pauses[host, is_everywhere] += change
        self.line.tell(bookings.PauseHost(host, change, is_everywhere))

    # From the line.

    def _on_grant(self, grant: Grant) -> None:
        if (ticket := self._tickets.get(grant.number)) and self._link:
            ticket.hear_grant(grant, self._link, self._run)

    def _on_later(self, later: bookings.Later) -> None:
        self._pass_on(lambda it: it.hold_off(later.seconds), later)

    def _on_promoted(self, word: bookings.Promoted) -> None:
        if (ticket := self._tickets.get(word.number)) and ticket.bearer and ticket.is_revocable:
            ticket.is_revocable = False
            ticket.bearer.promoted()

    async def _on_billed(self, billed: bookings.Billed) -> None:
        for number in billed.numbers:
            self._bills.pop(number, None)

    def _pass_on(self, act: Callable[[Bearer], None], word: Any) -> None:
        if (ticket := self._tickets.get(word.number)) and ticket.bearer:
            act(ticket.bearer)

    def _set_unfunded(self, is_waiting: bool) -> None:
        now, since = self.clock.monotonic(), self._unfunded_since
        if since is not None and now - since > _NOTICED_SECONDS:
            self.held_up_at = now
        self._unfunded_since = now if is_waiting else None

    def _on_lost(self) -> None:
        """Guesses under a cancellable quota end, since the gateway that has their slots can no longer recall them."""
        self._set_unfunded(False)
        tickets = list(self._tickets.values())
        for ticket in tickets:
            if not ticket.is_granted:
                ticket.withdraw()
        for ticket in tickets:
            limit = self.declared(ticket.ask.where.quota)
            is_guess = ticket.ask.odds is not None and limit and limit.cancellable
            if ticket.is_granted and ticket.bearer and (is_guess or ticket.is_revocable):
                ticket.bearer.preempt()

    def _on_rejoin(self) -> None:
        leg = self.line.leg
        assert leg
        self._link = self._holdings.link(leg.link)
        for (host, is_everywhere), count in (+self._pauses).items():
            leg.tell(bookings.PauseHost(host, count, is_everywhere))
        for ask, end in self._bills.values():
            leg.tell(ask)
            leg.tell(end)
        for ticket in self._tickets.values():
            ticket.present(leg)
