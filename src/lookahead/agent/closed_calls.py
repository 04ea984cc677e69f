"""Closed functions that a snapshot runs early, each under a slot that the gateway has granted."""

from __future__ import annotations

from collections.abc import Container

from lookahead.agent.guesses import Guesses
from lookahead.agent.peers import Peer, Send
from lookahead.core.identity import fences_of
from lookahead.core.messages import Leave, Offered, Part, Put
from lookahead.shadow.processes.protocol import RunClosed, StopClosed


class ClosedCalls:
    def __init__(self, to_script: Send, to_gateway: Send, guesses: Guesses) -> None:
        self._to_script, self._to_gateway, self._guesses = to_script, to_gateway, guesses
        self.running: dict[str, Peer] = {}  # By key: the snapshot that runs it.

    def start(self, key: str, snapshot: Peer | None) -> None:
        if key not in self._guesses.started:
            return  # It has been dropped, or the script has come to it and runs it itself.
        recipe = self._guesses.recipes.get(fences_of(key)[0])
        if snapshot and type(recipe) is bytes:
            self.running[key] = snapshot
            snapshot.send(RunClosed(key, recipe))
            self._to_script(Offered(key))
        else:
            self._give_up(key)

    def stop(self, key: str) -> None:
        if key in self.running:
            self.running.pop(key).send(StopClosed(key))

    def stop_dropped(self, needed: Container[str]) -> None:
        for key in [key for key in self.running if key not in self._guesses.started and key not in needed]:
            self.stop(key)

    def computed(self, key: str, value: bytes | None) -> None:
        if value is not None and key in self.running:
            del self.running[key]
            self._to_gateway(Put(Part(key, 0, value, True)))

    def gone(self, peer: Peer) -> None:
        """A function's process, or a snapshot with all of its own, has ended with no value."""
        for key in [key for key, snapshot in self.running.items() if snapshot is peer or key == peer.role]:
            del self.running[key]
            self._give_up(key)

    def _give_up(self, key: str) -> None:
        self._to_gateway(Leave(key))
        self._guesses.refuse(key)
