"""A run's guesses that have no try under way. They go on to their quotas as far as the run's limits on waste allow.

The likeliest go first, and of the sure ones the nearest. A guess holds its part of the allowance until the script
reaches it, so the first steps of far items could take it all, and leave none for the next steps of near ones. The
allowance is therefore a *window* on the program: calls whose arguments are not known yet have their positions in it
too, and a guess beyond its end waits. journal/program-order.md has the figures.
"""

from __future__ import annotations

import asyncio
from collections import defaultdict
from typing import Any

from lookahead.calls.history import History
from lookahead.calls.question import Question
from lookahead.calls.states import On
from lookahead.calls.waste import SURE, Waste
from lookahead.core.learning import Lesson
from lookahead.quota.ranking import Ranking

_Guess = Question[Any]

_MOST_PASSED_OVER = 32  # A smaller guess may fit where a larger one does not.
_STRETCH = 1.25  # The window over the allowance. Not every call in it is out at the same time.


class _Window:
    """The guesses of one quota that the script has not reached."""

    def __init__(self) -> None:
        self.waiting = Ranking[_Guess]()
        self.beyond = Ranking[_Guess]()  # Those that wait for the window to come to them, the nearest first.
        self.positions: dict[_Guess, float] = {}  # Also of those that have been launched.
        self.passed = 0.0  # The position of the last guess that the script has reached.

    def add(self, call: _Guess) -> None:
        self.beyond.discard(call)
        self.waiting.put(call, 1.0 if call.odds >= SURE else call.odds, self.positions.get(call, 0.0), call.number)

    def launch(self, waste: Waste) -> None:
        nearest = min((at for at in self.positions.values() if at >= self.passed), default=self.passed)
        while self.beyond and self._is_inside(self.beyond.best(), nearest, waste):
            self.add(self.beyond.best())
        passed_over: list[_Guess] = []
        while self.waiting and not waste.is_full() and len(passed_over) < _MOST_PASSED_OVER:
            self.waiting.discard(call := self.waiting.best())
            if not waste.allows(call.odds, call.order):
                passed_over.append(call)
            elif self._is_inside(call, nearest, waste):
                call.handle(On.CHOSEN)
            else:
                self.beyond.put(call, 1.0, self.positions[call], call.number)
        for call in passed_over:
            self.add(call)
        waste.has_kept_waiting |= bool(self.waiting or self.beyond)

    def _is_inside(self, call: _Guess, nearest: float, waste: Waste) -> bool:
        return self.positions.get(call, 0.0) <= nearest + _STRETCH * waste.width()


class Proposals:
    def __init__(self, max_waste: float | None, history: History, program: str) -> None:
        self._max_waste, self._history, self._program = max_waste, history, program
        self.wastes: dict[str | None, Waste] = {}  # By quota.
        self.muted = False
        self._pauses = 0  # Needed calls that have to be tried with no guess beside them.
        self._windows: defaultdict[str | None, _Window] = defaultdict(_Window)
        self._is_due = False

    def waste(self, quota: str | None) -> Waste:
        if quota not in self.wastes:
            known = self._history.known(self._program)
            self.wastes[quota] = Waste(self._max_waste, known.tokens, known.calls.get(quota or "", 0))
        return self.wastes[quota]

    def ended(self, is_well: bool, gain: float = 0.0) -> None:
        """Keep what the run has consumed, so that the next run of the same code may start as wide."""
        if not self._program:
            return
        tokens = max((waste.used.tokens for waste in self.wastes.values()), default=0)
        calls = {quota or "": waste.calls_reached for quota, waste in self.wastes.items()}
        lesson = Lesson(True, tokens, calls, gain=gain) if is_well else Lesson(has_ended=True)
        self._history.teach(self._program, lesson)

    def __contains__(self, call: _Guess) -> bool:
        window = self._windows[call.call.quota]
        return call in window.waiting or call in window.beyond

    def add(self, call: _Guess) -> None:
        self._windows[call.call.quota].add(call)
        self.launch_soon()

    def rank(self, call: _Guess) -> None:
        """Put a guess where it now belongs, after its odds or its position have changed."""
        if call in self:
            self.add(call)

    def place(self, call: _Guess, position: float) -> None:
        """Give a guess its position in the program. One with none counts as the nearest."""
        if position and call.needed_at is None:
            self._windows[call.call.quota].positions[call] = position
            self.rank(call)

    def reached(self, call: _Guess) -> None:
        """Note that the script has come to a call. If that was a guess, the window moves on and widens."""
        if call.needed_at is None:
            window = self._windows[call.call.quota]
            window.passed = window.positions.get(call, window.passed)
            self.waste(call.call.quota).hits += 1
        self.discard(call)

    def discard(self, call: _Guess) -> None:
        window = self._windows[call.call.quota]
        window.waiting.discard(call)
        window.beyond.discard(call)
        window.positions.pop(call, None)

    def pause(self, change: int) -> None:
        self._pauses += change
        self.launch_soon()

    def clear(self) -> None:
        self._windows.clear()

    def launch_soon(self) -> None:
        if not self._is_due and any(window.waiting or window.beyond for window in self._windows.values()):
            self._is_due = True
            asyncio.get_running_loop().call_soon(self.launch)

    def launch(self) -> None:
        self._is_due = False
        if self._pauses or self.muted:
            return
        for quota, window in list(self._windows.items()):
            if window.waiting or window.beyond:
                window.launch(self.waste(quota))
