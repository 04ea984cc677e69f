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

from lookahead.client.gateways import Gateways
from lookahead.core import bundle, machine
from lookahead.core.channel import connect
from lookahead.core.job import Job
from lookahead.core.nodes import BEAT_SECONDS, Assign, Beat, Envelope, Hello, Revoke
from lookahead.core.orders import Landed, Send, Steer, link_name
from lookahead.runner.links import IDLE_BEATS, Link
from lookahead.runner.sender import Line
from lookahead.upstream.client import Upstream
from replay.player import Player
from replay.rig import GATEWAY

_FOLDER = bundle.serialise([])
_TIME_LIMIT = 1000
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
        self._upstream = Upstream(may_muffle=False)
        self._numbers = itertools.count()
        self._events = {}  # By run, until it is assigned.

    async def join(self, runners):
        await asyncio.to_thread(
            Gateways(self._cluster).ask, "upload", bundle.hash_of(_FOLDER), bundle.compress(_FOLDER)
        )
        for first in range(0, runners, 50):
            await asyncio.gather(*map(self._join, range(first, min(runners, first + 50))))

    async def run(self, program, events):
        """Submit a run with the real client, and follow it to its end."""
        name, loop = f"run-{next(self._numbers)}", asyncio.get_running_loop()
        self._events[name], state = events, loop.create_future()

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

    async def _join(self, number):
        node = self._cluster.node(GATEWAY)
        channel = await connect(node.host, node.ports["channel"], self._cluster.secret, self._cluster.client_tls())
        link = Link(channel, Line(link_name(f"disk{number}", "boot", 0), channel.send, self._upstream))
        channel.send(Hello(f"runner{number}", machine.identity(), 100, "boot", cores_name=number, link=link.line.name))
        channel.start(lambda message: self._hear(link, message))
        self._tasks.create_task(self._beat(link))

    async def _beat(self, link):
        stride = max(1, math.ceil((self._gateways - _BUSY_LINKS) / IDLE_BEATS))
        await asyncio.sleep(random.random() * BEAT_SECONDS)
        while True:
            link.beat(Beat(len(link.attempts), load=random.random() / 10), stride)
            await asyncio.sleep(BEAT_SECONDS)

    def _hear(self, link, message):
        kind, player = type(message), link.attempts.get(getattr(message, "run", None))
        if kind is Envelope and player:
            player.uplink.from_gateway(message.message)
        elif kind is Send and player and player.uplink.carry_out(message, link.line):
            self.counts["sent_by_runners"] += 1
        elif kind is Send:
            link.channel.send(Landed(message.number))
        elif kind is Steer:
            link.line.steer(message)
        elif kind is Assign and message.run in self._events:
            player = Player(message, link.channel.send, self._events.pop(message.run), self.counts)
            link.attempts[message.run] = player
            self._tasks.create_task(player.play())
        elif kind is Assign:
            self.counts["wrong"] += 1  # It has been restarted.
        elif kind is Revoke and player:
            link.attempts.pop(message.run).uplink.close()
