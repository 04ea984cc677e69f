"""How many tokens to set aside for a call, and how many it is likely to use.

A call in flight counts for the most that its request allows, so no surprise can overdraw a limit. Its answer is usually
far shorter than `max_tokens`, and most of its prompt may be in the cache. So a forecast goes by the last answers of its
kind instead. journal/rates.md has what setting aside less would gain.
"""

from __future__ import annotations

from collections import OrderedDict, deque
from collections.abc import Hashable
from typing import NamedTuple

_ANSWERS = 64  # A call is judged by so many before it.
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


class _Means(NamedTuple):
    """Running averages over the latest answers of one kind."""

    answers: int = 0
    input_share: float = 0.0  # Of what the request showed.
    output: float = 0.0


class Estimates:
    def __init__(self) -> None:
        self._kinds: OrderedDict[Hashable, _Means] = OrderedDict()
        self._overruns: deque[int] = deque(maxlen=_ANSWERS)
        self.overrun: int | None = None  # The most by which an open call of any kind has lately passed its weight.

    def learn(self, weight: Weight, stated: Tokens) -> None:
        """Learn from a whole answer. `stated` is all 0 if its server gave no usage."""
        if weight.is_open:
            self._overruns.append(max(0, stated.output - weight.output))
            self.overrun = max(self._overruns)
        if weight.kind is None or not any(stated):
            return
        answers, share, output = self._kinds.pop(weight.kind, _Means())
        answers = min(answers + 1, _ANSWERS)
        share += (stated.input / max(1, weight.input) - share) / answers
        self._kinds[weight.kind] = _Means(answers, share, output + (stated.output - output) / answers)
        if len(self._kinds) > _MOST_KINDS:
            self._kinds.popitem(last=False)

    def set_aside(self, weight: Weight) -> Tokens:
        """Return the most that a call can use. With no limit on its answer, go by the longest of the latest."""
        return Tokens(weight.input, weight.output + (self.overrun or 0) * weight.is_open)

    def likely(self, weight: Weight) -> Tokens:
        """Return what a forecast should take a call like this for. An answer of an unknown kind is left out."""
        if (known := self._kinds.get(weight.kind)) is None:
            return Tokens(weight.input)
        return Tokens(round(weight.input * known.input_share), round(known.output))
