"""What the calls of one script share, with their tries. `session.Session` adds the script's messages and its record."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Callable, Hashable, Mapping
from typing import Any, Generic

from lookahead.calls.home import Home
from lookahead.calls.leftovers import Leftovers
from lookahead.calls.line import Line
from lookahead.calls.outlets import Direct, Outlet
from lookahead.calls.proposals import Proposals
from lookahead.calls.question import F, Question
from lookahead.calls.recorder import Recorder
from lookahead.calls.safe_places import SafePlaces
from lookahead.calls.slots import Slots
from lookahead.calls.states import State
from lookahead.calls.timeline import Timeline
from lookahead.calls.waste import Waste
from lookahead.quota.congestion import Scope
from lookahead.store.record import Mark


class Context(Generic[F]):
    """`F` stands for `flight.Flight`."""

    def __init__(
        self,
        hub: Home,
        attempt: tuple[str, int],
        line: Line,
        recorder: Recorder,
        proposals: Proposals,
        calls: Mapping[str, Question[F]],
        send: Callable[[Any], None],
    ) -> None:
        self.hub, self.attempt, self.line, self.recorder, self.proposals = hub, attempt, line, recorder, proposals
        self.run, self.epoch = attempt
        self.calls, self._send = calls, send
        self.slots = Slots(line, self.run, hub.holdings)
        self.outlet: Outlet = Direct(hub.upstream, attempt)
        self.timeline = Timeline(recorder, recorder.count)
        self.leftovers = Leftovers(self)
        self.safe_places = SafePlaces()
        self.asks_first = False  # It is on a cluster.
        self.detached = False
        self.credit = 0.0  # The seconds by which guesses have put the script ahead of a plain run.
        self.flights: set[F] = set()
        self.revoked: dict[str, F] = {}  # Guesses that the agent has been told to stop.
        self.echoing: set[str] = set()  # Tools whose server repeats tracing ids, so that a guess is of no use.
        self.ends_streams_well: dict[Scope, bool] = {}  # Whether any has been whole, once that is known.
        self.stream_failed_at = -math.inf  # When a streamed guess last failed after it had said 200.
        self.on_stream_cut: Callable[[], None] = lambda: None  # The rest of an answer that has begun cannot be had.
        self.on_guess: Callable[[str], None] = lambda host: None  # A guess is about to leave for this host.
        self.on_queued: Callable[[bool], None] | None = None  # Told when needed calls begin and cease to be held back.
        self._held_back: set[Hashable] = set()
        self._restarted: set[str] = set()  # Streams of which an earlier attempt had only the start.
        self._landed = asyncio.Event()

    def send(self, message: Any) -> None:
        """Send the agent a message, unless its script is gone."""
        if not self.detached:
            self._send(message)

    def waste(self, quota: str | None) -> Waste:
        return self.proposals.waste(quota)

    async def flushed(self) -> None:
        """Wait until everything received so far is saved."""
        await self.recorder.flushed()

    def hold_back(self, call: Hashable, is_held: bool) -> None:
        """Note whether the script is waiting for this call to leave."""
        was_queued = bool(self._held_back)
        (self._held_back.add if is_held else self._held_back.discard)(call)
        if self.on_queued and was_queued != bool(self._held_back) and not self.detached:
            self.on_queued(not was_queued)

    def landed(self, flight: F) -> None:
        self.flights.discard(flight)
        self._landed.set()
        self.proposals.launch_soon()

    def deferred_guess(self, scope: Scope) -> Question[F] | None:
        """Return the first guess under this key and model that has been left for the script to ask."""
        return next((it for it in self.calls.values() if it.state is State.DEFERRED and it.scope == scope), None)

    def may_restart(self, key: str, began: Mark) -> bool:
        """Tell whether a new attempt could ask afresh for a stream whose start the script got when the run `began`.

        Only a cluster can replay a script unseen. It does so once for each stream.
        """
        return self.asks_first and not (self.detached or key in self._restarted or self.recorder.mark.is_past(began))
