"""What a flight asks of its occurrence and of its session.

A session makes occurrences, and an occurrence makes flights, so imports run that way. Calls back up go through these
protocols. `F` stands for `flight.Flight`. The classes `Occurrence` and `Session` describe each member.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, Protocol, TypeVar

from lookahead.calls.home import Home
from lookahead.calls.leftovers import Leftovers
from lookahead.calls.outlets import Outlet
from lookahead.calls.prefixes import Prompt
from lookahead.calls.recorder import Recorder
from lookahead.calls.safe_places import SafePlaces
from lookahead.calls.slots import Slots
from lookahead.calls.tariff import Order
from lookahead.calls.waste import Waste
from lookahead.core.messages import Call, Need, Part, Request
from lookahead.dialects.size import Size
from lookahead.quota.congestion import Scope
from lookahead.quota.fairness import Owner

F = TypeVar("F")


class FlightOwner(Protocol[F]):
    """An occurrence of a call, as its tries and its session's helpers see it."""

    key: str
    call: Call
    number: int
    effect: bool
    odds: float
    request: Request | None
    own: Request | None
    asked: Need | None
    sent: float
    url: str
    reading: tuple[str, ...]
    needed_at: float | None
    inherited: bool
    was_doubted: bool
    flight: F | None

    # What it counts for.
    quota: str | None
    size: Size
    estimate: int
    order: Order | None
    scope: Scope
    prompt: Prompt

    # How it has fared so far.
    waited: float
    track: tuple[int, ...]
    budget_wait: float
    behind_guess: bool
    was_held_back: bool

    @property
    def done(self) -> bool: ...
    @property
    def is_paced(self) -> bool: ...
    @property
    def is_last_try(self) -> bool: ...
    @property
    def failed_with(self) -> int: ...
    @property
    def is_unsent(self) -> bool: ...
    @property
    def heard_of_feed(self) -> int: ...
    @property
    def may_be_endless(self) -> bool: ...
    def left_queue(self) -> None: ...
    def admitted(self, flight: F) -> None: ...
    async def connected(self) -> None: ...
    def arrived(self, flight: F, part: Part) -> None: ...
    def timed_out(self, flight: F, failure: Part) -> None: ...
    def held_off(self, flight: F, seconds: float) -> None: ...
    def promoted(self, flight: F) -> None: ...
    def undelivered(self, has_left: bool = True) -> None: ...
    def preempted(self) -> None: ...
    def called_off(self) -> None: ...
    def put_off(self) -> None: ...
    def launch_now(self) -> None: ...
    def stop(self, fate: str) -> None: ...
    def hang_up(self) -> None: ...
    def abort(self) -> None: ...
    def give_up(self) -> None: ...


class Pausable(Protocol):
    def pause(self, change: int) -> None: ...


class FlightSession(Protocol[F]):
    """A session, as its flights see it."""

    hub: Home
    run: str
    attempt: tuple[str, int]
    owner: Owner
    recorder: Recorder
    leftovers: Leftovers
    slots: Slots
    outlet: Outlet
    credit: float
    safe_places: SafePlaces
    detached: bool
    asks_first: bool
    flights: set[F]
    revoked: dict[str, F]
    ends_streams_well: dict[Scope, bool]
    stream_failed_at: float
    held_up_at: float
    on_guess: Callable[[str], None]

    @property
    def proposals(self) -> Pausable: ...
    def send(self, message: Any) -> None: ...
    def waste(self, quota: str | None) -> Waste: ...
    def landed(self, flight: F) -> None: ...
    def deferred_guess(self, scope: Scope) -> FlightOwner[F] | None: ...
    async def flushed(self) -> None: ...
