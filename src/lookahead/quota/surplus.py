"""Which guesses a provider has taken that plain Python would not have sent by now.

Only those can be why it refuses a call that goes alone. A guess is surplus until its script has used it, and then for
as long as that script is ahead of a plain run. None counts once the provider has forgotten it.
"""

from __future__ import annotations

import math
from collections import OrderedDict
from dataclasses import dataclass


def is_same_key(one: int, other: int) -> bool:
    """Tell whether two keys may count against one limit. 0 is a key that is not known."""
    return one == other or not (one and other)


@dataclass(slots=True)
class _Trace:
    """One run's guesses under one key."""

    taken_at: float = -math.inf  # When the last of them ended.
    unused: int = 0
    due_at: float = -math.inf  # By when a plain run would have sent those that were used.


class Surplus:
    def __init__(self) -> None:
        self._traces: OrderedDict[tuple[str, int], _Trace] = OrderedDict()  # By run and key, the oldest first.

    def taken(self, run: str, key: int, now: float) -> None:
        """Note that the provider has worked on a guess, or is doing so as the script reaches it."""
        trace = self._traces.setdefault((run, key), _Trace())
        self._traces.move_to_end((run, key))
        trace.taken_at, trace.unused = now, trace.unused + 1

    def recall(self, run: str, key: int, at: float) -> None:
        """As `taken`, for a guess that may be older than others."""
        self.taken(run, key, max(at, self._traces.get((run, key), _Trace()).taken_at))
        self._traces = OrderedDict(sorted(self._traces.items(), key=lambda item: item[1].taken_at))

    def used(self, run: str, key: int, due_at: float) -> None:
        if trace := self._traces.get((run, key)):
            trace.unused, trace.due_at = max(0, trace.unused - 1), due_at

    def forget(self, before: float) -> None:
        while self._traces and next(iter(self._traces.values())).taken_at <= before:
            self._traces.popitem(last=False)

    def keys(self, now: float) -> set[int]:
        return {key for (_, key), trace in self._traces.items() if trace.unused or trace.due_at > now}

    def bears_on(self, run: str, key: int, now: float, pause: float) -> bool:
        """Tell whether a run's call under this key may owe a refusal, and the `pause` that it names, to guesses.

        The run's own guesses count under any key, since one limit may cover several models. But a pause that outlasts
        the run's lead would have met a plain run too.
        """
        return any(
            trace.unused or trace.due_at > now + pause * (its_run == run)
            for (its_run, its_key), trace in self._traces.items()
            if its_run == run or is_same_key(its_key, key)
        )
