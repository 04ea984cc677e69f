"""The relays that are connected to this gateway, and the questions that it puts to them. See `core.relaying`."""

from __future__ import annotations

import asyncio
import itertools
import logging
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from lookahead.core import machine, relaying
from lookahead.core.channel import Channel, key_for
from lookahead.core.effort import Effort, typical
from lookahead.core.membership import relay_identity
from lookahead.core.nodes import ABANDON_SECONDS, SILENT_SECONDS
from lookahead.core.relaying import (
    PULSE_SECONDS,
    AwaitEnd,
    Carrier,
    Collect,
    Collected,
    LooseCall,
    RelayAddress,
    RelayBeat,
    RelayHello,
    RelayRoll,
    RelayTerms,
    Throb,
)
from lookahead.core.wire import fit

log = logging.getLogger(__name__)

SPARES_SECONDS = 5.0  # A relay node that restarts is back sooner.
_MOST_LIVES = 10_000


class Relay:
    def __init__(self, channel: Channel, hello: RelayHello) -> None:
        self.channel, self.hello, self.name = channel, hello, hello.name
        self.beat = RelayBeat(True, 0, (), {})  # Until its first beat it gets no calls.
        self.silence, self.heard = 0.0, channel.heard
        self.questions: dict[int, asyncio.Future[Collected | None]] = {}  # Each gets None if the connection ends.

    @property
    def is_silent(self) -> bool:
        return self.silence >= SILENT_SECONDS

    @property
    def state(self) -> str:
        return "silent" if self.is_silent else "draining" if self.beat.is_draining else "live"

    def carrier_of(self, call: LooseCall) -> Carrier:
        hello = self.hello
        return Carrier(hello.name, hello.boot, hello.process, hello.disk, call.link, call.number)


class Relays:
    def __init__(self, secret: str, opened: str | None, runners: Callable[[], Iterable[Channel]]) -> None:
        """`secret` is the cluster's, and `runners` gives the connections of those that may use relays."""
        self.by_name: dict[str, Relay] = {}
        self.on_loose: Callable[[Relay, LooseCall], None] = lambda relay, call: None
        self.on_greeting: Callable[[Channel], None] = lambda channel: None
        self.on_token: Callable[[Channel, str], object] = lambda channel, token: None  # A relay wants it checked.
        self._secret, self._opened, self._runners = secret, opened, runners
        self._loop = asyncio.get_running_loop()
        self._latest: dict[str, RelayHello] = {}  # By name, also of relays that have gone.
        self._heard_at: dict[str, float] = {}  # By boot, of the relays that are not connected.
        self.spares_after = 0.0  # Seconds with no relay node, after which runners use those inside gateways.
        self._had_nodes_at = self._loop.time()
        self._called: tuple[list[RelayHello], list[RelayHello]] = [], []  # As in the last `RelayRoll`.
        self._questions = itertools.count()

    def greet(self, channel: Channel, hello: RelayHello) -> None:
        """Take a relay whose first message this is."""
        if channel.mark != relay_identity(hello.name).mark:
            log.warning("a relay that calls itself %r has the key of another node", hello.name)
            return channel.abort()
        if earlier := self.by_name.get(hello.name):
            earlier.channel.abort()
        relay = self.by_name[hello.name] = Relay(channel, hello)
        self._latest[hello.name] = hello
        channel.send(RelayTerms(self._opened))
        self.on_greeting(channel)
        channel.closed.add_done_callback(lambda _: self._part(relay))
        channel.start(partial(self._hear, relay))

    def introduce(self, runner: Channel) -> None:
        """Tell a runner which relays it may call, with its key to each."""

        def address_of(it: RelayHello) -> RelayAddress:
            key = key_for(it.secret or self._secret, runner.mark)
            return RelayAddress(it.name, it.boot, *it.address, key, it.process, it.disk, it.machine, it.zone)

        if runner.mark:
            runner.send(RelayRoll(*(tuple(map(address_of, hellos)) for hellos in self._called)))

    async def watch(self) -> None:
        """Silence is counted in checks, so the time that this gateway is itself held up is not blamed on relays."""
        while True:
            await asyncio.sleep(PULSE_SECONDS)
            for relay in self.by_name.values():
                relay.silence = relay.silence + PULSE_SECONDS if relay.heard == relay.channel.heard else 0.0
                relay.heard = relay.channel.heard
                if relay.silence > ABANDON_SECONDS:
                    relay.channel.abort()
            self._call_roll()

    def effort(self) -> Effort:
        return typical(it.beat.effort for it in self.by_name.values() if it.hello.secret and not it.beat.is_draining)

    # Questions.

    async def collect(self, run: str, carrier: Carrier, first: int = 0, how: str = "") -> Collected:
        """Ask a call's relay what has become of it, as `Collect` does. This waits only while that relay is heard."""
        if not (carrier.relay and carrier.link):
            return Collected(0, relaying.LOST if carrier.relay else relaying.UNSENT)
        relay = self.by_name.get(carrier.relay)
        if relay and relay.hello.boot == carrier.boot and not relay.is_silent:
            asking = self._ask(relay, Collect(0, run, carrier.link, carrier.number, first, how))
            while not (asking.done() or relay.is_silent):
                await asyncio.wait([asking], timeout=PULSE_SECONDS)
            if asking.done() and (answer := asking.result()):
                return answer
        return Collected(0, relaying.LOST if self._is_dead(carrier) else relaying.SILENT)

    def silence_of(self, carrier: Carrier) -> float:
        """Return for how long a call's relay has not been heard, as far as this gateway has seen."""
        if (relay := self.by_name.get(carrier.relay)) and relay.hello.boot == carrier.boot:
            return relay.silence
        return self._loop.time() - self._note_heard(carrier.boot, self._heard_at.get(carrier.boot, self._loop.time()))

    def hears(self, relay: str) -> bool:
        return relay in self.by_name and not self.by_name[relay].is_silent

    async def hang_up(self, relay: str, name: str) -> None:
        """Have a relay hang up on the guess with this name, and return once it has no such try, or is dead."""
        await self._await_end(relay, AwaitEnd(0, name, True))

    async def ended(self, relay: str, name: str) -> bool:
        """Wait until a relay has no try with this name, or is dead. Tell whether the server is known to be done too."""
        return await self._await_end(relay, AwaitEnd(0, name, False)) != relaying.LOST

    async def _await_end(self, name: str, question: AwaitEnd) -> str:
        while name != relaying.NO_RELAY:
            if (relay := self.by_name.get(name)) and (answer := await self._ask(relay, question)):
                return answer.state
            if name not in self.by_name and (hello := self._latest.get(name)) and _is_seen_dead(hello.process):
                return relaying.LOST
            await asyncio.sleep(PULSE_SECONDS / 2)
        return relaying.UNSENT

    def _ask(self, relay: Relay, question: Collect | AwaitEnd) -> asyncio.Future[Collected | None]:
        number = next(self._questions)
        relay.questions[number] = self._loop.create_future()
        relay.channel.send(question._replace(question=number))
        return relay.questions[number]

    def _is_dead(self, carrier: Carrier) -> bool:
        """Tell whether the life of the relay that had a call has certainly ended."""
        if (latest := self._latest.get(carrier.relay)) and latest.boot != carrier.boot:
            is_beside = latest.process[:1] == carrier.process[:1] or (carrier.disk and latest.disk == carrier.disk)
            if is_beside and carrier.relay in self.by_name:  # Only one life at a time can have that folder.
                return True
        return _is_seen_dead(carrier.process)

    # From relays.

    def _hear(self, relay: Relay, message: Any) -> None:
        if type(message) is Collected:
            if (asking := relay.questions.pop(message.question, None)) and not asking.done():
                asking.set_result(message)
        elif type(message) is RelayBeat:
            before, relay.beat, relay.silence = relay.state, message, 0.0
            relay.channel.send(Throb())
            if relay.state != before:
                self._call_roll()
            for call in message.loose:
                self.on_loose(relay, call)
            for token in message.tokens:
                self.on_token(relay.channel, token)

    def _part(self, relay: Relay) -> None:
        if self.by_name.get(relay.name) is relay:
            del self.by_name[relay.name]
        self._note_heard(relay.hello.boot, self._loop.time() - relay.silence)
        for asking in relay.questions.values():
            if not asking.done():
                asking.set_result(None)
        self._call_roll()

    def _note_heard(self, boot: str, when: float) -> float:
        self._heard_at[boot] = when
        if len(self._heard_at) > _MOST_LIVES:
            del self._heard_at[next(iter(self._heard_at))]
        return when

    def _call_roll(self) -> None:
        live = [relay.hello for relay in self.by_name.values() if relay.state == "live"]
        if nodes := [hello for hello in live if hello.secret]:
            self._had_nodes_at = self._loop.time()
        spares = [hello for hello in live if not hello.secret]
        awaits_nodes = nodes or self._loop.time() < self._had_nodes_at + self.spares_after
        if (roll := (nodes, spares) if awaits_nodes else (spares, [])) != self._called:
            self._called = roll
            for runner in self._runners():
                self.introduce(runner)


def _is_seen_dead(process: tuple[Any, ...]) -> bool:
    is_whole = tuple(map(type, process[:3])) == (str, int, str)  # A runner may have written it.
    return is_whole and fit(machine.Process, process).seen_dead_by(machine.Process.current())
