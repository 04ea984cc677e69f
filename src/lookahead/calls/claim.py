"""One try's claim on a slot, at its gateway: it waits its turns, holds the slot, and enters the try in the accounts."""

from __future__ import annotations

import asyncio
import contextlib
import functools
from collections.abc import Callable
from enum import Enum
from typing import Any, Protocol

from lookahead.calls import blame, bookings
from lookahead.calls.bookings import Ask, Bill, End, Grant, Signs
from lookahead.calls.hosts import Stamp
from lookahead.calls.ledger import Entry
from lookahead.calls.prefixes import Prompt
from lookahead.calls.providers import Providers
from lookahead.calls.purse import Purse
from lookahead.calls.verdicts import Verdict
from lookahead.core import orders
from lookahead.core.identity import is_stored
from lookahead.core.waiting import wait_for
from lookahead.dialects.hints import Budget
from lookahead.quota.congestion import Phase
from lookahead.quota.estimates import Weight
from lookahead.quota.fairness import Owner
from lookahead.quota.limit import RATES
from lookahead.quota.rates import BUCKETS, Charge
from lookahead.store.record import RUNNER_LOST, Span

_LEEWAY = 1.5  # A declared rate may be this far below the one that its provider states, as a margin.
_LOOK_SECONDS = 0.02


class Stage(Enum):
    WAITING = "for its run's seat, its prompt's leader, its team's budget or its runner's return"
    QUEUED = "in its quota's line"
    ENTERING = "it has its slot, and waits for the ledger or the gateway's lease"
    GRANTED = "its runner may send it"
    SLOTLESS = "it is in flight under another gateway's slot, or has given its own up"
    ENDED = "it is out of all accounts"


MOVES = {
    Stage.WAITING: {Stage.QUEUED, Stage.SLOTLESS, Stage.ENDED},
    Stage.QUEUED: {Stage.WAITING, Stage.ENTERING, Stage.ENDED},
    Stage.ENTERING: {Stage.GRANTED, Stage.ENDED},
    Stage.GRANTED: {Stage.SLOTLESS, Stage.ENDED},
    Stage.SLOTLESS: {Stage.ENDED},
}


class Claimant(Protocol):
    """One attempt's claims, as each of them sees the whole."""

    providers: Providers
    run: str
    owner: Owner
    link: str
    purse: Purse | None
    is_muted: bool

    def tell(self, message: Any) -> None: ...
    def note_grant(self, seconds: float) -> None: ...
    def use(self, quota: str) -> None: ...
    def seat_to_await(self, quota: str) -> asyncio.Future[None] | None: ...
    def take_seat_wait(self, quota: str) -> tuple[float, bool]: ...
    def next_word(self) -> asyncio.Future[None]: ...
    def forget(self, claim: Claim, bill: Bill | None) -> None: ...


class Claim:
    def __init__(self, claimant: Claimant, ask: Ask) -> None:
        self.ask, self.run, self.key, self.number = ask, claimant.run, ask.key, ask.number
        self.name = ask.adopts or (claimant.link and orders.try_name(claimant.link, ask.number))
        self.stage = Stage.WAITING
        self.began_early = self.is_guess = ask.odds is not None
        self.quote, self.is_lookup = ask.quote, not (ask.quote or ask.effect)
        self.charge: Charge | None = None  # What it counts for as a guess, under limits by the minute.
        self._claimant, self._providers, self._odds = claimant, claimant.providers, ask.odds or 0.0
        self.place = place = claimant.providers.place(ask.where)
        self._gate, self._now = place.gate, place.gate.now
        self._blame = blame.Blame(self.run, place)
        self._stamp: Stamp | None = None
        self._is_sent = self._is_preempted = self._is_abandoned = self._was_among_guesses = False
        self._entry: Entry | None = None  # Where the ledger counts it.
        self._wake: asyncio.Future[None] | None = None
        self._waited, self._behind_guess = (0.0, False) if self.is_guess else claimant.take_seat_wait(ask.where.quota)
        self._budget_wait = self._rate_wait = self._rate_seconds = 0.0
        self._shared_tokens, self._asked_at, self._sent_at = 0, self._now(), 0.0
        if place.server:
            place.server.users += 1

    def begin(self) -> None:
        if self.ask.age is not None:
            self._enter_as_sent(self.ask.age)
        if not self.ask.adopts:
            return self._line_up()
        self._move(Stage.SLOTLESS)
        self._claimant.use(self.ask.where.quota)
        if self._claimant.purse:
            self._claimant.purse.open(self)
        self._tell_grant()

    def _move(self, stage: Stage) -> None:
        assert stage in MOVES[self.stage], f"a claim cannot go from {self.stage.name} to {stage.name}"
        self.stage = stage

    @property
    def is_granted(self) -> bool:
        return self.stage in (Stage.GRANTED, Stage.SLOTLESS)

    @property
    def has_slot(self) -> bool:
        """Whether its runner may be using a slot of this gateway's."""
        return self.stage is Stage.GRANTED

    @property
    def is_queued(self) -> bool:
        """Whether it waits for a slot, and can be made to wait for its budget again."""
        return self.stage is Stage.QUEUED and not self._is_sent

    @property
    def is_sent_by_node(self) -> bool:
        return self.is_granted and self.ask.where.is_by_node

    def span_if_lost(self, now: float) -> Span | None:
        """Return what the timeline is to say of the try, should it have died with its runner at this time of day."""
        ask = self.ask
        if not self.is_sent_by_node or ask.relay or ask.effect or self._is_abandoned:
            return None
        call = ask.key, ask.tool, ask.line, ask.where.quota or None, False, self._odds if self.began_early else 1.0
        times = now - (self._now() - self._sent_at), now, None
        return Span(*call, *times, "failed", 0.0, False, 0.0, error=RUNNER_LOST)

    # Waiting.

    def _line_up(self) -> None:
        """Join the quota's line, unless something else has to be waited for first."""
        ask, claimant, prompt = self.ask, self._claimant, Prompt(self.ask.prefixes, self.ask.is_cached)
        if self._is_sent:
            self._join_line(prompt)
        elif self.is_guess and claimant.is_muted:
            self._wait_for(claimant.next_word())
        elif self.is_guess and (turn := self._providers.prefixes.follow(prompt)):
            self._wait_for(turn)
        elif not self.is_guess and (seat := claimant.seat_to_await(ask.where.quota)):
            self._wait_for(seat, self._count_seat_wait)
        elif not self.is_guess and (seconds := self._pause()) > 0:
            claimant.tell(bookings.Later(self.number, seconds))
            self.end(End(self.number))
        elif claimant.purse and (ask.quote or not ask.where.is_by_node) and (funds := claimant.purse.turn_for(self)):
            self._wait_for(funds, self._count_budget_wait)
        else:
            self._join_line(prompt)

    def _pause(self) -> float:
        congestion = self._gate.quota.congestion
        if congestion.phase is Phase.CALM:
            return 0.0
        return congestion.hold(self._now(), self.ask.credit, self.place.scope, self.run)

    def _wait_for(self, turn: asyncio.Future[None], count: Callable[[float], None] | None = None) -> None:
        self._wake = turn
        turn.add_done_callback(functools.partial(self._go_on, self._now(), count))

    def _go_on(self, since: float, count: Callable[[float], None] | None, turn: asyncio.Future[None]) -> None:
        if self._wake is turn:
            self._wake = None
            if count and not self.is_guess:
                count(self._now() - since)
            self._line_up()

    def _count_seat_wait(self, seconds: float) -> None:
        self._waited, self._behind_guess = self._waited + seconds, True

    def _count_budget_wait(self, seconds: float) -> None:
        self._budget_wait += seconds

    def _join_line(self, prompt: Prompt) -> None:
        ask, claimant, prefixes, quota = self.ask, self._claimant, self._providers.prefixes, self._gate.quota
        self._move(Stage.QUEUED)
        claimant.use(ask.where.quota)
        self._shared_tokens = prefixes.shared_tokens(prompt)
        prefixes.lead(self, prompt)
        # A prompt with prefixes that are new to the provider is of another kind than one that may come from its cache.
        weight = Weight(*ask.weight, (ask.kind, prefixes.cold(prompt)) if ask.quote else None)
        now, scope, owner = self._now(), self.place.scope, claimant.owner
        leaves_later = ask.effect or (ask.where.is_by_node and not self._is_sent)
        if self.is_guess:
            stored = is_stored(self.key)
            quota.guess(self, self.run, now, self._odds, 0, owner, ask.place, weight, scope, leaves_later, stored)
        else:
            quota.need(self, self.run, now, 0, owner, weight, leaves_later, scope)
        self._rate_seconds = self._gate.rate_seconds()
        self._gate.stir()
        if claimant.purse:
            claimant.purse.open(self)

    def start_over(self) -> None:
        """Leave the quota's line, and give back what is set aside of the budget."""
        self._move(Stage.WAITING)
        self._gate.quota.release(self, self._now())
        self._gate.stir()
        self._providers.prefixes.release(self, is_warm=False)
        self._wait_for(turn := asyncio.get_running_loop().create_future())
        turn.set_result(None)
        if self._claimant.purse:
            self._claimant.purse.close(self, None, False)

    # From the gate.

    def admit(self, waited: float, behind_guess: bool) -> None:
        self._move(Stage.ENTERING)
        self._waited, self._behind_guess = self._waited + waited, self._behind_guess or behind_guess
        self._rate_wait = max(0.0, min(waited, self._gate.rate_seconds() - self._rate_seconds))
        self.charge = self._gate.quota.charge_of(self) if self.is_guess else None
        ledger, declared = self._providers.ledger, self.place.declared
        if ledger and declared and declared.slots is not None:
            self._entry = self.ask.where.quota, self._claimant.link
            ledger.take(self, self._entry, self._grant)
        else:
            self._grant()

    def _grant(self) -> None:
        if self.stage is not Stage.ENTERING or self._is_preempted:
            return
        if not self._providers.may_send():  # The lease has run out during the wait for the ledger.
            asyncio.get_running_loop().call_later(_LOOK_SECONDS, self._grant)
            return
        self._move(Stage.GRANTED)
        if not self._is_sent:
            self._enter_as_sent(0.0)
        self._tell_grant()
        self._claimant.note_grant(self._now() - self._asked_at)

    def _enter_as_sent(self, age: float) -> None:
        self._is_sent, self._sent_at, place = True, self._now() - age, self.place
        self._blame.sent(self, self.is_guess, age)
        if self.is_guess and place.server:
            place.server.gates.add(self._gate)
        if place.host:
            self._stamp = place.host.sent(self, self.is_guess)

    def _tell_grant(self) -> None:
        facts, quota = self._blame.glance(self, self._stamp, self.ask.effect), self._gate.quota
        self._was_among_guesses = facts.was_among_guesses
        keeps_spare = quota.drains and quota.limit.goal is None
        wants_signs = keeps_spare or quota.limit.has_rates or self._providers.prefixes.leads(self)
        waits = self._waited, self._behind_guess, self._rate_wait, self._budget_wait
        counters = self._stamp[1:] if self._stamp else None
        self._claimant.tell(Grant(self.number, facts, counters, *waits, self._shared_tokens, wants_signs))

    def preempt(self) -> None:
        """Have this guess given up. Its relay hangs up on it without the help of its runner, which may be paused."""
        if self.stage is Stage.ENDED or self._is_preempted:
            return
        self._is_preempted = True
        self._claimant.tell(bookings.Preempted(self.number))
        if not self.is_granted:
            self.end(End(self.number, unused=True))
        elif self.is_revocable and self._providers.couriers.relays:
            self._providers.watch(asyncio.create_task(self._hang_up_at_relay()))

    @property
    def is_revocable(self) -> bool:
        is_cancellable = self._gate.quota.limit.cancellable
        return self.is_guess and is_cancellable and bool(self.ask.relay) and not self.ask.adopts

    async def _hang_up_at_relay(self) -> None:
        relays = self._providers.couriers.relays
        assert relays
        with contextlib.suppress(TimeoutError):
            await wait_for(relays.hang_up(self.ask.relay, self.name), self.longest_seconds)
            self.give_way()

    def call_off(self) -> None:
        if self.stage is Stage.GRANTED:
            self._claimant.tell(bookings.CalledOff(self.number))

    # From its runner.

    def rank(self, odds: float) -> None:
        self._odds = odds
        if self.is_guess and self.stage in (Stage.QUEUED, Stage.ENTERING, Stage.GRANTED):
            self._gate.quota.rank(self, odds)

    def promote(self) -> None:
        if not (self.is_guess and self.is_granted):
            return
        if not (self._is_preempted or self._is_abandoned):
            if self.is_revocable:
                self._claimant.tell(bookings.Promoted(self.number))
            if self.stage is Stage.GRANTED:
                self._gate.quota.promote(self)
        self.is_guess = False
        if self.place.host:
            self.place.host.ended(self)
        self._gate.stir()

    def abandon(self, is_unseen: bool = False) -> None:
        if self.stage is not Stage.GRANTED:
            return
        self._is_abandoned = True
        (self._gate.quota.lose_sight if is_unseen else self._gate.quota.abandon)(self)
        self._gate.stir()

    def give_way(self) -> None:
        """Free the slot before the try's `End`."""
        if self.stage is Stage.GRANTED:
            self._release(End(self.number, hung_up=True))
            self._move(Stage.SLOTLESS)

    def written(self) -> None:
        """Start its minute under the quota's rates. A node that is paused or slow to connect writes it late."""
        if self.stage is Stage.GRANTED:
            self._gate.quota.left(self, self._now())
            self._gate.stir()

    def overran(self) -> None:
        if self.place.host and self.is_guess and self.is_granted:
            self.place.host.overdue(self)

    def hear(self, signs: Signs) -> None:
        """Tell the provider's controller what an answer says."""
        verdict, place = Verdict[signs.verdict], self.place
        self._providers.prefixes.release(self, is_warm=0 < signs.status < 400)
        if verdict in (Verdict.REFUSED, Verdict.DOUBTFUL):
            self._blame.refused(self)
        if self.stage is not Stage.GRANTED or self._gate is self._providers.unlimited:
            return
        quota, now, budgets = self._gate.quota, self._now(), tuple(Budget(*each) for each in signs.budgets)
        if signs.is_stream is not None and quota.drains:
            quota.streams[self.ask.tool] = signs.is_stream
        if budgets:
            quota.congestion.told(self, now, budgets)
        if signs.status == 200 and place.declared:
            self._note_refills(budgets)
        if verdict is Verdict.REFUSED:
            quota.congestion.refused(self, now, signs.retry_after, place.scope)
        elif verdict is Verdict.DOUBTFUL or (verdict is Verdict.TIMED_OUT and not place.host):
            quota.congestion.doubted(self, now, place.scope, signs.is_news)
        if verdict is not Verdict.FINE:
            self._gate.stir()

    def _note_refills(self, budgets: tuple[Budget, ...]) -> None:
        """Tell the quota which of its declared rates this answer shows to be buckets, and which to be windows.

        A bucket lets twice its size through in a minute. So a rate is one only if every server under the quota says so,
        and states a limit of about that size. A rate that is far below the stated one is somebody else's.
        """
        for kind in RATES:
            if size := getattr(self.place.declared, kind, None):
                stated = [it for it in budgets if it.kind == kind and (it.limit or 0) <= _LEEWAY * size]
                for refills in {it.refills for it in stated} - {None}:
                    self._gate.quota.refills(kind, bool(refills))
                if not stated and kind not in BUCKETS and (self.quote or kind == "requests"):
                    self._gate.quota.refills(kind, False)

    # The end.

    def end(self, end: End) -> None:
        if self.stage is Stage.ENDED:
            return
        wake, self._wake = self._wake, None
        if wake:
            wake.cancel()
        was_sent, is_leader_read = self._is_sent, end.tokens is not None and end.is_request
        if was_sent:
            self._enter_end(end)
        if self.stage in (Stage.QUEUED, Stage.ENTERING, Stage.GRANTED):
            self._release(end)
        self._move(Stage.ENDED)
        self._providers.prefixes.release(self, is_warm=is_leader_read)
        if self.place.server:
            self.place.server.users -= 1
        self._claimant.forget(self, end.bill if was_sent else None)

    def _enter_end(self, end: End) -> None:
        place, is_answered = self.place, end.tokens is not None
        if end.has_failed is not None:
            crowd = max(self._blame.crowd(self, self._stamp), self._was_among_guesses)
            self._blame.evidence(end.is_stream).ended(crowd, end.has_failed)
            if self.ask.effect and end.is_stream:  # It has not failed at its start.
                self._blame.evidence(False).ended(crowd, False)
        if end.is_whole_stream and place.server and self.quote:
            place.server.ends_streams_well = True
        self._blame.ended(self, end.may_go_on, is_answered and end.is_request)
        if place.host and self._stamp:
            place.host.ended(self, end.hung_up)
            if is_answered:
                place.host.answered(self._stamp, end.timeout)
            if is_answered and not self.ask.effect and self.ask.age is None:
                place.host.took(self.ask.tool, self._stamp, self.began_early, not self.is_guess)

    def _release(self, end: End) -> None:
        if self.stage is Stage.GRANTED and not self._providers.may_send():  # It may have ended during a long pause.
            self._gate.quota.lose_sight(self)
        self._gate.quota.release(
            self, self._now(), hung_up=end.hung_up, tokens=end.tokens, output=end.output, rest=end.rest,
            unused=end.unused, rejected=end.rejected,
        )  # fmt: skip
        self._gate.stir()
        if self._entry and self._providers.ledger:
            self._providers.ledger.give_back(self, self._entry, end.rest)

    # For `couriers`, once its runner cannot be heard.

    @property
    def age(self) -> float:
        return self._blame.age

    @property
    def relay(self) -> str:
        return self.ask.relay

    @property
    def ends_with_runner(self) -> bool:
        """Whether its server stops working on it when its runner dies."""
        return not (self.ask.relay or self.outlasts_hang_up)

    @property
    def outlasts_hang_up(self) -> bool:
        return self._gate.quota.drains

    @property
    def longest_seconds(self) -> float:
        """For how long its server may work on it unseen."""
        return max(self._providers.longest_call, 1.5 * self._gate.quota.longest.at(self._now()))

    def write_off(self) -> None:
        """End a try of which no `End` will come. It is charged at its likely size."""
        bill = Bill(self.quote.likely, self.quote.model) if self.quote and self.is_granted else None
        may_go_on = self.ask.where.is_by_node and not self._gate.quota.limit.cancellable
        self.end(End(self.number, self.is_granted, may_go_on=may_go_on, bill=bill))
