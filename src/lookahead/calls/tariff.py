"""What a run's model calls cost in tokens, going by their requests and by the answers so far.

A request tells only the most that its answer may cost, which for a model that reasons is a hundred times a usual
answer. So a call counts for the average of the answers to calls like it, with one answer of that greatest length
counted in. The first call of a kind counts in full, and the tenth for little more than what was measured.
"""

from __future__ import annotations

from collections import Counter
from typing import NamedTuple

from lookahead.dialects import dialect_of
from lookahead.dialects.size import Size

_Kind = tuple[str, str, bool, int]


class Order(NamedTuple):
    """What one line of the script asks of a model."""

    line: str
    size: Size
    has_unseen_input: bool = False  # Its prompt is larger than `size` shows, by an unknown amount.
    is_sure: bool = True  # Otherwise only its fields suggest a model, as they would in a record of results.

    @property
    def kind(self) -> _Kind:
        """Answers of one kind are taken to be alike. A limit that is worked out for each call differs a little."""
        return self.line, self.size.model, self.size.may_reason, self.size.longest_answer.bit_length()


def weight_of(size: Size, order: Order | None, url: str) -> tuple[int, int, bool, int]:
    """Return the first fields of a request's `quota.estimates.Weight`. It has an `order` if it asks a model."""
    output = size._replace(may_reason=False).longest_answer
    least = 0 if (dialect := dialect_of(url)) and dialect.counts_usage else size.least
    return size.most - output, output, bool(order) and not size.most_output, least


class Tariff:
    def __init__(self) -> None:
        self._estimated = self._stated = 0  # Over the calls whose usage was stated.
        self._answers: Counter[_Kind] = Counter()
        self._written: Counter[_Kind] = Counter()  # The tokens in those answers.

    def answered(self, order: Order, stated: int, written: int = 0) -> None:
        """Learn from a whole answer. `stated` is its usage, or 0 if its server gave none. Then `written` counts."""
        if stated:
            self._estimated += order.size.likely
            self._stated += stated
        elif order.size.may_reason:  # Nothing shows for how long it has reasoned.
            return
        self._answers[order.kind] += 1
        self._written[order.kind] += max(0, stated - order.size.prompt) if stated else written

    def knows(self, order: Order) -> bool:
        """Tell whether a call like this one has been answered."""
        return order.kind in self._answers

    def corrected(self, estimate: int) -> int:
        """Correct an estimate by what this run's servers have stated for its other calls."""
        return estimate * self._stated // self._estimated if self._estimated else estimate

    def likely(self, order: Order) -> int:
        """Return the likeliest bill for a call whose usage is not known."""
        return self._bill(order.size, self._written[order.kind] // max(1, self._answers[order.kind]))

    def unstated(self, order: Order, written: int, is_whole: bool, is_pending: bool) -> int:
        """Return the bill for a call whose usage was not stated, and of whose answer so many tokens were seen."""
        size = order.size
        if is_pending:  # Its model works on in the background.
            return size.prompt + size.longest_answer
        seen = size.prompt + (min(written, size.longest_answer) if size.most_output else written)
        if is_whole and not (written or order.is_sure):
            return 0
        return seen if is_whole and written and not size.may_reason else max(seen, self.likely(order))

    def may_cost(self, order: Order) -> int:
        """Return what a call counts for under the limits on waste, until its usage is known."""
        kind = order.kind
        return self._bill(order.size, (self._written[kind] + order.size.longest_answer) // (self._answers[kind] + 1))

    def _bill(self, size: Size, output: int) -> int:
        usual = self.corrected(size.likely)
        return max(usual, size.prompt + output) if size.prompt + output > size.likely else usual
