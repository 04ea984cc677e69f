"""The keeper's end of `script/children/keeper_link.py`: it does for a script's commands what the script cannot."""

from __future__ import annotations

import socket
import time
from collections.abc import Callable
from contextlib import suppress

from lookahead.core import wire
from lookahead.runner.changes import Changes
from lookahead.runner.last_output import LastOutput
from lookahead.runner.scratch_changes import ScratchChanges
from lookahead.script.children import keeper_link

_READ_EVERY_SECONDS = 0.25
_LINGER_SECONDS = 2.0  # Ending a watch takes milliseconds, which the next command should not have to wait for.


class Requests:
    def __init__(
        self, link: socket.socket, watch: Callable[[], Changes | ScratchChanges], last_output: LastOutput
    ) -> None:
        self._link = link
        self.fds = [link.fileno()]  # For `select`. It is empty once the script has hung up.
        self._watch, self._last_output = watch, last_output
        self._changes: Changes | ScratchChanges | None = None
        self._idle_since: float | None = None  # When the last command ended, if none is running.

    def shorten(self, pause: float) -> float:
        """Return how long the keeper may wait before it calls `serve` again."""
        return min(pause, _READ_EVERY_SECONDS) if self._changes else pause

    def serve(self, ready: list[int]) -> None:
        if self._link.fileno() in ready:
            with suppress(ConnectionError):
                if request := self._link.recv(256):
                    number, kind, relays = wire.unpack(request)
                    for source, target in relays:
                        self._last_output.hold(source, target)
                    self._link.sendall(wire.pack((number, self._answer(kind))))
                else:
                    self.fds = []
        if self._changes:
            self._changes.read_events()
            if self._idle_since and time.monotonic() - self._idle_since > _LINGER_SECONDS:
                self._changes.close()
                self._changes = None

    def _answer(self, kind: int) -> list[tuple[str, int]]:
        if self._idle_since and isinstance(self._changes, ScratchChanges):
            self._changes = None  # What has changed since the last command is the script's own work.
        self._changes = self._changes or self._watch()
        self._idle_since = time.monotonic() if kind == keeper_link.LAST_REPORT else None
        return [] if kind == keeper_link.WATCH else self._changes.report()
