"""Tells from latencies alone that a server queues its requests, and how many it works on at once. It does no I/O.

Healthy model calls differ tenfold, so one slow call says nothing. But in a queue, no call with many ahead of it can
be quick. The evidence is an unbroken row of such calls, all far slower than any that went with the server to itself.
"""

from __future__ import annotations

import statistics
from collections import deque
from typing import NamedTuple

_ALONE = 1  # With this many guesses ahead of it, a call still shows the server's own pace.
_SLOW_FACTOR, _SLOW_SECONDS = 3.0, 0.1
_ROW, _HARMED = 6, 3  # A row of this many calls of which one was harmed, or with this many harmed, is enough.


class Answer(NamedTuple):
    seconds: float
    ahead: int  # Guesses that the server may have had when it was sent.
    harmed: bool  # The script waited for it, and if it was in a queue, then behind guesses that did not lead to it.


class Queueing:
    """For one tool's calls to one host."""

    def __init__(self) -> None:
        self.width: int | None = None  # Calls that the server works on at once, if it has been seen to queue.
        self._alone: deque[float] = deque(maxlen=16)
        self._overtaken: deque[int] = deque(maxlen=64)  # How many were ahead of each recent quick call.
        self._row: deque[Answer] = deque(maxlen=64)

    def answered(self, answer: Answer) -> None:
        pace = max(self._alone, default=None)
        slow = pace is not None and answer.seconds > _SLOW_FACTOR * pace + _SLOW_SECONDS
        if answer.ahead <= _ALONE or (slow and answer.ahead < (self.width or 0)):
            self._alone.append(answer.seconds)
            if slow:  # So calls have become longer, whatever is ahead of them.
                self.forget()
        elif not slow:
            self._overtaken.append(answer.ahead)
            self._row = deque((each for each in self._row if each.ahead > answer.ahead), self._row.maxlen)
        elif pace and answer.ahead > max(self._overtaken, default=0):
            self._row.append(answer)
            harmed = sum(each.harmed for each in self._row)
            if harmed >= _HARMED or (harmed and len(self._row) >= _ROW):
                width = statistics.median((each.ahead + 1) * pace / each.seconds for each in self._row)
                self.width = min(self.width or answer.ahead, max(1, round(width)))

    def forget(self) -> None:
        self.width = None
        self._row.clear()
