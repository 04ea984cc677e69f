"""A limit on how much of some work a gateway does at once, which no one team can use up."""

from __future__ import annotations

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

_TEAMS_PART = 0.75


class Places:
    def __init__(self, count: int) -> None:
        self._all = asyncio.Semaphore(count)
        self._by_team = defaultdict(lambda: asyncio.Semaphore(int(count * _TEAMS_PART)), {"": asyncio.Semaphore(count)})

    @asynccontextmanager
    async def taken_by(self, team: str) -> AsyncIterator[None]:
        """Wait for a place, and hold it while the block lasts. An operator, who has no team, may take them all."""
        async with self._by_team[team], self._all:
            yield
