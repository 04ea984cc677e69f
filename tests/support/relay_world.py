"""The real relays, and the real ends that runners and gateways have of them, on a virtual clock and network.

The store, the server and the script are models. Any node can be killed, paused or cut off between any two messages.
"""

import asyncio
import contextvars
import itertools
import random
from collections import Counter, deque
from functools import partial
from types import SimpleNamespace

from lookahead.calls.line import Leg, Line
from lookahead.calls.outlets import Undelivered
from lookahead.core import config, wire
from lookahead.core.membership import Identity, ticket_for
from lookahead.core.messages import Head, Part, Request
from lookahead.core.nodes import AwaitStream
from lookahead.core.relaying import GO, Direction, RelayBeat, RelayHello, RelayRoll, Throb, Trace
from lookahead.gateway.members.relays import Relays
from lookahead.gateway.runs.outcomes import Outcomes
from lookahead.relay.node import Relay
from lookahead.relay.setup import setup_from
from lookahead.runner.outlets import Exits, Outlets
from lookahead.runner.relays import RelayLinks
from lookahead.store.base import Kind, Row, Run
from lookahead.store.record import Place, Record, part_row, place_row
from lookahead.upstream.deadlines import Contact

RUN = "run"
SECRET = "s" * 32
CONFIG = config.Config("", SECRET, (config.Node("gateway", "gateway", "gateway", "", {"channel": 1}, ""),), {})
TICKET_KEY = CONFIG.data_keys("tickets")[0]
CALLS = "effect.1", "stream.1", "effect.2"
REQUEST = Request("POST", "http://server.test/", (), b"")
_NODE = contextvars.ContextVar("node", default=None)


class Node:
    """One life of a process. Whatever it has scheduled waits while it is paused, and is dropped once it is dead."""

    def __init__(self, name):
        self.name, self.is_dead, self.backlog, self.ends = name, False, None, []
        self.context = contextvars.copy_context()
        self.context.run(_NODE.set, self)

    def start(self, work):
        return asyncio.get_running_loop().create_task(work, context=self.context.copy())


def _gate_callbacks(loop):
    def gated(context, callback, *args):
        node = context.get(_NODE)
        if node and node.backlog is not None:
            node.backlog.append((context, callback, args))
        else:
            callback(*args)

    def schedule(original, *timing_and_call, context=None, timings=0):
        context = contextvars.copy_context() if context is None else context
        timing, call = timing_and_call[:timings], timing_and_call[timings:]
        return original(*timing, gated, context, *call, context=context)

    loop.call_soon, loop.call_at = partial(schedule, loop.call_soon), partial(schedule, loop.call_at, timings=1)


class End:
    """One end of a connection, as `core.channel.Channel`."""

    is_within_machine = True

    def __init__(self, world, node, mark):
        self.world, self.node, self.mark, self.other = world, node, mark, None
        self.loop = asyncio.get_running_loop()
        self.closed, self.heard = self.loop.create_future(), self.loop.time()
        self._receive, self._inbox, self._outbox = None, deque(), deque()
        node.ends.append(self)

    def start(self, receive):
        self._receive = receive
        while self._inbox and not self.closed.done():
            self._receive(self._inbox.popleft())

    def send(self, message):
        if not self.closed.done():
            self.world.goes += type(message) is Direction and message.how == GO
            self._post(message if type(message) is tuple else wire.unpack(wire.pack(message)))

    def close(self):
        if not self.closed.done():
            self.closed.set_result(None)
            self._post(None)

    abort = close

    def _post(self, message):
        self._outbox.append(message)
        self.loop.call_later(self.world.rng.uniform(0.001, 0.003), self.carry, context=contextvars.Context())

    def carry(self):
        """Pass one message to the other end's kernel, unless the network is cut."""
        if self._outbox and not self.world.is_cut(self.node, self.other.node):
            self.world.point(self._outbox[0])
            if self._outbox and not self.world.is_cut(self.node, self.other.node):
                self.loop.call_soon(self.other._arrive, self._outbox.popleft(), context=self.other.node.context)

    def _arrive(self, message):
        if self.closed.done():
            return
        self.heard = self.loop.time()
        if message is None:
            self.closed.set_result(None)
        else:
            self._inbox.append(message)
            if self._receive:
                self.start(self._receive)
                self.world.point(message)


class Store:
    def __init__(self):
        self.state, self.born, self._rows = "running", 0, {}

    def add(self, rows):
        for row in rows:
            self._rows.setdefault(row[:3], row)

    def record(self):
        return Record(self._rows.values())

    async def rows(self, run, kinds, key=None):
        await asyncio.sleep(0.002)
        return [row for row in self._rows.values() if row.kind in kinds and key in (None, row.key)]

    async def run(self, run):
        await asyncio.sleep(0.002)
        return Run(RUN, "", (), self.state, self.born, 0.0)

    def draft(self, run, epoch):
        """As `Saver.draft`, for rows that are not fenced."""
        draft = SimpleNamespace(rows=[], size=0, waiters=[])

        def write():
            self.add(draft.rows)
            for waiter in draft.waiters:
                waiter(True)

        asyncio.get_running_loop().call_later(0.005, write)
        return draft


class Upstream:
    """Calls its hooks in the order in which the real one does. Each answer differs from every other."""

    def __init__(self, world):
        self.world, self.contact = world, Contact()

    async def send(self, key, request, *, wanted, leaving, connected, **_):
        await asyncio.sleep(0.01)
        if connected:
            await connected()
        await wanted()
        leaving()
        self.world.served[key] += 1
        answer, count = b"%d" % self.world.served[key], 3 if key.startswith("stream") else 1
        for number in range(count):
            await asyncio.sleep(0.3)
            yield Part(key, number, answer, number == count - 1, None if number else Head(200, "OK", ()))

    def release(self, *_):
        pass


class Parked(Exception):
    pass


class Script:
    """Makes `CALLS` in order as a session does, and prints each part as it comes."""

    def __init__(self, world, runner, born):
        self.world, self.born, self.line, self._held = world, born, runner.line, []
        self.outlets = Outlets(runner.exits, ticket_for(TICKET_KEY, runner.node.name, RUN, born), self, self.line)

    def row(self, row, then=None, awaited=True):
        self._held.append((row, then))

    async def save(self, *rows):
        held, self._held = self._held, []
        if not await self.line.ask(("save", self.born, (*(row for row, _ in held), *rows))):
            raise asyncio.CancelledError
        for _, then in held:
            then()

    async def run(self, record):
        try:
            for key in CALLS:
                if not record.whole(key):
                    await (self._effect if key.startswith("effect") else self._stream)(key, record)
            await self.line.ask(("end", self.born, "finished"))
        except Parked:
            await self.line.ask(("end", self.born, "parked"))
        finally:
            self.outlets.close()

    async def _effect(self, key, record):
        if key in record.intents and await self._is_answered(key, record.intents[key]):
            return
        while True:
            passage = self.outlets.passage(key, REQUEST, effect=True)
            await self.save(Row(Kind.INTENT, key, self.born, b""))
            try:
                await self.save(*[part_row(part, True) async for part in passage.send(REQUEST)])
                return self.outlets.release(key)
            except Undelivered as error:
                if error.has_left and await self._is_answered(key, self.born):
                    return

    async def _is_answered(self, key, born):
        await self.line.ask(("wait", key, born))
        if not (record := self.world.store.record()).whole(key) and key in record.intents:
            raise Parked
        assert record.whole(key) or born != self.born, "an intent was taken back while its script lives"
        return record.whole(key)

    async def _stream(self, key, record):
        if key in record.parts:
            count = len(record.parts[key])
            while parts := await self.line.ask(AwaitStream(key, count, count + 1)):
                await self.save(*(part_row(part, False) for part in parts))
                if parts[-1].last:
                    return None
                count += len(parts)
            raise Parked
        while True:
            try:
                async for part in self.outlets.passage(key, REQUEST, must_outlive=True).send(REQUEST):
                    await self.save(part_row(part, False))
                return self.outlets.release(key)
            except Undelivered:
                if key in self.world.store.record().parts:
                    self.world.begin_script()
                    raise asyncio.CancelledError from None


class Runner:
    def __init__(self, world, node):
        self.world, self.node, self.identity = world, node, Identity(node.name)
        self.line, self.links = Line(), RelayLinks(lambda: self.identity, self._connect)
        self.exits = Exits(node.name, self.links, Upstream(world))

    async def _connect(self, address):
        return await self.world.connect(self.node, self.identity.mark, address.name)

    async def serve(self):
        self.node.start(self.links.serve())
        while True:
            try:
                end = await self.world.connect(self.node, self.identity.mark, "gateway")
            except OSError:
                await asyncio.sleep(0.3)
                continue
            end.send(self.identity)
            self.line.rejoin(Leg(lambda message, end=end: end.send(tuple(message)), 0))
            end.start(partial(self._hear, end))
            await asyncio.shield(end.closed)
            self.line.lose()
            self.links.hear(end, None)

    def _hear(self, end, message):
        if type(message) is RelayRoll:
            self.links.hear(end, message)
        else:
            self.line.hear(wire._RECORDS["Reply"](*message))


class Gateway:
    def __init__(self, world, node):
        self.world, self.node, self.runners = world, node, []
        self.relays = Relays(SECRET, None, lambda: self.runners)
        fleet = SimpleNamespace(runners=[], vanished={}, is_dead=lambda place: world.lives[place.boot].is_dead)
        self.outcomes = Outcomes(world.store, None, world.store, fleet, self.relays, None, node.start)
        self.serve = self.relays.watch

    def greet(self, end, hello):
        if type(hello) is RelayHello:
            return self.relays.greet(end, hello)
        self.runners.append(end)
        self.relays.introduce(end)

        async def reply(number, question):
            end.send((number, await self._answer(question)))

        end.start(lambda message: self.node.start(reply(*message)))

    async def _answer(self, question):
        store = self.world.store
        if type(question) is Trace:
            return await self.outcomes.salvage.trace(RUN, question)
        if type(question) is AwaitStream:
            return await self.outcomes.salvage.sequel(RUN, question)
        verb, first, second = question
        if verb == "wait":
            return await self.outcomes.wait(RUN, first, second)
        await asyncio.sleep(0.005)
        if first == store.born and verb == "end":
            store.state = second
        elif verb == "save":
            store.add(row for row in second if first == store.born or row.kind == Kind.OUTCOME)
        return first == store.born


class World:
    def __init__(self, seed):
        self.rng, self.loop = random.Random(seed), asyncio.get_running_loop()
        random.seed(seed)
        _gate_callbacks(self.loop)
        self.errors = []
        self.loop.set_exception_handler(lambda _, context: self.errors.append(context))
        self.store, self.served, self.goes = Store(), Counter(), 0
        self.nodes, self.parts, self.lives = {}, {}, {}  # The present life of each node, what it runs, and every life.
        self.cuts, self.points, self.faults = [], 0, {}
        self.runner = None  # That of the latest script.
        self._boots = itertools.count()

    async def begin(self):
        for name in "gateway", "relay1", "relay2", "runner1", "runner2":
            self.boot(name)
        await asyncio.sleep(2)
        self.begin_script()

    def boot(self, name):
        node = self.nodes[name] = Node(name)
        node.boot = f"{name}/{next(self._boots)}"
        self.lives[node.boot] = node
        if name.startswith("relay"):
            setup = setup_from(CONFIG, config.Node(name, "relay", name, name, {"channel": 1}, "/nonexistent"))
            mark = setup.membership.identity.mark
            part = Relay(setup, "secret", Upstream(self), lambda host, _: self.connect(node, mark, host))
        else:
            part = (Gateway if name == "gateway" else Runner)(self, node)
        self.parts[name] = part
        node.start(part.serve())

    def begin_script(self):
        """Fence the last script, as a gateway does that has given it up, and start another on a runner that is well."""
        store = self.store
        self.runner = self.nodes[min(("runner1", "runner2"), key=lambda name: not self.is_well(self.nodes[name]))]
        store.state, store.born = "running", store.born + 1
        store.add([place_row(store.born, Place(self.runner.name, self.runner.boot, (), "", ()))])
        self.runner.start(Script(self, self.parts[self.runner.name], store.born).run(store.record()))

    async def watch(self):
        """Move the script from a runner that has been away for 3 s, and free a parked run whose outcome turns up."""
        away = 0.0
        while True:
            await asyncio.sleep(0.25)
            away = 0.0 if self.is_well(self.runner) else away + 0.25
            record = self.store.record()
            is_freed = self.store.state == "parked" and not self.doubts(record)
            if (away > 3 and self.store.state == "running") or is_freed:
                away = 0.0
                self.begin_script()

    def doubts(self, record):
        return [key for key in (*record.intents, *record.parts) if not record.whole(key)]

    def is_well(self, node):
        return node.backlog is None and not any(node.name in cut and None in cut for cut in self.cuts)

    # The network.

    def is_cut(self, one, other):
        return any(cut in ({one.name, other.name}, {one.name, None}, {other.name, None}) for cut in self.cuts)

    async def connect(self, node, mark, name):
        await asyncio.sleep(0.005)
        if (far := self.nodes[name]).backlog is not None or self.is_cut(node, far):
            await asyncio.sleep(0 if far.is_dead else 1)
            raise ConnectionError
        near, accepted = End(self, node, mark), End(self, far, mark)
        near.other, accepted.other = accepted, near
        accepted.start(partial(self.parts[name].greet, accepted))
        return near

    def point(self, message):
        """Count a moment at which a fault may strike, and let the one that is due."""
        if self.runner and type(message) not in (Throb, RelayBeat):
            self.points += 1
            if fault := self.faults.pop(self.points, None):
                contextvars.Context().run(fault, self)

    # Faults.

    def later(self, seconds, callback, *args):
        self.loop.call_later(seconds, callback, *args, context=contextvars.Context())

    def kill(self, name, seconds):
        if not (node := self.nodes[name]).is_dead:
            node.is_dead, node.backlog = True, []
            for end in node.ends:
                end._outbox.clear()
                end._post(None)
            self.later(seconds, self.boot, name)

    def pause(self, name, seconds):
        def wake():
            backlog, node.backlog = node.backlog, node.backlog if node.is_dead else None
            for context, callback, args in () if node.is_dead else backlog:
                self.loop.call_soon(callback, *args, context=context)

        if (node := self.nodes[name]).backlog is None:
            node.backlog = []
            self.later(seconds, wake)

    def cut(self, name, seconds, other=None):
        def heal():
            self.cuts.remove({name, other})
            for end in (end for node in self.lives.values() for end in node.ends):
                for _ in end._outbox:
                    self.later(self.rng.uniform(0, 0.5), end.carry)

        self.cuts.append({name, other})
        self.later(seconds, heal)

    def reset(self, name, seconds):
        """Break all of a node's connections, and lose what was on its way."""
        for end in (each for own in self.nodes[name].ends for each in (own, own.other)):
            end._outbox.clear()
            end._post(None)

    def end(self):
        """Let every task be cancelled."""
        for node in self.lives.values():
            backlog, node.backlog = node.backlog or (), None
            for context, callback, args in backlog:
                self.loop.call_soon(callback, *args, context=context)
        self.faults.clear()
        for task in asyncio.all_tasks() - {asyncio.current_task()}:
            task.cancel()
