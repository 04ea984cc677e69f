"""A quota's limits by the minute. A cancel refunds nothing, so guesses get only what needed calls will not use.

Each limit has a `Meter`. A call is charged in full as it starts, and its stated usage replaces that as it ends.
A needed call goes when it fits. A guess must also leave room for the next minute's needed calls, as they are forecast.
A guess that its script has reached counts once: as a part of that forecast, or else as a guess.
"""

from __future__ import annotations

import math
from collections import deque
from typing import NamedTuple

from lookahead.quota.estimates import Estimates, Tokens, Weight, amounts
from lookahead.quota.limit import RATES, SLOWEST_SECONDS, Limit
from lookahead.quota.meter import TRAVEL, Entry, Meter
from lookahead.quota.meter import WINDOW as WINDOW

BUCKETS = "input_tokens", "output_tokens"  # The others are windows, until the provider shows that they refill.
_RECENT = 10.0
_SEAT_MARGIN = 1.5  # On the rate at which the seated scripts could make calls one after another.
_DEMAND_MARGIN = 1.15  # On the rate at which scripts have been reaching calls.
_HEADROOM = 0.25  # Of the limit, which only needed calls may use.
_LEAST_FREE = 0.1  # Of the limit, since needed calls do not come evenly.
_STREAM_OF_RUNS = 3  # With this many new runs in a minute, more are to be expected.
_LOOK_SECONDS = 0.05  # A forecast changes all the time, so whatever waits for it looks again so often.


class Charge(NamedTuple):
    """What one call counts for."""

    weight: Weight
    entries: dict[str, Entry]  # By the kind of limit.

    def amounts(self, sign: int = 1) -> dict[str, int]:
        return {kind: sign * entry.amount for kind, entry in self.entries.items()}


class Appetite(NamedTuple):
    """The shares of one limit that a gateway could use. Each of the first four includes the one before."""

    pinned: int = 0  # What it cannot give up.
    needed: int = 0  # With its needed calls that wait, and the next call of each script.
    forecast: int = 0  # With the room that guesses must leave.
    guesses: int = 0  # With its guesses that wait.
    lump: int = 0  # The least with which the needed call that goes next can start, if that call is a large one.


class Rates:
    """Call `advance` before any reading or event."""

    def __init__(self, estimates: Estimates, newcomers: int) -> None:
        """Guesses leave room for this many more runs than are seated."""
        self._newcomers = newcomers
        self._limit = Limit()
        self._all_meters = {kind: Meter(TRAVEL if kind == "requests" else WINDOW) for kind in RATES}
        self._meters: dict[str, Meter] = {}  # Those of the limits that are set.
        self._estimates = estimates
        self._refills: dict[str, bool] = {}  # What the provider's headers have shown of each limit.
        self._typical: dict[str, float] = {}  # What a call has lately counted for.
        self._flying = 0
        self._unbounded: dict[int, float] = {}  # When each call in flight began whose answer has no limit, by charge.
        self._overdrawn_until = -math.inf
        self._waited_at = -math.inf  # When a needed call was last seen to wait.
        self._reached: deque[float] = deque()
        self._just_reached: deque[float] = deque()
        self._joined: deque[float] = deque()
        self._fresh_guesses: deque[tuple[float, Charge]] = deque()  # Those of the last few seconds.
        self._fresh: dict[str, dict[Entry, int]] = {kind: {} for kind in RATES}  # The unused ones, as estimated.
        self._fresh_total = dict.fromkeys(RATES, 0)
        self._seats: deque[tuple[float, int]] = deque([(math.inf, 0)])  # Falling counts, and until when each stood.
        self._now = 0.0

    def advance(self, now: float, limit: Limit, seats: int) -> None:
        self._now = now
        if limit is not self._limit:
            self._limit = limit
            self._meters = {kind: it for kind, it in self._all_meters.items() if getattr(limit, kind) is not None}
        if not self._meters:
            return
        for kind, meter in self._meters.items():
            meter.refills = self._refills.get(kind, kind in BUCKETS)
            meter.advance(now, getattr(limit, kind))
        for times, seconds in (self._reached, WINDOW), (self._joined, WINDOW), (self._just_reached, _RECENT):
            while times and times[0] + seconds <= now:
                times.popleft()
        while self._fresh_guesses and self._fresh_guesses[0][0] + _RECENT <= now:
            self._forget_fresh(self._fresh_guesses.popleft()[1])
        self._seats[-1] = (now, self._seats[-1][1])
        while self._seats and self._seats[-1][1] <= seats:
            self._seats.pop()
        self._seats.append((math.inf, seats))
        while self._seats[0][0] + WINDOW <= now:
            self._seats.popleft()

    # Events.

    def note_run(self) -> None:
        self._joined.append(self._now)

    def note_reached(self, guess: Charge | None) -> None:
        """Note that a script has reached a call. If it was sent as a guess, pass what that was charged."""
        self._reached.append(self._now)
        self._just_reached.append(self._now)
        if guess:
            self._forget_fresh(guess)
            for _, meter, entry in self._parts(guess):
                meter.use(entry)

    def note_refills(self, kind: str, refills: bool) -> None:
        """Note what the provider has shown of one of its limits. One that has ever failed to refill is a window."""
        self._refills[kind] = refills and self._refills.get(kind, True)

    def charge(self, weight: Weight, is_guess: bool) -> Charge:
        cost = self._cost(weight)
        charge = Charge(weight, {kind: meter.add(cost[kind], is_guess) for kind, meter in self._meters.items()})
        self._flying += 1
        if self._is_unbounded(weight):
            self._unbounded[id(charge)] = self._now
        if is_guess:
            self._fresh_guesses.append((self._now, charge))
            for kind, entry in charge.entries.items():
                self._fresh[kind][entry] = entry.amount
                self._fresh_total[kind] += entry.amount
        return charge

    def date(self, charge: Charge) -> None:
        """Note that a request has left, if it had not yet."""
        for _, meter, entry in self._parts(charge):
            meter.date(entry)

    def settle(self, charge: Charge, stated: Tokens | None, is_rejected: bool = False) -> None:
        """Note that a call has ended. `stated` is None unless it was answered, and all 0 if no usage was given.

        One that `is_rejected` was turned away before the model began on it.
        """
        self._flying -= 1
        self.date(charge)
        counted = amounts(charge.weight, stated) if stated and any(stated) else {}
        if self._unbounded.pop(id(charge), None) is not None and not (counted or is_rejected):
            self._overdrawn_until = max(self._overdrawn_until, self._now + WINDOW)
        for kind, meter, entry in self._parts(charge):
            amount = counted.get(kind, min(entry.amount, max(1, meter.size)))  # No server lets more in on an estimate.
            if is_rejected and kind != "requests":
                amount = 0
            excess = amount - entry.amount
            # A request that was hung up on at once may still be on its way.
            if stated is not None or entry.at + TRAVEL <= self._now or excess:
                meter.settle(entry, amount)
            if excess > 0 and meter.used > meter.size:
                seconds = min(WINDOW * meter.used / max(1, meter.size), SLOWEST_SECONDS)
                self._overdrawn_until = max(self._overdrawn_until, self._now + seconds)
            if stated is not None:
                self._typical[kind] = 0.95 * self._typical.get(kind, entry.amount) + 0.05 * entry.amount

    def refund(self, charge: Charge) -> None:
        """Note that a tool has given its slot to a request, which is reached and charged by itself."""
        self._flying -= 1
        self.date(charge)
        self._forget_fresh(charge)
        self._unbounded.pop(id(charge), None)
        for _, meter, entry in self._parts(charge):
            meter.settle(entry, 0)
        if not any(entry.is_unused for entry in charge.entries.values()):
            for times in filter(None, (self._reached, self._just_reached)):
                times.pop()

    def _parts(self, charge: Charge) -> list[tuple[str, Meter, Entry]]:
        return [(kind, self._all_meters[kind], entry) for kind, entry in charge.entries.items()]

    def _forget_fresh(self, charge: Charge) -> None:
        for kind, entry in charge.entries.items():
            self._fresh_total[kind] -= self._fresh[kind].pop(entry, 0)

    # Decisions. `pace` is how many calls one script can make in a minute, one after another.

    def admits_needed(self, weight: Weight, without_guesses: bool = False) -> bool:
        return self.lacking(weight, without_guesses) is None

    def lacking(self, weight: Weight, without_guesses: bool = False) -> str | None:
        """Return the kind of a limit that has no room for a needed call, if there is one."""
        cost = self._cost(weight) if self._meters else {}
        for kind, meter in self._meters.items():
            if max(0, meter.used - meter.guessed * without_guesses) > self._level_for(meter, cost[kind]):
                return kind
        return None

    def typical(self, kind: str) -> float:
        """Return what a call has lately counted for under one limit."""
        return self._typical.get(kind, 1.0)

    def admits_guess(self, weight: Weight, pace: float) -> bool:
        if self._estimates.overrun is None and self._is_unbounded(weight):
            return False  # Nobody knows yet how long an answer is.
        cost, sizes = self._cost(weight), self._sizes(weight)
        return all(
            self._share_for(kind, cost[kind], self._forecast(it, pace) * sizes[kind]) <= it.size
            for kind, it in self._meters.items()
        )

    def admits_run(self, pace: float, seats: int) -> bool:
        """Tell whether the last minute's unused guesses are out of the way of this many scripts."""
        calls = pace * seats
        if self._has_stream_of_runs():  # They come and go, so a moment's crowd says little about a minute.
            calls = min(calls, len(self._reached) + pace)
        for kind, meter in self._meters.items():
            room = 2 * meter.size - meter.used if meter.refills else meter.size - meter.unused  # Over the next minute.
            if meter.unused and calls * self._typical.get(kind, 1) > room:
                return False
        return True

    def may_be_overdrawn(self, but: Charge | None) -> bool:
        """Tell whether a model is writing an answer that has no limit, or one has lately gone beyond a limit."""
        oldest = next((began for charge, began in self._unbounded.items() if charge != id(but)), math.inf)
        return self._now < self._overdrawn_until or self._now - oldest > TRAVEL

    def wake_at(self, needed: Weight | None) -> float:
        """Return when to look again for room: for this needed call, or with none, for a guess or a new run."""
        if needed is None:
            return self._now + _LOOK_SECONDS
        cost = self._cost(needed)
        levels = ((meter, self._level_for(meter, cost[kind])) for kind, meter in self._meters.items())
        return max((meter.falls_at(level) for meter, level in levels if meter.used > level), default=math.inf)

    def appetites(
        self, pace: float, scripts: int, needed: tuple[Weight, int], guesses: tuple[Weight, int]
    ) -> dict[str, Appetite]:
        """`needed` and `guesses` each give the call that goes next, and how many wait."""
        if not self._meters:
            return {}
        found, sizes = {}, self._sizes(guesses[0])
        needed_cost, guess_cost = self._cost(needed[0]), self._cost(guesses[0])
        if needed[1]:
            self._waited_at = self._now
        for kind, meter in self._meters.items():
            firm = meter.pinned + needed[1] * needed_cost[kind] + math.ceil(scripts * sizes[kind])
            if self._now < self._waited_at + _RECENT:  # What is short is divided by the pace at which each could go.
                firm = max(firm, math.ceil((self._flying + needed[1]) * pace * sizes[kind]))
            expected = self._forecast(meter, pace) * sizes[kind]
            has_demand = scripts or self._has_stream_of_runs()
            forecast = max(firm, math.ceil(self._share_for(kind, 0, expected))) if has_demand else firm
            whole = math.ceil(self._share_for(kind, guesses[1] * guess_cost[kind], expected)) if guesses[1] else 0
            lump = meter.used + needed_cost[kind] if needed[1] and 2 * needed_cost[kind] > meter.size else 0
            if forecast or whole:
                found[kind] = Appetite(meter.pinned, firm, forecast, max(forecast, whole), lump)
        return found

    def _level_for(self, meter: Meter, amount: int) -> int:
        """Return the most that may be in use as a needed call starts."""
        # A call that is larger than the whole limit goes alone, and the server gives the verdict.
        is_whole = meter.size and not any(meter is self._meters.get(kind) for kind in self._limit.partial)
        return max(0, meter.size - amount) if is_whole else meter.size - amount

    def _share_for(self, kind: str, amount: int, expected: float) -> float:
        """Return the least size of a limit under which guesses may take this amount, beside what is `expected`."""
        meter = self._meters[kind]
        # In a stream of runs the forecast goes by the calls that are reached, so a used guess is a part of it already.
        early = meter.unused if self._has_stream_of_runs() else meter.guessed
        used = meter.used + amount
        if meter.refills:
            # It refills for the demand that there has been. Any rise that is expected may come at once.
            steady, needed = (min(meter.size, meter.in_window - guesses) for guesses in (early, meter.guessed))
            return max(used - steady + expected, (used - needed) / (1 - _HEADROOM), used / (1 - _LEAST_FREE))
        if self._has_stream_of_runs():
            # Unused guesses are spread over the minute, so that few are spent when demand turns out higher.
            early = max(early, int(self._fresh_total[kind] * WINDOW / _RECENT))
        beside_guesses = max(early + amount + expected, (meter.guessed + amount) / (1 - _HEADROOM))
        # Right guesses add nothing to a minute's calls, but a burst of them must leave what is needed meanwhile.
        return max(beside_guesses, used + meter.room_for(expected), used / (1 - _LEAST_FREE))

    def _is_unbounded(self, weight: Weight) -> bool:
        return weight.is_open and bool(self._meters.keys() & {"tokens", "output_tokens"})

    def _cost(self, weight: Weight) -> dict[str, int]:
        return amounts(weight, self._estimates.set_aside(weight))

    def _sizes(self, guess: Weight) -> dict[str, float]:
        """Return what each of the next needed calls may count for: as much as the last ones, or as this guess."""
        likely = amounts(guess, self._estimates.likely(guess))
        return {kind: max(likely[kind], self._typical.get(kind, 0.0)) for kind in self._meters}

    def _has_stream_of_runs(self) -> bool:
        return len(self._joined) >= _STREAM_OF_RUNS

    def _forecast(self, meter: Meter, pace: float) -> float:
        """Return how many calls scripts may reach in the next minute.

        A window gives nothing back for a minute, so it goes by the busiest of the last. A bucket goes by the present.
        """
        seats = max(1, self._seats[-1 if meter.refills else 0][1])
        if not self._has_stream_of_runs():
            return pace * (seats * _SEAT_MARGIN + self._newcomers)
        # Lookahead keeps the seats few. If it had to stop they would grow, until every call reached was needed.
        seconds = min(_RECENT, max(1.0, self._now - self._reached[0])) if self._reached else _RECENT
        demand = len(self._just_reached) * WINDOW / seconds
        return max(pace * seats, _DEMAND_MARGIN * (demand if meter.refills else max(demand, len(self._reached))))
