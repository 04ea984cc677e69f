"""A priority queue whose items can be re-ranked and withdrawn."""

from __future__ import annotations

import heapq
from collections.abc import Hashable, Iterator
from itertools import count
from typing import Generic, TypeVar

T = TypeVar("T", bound=Hashable)


class Ranking(Generic[T]):
    """Guesses that wait: the best odds first, then the lowest `age`, then the lowest `number` or first to come."""

    def __init__(self) -> None:
        self._places: dict[T, tuple[float, float, int, int, T]] = {}
        self._heap: list[tuple[float, float, int, int, T]] = []  # Also holds stale places, until they reach the top.
        self._order = count()

    def __len__(self) -> int:
        return len(self._places)

    def __contains__(self, item: T) -> bool:
        return item in self._places

    def __iter__(self) -> Iterator[T]:
        return iter(self._places)

    def put(self, item: T, odds: float, age: float = 0, number: int | None = None) -> None:
        old = self._places.get(item)
        order = number if number is not None else old[2] if old else next(self._order)
        self._places[item] = place = (-odds, age, order, next(self._order), item)
        if len(self._heap) > 2 * len(self._places) + 64:
            self._heap = sorted(self._places.values())
        else:
            heapq.heappush(self._heap, place)

    def discard(self, item: T) -> None:
        self._places.pop(item, None)
        if not self._places:
            self._heap.clear()

    def best(self) -> T:
        while self._places.get(self._heap[0][-1]) is not self._heap[0]:
            heapq.heappop(self._heap)
        return self._heap[0][-1]

    def best_odds(self) -> float:
        return -self._places[self.best()][0]
