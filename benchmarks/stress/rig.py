"""What the stress scripts share: a cluster on loopback, a model server, stand-in runners, clients and a meter.

Gateways, the store and the client are the product's own. A stand-in runner is the product's links, sessions and
outlets around a coroutine in place of a script, so it is adopted, resumed and hung up on as a real one is. It
has no shadow, no folder and no `Pulse`. The gateways have the first cores to themselves, and all else shares the rest.

STRESS_KEEP names a folder that gets the logs and samples.
"""

import asyncio
import hashlib
import http.client
import itertools
import json
import logging
import math
import multiprocessing
import os
import random
import shutil
import signal
import socket
import tempfile
import threading
import time
import zlib
from collections import Counter, defaultdict
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import psutil
import psycopg
import uvloop

from lookahead import Client
from lookahead.calls.holdings import Holdings
from lookahead.calls.home import Home
from lookahead.chaos.controls import Operator
from lookahead.cluster import layout
from lookahead.cluster.node import pid_of
from lookahead.core import garbage, machine, wire
from lookahead.core.channel import connect
from lookahead.core.config import Quota
from lookahead.core.effort import Gauge
from lookahead.core.handover import Gone
from lookahead.core.membership import Identity, grant
from lookahead.core.messages import Arrived, Call, Exit, Guess, Kept, Need, Output, Park, Plan, Request, Trail, Trust
from lookahead.core.nodes import TRYOUT, Alive, Assign, Beat, Ended, Hello, Inquire
from lookahead.core.presence import LOOK_SECONDS
from lookahead.core.relaying import RelayRoll
from lookahead.gateway.members.lookout import Lookout
from lookahead.gateway.members.ownership import Watch
from lookahead.process import proc
from lookahead.record import trail
from lookahead.runner.attempt import Attempt
from lookahead.runner.links import Link, Links
from lookahead.runner.outlets import Exits, Outlets
from lookahead.runner.relays import RelayLinks
from lookahead.sim.tls import self_signed
from lookahead.store.members import Member
from lookahead.store.primary import Lane, Primary
from lookahead.upstream.client import Upstream

FORK = multiprocessing.get_context("fork")
CORES = sorted(os.sched_getaffinity(0))
MOST_DISK = 8e9
MODEL_PROCESSES = 4  # One is full at about 600 calls in flight, and then keeps connections waiting.
machine.allow_most_files()
threading.stack_size(256 << 10)


def cut(values, share):
    return sorted(values)[min(len(values) - 1, int(share * len(values)))] if values else math.nan


def finish(figure, is_closed):
    print(figure, flush=True)
    os._exit(0 if is_closed else 1)


class Shared:
    """Named numbers that all forked processes see. They have no lock."""

    def __init__(self, **first):
        self.__dict__.update(
            _at={name: n for n, name in enumerate(first)}, _values=FORK.RawArray("d", [*first.values()])
        )

    def __getattr__(self, name):
        return self._values[self._at[name]]

    def __setattr__(self, name, value):
        self._values[self._at[name]] = value


def spawn(work, *args):
    """Run in a child that ends with its parent."""

    def main():
        import ctypes

        ctypes.CDLL(None).prctl(1, signal.SIGKILL)
        work(*args)

    (process := FORK.Process(target=main, daemon=True)).start()
    return process


# The model.


def proof(body):
    return hashlib.sha256(body[:300]).hexdigest()[:16].encode()


class Model:
    """OpenAI's chat route over TLS. A call takes its `X-Seconds`, and goes on after a hang-up unless `cancellable`.

    A stream has 60 tokens a second in 20 writes. Set `state.slowdown`, or `state.refusing` to a `Retry-After`.
    """

    def __init__(self, cancellable):
        self._cancellable = cancellable
        self._tls, self.root = self_signed(["localhost"])
        self._listener = socket.create_server(("127.0.0.1", 0), backlog=8192)
        self.url = f"https://localhost:{self._listener.getsockname()[1]}"
        self.state = Shared(begun=0, flying=0, peak=0, refused=0, slowdown=1, refusing=0, marked=0)
        self._counting = FORK.Lock()
        self.processes = [spawn(lambda: uvloop.run(self._serve())) for _ in range(MODEL_PROCESSES)]
        self._listener.close()

    async def _serve(self):
        loop, state, streams, cancellable = asyncio.get_running_loop(), self.state, {}, self._cancellable
        counting = self._counting
        event = (
            b'data: {"id":"chatcmpl-1","object":"chat.completion.chunk","created":0,"model":"m","choices":[{"index":0,'
            b'"delta":{"content":"%s"},"finish_reason":%s}]}\n\n'
        )
        whole = (
            b'{"choices":[{"index":0,"message":{"role":"assistant","content":"%s"},"finish_reason":"stop"}],'
            b'"usage":{"prompt_tokens":%d,"completion_tokens":200}}'
        )
        chunk = lambda data: b"%x\r\n%s\r\n" % (len(data), data)  # noqa: E731
        words = [b"".join(chunk(event % (os.urandom(2).hex().encode(), b"null")) for _ in range(3)) for _ in range(997)]

        class Talk(asyncio.Protocol):
            def connection_made(self, transport):
                self.transport, self.data, self.length = transport, bytearray(), None
                self.ending = None

            def connection_lost(self, error):
                if cancellable and self.ending:
                    self.timer.cancel()
                    self.ending()

            def data_received(self, data):
                self.data += data
                if self.length is None and (end := self.data.find(b"\r\n\r\n")) >= 0:
                    self.head, self.data = bytes(self.data[:end]).lower(), self.data[end + 4 :]
                    self.length = int(self.field(b"content-length"))
                if self.length is not None and len(self.data) >= self.length:
                    body, self.data, self.length = self.data, bytearray(), None
                    self.begin(bytes(body[:300]), len(body))

            def field(self, name):
                return self.head.partition(name + b":")[2].split()[0]

            def write(self, data):
                self.transport.is_closing() or self.transport.write(data)

            def answer(self, status, body, more=b""):
                self.write(
                    b"HTTP/1.1 %s\r\nContent-Type: application/json\r\n%sContent-Length: %d\r\n\r\n%s"
                    % (status, more, len(body), body)
                )

            def begin(self, body, size):
                is_model, seconds = b"/completions" in self.head[:40], float(self.field(b"x-seconds"))
                if is_model and state.refusing:
                    with counting:
                        state.refused += 1
                    refusal = b'{"error":{"message":"rate limit","type":"rate_limit_error"}}'
                    return self.answer(b"429 Too Many Requests", refusal, b"Retry-After: %d\r\n" % state.refusing)
                seconds *= state.slowdown if is_model else 1
                self.took = b"X-Seconds: %.3f\r\n" % seconds
                is_marked = is_model and b"x-label: marked" in self.head
                with counting:
                    state.begun += is_model
                    state.flying, state.marked = state.flying + is_model, state.marked + is_marked
                    state.peak = max(state.peak, state.flying)
                if b'"stream": true' in body:
                    head = b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n"
                    self.write(head + self.took + b"\r\n" + chunk(event % (proof(body), b"null")))
                    streams[self] = random.randrange(997)
                self.ending = partial(self.end, body, size, is_model, is_marked)
                self.timer = loop.call_later(seconds, self.ending)

            def end(self, body, size, is_model, is_marked):
                self.ending = None
                with counting:
                    state.flying, state.marked = state.flying - is_model, state.marked - is_marked
                if streams.pop(self, None) is not None:
                    return self.write(chunk(event % (b"", b'"stop"') + b"data: [DONE]\n\n") + b"0\r\n\r\n")
                self.answer(b"200 OK", whole % (proof(body) + os.urandom(400).hex().encode(), size // 4), self.took)

        loop.set_exception_handler(lambda *_: None)
        await loop.create_server(Talk, sock=self._listener, ssl=self._tls, backlog=8192)
        for tick in itertools.count():
            await asyncio.sleep(0.01)
            for talk, phase in streams.items():
                if (phase + tick) % 5 == 0:
                    talk.write(words[(phase + tick * 7) % 997])


# Stand-in runners.

SHAPE = dict(
    rounds=2,  # Each is a call that nobody foresaw, a fan that is guessed once that has ended, and a side effect.
    fan=12,
    wrong=1,  # Guesses in each round that are dropped at its end.
    effects=True,
    streams=0.5,
    seconds=5.0,  # The median of a call. They range from 0.4 to 6 times that, unless `spread` is 0.
    spread=0.6,
    least=8_000,  # Bytes of a request, log-uniform up to `most`. With `grows`, evenly from the first call to the last.
    most=200_000,
    grows=False,
    quotas=0,  # With more than none, a run's calls go under one of model0, model1 and so on.
)
LIGHT = dict(streams=0, least=500, most=2000)  # For loads that are to fill the quota, and not the gateways.
_TEXT = random.Random(0).randbytes(1 << 21).translate((b"etaoinshrdlucmfw    " * 13)[:256])


class _Attempt(Attempt):
    """A runner's attempt, with a coroutine in place of its agent and its script."""

    def __init__(self, runner, link, assign):
        saved, rows, link.saved, link.rows = link.saved, link.rows, {}, []
        super().__init__(runner.home, assign, link.channel.send, runner.links.deliver, saved, rows, link.slots.name)
        self._runner, self._assigned_on = runner, link
        session, ticket = self.stay.session, runner.links.tickets.for_script(assign.run, assign.epoch)
        session.outlet = Outlets(runner.exits, ticket, session.recorder, session.line)
        self._shape = SHAPE | json.loads(assign.job.args[0])
        self._came, self._kept, self._news = defaultdict(list), {}, asyncio.Event()
        self._entries, self._offsets, self._steps = 0, {1: 0, 2: 0}, 0
        self._task = asyncio.create_task(self._play())
        self._task.add_done_callback(self._ended)

    adoptable = property(lambda self: not self.dismissed.is_set() and (self.stay.has_concluded or not self.over))

    def join(self, *args):
        self._runner.counts.adopted += 1
        super().join(*args)

    def _kill(self):
        self._task.cancel()

    def _ended(self, task):
        if not task.cancelled() and task.exception():
            logging.error("a stand-in failed", exc_info=task.exception())
        self._runner.attempts.discard(self)
        self._runner.counts.live -= 1
        self._runner.links.ended(self, self._assigned_on)
        self._runner.home.watch(asyncio.create_task(self.see_out()))

    def _to_agent(self, message):
        if type(message) is Arrived:
            if not message.part.number:
                self._came[message.part.key] = []
                self._kept.pop(message.part.key, None)
            self._came[message.part.key].append(message.part)
        elif type(message) is Kept:
            self._kept[message.key] = message.number
            self._news.set()
        elif type(message) is Park:
            print(f"{self.assign.run} parks in epoch {self.epoch}: {message.reason}", flush=True)
            self._cut_off()

    def _ask(self, name, line, is_effect=False):
        """Return a call's key, its description, its request and its seconds."""
        shape, dice = self._shape, random.Random(f"{self.assign.run} {name}")
        seconds = shape["seconds"] * min(6, max(0.4, dice.lognormvariate(0, shape["spread"])))
        size = int(shape["least"] * (shape["most"] / shape["least"]) ** dice.random())
        if shape["grows"]:
            size = int(shape["least"] + (shape["most"] - shape["least"]) * (self._steps + 1) / shape["rounds"])
        quota = f"model{zlib.crc32(self.assign.run.encode()) % shape['quotas']}" if shape["quotas"] else "model"
        call, path = Call("ask", quota, f"work.py:{line}"), "/v1/chat/completions"
        stream = "true" if dice.random() < shape["streams"] and not is_effect else "false"
        if is_effect:
            call, path, seconds, size = Call("notify", None, f"work.py:{line}"), "/tools/notify", 0.2, 200
        start = 0 if shape["grows"] else dice.randrange(1 << 19)
        body = (
            f'{{"model": "m", "stream": {stream}, "max_tokens": 400, "messages": [{{"role": "user",'
            f' "content": "{self.assign.run} {name} '
        )
        body = body.encode() + _TEXT[start : start + size] + b'"}]}'
        headers = {
            "Host": "localhost",
            "Authorization": f"Bearer {self.assign.run}",
            "Content-Type": "application/json",
        }
        headers |= {
            "X-Seconds": f"{seconds:.3f}",
            "X-Label": self._runner.label or "none",
            "Content-Length": str(len(body)),
        }
        model = self._runner.model
        request = Request(
            "POST", model.url + path, tuple(headers.items()), body, 5.0, 600.0, True, Trust((), model.root)
        )
        request = request._replace(client="tools" if is_effect else "sdk", keep_alive=5.0)
        digest = hashlib.sha256(f"{self.assign.run} {name}".encode()).hexdigest()[:32]
        return f"effect.{name}.{digest}" if is_effect else f"{digest}.0.0.0", call, request, seconds

    def _note(self, entry):
        self._entries += 1
        if self._entries > len(self.assign.trail):
            self._to_session(Trail(self._entries - 1, (trail.encode(entry),), False))

    def _print(self, stream, data):
        at = self._offsets[stream]
        self._offsets[stream] += len(data)
        if at >= self.assign.written[stream - 1][0]:
            self._to_session(Output(stream, at, data))

    async def _call(self, key, call, request, seconds, write=0):
        self._steps += 1
        self._note(trail.Step(self._steps, 0, True, trail.HTTP, call.tool, key[:32], "x" * 60, call.line, key, write))
        for tries in range(1, 100):
            self._to_session(Need(key, call, request, effect=bool(write), is_consumed=False))
            while not ((parts := self._came[key]) and parts[-1].last and self._kept.get(key) == parts[-1].number):
                self._news.clear()
                await self._news.wait()
            del self._came[key]
            if write or (parts[0].head and parts[0].head.status == 200 and not parts[-1].failure):
                break
            self._runner.counts.failures += 1  # As an SDK does, it asks again.
            await asyncio.sleep(min(8, 0.5 * 2**tries) * random.uniform(0.75, 1))
            key = f"{key.rpartition('.')[0]}.{tries}"
        if parts[0].head:  # A provider that is slow takes longer than it was asked to.
            seconds = float({name.lower(): value for name, value in parts[0].head.headers}.get("x-seconds", seconds))
        if not write and proof(request.body) not in b"".join(part.data for part in parts):
            self._runner.counts.wrong += 1
        self._note(trail.End(self._steps, trail.RERUN))
        if self._entries > len(self.assign.trail):
            self._runner.counts.calls += 1
            self._runner.log(f"{self.assign.run} {self._steps} {time.time():.3f} {seconds:.3f}\n")
        self._print(2, b"trace %s\n" % key.encode())

    async def _play(self):
        shape = self._shape
        await asyncio.sleep(0.1)
        self._note(trail.Start(trail.VERSION, b"", None, ""))
        for number in range(1, shape["rounds"] + 1):
            await self._call(*self._ask(f"lead{number}", 1))
            fan = [self._ask(f"fan{number}-{item}", 2) for item in range(shape["fan"] + shape["wrong"])]
            odds = [1.0] * shape["fan"] + [0.5] * shape["wrong"]
            if guesses := tuple(Guess(*ask[:3], each) for ask, each in zip(fan, odds, strict=True))[1:]:
                self._to_session(Plan(guesses, {}, ()))
            for ask in fan[: shape["fan"]]:
                await self._call(*ask)
                await asyncio.sleep(0.005)
            if shape["wrong"]:
                self._to_session(Plan((), {}, tuple(ask[0] for ask in fan[shape["fan"] :])))
            if shape["effects"]:
                await self._call(*self._ask(str(number), 3, is_effect=True), write=number)
        self._print(1, b"done\n")
        self._conclude(Exit(0, {}))


class _Runner:
    """Stands in for `runner.node.Runner`. Its idle links beat as seldom as they would with 36 gateways."""

    def __init__(self, group, name, config, upstream, tls):
        self.counts, self.model, self.log, self.label = group.counts, group.model, group.log, group.label
        self._name, self._zone, self._capacity, self._tls = name, group.zone, group.capacity, tls
        self._gauge = group.gauge
        self._boot, self._membership, self.attempts = os.urandom(8).hex(), grant(config, Identity(name)), set()
        self.links = Links(Holdings(name, self._boot))
        self.home, identity = Home(self.links.holdings, upstream), self._membership.identity
        self._relays = RelayLinks(
            lambda: identity, lambda it: connect(it.host, it.port, it.key, tls, identity.mark), group.zone
        )
        self.exits = Exits(name, self._relays, upstream, True)

    async def serve(self):
        self._calls = [asyncio.create_task(self._call(address)) for address in self._membership.gateways.values()]
        self._calls.append(asyncio.create_task(self._relays.serve()))
        while True:
            await asyncio.sleep(0.5)
            self.links.check()
            self._beat()

    def _state(self):
        beat = Beat(len(self.attempts), False, tuple(self.links.finishing()), self._capacity, random.uniform(0.3, 0.6))
        return beat._replace(effort=self._gauge.to_report)

    def _beat(self):
        state = self._state()
        for link in self.links.open:
            link.beat(state, 7)

    async def _call(self, address):
        while True:
            with suppress(OSError):
                channel = await connect(*address, self._membership.key, self._tls, self._membership.identity.mark)
                self.links.open.add(link := Link(channel, self.links.holdings.open()))
                self.counts.links += 1
                hello = Hello(
                    self._name,
                    machine.identity(),
                    self._capacity,
                    self._boot,
                    8.0,
                    zlib.crc32(self._name.encode()) % 60,
                )
                channel.send(
                    hello._replace(
                        process=tuple(machine.Process.current()), disk=self._name, zone=self._zone, link=link.slots.name
                    )
                )
                channel.send(self._state())
                channel.start(partial(self._receive, link))
                await channel.closed
                self.counts.links, self.counts.hang_ups = self.counts.links - 1, self.counts.hang_ups + 1
                self.links.close(link)
                self._relays.hear(link, None)
                self._beat()
            await asyncio.sleep(random.uniform(0.2, 1.0))

    def _receive(self, link, message):
        if self.links.receive(link, message):
            return
        if type(message) is Assign:
            if message.epoch == TRYOUT or len(self.attempts) >= self._capacity:
                link.saved, link.rows = {}, []
                return link.channel.send(Ended(message.run, message.epoch, "no room", blame=False))
            self.counts.live, self.counts.resumed = self.counts.live + 1, self.counts.resumed + bool(message.trail)
            self.links.hold(link, attempt := _Attempt(self, link, message))
            self.attempts.add(attempt)
        elif type(message) is RelayRoll:
            self._relays.hear(link, message)
        elif type(message) is Alive and message.wants_beat:
            link.channel.send(self._state())
        elif type(message) is Inquire and message not in (attempt.assign[:2] for attempt in self.attempts):
            self.links.deliver(Gone(*message))


class Runners:
    """Stand-ins in one process. Requests of those with the `label` "marked" are counted apart by the model."""

    def __init__(self, cluster, name, count, zone="", capacity=1000, label=""):
        self.model, self.zone, self.capacity, self.label = cluster.model, zone, capacity, label
        self._cluster, self._name, self._count = cluster, name, count
        self.counts = Shared(live=0, calls=0, resumed=0, adopted=0, failures=0, wrong=0, links=0, hang_ups=0, late=0)
        cluster.runners.append(self)
        self.start()

    def start(self):
        self.counts.live = self.counts.links = 0
        self.process = spawn(lambda: uvloop.run(self._serve()))

    async def _serve(self):
        self.log = (self._cluster.folder / f"steps-{self._name}").open("a", buffering=1).write
        config, upstream, tasks = self._cluster.settings, Upstream(may_muffle=False, may_bind=False), []
        tls, self.gauge = config.client_tls(), Gauge()
        tasks.append(asyncio.create_task(self.gauge.watch()))
        async with garbage.collected(rest=60):
            for number in range(self._count):
                tasks.append(
                    asyncio.create_task(_Runner(self, f"{self._name}-{number}", config, upstream, tls).serve())
                )
                await asyncio.sleep(0.006)
            while True:
                due = time.monotonic() + 0.1
                await asyncio.sleep(0.1)
                self.counts.late = max(self.counts.late, time.monotonic() - due)


# The cluster.


class Cluster(Operator):
    def __init__(self, folder):
        super().__init__(folder)
        self.runners, self.clients, self.lost, self.samples, self._pings = [], [], set(), [], {}

    def sql(self, statement, values=None):
        stores = [node for node in self.settings.of_role("store") if node.name not in self.lost]
        options = {"target_session_attrs": "read-write", "options": "-c search_path=lookahead", "connect_timeout": 2}
        with psycopg.connect(self.settings.conninfo(*stores), autocommit=True, **options) as primary:
            cursor = primary.execute(statement, values)
            return cursor.fetchall() if cursor.description else []

    def pid(self, name):
        return pid_of(self.settings, self.settings.node(name))

    def pin(self):
        for core, name in zip(self.gateway_cores, self.gateways, strict=True):
            with suppress(psutil.Error, OSError):
                for thread in psutil.Process(pid).threads() if (pid := self.pid(name)) else ():
                    os.sched_setaffinity(thread.id, {core})

    def _hit(self, number, zone):
        for node in self.settings.nodes:
            if node.zone == zone and (pid := self.pid(node.name)):
                os.killpg(pid, number)
        for group in self.runners:
            if group.zone == zone:
                os.kill(group.process.pid, number)
                group.counts.live = group.counts.links = 0

    def lose_zone(self):
        """Freeze the primary's zone, which then looks like machines that have dropped off the network."""
        [(port,)] = self.sql("SELECT inet_server_port()")
        zone = next(node.zone for node in self.settings.of_role("store") if node.ports["sql"] == port)
        self.lost = {node.name for node in self.settings.nodes if node.zone == zone}
        self._hit(signal.SIGSTOP, zone)
        return zone

    def bring_back(self, zone):
        """Start it anew, as after a power loss."""
        self._hit(signal.SIGKILL, zone)
        time.sleep(1)
        self._cluster("start", *self.lost, "--no-wait")
        self.pin()
        self.lost = set()
        for group in self.runners:
            if group.zone == zone:
                group.start()

    def client(self, team=None):
        if team is None:
            return Client(self.config)
        return Client(self.settings.api_urls[0], self._cluster("token", "create", "--team", team).strip())

    def arrive(self, times, prefix="r", follow=True, client=None, time_limit=1000, **shape):
        """Submit a run at each of these seconds from now, whatever became of the others, and follow it."""

        def work():
            mine = client or self.client()
            shipment, began = mine.pack(self.script), time.time()
            log = (self.folder / f"steps-{prefix}").open("a", buffering=1).write

            def attend(run):
                log(f"{run} 0 {time.time():.3f} 0\n")
                with suppress(Exception):
                    (mine.run if follow else mine.submit)(
                        shipment, [json.dumps(shape)], run_id=run, time_limit=time_limit
                    )

            for number, at in enumerate(times):
                time.sleep(max(0, began + at - time.time()))
                threading.Thread(target=attend, args=(f"{prefix}{number}",)).start()

        self.clients.append(spawn(work))

    def steps(self):
        """Return for each run, by step, when it was first got and how long its call takes. Step 0 is the submit."""
        runs = defaultdict(dict)
        lines = [line.split() for path in self.folder.glob("steps-*") for line in path.read_text().splitlines()]
        for run, step, at, seconds in sorted((line for line in lines if len(line) == 4), key=lambda line: line[2]):
            runs[run.rpartition("/")[2]].setdefault(int(step), (float(at), float(seconds)))
        return runs

    def delays(self, since, until, prefix=""):
        """Return by run the most that a call took beyond its own time, of those asked for between these readings."""
        worst = defaultdict(float)
        for run, steps in self.steps().items():
            for step, (asked, _) in steps.items():
                if run.startswith(prefix) and step and since <= asked - self.began < until and step + 1 in steps:
                    got, seconds = steps[step + 1]
                    worst[run] = max(worst[run], got - asked - seconds)
        return worst

    def _ping(self, node, pings):
        """Keep noting how long a gateway takes over a request that needs no work."""
        link = None
        while True:
            time.sleep(0.25)
            began = time.monotonic()
            try:
                link = link or http.client.HTTPSConnection(
                    node.host, node.ports["api"], timeout=60, context=self.settings.client_tls()
                )
                link.request("GET", "/api/")
                link.getresponse().read()
                pings.at, pings.count, pings.total = (
                    time.monotonic(),
                    pings.count + 1,
                    pings.total + time.monotonic() - began,
                )
            except (OSError, http.client.HTTPException):
                link = None

    def add_lookouts(self, each):
        """Let every gateway stand for `each` more, in one thing only: those knock at gateways whose beats are late.

        They are the product's `Lookout`. They hold no share, depose nobody, and read the beats with their gateway.
        """

        async def main():
            lane, views, beats = Lane(Primary(self.settings.conninfo(), "lookouts"), seconds=1), defaultdict(list), {}
            watchers = {name: (Watch({}, 30), [Lookout() for _ in range(each)]) for name in self.gateways}

            async def read():
                while True:
                    found = await lane.run("SELECT boot, state, beat, term, held, report FROM gateways", barrier=False)
                    for twin in (rows := [Member(*row[:5], wire.unpack(row[5])) for row in found]):
                        if beats.get(twin.boot) != twin.beat:
                            beats[twin.boot], views[twin.report.name] = twin.beat, rows
                            watchers[twin.report.name][0].observe(rows, (), time.monotonic())
                    await asyncio.sleep(0.05)

            reading = asyncio.create_task(read())
            while not reading.done():
                await asyncio.sleep(LOOK_SECONDS)
                for name, (watch, lookouts) in watchers.items():
                    is_up = (pid := self.pid(name)) and proc.status(pid)[:1] != [b"T"]
                    for lookout in lookouts:
                        lookout.look(views[name] if is_up else (), partial(watch.silence, now=time.monotonic()))

        logging.getLogger("lookahead.store.primary").setLevel(logging.ERROR)
        self.clients.append(spawn(lambda: asyncio.run(main())))

    def _cpu(self):
        used = Counter()
        kinds = {"relay": "relays", "store": "store", "etcd": "store"}
        tops = [(kinds.get(node.role, node.name), self.pid(node.name)) for node in self.settings.nodes]
        tops += [
            ("rig", each.pid)
            for each in (*self.model.processes, *self.clients, *(group.process for group in self.runners))
        ]
        for name, pid in tops:
            with suppress(psutil.Error):
                for process in (
                    [top := psutil.Process(pid), *(top.children(True) if name == "store" else ())] if pid else ()
                ):
                    with suppress(psutil.Error):
                        used[name] += sum(process.cpu_times()[:4])
        return used

    def _backlogs(self):
        """Return how many connections wait to be accepted at each gateway: runners', then clients'."""
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines() if " 0A " in line]
        waiting = {int(row[1][-4:], 16): int(row[4][-8:], 16) for row in rows if row[3] == "0A"}
        return [
            [waiting.get(node.ports[port], 0) for node in self.settings.of_role("gateway")]
            for port in ("channel", "api")
        ]

    def count(self, name):
        return int(sum(getattr(group.counts, name) for group in self.runners))

    def sample(self):
        now = dict(
            cpu=self._cpu(),
            t=time.time() - self.began,
            flying=int(self.model.state.flying),
            begun=int(self.model.state.begun),
        )
        now |= {
            name: self.count(name)
            for name in ("live", "calls", "resumed", "adopted", "links", "hang_ups", "wrong", "failures")
        }
        last = (
            self.samples[-1]
            if self.samples
            else dict.fromkeys(
                ("finished", "running", "queued", "stopped", "waiting", "deposed", "busy", "guessing", "needed"), 0
            )
            | {"owned": []}
        )
        try:
            states = Counter(dict(self.sql("SELECT state, count(*) FROM runs GROUP BY 1")))
            rows = [
                (state, term, wire.unpack(report))
                for state, term, report in self.sql("SELECT state, term, report FROM gateways ORDER BY boot")
            ]
            wants = [want for state, _, report in rows if state == "live" for want in report.wants.values()]
            now |= {state: states[state] for state in ("finished", "running", "queued")}
            now |= dict(stopped=states["parked"] + states["failed"], deposed=sum(term for _, term, _ in rows))
            now |= dict(owned=[report.running for state, _, report in rows if state == "live"])
            now |= dict(waiting=sum(want.guesses - want.seats - want.guessing for want in wants))
            now |= {name: sum(getattr(want, name) for want in wants) for name in ("busy", "guessing", "needed")}
        except psycopg.Error:
            now = last | now
        now["ping"], now["backlog"] = [], self._backlogs()
        for name, pings in self._pings.items():
            now["ping"].append(
                math.nan
                if name in self.lost
                else pings.total / pings.count
                if pings.count
                else time.monotonic() - pings.at
            )
            pings.count = pings.total = 0
        now["rig_late"] = max((group.counts.late for group in self.runners), default=0)
        for group in self.runners:
            group.counts.late = 0
        if self.samples:
            took = now["t"] - last["t"]
            now |= dict(
                goodput=(now["finished"] - last["finished"]) / took, call_rate=(now["calls"] - last["calls"]) / took
            )
            now["cores"] = cores = {
                name: (now["cpu"] - last["cpu"])[name] / took for name in (*self.gateways, "relays", "store", "rig")
            }
            used, pings = [cores[name] for name in self.gateways], [each for each in now["ping"] if each == each]
            print(
                f"{now['t']:4.0f}s {now['goodput']:4.1f} runs/s {now['call_rate']:3.0f} calls/s | running "
                f"{now['running']:4} (most {max(now['owned'], default=0)}) "
                f"queued {now['queued']} stopped {now['stopped']} | slots {now['busy']} at the model {now['flying']} "
                f"needed {now['needed']} guesses {now['guessing']} "
                f"waiting {now['waiting']} | links {now['links']} unaccepted {max(now['backlog'][0])} deposed "
                f"{now['deposed']} resumed {now['resumed']} adopted {now['adopted']} | "
                f"cores: gateways {sum(used):.1f} relays {cores['relays']:.1f} "
                f"store {cores['store']:.1f} rig {cores['rig']:.1f} | ping "
                f"{cut(pings, 0.5):.2f} rig late {now['rig_late']:.1f}",
                flush=True,
            )
        self.samples.append(now)
        return now

    def start_clock(self):
        self.began, self.samples = time.time(), []
        for node in self.settings.of_role("gateway"):
            if node.name not in self._pings:
                self._pings[node.name] = Shared(at=time.monotonic(), count=0, total=0)
                self.clients.append(spawn(self._ping, node, self._pings[node.name]))
        self.sample()

    def watch(self, until, every=10, done=lambda sample: False):
        """Print a sample every few seconds until the clock reads `until`."""
        while (left := self.began + until - time.time()) > 0.5:
            time.sleep(min(left, every - (time.time() - self.began) % every))
            if (
                sum(map(_size, [*self.folder.glob("data/*/*/pg_wal/*"), *self.folder.glob("data/*/*/base/*/*")]))
                > MOST_DISK
            ):
                raise SystemExit("the cluster has used too much disk")
            if done(self.sample()):
                return

    def rate(self, field, since, until):
        first, last = (min(self.samples, key=lambda sample: abs(sample["t"] - at)) for at in (since, until))
        return (last[field] - first[field]) / max(1e-9, last["t"] - first["t"])

    def logged(self, *texts):
        logs = "".join((self.folder / "logs" / f"{name}.log").read_text() for name in self.gateways)
        return {text: logs.count(text) for text in texts}

    def await_links(self, count):
        until = time.monotonic() + 40
        while self.count("links") < count * len(self.gateways) and time.monotonic() < until:
            time.sleep(0.2)


def _size(path):
    with suppress(OSError):
        return path.stat().st_size
    return 0


@contextmanager
def cluster(quotas, gateways=3, gateway_cores=None, real_runners=0, cancellable=False):
    """`quotas` gives the slots of each. There are three zones, TLS, and no archive."""
    count = gateway_cores or gateways
    os.sched_setaffinity(0, CORES[count:] or CORES)
    os.environ["LOOKAHEAD_STATE"] = top = tempfile.mkdtemp(prefix="stress-")
    os.chmod(top, 0o755)
    it = Cluster(Path(top, "cluster"))
    made = layout.create(
        it.folder,
        runners=real_runners,
        gateways=gateways,
        quotas={name: Quota(slots, cancellable=cancellable) for name, slots in quotas.items()},
        tls=True,
        zones=3,
    )
    it.settings = layout.remove_nodes(made, ["archive1"])
    it.gateways, it.gateway_cores = it.named("gateway"), [CORES[number % count] for number in range(gateways)]
    (script := Path(top, "code", "work.py")).parent.mkdir()
    script.write_text("pass\n")
    it.script, it.model = script, Model(cancellable)
    signal.signal(signal.SIGTERM, lambda *_: os.kill(os.getpid(), signal.SIGINT))
    try:
        it._cluster("up")
        it.pin()
        yield it
    finally:
        for process in (*it.model.processes, *it.clients, *(group.process for group in it.runners)):
            process.kill()
            process.join()
        for node in it.settings.nodes:
            with suppress(ProcessLookupError):
                (pid := it.pid(node.name)) and os.killpg(pid, signal.SIGKILL)
        it._cluster("down", "--timeout=0")
        if keep := os.environ.get("STRESS_KEEP"):
            shutil.copytree(it.folder / "logs", keep, dirs_exist_ok=True)
            Path(keep, "samples.json").write_text(json.dumps(it.samples))
        shutil.rmtree(top, ignore_errors=True)


def poisson(rate, until, since=0.0, seed=0):
    dice, times = random.Random(seed), []
    while (since := since + dice.expovariate(rate)) < until:
        times.append(since)
    return times
