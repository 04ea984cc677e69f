"""All that a gateway of a large cluster deals with: runners, clients and other gateways."""

import asyncio
import itertools
import math
import random
import threading
from collections import Counter
from contextlib import suppress

import psutil
import psycopg

from lookahead.calls.holdings import Holdings
from lookahead.calls.home import Home
from lookahead.client.gateways import Gateways
from lookahead.core import bundle, machine
from lookahead.core.channel import connect
from lookahead.core.job import Job
from lookahead.core.membership import Identity, grant
from lookahead.core.nodes import BEAT_SECONDS, Assign, Beat, Envelope, Hello
from lookahead.core.relaying import RelayRoll
from lookahead.runner.links import IDLE_BEATS, Link, Links
from lookahead.runner.outlets import Exits, Outlets
from lookahead.runner.relays import RelayLinks
from lookahead.upstream.client import Upstream
from replay.echo import Echo, Tape
from replay.player import Player
from replay.rig import GATEWAY

_FOLDER = bundle.serialise([])
_TIME_LIMIT, _PLACES = 1000, 100
_BUSY_LINKS = 5  # About so many of a runner's links have a run.
_MIRROR_SECONDS = 0.4
_MIRROR = """
    EXPLAIN (ANALYZE, WAL, TIMING OFF, FORMAT JSON)
    INSERT INTO lookahead.gateways
    SELECT 'mirror' || n || '/' || split_part(boot, '/', 2), state, beat, 0,
        jsonb_build_object('slots:model', least((held ->> 'slots:model')::int, %(slots)s)), report
    FROM lookahead.gateways, generate_series(1, %(others)s) n WHERE starts_with(boot, %(real)s)
    ON CONFLICT (boot) DO UPDATE SET beat = gateways.beat + 1, held = excluded.held, report = excluded.report
"""


class Crowd:
    def __init__(self, cluster, gateways, tasks):
        """`gateways` counts the real one too. `tasks` is the group in which all that this does is to run."""
        self.counts = Counter()
        self._cluster, self._gateways, self._tasks = cluster, gateways, tasks
        self.waits, self.is_over = [], False
        self._upstream, self._tls, self._homes = Upstream(may_muffle=False, may_bind=False), cluster.client_tls(), []
        self._numbers = itertools.count()
        self._parts = {}  # By run, until it is assigned: its events, or None for an echo, and its tape.

    async def join(self, runners, with_room):
        """Connect so many runners. Only some have room for runs, and only those call the relay."""
        await asyncio.to_thread(
            Gateways(self._cluster).ask, "upload", bundle.hash_of(_FOLDER), bundle.compress(_FOLDER)
        )
        for first in range(0, runners, 50):
            await asyncio.gather(*(self._join(n, n < with_room) for n in range(first, min(runners, first + 50))))

    async def run(self, program, events, lags=()):
        """Play a run to its end. An echo of it begins after each of the `lags`."""
        tape = Tape()
        for lag in lags:
            self._tasks.create_task(self._run(program, None, tape, lag))
        await self._run(program, events, tape)

    async def _run(self, program, events, tape, delay=0.0):
        """Submit a run with the real client, and follow it to its end."""
        await asyncio.sleep(delay)
        name, loop = f"run-{next(self._numbers)}", asyncio.get_running_loop()
        self._parts[name], state = (events, tape), loop.create_future()

        def attend():
            try:
                gateways = Gateways(self._cluster)
                job = Job(bundle.hash_of(_FOLDER), "script.py", code=program, time_limit=_TIME_LIMIT)
                gateways.ask("submit", name, job, {})
                *_, end = gateways.stream("follow", lambda: (name, (0, 0)))
                outcome = end.value.state
            except Exception as error:
                outcome = repr(error)
            with suppress(RuntimeError):  # The measurement is over.
                loop.call_soon_threadsafe(lambda: state.done() or state.set_result(outcome))

        threading.Thread(target=attend, daemon=True).start()
        if await state != "finished":
            raise RuntimeError(f"a run of {program} has ended as {state.result()}")

    async def mirror(self, conninfo, slots):
        """Keep rows for the other gateways that repeat the real one's demand. They cost it CPU, and never compete."""
        values = {"slots": slots, "others": self._gateways - 1, "real": GATEWAY}
        async with await psycopg.AsyncConnection.connect(conninfo, autocommit=True) as store:
            backend = psutil.Process(store.info.backend_pid)
            await store.execute("SET synchronous_commit = off")
            while True:
                with suppress(psycopg.errors.DeadlockDetected):
                    [[report]] = await (await store.execute(_MIRROR, values)).fetchone()
                    self.counts.update(mirror_transactions=1, mirror_log_bytes=report["Plan"]["WAL Bytes"])
                    self.counts["mirror_primary"] = sum(backend.cpu_times()[:2])
                await asyncio.sleep(_MIRROR_SECONDS)

    async def _join(self, number, has_room):
        node = self._cluster.node(GATEWAY)
        membership = grant(self._cluster, Identity(f"runner{number}"))
        runner = _Runner(membership, self._upstream, self._tasks, self, has_room)
        self._homes.append(runner.home)
        await runner.join(node.host, node.ports["channel"], self._tls, self._gateways)

    def take_part(self, run):
        if run not in self._parts:
            self.counts["wrong"] += 1  # It has been restarted.
        return self._parts.pop(run, None)

    def count(self, way, message):
        self.counts[way, type(message.message if type(message) is Envelope else message).__name__] += 1

    async def close(self):
        for home in self._homes:
            await home.close()


class _Runner:
    """A runner's links and sessions, with nothing that starts a script."""

    def __init__(self, membership, upstream, tasks, crowd, has_room):
        self._membership, self._tasks, self._crowd, self._has_room = membership, tasks, crowd, has_room
        self._links = Links(Holdings(f"disk-{membership.identity.name}", "boot"))
        self.home = Home(self._links.holdings, upstream)

    async def join(self, host, port, tls, gateways):
        (identity, key, *_), links = self._membership, self._links
        self._relays = RelayLinks(lambda: identity, lambda it: connect(it.host, it.port, it.key, tls, identity.mark))
        self._exits = Exits(identity.name, self._relays, self.home.upstream, True)
        channel = await connect(host, port, key, tls, identity.mark)
        send = channel.send
        channel.send = lambda message: self._crowd.count("up", message) or send(message)
        links.open.add(link := Link(channel, links.holdings.open()))
        channel.send(
            Hello(identity.name, machine.identity(), _PLACES, "boot", cores_name=id(self), link=link.slots.name)
        )
        channel.send(self._state(link))
        channel.start(lambda message: self._hear(link, message))
        self._tasks.create_task(self._beat(link, max(1, math.ceil((gateways - _BUSY_LINKS) / IDLE_BEATS))))
        if self._has_room:
            self._tasks.create_task(self._relays.serve())
            await self._relays.await_link()

    def _state(self, link):
        return Beat(len(link.attempts) if self._has_room else _PLACES, load=random.random() / 10)

    async def _beat(self, link, stride):
        await asyncio.sleep(random.random() * BEAT_SECONDS)
        while True:
            link.beat(self._state(link), stride)
            await asyncio.sleep(BEAT_SECONDS)

    def _hear(self, link, message):
        self._crowd.count("down", message)
        if self._links.receive(link, message) or self._crowd.is_over:
            return
        if type(message) is RelayRoll:
            self._relays.hear(link, message)
        elif type(message) is Assign and (part := self._crowd.take_part(message.run)):
            events, tape = part
            if events is None:
                self._links.hold(link, echo := Echo(message, link.channel.send))
                self._tasks.create_task(echo.play(tape, self._crowd.counts))
                return
            player = Player(self.home, message, link.channel.send, self._links.deliver, link.slots.name, tape)
            session, ticket = player.stay.session, self._links.tickets.for_script(message.run, message.epoch)
            session.outlet = Outlets(self._exits, ticket, session.recorder, session.line)
            self._links.hold(link, player)
            self._tasks.create_task(self._attend(player, link, events, tape))

    async def _attend(self, player, link, events, tape):
        await player.play(events, self._crowd.counts, self._crowd.waits)
        self._links.ended(player, link)
        await player.see_out()
        tape.end()
