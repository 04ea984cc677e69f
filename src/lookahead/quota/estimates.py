"""How many tokens to set aside for a call, going by what the provider has stated for calls like it.

A request shows only the most that it can count for. Its answer is usually far shorter than `max_tokens`, and most of
its prompt may be in the cache. So a call counts for what the last answers of its kind did, with a margin, and with one
call of the greatest size counted in. The first call of a kind counts in full.
"""

from __future__ import annotations

import math
from collections import OrderedDict, deque
from collections.abc import Hashable
from typing import NamedTuple

_ANSWERS = 64  # A call is judged by so many before it.
_SETTLED, _SURPRISE = 16, 3  # After so many answers, one that is this many times the largest starts a kind afresh.
_MOST_KINDS = 4096


class Weight(NamedTuple):
    """What a request shows of its tokens."""

    input: int = 0
    output: int = 0
    is_open: bool = False  # It does not limit the length of its answer, so `output` may be far too few.
    least: int = 0  # What a server that goes by the request counts in all, whatever usage it states.
    kind: Hashable = None  # Calls of one kind are taken to be alike. Nothing is learned of calls that have none.


class Tokens(NamedTuple):
    """What a provider counts against its limits."""

    input: int = 0
    output: int = 0


def amounts(weight: Weight, tokens: Tokens) -> dict[str, int]:
    """Return what a call with so many tokens counts for under each kind of limit by the minute."""
    total = max(weight.least, tokens.input + tokens.output)
    return {"requests": 1, "tokens": total, "input_tokens": tokens.input, "output_tokens": tokens.output}


class _Series:
    """One figure of the latest answers of a kind."""

    def __init__(self) -> None:
        self._values: deque[float] = deque(maxlen=_ANSWERS)
        self._count = 0
        self.mean = self._top = 0.0

    def note(self, value: float) -> None:
        if self._count >= _SETTLED and value > _SURPRISE * self._top:  # The earlier ones no longer tell anything.
            self._values.clear()
            self._count = 0
        self._values.append(value)
        self._count += 1
        self.mean, self._top = sum(self._values) / len(self._values), max(self._values)

    def bound(self, most: float, caution: float) -> float:
        """With a `caution` of 0 this tends to the mean, and with 1 to the largest."""
        usual = self.mean + caution * (self._top - self.mean)
        return usual + max(0.0, most - usual) / (self._count + 1)


class Estimates:
    def __init__(self) -> None:
        self._kinds: OrderedDict[Hashable, tuple[_Series, _Series]] = OrderedDict()  # Shares of `input`, and outputs.
        self._overruns: deque[int] = deque(maxlen=_ANSWERS)
        self.overrun: int | None = None  # The most by which an open call of any kind has lately passed its weight.

    def learn(self, weight: Weight, stated: Tokens) -> None:
        """Learn from a whole answer. `stated` is all 0 if its server gave no usage."""
        if weight.is_open:
            self._overruns.append(max(0, stated.output - weight.output))
            self.overrun = max(self._overruns)
        if weight.kind is None or not any(stated):
            return
        inputs, outputs = self._kinds[weight.kind] = self._kinds.get(weight.kind) or (_Series(), _Series())
        self._kinds.move_to_end(weight.kind)
        inputs.note(stated.input / max(1, weight.input))
        outputs.note(stated.output)
        if len(self._kinds) > _MOST_KINDS:
            self._kinds.popitem(last=False)

    def set_aside(self, weight: Weight, beside: int = 0) -> Tokens:
        """The errors of many calls cancel out, so one that goes `beside` many others needs less of a margin."""
        most_output = weight.output + (self.overrun or 0) * weight.is_open
        if (known := self._kinds.get(weight.kind)) is None:
            return Tokens(weight.input, most_output)
        (inputs, outputs), caution = known, min(1.0, 2 / math.sqrt(1 + beside))
        return Tokens(
            math.ceil(weight.input * inputs.bound(1.0, caution)), math.ceil(outputs.bound(most_output, caution))
        )

    def likely(self, weight: Weight) -> Tokens:
        """Return what a forecast should take a call like this for. An answer of an unknown kind is left out."""
        if (known := self._kinds.get(weight.kind)) is None:
            return Tokens(weight.input)
        return Tokens(round(weight.input * known[0].mean), round(known[1].mean))
