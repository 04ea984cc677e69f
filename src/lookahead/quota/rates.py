"""Requests and tokens a minute. A cancel refunds neither, so guesses get only what needed calls cannot use."""

from __future__ import annotations

import math
from collections import deque
from dataclasses import dataclass

from lookahead.quota.limit import Limit

WINDOW = 61.0  # The server counts a request a little later than we do.
_LEAST_HEADROOM = 0.25  # For scripts that have not come yet.


@dataclass(slots=True)
class Charge:
    at: float
    tokens: int
    guess: bool


@dataclass(slots=True)
class Use:
    requests: int = 0
    tokens: int = 0


class Rates:
    """What was sent in the last minute. A sliding window is within any token bucket or fixed window of its size."""

    def __init__(self) -> None:
        self._charges: deque[Charge] = deque()
        self._needed, self._guessed = Use(), Use()
        self._seats: deque[tuple[float, int]] = deque([(math.inf, 0)])  # Falling counts, and until when each stood.

    def note_seats(self, seats: int, now: float) -> None:
        self._seats[-1] = (now, self._seats[-1][1])
        while self._seats and self._seats[-1][1] <= seats:
            self._seats.pop()
        self._seats.append((math.inf, seats))
        while self._seats[0][0] + WINDOW <= now:
            self._seats.popleft()

    @property
    def most_seats(self) -> int:
        """In the last minute. The calls of a run that has left still count."""
        return self._seats[0][1]

    def _add(self, charge: Charge, requests: int, tokens: int) -> None:
        use = self._guessed if charge.guess else self._needed
        use.requests += requests
        use.tokens += tokens

    def expire(self, now: float) -> None:
        while self._charges and self._charges[0].at + WINDOW <= now:
            charge = self._charges.popleft()
            self._add(charge, -1, -charge.tokens)

    def next_expiry(self) -> float | None:
        return self._charges[0].at + WINDOW if self._charges else None

    def charge(self, now: float, tokens: int, guess: bool) -> Charge:
        charge = Charge(now, tokens, guess)
        self._charges.append(charge)
        self._add(charge, 1, tokens)
        return charge

    def amend(self, charge: Charge, tokens: int, now: float) -> None:
        """The server counted this many tokens. Some servers go by their own estimate, so nothing is refunded."""
        self.expire(now)
        if tokens > charge.tokens and charge.at + WINDOW > now:
            self._add(charge, 0, tokens - charge.tokens)
            charge.tokens = tokens

    def admits_needed(self, limit: Limit, tokens: int, without_guesses: bool = False) -> bool:
        requests, used = self._needed.requests, self._needed.tokens
        if not without_guesses:
            requests, used = requests + self._guessed.requests, used + self._guessed.tokens
        if limit.requests is not None and requests >= limit.requests:
            return False
        # A call that is larger than the whole limit goes alone, and the server gives the verdict.
        return limit.tokens is None or used + tokens <= limit.tokens or (not requests and limit.tokens > 0)

    def admits_guess(self, limit: Limit, tokens: int, needed_calls: float) -> bool:
        """`needed_calls` is how many of those to keep room for in any minute."""
        guessed = Use(self._guessed.requests + 1, self._guessed.tokens + tokens)
        return self._leaves_room(limit, guessed, needed_calls, _LEAST_HEADROOM)

    def admits_run(self, limit: Limit, needed_calls: float) -> bool:
        """Whether the last minute's guesses are out of the way of this many needed calls."""
        return not self._guessed.requests or self._leaves_room(limit, self._guessed, needed_calls, 0.0)

    def used(self) -> Use:
        return Use(self._needed.requests + self._guessed.requests, self._needed.tokens + self._guessed.tokens)

    def _leaves_room(self, limit: Limit, guessed: Use, calls: float, headroom: float) -> bool:
        needed = self._needed
        size = max(needed.tokens / max(1, needed.requests), guessed.tokens / guessed.requests)
        return all(
            most is None or early + max(expected, so_far, most * headroom) <= most
            for most, early, expected, so_far in (
                (limit.requests, guessed.requests, calls, needed.requests),
                (limit.tokens, guessed.tokens, calls * size, needed.tokens),
            )
        )
