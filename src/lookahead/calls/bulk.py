"""Keeps large early results from taking a gateway's memory, CPU and store from needed calls.

A guess whose result turns out to be large is read no further until it gets one of a few lanes, which it keeps until the
result is saved. Its server meanwhile waits, as for any slow client. A guess that the script reaches goes on at once.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Hashable

LARGE = 256 << 10
LARGE_STREAM = 2 << 20  # A stream of tokens is wordy and slow, and would hold a lane for long.
_LANES = 2
_MOST_WAITING = 128  # Each holds up to a part in memory.


class Bulk:
    def __init__(self) -> None:
        self._reading: set[Hashable] = set()
        self._waiting: dict[Hashable, tuple[int, Callable[[], bool], asyncio.Future[None]]] = {}

    def __contains__(self, guess: Hashable) -> bool:
        return guess in self._reading

    def lane(self, guess: Hashable, place: int, has_room: Callable[[], bool]) -> asyncio.Future[None] | None:
        """Done once the guess may be read on, lowest `place` first. None if too many wait already."""
        if len(self._waiting) >= _MOST_WAITING:
            return None
        self._waiting[guess] = place, has_room, (turn := asyncio.get_running_loop().create_future())
        self.stir()
        return turn

    def release(self, guess: Hashable) -> None:
        """Its result is saved, needed or unwanted."""
        if guess in self._reading or guess in self._waiting:
            self._wake(guess)
            self._reading.discard(guess)
            self.stir()

    def stir(self) -> None:
        """Call this when a run may have room for more results."""
        while len(self._reading) < _LANES and self._waiting:
            ready = {place: guess for guess, (place, has_room, _) in self._waiting.items() if has_room()}
            if not ready:
                return
            self._reading.add(guess := ready[min(ready)])
            self._wake(guess)

    def _wake(self, guess: Hashable) -> None:
        if (waiting := self._waiting.pop(guess, None)) and not waiting[2].done():
            waiting[2].set_result(None)
