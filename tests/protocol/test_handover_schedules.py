"""Seeded schedules in which a live script moves between gateways that die, are cut off, drain or are deposed.

The agent, its uplink and sender, and the gateways' attempts and sessions are the real ones, on a virtual clock.
The test is the script, its shadow, the network, the server and the store.
"""

import asyncio
import random
from collections import Counter, defaultdict
from types import SimpleNamespace

import pytest
from support.attempts import MemoryStore
from support.stand_in_runner import JOB
from support.virtual import run_virtually

from lookahead.agent.relay import Agent
from lookahead.calls.couriers import Couriers
from lookahead.calls.hub import Hub
from lookahead.core.handover import Adopt, Release
from lookahead.core.messages import (
    Awaited,
    Call,
    Early,
    Exit,
    Granted,
    Guess,
    Head,
    Kept,
    Leave,
    Need,
    Output,
    Park,
    Part,
    Plan,
    Put,
    Request,
    Trail,
    TrailKept,
)
from lookahead.core.nodes import Assign, Envelope, Revoke, Unsent
from lookahead.core.orders import Counted, Landed, Recount, Send, Steer
from lookahead.gateway.runs.attempt import Attempt
from lookahead.gateway.runs.programs import Program
from lookahead.gateway.runs.witness import Witness
from lookahead.quota.limit import Limit
from lookahead.record import trail
from lookahead.runner import backlog
from lookahead.runner.sender import Line
from lookahead.runner.uplink import Uplink
from lookahead.store.base import Batch, Kind, Row
from lookahead.store.queue import Claim, Crashes
from lookahead.store.record import part_row

CALL = Call("ask", "model", "script.py:1")
REQUEST = Request("POST", "http://server/v1/chat/completions", (), b"")  # A runner may always send this.
EFFECT = REQUEST._replace(url="http://tools/")
FAULT_SECONDS = 2000  # A script must end amid the faults, unless it has to park and no gateway lasts for the 3 s wait.
STEPS = ["read"] * 5 + ["stream", "left", "effect", "own read", "own effect", "slot"]


class Stopped(Exception):
    """The run has parked, or its script has to start again."""


class Server:
    """Every part names the try that it came from."""

    def __init__(self, rng):
        self.rng, self.sent, self.answered = rng, Counter(), set()

    async def send(self, key, request, *, effect=False, connected=None, **_):
        if connected:
            await connected()
        self.sent[key] += 1
        name, pieces = f"{key}#{self.sent[key]}".encode(), 3 if key.startswith(("stream", "left")) else 1
        for number in range(pieces):
            await asyncio.sleep(self.rng.uniform(0.01, 0.05 if number or effect else 0.5))
            yield Part(key, number, name, number == pieces - 1, None if number else Head(200, "", ()))

    def release(self, *_):
        pass

    def close(self):
        pass


class Wire:
    """One direction of a connection: in order and late, until it is cut."""

    def __init__(self, rng, receive):
        self._rng, self._receive, self._queue = rng, receive, asyncio.Queue()
        self.send, self.cut = self._queue.put_nowait, asyncio.create_task(self._carry()).cancel

    async def _carry(self):
        while True:
            message = await self._queue.get()
            await asyncio.sleep(self._rng.choice([0, 0, 0.002, 0.02]))
            asyncio.get_running_loop().call_soon(self._receive, message)


class World:
    def __init__(self, seed, runner_sends):
        self.runner_sends, self.couriers, self.lines = runner_sends, Couriers(), []
        self.was_alone = self.could_park = False
        self.rng = rng = random.Random(seed)
        self.store, self.server, self.hubs, self.wires = MemoryStore(), Server(rng), [], []
        self.inbox, self.trail, self.printed, self.seen = defaultdict(asyncio.Queue), [], b"", {}
        self.uplink, self.stopped, self.counters = None, asyncio.get_running_loop().create_future(), Counter()
        self.agent = Agent(self.to_script, lambda message: self.uplink.from_script(message), sequential=True)
        self.acts, self.uncaused = (
            [],
            [],
        )  # Each act is the trail's and the output's length before it, and what was read.
        self.write, self.store.write = self.store.write, self.write_and_check

    async def write_and_check(self, batches):
        """No write leaves the record with an act, and without something that the script had read by then."""
        fenced = await self.write(batches)
        record = self.acts and self.store.record("run")
        while self.acts and (len(record.trail) > self.acts[0][0] or len(record.output[1]) > self.acts[0][1]):
            key, seen = self.acts.pop(0)[2]
            if record.parts.get(key, [])[: len(seen)] != seen:
                self.uncaused.append(key)
        return fenced

    # Gateways.

    def new_hub(self):
        self.hubs.append(hub := Hub(self.store, {"model": Limit(8, cancellable=not self.runner_sends)}))
        hub.upstream, hub.counters = self.server, self.counters
        return hub

    async def orphan(self, key, epoch):
        attempt = self.latest[0]
        await asyncio.sleep(3)
        is_owner = attempt is self.latest[0] and not attempt.session.detached
        self.could_park |= is_owner and asyncio.get_running_loop().time() < FAULT_SECONDS

    async def host(self, hub):
        self.store.epochs["run"] += 1
        witness = Witness(Program(), Crashes())
        attempt = Attempt(hub, Claim("run", self.store.epochs["run"], JOB, {}, Crashes()), self.orphan, witness)
        runner = SimpleNamespace(name="r", boot="b", home=((), ""), local=False, silent=False, guests={})
        runner.entrust = runner.allow_folder = lambda *_: None

        def to_gateway(sent):
            if type(sent) is Counted:
                self.couriers.hear(sent)
            elif type(sent) is not Envelope:
                runner.courier.hear(sent)
            elif "run" in runner.guests:
                attempt.hear(sent.epoch, sent.message)

        up = Wire(self.rng, to_gateway)
        self.lines.append(line := Line(f"disk/b/{len(self.lines)}", up.send, self.server))
        runner.channel = down = Wire(self.rng, lambda message: self.to_runner(message, line))
        runner.courier = self.courier = self.couriers.open(line.name, down.send) if self.runner_sends else None
        self.latest = attempt, up, down
        self.wires += up, down
        record = await attempt.session.open()
        if not record.places:
            attempt.start(runner, record, {})
            return await attempt.session.flushed()
        assert await attempt.adopt(SimpleNamespace(find=lambda *_: asyncio.sleep(0, runner)), record)

    async def upset(self):
        hub, rng = self.hubs[0], self.rng
        while asyncio.get_running_loop().time() < FAULT_SECONDS:
            await asyncio.sleep(rng.choice([0, 0.02, 0.3, 1, 2]) * rng.random())
            if rng.random() < 0.3:
                self.store.open.clear()
                await asyncio.sleep(rng.uniform(0, 0.7))
            (attempt, up, down), how = self.latest, rng.choice(["death", "cut", "drain", "deposed", "back"])
            if how == "death":
                hub.saver.close()
            self.store.open.set()
            if how == "drain":
                while not attempt.session.detached:
                    attempt.hand_over(alone=(is_alone := rng.random() < 0.2))
                    self.was_alone |= is_alone  # The last gateway drops its guesses.
                    await asyncio.sleep(0.05)
                await attempt.answered()
            elif how != "deposed":
                up.cut(), down.cut()
                await asyncio.sleep(0.001)
                self.release()
                attempt.lose(None, "it hung up", False)
                self.lines[-1].close()
                if self.courier:
                    self.couriers.close(self.courier, lambda: False)
                await (hub.close() if how == "death" else asyncio.sleep(0))
            if self.store.endings:
                return
            await asyncio.sleep(rng.choice([0, 0.1, 1]))
            hub = hub if how == "back" else self.new_hub()
            await self.host(hub)

    # The runner.

    def to_runner(self, message, line):
        kind, send = type(message), line.send
        if kind is Send:
            if not self.uplink.carry_out(message, line):
                send(Landed(message.number))
        elif kind is Steer:
            line.steer(message)
        elif kind is Recount:
            [asked] = [each for each in self.lines if each.name == message.link]
            send(Counted(asked.name, dict.fromkeys(asked.granted, "model")))
        elif kind is Assign:
            self.uplink = Uplink(message, send, self.agent.from_gateway)
        elif kind is Adopt:
            assert self.uplink.may_join(message)
            self.release()
            self.uplink.join(message, send, line)
        elif message.epoch != self.uplink.epoch or not self.uplink.attached:
            return
        elif kind is Envelope:
            self.uplink.from_gateway(message.message)
        elif kind is Release:
            self.release()
        elif kind is Revoke and not self.stopped.done():
            self.stopped.set_result(message)

    def release(self):
        if self.uplink.attached:
            self.uplink.detach()
            for news in self.uplink.doubts():
                unsent = type(news) is Unsent
                rows = [Row(Kind.UNSENT, *news[1:], b"")] if unsent else [part_row(p, True) for p in news.parts]
                self.saving = asyncio.create_task(self.store.write([Batch("run", 0, rows)]))

    def to_script(self, message):
        if type(message) is Park:
            self.stopped.done() or self.stopped.set_result(message)
        elif type(message) not in (Awaited, Early):
            self.inbox["" if type(message) is TrailKept else message.key].put_nowait(message)

    # The script.

    async def hear(self, key, reading=""):
        hearing = asyncio.create_task(self.inbox[key].get())
        await asyncio.wait([hearing, self.stopped], return_when=asyncio.FIRST_COMPLETED)
        if self.stopped.done():
            hearing.cancel()
            raise Stopped(key or reading)
        return hearing.result()

    async def note(self, text, reading=""):
        awaited, tell = self.rng.random() < 0.3, self.agent.from_script
        for key, seen in list(self.seen.items())[-1:]:
            if seen and not seen[-1].last:
                self.acts.append((len(self.trail), len(self.printed), (key, [*seen])))
        entries = text, trail.encode(trail.Strayed(0, text.decode()))
        tell(Trail(len(self.trail), entries, awaited))
        self.trail += entries
        self.uplink.from_script(Output(1, len(self.printed), text))
        self.printed += text
        while awaited and (await self.hear("", reading)).length < len(self.trail):
            pass
        assert not awaited or self.store.record("run").trail == self.trail

    async def call(self, key):
        tell, is_own = self.agent.from_script, key.startswith(("own", "slot"))
        tell(Need(key, CALL, None if is_own else EFFECT if "effect" in key else REQUEST, "effect" in key))
        seen = self.seen[key] = []
        if is_own:
            assert await self.hear(key) == Granted(key)
            await asyncio.sleep(self.rng.uniform(0, 0.5))
        while key[:4] != "slot" and not (seen and (seen[-1].last or key.startswith("left"))):
            if is_own:
                tell(Put(part := Part(key, len(seen), b"own", len(seen) == 1)))
                while await self.hear(key) != Kept(key, part.number):
                    pass
            seen.append(part if is_own else await self.hear(key))
            if seen[-1].last or is_own:
                assert self.store.record("run").parts[key][: len(seen)] == seen
            elif self.rng.random() < 0.3:
                await self.note(key.encode(), reading=key)
            assert len({part.data for part in seen}) == 1
        if not (seen and seen[-1].last):
            tell(Leave(key))

    async def script(self):
        keys = [f"{self.rng.choice(STEPS)}.{number}" for number in range(18)]
        for at, key in enumerate(keys):
            ahead = [later for later in keys[at + 1 : at + 4] if later.startswith(("read", "stream"))]
            add = (*self.rng.sample(ahead, len(ahead) // 2), f"wrong{at}")
            self.uplink.from_shadow(Plan(tuple(Guess(k, CALL, REQUEST, 1.0) for k in add), {}, (f"wrong{at - 1}",)))
            await self.note(key.encode())
            await self.call(key)
        self.agent.from_script(Exit(0, {}))
        while not self.store.endings:
            await asyncio.sleep(0.1)


async def schedule(seed, runner_sends=False):
    world, errors = World(seed, runner_sends), []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    await world.host(world.new_hub())
    await asyncio.sleep(0.1)
    faults = asyncio.create_task(world.upset())
    try:
        async with asyncio.timeout(FAULT_SECONDS + 30):
            await world.script()
    except Stopped as stop:
        [key], why = stop.args, world.stopped.result()
        if type(why) is Park:
            assert why.key == key and key.startswith("effect") and not world.store.record("run").whole(key)
        else:
            assert key.startswith(("stream", "left")) and (world.seen[key] or world.inbox[key].qsize())
        end = type(why).__name__
    else:
        record, end = world.store.record("run"), "finished"
        assert (record.trail, record.output[1]) == (world.trail, world.printed)
        assert all(record.parts.get(key, [])[: len(seen)] == seen for key, seen in world.seen.items())
    now = asyncio.get_running_loop().time()
    assert (now < FAULT_SECONDS or not world.could_park) if end == "Park" else now < 200
    assert not faults.done() or faults.result() is None
    assert all(count == 1 for key, count in world.server.sent.items() if "effect" in key)
    assert not errors and not world.uncaused
    faults.cancel()
    for hub in world.hubs:
        await hub.close()
    repeats = 0 if world.was_alone else sum(count - 1 for count in world.server.sent.values())
    return Counter({end: 1, "moves": world.counters["scripts_adopted"], "repeats": repeats})


@pytest.mark.parametrize("batch", range(4))
def test_a_script_that_moves_sees_one_gateway_and_its_record_is_whole(batch, monkeypatch, caplog):
    caplog.set_level("ERROR")
    monkeypatch.setattr(backlog, "_MOST_MESSAGES", 5)
    ends = sum((run_virtually(schedule(seed)) for seed in range(60 * batch, 60 * batch + 60)), Counter())
    assert ends["finished"] >= 30 and ends["moves"] >= 300
    assert not [record for record in caplog.records if record.levelname == "ERROR"]


@pytest.mark.parametrize("batch", range(4))
def test_no_read_that_the_runner_sends_is_cut_or_asked_twice_by_a_move(batch, monkeypatch, caplog):
    caplog.set_level("ERROR")
    monkeypatch.setattr(backlog, "_MOST_MESSAGES", 5)
    ends = sum((run_virtually(schedule(seed, True)) for seed in range(60 * batch, 60 * batch + 60)), Counter())
    assert ends["finished"] >= 30 and ends["moves"] >= 300
    assert (ends["Revoke"], ends["repeats"]) == (0, 0)
    assert not [record for record in caplog.records if record.levelname == "ERROR"]
