"""A connection that carries records between two nodes, once each has proved that it knows a key.

A runner's key is derived from the cluster's secret and a *mark*, with which it begins its challenge. A caller may also
use the secret itself. No key is ever sent. Each end sends a random challenge and answers the other's with an HMAC, and
the listening end answers only after the caller's answer was right. Until then neither decodes anything.

Each end also says which protocols it speaks, and they use the newest that they share. See `core.wire`.
"""

from __future__ import annotations

import asyncio
import hmac
import logging
import os
import ssl
import struct
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from typing import Any, cast

from lookahead.core import wire
from lookahead.core.listener import Listener
from lookahead.core.presence import Acknowledgements

log = logging.getLogger(__name__)

GREETING = b"lookahead/2\n"
_PROTOCOLS = struct.Struct("!HH")  # A range, so that releases which spoke several can say which node to upgrade.
HANDSHAKE_SECONDS = 10.0
_CHALLENGE = 32
_OPENING = len(GREETING) + _PROTOCOLS.size + _CHALLENGE
_PROOF = 32
MARK_BYTES = 16


class Refused(ConnectionError):
    """The other end is not a node of this cluster."""


def key_for(secret: str, mark: bytes) -> str:
    return hmac.digest(secret.encode(), b"runner " + mark, "sha256").hex()


@cache
def _warn_once(text: str) -> None:
    log.warning("%s", text)


class Channel(asyncio.Protocol):
    """Call `start` to receive. Whatever is sent in one turn of the event loop goes out in one write."""

    def __init__(self, secret: str, *, caller: bool, proved: Callable[[Channel], None], mark: bytes = b"") -> None:
        self._secret, self._caller, self._proved = secret, caller, proved
        self.mark = mark  # The caller's. It is empty if that has the secret itself.
        self._loop = asyncio.get_running_loop()
        challenge = mark + os.urandom(_CHALLENGE - len(mark))
        self._opening = GREETING + _PROTOCOLS.pack(wire.PROTOCOL, wire.PROTOCOL) + challenge
        self.mismatch: str | None = None  # Why the two ends cannot talk, if that is for want of a common protocol.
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

    @property
    def is_within_machine(self) -> bool:
        """Whether the addresses of its two ends show that both are on this machine."""
        near, far = (self._transport.get_extra_info(end) for end in ("sockname", "peername"))
        return bool(near and far) and (near[0] == far[0] or far[0].startswith("127."))

    @property
    def acknowledgements(self) -> Acknowledgements:
        with suppress(OSError):  # The connection has only just ended.
            if not self._transport.is_closing() and (connection := self._transport.get_extra_info("socket")):
                return Acknowledgements.of(connection)
        return Acknowledgements()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._deadline = self._loop.call_later(HANDSHAKE_SECONDS, self.abort)
        self._transport.write(self._opening)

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
        theirs = bytes(seen[:_OPENING])
        if not answered and len(seen) >= _OPENING:
            if not self._agree(*_PROTOCOLS.unpack_from(seen, len(GREETING))):
                return self.close()
            if self._caller:
                self._transport.write(self._proof(True, theirs))
        if len(seen) < _OPENING + _PROOF:
            return
        proof = seen[_OPENING : _OPENING + _PROOF]
        if not (self._caller or hmac.compare_digest(proof, self._proof(True, theirs))):
            self.mark = theirs[-_CHALLENGE:][:MARK_BYTES]
            self._secret = key_for(self._secret, self.mark)
        if not hmac.compare_digest(proof, self._proof(not self._caller, theirs)):
            return self.abort()
        if not self._caller:
            self._transport.write(self._proof(False, theirs))
        self._handshake = None
        self._deadline.cancel()
        self._reader.feed(seen[_OPENING + _PROOF :])
        self._proved(self)

    def _agree(self, oldest: int, newest: int) -> bool:
        """Tell whether the other end speaks this release's protocol."""
        if oldest <= wire.PROTOCOL <= newest:
            return True
        age, which = ("an older", "that") if newest < wire.PROTOCOL else ("a newer", "this")
        self.mismatch = f"runs {age} release of lookahead, which cannot work with this one: upgrade {which} node"
        if not self._caller:
            _warn_once(f"a node at {(self._transport.get_extra_info('peername') or '?')[0]} {self.mismatch}")
        return False

    def _proof(self, by_caller: bool, theirs: bytes) -> bytes:
        openings = self._opening + theirs if self._caller else theirs + self._opening
        return hmac.digest(self._secret.encode(), (b"caller" if by_caller else b"listener") + openings, "sha256")

    def _deliver(self) -> None:
        try:
            while self._receive is not None and (message := next(self._reader, self)) is not self:
                if type(message) is wire.Unknown:
                    _warn_once(f"skipping messages of the kind {message.kind}, which come from a newer release")
                else:
                    self._receive(message)
        except Exception:
            log.exception("closing a connection after a message that could not be handled")
            self.abort()

    def _flush(self) -> None:
        if self._outbox and not self._transport.is_closing():
            self._transport.write(b"".join(self._outbox))
        self._outbox.clear()


async def connect(host: str, port: int, secret: str, tls: ssl.SSLContext | None = None, mark: bytes = b"") -> Channel:
    """Raises `OSError` if the node cannot be reached, and `Refused`, which is one, if the handshake fails."""
    loop = asyncio.get_running_loop()
    proved: asyncio.Future[Channel] = loop.create_future()
    channel = Channel(secret, caller=True, proved=proved.set_result, mark=mark)
    async with asyncio.timeout(HANDSHAKE_SECONDS):
        await loop.create_connection(lambda: channel, host, port, ssl=tls)
    either: list[asyncio.Future[Any]] = [proved, channel.closed]
    try:
        await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
    except asyncio.CancelledError:
        channel.abort()
        raise
    if channel.mismatch:
        raise Refused(f"{host}:{port} {channel.mismatch}")
    if not proved.done():
        raise Refused(
            f"{host}:{port} did not complete the handshake. If it is up, check that both nodes have "
            "the same secret and TLS setting."
        )
    return channel


async def listen(
    host: str, port: int, secret: str, accept: Callable[[Channel], None], tls: ssl.SSLContext | None = None
) -> Listener:
    """`accept` is called only for callers that know the secret, or the key for their mark."""
    return Listener(host, port, lambda: Channel(secret, caller=False, proved=accept), tls)
