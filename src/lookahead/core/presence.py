"""Evidence that a silent node is gone, and not merely slow.

Silence alone has to be borne for long, since a process that is short of CPU is silent too. Its kernel is not: that
acknowledges packets and accepts connections however busy the machine is. So a node is *absent* if its kernel has
stopped doing that, or if it is on this machine and the table of processes shows it stopped.

The evidence is read from this machine's kernel, so a delay in the observer makes nobody look absent. It only hastens
a verdict. What makes a verdict safe is the fencing that follows it.
"""

from __future__ import annotations

import asyncio
import socket
import struct
from collections.abc import Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from lookahead.core.machine import Process

LOOK_SECONDS = 0.25
LOOKS = 4
"""So many looks in a row must find a node absent. Each is a new try, so a lost packet or two decide nothing."""
ABSENT_SECONDS = LOOKS * LOOK_SECONDS

_FIND_SECONDS = 3.0
_TCP_INFO = struct.Struct("2xB53xI8xI")  # Of Linux's struct tcp_info: tcpi_retransmits, _last_ack_recv and _rtt.


class Acknowledgements(NamedTuple):
    """What the kernel at the other end of a connection has made of the data that was sent to it."""

    resent: int = 0  # How often the oldest data that it has not acknowledged has been sent again.
    quiet: float = 0.0  # Seconds since it last acknowledged any.
    round_trip: float = 0.0

    @classmethod
    def of(cls, connection: socket.socket) -> Acknowledgements:
        resent, quiet, trip = _TCP_INFO.unpack(connection.getsockopt(socket.SOL_TCP, socket.TCP_INFO, _TCP_INFO.size))
        return cls(resent, quiet / 1e3, trip / 1e6)

    @property
    def have_stopped(self) -> bool:
        return self.resent > 1 and self.quiet >= ABSENT_SECONDS


class Standstill:
    """Watches for a process to be stopped. Of one on another machine it can tell nothing."""

    def __init__(self, process: Process | None) -> None:
        self._process = process
        self._ran: float | None = None

    def look(self) -> bool:
        """Tell whether the process is stopped, and has not run since the last look."""
        before, self._ran = self._ran, self._process.stopped_after() if self._process else None
        return before is not None and before == self._ran


class Door:
    """A port on which another node listens. To knock is to open a connection, and close it unused."""

    def __init__(self, family: int, address: Any, process: Process | None) -> None:
        self._family, self._address, self._standstill = family, address, Standstill(process)
        self._knocks: list[socket.socket] = []
        self._unanswered = 0

    @classmethod
    async def find(cls, host: str, port: int, process: Process | None) -> Door | None:
        """Return the door if it opens now. One that never has may be behind a firewall, and so proves nothing."""
        with suppress(OSError):
            async with asyncio.timeout(_FIND_SECONDS):
                transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, host, port)
            address = transport.get_extra_info("peername")
            transport.abort()
            if address:
                return cls(socket.AF_INET6 if ":" in address[0] else socket.AF_INET, address, process)
        return None

    @property
    def is_absent(self) -> bool:
        return self._unanswered >= LOOKS

    def knock(self) -> None:
        """See what became of the earlier knocks, and knock again. Call this every `LOOK_SECONDS`."""
        is_stopped = self._standstill.look()
        if any(map(_is_connected, self._knocks)) and not is_stopped:
            self.leave()
        self._unanswered += bool(self._knocks)
        if len(self._knocks) >= LOOKS:
            self._knocks.pop(0).close()
        try:
            self._knocks.append(knock := socket.socket(self._family))
        except OSError:  # This process is out of descriptors, which says nothing of the other.
            return self.leave()
        knock.setblocking(False)
        knock.connect_ex(self._address)

    def leave(self) -> None:
        """Stop knocking, and forget the knocks that went unanswered."""
        self._unanswered = 0
        while self._knocks:
            self._knocks.pop().close()

    async def until_absent(self, looks: int = LOOKS, witnesses: Sequence[Door] = ()) -> None:
        """Wait for so many `looks` to find it absent, or for `LOOKS` if a witness has gone at the same time.

        Witnesses may be added meanwhile.
        """
        try:
            while self._unanswered < looks and not any(map(self._has_gone_with, witnesses)):
                await asyncio.sleep(LOOK_SECONDS)
                for door in self, *witnesses:
                    door.knock()
        finally:
            for door in self, *witnesses:
                door.leave()

    def _has_gone_with(self, other: Door) -> bool:
        return self.is_absent and other.is_absent and other._unanswered <= self._unanswered + 1


def _is_connected(knock: socket.socket) -> bool:
    try:
        knock.getpeername()
    except OSError:
        return False
    return True
