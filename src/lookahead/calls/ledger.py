"""Where a gateway's slots are in use, written down beforehand, so that its loss locks no more than is in flight.

A *place* is a link to a runner, or `OWN` for calls that no runner knows of any more. The ledger in the store bounds the
slots of each quota at each place, and a call that would pass the bound first has it raised. The other gateways close
the ledger of one that they have given up on, and ask the runners what is still in flight. They free the rest.
"""

from __future__ import annotations

import asyncio
import contextlib
import itertools
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Hashable, Iterable, Mapping
from typing import TYPE_CHECKING, NamedTuple

from lookahead.calls.couriers import Couriers

if TYPE_CHECKING:  # A local run loads this module too, and may have no psycopg.
    from lookahead.store.members import Member

Entry = tuple[str, str]  # A quota and a place.

OWN = ""
_GAP_SECONDS = 0.02  # Between two writes.
_TRIM_SECONDS = 5.0  # A bound comes down once it has not been reached for so long.


class Ledger:
    """This gateway's own."""

    def __init__(self) -> None:
        self._used: Counter[Entry] = Counter()  # With the calls that wait.
        self._peaks: Counter[Entry] = Counter()
        self._bounds: dict[Entry, int] = {}  # The store has at least these.
        self._scripts: Counter[str] = Counter()  # By place. Each has room for one call, so that it seldom waits.
        self._busier: set[Entry] = set()  # Those whose bounds may have to rise,
        self._joined: set[str] = set()  # and the places where all may.
        self._waiting: dict[Hashable, Callable[[], None]] = {}
        self._stirred = asyncio.Event()

    def count_script(self, place: str, change: int) -> None:
        self._scripts[place] += change
        if change > 0:
            self._joined.add(place)
            self._stirred.set()

    def take(self, call: Hashable, entry: Entry, start: Callable[[], None]) -> None:
        """Count a call that has its slot, and `start` it as soon as the store's ledger covers it."""
        self._used[entry] += 1
        self._peaks[entry] = max(self._peaks[entry], self._used[entry])
        self._busier.add(entry)
        if self._used[entry] <= self._bounds.get(entry, 0):
            start()
        else:
            self._waiting[call] = start
            self._stirred.set()

    def give_back(self, call: Hashable, entry: Entry, rest: float = 0.0) -> None:
        """Stop counting a call. Its server may work on for `rest` seconds, of which no runner would know."""
        self._waiting.pop(call, None)
        self._used[entry] -= 1
        if rest:
            self.take(unseen := object(), own := (entry[0], OWN), lambda: None)
            asyncio.get_running_loop().call_later(rest, self.give_back, unseen, own)

    async def keep(
        self, quotas: Callable[[], Iterable[str]], write: Callable[[Mapping[Entry, int]], Awaitable[bool]]
    ) -> None:
        """Keep the store's copy up to date. `write` says whether the store took it, which a closed ledger does not."""
        loop = asyncio.get_running_loop()
        trim_at, written = 0.0, None
        while True:
            self._stirred.clear()
            busier, covered = self._busier.union(itertools.product(quotas(), self._joined)), list(self._waiting)
            self._busier, self._joined = set(), set()
            if loop.time() < trim_at:
                wanted = self._wanted(busier)
                bounds = self._bounds | {it: most for it, most in wanted.items() if most > self._bounds.get(it, 0)}
            else:
                trim_at = loop.time() + _TRIM_SECONDS
                bounds = self._wanted([*itertools.product(quotas(), self._scripts), *self._peaks])
                self._used, self._peaks, self._scripts = +self._used, +self._used, +self._scripts
                self._bounds = {it: min(most, bounds[it]) for it, most in self._bounds.items() if it in bounds}
            if bounds == written or await write(bounds):
                self._bounds = written = bounds
                for call in covered:
                    if start := self._waiting.pop(call, None):
                        loop.call_soon(start)
            else:
                self._busier |= busier
                self._stirred.set()
            await asyncio.sleep(_GAP_SECONDS)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout_at(trim_at):
                    await self._stirred.wait()

    def _wanted(self, entries: Iterable[Entry]) -> dict[Entry, int]:
        bounds = ((entry, max(self._scripts[entry[1]], self._peaks[entry] * 5 // 4)) for entry in entries)
        return {entry: most for entry, most in bounds if most > 0}


class Account(NamedTuple):
    """The most slots of one quota that a lost gateway's calls may hold."""

    own: int = 0  # Calls that were hung up on, and that their servers may be working on.
    unheard: int = 0  # Those at runners that have not answered, or have died. A relay may still have them.
    heard: int = 0  # Those that runners say are still in flight.


class Audit:
    """The ledgers of the gateways that have been given up on."""

    def __init__(self, couriers: Couriers, close: Callable[[Member], Awaitable[Mapping[Entry, int] | None]]) -> None:
        """`close` fences a gateway's ledger until its next beat, and returns it, or None if it has kept none."""
        self._couriers, self._close = couriers, close
        self._ledgers: dict[tuple[str, int], Mapping[Entry, int] | None] = {}  # By boot and term.

    async def accounts(self, lost: Iterable[Member], longest_call: float) -> dict[str, Mapping[str, Account]]:
        """Return an account of each quota for each of these that has a ledger. Each call asks the runners again."""
        before, self._ledgers = self._ledgers, {}
        for member in lost:
            name = member.boot, member.term
            self._ledgers[name] = before.pop(name) if name in before else await self._close(member)
        for ledger in before.values():
            for _, place in ledger or ():
                self._couriers.forget(place)
        kept = ((boot, ledger) for (boot, _), ledger in self._ledgers.items() if ledger is not None)
        return {boot: self._add_up(ledger, longest_call) for boot, ledger in kept}

    def _add_up(self, ledger: Mapping[Entry, int], longest_call: float) -> dict[str, Account]:
        sums: defaultdict[str, Counter[str]] = defaultdict(Counter)
        for (quota, place), bound in ledger.items():
            if place == OWN:
                sums[quota]["own"] += bound
                continue
            counted, age = self._couriers.recount(place) or (None, 0.0)
            if counted is None or counted.has_died or (counted.flying and age > longest_call):
                sums[quota]["unheard"] += bound
            else:
                sums[quota]["heard"] += sum(each == quota for each in counted.flying.values())
        return {quota: Account(**counts) for quota, counts in sums.items()}
