"""How much of one limit by the minute is in use, by both of the ways in which providers count.

By the *window*, an amount counts for a minute from when its request left. Whatever keeps to that also keeps to any
fixed window or bucket of the same size, so it is the count for a provider of which nothing is known.

By the *bucket*, an amount becomes a debt, which is paid off all the time at a sixtieth of the limit each second.
An amount is first held whole, until the provider must have counted it and its true size is known. If an estimate were
paid off and then corrected, the correction would come out of other calls' debts.
"""

from __future__ import annotations

import math
from collections import deque
from dataclasses import dataclass

MINUTE = 60.0
TRAVEL = 1.0  # The server counts a request up to so many seconds later than we do.
WINDOW = MINUTE + TRAVEL


@dataclass(slots=True, eq=False)
class Entry:
    """What one call counts for."""

    amount: int
    is_unused: bool  # It is a guess that no script has reached.
    was_guess: bool
    at: float = math.inf  # When its request left.
    is_held: bool = True
    is_expired: bool = False
    owed: int = 0  # The debt that it became, if its hold ended before it was settled.


class Meter:
    def __init__(self, hold_seconds: float) -> None:
        """An amount that is not settled sooner becomes a debt so long after its request has left."""
        self.size = 0  # Of the limit, or of this gateway's share of it.
        self.refills = False  # Whether the bucket is the count that matters.
        self.in_window = self.guessed = self.unused = 0  # Each is a part of the one before.
        self._hold_seconds = hold_seconds
        self._entries: deque[Entry] = deque()
        self._holding: deque[Entry] = deque()
        self._by_second: dict[int, int] = {}  # The window's amounts, the oldest first.
        self._held = 0
        self._debt = self._last_debt = 0.0  # Now, and when it last grew.
        self._paying = 0  # The share that pays the debt off. It exceeds `size` while a share that is in use shrinks.
        self._now = -math.inf

    def advance(self, now: float, size: int) -> None:
        while self._holding and (ends := self._holding[0].at + self._hold_seconds) <= now:
            self._pay_until(ends)
            entry = self._holding.popleft()
            entry.owed = min(entry.amount, max(1, self.size, size))  # No server lets more in on an estimate.
            self._end_hold(entry, entry.owed)
        self._pay_until(now)
        self.size, self._paying = size, max(size, min(self._paying, self.pinned))
        while self._entries and self._entries[0].at + WINDOW <= now:
            entry = self._entries.popleft()
            self._count(entry, -entry.amount)
            entry.is_expired = True
            if not self._entries or int(self._entries[0].at) != int(entry.at):
                del self._by_second[int(entry.at)]

    def add(self, amount: int, is_guess: bool) -> Entry:
        entry = Entry(amount, is_guess, is_guess)
        self._count(entry, amount)
        self._held += amount
        return entry

    def date(self, entry: Entry) -> None:
        """Note that a request has left, if it had not yet."""
        if entry.at == math.inf:
            entry.at = self._now
            self._entries.append(entry)
            self._holding.append(entry)
            self._by_second[int(entry.at)] = self._by_second.get(int(entry.at), 0) + entry.amount

    def settle(self, entry: Entry, amount: int) -> None:
        """Replace an estimate with what the provider has counted."""
        if not entry.is_held:
            self._owe(max(0, amount - entry.owed))
        self._end_hold(entry, amount)
        if not entry.is_expired:
            self._count(entry, amount - entry.amount)
        entry.amount = amount

    def use(self, entry: Entry) -> None:
        """Note that a script has reached a guess."""
        if entry.is_unused and not entry.is_expired:
            self.unused -= entry.amount
        entry.is_unused = False

    def _pay_until(self, now: float) -> None:
        if now > self._now:
            if self._debt:
                self._debt = max(0.0, self._debt - (now - self._now) * self._paying / MINUTE)
            self._now = now

    def _end_hold(self, entry: Entry, owed: int) -> None:
        if entry.is_held:
            entry.is_held = False
            self._held -= entry.amount
            self._owe(owed)

    def _owe(self, amount: int) -> None:
        if amount:
            self._debt = self._last_debt = self._debt + amount

    def _count(self, entry: Entry, change: int) -> None:
        self.in_window += change
        self.guessed += change * entry.was_guess
        self.unused += change * entry.is_unused
        if entry.at < math.inf:
            self._by_second[int(entry.at)] += change

    @property
    def used(self) -> int:
        return self._held + math.ceil(self._debt - 1e-6) if self.refills else self.in_window

    @property
    def pinned(self) -> int:
        """The share that a gateway cannot give up. A debt keeps the share that pays it off within a minute."""
        if not self.refills:
            return self.in_window
        return self._held + (math.ceil(self._last_debt) if self._debt else 0)

    def room_for(self, expected: float) -> float:
        """Return what must be free of the window, so that none waits if so much comes evenly in the next minute."""
        most, freed = 0.0, 0
        for second, amount in self._by_second.items():
            most = max(most, expected * min(1.0, (second + 1 + WINDOW - self._now) / WINDOW) - freed)
            freed += amount
        return max(most, expected - freed)

    def falls_at(self, level: float) -> float:
        """Return the earliest time at which `used` may be down to this level, if no call ends meanwhile."""
        if not self.refills:
            return self._entries[0].at + WINDOW if self._entries else math.inf
        hold_ends = self._holding[0].at + self._hold_seconds if self._held and self._holding else math.inf
        if not (self._debt and self._paying):
            return hold_ends
        excess = min(self._debt, self._held + self._debt - level)
        return min(hold_ends, self._now + max(0.001, excess * MINUTE / self._paying))
