"""Marked commands, MCP calls and gRPC calls that lanes come to. No stand-in fits those, so each is really made."""

from __future__ import annotations

from collections import defaultdict

from lookahead.agent.guesses import Guesses
from lookahead.agent.peers import Peer
from lookahead.core.identity import follows_job, follows_wait
from lookahead.core.messages import Part
from lookahead.shadow.lanes.protocol import Answered, Awaits


class Errands:
    """Those of one sweep."""

    def __init__(self, guesses: Guesses, results: dict[str, tuple[Part, ...]]) -> None:
        self._guesses, self._results = guesses, results
        self._waiting: defaultdict[str, list[Peer]] = defaultdict(list)
        self._reached: set[str] = set()
        self._started: set[str] = set()  # By this sweep, and not by a pass.

    def fetch(self, peer: Peer, fetch: Awaits, is_nonsense: bool, ahead: int) -> None:
        """Answer once the outcome is here, or at once with none if the errand may not start."""
        key, is_new = fetch.key, fetch.key not in self._guesses.started
        if key in self._results:
            return peer.send(Answered(self._results[key]))
        if is_new and key not in self._reached:
            may_start = not (is_nonsense or follows_job(key) or follows_wait(key))
            if not (may_start and self._guesses.start_for_lane(key, fetch.call, fetch.packed, ahead)):
                return peer.send(Answered(()))
            self._started.add(key)
        return self._waiting[key].append(peer)

    def reached(self, key: str) -> bool:
        """Note a call of the script's, and tell whether it is one of these."""
        self._reached.add(key)
        return key in self._started

    def arrived(self, key: str, parts: tuple[Part, ...]) -> None:
        for peer in self._waiting.pop(key, ()):
            peer.send(Answered(parts))

    def close(self) -> None:
        self._guesses.drop(self._started)
