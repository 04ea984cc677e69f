"""Knocks at the port of each gateway whose beat is late, to tell one that is gone from one that is slow."""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Sequence

from lookahead.core.presence import Door
from lookahead.gateway.members.ownership import LATE_SECONDS
from lookahead.store.members import Member

_FIND_AGAIN_SECONDS = 0.25, 60.0  # At first, and at most. A gateway opens its port just after its first beat.


class Lookout:
    """While the store is stalled every beat is late, so those lost along with it are known by the time it is back."""

    def __init__(self) -> None:
        self._finding: dict[str, asyncio.Task[None]] = {}
        self._doors: dict[str, Door] = {}

    def look(self, others: Sequence[Member], silence: Callable[[Member], float]) -> None:
        """Call this every `presence.LOOK_SECONDS`."""
        live = {other.boot: other for other in others if other.state == "live" and other.report.address}
        for boot in self._finding.keys() - live.keys():
            self._forget(boot)
        for boot, other in live.items():
            if boot not in self._finding:
                self._finding[boot] = asyncio.create_task(self._find(other))
            elif (door := self._doors.get(boot)) and silence(other) >= LATE_SECONDS:
                door.knock()
            elif door:
                door.leave()

    def absent(self) -> set[str]:
        """Return the boots of the gateways that are gone, as `core.presence` means it."""
        return {boot for boot, door in self._doors.items() if door.is_absent}

    def close(self) -> None:
        for boot in list(self._finding):
            self._forget(boot)

    async def _find(self, other: Member) -> None:
        assert other.report.address
        pause, longest = _FIND_AGAIN_SECONDS
        while not (door := await Door.find(*other.report.address, other.report.process)):
            await asyncio.sleep(pause)
            pause = min(longest, 2 * pause)
        self._doors[other.boot] = door

    def _forget(self, boot: str) -> None:
        self._finding.pop(boot).cancel()
        if door := self._doors.pop(boot, None):
            door.leave()
