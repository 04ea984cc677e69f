"""What a client on raw sockets gets in place of its socket. See `on_socket`."""

from __future__ import annotations

import contextlib
import functools
import io
import os
import re
import socket
import sys
from collections.abc import Callable, Iterator
from socket import SocketIO
from typing import Any

from lookahead.core import marks
from lookahead.core.messages import UNSENT, Failure, Request, Trust
from lookahead.process import descriptors
from lookahead.transport import clients, failures, framing, stack
from lookahead.transport.answer import Answer, Failed, Pieces
from lookahead.transport.reader import Reader, failing, on_the_wire, parts_from
from lookahead.transport.routes import Routes

_OPENING = re.compile(rb"[A-Z]{3,7} /")
_LARGEST_HEAD = 1 << 16
# A client with a shorter timeout may be polling, and a read that has timed out cannot go on. One that reads through
# `makefile` cannot poll, since that file is of no use after a timeout either.
_SHORTEST_WAIT = 5.0


@functools.cache
def _quiet_descriptor() -> int:
    """One that never has anything to read, like an idle connection."""
    reading, _ = map(descriptors.keep, os.pipe())
    return reading


class StandIn:
    __class__ = socket.socket  # type: ignore[assignment]

    def __init__(self, routes: Routes, address: tuple[str, int], timeout: float | None, connect: Any) -> None:
        self._routes, self._address, self._timeout = routes, address, timeout
        self._steps: list[Callable[..., Any]] = []  # What it takes to make the real socket.
        self._real: Any = None
        self._trust: Trust | None = None
        self._options: tuple[tuple[int, int, int], ...] = ()
        self._connect_timeout = timeout
        self._sent = bytearray()
        self._reader: Reader | None = None
        self._answer: Answer | None = None
        self._client = clients.Client()
        self._files = 0
        self._has_given_way = self._has_answered = self._is_closed = False
        self._try(lambda _: connect())

    # What a client calls.

    def settimeout(self, seconds: float | None) -> None:
        self._timeout = seconds
        if self._real:
            self._real.settimeout(seconds)

    def gettimeout(self) -> float | None:
        return self._real.gettimeout() if self._has_given_way else self._timeout

    def setsockopt(self, *option: Any) -> None:
        carried = None if self._has_given_way else clients.carried([option])
        if carried is None or self._real:
            (self._real if carried else self._give_way()).setsockopt(*option)
        self._options += carried or ()

    def sendall(self, data: Any, *flags: int) -> None:
        if self._has_given_way or self._is_closed or flags:
            return self._give_way().sendall(data, *flags)  # type: ignore[no-any-return]
        self._sent += data
        if self._request() is False:
            self._give_way()

    def send(self, data: Any, *flags: int) -> int:
        if self._has_given_way or flags:
            return self._give_way().send(data, *flags)  # type: ignore[no-any-return]
        self.sendall(data)
        return memoryview(data).nbytes

    def recv(self, size: int, *flags: int) -> bytes:
        buffer = bytearray(min(size, framing.PART_SIZE))
        try:
            return bytes(buffer[: self.recv_into(buffer, 0, *flags)])
        except BaseException as error:
            failures.hide_our_frames(error)
            raise

    def recv_into(self, buffer: Any, size: int = 0, *flags: int) -> int:
        try:
            return self._read(memoryview(buffer).cast("B")[: size or None], any(flags))
        except BaseException as error:
            failures.hide_our_frames(error)
            raise

    def makefile(self, mode: str = "r", buffering: int | None = None, **options: Any) -> Any:
        if (self._has_given_way and not self._reader) or mode != "rb" or options:
            return self._give_way().makefile(mode, buffering, **options)
        self._files += 1
        raw = SocketIO(self, "rb")  # type: ignore[arg-type]
        return raw if buffering == 0 else io.BufferedReader(raw)

    def fileno(self) -> int:
        """A client that has shown that it waits in a read may look whether its idle connection is still there."""
        if self._has_given_way or self._sent or not self._has_answered:
            return int(self._give_way().fileno())
        assert self._reader
        return self._reader.fileno() if self._has_more() or stack.in_shadow() else _quiet_descriptor()

    def close(self) -> None:
        self._is_closed = True
        if not self._files:
            for part in self._reader, self._real, self._client:
                if part:
                    part.close()

    def _decref_socketios(self) -> None:
        self._files -= 1
        if self._is_closed:
            self.close()

    def __enter__(self) -> StandIn:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __getattr__(self, name: str) -> Any:
        if name.startswith("__"):
            raise AttributeError(name)
        return getattr(self._give_way(), name)

    def secured(self, context: Any, wrap: Callable[[Any], Any], args: Any, kwargs: dict[str, Any]) -> Any:
        from lookahead.transport.trust import trust_of

        is_usual = not args and kwargs == {"server_hostname": self._address[0]} and not self._trust
        if not is_usual or self._has_given_way or self._has_answered or self._sent or not (trust := trust_of(context)):
            return wrap(self._give_way())
        self._trust = trust
        self._try(wrap)
        return self

    def rehearse(self) -> bytes:
        """For a shadow: all of the response to what has been sent, with this socket left as it is."""
        twin = object.__new__(type(self))
        vars(twin).update(vars(self), _real=None, _reader=None, _sent=bytearray(self._sent))
        return b"".join(iter(lambda: twin.recv(1 << 16), b""))

    # The real socket.

    def _try(self, step: Callable[[Any], Any]) -> None:
        """Take one step toward a real socket. A replay repeats its outcome, and a shadow hopes for the best."""
        runtime: Any = marks.runtime
        self._steps.append(step)
        errors: list[Exception] = []

        def produce() -> tuple[Any, ...] | None:
            try:
                with runtime.steps.quiet:
                    self._real = step(self._real or (self._remake(self._steps[:-1]) if self._trust else None))
            except OSError as error:
                errors.append(error)
                return tuple(failures.of_socket(error, False, **{"phase": "handshake"} if self._trust else {}))
            return None

        if not stack.in_shadow() and (failure := runtime.steps.readings.recorded("connection", produce)):
            if errors:
                raise errors.pop()
            with runtime.steps.quiet, failures.connecting_fails(Failure(*failure)):
                self._remake(self._steps)

    def _remake(self, steps: list[Callable[..., Any]]) -> Any:
        real = None
        for step in steps:
            real = step(real)
            for option in self._options:
                real.setsockopt(*option)
            real.settimeout(self._timeout)
        return real

    def _give_way(self) -> Any:
        if not self._has_given_way:
            if self._real is None:
                self._real = socket.socket() if self._is_closed and not self._files else self._remake(self._steps)
                if self._is_closed and not self._files:
                    self._real.close()
            else:  # The runtime overlooked this connection as it was made, and has to know of it now.
                sys.audit("socket.connect", self._real, self._address)
            self._has_given_way, kept, self._sent = True, self._sent, bytearray()
            if kept:
                self._real.sendall(kept)
        return self._real

    # Exchanges.

    def _request(self) -> Request | bool:
        """The request that has been sent, or else whether more bytes could make it one that is taken over."""
        sent = self._sent
        if (end := sent.find(b"\r\n\r\n")) < 0:
            return len(sent) < _LARGEST_HEAD and bool(_OPENING.match(sent))
        first, headers = framing.parse_head(bytes(sent[:end]))
        method, _, rest = first.partition(" ")
        (host, port), (target, _, version) = self._address, rest.rpartition(" ")
        scheme, usual_port = ("https", 443) if self._trust else ("http", 80)
        url = f"{scheme}://{f'[{host}]' if ':' in host else host}{'' if port == usual_port else f':{port}'}{target}"
        request, length = Request(method, url, headers, b""), framing.declared_length(headers) or 0
        is_special = any(framing.header(headers, name) for name in ("expect", "upgrade", "transfer-encoding"))
        if is_special or version != "HTTP/1.1" or length > framing.MAX_UPLOAD or not self._routes.find(request):
            return False
        if len(sent) < end + 4 + length:
            return True
        request = request._replace(body=bytes(sent[end + 4 :]))
        is_plain = framing.is_plain_request(method, target, headers, request.body) and framing.has_plain_origin(url)
        return is_plain and framing.head_bytes(first, headers) == sent[: end + 4] and request

    def _has_more(self) -> bool:
        return bool(self._reader and self._answer and self._reader.has_more(self._answer.is_open))

    def _read(self, buffer: memoryview, has_flags: bool) -> int:
        if self._reader and (self._has_more() or not (self._sent or self._has_given_way)):
            return int(self._reader.recv_into(buffer))
        request = not (self._has_given_way or has_flags) and self._request()
        is_patient = self._timeout is None or self._timeout >= _SHORTEST_WAIT or bool(self._files and self._timeout)
        if isinstance(request, Request) and is_patient and marks.runtime and self._ask(request):
            return self._read(buffer, False)
        return int(self._give_way().recv_into(buffer))

    def _ask(self, request: Request) -> bool:
        """Returns False if the request turns out to be the script's own to send."""
        if self._routes.has_side_effects(request) or not stack.is_untouched():
            return False
        timeouts = {"connect_timeout": self._connect_timeout, "read_timeout": self._timeout}
        request = request._replace(trust=self._trust, client=self._client.name, socket_options=self._options)
        if self._real:  # A server that takes one connection at a time would be kept waiting by it.
            self._real.close()
            self._real = None
        data: Iterator[bytes]
        answer = Answer(request._replace(**timeouts), self._send, wait=False)  # type: ignore[arg-type]
        try:
            answer.wait_for_head()
            data = on_the_wire(request.method, answer.head, answer)
        except Failed as failed:
            if failed.failure.kind in UNSENT:
                return False
            data = failing(failed)
        self._reader, self._has_answered = Reader(data, answer.close, bool(self._trust)), True
        self._answer = answer
        self._sent = bytearray()
        return True

    def _send(self) -> Pieces:
        """For a server that the gateway cannot reach, such as one on a runner's loopback."""
        method = self._sent.partition(b" ")[0].decode()
        try:
            real = self._remake(self._steps)
        except OSError as error:
            raise Failed(failures.of_library(error, False), error) from None
        with real:
            with contextlib.suppress(OSError):  # The read tells why.
                real.sendall(self._sent)
            yield from parts_from(real, method)
