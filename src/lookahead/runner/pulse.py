"""Speaks for a runner whose event loop is too far behind to beat, so that want of CPU is not taken for death.

It is a thread, and so freezes and dies with the runner. It has connections of its own, and only while it is needed.
"""

from __future__ import annotations

import asyncio
import math
import threading
import time
from contextlib import closing, suppress

from lookahead.core.nodes import BEAT_SECONDS, Behind
from lookahead.runner.roster import Roster

_LATE_SECONDS = 2 * BEAT_SECONDS  # Early, so that it has connected before the soonest verdict.
STUCK_SECONDS = 300.0  # A loop that computes for this long without a beat will never get out of it.


class Pulse:
    """Make it on the event loop's thread, and call `beaten` with each beat."""

    def __init__(self, roster: Roster, boot: str) -> None:
        self._roster, self._boot = roster, boot
        self._loops_clock = time.pthread_getcpuclockid(threading.get_ident())
        self._beaten = math.inf  # Until its first beat, a runner is starting and not behind.
        threading.Thread(target=self._watch, name="pulse", daemon=True).start()

    def beaten(self) -> None:
        self._beaten = time.monotonic()

    def _behind(self) -> bool:
        return _LATE_SECONDS < time.monotonic() - self._beaten < STUCK_SECONDS

    def _watch(self) -> None:
        while True:
            time.sleep(BEAT_SECONDS / 2)
            if self._behind():
                with suppress(OSError):  # Out of descriptors.
                    asyncio.run(self._tell_all())

    async def _tell_all(self) -> None:
        async with asyncio.TaskGroup() as group:
            telling = [group.create_task(self._tell(gateway)) for gateway in self._roster.gateways]
            while self._behind():
                await asyncio.sleep(BEAT_SECONDS)
            for task in telling:
                task.cancel()

    async def _tell(self, gateway: str) -> None:
        """Only for as long as the loop gets some CPU. One that hangs, as on a dead disk, is as good as dead."""
        used = time.clock_gettime(self._loops_clock)
        while True:
            with suppress(OSError):
                channel = await self._roster.connect(gateway)
                with closing(channel):
                    while not channel.closed.done():
                        if used < (used := time.clock_gettime(self._loops_clock)):
                            channel.send(Behind(self._boot))
                        await asyncio.sleep(BEAT_SECONDS)
            await asyncio.sleep(BEAT_SECONDS)
