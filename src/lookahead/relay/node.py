"""A relay's process: its port, its connections to the gateways, and how it starts and stops."""

from __future__ import annotations

import asyncio
import gc
import logging
import os
import random
import secrets
import signal
import ssl
import time
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

import uvloop

from lookahead.core import channel, garbage, machine, tls
from lookahead.core.channel import Channel
from lookahead.core.config import Config, Node
from lookahead.core.effort import Gauge
from lookahead.core.errors import UsageError
from lookahead.core.membership import Roll
from lookahead.core.nodes import ABANDON_SECONDS
from lookahead.core.relaying import (
    PULSE_SECONDS,
    AwaitEnd,
    Ban,
    Collect,
    RelayBeat,
    RelayHello,
    RelayTerms,
    RunnerHello,
)
from lookahead.relay.depot import Depot
from lookahead.relay.setup import Setup, setup_from
from lookahead.upstream.client import Upstream

log = logging.getLogger(__name__)

DRAIN_SECONDS = 14 * 60.0  # A model may think for minutes, and systemd waits for 15.
ALONE_SECONDS = 30.0  # A relay that drains waits so long for a gateway to take what only it has.
_CHECK_SECONDS = 5.0

Connect = Callable[[str, int], Awaitable[Channel]]


class Relay:
    def __init__(self, setup: Setup, secret: str, upstream: Upstream, connect: Connect | None = None) -> None:
        """Runners' keys for its port are derived from `secret`. An empty one means that the port is a gateway's."""
        node, member = setup.node, setup.membership
        facts = (node.host, node.ports["channel"]), secret, machine.identity(), tuple(machine.Process.current())
        self.hello = RelayHello(node.name, os.urandom(8).hex(), *facts, machine.folder_name(node.data), node.zone)
        self.depot = Depot(self.hello.boot, setup.ticket_key, upstream)
        trust = ssl.create_default_context(cadata=member.authority) if member.authority else None
        self._connect = connect or partial(channel.connect, secret=member.key, tls=trust, mark=member.identity.mark)
        self._listed = self._addresses = member.gateways
        self._gateways: dict[Channel, float] = {}  # With the silence of each.
        self._checked: set[str] = set()
        self._checked_at = 0.0
        self.gauge = Gauge()  # It is watched only in a relay's own process.
        self._contact = upstream.contact
        self._contact.hurry = self.depot.ask_for_word

    def greet(self, runner: Channel, hello: RunnerHello) -> None:
        self.depot.greet(runner, hello)

    async def serve(self) -> None:
        """Keep in touch with runners and gateways, until cancelled."""
        calls: dict[str, asyncio.Task[None]] = {}
        try:
            async with asyncio.TaskGroup() as group:
                while True:
                    calls = {name: call for name, call in calls.items() if not call.done()}
                    for name in self._addresses:
                        if name not in calls:
                            calls[name] = group.create_task(self._call(name))
                    began = asyncio.get_running_loop().time()
                    await asyncio.sleep(PULSE_SECONDS)
                    self.depot.pulse()
                    self._beat(began)
        finally:
            await self.depot.close()

    async def drain(self) -> None:
        """Take no more calls, and return once those that it has are saved, or cannot be."""
        self.depot.drain()
        began = heard_at = time.monotonic()
        while not self.depot.is_empty and (now := time.monotonic()) < began + DRAIN_SECONDS:
            if self._gateways or self.depot.flying:
                heard_at = now
            elif now > heard_at + ALONE_SECONDS:
                return log.warning("no gateway is left to take the last answers")
            await asyncio.sleep(0.05)

    def _beat(self, since: float) -> None:
        for gateway, silence in self._gateways.items():
            self._gateways[gateway] = 0.0 if gateway.heard >= since else silence + PULSE_SECONDS
            if silence > ABANDON_SECONDS:
                gateway.abort()
        heard = [gateway for gateway, silence in self._gateways.items() if silence <= PULSE_SECONDS]
        chosen, beat = random.choice(heard) if heard else None, self._state()
        for gateway in self._gateways:
            is_asked = gateway is chosen
            gateway.send(beat._replace(loose=self.depot.loose_calls(), tokens=self._due_tokens()) if is_asked else beat)

    def _due_tokens(self) -> tuple[str, ...]:
        """Return the tokens to be checked. A runner whose own is revoked could otherwise go on with an old ticket."""
        tokens, now = {link.token for link in self.depot.links} - {""}, time.monotonic()
        if tokens <= self._checked and now < self._checked_at + _CHECK_SECONDS:
            return ()
        self._checked, self._checked_at = tokens, now
        return tuple(tokens)

    def _state(self) -> RelayBeat:
        depot = self.depot
        beat = RelayBeat(depot.is_draining, depot.flying, (), dict(depot.counters), finishing=depot.finishing())
        return beat._replace(effort=self.gauge.to_report)

    async def _call(self, name: str) -> None:
        is_reported = False
        while address := self._addresses.get(name):
            try:
                gateway = await self._connect(*address)
            except OSError as error:
                if not is_reported:
                    log.warning("cannot reach %s, and will keep trying: %s", name, str(error) or "timed out")
                is_reported = True
            else:
                is_reported = False
                await self._serve_gateway(gateway)
            await asyncio.sleep(random.uniform(0.1, 0.5))

    async def _serve_gateway(self, gateway: Channel) -> None:
        self._gateways[gateway] = 0.0
        try:
            gateway.send(self.hello)
            gateway.send(self._state())
            gateway.start(partial(self._hear, gateway))
            await asyncio.shield(gateway.closed)
        finally:
            del self._gateways[gateway]
            gateway.close()

    def _hear(self, gateway: Channel, message: Any) -> None:
        self._contact.heard()
        if type(message) is Collect:
            self.depot.collect(message, gateway.send)
        elif type(message) is AwaitEnd:
            self.depot.await_end(message, gateway.send)
        elif type(message) is RelayTerms:
            self.depot.opened = message.opened
        elif type(message) is Ban:
            self.depot.ban(message.token)
        elif type(message) is Roll:
            self._addresses = message.gateways | self._listed


def within(config: Config, gateway: Node) -> Relay:
    """Return a spare relay for a gateway's own process and port. It is used only while no relay node serves."""
    return Relay(setup_from(config, gateway), "", Upstream())


async def _serve(setup: Setup) -> None:
    node, secret, stop = setup.node, secrets.token_hex(32), asyncio.Event()
    relay = Relay(setup, secret, Upstream())

    def on_signal(number: int) -> None:
        if stop.is_set():
            signal.signal(number, signal.SIG_DFL)
            signal.raise_signal(number)
        stop.set()

    def accept(runner: Channel) -> None:
        runner.start(partial(relay.greet, runner))

    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, on_signal, number)
    context = tls.serving(setup.credentials) if setup.credentials else None
    try:
        listener = await channel.listen(node.listen, node.ports["channel"], secret, accept, context)
    except OSError as error:
        raise UsageError(
            f"{node.name} cannot listen on {node.listen} ({error.strerror}): stop what uses its port, "
            "or change its address in cluster.toml"
        ) from None
    log.info("%s is serving at %s", node.name, node.address("channel"))
    async with garbage.collected(), asyncio.TaskGroup() as group:
        serving, gauging = group.create_task(relay.serve()), group.create_task(relay.gauge.watch())
        await stop.wait()
        log.info("draining %d calls", relay.depot.flying)
        await relay.drain()
        serving.cancel()
        gauging.cancel()
    listener.close()


def main(setup: Setup) -> None:
    """Run a relay until a signal has drained it. A second signal ends it at once."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    machine.allow_most_files()
    gc.freeze()
    uvloop.run(_serve(setup))
