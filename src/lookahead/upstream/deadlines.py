"""A script's timeouts, as its gateway keeps them: only the server's silence counts, and never the gateway's absence.

A gateway that was paused has the answer waiting in its socket. One that was cut off gets it when the server next sends
it again. So before a timeout is declared, the gateway has to show that it is in touch, and to read what has arrived.
Word from the store shows that, and so does word from a runner: a store that stalls delays nothing on a request's way.
"""

from __future__ import annotations

import asyncio
import math
import time
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

_GAP_SECONDS = 1.5  # Three beats. With no word for longer, the gateway may have been away.
_LONGEST_BACKOFF = 120.0  # TCP waits about as long as an outage has lasted before it sends again, and at most this.
_FIRST_LOOK, _NEXT_LOOK, _MOST_LOOKS = 0.002, 0.05, 20
_LATE_SECONDS = 0.02


class Contact:
    """Whether a gateway has been in touch with the world, going by its beats and its runners'.

    One that makes no beats always has.
    """

    def __init__(self) -> None:
        self.hurry: Callable[[], None] | None = None  # Asks for a beat.
        self.call_runners: Callable[[], None] | None = None  # Asks for word from any of them.
        self.deposed_at = -math.inf  # When it last learnt that the others had given up on it.
        self._asked = self._answered = self._store_back = -math.inf  # By the store alone.
        self._vouched = self._heard = self._back = self._mended = -math.inf  # By anyone.
        self._gaps: deque[tuple[float, float]] = deque(maxlen=16)  # The end and length of each of the latest.

    def beaten(self, took: float) -> None:
        """The store has answered a beat that was begun so many seconds ago."""
        now = time.monotonic()
        if _GAP_SECONDS < now - self._answered < math.inf:
            self._store_back = now
        self._asked, self._answered = now - took, now
        self.heard(took)

    def heard(self, age: float = 0.0) -> None:
        """Another node has sent word, which shows that this one was in touch `age` seconds ago."""
        now = time.monotonic()
        if _GAP_SECONDS < (gap := now - self._heard) < math.inf:
            self._back, self._mended = now, max(self._mended, now + min(gap, _LONGEST_BACKOFF))
            self._gaps.append((now, gap))
        self._vouched, self._heard = max(self._vouched, now - age), now

    def was_away(self, since: float, seconds: float) -> bool:
        """Tell whether, at some time after `since`, nobody had been heard for over so many seconds."""
        is_away = seconds < time.monotonic() - self._heard < math.inf
        return is_away or any(end > since and length > seconds for end, length in self._gaps)

    @property
    def is_fresh(self) -> bool:
        return time.monotonic() - self._answered < _GAP_SECONDS

    @property
    def is_lost(self) -> bool:
        """Whether it makes beats, and they have stopped being answered."""
        return self.hurry is not None and not self.is_fresh

    @property
    def back_at(self) -> float:
        """When the last gap in its beats ended."""
        return self._store_back

    def excuse(self, silence: float, timeout: float) -> float:
        """For how much longer to wait for a server whose `silence` has reached the `timeout`."""
        if self.hurry is None:
            return 0.0
        now = time.monotonic()
        since = self._mended if now - silence < self._back else now - silence
        if now < (due := since + timeout):
            return due - now
        if self._vouched >= due:
            return 0.0
        self.hurry()
        if self.call_runners:
            self.call_runners()
        return _time_to_look(now - due)

    async def confirm(self) -> None:
        """Return once a beat that begins after this has been answered."""
        began = time.monotonic()
        while self.hurry and self._asked < began:
            self.hurry()
            await asyncio.sleep(_time_to_look(time.monotonic() - began))


def _time_to_look(waited: float) -> float:
    return min(1.0, max(0.01, waited / 4))


class Deadline:
    """Calls `expire` once a server has been silent for `seconds`. It begins with `restart`."""

    def __init__(self, contact: Contact, expire: Callable[[], None]) -> None:
        self._contact, self._loop = contact, asyncio.get_running_loop()
        self._expire: Callable[[], None] | None = expire
        self._timer: asyncio.TimerHandle | None = None
        self._seconds = self._since = self._due = 0.0
        self._looks = 0

    def restart(self, seconds: float | None) -> None:
        """With None, it waits for another restart."""
        if self._timer:
            self._timer.cancel()
        self._timer = None
        if seconds is not None and self._expire:
            self._seconds = seconds
            self.heard()
            self._wait(seconds)

    def heard(self) -> None:
        """As `restart` with the same time, but cheap enough for each piece of a stream."""
        self._since, self._looks = self._loop.time(), 0

    def look_again(self) -> None:
        """After it has expired: it does so again unless something is heard in a moment."""
        self._wait(_NEXT_LOOK)

    def close(self) -> None:
        self.restart(None)
        self._expire = None

    def _wait(self, seconds: float) -> None:
        self._due, self._timer = self._loop.time() + seconds, self._loop.call_later(seconds, self._check)

    def _check(self) -> None:
        now = self._loop.time()
        left = self._since + self._seconds - now
        if left > _FIRST_LOOK or (left := self._contact.excuse(now - self._since, self._seconds)):
            self._wait(left)
        elif not self._looks or (now - self._due > _LATE_SECONDS and self._looks < _MOST_LOOKS):
            self._looks += 1  # Timers run before sockets are read, so the loop gets a turn first.
            self._wait(_FIRST_LOOK if now - self._due <= _LATE_SECONDS else _NEXT_LOOK)
        elif self._expire:
            self._timer = None
            self._expire()


@asynccontextmanager
async def timeout(contact: Contact, seconds: float | None) -> AsyncIterator[None]:
    """As `asyncio.timeout`."""
    async with asyncio.timeout(None) as limit:
        deadline = Deadline(contact, lambda: limit.reschedule(0))
        deadline.restart(seconds)
        try:
            yield
        finally:
            deadline.close()


class Watchdog:
    """Keeps a script's read timeout for a call whose connection waits longer, so that the call can then be drained."""

    def __init__(
        self, contact: Contact, timeout: float, may_time_out: Callable[[], bool], expire: Callable[[], None]
    ) -> None:
        self._timeout, self._began = timeout, time.time()
        self._deadline = Deadline(contact, lambda: self._time_out(may_time_out, expire))
        self.restart()

    def restart(self) -> None:
        # A part comes a little after its data, which is batched. This also lets an equal connect timeout come first.
        slack = 0.02 + min(0.5, 0.05 * (time.time() - self._began + self._timeout))
        self._deadline.restart(self._timeout + slack)

    def suspend(self) -> None:
        """Count no time until the next `restart`."""
        self._deadline.restart(None)

    def close(self) -> None:
        self._deadline.close()

    def _time_out(self, may_time_out: Callable[[], bool], expire: Callable[[], None]) -> None:
        if may_time_out():
            self.close()
            expire()
        else:
            self._deadline.look_again()
