"""Sends a request on the caller's thread, as the gateway would, and leaves all waiting to the caller."""

from __future__ import annotations

import _socket
import errno
import os
import socket
from collections.abc import Callable, Generator
from select import POLLIN, POLLOUT
from time import monotonic
from typing import Any

from lookahead.core.messages import Part, Request
from lookahead.transport import failures, framing, http1

Wait = tuple[int, int, float]
"""Go on once this descriptor has one of these poll events, or at this monotonic time. Earlier does no harm."""

Timeout = Callable[[], float | None]
Way = tuple[str, http1.Server]  # From a client of the script.

_NEVER = float("inf")
_MOST_IDLE = 16


class Sender:
    """A pool of one connection for each client and server. It is for requests that may be sent twice."""

    def __init__(self) -> None:
        self._idle: dict[Way, tuple[Any, float]] = {}  # Oldest first.

    def send(self, key: str, request: Request, timeout: Timeout | None = None) -> Generator[Part | Wait, None, None]:
        """Every error ends the parts with a failure. Leaving early closes the connection.

        `timeout` gives the read timeout, if the script may change that while it reads.
        """
        try:
            server, message = http1.prepare(request)
        except ValueError as error:
            yield http1.unsendable(key, error)
            return
        connection = self._take(way := (request.client, server), request.keep_alive)
        while True:
            reused = connection is not None
            if connection is None:
                try:
                    connection = yield from _connect(server, request.connect_timeout)
                except (OSError, ValueError) as error:
                    yield http1.failed(key, failures.of_socket(error, False, **getattr(error, "detail", {})))
                    return
            response = http1.Response(key, request.method)
            try:
                yield from _converse(connection, message, response, request, timeout or (lambda: request.read_timeout))
            finally:
                self._keep(way, connection) if response.reusable and request.client else connection.close()
            if not (reused and response.found_closed):
                yield response.take()
                return
            connection = None

    def close(self) -> None:
        """Close the idle connections."""
        while self._idle:
            self._idle.popitem()[1][0].close()

    def _take(self, way: Way, keep_alive: float | None) -> Any:
        connection, since = self._idle.pop(way, (None, 0.0))
        trusted = min(http1.IDLE_SECONDS, _NEVER if keep_alive is None else keep_alive)
        if connection is None:
            return None
        try:
            connection.recv(1)  # An idle connection has nothing to say, except that it has ended.
        except OSError as error:
            if _awaited(error, POLLIN) and monotonic() - since < trusted:
                return connection
        connection.close()
        return None

    def _keep(self, way: Way, connection: Any) -> None:
        if way in self._idle or len(self._idle) >= _MOST_IDLE:
            self._idle.pop(way if way in self._idle else next(iter(self._idle)))[0].close()
        self._idle[way] = connection, monotonic()


def _awaited(error: OSError, events: int) -> int:
    """The events after which to try again, or 0 if this is a failure. TLS may have to write in order to read."""
    if type(error) is BlockingIOError:
        return events
    return {"SSLWantReadError": POLLIN, "SSLWantWriteError": POLLOUT}.get(type(error).__name__, 0)


def _deadline(timeout: float | None) -> float:
    return _NEVER if timeout is None else monotonic() + timeout


def _connect(server: http1.Server, timeout: float | None) -> Generator[Wait, None, Any]:
    *others, last = _socket.getaddrinfo(server.host, server.port, 0, _socket.SOCK_STREAM)
    for found in others:  # One by one, as the script's library would, so that the last error is the same.
        try:
            return (yield from _open(server, found[0], found[4], timeout))
        except OSError as error:
            if hasattr(error, "detail"):
                raise
    return (yield from _open(server, last[0], last[4], timeout))


def _open(server: http1.Server, family: int, address: Any, timeout: float | None) -> Generator[Wait, None, Any]:
    deadline, is_connected = _deadline(timeout), False
    connection: Any = socket.socket(family, _socket.SOCK_STREAM)
    try:
        connection.setblocking(False)
        connection.setsockopt(_socket.IPPROTO_TCP, _socket.TCP_NODELAY, 1)
        for option in server.options:
            connection.setsockopt(*option)
        while (code := connection.connect_ex(address)) in (errno.EINPROGRESS, errno.EALREADY):
            yield _until(deadline, connection, POLLOUT)
            if code := connection.getsockopt(_socket.SOL_SOCKET, _socket.SO_ERROR):
                break
        if code not in (0, errno.EISCONN):
            raise OSError(code, os.strerror(code))
        if server.trust:
            from lookahead.transport.trust import context_for

            context, deadline, is_connected = context_for(server.trust), _deadline(timeout), True
            connection = context.wrap_socket(connection, server_hostname=server.host, do_handshake_on_connect=False)
            while events := _shake_hands(connection):
                yield _until(deadline, connection, events)
    except BaseException as error:
        connection.close()
        if is_connected:
            vars(error)["detail"] = {"phase": "handshake"}
        raise
    return connection


def _until(deadline: float, connection: Any, events: int) -> Wait:
    if monotonic() > deadline:
        raise TimeoutError
    return connection.fileno(), events, deadline


def _shake_hands(connection: Any) -> int:
    try:
        connection.do_handshake()
    except OSError as error:
        if events := _awaited(error, POLLIN):
            return events
        raise
    return 0


def _converse(
    connection: Any, message: bytes, response: http1.Response, request: Request, timeout: Timeout
) -> Generator[Part | Wait, None, None]:
    """Yields every part but the last. A server may answer before it has read all of the request."""
    unsent, began, fd = memoryview(message), monotonic(), connection.fileno()
    silent_until, due = _deadline(request.write_timeout), _NEVER
    while not response.ended:
        events = 0
        try:
            while unsent:
                unsent = unsent[connection.send(unsent) :]
                silent_until = _deadline(request.write_timeout if unsent else timeout())
        except OSError as error:
            if not (events := _awaited(error, POLLOUT)):
                unsent = unsent[:0]  # The read tells why.
        try:
            data = connection.recv(1 << 16)
        except OSError as error:
            if not (awaited := _awaited(error, POLLIN)):
                response.lost(error, monotonic() - began)
            elif monotonic() > silent_until:
                response.end(http1.WRITE_TIMED_OUT if unsent else http1.TIMED_OUT)
            elif monotonic() < due:
                yield fd, events | awaited, min(due, silent_until)
                continue
        else:
            response.feed(data) if data else response.lost(None, monotonic() - began)
            silent_until = _deadline(timeout())
        if response.head and not response.ended:
            now = monotonic()
            due = min(due, now + http1.batch_seconds(now - began))
            if now >= due or response.held >= framing.PART_SIZE or response.is_too_large:
                yield response.take()
                silent_until, due = _deadline(timeout()), _NEVER
    response.reusable &= not unsent
