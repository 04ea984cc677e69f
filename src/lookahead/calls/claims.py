"""The gateway's end of the slots seam, for one attempt: its seats, and a `Claim` for each of its tries.

A runner's numbers are brought into range here, since what all runs share counts with them. Its words can only end or
change its own claims, and no claim gets a slot or a part of the budget beyond what the gateway has.
"""

from __future__ import annotations

import asyncio
import functools
import math
from collections import Counter
from collections.abc import Callable
from typing import Any

from lookahead.calls import bookings
from lookahead.calls.blame import Blame
from lookahead.calls.bookings import Ask, Bill, Consult, End, Quote, Reached, Scene, Signs
from lookahead.calls.claim import Claim
from lookahead.calls.hosts import Stamp
from lookahead.calls.line import Line
from lookahead.calls.providers import Providers
from lookahead.calls.purse import Purse, Till
from lookahead.core import orders
from lookahead.quota.congestion import LONGEST_PAUSE
from lookahead.quota.fairness import Owner
from lookahead.quota.rates import Charge
from lookahead.store.record import Span

_SEAT_SECONDS = 0.1  # A seat that comes sooner was only a message away.
_SEAT_PATIENCE = 0.25  # One that comes later waits for a guess to end, and the run starts without it.
_NEWCOMER_PATIENCE = 5.0  # For so long, a new run's calls then leave the seats of live scripts alone.
_BILLING_SECONDS = 2.0
_FEW_QUOTAS = 3  # Among more, a new run has a seat only in those that its program tends to use.
_MOST_CLAIMS, _MOST_CHARGES, _MOST_ITEMS = 1 << 17, 4096, 64
_MOST_TOKENS, _MOST_SECONDS = 10**12, 10**9


def _within(number: Any, most: float) -> Any:
    """Return the nearest number from 0 to `most`, and 0 for what is none. None stays None."""
    return None if number is None else min(number, most) if number > 0 else 0


def _tokens(*counts: int) -> tuple[int, ...]:
    return tuple(min(max(0, count), _MOST_TOKENS) for count in counts)


def _checked_ask(ask: Ask) -> Ask:
    most, output, is_open, least = ask.weight
    most, output, least = _tokens(most, output, least)
    if quote := ask.quote:
        quote = Quote._make((quote.model[:200], *_tokens(*quote[1:5]), quote.has_unseen_input))
    return ask._replace(
        odds=_within(ask.odds, 1.0), credit=0.0 if math.isnan(ask.credit) else ask.credit, quote=quote,
        weight=(most, output, is_open, least), prefixes=ask.prefixes[:_MOST_ITEMS], age=_within(ask.age, _MOST_SECONDS),
    )  # fmt: skip


def _checked_end(end: End) -> End:
    if bill := end.bill:
        usage = _tokens(*bill.usage) if len(bill.usage) == 4 else ()
        bill = bill._replace(tokens=_within(bill.tokens, _MOST_TOKENS), model=bill.model[:200], usage=usage)
    tokens = _within(end.tokens, _MOST_TOKENS)
    return end._replace(
        tokens=tokens, output=_within(end.output, tokens or 0), rest=_within(end.rest, _MOST_SECONDS), bill=bill
    )


def _checked_signs(signs: Signs) -> Signs:
    budgets = tuple(
        (name, _within(remaining, 1e15), _within(limit, 1e15), _within(reset, _MOST_SECONDS))
        for name, remaining, limit, reset in signs.budgets[:_MOST_ITEMS]
    )
    return signs._replace(retry_after=_within(signs.retry_after, _MOST_SECONDS), budgets=budgets)


async def _await_briefly(seated: asyncio.Future[None]) -> None:
    await asyncio.wait([seated], timeout=_NEWCOMER_PATIENCE)


class Claims:
    def __init__(self, providers: Providers, line: Line, run: str, owner: Owner) -> None:
        self.providers, self.run, self.owner, self._line = providers, run, owner, line
        self.purse: Purse | None = None  # Only on a cluster.
        self.link = ""  # Of its runner.
        self.is_muted = self.is_closed = False
        self._claims: dict[int, Claim] = {}
        self._charges: dict[int, Charge] = {}  # Of the guesses that have ended, and that the script may yet reach.
        self._pauses: Counter[tuple[str, bool]] = Counter()  # By host, and whether at every gateway.
        self._muted: list[asyncio.Future[None]] = []
        self._seat_waits: dict[str, tuple[float, bool]] = {}  # By quota, until a call's span has counted it.
        self._seating: dict[str, asyncio.Task[None]] = {}
        self._unjoined: set[str] = set()  # Quotas in which it takes a seat only with its first call.
        self._used_quotas: set[str] = set()
        self._billed: dict[Claim, Bill | None] = {}  # Ended, as the runner has yet to hear. With any bill that waits.
        self._billing: asyncio.Task[None] | None = None
        self._has_seats, self._has_run_ended = True, False
        self.on_empty: Callable[[], None] | None = None  # Called when its last claim has ended.
        self.on_first_grant: Callable[[float], None] | None = None  # Told for how long that call had asked for it.
        providers.attend(self)
        line.on(Ask, self._on_ask)
        self._on(End, lambda claim, end: claim.end(_checked_end(end)))
        self._on(Signs, lambda claim, signs: claim.hear(_checked_signs(signs)))
        self._on(bookings.Rank, lambda claim, rank: claim.rank(_within(rank.odds, 1.0)))
        self._on(bookings.Promote, lambda claim, _: claim.promote())
        self._on(bookings.Abandon, lambda claim, word: claim.abandon(word.is_unseen))
        self._on(bookings.GiveWay, lambda claim, _: claim.give_way())
        self._on(bookings.Departed, lambda claim, _: claim.written())
        self._on(bookings.Outlasted, lambda claim, _: claim.overran())
        line.on(Reached, self._on_reached)
        line.on(bookings.Sleep, self._on_sleep)
        line.on(bookings.StopGuesses, self._on_make_way)
        line.on(bookings.PauseHost, self._on_pause)
        line.on(bookings.HostFull, lambda word: providers.host(word.host).cut(word.fits))
        line.on(bookings.GhostsBlamed, lambda word: providers.host(word.host).lay_ghosts())
        line.answer(Consult, self._answer)
        line.answer(bookings.AwaitRoom, self._await_room)

    def __len__(self) -> int:
        return len(self._claims)

    # The attempt's life.

    def draw_on(self, till: Till, script: str) -> None:
        """Count the run's usage, and hold its calls to its team's budget."""
        self.purse = Purse(till, script, self._note_funds)

    async def take_seats(self, is_new: bool) -> None:
        """Ask for the run's seat in each quota, and wait a moment for them. A run that `is_new` has no record yet."""
        gates, program = self.providers.gates, self.owner.program
        if self.is_closed:
            return
        if len(gates) > _FEW_QUOTAS:
            self._unjoined = {name for name, gate in gates.items() if not gate.quota.patrons.expects(program)}
        for gate in gates.values():
            gate.quota.patrons.opened(program)
        await asyncio.gather(*(self._take_seat(name, is_new) for name in gates if name not in self._unjoined))

    async def _take_seat(self, quota: str, is_new: bool) -> None:
        gate = self.providers.gates[quota]
        if self.is_closed:
            return
        began, behind_guess = gate.now(), gate.has_guesses_out()
        await asyncio.wait([seated := gate.join(self.run, self.owner)], timeout=_SEAT_PATIENCE)
        if is_new and not seated.done():
            self._seating[quota] = self.providers.watch(asyncio.create_task(_await_briefly(seated)))
        if (seconds := gate.now() - began) > _SEAT_SECONDS:
            self._seat_waits[quota] = seconds, behind_guess
            self.providers.counters["runs_waited_for_seat"] += 1

    def open(self) -> None:
        """Begin, now that the line has its leg."""
        if self._line.leg and not self.is_closed:
            self._count_script(-1)
            self.link = self._line.leg.link
            self._count_script(1)
            self.tell(self.providers.terms)

    def _count_script(self, change: int) -> None:
        if self.link and self.providers.ledger:
            self.providers.ledger.count_script(self.link, change)

    def mute(self, is_silent: bool) -> None:
        """Drop the guesses of a runner that has gone silent, as far as that needs no runner, or let them line up."""
        self.is_muted, waiting, self._muted = is_silent, self._muted, []
        for claim in list(self._claims.values()) if is_silent else ():
            if claim.is_guess and claim.is_queued:
                claim.start_over()
            elif claim.has_slot and claim.is_revocable:
                claim.preempt()
        for turn in waiting:
            if not turn.done():
                turn.set_result(None)

    def give_up_seats(self) -> None:
        """Let other teams' guesses have this run's seats while it waits for its budget."""
        if self._has_seats:
            self._has_seats = False
            for gate in self.providers.gates.values():
                gate.leave(self.run)

    def _note_funds(self, is_waiting: bool) -> None:
        """Note that its needed calls have begun or ceased to wait for the budget. It comes back as a new run does."""
        self.tell(bookings.Unfunded(is_waiting))
        if not (is_waiting or self._has_seats or self.is_closed):
            self._has_seats = True
            for gate in self.providers.gates.values():
                gate.join(self.run, self.owner)

    def close(self, has_run_ended: bool = False) -> None:
        """Give up the run's seats and all claims that wait. Slots stay taken until their tries end."""
        if self.is_closed:
            return
        self.is_closed, self._has_run_ended = True, has_run_ended
        if self._billing:
            self._billing.cancel()
        self._charge_waiting(list(self._billed), is_shared=not has_run_ended)
        self._count_script(-1)
        for claim in list(self._claims.values()):
            if not claim.is_granted:
                claim.end(End(claim.number, unused=True))
        for (host, is_everywhere), count in (+self._pauses).items():
            self.providers.host(host).pause(-count, is_everywhere)
        self._charges.clear()
        self.providers.dismiss(self)

    def spans_if_lost(self, now: float) -> list[Span]:
        return [span for claim in self._claims.values() if (span := claim.span_if_lost(now))]

    # For its claims.

    def tell(self, message: Any) -> None:
        self._line.tell(message)

    def note_grant(self, seconds: float) -> None:
        on_first_grant, self.on_first_grant = self.on_first_grant, None
        if on_first_grant:
            on_first_grant(seconds)

    def use(self, quota: str) -> None:
        """Note that a call is about to line up under this quota, and take a seat in it if the run has none."""
        if quota in self._used_quotas or not (gate := self.providers.gates.get(quota)):
            return
        self._used_quotas.add(quota)
        gate.quota.patrons.came(self.owner.program)
        if quota in self._unjoined:
            gate.join(self.run, self.owner)

    def seat_to_await(self, quota: str) -> asyncio.Future[None] | None:
        seating = self._seating.get(quota)
        return asyncio.shield(seating) if seating and not seating.done() else None

    def take_seat_wait(self, quota: str) -> tuple[float, bool]:
        """Return how long the run waited to start, and whether behind guesses. Only its first call is told."""
        return self._seat_waits.pop(quota, (0.0, False))

    def next_word(self) -> asyncio.Future[None]:
        self._muted.append(turn := asyncio.get_running_loop().create_future())
        return turn

    def forget(self, claim: Claim, bill: Bill | None) -> None:
        del self._claims[claim.number]
        self._charge(claim, bill)
        self.providers.couriers.ended(self.link, claim)
        if claim.charge and claim.is_guess and not self.is_closed:
            self._charges[claim.number] = claim.charge
            if len(self._charges) > _MOST_CHARGES:
                del self._charges[next(iter(self._charges))]
        if self.on_empty and not self._claims:
            self.on_empty()

    # Charging.

    def _charge(self, claim: Claim, bill: Bill | None) -> None:
        """Charge a try that has ended, now or once it is known that no other gateway will.

        A charge that two gateways may make needs its own row in the store. Only a budget cannot wait to avoid that.
        """
        if not self.purse:
            return
        is_shared = bool(claim.name and bill) and (bool(claim.ask.adopts) or not self._has_run_ended)
        may_wait = is_shared and not (claim.ask.adopts or self.is_closed or self.purse.has_budget)
        if not may_wait:
            self.purse.close(claim, bill, is_shared)
        if is_shared and not self.is_closed:
            self._billed[claim] = bill if may_wait else None
            self._billing = self._billing or self.providers.watch(asyncio.create_task(self._keep_billing()))

    async def _keep_billing(self) -> None:
        while self._billed:
            await asyncio.sleep(_BILLING_SECONDS)
            claims = list(self._billed)
            await self._line.ask(bookings.Billed(tuple(claim.number for claim in claims)))
            self._charge_waiting(claims, is_shared=False)
        self._billing = None

    def _charge_waiting(self, claims: list[Claim], is_shared: bool) -> None:
        for claim in claims:
            if (bill := self._billed.pop(claim)) and self.purse:
                self.purse.close(claim, bill, is_shared)

    # From the line.

    def _on(self, kind: type[Any], handle: Callable[[Claim, Any], None]) -> None:
        """Handle a kind of message about one claim. It may have crossed the word that ended the claim here."""

        def hear(message: Any) -> None:
            if claim := self._claims.get(message.number):
                handle(claim, message)

        self._line.on(kind, hear, late=True)

    def _on_ask(self, ask: Ask) -> None:
        if ask.number in self._claims or len(self._claims) >= _MOST_CLAIMS:
            raise ValueError("a runner has asked twice for one slot, or for too many")
        if ask.adopts and not orders.is_try_of(ask.adopts, self.link):
            raise ValueError("a runner has named another's call as its own")
        if not self.is_closed:
            self._claims[ask.number] = claim = Claim(self, _checked_ask(ask))
            self.providers.couriers.began(self.link, claim)
            claim.begin()

    def _on_reached(self, reached: Reached) -> None:
        place = self.providers.place(reached.where)
        quota, now, credit = place.gate.quota, place.gate.now(), _within(reached.credit, _MOST_SECONDS)
        if reached.streams and quota.drains:
            quota.streams.setdefault(reached.streams, True)
        claim = charge = None
        if reached.guess is not None:
            claim = self._claims.get(reached.guess)
            charge = claim.charge if claim else self._charges.pop(reached.guess, None)
        is_here = not claim or claim.place.gate is place.gate
        place.gate.reached(charge if reached.is_charged and is_here else None)
        if reached.is_unforeseen:
            quota.congestion.relied_on(self.run, now, 0.0 if reached.effect else credit)
        if reached.effect:
            quota.congestion.will_act(now, place.scope)
        if reached.guess is not None:
            Blame(self.run, claim.place if claim else place).used(claim, credit, reached.is_in_flight)
            self.take_seat_wait(reached.where.quota)

    def _on_sleep(self, sleep: bookings.Sleep) -> None:
        for gate in () if self.is_closed else self.providers.gates.values():
            gate.sleep(self.run, _within(sleep.seconds, math.inf), self.providers.longest_call)

    def _on_make_way(self, word: bookings.StopGuesses) -> None:
        place = self.providers.place(word.where)
        for gate in place.gates_at_host():
            seconds, congestion = _within(word.seconds, LONGEST_PAUSE), gate.quota.congestion
            congestion.make_way(self.run, gate.now(), seconds, word.at_any_cost, place.scope)
            congestion.keep_clear(_within(word.clear_seconds, LONGEST_PAUSE))
            gate.stir()

    def _on_pause(self, word: bookings.PauseHost) -> None:
        if not self.is_closed:
            change = max(word.change, -self._pauses[word.host, word.is_everywhere])
            self._pauses[word.host, word.is_everywhere] += change
            self.providers.host(word.host).pause(change, word.is_everywhere)

    async def _await_room(self, word: bookings.AwaitRoom) -> bool:
        return await self.providers.host(word.host).wait_until_empty(_within(word.patience, LONGEST_PAUSE))

    async def _answer(self, asked: Consult) -> Scene:
        place, age = self.providers.place(asked.where), _within(asked.age, _MOST_SECONDS)
        blame = Blame(self.run, place, age)
        if asked.confers and not blame.had_company(self._claims.get(asked.number)):
            await self.providers.confer()
        claim = self._claims.get(asked.number)
        stamp = Stamp(0.0, *asked.counters) if asked.counters else None
        facts = blame.facts(claim, stamp, asked._replace(pause=_within(asked.pause, _MOST_SECONDS)))
        was_away = functools.partial(self.providers.couriers.was_away, self.link)
        return facts._replace(was_away=was_away(blame.age), was_away_lately=was_away(asked.timeout))
