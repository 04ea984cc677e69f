"""A runner's links to relays. It calls a few of those that the gateways name, and its scripts share them."""

from __future__ import annotations

import asyncio
import contextlib
import hashlib
import itertools
import logging
import random
from collections.abc import Awaitable, Callable, Hashable
from functools import partial
from typing import Any

from lookahead.core import machine, relaying
from lookahead.core.channel import Channel
from lookahead.core.membership import Identity, Ticket
from lookahead.core.relaying import Carrier, ForScript, Linked, RelayAddress, RelayRoll, RunnerHello, Throb

log = logging.getLogger(__name__)

LINKS = 3  # So that two can be lost at no cost, and so that many runners load all relays evenly.
_LATE_SECONDS, _GAP_SECONDS = 1.25 * relaying.PULSE_SECONDS, 2.5 * relaying.PULSE_SECONDS
_REST_SECONDS = 0.5, 5.0  # A relay that could not be reached is left alone for so long, at first and at most.

Connect = Callable[[RelayAddress], Awaitable[Channel]]
Listener = Callable[[Any], None]  # It is given None if the link ends.


class RelayLink:
    def __init__(self, channel: Channel, address: RelayAddress, linked: Linked) -> None:
        self.channel, self.address, self.name, self.is_local = channel, address, linked.link, linked.is_local
        self.is_open, self.is_draining = True, False
        self.calls: dict[int, tuple[Ticket, Listener]] = {}  # By number, until the relay may forget them.
        self.scripts: dict[Ticket, Listener] = {}
        self._effects, self._reads = itertools.count(1), itertools.count(-1, -1)
        self._loop = asyncio.get_running_loop()
        self._heard_at = self._loop.time()  # Or when it was last idle, and so had nothing to say.
        self.back_at = 0.0  # When the last gap in its words ended.
        self._silence, self._checked = 0.0, channel.heard

    @property
    def is_usable(self) -> bool:
        return self.is_open and not self.is_draining

    def reserve(self, is_effect: bool) -> Carrier:
        relay, number = self.address, next(self._effects if is_effect else self._reads)
        return Carrier(relay.name, relay.boot, relay.process, relay.disk, self.name, number)

    def follow(self, number: int, script: Ticket, listener: Listener) -> None:
        if not self.calls:
            self._heard_at = self._loop.time()
        self.calls[number] = script, listener

    def leave(self, script: Ticket) -> None:
        self.scripts.pop(script, None)
        self.calls = {number: call for number, call in self.calls.items() if call[0] != script}

    @property
    def is_late(self) -> bool:
        return self._loop.time() - self._heard_at > _LATE_SECONDS

    def was_away(self, since: float) -> bool:
        """Tell whether its relay has been silent since that time, or is late with a throb."""
        return self.back_at > since or self.is_late

    def hear(self, message: Any) -> None:
        now = self._loop.time()
        self.back_at, self._heard_at = now if now - self._heard_at > _GAP_SECONDS else self.back_at, now
        if type(message) is Throb:
            self.is_draining |= message.is_draining
            if message.wants_answer:
                self.channel.send(Throb())
        elif type(message) is ForScript:
            if listener := self.scripts.get(message.ticket):
                listener(message.message)
        elif call := self.calls.get(message.number):
            call[1](message)

    def pulse(self) -> None:
        """Silence is counted in pulses, so the time that this runner is itself held up is not blamed on the relay."""
        is_silent = self.calls and self._checked == self.channel.heard
        self._silence, self._checked = self._silence + relaying.PULSE_SECONDS if is_silent else 0.0, self.channel.heard
        if self._silence > relaying.LOST_SECONDS:
            log.warning("%s is silent, with %d calls", self.address.name, len(self.calls))
            self.channel.abort()
        elif self.calls:
            self.channel.send(Throb())

    def end(self) -> None:
        self.is_open = False
        listeners = [*(listener for _, listener in self.calls.values()), *self.scripts.values()]
        self.calls, self.scripts = {}, {}
        for listener in listeners:
            listener(None)


class RelayLinks:
    def __init__(self, identity: Callable[[], Identity], connect: Connect, zone: str = "") -> None:
        """Relays of the runner's `zone` come first, so that the loss of another zone cuts none of its calls."""
        self._identity, self._connect, self._zone = identity, connect, zone
        self._rolls: dict[Hashable, RelayRoll] = {}  # By the gateway that called each.
        self._links: dict[RelayAddress, RelayLink] = {}
        self._rests: dict[RelayAddress, tuple[float, float]] = {}  # Until when, and for how long.
        self._wanted: list[RelayAddress] = []
        self._has_news, self._has_link = asyncio.Event(), asyncio.Event()

    def hear(self, gateway: Hashable, roll: RelayRoll | None) -> None:
        """Take a gateway's roll, or with None, note that this gateway has gone. The last one's roll stands."""
        if roll is not None:
            self._rolls.pop(None, None)
            self._rolls[gateway] = roll
        elif (last := self._rolls.pop(gateway, None)) is not None and not self._rolls:
            self._rolls[None] = last
        self._has_news.set()

    def choose(self, last: RelayLink | None = None) -> RelayLink | None:
        """Return the link for a script's next call. It stays with its `last`, which has its clients' connections."""
        if last and last.is_usable and self._is_listed(last.address):
            return last
        usable = [link for link in self._links.values() if link.is_usable]
        usable = [link for link in usable if link.address in self._wanted or not self._wanted]
        random.shuffle(usable)
        return min(
            usable, key=lambda it: (not it.is_local, it.address.zone != self._zone, len(it.scripts)), default=None
        )

    async def await_link(self) -> None:
        while self.choose() is None:
            self._has_link.clear()
            await self._has_link.wait()

    async def serve(self) -> None:
        """Keep the links, until cancelled."""
        calls: dict[RelayAddress, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            group.create_task(self._pulse())
            while True:
                await self._has_news.wait()
                self._has_news.clear()
                self._wanted = self._rank()
                self._has_link.set()
                calls = {address: call for address, call in calls.items() if not call.done()}
                for address in self._wanted:
                    if address not in calls:
                        calls[address] = group.create_task(self._call(address))

    def _is_listed(self, address: RelayAddress) -> bool:
        return address in self._wanted or any(address in roll.relays for roll in self._rolls.values())

    def _rank(self) -> list[RelayAddress]:
        """Return the relays to call: those of this machine, then of this zone, then by a hash of both names."""
        now, name = asyncio.get_running_loop().time(), self._identity().name
        listed = dict.fromkeys(address for roll in self._rolls.values() for address in roll.relays)
        if listed and all(self._rests.get(address, (0.0, 0.0))[1] >= _REST_SECONDS[1] for address in listed):
            listed |= dict.fromkeys(address for roll in self._rolls.values() for address in roll.spares)
        self._rests = {address: rest for address, rest in self._rests.items() if address in listed}

        def rank(it: RelayAddress) -> tuple[bool, bool, bytes]:
            draw = hashlib.sha256(f"{name} {it.name}".encode()).digest()
            return it.machine != machine.identity(), it.zone != self._zone, draw

        due = sorted((it for it in listed if self._rests.get(it, (0.0, 0.0))[0] <= now), key=rank)
        failing, sound = [it for it in due if it in self._rests], [it for it in due if it not in self._rests]
        return sound[:LINKS] + failing[:LINKS]

    async def _pulse(self) -> None:
        while True:
            await asyncio.sleep(relaying.PULSE_SECONDS)
            for address, link in self._links.items():
                link.pulse()
                if address not in self._wanted and not (link.calls or link.scripts):
                    link.channel.close()
            if any(address not in self._links for address in (*self._wanted, *self._rests)):
                self._has_news.set()

    async def _call(self, address: RelayAddress) -> None:
        try:
            async with asyncio.timeout(relaying.LOST_SECONDS * (1 + bool(self._rests.get(address)))):
                link = await self._link(address)
        except OSError as error:
            if address not in self._rests:
                log.warning("cannot reach %s, and will keep trying: %s", address.name, str(error) or "timed out")
            shortest, longest = _REST_SECONDS
            seconds = min(longest, 2 * self._rests[address][1]) if address in self._rests else shortest
            self._rests[address] = asyncio.get_running_loop().time() + seconds, seconds
        else:
            self._rests.pop(address, None)
            self._links[address] = link
            self._has_news.set()
            try:
                await asyncio.shield(link.channel.closed)
            finally:
                link.channel.close()
                del self._links[address]
                link.end()
        self._has_news.set()

    async def _link(self, address: RelayAddress) -> RelayLink:
        """Raises `OSError` unless that life of the relay takes this runner."""
        channel = await self._connect(address)
        linked: asyncio.Future[RelayLink] = asyncio.get_running_loop().create_future()
        either: list[asyncio.Future[Any]] = [linked, channel.closed]
        with contextlib.ExitStack() as unless_linked:
            unless_linked.callback(channel.abort)
            channel.send(RunnerHello(self._identity(), machine.identity()))
            channel.start(partial(_greet, channel, address, linked))
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
            if not linked.done():
                raise ConnectionError("it has hung up")
            unless_linked.pop_all()
        return linked.result()


def _greet(channel: Channel, address: RelayAddress, linked: asyncio.Future[RelayLink], answer: Linked) -> None:
    if answer.boot != address.boot:
        return channel.abort()
    linked.set_result(link := RelayLink(channel, address, answer))
    channel.start(link.hear)
