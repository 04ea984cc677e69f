"""A connection that carries records between two nodes, once each has proved that it knows the cluster's secret.

The secret is never sent. Each end sends a random challenge and answers the other's with an HMAC, and the
listening end answers only after the caller's answer was right. Until then neither decodes anything.
"""

from __future__ import annotations

import asyncio
import hmac
import logging
import os
import ssl
from collections.abc import Callable
from typing import Any, cast

from lookahead.core import wire

log = logging.getLogger(__name__)

GREETING = b"lookahead/1\n"
HANDSHAKE_SECONDS = 10.0
_CHALLENGE = 32
_OPENING = len(GREETING) + _CHALLENGE
_PROOF = 32


class Refused(ConnectionError):
    """The other end is not a node of this cluster."""


class Channel(asyncio.Protocol):
    """Call `start` to receive. Whatever is sent in one turn of the event loop goes out in one write."""

    def __init__(self, secret: str, *, caller: bool, proved: Callable[[Channel], None]) -> None:
        self._secret, self._caller, self._proved = secret.encode(), caller, proved
        self._loop = asyncio.get_running_loop()
        self._challenge = os.urandom(_CHALLENGE)
        self._handshake: bytearray | None = bytearray()
        self._reader = wire.reader()
        self._receive: Callable[[Any], None] | None = None
        self._outbox: list[bytes] = []
        self.closed: asyncio.Future[None] = self._loop.create_future()
        self.heard = self._loop.time()  # When bytes last came, by the event loop's clock.

    def start(self, receive: Callable[[Any], None]) -> None:
        """Have `receive` called with each message in order. If it raises, the connection is closed."""
        self._receive = receive
        self._deliver()

    def send(self, message: object) -> None:
        """Never blocks, and does nothing once the connection is closed."""
        if not self._outbox:
            self._loop.call_soon(self._flush)
        self._outbox.append(wire.pack(message))

    def close(self) -> None:
        """Receive no more, and hang up once what was sent has gone out."""
        self._receive = None
        self._flush()
        self._transport.close()

    def abort(self) -> None:
        self._receive = None
        self._transport.abort()

    @property
    def backlog(self) -> int:
        """Bytes that the other end has not taken yet."""
        return self._transport.get_write_buffer_size()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._deadline = self._loop.call_later(HANDSHAKE_SECONDS, self.abort)
        self._transport.write(GREETING + self._challenge)

    def connection_lost(self, exc: Exception | None) -> None:
        self._deadline.cancel()
        if not self.closed.done():
            self.closed.set_result(None)

    def data_received(self, data: bytes) -> None:
        self.heard = self._loop.time()
        if self._handshake is None:
            self._reader.feed(data)
            self._deliver()
        else:
            self._shake(self._handshake, data)

    def _shake(self, seen: bytearray, data: bytes) -> None:
        answered = len(seen) >= _OPENING
        seen += data
        if not GREETING.startswith(seen[: len(GREETING)]):
            return self.abort()
        theirs = bytes(seen[len(GREETING) : _OPENING])
        if self._caller and not answered and len(seen) >= _OPENING:
            self._transport.write(self._proof(True, theirs))
        if len(seen) < _OPENING + _PROOF:
            return
        if not hmac.compare_digest(seen[_OPENING : _OPENING + _PROOF], self._proof(not self._caller, theirs)):
            return self.abort()
        if not self._caller:
            self._transport.write(self._proof(False, theirs))
        self._handshake = None
        self._deadline.cancel()
        self._reader.feed(seen[_OPENING + _PROOF :])
        self._proved(self)

    def _proof(self, by_caller: bool, theirs: bytes) -> bytes:
        challenges = self._challenge + theirs if self._caller else theirs + self._challenge
        return hmac.digest(self._secret, (b"caller" if by_caller else b"listener") + challenges, "sha256")

    def _deliver(self) -> None:
        try:
            while self._receive is not None and (message := next(self._reader, self)) is not self:
                self._receive(message)
        except Exception:
            log.exception("closing a connection after a message that could not be handled")
            self.abort()

    def _flush(self) -> None:
        if self._outbox and not self._transport.is_closing():
            self._transport.write(b"".join(self._outbox))
        self._outbox.clear()


async def connect(host: str, port: int, secret: str, tls: ssl.SSLContext | None = None) -> Channel:
    """Raises `OSError` if the node cannot be reached, and `Refused`, which is one, if the handshake fails."""
    loop = asyncio.get_running_loop()
    proved: asyncio.Future[Channel] = loop.create_future()
    channel = Channel(secret, caller=True, proved=proved.set_result)
    async with asyncio.timeout(HANDSHAKE_SECONDS):
        await loop.create_connection(lambda: channel, host, port, ssl=tls)
    either: list[asyncio.Future[Any]] = [proved, channel.closed]
    try:
        await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
    except asyncio.CancelledError:
        channel.abort()
        raise
    if not proved.done():
        raise Refused(
            f"{host}:{port} did not complete the handshake. If it is up, check that both nodes have "
            "the same secret, TLS setting and version of lookahead."
        )
    return channel


async def listen(
    host: str, port: int, secret: str, accept: Callable[[Channel], None], tls: ssl.SSLContext | None = None
) -> asyncio.Server:
    """`accept` is called only for callers that know the secret."""
    return await asyncio.get_running_loop().create_server(
        lambda: Channel(secret, caller=False, proved=accept), host, port, ssl=tls, backlog=4096
    )
