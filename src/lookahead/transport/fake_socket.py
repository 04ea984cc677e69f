"""A socket for an `http.client` connection to talk to, so that it writes and parses as it always does.

The connection is the library's own, of whatever class. If the script has to send the request itself, that connection
connects, and the bytes pass through here to its real socket and back.
"""

from __future__ import annotations

import errno
import io
import os
import socket
from collections.abc import Callable, Iterator
from contextlib import nullcontext, suppress
from http.client import HTTPConnection
from socket import SocketIO
from typing import Any

from lookahead.core.messages import UNSENT, Request
from lookahead.transport import clients, failures, framing, stack
from lookahead.transport.answer import Answer, Failed, Pieces, Upload, own_transport
from lookahead.transport.reader import Reader, attribute_of, failing, on_the_wire, parts_from

_IN_MEMORY = (type(None), bytes, bytearray, memoryview, str)
_CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"
_NO_DESCRIPTOR = 1 << 30  # A poll reports it at once, so a pool takes the connection for dropped.
_CONTINUE_SECONDS = 1.0  # As long as botocore waits.


class Unsent(BaseException):
    """Leaves the library, which has gone past the place where it would have met this failure. See `retell`."""

    def __init__(self, failed: Failed) -> None:
        self.failed = failed


def speaks_http1(conn: Any) -> bool:
    """Something that only acts like a connection of `http.client`, such as a cassette's or HTTP/2's, is left alone."""
    return issubclass(type(conn), HTTPConnection) and type(conn).endheaders is HTTPConnection.endheaders


def connects_as_usual(conn: Any, module: str) -> bool:
    """Whether this connection, of any subclass, gets its socket by the code of that module alone."""
    methods = [name for name in ("connect", "_new_conn") if hasattr(conn, name)]
    return (
        all(name not in vars(conn) and stack.comes_from(getattr(type(conn), name), module) for name in methods)
        and getattr(conn, "_create_connection", socket.create_connection) is socket.create_connection
        and not (conn._tunnel_host or conn.source_address)
    )


class FakeSocket:
    """Serves one request. It keeps what is sent, and makes the exchange when the response is asked for.

    A body that cannot be read twice is streamed instead, on an exchange that begins as soon as the head is sent.
    """

    def __init__(self, conn: Any, origin: str, body: Any, complete: Callable[[Request], Request]) -> None:
        """`complete` adds the library's settings to a request, and says whether it is still portable."""
        self.real: Any = None if type(conn.sock) is _Unopened else conn.sock
        conn.sock = self
        self.is_answered = False  # A connection was made, here or elsewhere.
        self.has_connected = False  # It was made here, in order to send.
        self._conn, self._origin, self._body, self._complete = conn, origin, body, complete
        self._start = _position(body)
        self._sent: list[bytes] = []
        self._timeouts: list[float | None] = []  # For connecting and writing, and the latest.
        self._request: Request | None = None
        self._answer: Answer | None = None
        self._upload: Upload | None = None
        self._reader: Reader | None = None
        self._response: Reader | None = None  # The same, once the library has it.
        self._waiting: Reader | None = None  # What a client reads while it waits for leave to send its body.
        self._early = b""  # What the server has sent before the end of the request.
        self._broken: Failed | None = None
        self._target = ""  # Empty unless the head can be written again, byte for byte.
        self._is_closed = False

    # What a connection calls.

    def settimeout(self, seconds: Any) -> None:
        seconds = seconds if isinstance(seconds, int | float | None) else socket.getdefaulttimeout()
        self._timeouts = [*(self._timeouts[:1] if self._sent else [seconds]), seconds]

    def sendall(self, data: Any) -> None:
        if self._upload:
            return self._stream(data)
        if not self._timeouts:
            self.settimeout(self._conn.timeout)
        self._sent.append(bytes(memoryview(data)))
        if self._request is None and b"\r\n\r\n" in (sent := b"".join(self._sent)):
            head, _, rest = sent.partition(b"\r\n\r\n")
            self._sent = [head + b"\r\n\r\n", rest]
            self._describe(head)

    def fileno(self) -> int:
        """The client is waiting to hear whether it may send its body. It is told at once what the server says."""
        if self._request is None:
            return int(self._connected().fileno())
        if self._answer is None:
            self._begin_streaming()
        assert self._answer and self._upload
        if self._upload.stops_here or (self._answer.is_direct and self._refuses_body()):
            self._await_head()
            self._waiting = self._reader
        self._waiting = self._waiting or Reader(iter([_CONTINUE]), lambda: None, False)
        return self._waiting.fileno()

    def makefile(self, mode: str, buffering: int = -1) -> Any:
        if not buffering:  # For the first line of the answer to `Expect`. Closing this file does not hang up.
            return SocketIO(_Borrowed(self._waiting), "rb")  # type: ignore[arg-type]
        if self._upload and not self._reader:
            self._upload.has_ended = True
            self._upload.check()
        if self._answer is None:
            self._answer = Answer(self._whole(), self._send, wait=False)
        try:
            self._await_head()
        except Unsent as unsent:  # The response is only half made here, so its first read raises this.
            return io.BufferedReader(SocketIO(Reader(failing(unsent), lambda: None, False).as_socket(), "rb"))
        assert self._reader
        self._response, self._reader, self._answer, self._upload = self._reader, None, None, None
        return io.BufferedReader(SocketIO(self._response.as_socket(), "rb"))

    def close(self) -> None:
        """The response outlives the socket."""
        self._is_closed = True
        if self.real:
            self.real.close()

    def shutdown(self, how: int) -> None:
        if self._response:
            self._response.shutdown(how)
        elif self.real:
            self.real.shutdown(how)

    def __getattr__(self, name: str) -> Any:
        """Whatever else the script wants of a socket, such as the server's certificate, takes a real one."""
        if name.startswith("_"):
            raise AttributeError(name)
        return getattr(self._connected(), name)

    # What a hook calls.

    def leave(self, client: str = "") -> None:
        """Give the connection its real socket back, if it has one."""
        if self._conn.sock is self:
            stand_in = _Unopened(self._conn, client=client) if self.is_answered else None
            self._conn.sock = None if self._is_closed else self.real or stand_in
        if self._waiting:
            self._waiting.close_descriptor()
        if answer := self._answer:  # The script's iterator has raised, say. Record how far the upload got.
            if self._upload and not self._reader:
                self._broken = self._broken or Failed(failures.of_socket(OSError(errno.EPIPE, ""), True))
                self._upload.has_ended = True
                with suppress(Failed):
                    answer.wait_for_head()
            answer.close()
        self._answer = self._reader = None
        del self._complete  # It refers to this and to the pool, whose connections must close as soon as it is dropped.

    def retell(self, failed: Failed, run: Callable[[], Any]) -> Any:
        """Have the library make the request again, on a connection that fails at once as the real one did."""
        conn, failure = self._conn, failed.failure
        if self._start is not None:
            self._body.seek(self._start)

        def fail(*_: object) -> None:
            raise failed.original or failures.rebuilt(failure)

        if failure.kind not in UNSENT:
            conn.sock = Reader(iter(()), lambda: None, self._origin.startswith("https:"), failure)
            return run()
        tunnelled = conn._tunnel_host and (failures.phase(failure) or failures.reached_proxy(failure))
        is_usual = not failure.raised or (stack.is_untouched() and not tunnelled and not failed.original)
        if is_usual and failures.is_the_sockets(failure):
            # What the script's own transport did was no act of the script's, and neither is this repeat of it.
            with failures.connecting_fails(failure), own_transport() if failure.raised else nullcontext():
                return run()
        conn.connect = fail
        try:
            return run()
        finally:
            del conn.connect

    # The request.

    def _describe(self, head: bytes) -> None:
        first, headers = framing.parse_head(head)
        method, _, rest = first.partition(" ")
        target, _, version = rest.rpartition(" ")
        url = self._origin + target if target.startswith("/") else target
        self._request = Request(method, url, headers, b"", portable=False)
        self._target = target if version == "HTTP/1.1" and framing.head_bytes(first, headers) == self._sent[0] else ""
        length = framing.declared_length(headers)
        can_be_read_again = self._start is not None and length is not None and length <= framing.MAX_UPLOAD
        if not (isinstance(self._body, _IN_MEMORY) or can_be_read_again):
            self._begin_streaming()

    def _whole(self) -> Request:
        request = self._request or Request("", self._origin, (), b"")
        body = b"".join(self._sent[1:])
        portable = framing.is_plain_request(request.method, self._target, request.headers, body)
        first, last = self._timeouts or (None, None)
        timeouts = {"connect_timeout": first, "write_timeout": first, "read_timeout": last}
        return self._complete(request._replace(body=body, portable=portable, **timeouts))  # type: ignore[arg-type]

    def _begin_streaming(self) -> None:
        assert self._request
        self._upload, rest, self._sent = Upload(), b"".join(self._sent[1:]), self._sent[:1]
        self._answer = Answer(self._complete(self._request), self._send, self._upload, wait=False)
        if self._answer.is_direct:
            with own_transport():
                self._write_kept()
        if self._broken or self._upload.stops_here:
            self._await_head()
        if rest:
            self._stream(rest)

    def _stream(self, data: bytes) -> None:
        assert self._upload and self._answer
        self._upload.add(data)
        if self._answer.is_direct and not self._reader:
            with own_transport():
                self._write(data)
        if self._broken or self._upload.stops_here:
            self._await_head()
            raise OSError(errno.EPIPE, os.strerror(errno.EPIPE))

    def _await_head(self) -> None:
        answer, request = self._answer, self._request
        assert answer
        if self._reader:
            return
        data: Iterator[bytes]
        try:
            answer.wait_for_head()
            data = on_the_wire(request.method if request else "", answer.head, answer)
        except Failed as failed:
            data = failing(failed)
            if failed.failure.kind in UNSENT or failures.phase(failed.failure) == "write":
                self._upload = None
                raise Unsent(failed) from None
        self._reader = Reader(data, answer.close, self._origin.startswith("https:"))
        self._reader.timeout = self._timeouts[-1] if self._timeouts else None
        self._reader.on_timeout = self.real.settimeout if answer.is_direct and self.real else answer.set_timeout
        if answer.is_direct and self.real:
            self._reader.on_shutdown = self.real.shutdown
        self._reader.real, self.is_answered = _Unopened(self._conn, self.real).real, True

    # The script's own transport.

    def _connected(self) -> Any:
        conn = self._conn
        if self.real is None:
            timeout, conn.sock = conn.timeout, None
            conn.timeout = self._timeouts[0] if self._timeouts else timeout
            try:
                conn.connect()
            finally:
                self.real, conn.sock, conn.timeout = conn.sock, self, timeout
        return self.real

    def _write_kept(self) -> None:
        kept, self._sent[:] = b"".join(self._sent), [b""]
        try:
            self.has_connected, real = self.real is None, self._connected()
        except Exception as error:
            reached_proxy = getattr(self._conn, "_has_connected_to_proxy", False)
            self._broken = Failed(failures.of_library(error, False, reached_proxy=reached_proxy), error)
            return
        real.settimeout(self._timeouts[0] if self._timeouts else None)
        self._write(kept)

    def _write(self, data: bytes) -> None:
        try:
            if not self._broken:
                self.real.sendall(data)
        except Exception as error:
            timed_out = isinstance(error, TimeoutError)
            self._broken = Failed(failures.of_library(error, True, **{"phase": "write"} if timed_out else {}), error)

    def _refuses_body(self) -> bool:
        with own_transport(), suppress(OSError):
            self.real.settimeout(_CONTINUE_SECONDS)
            try:
                self._early = self.real.recv(1 << 16)
            finally:
                self.real.settimeout(self._timeouts[0])
            return bool(self._early[8:12] != b" 100")
        return False

    def _send(self) -> Pieces:
        if not self._upload:
            self._write_kept()
        # A server may answer and hang up before it has read all of a request, so some errors leave a response to read.
        broken = self._broken
        if broken and (broken.failure.kind in UNSENT or not isinstance(broken.original, ConnectionError)):
            raise broken
        self.real.settimeout(self._timeouts[-1] if self._timeouts else None)
        yield from parts_from(self.real, self._request.method if self._request else "", self._early)


class _Unopened:
    """Stands for the socket of a request that someone else has sent.

    If the script asks it anything, such as the server's address or certificate, it connects to find out.
    """

    def __init__(self, conn: Any, real: Any = None, client: str = "") -> None:
        self._conn, self._real, self._client = conn, real, client

    def real(self) -> Any:
        if self._real is None:
            self._conn.sock = None
            self._conn.connect()
            self._real = self._conn.sock
        return self._real

    def fileno(self) -> int:
        self._client = ""  # The pool is about to close this in order to reuse it, and that is no wish to hang up.
        return _NO_DESCRIPTOR

    def close(self) -> None:
        clients.hang_up(self._client)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        return attribute_of(self.real, name)


class _Borrowed:
    def __init__(self, reader: Reader | None) -> None:
        assert reader
        self.recv_into = reader.recv_into

    def _decref_socketios(self) -> None:
        pass


def _position(body: Any) -> int | None:
    """Where a file stands, if it can be put back there."""
    try:
        return int(body.tell()) if isinstance(body, io.IOBase) and body.seekable() else None
    except (OSError, ValueError):
        return None
