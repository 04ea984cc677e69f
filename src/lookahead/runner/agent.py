"""The agent of one attempt at a run: it stands between the script and the gateway."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

from lookahead.core.messages import Arrived, Kept, Leave, Need, Part, Put, Wrote

Send = Callable[[Any], None]


class Agent:
    """Feed it each side's messages in order, from a running event loop. It never blocks."""

    def __init__(self, to_script: Send, to_gateway: Send, *, sequential: bool, cache: Path | None = None) -> None:
        """`cache` is a folder in which branch counts are kept from run to run."""
        self._to_script, self._to_gateway = to_script, to_gateway
        self._held: defaultdict[str, list[Part]] = defaultdict(list)
        self._kept: dict[str, int] = {}
        self._needed: set[str] = set()

    def from_script(self, message: Any) -> None:
        if type(message) is Wrote:
            return
        if type(message) is Need:
            self._needed.add(message.key)
            self._release(message.key)
        elif type(message) is Leave:
            self._needed.discard(message.key)
        elif type(message) is Put:
            self._needed.discard(message.part.key)
        self._to_gateway(message)

    def from_gateway(self, message: Any) -> None:
        if type(message) is Arrived:
            self._held[message.part.key].append(message.part)
        elif type(message) is Kept and message.key in self._held:
            self._kept[message.key] = message.number
            self._release(message.key)
        else:
            self._to_script(message)

    def close(self) -> dict[str, Any]:
        """End the shadow's processes. Returns the notes for `Exit`."""
        return {}

    def _release(self, key: str) -> None:
        if key not in self._needed or key not in self._kept:
            return
        parts = self._held[key]
        while parts and parts[0].number <= self._kept[key]:
            self._to_script(parts.pop(0))
        if not parts:
            del self._held[key], self._kept[key]
