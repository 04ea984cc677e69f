"""The slots that a runner holds, by the link on which each was given. Any gateway may ask: see `core.orders`."""

from __future__ import annotations

import asyncio
import itertools

from lookahead.core import orders
from lookahead.core.nodes import LOST_SECONDS
from lookahead.core.orders import Counted

_GAP_SECONDS = 3.0  # A gateway says something every two seconds.


class Link:
    """One connection to a gateway. One with no name stays within the process, and is never away."""

    def __init__(self, name: str = "") -> None:
        self.name, self.is_open = name, True
        self.held: dict[int, tuple[str, str]] = {}  # The run and the quota of each try, by its number.
        self._now = asyncio.get_running_loop().time
        self._heard_at = self._now()
        self._back_at, self._gap = float("-inf"), 0.0  # When the last gap in its gateway's words ended, and its length.

    def note_word(self) -> None:
        """Call for each message from its gateway."""
        now = self._now()
        if now - self._heard_at > _GAP_SECONDS:
            self._back_at, self._gap = now, now - self._heard_at
        self._heard_at = now

    def was_away(self, seconds: float) -> bool:
        """Tell whether its gateway has been silent within the last so many seconds. The runner may have been paused."""
        return self._silence(seconds) > _GAP_SECONDS

    def may_be_lost(self, seconds: float) -> bool:
        """Tell whether its gateway may have given the runner up within the last so many seconds."""
        return not self.is_open or self._silence(seconds) > LOST_SECONDS

    def _silence(self, seconds: float) -> float:
        now = self._now()
        return max(now - self._heard_at, self._gap * (self._back_at >= now - seconds)) if self.name else 0.0

    def give_back(self, number: int, rest: float) -> None:
        """Note a try's end. Its server may work on for `rest` seconds, and its gateway may never hear of that."""
        _, quota = self.held.pop(number)
        if rest and self.name:
            self.held[number] = "", quota
            asyncio.get_running_loop().call_later(rest, self.held.pop, number)

    def close(self) -> None:
        self.is_open = False


class Holdings:
    def __init__(self, disk: str = "", boot: str = "") -> None:
        """`disk` and `boot` are as in `Hello`."""
        self._disk, self._boot = disk, boot
        self._links = {"": Link()}
        self._numbers = itertools.count()

    def open(self) -> Link:
        self._links = {name: link for name, link in self._links.items() if link.is_open or link.held}
        name = orders.link_name(self._disk, self._boot, next(self._numbers))
        self._links[name] = Link(name)
        return self._links[name]

    def link(self, name: str) -> Link:
        return self._links[name]

    def count(self, name: str) -> Counted:
        """Answer a `Recount`. Close that link first, so that no further try starts on it."""
        held = self._links[name].held if name in self._links else {}
        flying = {number: quota for number, (_, quota) in held.items()}
        return Counted(name, flying, has_died=orders.boot_of(name) != self._boot)

    def awaited_runs(self) -> set[str]:
        """Return the runs that have a try whose end some gateway is waiting for."""
        return {run for link in self._links.values() if link.is_open for run, _ in link.held.values() if run}
