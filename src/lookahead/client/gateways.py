"""Asking a cluster's gateways, whichever of them is up."""

from __future__ import annotations

import http.client
import random
import time
from collections.abc import Callable, Iterator
from typing import Any

from lookahead.core import wire
from lookahead.core.api import ERRORS, PREFIX, PULSE_SECONDS, Answer, Fault, Refused, Unreachable
from lookahead.core.config import Config, Node

SILENCE_SECONDS = 5 * PULSE_SECONDS
DOWN_SECONDS = 10.0  # How long to keep trying a cluster that has not answered at all.
OUTAGE_SECONDS = 600.0  # And one that has: long enough for all its machines to restart.
_BLOCK = 1 << 18


class Gateways:
    def __init__(self, config: Config) -> None:
        self._config, self._tls = config, config.client_tls()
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
            reasons = []
            for node in self._in_order():
                try:
                    for value in self._exchange(node, operation, wire.pack(args())):
                        failing_since, pause = None, 0.05
                        if value is not None:
                            yield value
                    return
                except (OSError, http.client.HTTPException) as error:
                    self._failed[node.name] = time.monotonic()
                    reasons.append(f"{node.name} at {node.address('api')}: {error or type(error).__name__}")
            failing_since = failing_since or time.monotonic()
            if time.monotonic() - failing_since > (OUTAGE_SECONDS if self._answered else DOWN_SECONDS):
                raise Unreachable(
                    f"no gateway of {self._config.path} can answer ({'; '.join(sorted(reasons))}): "
                    "see `lookahead cluster ps`, or start the cluster with `lookahead cluster up`"
                )
            time.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, 1.0)

    def _in_order(self) -> list[Node]:
        """At random, to spread the load, but those that failed in the last minute come last."""
        recent = time.monotonic() - 60
        return sorted(self._nodes, key=lambda node: (max(self._failed.get(node.name, recent), recent), random.random()))

    def _exchange(self, node: Node, operation: str, body: bytes) -> Iterator[Any]:
        address = node.host, node.ports["api"]
        connection = (
            http.client.HTTPSConnection(*address, timeout=SILENCE_SECONDS, context=self._tls)
            if self._tls
            else http.client.HTTPConnection(*address, timeout=SILENCE_SECONDS)
        )
        try:
            headers = {"Authorization": f"Bearer {self._config.secret}", "Content-Length": str(len(body))}
            # In blocks, because the timeout covers the whole of each.
            blocks = (body[start : start + _BLOCK] for start in range(0, len(body), _BLOCK))
            connection.request("POST", PREFIX + operation, blocks, headers)
            response = connection.getresponse()
            if response.status != 200:
                reason = response.read(2000).decode(errors="replace")
                raise ConnectionError(reason) if response.status >= 500 else Refused(f"{node.name} refused: {reason}")
            self._answered, reader = True, wire.reader()
            while data := response.read1(_BLOCK):
                reader.feed(data)
                for value in reader:
                    if type(value) is Fault:
                        raise ERRORS[value.kind](value.message)
                    yield value
                    if type(value) is Answer:
                        return
            raise ConnectionError("it is stopping, or cannot reach the store")
        finally:
            connection.close()
