"""A runner: it keeps a connection to every gateway, and runs the attempts that they assign."""

from __future__ import annotations

import asyncio
import logging
import math
import os
import random
import signal
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from lookahead.calls.holdings import Holdings
from lookahead.calls.home import Home
from lookahead.core import machine
from lookahead.core.effort import Gauge
from lookahead.core.errors import UsageError
from lookahead.core.handover import Gone
from lookahead.core.lag import Lag
from lookahead.core.membership import Dismissed, Roll
from lookahead.core.nodes import (
    BEAT_SECONDS,
    DRAINING_FILE,
    SILENT_SECONDS,
    Alive,
    Assign,
    Beat,
    Ended,
    Evict,
    FilePieceKept,
    Hello,
    Inquire,
    Prepare,
)
from lookahead.core.packs import PackAnswer
from lookahead.core.relaying import RelayRoll
from lookahead.process import proc
from lookahead.runner import family
from lookahead.runner.attempt import Attempt
from lookahead.runner.courier import Courier
from lookahead.runner.crew import Crew
from lookahead.runner.harvest import Harvester
from lookahead.runner.links import ALONE_SECONDS, Link, Links, Redial
from lookahead.runner.outlets import Exits, Outlets
from lookahead.runner.pulse import Pulse
from lookahead.runner.relays import RelayLinks
from lookahead.runner.roster import Join, Roster
from lookahead.runner.setup import Setup
from lookahead.runner.workshop import Workshop
from lookahead.upstream.client import Upstream

log = logging.getLogger(__name__)

REST_SECONDS = 10.0  # A runner that cannot start scripts has none, so it would attract them all. It says it is full.
PRUNE_SECONDS = 600.0
REJOIN_SECONDS = 3.0


class Runner:
    def __init__(self, setup: Setup, join: Join | None) -> None:
        self._setup, self._member = setup, setup.member
        self._node = node = setup.node
        self._roster, self._join = Roster(setup.membership), join
        self.is_dismissed = False
        self._workshop = Workshop(setup)
        self._pressure = self._workshop.pressure
        self._boot = os.urandom(8).hex()
        self._disk = machine.folder_name(node.data)
        if member := self._member:
            self._boot, self._disk = f"{member.boot}+{self._boot}", self._disk and f"{self._disk}+{member.number}"
        self._crew = Crew(self._boot)
        self._pulse = Pulse(self._roster, self._boot)
        self._links = Links(Holdings(self._disk or self._boot, self._boot))
        self._hub = Home(self._links.holdings, Upstream(may_muffle=False, may_bind=False))
        self._relays = RelayLinks(lambda: self._roster.membership.identity, self._roster.connect_relay, setup.node.zone)
        self._exits = Exits(self._node.name, self._relays, self._hub.upstream, self._node.sends_calls)
        self._harvester = Harvester(Courier(self._links.channel_of))
        self._attempts: dict[Attempt, asyncio.Task[None]] = {}
        self._seeing_out: dict[Attempt, asyncio.Task[None]] = {}  # Their scripts have ended, and their sessions not.
        self._draining = self._evicting = self._leaving = False
        self._lag, self._effort = Lag(), Gauge()
        self._resting_until = 0.0

    @property
    def _capacity(self) -> int:
        reading = self._pressure.reading
        return math.ceil((self._node.capacity or 0) / reading.processes) or reading.capacity

    async def serve(self) -> None:
        """Returns when it has drained."""
        self._handle_signals()
        await self._workshop.try_walls()
        self._pulse.beaten()
        async with asyncio.TaskGroup() as group:
            chores = [group.create_task(self._call_all()), group.create_task(self._stay_joined())]
            chores += group.create_task(self._prune()), group.create_task(self._gauge())
            chores += group.create_task(self._lag.watch(self._round_trip)), group.create_task(self._relays.serve())
            chores.append(group.create_task(self._effort.watch()))
            while not self._leaving and (not self._draining or self._attempts or self._unsettled() or self._crew):
                await asyncio.sleep(BEAT_SECONDS)
                self._links.check()
                self._beat()
                self._evict()
                if self._member:  # Only the first process can join again, so this one makes way for a new one.
                    self._draining |= self._links.alone_seconds > ALONE_SECONDS
                elif self._draining:
                    self._name_runs()
                else:
                    setup = self._setup._replace(membership=self._roster.membership)
                    self._crew.tend(setup, self._pressure.cores, self._pressure.reading.load)
            for channel in (channels := self._links.channels()):
                channel.close()
            if channels:
                await asyncio.wait([channel.closed for channel in channels], timeout=SILENT_SECONDS)
            for chore in chores:
                chore.cancel()
        await self._workshop.enclosures.close()

    def _handle_signals(self) -> None:
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, self._drain, number == signal.SIGTERM)

    def _drain(self, evict: bool) -> None:
        """Take no more runs. The same request again, or a milder one, means that it has to leave at once."""
        self._leaving = not self._member and (self._evicting or (self._draining and not evict))
        self._crew.pass_on(signal.SIGTERM if evict else signal.SIGINT)
        self._draining, self._evicting = True, evict
        doing = "handing over" if evict else "draining"
        log.info("leaving now" if self._leaving else f"{doing} {self._running()} scripts")
        self._beat()
        self._evict()

    def _evict(self) -> None:
        for link in self._links.open if self._evicting or self._lag.seconds else ():
            if runs := tuple(run for run, attempt in link.attempts.items() if self._is_worth_moving(attempt)):
                link.channel.send(Evict(runs))

    def _is_worth_moving(self, attempt: Attempt) -> bool:
        """A script that moves computes everything again, so it bears a slow runner for as long as that would take."""
        if not attempt.pid:
            return not attempt.adoptable  # It has yet to start. One that has ended only has its files left to save.
        return self._evicting or proc.cpu_seconds(attempt.pid)[0] < self._lag.lasted

    def _round_trip(self) -> float:
        return min((channel.acknowledgements.round_trip for channel in self._links.channels()), default=0.0)

    def _unsettled(self) -> set[str]:
        """Return the runs whose scripts have ended, and for which this runner still has work."""
        sending = (each for each in self._seeing_out if each.stay and each.stay.session.flights)
        return self._links.unsettled() | {attempt.assign.run for attempt in sending}

    def _name_runs(self) -> None:
        runs = {attempt.assign.run for attempt in self._attempts} | self._unsettled()
        with suppress(OSError):
            Path(self._node.data, DRAINING_FILE).write_text("".join(f"{run}\n" for run in sorted(runs)))

    async def _call_all(self) -> None:
        calls: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                calls = {gateway: call for gateway, call in calls.items() if not call.done()}
                for gateway in self._roster.gateways:
                    if gateway not in calls:
                        calls[gateway] = group.create_task(self._call(gateway))
                await asyncio.sleep(BEAT_SECONDS)

    async def _stay_joined(self) -> None:
        """Join again while no gateway answers. They may all have been replaced, or the secret rotated."""
        while self._join:
            await asyncio.sleep(random.uniform(0.5, 1.5) * REJOIN_SECONDS)
            if not self._links.open:
                self._roster.renew_by(self._join)

    async def _call(self, gateway: str) -> None:
        reported, redial = False, Redial()
        while gateway in self._roster.gateways:
            try:
                channel = await self._roster.connect(gateway)
            except OSError as error:
                if not reported:
                    log.warning("cannot reach %s, and will keep trying: %s", gateway, str(error) or "timed out")
                reported = True
                pause = redial.after_failure(error)
            else:
                log.info("connected to %s", gateway)
                reported, began = False, time.monotonic()
                await self._serve_link(Link(channel, self._links.holdings.open()))
                pause = redial.after_link(time.monotonic() - began)
                log.warning("the connection to %s has ended", gateway)
            await asyncio.sleep(pause)

    async def _serve_link(self, link: Link) -> None:
        self._links.open.add(link)
        try:
            hello = Hello(self._node.name, machine.identity(), self._capacity, self._boot)
            hello = hello._replace(
                cores=self._pressure.cores, cores_name=self._pressure.cores_name, zone=self._node.zone
            )
            _, token, team = self._roster.membership.identity
            hello = hello._replace(token=token, team=team, lacks_walls=not self._workshop.has_walls)
            hello = hello._replace(lacks_moat=not self._workshop.has_moat)
            hello = hello._replace(link=link.slots.name, member=self._member.number if self._member else 0)
            link.channel.send(hello._replace(process=tuple(machine.Process.current()), disk=self._disk))
            link.channel.send(self._state())
            link.channel.start(partial(self._receive, link))
            await asyncio.shield(link.channel.closed)
        finally:
            for task in link.preparing:
                task.cancel()
            self._links.close(link)
            self._relays.hear(link, None)
            self._beat()

    def _receive(self, link: Link, message: Any) -> None:
        if self._links.receive(link, message):
            return
        if type(message) is Assign:
            self._accept(link, message)
        elif type(message) is Alive and message.wants_beat:
            link.channel.send(self._state())
        elif type(message) is Roll:
            self._roster.hear(message.gateways)
        elif type(message) is RelayRoll:
            self._relays.hear(link, message)
        elif type(message) is Dismissed:
            self.is_dismissed = self._leaving = True
        elif type(message) is Prepare:
            self._prepare(link, message)
        elif type(message) in (FilePieceKept, PackAnswer):
            self._harvester.courier.hear(message)
        elif type(message) is Inquire and message not in (attempt.assign[:2] for attempt in self._attempts):
            self._links.deliver(Gone(*message))

    def _prepare(self, link: Link, asked: Prepare) -> None:
        if not self._draining and not self._pressure.reading.is_crowded:
            link.preparing.add(task := asyncio.create_task(self._workshop.prepare(asked, link.fetch)))
            task.add_done_callback(link.preparing.discard)

    def _accept(self, link: Link, assign: Assign) -> None:
        saved, rows, link.saved, link.rows = link.saved, link.rows, {}, []
        if self._draining or self._running() >= self._capacity:
            link.channel.send(self._state())
            link.channel.send(Ended(assign.run, assign.epoch, f"{self._node.name} has no room", blame=False))
            return
        try:
            attempt = Attempt(self._hub, assign, link.channel.send, self._links.deliver, saved, rows, link.slots.name)
        except Exception as error:  # One run's record must not close the connection that the others share.
            log.exception("the record of run %r cannot be read", assign.run)
            reason = f"its record could not be read ({type(error).__name__}): see the log of {self._node.name}"
            link.channel.send(Ended(assign.run, assign.epoch, reason, blame=True, final=True))
            return
        if session := attempt.stay and attempt.stay.session:
            ticket = self._links.tickets.for_script(assign.run, assign.epoch)
            session.outlet = Outlets(self._exits, ticket, session.recorder, session.line)
        self._links.hold(link, attempt)
        self._attempts[attempt] = asyncio.create_task(
            attempt.run(self._workshop, link.fetch, self._harvester, self._beat)
        )
        self._attempts[attempt].add_done_callback(lambda _: self._forget(attempt, link))

    def _forget(self, attempt: Attempt, link: Link) -> None:
        del self._attempts[attempt]
        if attempt.runner_unfit:
            self._resting_until = time.monotonic() + REST_SECONDS
            self._beat()
        self._links.ended(attempt, link)
        self._seeing_out[attempt] = asyncio.create_task(attempt.see_out())
        self._seeing_out[attempt].add_done_callback(lambda _: self._seeing_out.pop(attempt))

    def _running(self) -> int:
        if time.monotonic() < self._resting_until:
            return self._capacity
        return sum(not attempt.over for attempt in self._attempts)

    def _state(self) -> Beat:
        finishing = {attempt.assign.run for attempt in (*self._attempts, *self._seeing_out) if attempt.finishing}
        finishing |= self._links.finishing()
        suspects = sum(attempt.suspect and not attempt.over for attempt in self._attempts)
        running, reading = self._running(), self._pressure.reading
        unstarted = sum(not (attempt.pid or attempt.over) for attempt in self._attempts)
        cpu_capacity = running - unstarted + min(reading.cpu_room, reading.memory_room)
        beat = Beat(running, self._draining, tuple(finishing), self._capacity, reading.load, suspects, cpu_capacity)
        return beat._replace(is_slow=bool(self._lag.to_report), effort=self._effort.to_report)

    def _beat(self) -> None:
        self._pulse.beaten()
        self._links.beat(self._state())
        self._workshop.interpreters.expire()

    async def _gauge(self) -> None:
        while True:
            scripts = [attempt.pid for attempt in self._attempts if attempt.pid]
            expected = sum(attempt.assign.cores for attempt in self._attempts if not attempt.over)
            passing = sum(attempt.is_passing for attempt in self._attempts)
            await asyncio.to_thread(self._pressure.sample, scripts, expected, passing)
            for attempt in self._attempts:
                attempt.look_for_rest()
            self._links.forget_tickets({attempt.assign.run for attempt in (*self._attempts, *self._seeing_out)})
            await asyncio.sleep(BEAT_SECONDS)

    async def _prune(self) -> None:
        while True:
            try:
                await asyncio.to_thread(self._workshop.prune)
            except OSError as error:
                log.warning("could not prune the caches: %s", error)
            await asyncio.sleep(random.uniform(0.5, 1.5) * PRUNE_SECONDS)


def main(setup: Setup, join: Join | None = None) -> None:
    """Blocks until the runner has handed over its runs after SIGTERM, or has finished them after SIGINT."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    machine.allow_most_files()
    if setup.member:
        family.die_with(setup.member.leader)

    async def serve() -> Runner:
        await (runner := Runner(setup, join)).serve()
        return runner

    if asyncio.run(serve()).is_dismissed:
        raise UsageError("this runner's token has been revoked: start it with another")
