"""One connection to a server, and all the connections to one port. `pool` decides who may use which."""

from __future__ import annotations

import asyncio
import contextlib
import os
from collections.abc import Hashable
from typing import cast

from lookahead.core.messages import Failure
from lookahead.upstream.pacing import Response

Owner = tuple[Hashable, str]  # An attempt at a run, and a client of its script.

BLOCKING_SECONDS = 1.0  # For how long an idle connection may keep others from a server that takes one at a time.
_CLOSE_SECONDS = 1.0
_SLICE = 1 << 18
_ONE_WRITE = 1 << 14  # The kernel takes so much at once.


class Port:
    """All connections to one host and port.

    Small servers take one connection at a time, so one that we hold idle keeps every other from being answered. Until
    a server has answered on one connection while an earlier one was open, idle ones are closed sooner.
    """

    def __init__(self) -> None:
        self.open: dict[Connection, None] = {}  # Oldest first.
        self.serves_many = False
        self.used_at = 0.0

    def expire(self, now: float) -> None:
        is_blocked = not self.serves_many and any(one.early_since + BLOCKING_SECONDS < now for one in self.open)
        for connection in [one for one in self.open if one.is_idle]:
            if now >= connection.idle_until or (is_blocked and not connection.has_signed_in):
                connection.close()


class Connection(asyncio.Protocol):
    def __init__(self, port: Port, opened_at: float) -> None:
        """Neither its address nor its backend was chosen before `opened_at`, by `time.monotonic`."""
        self.port, self.opened_at = port, opened_at
        self.owner: Owner | None = None
        self.is_idle = self.is_bound = self.has_signed_in = self.is_bypassed = False
        self.idle_since = self.idle_until = 0.0
        self.early_since = float("inf")  # When a guess was sent on it, if nothing has been heard on it yet.
        self._response: Response | None = None
        self._closing: asyncio.TimerHandle | None = None
        self._unsent = memoryview(b"")
        self._is_full = False
        self._spare: int | None = None  # A second descriptor, held during an exchange whose upload may fail.

    def start(self, response: Response, message: bytes) -> None:
        self._response, self._unsent = response, memoryview(message)
        response.transport = self._transport
        if self.is_open():
            if len(message) > _ONE_WRITE:
                with contextlib.suppress(OSError):
                    self._spare = os.dup(self._transport.get_extra_info("socket").fileno())
            self.resume_writing()
        else:
            response.end(Failure("disconnected", "the server closed the connection before the request was sent"))

    def rest(self, until: float) -> None:
        self.is_idle, self.idle_until, self._response = True, until, None
        self.idle_since = asyncio.get_running_loop().time()
        self._close_spare()

    def is_open(self) -> bool:
        return not self._transport.is_closing()

    def has_sent_all(self) -> bool:
        return not (self._unsent or self._is_full)

    def close(self) -> None:
        self.port.open.pop(self, None)
        if self._response:
            self._response.end(None)
        self._close_spare()
        self._transport.abort()

    def await_close(self) -> None:
        """Whoever closes first loses the port for a minute. A gateway that did so for each call would run out."""
        self.port.open.pop(self, None)
        self._response = None
        self._close_spare()
        if self.is_open():
            self._closing = asyncio.get_running_loop().call_later(_CLOSE_SECONDS, self.close)

    def _close_spare(self) -> None:
        spare, self._spare = self._spare, None
        if spare is not None:
            os.close(spare)

    def _read_rest(self, spare: int) -> bytes:
        """Return what the server had sent, and the event loop had not read when a write failed."""
        pieces = []
        with contextlib.suppress(OSError):
            while piece := os.read(spare, _SLICE):
                pieces.append(piece)
        if self._tls:
            self._tls.incoming.write(b"".join(pieces))
            pieces.clear()
            with contextlib.suppress(OSError):
                while piece := self._tls.read(_SLICE):
                    pieces.append(piece)
        return b"".join(pieces)

    # The event loop calls these.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._tls = transport.get_extra_info("ssl_object")
        self.port.open[self] = None

    def pause_writing(self) -> None:
        self._is_full = True

    def resume_writing(self) -> None:
        """A large request goes in slices, so that the wait for the answer begins only when it has gone."""
        self._is_full = False
        while self._unsent and not self._is_full and self.is_open():
            piece, self._unsent = self._unsent[:_SLICE], self._unsent[_SLICE:]
            self._transport.write(piece)
        if self._response:
            self._response.wrote(has_more=bool(self._unsent) or self._is_full)

    def data_received(self, data: bytes) -> None:
        if not self.port.serves_many:
            self.early_since = float("inf")
            self.port.serves_many = self in self.port.open and next(iter(self.port.open)) is not self
        if self._response:
            self._response.receive(data)
        else:
            self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        self.port.open.pop(self, None)
        if self._closing:
            self._closing.cancel()
        if exc and self._response and self._spare is not None:
            # A server may refuse an upload and close. Clients then ignore the failed write, and read the refusal.
            self._response.feed(rest := self._read_rest(self._spare))
            if self._response.head and (rest or not self.has_sent_all() or isinstance(exc, BrokenPipeError)):
                exc = None
        self._close_spare()
        if self._response:
            self._response.disconnected(exc)
