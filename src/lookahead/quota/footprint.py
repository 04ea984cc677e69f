"""The account of the guesses that one provider has had lately, from any run or gateway. It does no I/O.

Each host has one, whatever quota its guesses went under. So has each quota, which may stand for one limit on several
hosts. `calls.blame` judges a call's failure against both.
"""

from __future__ import annotations

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Hashable, Sequence, Set
from dataclasses import dataclass
from typing import NamedTuple, Protocol

from lookahead.quota.limit import LONGEST_CALL
from lookahead.quota.rates import WINDOW
from lookahead.quota.surplus import Surplus, is_same_key

SHORT_PAUSE = 2.0  # A longer `Retry-After` tells of a limit on a rate, which no hang-up gives back.
COMMON_PAUSE = 10.0  # Keys may share an account and its limits, so all guesses sit out a pause of up to this.
EVERY_KEY = 0
_MOST_KEYS, _MOST_KINDS = 16, 256
_LEEWAY = 2.0  # A guess whose end nobody sees is taken to last so many times as long as the longest of its kind.


class Scope(NamedTuple):
    """Whose limit a call counts against, as far as its request tells. Each is a short hash, or 0 if it is unknown."""

    key: int = 0  # Of the API key, together with the model if it asks one.
    route: int = 0


class Summary(NamedTuple):
    """What one gateway tells another of its guesses, while they may still count."""

    quiet: float  # The seconds for which it has had none in flight.
    surplus: tuple[int, ...]  # The keys under which it has guesses in flight, or `Surplus`.
    haunted: bool = False  # The provider may still be working on some that were hung up on.


class Word(Protocol):
    """A message with the fields of a `Summary`."""

    @property
    def quiet(self) -> float: ...
    @property
    def surplus(self) -> tuple[int, ...]: ...
    @property
    def haunted(self) -> bool: ...


@dataclass(slots=True)
class _Guess:
    run: str
    scope: Scope
    at: float
    is_reached: bool = False
    is_refused: bool = False


class Footprint:
    def __init__(self) -> None:
        self.stake = 0.0  # The last `Retry-After`. Guesses are remembered for so long, and at least for a minute.
        self._flying: dict[Hashable, _Guess] = {}
        self._unreached: Counter[int] = Counter()  # Those that no script has reached, by key.
        self._peaks: list[tuple[float, int]] = []  # When so many were in flight, and never since. The oldest is first.
        self._surplus = Surplus()
        self._others: Sequence[Word] = ()
        self._longest: dict[Scope, float] = {}  # Of the calls that were answered.
        self._guessed_at = -math.inf  # When the last guess ended.
        self._working_until = -math.inf  # When the guesses that were hung up on must have ended.
        self._queued_until = -math.inf  # The same, if the provider works on those one at a time.
        self._hung_up_at = -math.inf
        self._overtaken = -math.inf  # When the latest call that has been answered was sent.

    # Events.

    def sent(self, guess: Hashable, run: str, now: float, scope: Scope) -> None:
        self._flying[guess] = _Guess(run, scope, now)
        self._unreached[scope.key] += 1
        while self._peaks and self._peaks[-1][1] <= len(self._flying):
            now = max(now, self._peaks.pop()[0])
        self._peaks.append((max(now, self._peaks[-1][0]) if self._peaks else now, len(self._flying)))

    def promoted(self, call: Hashable) -> None:
        if guess := self._flying.get(call):
            self._uncount(guess)
            guess.is_reached = True

    def _uncount(self, guess: _Guess) -> None:
        if not guess.is_reached:
            self._unreached[key := guess.scope.key] -= 1
            if not self._unreached[key]:
                self._unreached.pop(key)

    def used(self, run: str, now: float, credit: float, scope: Scope, is_in_flight: bool) -> None:
        """Note that a run has reached one of its guesses, `credit` seconds sooner than a plain run would have."""
        if is_in_flight:
            self._surplus.taken(run, scope.key, now)
        self._surplus.used(run, scope.key, now + credit)

    def refused(self, call: Hashable) -> None:
        if guess := self._flying.get(call):
            guess.is_refused = True

    def ended(self, call: Hashable, now: float, least_work: float) -> None:
        """A guess that is refused after more than `least_work` seconds has had a place at the provider."""
        if (guess := self._flying.pop(call, None)) is None:
            return
        self._uncount(guess)
        if not guess.is_refused or now - guess.at > least_work:
            self._guessed_at = max(self._guessed_at, now)
        if not (guess.is_reached or guess.is_refused):
            self._surplus.taken(guess.run, guess.scope.key, now)
        self._forget(now)

    def hung_up(self, call: Hashable, now: float) -> None:
        """Note, before `ended`, that the provider may work on without anybody to see it."""
        if (guess := self._flying.get(call)) is None or guess.is_refused:
            return
        seconds = _LEEWAY * max(self._longest.get(guess.scope, LONGEST_CALL / _LEEWAY), now - guess.at)
        self._working_until = max(self._working_until, min(guess.at + seconds, now + WINDOW))
        self._queued_until, self._hung_up_at = min(max(self._queued_until, now) + seconds, now + WINDOW), now

    def answered(self, scope: Scope, sent_at: float, now: float) -> None:
        """Note the answer to any call, be it a guess or not."""
        self._overtaken = max(self._overtaken, sent_at)
        self._longest[scope] = max(self._longest.pop(scope, 0.0), now - sent_at)
        if len(self._longest) > _MOST_KINDS:
            del self._longest[next(iter(self._longest))]
        if sent_at > self._hung_up_at:  # Those that were hung up on are in nobody's way any more.
            self._working_until, self._queued_until = min(self._working_until, now), min(self._queued_until, now)

    def recall(self, run: str, now: float, quiet: float) -> None:
        """Take over the guesses of a gateway that is gone. Its runs come here, and a run's own count under any key."""
        if quiet < WINDOW:
            self._guessed_at = max(self._guessed_at, now - quiet)
            self._surplus.recall(run, EVERY_KEY, now - quiet)

    def hear(self, others: Sequence[Word]) -> None:
        self._others = others

    # Readings.

    def has_guessed(self, now: float, within: float = math.inf, is_fresh: bool = False, but: Hashable = None) -> bool:
        """Tell whether the provider may have worked on a guess, other than `but`, `within` the last so many seconds.

        Another gateway may have guessed since it last said so. So `within` holds for it only if its word `is_fresh`.
        """
        last = max(self._guessed_at, self._working_until)
        if len(self._flying) > (but in self._flying) or now - last < min(within, self._memory):
            return True
        return any(not is_fresh or other.quiet < within for other in self._others) or self._is_haunted_by_others(now)

    def had_company(self, run: str, now: float, scope: Scope, took: float, pause: float, is_fresh: bool) -> bool:
        """Tell whether a guess may have had the place of a call that was refused after `took` seconds.

        With a long `pause` the limit is one key's, and only that key's guesses count, or the run's own.
        """
        if pause <= COMMON_PAUSE:
            return self.has_guessed(now, took + SHORT_PAUSE, is_fresh)
        guesses = (guess for guess in self._flying.values() if not (guess.is_reached or guess.is_refused))
        return any(guess.run == run or is_same_key(guess.scope.key, scope.key) for guess in guesses)

    def has_surplus(self, run: str, now: float, scope: Scope, pause: float) -> bool:
        """Tell whether guesses that have ended may have used up a limit that refuses this run for `pause` seconds."""
        self._forget(now)
        keys = (key for other in self._others for key in other.surplus)
        return any(is_same_key(key, scope.key) for key in keys) or self._surplus.bears_on(run, scope.key, now, pause)

    def may_queue(self, since: float) -> bool:
        """Tell whether a call that was sent then may be in a queue: none that came after it is answered."""
        return self._overtaken <= since

    def is_haunted(self, now: float, within: float) -> bool:
        """Tell whether a queue may have held guesses that were hung up on, `within` the last so many seconds."""
        return now - within < self._queued_until or self._is_haunted_by_others(now)

    def _is_haunted_by_others(self, now: float) -> bool:
        return any(other.haunted and self.may_queue(now - other.quiet) for other in self._others)

    def summary(self, now: float) -> Summary | None:
        """Return what to say of this gateway's guesses, or None if none counts any more."""
        self._forget(now)
        if not self.is_marked:
            return None
        keys: Set[int] = self._unreached.keys()
        keys = keys if len(keys) > _MOST_KEYS else keys | self._surplus.keys(now)
        quiet = 0.0 if self._flying else max(0.0, now - self._guessed_at)
        return Summary(quiet, tuple(keys) if len(keys) <= _MOST_KEYS else (EVERY_KEY,), now < self._working_until)

    @property
    def is_marked(self) -> bool:
        """Whether this gateway has had guesses that counted when it last looked."""
        return bool(self._flying) or self._guessed_at > -math.inf

    @property
    def is_shared(self) -> bool:
        return bool(self._others)

    @property
    def early(self) -> int:
        """How many of the calls in flight were sent as guesses."""
        return len(self._flying)

    def most_early(self, since: float) -> int:
        """Return the most of those that it has now, or had as one was sent `since` then."""
        place = bisect_left(self._peaks, (since, 0))
        return max(self.early, self._peaks[place][1] if place < len(self._peaks) else 0)

    @property
    def _memory(self) -> float:
        return max(WINDOW, self.stake)

    def _forget(self, now: float) -> None:
        self._surplus.forget(now - self._memory)
        if now - self._guessed_at >= self._memory:
            self._guessed_at = -math.inf
