"""The links on which this gateway has given out slots, and what becomes of those slots when a link is lost.

A slot is free only once its try is known to have ended. If the link is lost, the runner is asked again when it is back,
and a relay at once. If neither knows, the try counts until it must have ended. See `core.orders`.
"""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from typing import Any, Protocol

from lookahead.core import orders
from lookahead.core.nodes import BEAT_SECONDS
from lookahead.core.orders import Counted, Recount

_LOOK_SECONDS = 0.25
_LATE_SECONDS, _GAP_SECONDS = 1.25 * BEAT_SECONDS, 2.5 * BEAT_SECONDS


class Relays(Protocol):
    """What a gateway can ask of a relay about a try, by their names. One that is silent may never answer."""

    async def hang_up(self, relay: str, name: str) -> None: ...
    def hears(self, relay: str) -> bool: ...
    async def ended(self, relay: str, name: str) -> bool: ...


class Carried(Protocol):
    """A `claim.Claim`."""

    number: int
    name: str

    @property
    def age(self) -> float: ...
    @property
    def relay(self) -> str: ...
    @property
    def is_revocable(self) -> bool: ...
    @property
    def has_slot(self) -> bool: ...
    @property
    def ends_with_runner(self) -> bool: ...
    @property
    def outlasts_hang_up(self) -> bool: ...
    @property
    def longest_seconds(self) -> float: ...
    def preempt(self) -> None: ...
    def abandon(self, is_unseen: bool = False) -> None: ...
    def write_off(self) -> None: ...


class Courier:
    """One link to a runner."""

    def __init__(self, link: str, send: Callable[[Any], None]) -> None:
        self.link, self.send = link, send
        self._now = asyncio.get_running_loop().time
        self._heard_at = self._now()
        self._back_at = self._heard_at  # When the last gap in its runner's words ended. One comes before any link.

    def was_away(self, seconds: float) -> bool:
        """Tell whether its runner has been silent within the last so many seconds, or is late with a beat."""
        return self._now() - self._back_at < seconds or self._now() - self._heard_at > _LATE_SECONDS

    def note_word(self) -> None:
        """Call for each message from its runner."""
        now = self._now()
        self._back_at, self._heard_at = now if now - self._heard_at > _GAP_SECONDS else self._back_at, now


class Couriers:
    def __init__(self) -> None:
        self.relays: Relays | None = None
        self._by_disk: dict[str, Courier] = {}  # The open link to each runner.
        self._claims: dict[str, dict[Carried, None]] = {}  # By link.
        self._tasks: set[asyncio.Task[None]] = set()
        self._counts: dict[str, tuple[Counted, float] | None] = {}  # The answers that are awaited or have come.

    def open(self, link: str, send: Callable[[Any], None]) -> Courier:
        courier = self._by_disk[orders.disk_of(link)] = Courier(link, send)
        return courier

    def was_away(self, link: str, seconds: float) -> bool:
        """As `Courier.was_away`. A runner that has been silent may have been cut off from its servers too."""
        courier = self._by_disk.get(orders.disk_of(link)) if link else None
        return courier is not None and courier.was_away(seconds)

    def began(self, link: str, claim: Carried) -> None:
        if link:
            self._claims.setdefault(link, {})[claim] = None

    def ended(self, link: str, claim: Carried) -> None:
        if claims := self._claims.get(link):
            claims.pop(claim, None)
            if not claims:
                del self._claims[link]

    def close(self, courier: Courier, is_dead: Callable[[], bool]) -> None:
        """See out the tries of a lost link. `is_dead` says if its runner has certainly died."""
        if self._by_disk.get(disk := orders.disk_of(courier.link)) is courier:
            del self._by_disk[disk]
        for claim in list(self._claims.get(courier.link, ())):
            if not claim.has_slot:
                claim.write_off()
            elif claim.is_revocable:
                claim.preempt()
            claim.abandon(is_unseen=True)
        if courier.link in self._claims:
            self._tasks.add(task := asyncio.create_task(self._see_out(courier.link, is_dead)))
            task.add_done_callback(self._tasks.discard)

    def recount(self, link: str) -> tuple[Counted, float] | None:
        """Ask a runner to close a link, of this gateway's or another's. Return its last answer, and that one's age."""
        last = self._counts.setdefault(link, None)
        if (last is None or last[0].flying) and (courier := self._by_disk.get(orders.disk_of(link))):
            courier.send(Recount(link))
        return last and (last[0], asyncio.get_running_loop().time() - last[1])

    def hear(self, counted: Counted) -> None:
        if counted.link in self._counts:
            self._counts[counted.link] = counted, asyncio.get_running_loop().time()

    def forget(self, link: str) -> None:
        self._counts.pop(link, None)

    async def _see_out(self, link: str, is_dead: Callable[[], bool]) -> None:
        """End each claim of a lost link once its runner or its relay says that it is over, or once it must be."""
        longest = {claim: max(claim.longest_seconds, 1.5 * claim.age) for claim in self._claims.get(link, ())}
        relayed = [claim for claim in longest if claim.relay and self.relays]
        watches = [asyncio.create_task(self._await_relay(claim, longest[claim])) for claim in relayed]
        try:
            while claims := self._claims.get(link):
                counted, _ = self.recount(link) or (None, 0.0)
                has_died = counted.has_died if counted else is_dead()
                for claim in list(claims):
                    is_flying = counted is not None and claim.number in counted.flying
                    has_ended = claim.ends_with_runner if has_died else counted is not None and not is_flying
                    is_vouched_for = is_flying and orders.disk_of(link) in self._by_disk
                    is_vouched_for |= self.relays is not None and self.relays.hears(claim.relay)
                    if has_ended or not claim.has_slot or (claim.age > longest[claim] and not is_vouched_for):
                        claim.write_off()
                await asyncio.sleep(_LOOK_SECONDS)
        finally:
            for watch in watches:
                watch.cancel()
        self.forget(link)

    async def _await_relay(self, claim: Carried, longest: float) -> None:
        """A guess keeps its slot no longer if a relay has sent it than if its runner had."""
        assert self.relays
        try:
            async with asyncio.timeout(longest - claim.age):
                has_seen_end = await self.relays.ended(claim.relay, claim.name)
            if claim.outlasts_hang_up and not has_seen_end:  # Its relay has died or hung up, and its server works on.
                await asyncio.sleep(longest - claim.age)
        except TimeoutError:
            await self.relays.hang_up(claim.relay, claim.name)
        claim.write_off()
