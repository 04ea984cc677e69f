"""Requests and tokens a minute. A cancel refunds neither, so guesses get only what needed calls cannot use."""

from __future__ import annotations

import math
from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

from lookahead.quota.limit import Limit

WINDOW = 61.0  # The server counts a request a little later than we do.
_RECENT = 10.0
_SEAT_MARGIN = 1.5  # On the rate at which the seated scripts could make calls one after another.
_DEMAND_MARGIN = 1.15  # On the rate at which scripts have been reaching calls.
_LEAST_HEADROOM = 0.25
_ANSWERS = 64  # The length of an answer with no `max_tokens` is judged by so many before it.
_STREAM_OF_RUNS = 3  # With this many new runs in a minute, more are to be expected.


class Use(NamedTuple):
    requests: int
    tokens: int


@dataclass(slots=True, eq=False)
class Charge:
    window: _Window
    at: float  # Infinite until its request has left.
    tokens: int

    def date(self, now: float) -> None:
        """Its request has left, if it had not yet."""
        if self.at == math.inf:
            self.at, self.window.undated = now, self.window.undated - 1
            self.window.charges.append(self)

    def refund(self, now: float) -> None:
        """No request was made."""
        if self.at + self.window.seconds > now:
            self.date(now)
            self.window.charges.remove(self)
            self.window.tokens -= self.tokens

    def amend(self, tokens: int, now: float) -> None:
        """The server counted this many tokens, or with 0, nobody knows how many."""
        if tokens and self.at + self.window.seconds > now:
            self.window.tokens += tokens - self.tokens
            self.tokens = tokens


class _Window:
    def __init__(self, seconds: float) -> None:
        self.seconds, self.tokens, self.undated = seconds, 0, 0
        self.charges: deque[Charge] = deque()

    def __len__(self) -> int:
        return len(self.charges) + self.undated

    def add(self, now: float | None, tokens: int = 0) -> Charge:
        charge = Charge(self, math.inf, tokens)
        self.tokens, self.undated = self.tokens + tokens, self.undated + 1
        if now is not None:
            charge.date(now)
        return charge

    def next_expiry(self) -> float:
        return self.charges[0].at + self.seconds if self.charges else math.inf

    def expire(self, now: float) -> None:
        while self.next_expiry() <= now:
            self.tokens -= self.charges.popleft().tokens


class Rates:
    """What was sent in the last minute. A sliding window is within any token bucket or fixed window of its size."""

    def __init__(self) -> None:
        self._needed, self._guessed, self._reached, self._joined = (_Window(WINDOW) for _ in range(4))
        self._just_guessed, self._just_reached = _Window(_RECENT), _Window(_RECENT)
        self._all = (self._needed, self._guessed, self._reached, self._joined, self._just_guessed, self._just_reached)
        self._seats: deque[tuple[float, int]] = deque([(math.inf, 0)])  # Falling counts, and until when each stood.
        self._now = 0.0
        self._overruns: deque[int] = deque(maxlen=_ANSWERS)
        self.overrun: int | None = None  # The most by which such an answer has lately passed its estimate.

    def advance(self, now: float, seats: int) -> None:
        self._now = now
        for window in self._all:
            window.expire(now)
        self._seats[-1] = (now, self._seats[-1][1])
        while self._seats and self._seats[-1][1] <= seats:
            self._seats.pop()
        self._seats.append((math.inf, seats))
        while self._seats[0][0] + WINDOW <= now:
            self._seats.popleft()

    def next_expiry(self) -> float:
        return min(window.next_expiry() for window in self._all)

    def charge(self, now: float, tokens: int, guess: bool, leaves_later: bool) -> Charge:
        if guess:
            self._just_guessed.add(now, tokens)
        return (self._guessed if guess else self._needed).add(None if leaves_later else now, tokens)

    def note_overrun(self, tokens: int) -> None:
        self._overruns.append(max(0, tokens))
        self.overrun = max(self._overruns)

    def note_reached(self, now: float) -> None:
        self._reached.add(now)
        self._just_reached.add(now)

    def note_run(self, now: float) -> None:
        self._joined.add(now)

    def used(self) -> Use:
        return Use(len(self._needed) + len(self._guessed), self._needed.tokens + self._guessed.tokens)

    def admits_needed(self, limit: Limit, tokens: int, without_guesses: bool = False) -> bool:
        requests, used = (len(self._needed), self._needed.tokens) if without_guesses else self.used()
        if limit.requests is not None and requests >= limit.requests:
            return False
        # A call that is larger than the whole limit goes alone, and the server gives the verdict.
        goes_alone = not requests and not limit.partial and bool(limit.tokens)
        return limit.tokens is None or used + tokens <= limit.tokens or goes_alone

    def admits_guess(self, limit: Limit, tokens: int, pace: float, newcomers: int) -> bool:
        """`pace` is how many calls one script can make in a minute, one after another."""
        guessed = Use(len(self._guessed) + 1, self._guessed.tokens + tokens)
        seats = max(1, self._seats[0][1])  # The most in the last minute: the calls of runs that left count too.
        if len(self._joined) < _STREAM_OF_RUNS:
            calls = pace * (seats * _SEAT_MARGIN + newcomers)
        else:
            # Lookahead keeps the seats few. If it had to stop they would grow, until every call reached was needed.
            calls = max(pace * seats, self._demand() * _DEMAND_MARGIN)
            # Spread guesses over the minute, so that few are spent when demand turns out higher.
            scale = WINDOW / _RECENT
            recent = Use(int(len(self._just_guessed) * scale), int(self._just_guessed.tokens * scale))
            guessed = max(guessed, recent)
        return self._leaves_room(limit, guessed, calls, _LEAST_HEADROOM)

    def admits_run(self, limit: Limit, pace: float, seats: int) -> bool:
        """Whether the last minute's guesses are out of the way of this many scripts."""
        guessed = Use(len(self._guessed), self._guessed.tokens)
        calls = pace * seats
        if len(self._joined) >= _STREAM_OF_RUNS:  # They come and go, so a moment's crowd says little about a minute.
            calls = min(calls, len(self._reached) + pace)
        return not guessed.requests or self._leaves_room(limit, guessed, calls, 0.0)

    def _demand(self) -> float:
        """Calls reached in a minute: in the last, or at the rate of the last few seconds."""
        if not self._just_reached:
            return len(self._reached)
        seconds = max(1.0, self._now - self._just_reached.charges[0].at)
        return max(len(self._reached), len(self._just_reached) * WINDOW / seconds)

    def _leaves_room(self, limit: Limit, guessed: Use, calls: float, headroom: float) -> bool:
        needed = self._needed
        size = max(needed.tokens / max(1, len(needed)), guessed.tokens / guessed.requests)
        return all(
            most is None or early + max(expected, so_far, most * headroom) <= most
            for most, early, expected, so_far in (
                (limit.requests, guessed.requests, calls, len(needed)),
                (limit.tokens, guessed.tokens, calls * size, needed.tokens),
            )
        )
