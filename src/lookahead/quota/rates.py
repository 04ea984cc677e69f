"""Requests and tokens a minute. A cancel refunds neither, so guesses get only what needed calls cannot use."""

from __future__ import annotations

from collections import deque
from dataclasses import dataclass

from lookahead.quota.limit import Limit

WINDOW = 61.0  # The server counts a request a little later than we do.
_MARGIN = 1.5  # On the rate at which the seated scripts could make needed calls.
_LEAST_HEADROOM = 0.25  # For scripts that have not come yet.


@dataclass(slots=True)
class Charge:
    at: float
    tokens: int
    guess: bool


@dataclass(slots=True)
class _Use:
    requests: int = 0
    tokens: int = 0


class Rates:
    """What was sent in the last minute. A sliding window is within any token bucket or fixed window of its size."""

    def __init__(self) -> None:
        self._charges: deque[Charge] = deque()
        self._needed, self._guessed = _Use(), _Use()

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
        """`needed_calls` is how many the seated scripts could make in a minute, one after another."""
        needed, guessed = self._needed, self._guessed
        calls = needed_calls * _MARGIN
        if limit.requests is not None:
            kept = max(calls, needed.requests, limit.requests * _LEAST_HEADROOM)
            if guessed.requests + 1 + kept > limit.requests:
                return False
        if limit.tokens is None:
            return True
        size = max(
            needed.tokens / max(1, needed.requests), (guessed.tokens + tokens) / (guessed.requests + 1)
        )  # Needed calls may be larger than guesses, as when a chat history grows.
        kept = max(calls * size, needed.tokens, limit.tokens * _LEAST_HEADROOM)
        return guessed.tokens + tokens + kept <= limit.tokens
