"""What a model provider keeps track of between calls: rates and cached prompt prefixes."""

from __future__ import annotations

import math
from collections import deque
from datetime import UTC, datetime, timedelta
from itertools import accumulate

CACHE_BLOCK = 128
CACHE_MINIMUM = 1024


class Window:
    """A limit on the total spent in any span of `seconds`. Nothing is ever refunded."""

    def __init__(self, limit: int | None, seconds: float) -> None:
        self.limit, self._seconds = limit, seconds
        self._spent: deque[tuple[float, int]] = deque()
        self._total = 0

    def wait(self, amount: int, now: float) -> float:
        """How long until `amount` fits. 0 if it does now."""
        while self._spent and self._spent[0][0] <= now:
            self._total -= self._spent.popleft()[1]
        if self.limit is None or self._total + amount <= self.limit:
            return 0.0
        over = self._total + amount - self.limit
        for expires, spent in self._spent:
            over -= spent
            if over <= 0:
                return expires - now
        return self._seconds

    def headers(self, what: str, now: float) -> dict[str, str]:
        """How this limit stands, in both OpenAI's and Anthropic's form. `what` is its name in them."""
        if self.limit is None:
            return {}
        used, reset = self._standing(now)
        found: dict[str, str] = {}
        whole_at = datetime.now(UTC) + timedelta(seconds=reset)
        for name, value in ("limit", self.limit), ("remaining", max(0, self.limit - used)):
            found |= dict.fromkeys((f"x-ratelimit-{name}-{what}", f"anthropic-ratelimit-{what}-{name}"), str(value))
        found[f"x-ratelimit-reset-{what}"] = f"{reset:.3f}s"
        found[f"anthropic-ratelimit-{what}-reset"] = whole_at.isoformat().replace("+00:00", "Z")
        return found

    def _standing(self, now: float) -> tuple[int, float]:
        """Return what is in use, and the seconds until nothing is."""
        self.wait(0, now)
        return self._total, self._spent[-1][0] - now if self._spent else 0.0

    def spend(self, amount: int, now: float) -> None:
        if self.limit is not None:
            self._spent.append((now + self._seconds, amount))
            self._total += amount


class Bucket(Window):
    """A limit that refills evenly, from empty to full in `seconds`."""

    def __init__(self, limit: int | None, seconds: float) -> None:
        super().__init__(limit, seconds)
        self._missing = self._seen_at = 0.0

    def wait(self, amount: int, now: float) -> float:
        if self.limit is None or not self._seconds:
            return 0.0
        rate = self.limit / self._seconds
        self._missing, self._seen_at = max(0.0, self._missing - (now - self._seen_at) * rate), now
        return min(self._seconds, max(0.0, self._missing + amount - self.limit) / rate)

    def _standing(self, now: float) -> tuple[int, float]:
        self.wait(0, now)
        return math.ceil(self._missing), self._seconds * self._missing / (self.limit or 1)

    def spend(self, amount: int, now: float) -> None:
        self.wait(0, now)
        self._missing += amount if self.limit else 0


class PrefixCache:
    """Prompts are cached in whole blocks, and can be read only from the moment that their first answer begins."""

    def __init__(self) -> None:
        self._ready_at: dict[int, float] = {}

    def use(self, tokens: list[str], now: float, ready_at: float) -> tuple[int, int]:
        """The tokens of this prompt that are read from the cache, and those that are written to it."""
        if len(tokens) < CACHE_MINIMUM:
            return 0, 0
        blocks = (tuple(tokens[end - CACHE_BLOCK : end]) for end in range(CACHE_BLOCK, len(tokens) + 1, CACHE_BLOCK))
        prefixes = list(accumulate(map(hash, blocks), lambda before, block: hash((before, block))))
        read = CACHE_BLOCK * sum(self._ready_at.get(prefix, ready_at + 1) <= now for prefix in prefixes)
        read = read if read >= CACHE_MINIMUM else 0
        for prefix in prefixes:
            self._ready_at[prefix] = min(ready_at, self._ready_at.get(prefix, ready_at))
        return read, CACHE_BLOCK * len(prefixes) - read
