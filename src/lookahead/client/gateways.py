"""Asking a cluster's gateways, whichever of them is up."""

from __future__ import annotations

import hashlib
import os
import socket
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import count
from typing import Any, BinaryIO

from lookahead.core import wire
from lookahead.core.api import ERRORS, NO_STORE, PREFIX, SILENCE_SECONDS, Answer, Fault, Refused, TooOften, Unreachable
from lookahead.core.config import Config, Node

DOWN_SECONDS = 10.0  # How long to keep trying a cluster that has not answered at all.
OUTAGE_SECONDS = 600.0  # And one that has: long enough for all its machines to restart.
_SHUNNED_SECONDS = 60.0
_BLOCK = 1 << 18


class _NotUnderstood(Refused):
    """A gateway lacks this protocol or operation, and has done nothing. During an upgrade, another may have it."""


_REFUSALS = {b"404": _NotUnderstood, b"429": TooOften}


class Gateways:
    def __init__(self, config: Config) -> None:
        self._credential, self._tls = config.secret, config.client_tls()
        self._place = config.path
        self._remedy = "see `lookahead cluster ps`, or start the cluster with `lookahead cluster up`"
        self._nodes = config.of_role("gateway")
        self._failed: dict[str, float] = {}  # When each last let us down.
        self._answered = False

    def ask(self, operation: str, *args: Any) -> Any:
        *_, answer = self.stream(operation, lambda: args)
        return answer.value

    def stream(self, operation: str, args: Callable[[], tuple[Any, ...]]) -> Iterator[Any]:
        """Yields values up to the `Answer`. Each gateway that is tried is given what `args` returns then."""
        failing_since, pause = None, 0.05
        while True:
            reasons, nodes, older = [], self._in_order(args()[0]), 0
            for node in nodes:
                try:
                    for value in self._exchange(node, operation, wire.pack(args())):
                        failing_since, pause = None, 0.05
                        if value is not None and type(value) is not wire.Unknown:
                            yield value
                    return
                except (OSError, _NotUnderstood) as error:
                    older += isinstance(error, _NotUnderstood)
                    if older == len(nodes):
                        raise Refused(str(error)) from None
                    self._failed[node.name] = time.monotonic()
                    reasons.append(f"{node.name} at {node.address('api')}: {str(error) or 'it hung up'}")
            failing_since = failing_since or time.monotonic()
            if time.monotonic() - failing_since > (OUTAGE_SECONDS if self._answered else DOWN_SECONDS):
                raise Unreachable(
                    f"no gateway of {self._place} can answer ({'; '.join(sorted(reasons))}): {self._remedy}"
                )
            time.sleep(pause * (0.5 + os.urandom(1)[0] / 512))
            pause = min(2 * pause, 1.0)

    def _in_order(self, subject: object) -> list[Node]:
        """Those that failed in the last minute come last.

        Otherwise it depends on the run, which spreads the load, and has a run followed at the gateway that took it.
        Zones take turns, so that a lost one costs a request one silence.
        """
        recent = time.monotonic() - _SHUNNED_SECONDS

        def rank(node: Node) -> tuple[float, bytes]:
            failed = max(self._failed.get(node.name, recent), recent)
            return failed, hashlib.sha256(ascii((subject, node.name)).encode()).digest()

        ranked, turns = sorted(self._nodes, key=rank), defaultdict[str, Iterator[int]](count)
        return sorted(ranked, key=lambda node: (rank(node)[0], next(turns[node.zone])))

    def _has_failed_lately(self, node: Node) -> bool:
        return node.name in self._failed and time.monotonic() - self._failed[node.name] < _SHUNNED_SECONDS

    def _exchange(self, node: Node, operation: str, body: bytes) -> Iterator[Any]:
        """In HTTP/1.0, which takes a few lines. Importing `http.client` was a quarter of the start-up of `submit`."""
        head = (
            f"POST {PREFIX}{operation} HTTP/1.0\r\nHost: {node.address('api')}\r\n"
            f"Authorization: Bearer {self._credential}\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        with self._connect(node) as connection, connection.makefile("rb") as response:
            request = memoryview(head.encode() + body)
            while request:  # Not `sendall`, whose timeout covers the whole upload.
                request = request[connection.send(request[:_BLOCK]) :]
            self._check_head(node, response)
            self._answered, reader = True, wire.reader()
            while data := response.read1(_BLOCK):
                reader.feed(data)
                for value in reader:
                    if type(value) is Fault:
                        raise ERRORS.get(value.kind, Refused)(value.message)
                    yield value
                    if type(value) is Answer:
                        return
            raise ConnectionError("it is stopping, or cannot reach the store")

    def _check_head(self, node: Node, response: BinaryIO) -> None:
        """Read a response up to its body, and raise unless its status is 200."""
        status = response.readline(_BLOCK).partition(b" ")[2][:3]
        while response.readline(_BLOCK).strip():
            pass
        if status != b"200":
            reason = response.read(2000).decode(errors="replace")
            self._answered |= reason == NO_STORE
            refusal = _REFUSALS.get(status, Refused)
            raise refusal(f"{node.name} refused: {reason}") if status[:1] == b"4" else ConnectionError(reason)

    def _connect(self, node: Node) -> socket.socket:
        return self._tls.wrap_socket(dial(node), server_hostname=node.host) if self._tls else dial(node)


def dial(node: Node) -> socket.socket:
    # As bytes, a name needs no import of the IDNA codec. `core.config` allows only ASCII in it.
    connection = socket.create_connection((node.host.encode(), node.ports["api"]), SILENCE_SECONDS)  # type: ignore[arg-type]
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection
