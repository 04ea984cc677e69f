"""Reads what a response says about its server's limits: how long to stay away, and how much is left."""

from __future__ import annotations

import contextlib
import re
from typing import NamedTuple

from lookahead.core.messages import Head
from lookahead.dialects import known

_PATTERNS = {*(pattern for each in known() for pattern in each.limit_headers), "x-ratelimit-{}", "ratelimit-{}"}
_REMAINING = {pattern.format("remaining"): pattern for pattern in _PATTERNS}
_RETRY_AFTER = {"retry-after-ms": 1e-3, "x-ms-retry-after-ms": 1e-3, "retry-after": 1.0}
_RETRY_DELAY = re.compile(rb'"retryDelay"\s*:\s*"([\d.]+s)"')  # Google puts it in the body.
_DURATION = re.compile(r"(\d{1,9}(?:\.\d+)?)(ms|h|m|s)")
_UNITS = {"h": 3600.0, "m": 60.0, "s": 1.0, "ms": 1e-3}
_LARGEST = 1e15  # Above any real count, and any date in milliseconds.
_EPOCH = 1e9  # A number of seconds above this is a date.


class Budget(NamedTuple):
    """One limit, as it stood when the server took the request."""

    name: str
    remaining: float
    limit: float | None
    reset: float | None  # Seconds until it is whole again.

    @property
    def counts_tokens(self) -> bool:
        return "tokens" in self.name

    @property
    def kind(self) -> str:
        """What it counts, as a field of `quota.limit.Limit`."""
        if not self.counts_tokens:
            return "requests"
        return next((f"{side}_tokens" for side in ("input", "output") if side in self.name), "tokens")

    @property
    def refills(self) -> bool | None:
        """Whether it is a bucket that refills evenly in a minute, or None if this reading does not tell.

        Such a bucket is whole again in the same share of a minute as is missing of it. A window takes longer.
        """
        if not self.limit or self.reset is None:
            return None
        late = self.reset - 60 * (1 - self.remaining / self.limit)
        if late > 5:
            return False
        return True if abs(late) <= 2 and self.reset < 30 else None


class Hints(NamedTuple):
    retry_after: float | None = None
    budgets: tuple[Budget, ...] = ()


def hints_of(head: Head, body: bytes, now: float) -> Hints:
    """`now` is the time of day. The server's own `Date` is used in its place if the two clocks are far apart."""
    headers = {name.lower(): value.strip() for name, value in head.headers}
    waits = [(headers[name], unit) for name, unit in _RETRY_AFTER.items() if name in headers]
    if head.status >= 400 and (delay := _RETRY_DELAY.search(body)):
        waits.append((delay[1].decode(), 1.0))
    budgets = []
    for name in headers.keys() & _REMAINING.keys():
        pattern = _REMAINING[name]
        if (remaining := _number(headers[name])) is not None:
            limit = _number(headers.get(pattern.format("limit"), "").partition(",")[0])
            reset = _seconds(headers.get(pattern.format("reset"), ""), 1.0, headers, now)
            budgets.append(Budget(name, remaining, limit, reset))
    terms = dict(re.findall(r"\b(r|t|remaining|reset|limit)=(\d+)", headers.get("ratelimit", "")))  # The IETF's drafts.
    if (left := _number(terms.get("r") or terms.get("remaining", ""))) is not None:
        reset = _number(terms.get("t") or terms.get("reset", ""))
        budgets.append(Budget("ratelimit", left, _number(terms.get("limit", "")), reset))
    seconds = (_seconds(text, unit, headers, now) for text, unit in waits)
    return Hints(next((each for each in seconds if each is not None), None), tuple(budgets))


def _number(text: str) -> float | None:
    """Azure says -1 for a limit that it does not have."""
    with contextlib.suppress(ValueError):
        if 0 <= (number := float(text)) < _LARGEST:
            return number
    return None


def _seconds(text: str, unit: float, headers: dict[str, str], now: float) -> float | None:
    """How far off a moment is, which may be given as a number, a duration such as `6m0s`, or a date."""
    if (number := _number(text)) is not None and number * unit < _EPOCH:
        return number * unit
    if text and not _DURATION.sub("", text):
        return sum(float(count) * _UNITS[name] for count, name in _DURATION.findall(text))
    moment = _date(text) if number is None else number / 1000 if number > 1000 * _EPOCH else number
    if moment is None:
        return None
    theirs = _date(headers.get("date", ""))
    return max(0.0, moment - (theirs if theirs is not None and abs(theirs - now) > 2 else now))


def _date(text: str) -> float | None:
    if not text:
        return None
    from datetime import datetime
    from email.utils import parsedate_to_datetime

    for parse in datetime.fromisoformat, parsedate_to_datetime:
        with contextlib.suppress(ValueError, OverflowError):
            return parse(text).timestamp()
    return None
