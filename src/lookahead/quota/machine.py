"""One quota as a state machine: events go in, and `step` says what to do. It has no clock and does no I/O.

    need ──> ASKING ──> NEEDED ──abandon──> DRAINING ──release──> (resting, after a hang-up) ──> free
                           ^need               ^abandon, or `Preempt`
    guess ─> HOPING ──> GUESSING ──────────────┘

Each live run has a seat: a slot that no guess may take. So its next needed call finds a free slot, even
if the server ignores hang-ups. `seats` says when guesses may borrow one. A stream that the script leaves drains in
that seat, so a quota that has no cluster's reserve keeps one more slot while it may have streams.

`orphans` says who bears a slot that a lost call holds.
"""

from __future__ import annotations

import heapq
import math
from collections import Counter, OrderedDict
from collections.abc import Hashable, Iterable, Iterator
from dataclasses import dataclass
from enum import Enum
from typing import Generic, NamedTuple, TypeVar

from lookahead.quota.backlog import SURE, Backlog
from lookahead.quota.congestion import Congestion, Scope
from lookahead.quota.estimates import Estimates, Tokens, Weight
from lookahead.quota.fairness import ANYONE, LAST, FairQueue, Owner
from lookahead.quota.landing import Landing
from lookahead.quota.limit import SLOWEST_SECONDS, Limit
from lookahead.quota.orphans import Orphans
from lookahead.quota.patrons import Patrons
from lookahead.quota.peak import Peak
from lookahead.quota.rates import WINDOW, Appetite, Charge, Rates
from lookahead.quota.seats import Seats
from lookahead.quota.teams import Ask, TeamUse
from lookahead.quota.turnover import Turnover

H = TypeVar("H", bound=Hashable)

COOLING = 0.1
"""Seconds for which a slot stays taken after a hang-up, so that the server sees that before the next request."""

MOVING_SECONDS = 3.0
"""For so long, the slot of a script that moves stays taken, so that its next gateway is first in line for it."""

GUESS_BURST, GUESSES_A_SECOND = 300, 600
"""Guesses that start together also end together, and needed calls would queue for CPU behind that wave."""

LONGEST_GUESS = SLOWEST_SECONDS + 120
"""After so many seconds, even a guess that cannot be cancelled is hung up on if it is in a run's seat."""

_MEMORY = 3600.0  # Seconds for which a long call is remembered.
_WAKING_SECONDS = 5.0  # A sleeper's seat is free so long before it wakes, since its word may have come late.
_PACE_TICK = 0.01
_WIDE_FAN = 32  # Programs whose runs have this many guesses waiting share the slots evenly.
_ANY_SCOPE, _WEIGHTLESS = Scope(), Weight()


def least_of(reserve: int, on_credit: int) -> int:
    """Return the part of a reserve for which cancellable guesses are hung up on. The rest refills as they end."""
    return max(0, -(-reserve // 2) - on_credit)


def _take(counts: Counter[H], key: H, count: int = 1) -> None:
    counts[key] -= count
    if not counts[key]:
        del counts[key]


class State(Enum):
    ASKING = "needed, waiting"
    HOPING = "guess, waiting"
    NEEDED = "needed"
    GUESSING = "guess"
    DRAINING = "draining"


@dataclass(slots=True)
class Start(Generic[H]):
    """This holder now has a slot."""

    holder: H
    waited: float = 0.0
    behind_guess: bool = False


@dataclass(slots=True)
class Preempt(Generic[H]):
    """Hang up on this guess, then `release` it."""

    holder: H


@dataclass(slots=True)
class Seated:
    """This run may start."""

    run: str


class Demand(NamedTuple):
    busy: int  # Slots that the server may be working on.
    needed: int  # Needed calls in flight.
    waiting: int  # Needed calls that wait.
    oldest_wait: float
    seats: int
    empty_seats: int  # Slots kept for needed calls that are not in flight, those that wait included.
    lent_seats: int  # Those that only this gateway's guesses may have, since their runs could soon want them back.
    guessing: int  # Slots held by guesses, wanted or not.
    guesses_waiting: int
    runs_waiting: int
    lost: int  # Slots held by calls whose end nobody can see.
    displaced: int  # So many of the needed calls can wait until those have ended.
    rates: dict[str, Appetite]  # For each limit by the minute that it has any use for.
    priorities: tuple[tuple[int, int], ...]  # Each priority, and its needed calls in flight or waiting.
    longest_call: float  # Those still in flight included.

    @property
    def floor(self) -> int:
        """Any slots above this many can be given up at once."""
        return self.busy + self.empty_seats


@dataclass(slots=True)
class _Claim:
    run: str
    owner: Owner
    state: State
    weight: Weight
    since: float  # When it was asked for, and later when it started.
    odds: float = 1.0
    guess: bool = False  # Its slot counts as speculation.
    is_stored: bool = False
    is_lost: bool = False
    blocked: bool = False
    behind_guess: bool = False
    leaving: bool = False  # It has been told to hang up.
    charge: Charge | None = None
    number: int | None = None
    turn: int | None = None  # For a guess of a large batch, this takes the place of its run's age.
    leaves_later: bool = False
    scope: Scope = _ANY_SCOPE


class Quota(Generic[H]):
    """A holder is any hashable name for one try at one call."""

    def __init__(self, limit: Limit, newcomers: int = 0) -> None:
        """Under a limit by the minute, guesses leave room for this many more runs than are seated."""
        self.limit = limit
        self.hold_guesses = False  # Set while a needed call or a new run waits for another share of this quota.
        self.streams: dict[str, bool] = {}  # By tool: whether its answers may be streams, which a script may leave.
        self._claims: dict[H, _Claim] = {}
        self.congestion = Congestion()  # Tell it what the server says. It hears of starts and ends from here.
        self.teams = TeamUse()  # Tell it the teams' weights at this gateway.
        self._asking: FairQueue[H] = FairQueue(self.teams.load)
        self._unblocked: list[_Claim] = []  # Those in `_asking` that came since the last step.
        self._hoping: FairQueue[H] = FairQueue(self.teams.load, self._rest_of_fan)
        self._hoping_runs: Counter[str] = Counter()  # The same, by run.
        self._hoping_keys: Counter[int] = Counter()  # The same, by the keys of their scopes.
        self._sure: Counter[Owner] = Counter()  # Those of them that are sure.
        self.backlog = Backlog()  # Tell it how long the queue of runs is.
        self.landing = Landing()  # Tell it of the batches that are starting.
        self._shelved: dict[H, _Claim] = {}  # Guesses that wait outside `_hoping`, since one of those two forbids them.
        self._guessing: dict[H, _Claim] = {}
        self._orphans, self._turnover = Orphans(), Turnover()
        self._flying: OrderedDict[H, float] = OrderedDict()  # When each call in flight started.
        self._cooling: list[tuple[float, bool]] = []  # A heap: until when, and whether it was a guess.
        self.seats = Seats()  # Tell it when a run will need no slot. It hears of runs and their calls from here.
        self.patrons = Patrons()  # Tell it of each run that opens, and of its first call here.
        self._joining: dict[str, Owner] = {}
        self._dozing: dict[str, float] = {}  # When each run wakes that fell asleep while it was joining.
        self._returning: list[str] = []  # Those joining that still have a needed call, whose slot is their seat.
        self._priorities: Counter[int] = Counter()  # The needed calls of each priority, waiting or in flight.
        self._busy = self._needed = self._speculative = self._leaving = 0
        self._estimates = Estimates()
        self._rates = Rates(self._estimates, newcomers)
        self._paced_to = -math.inf  # When the guesses so far would all have started at an even pace.
        self._is_rationed = False  # The last step could have started more guesses than it was allowed.
        self._is_congested = False  # Or it was the controller that kept them back.
        self._first_start = math.inf
        self._longest_guess = LONGEST_GUESS
        self._typical: float | None = None
        self.longest = Peak(_MEMORY)  # Of the calls that were seen to end.

    # Events.

    def join(self, run: str, owner: Owner = ANYONE) -> None:
        """A run is about to start. It gets `Seated` once no guess is in its seat, or as soon as it needs a call."""
        self._joining[run] = owner
        self.backlog.join(run)
        if self.seats.needs(run):
            self._returning.append(run)

    def sleep(self, run: str, until: float, longest_call: float) -> None:
        """A run will make no call until then. The server is said to work on no call for longer than `longest_call`."""
        self._longest_guess = max(LONGEST_GUESS, longest_call)
        self.seats.sleep(run, until)
        if run in self._joining:
            self._dozing[run] = until

    def leave(self, run: str) -> None:
        self._joining.pop(run, None)
        self._dozing.pop(run, None)
        self.seats.remove(run)
        self.backlog.leave(run)
        self._orphans.end_pause(run)

    def reached(self, now: float, guess: Charge | None = None) -> None:
        """Note that a script has reached a call, be it done, in flight or still to send. This is the true demand.

        If the call was sent as a guess, pass its `charge_of`.
        """
        if self._has_rates():
            self._rates_at(now).note_reached(guess)

    def refills(self, kind: str, refills: bool) -> None:
        """Note whether the provider has shown one of its limits by the minute to refill all the time."""
        self._rates.note_refills(kind, refills)

    def need(
        self,
        holder: H,
        run: str,
        now: float,
        tokens: int = 0,
        owner: Owner = ANYONE,
        weight: Weight | None = None,
        leaves_later: bool = False,
        scope: Scope = _ANY_SCOPE,
    ) -> None:
        """If it `leaves_later` than its start, it counts against the rates until a minute after it has `left`.

        A call with no `weight` counts for exactly so many `tokens`.
        """
        weight = weight or Weight(tokens)
        claim = _Claim(run, owner, State.ASKING, weight, now, leaves_later=leaves_later, scope=scope)
        self._claims[holder] = claim
        self._asking.put(holder, self._place_in_line(claim))
        self._unblocked.append(claim)
        self._want(claim, 1)
        if run in self._joining:
            self._returning.append(run)

    def left(self, holder: H, now: float) -> None:
        if charge := self._claims[holder].charge:
            self._rates_at(now).date(charge)

    def guess(
        self,
        holder: H,
        run: str,
        now: float,
        odds: float,
        tokens: int = 0,
        owner: Owner = ANYONE,
        number: int | None = None,
        weight: Weight | None = None,
        scope: Scope = _ANY_SCOPE,
        leaves_later: bool = False,
        is_stored: bool = False,
    ) -> None:
        """Of a run's guesses with equal odds, the lowest `number` goes first. The rest is as in `need`.

        If its answer `is_stored`, congestion does not have it hung up on, which would leave that answer for good.
        """
        weight = weight or Weight(tokens)
        claim = self._claims[holder] = _Claim(run, owner, State.HOPING, weight, now, guess=True, number=number)
        claim.odds, claim.scope, claim.leaves_later, claim.turn = 0.0, scope, leaves_later, self.backlog.next_turn(run)
        claim.is_stored = is_stored
        self._hoping_keys[scope.key] += 1
        self._hoping_runs[run] += 1
        self.rank(holder, odds)

    def rank(self, holder: H, odds: float) -> None:
        claim = self._claims[holder]
        was_sure, claim.odds = claim.odds >= SURE, odds
        if claim.state is State.HOPING:
            self._sure[claim.owner] += (odds >= SURE) - was_sure
            self._shelved.pop(holder, None)
            age = self.seats.age(claim.run) if claim.turn is None else claim.turn
            self._hoping.put(holder, claim.owner, odds, age, claim.number)

    def promote(self, holder: H) -> None:
        """The script has reached a guess that is in flight."""
        claim = self._guessing.pop(holder)
        claim.state, claim.guess = State.NEEDED, False
        self._speculative -= 1
        self._needed += 1
        self._want(claim, 1)
        self._hoping.gave_back(claim.owner)
        self._asking.took(claim.owner)
        self.congestion.promoted(holder)

    def abandon(self, holder: H) -> None:
        """Nobody wants this call in flight any more. It holds its slot until it is released."""
        claim = self._claims[holder]
        if claim.state is State.NEEDED:
            self._needed -= 1
            self._want(claim, -1)
        self._guessing.pop(holder, None)
        claim.state = State.DRAINING

    def lose_sight(self, holder: H) -> None:
        """Abandon a call whose end may never be seen. The time for which it keeps its slot is then not a call's."""
        self.abandon(holder)
        self._flying.pop(holder, None)
        if not (claim := self._claims[holder]).is_lost:
            claim.is_lost = True
            self._count_lost(claim.run, 1)

    def _count_lost(self, run: str, change: int) -> None:
        if self._orphans.count(run, change) and self.seats.needs(run):
            for holder in [holder for holder in self._asking if self._claims[holder].run == run]:
                self._asking.put(holder, self._place_in_line(self._claims[holder]))

    def _place_in_line(self, claim: _Claim) -> Owner:
        return claim.owner._replace(priority=LAST) if claim.run in self._orphans.runs else claim.owner

    def release(
        self,
        holder: H,
        now: float,
        *,
        hung_up: bool = False,
        tokens: int | None = None,
        output: int = 0,
        rest: float = 0.0,
        unused: bool = False,
        rejected: bool = False,
    ) -> None:
        """A call has ended, or is withdrawn before its start. Give the `tokens` it used, or 0, if it ended well.

        `output` is how many of those the model wrote.
        If it was `hung_up` on, the server may work on it for `rest` more seconds. If `unused`, it sent nothing.
        If `rejected`, the server turned it away before its model began.
        """
        claim = self._claims[holder]
        if claim.state is State.ASKING:
            self._asking.discard(holder)
            claim.state = State.DRAINING
            self._want(claim, -1)
        elif claim.state is State.HOPING:
            self._end_hope(holder)
        else:
            was_needed = claim.state is State.NEEDED
            self.abandon(holder)
            if was_needed and not self.seats.needs(claim.run):
                self._orphans.begin_pause(claim.run, now)
            self._leaving -= claim.leaving
            (self._hoping if claim.guess else self._asking).gave_back(claim.owner)
            if claim.is_lost:
                self._count_lost(claim.run, -1)
            self.teams.hold(claim.owner.team, -1, now)
            self.congestion.ended(holder, now, answered=tokens is not None)
            took, was_seen = now - claim.since, self._flying.pop(holder, None) is not None
            if hung_up and self.limit.slots is not None:
                if claim.guess:
                    rest = min(rest, max(0.0, self._longest_guess - took))
                heapq.heappush(self._cooling, (now + COOLING + rest, claim.guess))
            else:
                self._free(claim.guess)
                self.longest.note(took * was_seen, now)
                self._turnover.note_end(now, self._empty_seats())
            stated = None if tokens is None else Tokens(tokens - output, output)
            self._count_for_team(claim, -1, now)
            if claim.charge and unused:
                self._rates_at(now).refund(claim.charge)
            elif claim.charge:
                self._rates_at(now).settle(claim.charge, stated, rejected)
            self._count_for_team(claim, 1, now)
            if stated is not None:
                self._estimates.learn(claim.weight, stated)
                self._typical = took if self._typical is None else 0.9 * self._typical + 0.1 * took
        del self._claims[holder]

    # Instructions.

    def step(self, now: float, most_guesses: int = GUESS_BURST) -> list[Start[H] | Preempt[H] | Seated]:
        """What to do now. Call it after any events, after changing `limit`, and at `wake_at`."""
        while self._cooling and self._cooling[0][0] <= now:
            self._free(heapq.heappop(self._cooling)[1])
        self._advance_seats(now)
        self.teams.now = now
        has_rates = self._has_rates()
        self._rates_at(now)
        slots = math.inf if self.limit.slots is None else self.limit.slots
        todo: list[Start[H] | Preempt[H] | Seated] = []
        while self._asking and (start := self._start_needed(slots, now)):
            todo.append(start)
        self._note_blocked(slots, now)
        while (run := self._next_to_seat(slots, now)) is not None:
            del self._joining[run]
            self.seats.add(run)
            if run in self._dozing:
                self.seats.sleep(run, self._dozing.pop(run))
                self._advance_seats(now)
            todo.append(Seated(run))
            if has_rates:
                self._rates.note_run()
        if self.limit.cancellable:
            goal = slots if self.limit.goal is None else self.limit.goal
            excess = self._committed() + len(self._joining) - self._leaving - len(self._cooling) - goal
            todo += self._preempt(excess + least_of(self.limit.reserve, self.limit.on_credit), self._guessing.items())
        elif self._speculative and self._committed() > slots:
            todo += self._preempt(self._committed() - self._leaving - slots, self._overdue_guesses(now))
        if not self.drains and (surplus := self.congestion.surplus(now)):
            guesses = ((holder, claim) for holder in self._flying if (claim := self._claims[holder]).guess)
            troubled = (it for it in guesses if not it[1].is_stored and self.congestion.is_troubled(it[1].scope, now))
            todo += self._preempt(surplus - self._leaving, troubled)
        self._paced_to = max(self._paced_to, now - GUESS_BURST / GUESSES_A_SECOND)
        self._is_rationed, self._is_congested, last = False, False, len(todo) + most_guesses
        passed_over: list[H] = []
        self._review_shelf(now)
        has_spare = self.drains and self.limit.goal is None and slots > 2  # One is the seat, and one for guesses.
        reserve = max(self.limit.reserve, has_spare and any(self.streams.values()))
        while self._may_guess() and self._committed() < slots - reserve and self._paced_to < now:
            if len(todo) >= last:
                self._is_rationed = True
                break
            holder = self._hoping.best()
            claim = self._claims[holder]
            if claim.owner in self.landing.owners or self.backlog.forbids(claim.run, claim.odds, now):
                self._shelve(holder)
                continue
            if has_rates and not self._rates.admits_guess(claim.weight, self._pace(now)):
                break
            is_unknown = slots == math.inf and not has_rates
            if not self._provider_admits(claim, claim.scope, now, is_unknown):
                self._is_congested = True
                if not self._admits_other_key(claim, now, is_unknown):
                    break
                self._hoping.discard(holder)
                passed_over.append(holder)
                continue
            self._end_hope(holder)
            self._start(holder, claim, State.GUESSING, now)
            self._guessing[holder] = claim
            self._speculative += 1
            self._paced_to += 1 / GUESSES_A_SECOND
            todo.append(Start(holder))
        for holder in passed_over:
            self.rank(holder, self._claims[holder].odds)
        is_full = self._committed() >= slots - reserve
        if is_full and self._hoping and self._claims[self._hoping.best()].odds >= SURE:
            self.backlog.note_full(now)
        return todo

    def _start_needed(self, slots: float, now: float) -> Start[H] | None:
        """Give a free slot to the next needed call, if that can go."""
        if self._busy >= slots or self._lacks_slot(claim := self._claims[holder := self._asking.best()], slots, now):
            return None
        if lacking := self._rates.lacking(claim.weight):
            self.teams.note_short_of(lacking)
            return None
        self._asking.discard(holder)
        start = Start(holder, now - claim.since if claim.blocked else 0.0, claim.behind_guess)
        self._start(holder, claim, State.NEEDED, now)
        self._needed += 1
        return start

    def _lacks_slot(self, claim: _Claim, slots: float, now: float) -> bool:
        """Tell whether no slot is free for a needed call. Some may be kept for other runs' needed calls."""
        return self._busy + (self._orphans.seats_to_leave(now) if claim.run in self._orphans.runs else 0) >= slots

    def _shelve(self, holder: H) -> None:
        self._hoping.discard(holder)
        self._shelved[holder] = self._claims[holder]

    def _review_shelf(self, now: float) -> None:
        """Put a batch's guesses back in line, once it has landed or the quota has long had slots to spare."""
        if self._asking or self.hold_guesses:
            self.backlog.note_full(now)
        if self.landing.end(now) or (self._shelved and not self.landing.owners and now >= self.backlog.full_until):
            for holder, claim in list(self._shelved.items()):
                self.rank(holder, claim.odds)

    def _admits_other_key(self, stuck: _Claim, now: float, is_unknown: bool) -> bool:
        """Tell whether a guess for another key or model waits behind this one, and may have room at the provider."""
        others = (Scope(key) for key in self._hoping_keys if key != stuck.scope.key)
        return any(self._provider_admits(stuck, scope, now, is_unknown) for scope in others)

    def _provider_admits(self, guess: _Claim, scope: Scope, now: float, is_unknown: bool) -> bool:
        tokens, output = self._tokens(guess.weight)
        return self.congestion.admits_guess(now, guess.run, tokens, is_unknown, scope, output)

    def _tokens(self, weight: Weight) -> tuple[int, int]:
        """Return how many tokens a call may count for in all, and how many of those are output."""
        tokens = self._estimates.set_aside(weight)
        return max(weight.least, sum(tokens)), tokens.output

    def _end_hope(self, holder: H) -> None:
        self._hoping.discard(holder)
        self._shelved.pop(holder, None)
        claim = self._claims[holder]
        _take(self._sure, claim.owner, claim.odds >= SURE)
        _take(self._hoping_keys, claim.scope.key)
        _take(self._hoping_runs, claim.run)

    def _rest_of_fan(self, holder: H) -> int:
        """Return how many guesses of its run wait. A run waits for its last one, so a short rest saves most."""
        return min(_WIDE_FAN, self._hoping_runs[self._claims[holder].run])

    def wake_at(self, now: float) -> float | None:
        """When the passing of time alone may next give `step` something to say."""
        times = [self._cooling[0][0] if self._cooling else math.inf]
        if self.limit.slots is not None and self._speculative:
            times.append(self.seats.next_recall(self._notice()))
            if self.drains and self._committed() > self.limit.slots:
                times.append(now + _WAKING_SECONDS / 5)  # A guess may become overdue.
        if self._asking and self._orphans.seats_to_leave(now):
            times.append(self._orphans.next_change())
        if self._shelved:
            times.append(self.landing.ends_at if self.landing.owners else self.backlog.full_until)
        if self._paced_to >= now and self._may_guess():
            times.append(self._paced_to + _PACE_TICK)
        if self._hoping and (self._is_rationed or self._is_congested):
            times.append(now if self._is_rationed else self.congestion.wake_at(now))
        if self._has_rates() and self.is_short():
            times.append(self._rates.wake_at(self._next_of(self._asking)[0] if self._asking else None))
        return min(times) if min(times) < math.inf else None

    def _start(self, holder: H, claim: _Claim, state: State, now: float) -> None:
        claim.state = state
        claim.since = self._flying[holder] = now
        self._busy += 1
        (self._hoping if claim.guess else self._asking).took(claim.owner)
        self.teams.hold(claim.owner.team, 1, now)
        tokens, output = self._tokens(claim.weight)
        self.congestion.sent(holder, claim.run, now, claim.guess, tokens, claim.scope, output)
        self._first_start = min(self._first_start, now)
        if self._has_rates():
            claim.charge = self._rates.charge(claim.weight, claim.guess)
            self._count_for_team(claim, 1, now)
            if not claim.leaves_later:
                self._rates.date(claim.charge)

    def _count_for_team(self, claim: _Claim, sign: int, now: float) -> None:
        if claim.charge and self.teams.weights:
            self.teams.spend(claim.owner.team, claim.charge.amounts(sign), now)

    def _rates_at(self, now: float) -> Rates:
        self._rates.advance(now, self.limit, self.seats.total)
        return self._rates

    def _next_of(self, queue: FairQueue[H]) -> tuple[Weight, int]:
        """Return the weight of the call that goes next, and how many wait."""
        return self._claims[queue.best()].weight if queue else _WEIGHTLESS, len(queue)

    def _free(self, guess: bool) -> None:
        self._busy -= 1
        self._speculative -= guess

    def _note_blocked(self, slots: float, now: float) -> None:
        for claim in self._unblocked:
            if claim.state is State.ASKING:
                claim.blocked = True
                short_of_slots = self._speculative > 0 and self._lacks_slot(claim, slots, now)
                short_of_rate = not self._rates.admits_needed(claim.weight)
                claim.behind_guess = short_of_slots or (
                    short_of_rate and self._rates.admits_needed(claim.weight, without_guesses=True)
                )
        self._unblocked.clear()

    def _preempt(self, excess: float, guesses: Iterable[tuple[H, _Claim]]) -> list[Preempt[H]]:
        if excess <= 0:
            return []
        victims = heapq.nsmallest(
            int(excess),
            (item for item in guesses if not item[1].leaving),
            key=lambda it: (it[1].state is State.GUESSING, self._standing(it[1].owner), it[1].odds, -it[1].since),
        )
        for holder, claim in victims:
            self.abandon(holder)
            claim.leaving = True
            self._leaving += 1
        return [Preempt(holder) for holder, _ in victims]

    def _overdue_guesses(self, now: float) -> Iterator[tuple[H, _Claim]]:
        for holder, started in self._flying.items():
            if now - started < self._longest_guess:
                return
            if (claim := self._claims[holder]).guess:
                yield holder, claim

    def _notice(self) -> float:
        """Return how long before a sleeper wakes its seat must stop being lent."""
        return (self._longest_guess if self.drains else COOLING) + _WAKING_SECONDS

    def _advance_seats(self, now: float) -> None:
        self.seats.advance(now, self._notice())

    def _longest_seen(self, now: float) -> float:
        """Return the seconds of the longest recent call, counting those that are still in flight."""
        return max(self.longest.at(now), now - next(iter(self._flying.values()), now))

    def _next_to_seat(self, slots: float, now: float) -> str | None:
        while self._returning:
            if (run := self._returning.pop()) in self._joining:
                return run
        if not (self._joining and self._has_seat(slots, now)):
            return None
        return max(self._joining, key=lambda run: self._standing(self._joining[run]))

    def _standing(self, owner: Owner) -> tuple[float, int]:
        """Return what is highest for the owner with the best right to a slot. A priority counts within its team."""
        return -self.teams.load(owner.team), owner.priority

    def _has_seat(self, slots: float, now: float) -> bool:
        on_credit = min(self.limit.on_credit, self._speculative)
        if (self._speculative or self.limit.may_grow) and self._committed() >= slots + on_credit:
            return False
        return self._rates.admits_run(self._pace(now), self.seats.total + 1)

    def _may_guess(self) -> bool:
        is_full = self.limit.guesses is not None and self._speculative >= self.limit.guesses
        return bool(self._hoping) and not (self._asking or self._joining or self.hold_guesses or is_full)

    def _has_rates(self) -> bool:
        return self.limit.has_rates

    def _pace(self, now: float) -> float:
        """How many calls one script can make in a minute. Until a call has ended, go by the age of the first."""
        seconds = now - self._first_start if self._typical is None else self._typical
        return 1 + WINDOW / max(seconds, 0.001)

    def _committed(self) -> int:
        """Slots that are in use or kept for needed calls."""
        return self._busy - self._needed + self.seats.kept

    def _empty_seats(self) -> int:
        return self.seats.kept - self._needed - len(self._asking)

    def _want(self, claim: _Claim, change: int) -> None:
        run, priority = claim.run, claim.owner.priority
        _take(self._priorities, priority, -change)
        self.seats.need(run, change)
        self._orphans.end_pause(run)

    # Readings.

    @property
    def drains(self) -> bool:
        """Whether a call that is hung up on may keep its place at the server, and so has to keep its slot."""
        return self.limit.slots is not None and not self.limit.cancellable

    def is_resting(self) -> bool:
        return bool(self._cooling)

    def is_short(self) -> bool:
        """Whether anything waits."""
        return bool(self._asking or self._joining or self._hoping)

    def is_short_of_rate(self) -> bool:
        """After a step, whether a needed call or a new run waits for a rate, so that a free slot would not help it."""
        if not self._has_rates():
            return False
        if self._asking:
            return bool(self._rates.lacking(self._claims[self._asking.best()].weight))
        return bool(self._joining) and (self.limit.slots is None or self._committed() < self.limit.slots)

    def may_be_overdrawn(self, now: float, but: H | None = None) -> bool:
        """Tell whether other calls may have used more of a limit on tokens than was set aside for them."""
        own = self._claims[but].charge if but is not None and but in self._claims else None
        return self._has_rates() and self._rates_at(now).may_be_overdrawn(own)

    def has_guesses_waiting(self) -> bool:
        return bool(self._hoping)

    def credit(self, now: float) -> int:
        """Return how many new runs could sit in empty seats until calls end."""
        return self._turnover.credit(now, self._empty_seats())

    def sure_waiting(self) -> tuple[tuple[tuple[object, ...], int], ...]:
        """Return the fields of the few owners with most sure guesses waiting for want of slots, and how many."""
        if not self.limit.slots or self._committed() < self.limit.slots - self.limit.reserve:
            return ()
        return tuple((tuple(owner), count) for owner, count in self._sure.most_common(2))

    def has_guesses_out(self) -> bool:
        return self._speculative > 0

    def charge_of(self, holder: H) -> Charge | None:
        """Return what a call that has started counts for under the limits by the minute."""
        return self._claims[holder].charge

    def holders(self) -> dict[H, State]:
        return {holder: claim.state for holder, claim in self._claims.items()}

    def asks(self, kind: str, now: float) -> tuple[Ask, ...]:
        """Return what each team that has any call asks of one limit, which is named by its field of `Limit`."""
        self.teams.now = now
        (needed, asking), (guessing, hoping) = self._asking.by_team(), self._hoping.by_team()
        asks, size = [], self._rates.typical(kind)
        if kind == "slots":  # A run that waits for its seat is about to call.
            needed += Counter(owner.team for owner in self._joining.values())
        for team, calls in (needed + asking + guessing + hoping).items():
            firm = needed[team] + asking[team]
            if kind == "slots":
                asks.append(Ask(team, firm, calls, firm, calls))
            else:
                waiting = asking[team], asking[team] + hoping[team]
                asks.append(Ask(team, firm, calls, *(self.teams.appetite(team, kind, it * size) for it in waiting)))
        return tuple(asks)

    def demand(self, now: float) -> Demand:
        self._advance_seats(now)
        scripts, waiting = self.seats.total + len(self._joining), map(self._next_of, (self._asking, self._hoping))
        oldest = next((self._claims[holder] for holder in self._asking), None)
        displaced = sum(map(self.seats.needs, self._orphans.runs)) - self._orphans.seats_to_leave(now)
        return Demand(
            busy=self._busy,
            needed=self._needed,
            waiting=len(self._asking),
            oldest_wait=now - oldest.since if oldest else 0.0,
            seats=len(self.seats),
            empty_seats=self.seats.kept - self._needed,
            lent_seats=self.seats.lent_at_home,
            guessing=self._speculative,
            guesses_waiting=len(self._hoping),
            runs_waiting=len(self._joining),
            lost=self._orphans.runs.total(),
            displaced=max(0, displaced),
            rates=self._rates_at(now).appetites(self._pace(now), scripts, *waiting) if self._has_rates() else {},
            longest_call=self._longest_seen(now),
            priorities=tuple(sorted(self._priorities.items())),
        )
