"""Decides which runners a gateway listens to, and of which runs each may speak. See `core.membership`."""

from __future__ import annotations

import asyncio
import hmac
import logging
import re
from collections.abc import Callable, Coroutine
from typing import Any

from lookahead.core.callers import Caller
from lookahead.core.channel import Channel
from lookahead.core.config import Config
from lookahead.core.handover import Gone, Strays
from lookahead.core.membership import Dismissed, Identity, Roll, Ticket, Ticketed, listed_gateways, ticket_for
from lookahead.core.nodes import FilePiece, LateRows, Outcome
from lookahead.core.relaying import Ban
from lookahead.gateway.front.tokens import Tokens
from lookahead.gateway.members.fleet import Fleet, Runner
from lookahead.gateway.members.peers import Peers
from lookahead.gateway.members.relays import Relays

log = logging.getLogger(__name__)

_ROLL_SECONDS = 0.25


def identity_for(config: Config, caller: Caller, host: str, disk: str) -> Identity:
    """Name a runner that joins. It gets the same name again for the same folder, and cannot choose another's."""
    label = re.sub(r"[^a-z0-9-]", "", host.lower().partition(".")[0])[:26] or "runner"
    number = hmac.digest(config.data_keys("runner names")[0], ascii((caller.token, host, disk)).encode(), "sha256")
    return Identity(f"{label}-{number.hex()[:12]}", caller.token, caller.team)


class Warrants:
    def __init__(
        self,
        config: Config,
        fleet: Fleet,
        relays: Relays,
        peers: Peers,
        tokens: Tokens,
        spawn: Callable[[Coroutine[Any, Any, None]], object],
    ) -> None:
        self._fleet, self._peers, self._tokens, self._spawn = fleet, peers, tokens, spawn
        self._relays = relays
        fleet.admit, relays.on_greeting = self._admit, lambda channel: channel.send(self._roll)
        relays.on_token = lambda channel, token: spawn(self._vet_for_relay(channel, token))
        self._key = config.data_keys("tickets")[0]  # Scripts outlive a rotation of the secret, and so must this.
        self._listed = listed_gateways(config)
        self._roll = Roll(self._listed)

    def ticket(self, runner: str, run: str, born: int) -> Ticket:
        return ticket_for(self._key, runner, run, born)

    def believed(self, runner: Runner, message: Any) -> Any:
        """Return a message that is about no live attempt, without its tickets, or None if it lacks one."""
        message, tickets = message if type(message) is Ticketed else (message, ())
        if not runner.channel.mark:  # It has the cluster's secret.
            return message
        if type(message) is FilePiece:
            return message if message.run in runner.guests else None
        name = runner.identity.name
        held = {it[:2] for it in tickets if hmac.compare_digest(it.proof, self.ticket(name, *it[:2]).proof)}
        if type(message) is Strays:
            return Strays(tuple(script for script in message.scripts if (script[0], script[2]) in held))
        if type(message) is Gone:
            return message if message in held else None
        if type(message) is LateRows:
            return message if message[:2] in held else None
        if type(message) is Outcome:
            return message if any(run == message.run and born <= message.epoch for run, born in held) else None
        return message

    def _admit(self, runner: Runner) -> bool:
        name, channel = runner.identity.name, runner.channel
        if channel.mark:
            if channel.mark != runner.identity.mark:
                log.warning("a runner that calls itself %r has the key of another", name)
                return False
            runner.entrust = lambda run, born: channel.send(self.ticket(name, run, born))
            channel.send(self._roll)
        if runner.is_vetted:
            self._relays.introduce(channel)
        if runner.identity.token:
            runner.local = runner.local and channel.is_within_machine  # Its own word would open this loopback to teams.
            self._spawn(self._vet(runner))
        return True

    async def _vet(self, runner: Runner) -> None:
        """Let a runner have runs once its token is found valid, and until that is revoked."""

        def dismiss() -> None:
            log.warning("the token of %s has been revoked", runner.name)
            runner.channel.send(Dismissed())
            runner.channel.close()

        if (holder := await self._tokens.holder(runner.identity.token)) is None:
            return dismiss()
        runner.is_vetted = True
        self._relays.introduce(runner.channel)
        with self._tokens.watching(holder[1], dismiss):
            await asyncio.shield(runner.channel.closed)

    async def _vet_for_relay(self, relay: Channel, token: str) -> None:
        if await self._tokens.holder(token) is None:
            relay.send(Ban(token))

    async def call_roll(self) -> None:
        """Tell the runners and relays of each gateway that comes or goes."""
        while True:
            reports = (member.report for member in self._peers.members if member.state != "dead")
            roll = Roll(self._listed | {report.name: report.address for report in reports if report.address})
            if roll != self._roll:
                self._roll = roll
                for runner in self._fleet.runners:
                    runner.channel.send(roll)
                for relay in self._relays.by_name.values():
                    relay.channel.send(roll)
            await asyncio.sleep(_ROLL_SECONDS)
