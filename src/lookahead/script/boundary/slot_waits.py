"""Keeps a call's wait for a slot, a rate or a provider's pause off the timers that may be timing that call.

A timer covers the calls of the strand that set it, and of those of its offspring that it may be waiting for. It is owed
the most that any chain of those, one after another, has waited. To stop it while any call waits would never end a
script that keeps more calls going than it has slots, for a set time.

One of the calls may itself be stuck at its server, with the very slot that the others want. So a
timer goes off all the same once a call that it covers has been at its server for as long as plain Python would allow.

A timer also leaves out the runtime's own lateness: a request's way to its gateway, and the answer's way back.
"""

from __future__ import annotations

from _heapq import heappop, heappush
from itertools import count
from math import inf
from time import monotonic

from lookahead.core.messages import LEAST_DELAY, SERVED

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Container
    from typing import Any

    from lookahead.script.threads.strands import Strand
    from lookahead.transport import Handover

_MOST_ENDED = 1024  # Calls that are remembered for one strand. All strands are swept after so many more.
_SHORTEST_MOVE = 0.25  # Seconds. A gateway always hears of a call a little late.
_MEMORY = 600.0  # Seconds for which a strand with no call under way is remembered.


class Times:
    """When one call was needed, left for its server, and ended."""

    __slots__ = "answered asked born closed ended handover heard held key left made maker_began makers needed".split()

    def __init__(self, key: str, strand: Strand) -> None:
        """Only the gateway knows when a call with a `key` has left. For any other, the script sets the times."""
        self.key, self.needed, self.ended = key, monotonic(), inf
        self.asked = self.needed  # By the script. A gateway that has since taken the run over heard of it later.
        self.left = self.needed if key else inf
        self.closed = inf  # When the script had its end, or hung up. The gateway's times may come later.
        self.makers, self.made, self.maker_began = (*strand.lineage, strand.name), strand.made, strand.began
        self.born = strand.born
        self.handover: Handover | None = None  # Only a request has one.
        self.heard = self.answered = inf  # When the gateway had the request, and its server's whole answer.
        self.held: dict[int, float] = {}  # By strand: for how long this has held its timers that have gone off.

    @property
    def is_effect(self) -> bool:
        return self.key.startswith("effect.")

    def waited(self) -> float:
        return min(self.left, self.ended, monotonic()) - self.needed


class SlotWaits:
    def __init__(self, open_keys: Container[str]) -> None:
        self._open_keys, self._count = open_keys, count(1)
        self._by_strand: dict[int, list[Times]] = {}
        self.by_key: dict[str, Times] = {}  # The open calls, and the latest of the others.
        self.last_began = -inf

    def begin(self, strand: Strand, key: str = "") -> Times:
        if not next(self._count) % _MOST_ENDED:
            self._sweep()
        times = Times(key, strand)
        self.last_began = times.needed
        if key:
            self.by_key[key] = times
        for name in {0, strand.name, *strand.lineage}:
            self._by_strand.setdefault(name, []).append(times)
        return times

    def close(self, key: str) -> None:
        if times := self.by_key.get(key):
            times.closed = min(times.closed, monotonic())

    def covered(self, name: int, since: float) -> list[Times]:
        """Return the calls of this strand and its offspring that may have been under way since that time."""
        calls, now = self._by_strand.get(name, []).copy(), monotonic()
        for call in calls:
            if call.ended == inf and call.key and call.key not in self._open_keys:
                call.ended = now
        return [call for call in calls if call.ended >= since or (call.handover and call.handover.had >= since)]

    def _sweep(self) -> None:
        for key in list(self.by_key)[:-_MOST_ENDED]:
            if key not in self._open_keys:
                self.by_key.pop(key, None)
        for name, calls in self._by_strand.copy().items():
            if not self.covered(name, monotonic() - _MEMORY):
                self._by_strand.pop(name, None)
            elif (old := len(calls) - _MOST_ENDED) > 0:
                calls[:old] = [call for call in calls[:old] if call.ended == inf]


def timed_by(calls: list[Times], setter: Strand, since: float, awaited: list[Strand]) -> list[Times]:
    """Pick the setter's own calls, those of strands begun inside its timer, and those of the strands that it awaits."""
    names = {strand.name for strand in awaited}
    threads = {id(strand.made) for strand in awaited}  # One that takes work from a queue has a new name for each item.
    return [
        call
        for call in calls
        if call.makers[-1] == setter.name
        or (call.maker_began >= since and call.makers[-2:-1] == (setter.name,))
        or id(call.made) in threads
        or not names.isdisjoint(call.makers)
    ]


def ahead_in_pool(calls: list[Times], own: list[Times], jobs: list[Any]) -> list[Times]:
    """Return the calls that may have kept a pool's threads from these `jobs`, together with the jobs' `own`."""
    states = {getattr(job, "_state", "") for job in jobs if hasattr(job, "running")}
    if "PENDING" in states:
        return calls
    firsts = {call.makers: call.needed for call in reversed(own)} if states else {}
    began = max(firsts.values(), default=-inf)
    return [*{*own, *(call for call in calls if call.left < began)}]


def learn(calls: list[Times], answer: list[bytes], strand: Strand) -> list[Times]:
    """Take in what `calls.delays` says of those calls that it has held back. Return the others that it names."""
    by_key, now, others = {call.key.encode(): call for call in calls}, monotonic(), []
    for call in calls:
        call.left = min(call.left, now) if call.key else call.left  # Another gateway may have sent it since.
    for key, *ages in map(bytes.split, answer):
        if key.startswith(SERVED):
            if served := by_key.get(key.removeprefix(SERVED)):
                served.heard, served.answered = (now - float(age) for age in ages)
            continue
        if key not in by_key:
            others.append(by_key.setdefault(key, Times(key.decode(), strand)))
        call = by_key[key]
        call.needed, call.left, call.ended = (now - float(age) for age in ages)
        call.ended = min(call.ended, call.closed)
    return others


def from_when_asked(call: Times) -> Times:
    """Return the same call, with the time before its present gateway had heard of it as part of its wait there."""
    if call.needed <= call.asked + _SHORTEST_MOVE:
        return call
    from copy import copy

    (whole := copy(call)).needed = call.asked
    return whole


def with_lateness(call: Times, since: float = -inf) -> Times:
    """Return the same call, with its ways to the gateway and back as part of its wait. Before `since`, none counts."""
    if not call.handover or call.heard == inf:
        return call
    from copy import copy

    late = copy(call)
    late.needed = min(call.needed, max(call.handover.asked, min(since, call.heard)))
    late.left = max(call.left, call.heard) + call.handover.waited(max(call.answered, call.heard, since), monotonic())
    late.ended = max(call.ended, call.handover.had)
    return late


def lag(calls: list[Times], setter: Strand) -> float:
    """Return how much of these calls' waits the setter's earlier timers have left out already."""
    return max((min(call.held.get(setter.name, 0.0), call.waited()) for call in calls), default=0.0)


def note_hold(calls: list[Times], setter: Strand, seconds: float) -> None:
    for call in calls:
        call.held[setter.name] = call.held.get(setter.name, 0.0) + seconds


def time_owed(seconds: float, since: float, calls: list[Times], awaited: list[Times], lag: float = 0.0) -> float:
    """Return for how much longer a timer of this length has to run, if it was set at the time `since`.

    Of the `calls` that it covers, it is known to be waiting for those that are `awaited`.
    """
    now = monotonic()
    timed = [call for call in awaited if call.ended == inf] or [call for call in calls if call.ended == inf]
    if any(now - call.left >= seconds + max(0.0, since - lag - call.needed) for call in timed):
        return 0.0
    waited = lost(calls, since)
    owed = since + seconds + waited - lag - now
    return max(min(owed, seconds), LEAST_DELAY) if waited and owed > 0 else 0.0


def lost(calls: list[Times], since: float) -> float:
    """Return the most that any chain of these calls has waited, of those that had not ended by that time."""
    return _longest_chain([call for call in calls if call.ended >= since], monotonic())


def _longest_chain(calls: list[Times], now: float) -> float:
    ends: list[tuple[float, float]] = []  # When each chain ends, and how long it has waited.
    before = longest = 0.0
    for call in sorted(calls, key=lambda call: call.needed):
        while ends and ends[0][0] <= call.needed + LEAST_DELAY:  # The gateway's times come a little late.
            before = max(before, heappop(ends)[1])
        if (waited := min(call.left, call.ended, now) - call.needed) > LEAST_DELAY:
            heappush(ends, (call.ended, before + waited))
            longest = max(longest, before + waited)
    return longest
