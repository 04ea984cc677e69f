"""Real gateway sessions between stand-in scripts and a model of a provider, all on a virtual clock."""

import asyncio
import json
import math
import os
import random
import time
from collections import deque
from dataclasses import dataclass
from itertools import count

from lookahead.calls.counterpart import Counterpart
from lookahead.calls.history import History
from lookahead.calls.holdings import Holdings
from lookahead.calls.hub import Hub
from lookahead.calls.line import Leg, Line
from lookahead.calls.session import Session
from lookahead.calls.states import DONE, GUESSES, State
from lookahead.core import wire
from lookahead.core.forms import is_well_formed
from lookahead.core.handover import Adopt
from lookahead.core.learning import Lesson
from lookahead.core.messages import Arrived, Call, Exit, Guess, Head, Kept, Need, Part, Plan, Request
from lookahead.core.orders import Counted, Recount
from lookahead.quota.fairness import ANYONE

CALL = Call("ask", "model", "script.py:1")
WIRE = 0.003  # Each way, between any two parties.
BEAT, HURRIED_BEAT = 0.5, 0.03
AT_RUNNERS = bool(os.environ.get("SESSIONS_AT_RUNNERS"))  # For trying any of these tests across a network.


@dataclass
class Arrival:
    key: str
    at: float
    tokens: int
    status: int = 200
    retry_after: float = 0.0


class Provider:
    """Stands in for the gateways' connections. Its limits can be changed at any time."""

    def __init__(self, seed=0, latency=(0.5, 1.5), **limits):
        self.seed, self.latency = seed, latency
        self.slots = self.rate = math.inf  # `rate` is for a bucket that holds one second's worth.
        self.window = None  # Requests or tokens, their most, and the seconds over which they are counted.
        self.status, self.retry_after, self.headers, self.frees_slots, self.noise = 429, 1.0, False, True, 0.0
        self.size = 0
        vars(self).update(limits)
        self.log, self.live, self.peak, self.parts_read = [], 0, 0, 0
        self._bucket, self._filled_at, self._spent, self._dice = math.inf, 0.0, deque(), random.Random(seed)

    def seconds(self, key):
        return random.Random(f"{self.seed} {key}".rstrip("'")).uniform(*self.latency)

    def _refusal(self, now, tokens):
        """The status and the seconds to wait, or None."""
        self._bucket, self._filled_at = min(self.rate, self._bucket + (now - self._filled_at + 1e-9) * self.rate), now
        if self._dice.random() < self.noise:
            return 503, 0.0
        if self.live >= self.slots:
            return self.status, self.retry_after
        if self._bucket < 1:
            return 429, 1.0
        if self.window:
            what, most, seconds = self.window
            while self._spent and self._spent[0][0] <= now:
                self._spent.popleft()
            amount = tokens if what == "tokens" else 1
            if amount + sum(each for _, each in self._spent) > most:
                return 429, math.ceil(self._spent[0][0] - now)
            self._spent.append((now + seconds, amount))
        self._bucket -= 1
        return None

    def _stated(self, now):
        if not self.headers:
            return ()
        what, most, _ = self.window
        left, reset = most - sum(each for _, each in self._spent), self._spent[-1][0] - now
        values = {"limit": most, "remaining": left, "reset": f"{reset:.3f}s"}
        return tuple((f"x-ratelimit-{name}-{what}", str(value)) for name, value in values.items())

    async def _work(self, key):
        try:
            await asyncio.sleep(self.seconds(key))
        finally:
            self.live -= 1

    states_length = True  # Of a large answer.

    async def send(self, key, request, *_, leaving=bool, wanted=None, **__):
        if wanted:
            await wanted()
        leaving()
        await asyncio.sleep(WIRE * self._dice.uniform(0.5, 1.5))
        self.log.append(arrival := Arrival(key, now := time.monotonic(), len(request.body) // 4))
        refusal = self._refusal(now, arrival.tokens)
        headers = self._stated(now)
        if refusal:
            arrival.status, arrival.retry_after = refusal
            headers += (("Retry-After", str(arrival.retry_after)),) * bool(arrival.retry_after)
        else:
            self.live += 1
            self.peak = max(self.peak, self.live)
            job = asyncio.create_task(self._work(key))
            await asyncio.sleep(0)
            await (job if self.frees_slots else asyncio.shield(job))
        await asyncio.sleep(WIRE)
        pieces = [bytes(1 << 20)] * (self.size >> 20) + [b"{}"]
        if self.size and self.states_length:
            headers += (("Content-Length", str(sum(map(len, pieces)))),)
        for number, data in enumerate(pieces):
            self.parts_read += 1
            yield Part(
                key, number, data, number == len(pieces) - 1, None if number else Head(arrival.status, "", headers)
            )

    def close(self):
        pass

    def release(self, *_):
        pass

    def refused_share(self):
        return sum(each.status != 200 for each in self.log) / len(self.log)

    def too_soon(self):
        """Requests that came back before their `Retry-After`."""
        until, soon = {}, 0
        for each in self.log:
            soon += each.at < until.get(each.key, 0)
            until[each.key] = each.at + each.retry_after
        return soon

    def bill(self):
        return sum(each.tokens for each in self.log if each.status == 200)


class NoStore:
    async def write(self, batches):
        await asyncio.sleep(WIRE)
        return ()


class Cable:
    """Carries records one way, in order and as bytes. While it `is_held`, they wait."""

    def __init__(self, deliver):
        self._deliver, self._queue, self._loop = deliver, deque(), asyncio.get_running_loop()
        self.is_held = self.is_cut = False
        self.sent = []

    def send(self, message):
        self.sent.append(message)
        self._queue.append((self._loop.time() + WIRE / 3, wire.pack(message)))
        self._loop.call_later(WIRE / 3, self.flush)

    def flush(self):
        while self._queue and not (self.is_held or self.is_cut) and self._queue[0][0] <= self._loop.time() + 1e-6:
            message = wire.unpack(self._queue.popleft()[1])
            assert message is None or is_well_formed(message), message
            self._deliver(message)


class Connection:
    """One script's stay with one gateway, on a link that beats."""

    def __init__(self, runner, hub, line, run, epoch, owner, has_lasted=True):
        self._hub, self._line, self.link, self.far = hub, line, runner.hub.holdings.open(), Line()
        self.up, self.down = Cable(self._to_gateway), Cable(self._to_runner)
        self.courier = hub.couriers.open(self.link.name, self.down.send)
        if has_lasted:
            self.courier._back_at = -math.inf
        self.leg, self.far.leg = Leg(self.up.send, epoch, self.link.name), Leg(self.down.send, epoch, self.link.name)
        self.counterpart = Counterpart(hub, self.far, run, epoch, owner)
        self.counterpart.claims.open()
        self.far.on(Lesson, lambda lesson: hub.history.teach(owner.program, lesson))
        self._holdings = runner.hub.holdings
        self._beating = runner.hub.watch(asyncio.create_task(self._beat()))

    async def _beat(self):
        while True:
            await asyncio.sleep(BEAT)
            self.up.send(None)
            self.down.send(None)

    def _to_gateway(self, message):
        self.courier.note_word()
        if type(message) is Counted:
            self._hub.couriers.hear(message)
        elif message is not None:
            self.far.hear(message, is_late=self.far.leg is None)

    def _to_runner(self, message):
        self.link.note_word()
        if type(message) is Recount:
            self.up.send(self._holdings.count(message.link))
        elif message is not None and self._line.leg is self.leg:
            self._line.hear(message)

    def hold(self, is_held):
        for cable in self.up, self.down:
            cable.is_held = is_held
            cable.flush()

    def release(self):
        """The gateway lets go of the script, and the link stays."""
        self.far.lose()
        self.counterpart.detach()
        self._line.lose()

    def cut(self, is_dead=False):
        self.up.is_cut = self.down.is_cut = True
        self._beating.cancel()
        self.link.close()
        self.release()
        self._hub.couriers.close(self.courier, lambda: is_dead)


class Runner:
    def __init__(self, provider, name):
        self.hub = Hub(None, {})
        self.hub.upstream, self.hub.holdings = provider, Holdings(name, "boot")


class Fleet:
    """Gateways that hear each other's signals at each beat. Each has a fixed part of any limit."""

    def __init__(self, provider, gateways=1, limit=None, at_runners=AT_RUNNERS):
        self._provider, self.at_runners, self.runners = provider, at_runners, []
        self.hubs = [Hub(NoStore(), {"model": limit} if limit else {}) for _ in range(gateways)]
        self.spans, self._turns, self._hurried = [], count(), asyncio.Event()
        for hub in self.hubs:
            hub.upstream, hub.on_news, hub.on_doubt = provider, self._hurried.set, self._confer
            hub.on_span = lambda run, span: self.spans.append(span)
        self._beating = asyncio.create_task(self._beat())

    async def _confer(self):
        self._hurried.set()
        await asyncio.sleep(2 * HURRIED_BEAT)

    async def _beat(self):
        while len(self.hubs) > 1:
            self._hurried.clear()
            signals = {str(number): hub.signals() for number, hub in enumerate(self.hubs)}
            await asyncio.sleep(HURRIED_BEAT)
            for number, hub in enumerate(self.hubs):
                hub.hear(str(number), {name: said for name, said in signals.items() if name != str(number)})
            await asyncio.wait([waiter := asyncio.create_task(self._hurried.wait())], timeout=BEAT)
            waiter.cancel()

    def send_to(self, provider):
        """Have later scripts call another provider."""
        self._provider = provider
        for hub in self.hubs:
            hub.upstream = provider

    def script(self, name, tokens=20, owner=ANYONE, max_waste=None):
        hub = self.hubs[next(self._turns) % len(self.hubs)]
        if self.at_runners:
            self.runners.append(Runner(self._provider, f"runner{len(self.runners)}"))
        return Script(hub, name, tokens, owner, max_waste, self.runners[-1] if self.at_runners else None)

    async def close(self):
        self._beating.cancel()
        for runner in self.runners:
            await runner.hub.close()
        for hub in self.hubs:
            await hub.close()
            assert not hub.counters["illegal_moves"]


def check_invariants(session):
    """What must hold of each of a session's occurrences between any two events."""
    for call in session._calls.values():
        flight, state = call.flight, call.state
        assert (call.needed_at is None) == (state in GUESSES) or state is State.DROPPED, state
        assert (call in session.proposals) == (state is State.PROPOSED), state
        assert state not in DONE or call.request is None
        if state in (State.GUESSING, State.FETCHING):
            assert flight and flight.owner is call and not flight.ended and flight in session.flights
            assert flight.guess == (state is State.GUESSING)
        else:
            assert flight is None or (state in DONE and flight.ended), state
        assert state is not State.HELD or call._wake or call.key in session.revoked
        assert state not in (State.NEW, State.RETIRED)


class Script:
    """A script whose shadow is never late. Its methods return the seconds that it took."""

    def __init__(self, hub, name, tokens, owner, max_waste, runner=None):
        self.name, self.tokens, self.errors, self._began = name, tokens, [], time.monotonic()
        self._last, self._kept, self._heard = {}, set(), asyncio.Event()
        if not runner:
            self.session = Session(hub, name, 1, self._hear, max_waste, owner=owner)
            return
        self._runner, self.connection = runner, Connection(runner, hub, line := Line(), name, 1, owner)
        line.leg = self.connection.leg
        history = History()
        history.take(owner.program, hub.history.known(owner.program))
        history.on_lesson = lambda _, lesson: line.tell(lesson)
        self.session = Session(runner.hub, name, 1, self._hear, max_waste, owner=owner, line=line, history=history)
        self.session.counterpart = self.connection.counterpart
        self.session.slots.obey(hub.terms)

    async def move_to(self, hub):
        """Have a gateway adopt the script, which has lost its last."""
        session, has_lasted = self.session, self.connection.link.is_open
        self.connection = Connection(self._runner, hub, session.line, self.name, 1, session.owner, has_lasted)
        session.counterpart = self.connection.counterpart
        session.line.rejoin(self.connection.leg)
        session.recorder.send_again(Adopt(self.name, 1, 1, 0, b"", (0, 0)))
        await session.counterpart.claims.take_seats(is_new=False)

    def _hear(self, message):
        if type(message) is Arrived:
            part = message.part
            self.errors += [part.head.status] if part.head and part.head.status != 200 else []
            if part.last:
                self._last[part.key] = part.number
        elif type(message) is Kept and self._last.get(message.key) == message.number:
            self._kept.add(message.key)
            self._heard.set()

    def _request(self, key):
        body = json.dumps({"messages": key.ljust(4 * self.tokens - 16, ".")}).encode()
        return Request("POST", "http://provider/v1/chat/completions", (), body)

    def keys(self, calls, kind=""):
        return [f"{self.name} {kind}{number}" for number in range(calls)]

    def guess(self, keys, odds=1.0):
        self.session.receive(Plan(tuple(Guess(key, CALL, self._request(key), odds) for key in keys), {}, ()))

    async def ask(self, key, then_guess=(), odds=1.0, effect=False, may_repeat=False):
        errors = len(self.errors)
        self.session.receive(Need(key, CALL, self._request(key), effect, may_repeat=may_repeat))
        if then_guess:
            await asyncio.sleep(0.02)
            self.guess(then_guess, odds)
        while key not in self._kept:
            self._heard.clear()
            await self._heard.wait()
        if len(self.errors) > errors:  # As an SDK would.
            await asyncio.sleep(0.5)
            await self.ask(key + "'", effect=effect)
        if len(self.session._calls) < 40 or key.endswith("0"):
            check_invariants(self.session)
        await asyncio.sleep(WIRE)

    def end(self, code=0):
        self.session.receive(Exit(code, {}))
        return time.monotonic() - self._began

    async def chain(self, calls, effect=False):
        await self.session.open(fresh=True)
        for key in self.keys(calls):
            await self.ask(key, effect=effect)
        return self.end()

    async def batch(self, calls, stop_after=None):
        await self.session.open(fresh=True)
        first, *rest = self.keys(calls)
        await self.ask(first, rest)
        for key in rest[:stop_after]:
            await self.ask(key)
        return self.end(int(stop_after is not None))

    async def gamble(self, calls, wrong=3):
        """A chain with wrong guesses beside each of its calls."""
        await self.session.open(fresh=True)
        for key in self.keys(calls):
            await self.ask(key, guesses := [f"{key} wrong {number}" for number in range(wrong)], 0.5)
            self.session.receive(Plan((), {}, tuple(guesses)))
        return self.end()


async def later(seconds, work):
    await asyncio.sleep(seconds)
    return await work()


@dataclass
class Crowd:
    chains: list
    batches: list
    errors: list
    provider: Provider


async def crowd(provider, chains, batches, ahead, gateways=1, limit=None, change=None, calls=(20, 100)):
    """Chains and batches start together, and after about 4 s the provider's limits `change`."""
    fleet, dice, scripts = Fleet(provider, gateways, limit), random.Random(provider.seed), []

    async def run(name):
        scripts.append(script := fleet.script(name))
        is_batch = name.startswith("batch")
        return await (script.batch if is_batch and ahead else script.chain)(calls[is_batch])

    names = [f"chain{n}" for n in range(chains)] + [f"batch{n}" for n in range(batches)]
    runs = asyncio.gather(*(later(dice.uniform(0, 0.5), lambda name=name: run(name)) for name in names))
    await asyncio.sleep(dice.uniform(3, 5))
    vars(provider).update(change or {})
    seconds = await runs
    await fleet.close()
    return Crowd(seconds[:chains], seconds[chains:], [each for script in scripts for each in script.errors], provider)
