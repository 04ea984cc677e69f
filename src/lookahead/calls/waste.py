"""The hard limits on what one run's guesses may cost under one quota: in time, in tokens and in bytes.

They go by what is measured, whatever the odds say. A call that has not ended counts for what its `Tariff` says that it
may cost. What a run may have out unconfirmed starts small, and grows with what its script has consumed.
journal/congestion.md has what each limit costs.
"""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Hashable
from dataclasses import dataclass

from lookahead.calls.tariff import Order, Tariff

FIRST_OPEN, MOST_OPEN = 256, 1024  # Guesses in flight or waiting for quota. Hits lead from one to the other.
FIRST_TOKENS = 80_000
MOST_BYTES = 32 << 20  # Of results that wait for the script.
_MOST_UNCLAIMED = 4096
_DEFAULT_SHARE = 0.75
_GROWTH = 2  # Each token that the script consumes lets this many more go out, so a fan-out triples with each round.
SURE, _GAMBLE = 0.95, 0.6  # A doubtful guess may take its odds times this share of the tokens that are left.
_FREE_CALLS = 64  # By default, a young run is judged as if it had made this many calls.
_PER_HIT = 3  # Sure guesses that may be out for each that has come true, once that is more than a young run's.
_DOUBTFUL_PART = 0.85  # Of the proven calls. The rest of that room is kept for sure guesses.
_LEAST_SECONDS = 0.1
_STALE_MISSES = 8  # A finished guess is waste once the script has made this many calls that nobody foresaw.


@dataclass(slots=True)
class Cost:
    seconds: float = 0.0
    tokens: int = 0
    size: int = 0  # Of the result, in bytes.

    def add(self, other: Cost, sign: int = 1) -> None:
        self.seconds += sign * other.seconds
        self.tokens += sign * other.tokens
        self.size += sign * other.size


class Waste:
    """Any guess may turn out to be waste, so its time counts until it is claimed. With a `share`, so do its tokens."""

    def __init__(self, share: float | None, proven_tokens: int = 0, proven_calls: int = 0) -> None:
        """Recent runs of the same code ended well, having consumed up to `proven_tokens` and `proven_calls`."""
        self._share, self.is_strict = share, share is not None
        self._first, self._proven_tokens = FIRST_TOKENS + proven_tokens, proven_tokens
        self._proven_calls = proven_calls
        self.hits = 0  # Guesses that the script has reached, whether or not they had started.
        self.was_reached = False
        self.has_kept_waiting = False  # Some guess has had to wait for the allowance.
        self.used, self._wasted, self._unclaimed, self._all = Cost(), Cost(), Cost(), Cost()
        self.tariff = Tariff()
        # For each guess that is in flight or waits for quota: its estimate, and how much more it may cost.
        self._open: dict[Hashable, tuple[int, int]] = {}
        self._open_estimates = self._open_margins = self._calls = self._misses = 0
        self._largest = 0  # The size of a result that is still coming in.
        self._fresh: OrderedDict[Hashable, tuple[Cost, int]] = OrderedDict()  # With the misses by then.
        self._stale: dict[Hashable, Cost] = {}

    @property
    def calls_reached(self) -> int:
        return self.hits + self._misses

    def is_full(self) -> bool:
        """Whether no guess at all may start until some have ended or have been claimed."""
        most_open = min(MOST_OPEN, max(FIRST_OPEN, _PER_HIT * self.hits))
        if len(self._open) >= most_open or len(self._fresh) >= _MOST_UNCLAIMED:
            return True
        usual = max(self._largest, self._all.size // max(1, self._calls))
        return self._unclaimed.size + len(self._open) * usual > MOST_BYTES

    def has_bytes_left(self) -> bool:
        return self._unclaimed.size < MOST_BYTES

    def allows(self, odds: float, order: Order | None) -> bool:
        return self._has_time(odds) and (not order or self._has_tokens(odds, self.tariff.may_cost(order)))

    def width(self) -> float:
        """Return how many sure guesses, of the size of those that are out, the limits let be out at once."""
        typical = self._all.seconds / self._calls if self._calls else 0.0
        used = self.used.seconds / typical if typical else 0.0
        if self._share is None:
            calls, tokens = self._most_calls(used, 1.0), float(self._first + _GROWTH * self.used.tokens)
        else:
            calls, tokens = self._share * (used or 1), self._share * (self.used.tokens or FIRST_TOKENS)
        out = self._tokens_out()
        return min(calls, (len(self._open) + len(self._fresh)) * tokens / out) if out > 0 else calls

    def _most_calls(self, used: float, odds: float) -> float:
        """Return how many calls' worth of time may be wasted or unconfirmed by default, with `used` calls' consumed."""
        earned = max(_DEFAULT_SHARE * max(used, _FREE_CALLS), _DOUBTFUL_PART * self._proven_calls)
        return max(earned, _PER_HIT * self.hits, self._proven_calls) if odds >= SURE else earned

    def _tokens_out(self) -> int:
        return self._unclaimed.tokens + self.tariff.corrected(self._open_estimates) + self._open_margins

    def _has_time(self, odds: float) -> bool:
        typical = self._all.seconds / self._calls if self._calls else 0.0
        used, wasted, open_ = self.used.seconds, self._wasted.seconds, len(self._open)
        if self._share is None:
            # Doubtful guesses stop first, which leaves the rest of the allowance to certain calls.
            earned = max(used, _FREE_CALLS * typical)
            fits = not self._calls or wasted <= _DEFAULT_SHARE * (1 + odds) / 2 * earned
            self.was_reached |= not fits
            calls = (wasted + self._unclaimed.seconds) / typical + open_ if typical else open_
            return fits and calls + 1 <= self._most_calls(used / typical if typical else 0, odds)
        if not used:
            fits = open_ + len(self._fresh) + len(self._stale) + 1 <= self._share and not wasted
        else:
            fits = wasted + self._unclaimed.seconds + (open_ + 1) * typical <= self._share * used
        self.was_reached |= not fits
        return fits

    def _has_tokens(self, odds: float, tokens: int) -> bool:
        used, wasted = self.used.tokens, self._wasted.tokens
        out = wasted + self._tokens_out()
        if self._share is not None:
            fits = out + tokens <= self._share * (used or FIRST_TOKENS)
            self.was_reached |= not fits
            return fits
        if wasted > FIRST_TOKENS + _DEFAULT_SHARE * max(used, self._proven_tokens):
            self.was_reached = True
            return False
        left = self._first + _GROWTH * used - out
        return tokens <= left * (1 if odds >= SURE else odds * _GAMBLE)

    def _rounded_up(self, cost: Cost) -> Cost:
        """Return what a call counts for. The time of a very quick one is mostly chance, so those count by number."""
        is_quick = 0 < cost.seconds < _LEAST_SECONDS and not self.is_strict
        return Cost(_LEAST_SECONDS, cost.tokens, cost.size) if is_quick else cost

    # Events.

    def recall(self, cost: Cost, was_used: bool) -> None:
        """A call of an earlier attempt at the run."""
        cost = self._rounded_up(cost)
        self._calls += 1
        self._all.add(cost)
        (self.used if was_used else self._wasted).add(cost)

    def opened(self, guess: Hashable, order: Order | None) -> None:
        estimate = order.size.likely if order else 0
        margin = self.tariff.may_cost(order) - self.tariff.corrected(estimate) if order else 0
        self._open[guess] = estimate, margin
        self._open_estimates += estimate
        self._open_margins += margin

    def closed(self, guess: Hashable) -> None:
        """It has ended, or has become needed."""
        estimate, margin = self._open.pop(guess)
        self._open_estimates -= estimate
        self._open_margins -= margin

    def growing(self, size: int) -> None:
        self._largest = max(self._largest, size)

    def finished(self, call: Hashable, cost: Cost, needed: bool) -> None:
        cost = self._rounded_up(cost)
        self._calls += 1
        self._all.add(cost)
        self._largest //= 2
        if needed:
            self.used.add(cost)
        else:
            self._fresh[call] = (cost, self._misses)
            self._unclaimed.add(cost)

    def lost(self, cost: Cost) -> None:
        self._wasted.add(self._rounded_up(cost))

    def write_off(self, call: Hashable) -> None:
        """A finished guess is no longer expected."""
        if call in self._fresh:
            self._stale[call] = cost = self._fresh.pop(call)[0]
            self._unclaimed.add(cost, -1)
            self._wasted.add(cost)

    def withdraw(self, call: Hashable) -> None:
        """Take a finished guess off the books: it has served as a copy, or it goes again as a failure."""
        self.write_off(call)
        if cost := self._stale.pop(call, None):
            self._wasted.add(cost, -1)

    def claimed(self, call: Hashable) -> None:
        self.write_off(call)
        if cost := self._stale.pop(call, None):
            self._wasted.add(cost, -1)
            self.used.add(cost)

    def missed(self) -> None:
        self._misses += 1
        while self._fresh and next(iter(self._fresh.values()))[1] + _STALE_MISSES <= self._misses:
            self.write_off(next(iter(self._fresh)))
