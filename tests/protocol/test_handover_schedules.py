"""Seeded schedules in which a live script moves between gateways that die, are cut off, drain or are deposed.

The agent, the runner's links, attempt and session, and the gateways' attempts are the real ones, on a virtual clock.
The test is the script, its shadow, the network, the server and the store.
"""

import asyncio
import random
from collections import Counter, defaultdict
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from support.attempts import MemoryStore
from support.stand_in_runner import JOB
from support.virtual import run_virtually

from lookahead.agent.relay import Agent
from lookahead.calls import recorder
from lookahead.calls.couriers import Couriers
from lookahead.calls.holdings import Holdings
from lookahead.calls.home import Home
from lookahead.calls.hub import Hub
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
from lookahead.core.nodes import Assign, Envelope
from lookahead.core.orders import Counted
from lookahead.gateway.runs.attempt import Attempt
from lookahead.gateway.runs.programs import Program
from lookahead.gateway.runs.witness import Witness
from lookahead.quota.limit import Limit
from lookahead.record import trail
from lookahead.runner import attempt as at_runner
from lookahead.runner.links import Link, Links
from lookahead.store.base import Kind
from lookahead.store.queue import Claim, Crashes

CALL = Call("ask", "model", "script.py:1")
REQUEST = Request("POST", "http://server/v1/chat/completions", (), b"")
EFFECT = REQUEST._replace(url="http://tools/")
FAULT_SECONDS = 2000  # A script must end amid the faults.
STEPS = ["read"] * 5 + ["stream", "left", "effect", "own read", "own effect", "slot"]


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
    def __init__(self, seed, is_cancellable, may_go_back):
        self.is_cancellable, self.may_go_back, self.couriers = is_cancellable, may_go_back, Couriers()
        self.rng = rng = random.Random(seed)
        self.store, self.server, self.hubs = MemoryStore(), Server(rng), []
        self.inbox, self.trail, self.printed, self.seen = defaultdict(asyncio.Queue), [], b"", {}
        self.counters, self.uncaused = Counter(), []
        self.acts = []  # Each is the trail's and the output's length before it, and what had been read.
        self.write, self.store.write = self.store.write, self.write_and_check
        self.links, self.home = Links(Holdings("disk", "b")), Home()
        self.home.upstream, self.home.holdings = self.server, self.links.holdings
        self.agent = Agent(self.to_script, lambda message: self.attempt._to_session(message), sequential=True)

    async def write_and_check(self, batches):
        """No write leaves the record with an act, and without something that the script had read by then."""
        fenced = await self.write(batches)
        record = self.acts and not self.may_go_back and self.store.record("run")
        while record and self.acts and (len(record.trail) > self.acts[0][0] or len(record.output[1]) > self.acts[0][1]):
            key, seen = self.acts.pop(0)[2]
            if record.parts.get(key, [])[: len(seen)] != seen:
                self.uncaused.append(key)
        return fenced

    # Gateways.

    def new_hub(self):
        self.hubs.append(hub := Hub(self.store, {"model": Limit(8, cancellable=self.is_cancellable)}))
        hub.counters = self.counters
        return hub

    async def host(self, hub):
        self.store.epochs["run"] += 1
        witness = Witness(Program(), Crashes())
        attempt = Attempt(hub, Claim("run", self.store.epochs["run"], JOB, {}, Crashes()), AsyncMock(), witness)
        runner = SimpleNamespace(name="r", boot="b", home=((), ""), local=True, silent=False, guests={}, leavers={})
        runner.entrust = runner.allow_folder = lambda *_: None

        def to_gateway(sent):
            if type(sent) is Counted:
                self.couriers.hear(sent)
            elif type(sent) is Envelope and (runner.guests or runner.leavers):
                attempt.hear(sent.epoch, sent.message)

        up = Wire(self.rng, to_gateway)
        self.links.open.add(
            link := Link(SimpleNamespace(send=up.send, heard=0, abort=up.cut), self.links.holdings.open())
        )
        runner.channel = down = Wire(self.rng, lambda message: self.to_runner(message, link))
        runner.courier = self.couriers.open(link.slots.name, down.send)
        self.latest = attempt, up, down, link, runner.courier
        record = await attempt.read_record()
        if not record.places:
            attempt.start(runner, record, (), {}, True)
            return await attempt.scribe.flushed()
        assert await attempt.adopt(SimpleNamespace(find=lambda *_: asyncio.sleep(0, runner)), record)

    async def upset(self):
        hub, rng = self.hubs[0], self.rng
        while asyncio.get_running_loop().time() < FAULT_SECONDS:
            await asyncio.sleep(rng.choice([0, 0.02, 0.3, 1, 2]) * rng.random())
            if rng.random() < 0.3:
                self.store.open.clear()
                await asyncio.sleep(rng.uniform(0, 0.7))
            (attempt, up, down, link, courier), how = (
                self.latest,
                rng.choice(["death", "cut", "drain", "deposed", "back"]),
            )
            if how == "death":
                hub.saver.close()
            self.store.open.set()
            if how == "drain":
                is_alone = rng.random() < 0.3
                while not (attempt.is_stopped or self.store.endings):
                    attempt.hand_over(alone=is_alone)
                    await asyncio.sleep(0.05)
                await attempt.scribe.flushed()
            elif how != "deposed":
                up.cut(), down.cut()
                await asyncio.sleep(0.001)
                self.links.close(link)
                attempt.lose(None, "it hung up", False)
                self.couriers.close(courier, lambda: False)
                await (hub.close() if how == "death" else asyncio.sleep(0))
            await asyncio.sleep(rng.choice([0.01, 0.1, 1]))
            if self.store.endings:
                return
            if how == "death" and self.may_go_back:
                self.go_back()
            hub = hub if how == "back" else self.new_hub()
            await self.host(hub)

    def go_back(self):
        """Lose the latest rows, as a restore does."""
        rows = self.store.saved["run"]
        for name in list(rows)[-self.rng.randint(1, 6) :]:
            if name[0] != Kind.PLACE:
                del rows[name]
                self.counters["rows_lost"] += 1

    # The runner.

    def to_runner(self, message, link):
        if not self.links.receive(link, message):
            assert type(message) is Assign
            send, name = link.channel.send, link.slots.name
            self.attempt = at_runner.Attempt(self.home, message, send, self.links.deliver, {}, (), name)
            self.attempt._agent, self.attempt._process, self.attempt._kill = self.agent, object(), lambda: None
            self.links.hold(link, self.attempt)

    def to_script(self, message):
        assert type(message) is not Park
        if type(message) not in (Awaited, Early):
            self.inbox["" if type(message) is TrailKept else message.key].put_nowait(message)

    # The script.

    async def hear(self, key):
        return await self.inbox[key].get()

    async def note(self, text):
        awaited, tell = self.rng.random() < 0.3, self.agent.from_script
        for key, seen in list(self.seen.items())[-1:]:
            if seen and not seen[-1].last:
                self.acts.append((len(self.trail), len(self.printed), (key, [*seen])))
        entries = text, trail.encode(trail.Strayed(0, text.decode()))
        tell(Trail(len(self.trail), entries, awaited))
        self.trail += entries
        self.attempt._to_session(Output(1, len(self.printed), text))
        self.printed += text
        while awaited and (await self.hear("")).length < len(self.trail):
            pass
        assert not awaited or self.may_go_back or self.store.record("run").trail == self.trail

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
                assert self.may_go_back or self.store.record("run").parts[key][: len(seen)] == seen
            elif self.rng.random() < 0.3:
                await self.note(key.encode())
            assert len({part.data for part in seen}) == 1
        if not (seen and seen[-1].last):
            tell(Leave(key))

    async def script(self):
        keys = [f"{self.rng.choice(STEPS)}.{number}" for number in range(24)]
        for at, key in enumerate(keys):
            ahead = [later for later in keys[at + 1 : at + 4] if later.startswith(("read", "stream"))]
            add = (*self.rng.sample(ahead, len(ahead) // 2), f"wrong{at}")
            self.attempt.uplink.from_shadow(
                Plan(tuple(Guess(k, CALL, REQUEST, 1.0) for k in add), {}, (f"wrong{at - 1}",))
            )
            await self.note(key.encode())
            await self.call(key)
        self.attempt._conclude(Exit(0, {}))
        while not self.store.endings:
            await asyncio.sleep(0.1)


async def schedule(seed, is_cancellable, may_go_back):
    world, errors = World(seed, is_cancellable, may_go_back), []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    await world.host(world.new_hub())
    await asyncio.sleep(0.1)
    script, faults = asyncio.create_task(world.script()), asyncio.create_task(world.upset())
    await asyncio.wait([script, faults], timeout=200, return_when=asyncio.FIRST_EXCEPTION)
    assert not faults.done() or faults.result() is None
    script.result()
    record = world.store.record("run")
    assert (record.trail, record.output[1]) == (world.trail, world.printed)
    assert all(record.parts.get(key, [])[: len(seen)] == seen for key, seen in world.seen.items())
    assert all(record.whole(key) and key in record.intents for key in world.seen if "effect" in key)
    assert all(count == 1 for key, count in world.server.sent.items() if "effect" in key)
    assert not errors and not world.uncaused
    faults.cancel()
    for hub in (world.home, *world.hubs):
        await hub.close()
    repeats = sum(count - 1 for count in world.server.sent.values())
    return world.counters + Counter(repeats=repeats)


def play(batch, caplog, is_cancellable=False, may_go_back=False):
    caplog.set_level("ERROR")
    seeds = range(60 * batch, 60 * batch + 60)
    counts = sum((run_virtually(schedule(seed, is_cancellable, may_go_back)) for seed in seeds), Counter())
    assert counts["scripts_adopted"] >= 300
    assert not [record for record in caplog.records if record.levelname == "ERROR"]
    return counts


@pytest.mark.parametrize("batch", range(4))
def test_a_script_that_moves_sees_one_gateway_and_its_record_is_whole(batch, monkeypatch, caplog):
    monkeypatch.setattr(recorder, "_KEPT_BATCHES", 2)
    play(batch, caplog, is_cancellable=True)


@pytest.mark.parametrize("batch", range(4))
def test_no_call_is_cut_or_asked_twice_by_a_move(batch, caplog):
    assert play(batch, caplog)["repeats"] == 0


@pytest.mark.parametrize("batch", range(2))
def test_a_script_that_outlives_a_restore_saves_again_what_that_has_lost(batch, caplog):
    assert play(batch, caplog, may_go_back=True)["rows_lost"] > 100
