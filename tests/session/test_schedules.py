"""Seeded schedules of plans, faults and crashes through whole sessions, on a virtual clock."""

import asyncio
import random
import time
from collections import Counter
from math import inf

import pytest
from support.attempts import Attempt, MemoryStore
from support.providers import check_invariants
from support.virtual import run_virtually

from lookahead.calls.hub import Hub
from lookahead.core.messages import Exit, Failure, Head, Leave, Park, Part
from lookahead.quota.limit import Limit


class Server:
    """Stands in for the gateway's connections. Every part names the try that it came from."""

    def __init__(self, rng, limit):
        self.rng, self.limit, self.busy, self.tries, self.sent = rng, limit, 0, 0, Counter()
        self.failed_effects = set()  # Only these may park a run, since guesses may be the cause.
        self.guessing, self.guessed_at, self.hung_up_at = 0, -inf, -inf

    def may_blame_guesses(self, sent_at, status):
        """Tell whether a guess was here beside a call, or as long before it as docs/quota.md allows."""
        before = {429: 60, 503: 2}.get(status, 0)
        return self.guessing or self.guessed_at >= sent_at - before or self.hung_up_at >= sent_at - 60

    async def send(self, key, request, *, effect=False, is_early=bool, **_):
        rng, run = self.rng, request.headers[0][1].removeprefix("Bearer ")
        self.sent[request.headers[0], key] += 1
        self.tries += 1
        name, roll, pieces = f"{key}#{self.tries}".encode(), rng.random(), rng.choice([1, 1, 4])
        self.busy += not effect
        sent_at, is_guess, last = time.monotonic(), is_early(), None
        self.guessing += is_guess
        if self.limit and self.busy > self.limit.slots:
            raise SystemExit("the server is over its quota")  # The gateway would catch an Exception.
        try:
            for number in range(pieces):
                seconds = 3.0 if roll > 0.95 else rng.uniform(0.05, 0.8)
                await asyncio.sleep(min(seconds, request.read_timeout))
                if seconds > request.read_timeout or (roll < 0.05 and number == pieces - 1):
                    kind = "read_timeout" if roll > 0.5 else "disconnected"
                    last = Part(key, number, b"", True, None, Failure(kind, ""))
                    if effect and not number and self.may_blame_guesses(sent_at, 0):
                        self.failed_effects.add((run, key))
                    break
                head = None if number else Head(rng.choice([429, 503]) if roll < 0.15 else 200, "", ())
                if effect and head and head.status != 200 and self.may_blame_guesses(sent_at, head.status):
                    self.failed_effects.add((run, key))
                last = Part(key, number, name, number == pieces - 1, head)
                if not last.last:
                    yield last
        finally:
            self.busy -= not effect
            self.guessing -= is_guess
            if is_guess:
                self.guessed_at = time.monotonic()
                self.hung_up_at = self.hung_up_at if last and not last.failure else self.guessed_at
        yield last

    def release(self, *_):
        pass

    def close(self):
        pass


async def live(hub, run, rng):
    """One script, which dies and resumes until it gets to its end."""
    keys = [f"effect.{n}.0" if rng.random() < 0.2 else f"call{n}" for n in range(25)]
    consumed = {}
    while True:
        script = Attempt(hub, run, "http://server", max_waste=rng.choice([None, 2.0]))
        await script.session.open()
        dies_at = time.monotonic() + rng.uniform(0.1, 25)
        for at, key in enumerate(keys):
            ahead = [later for later in keys[at + 1 : at + 6] if later.startswith("call")]
            script.guess(*ahead, f"wrong{at}", odds=rng.random(), timeout=2)
            script.drop(f"wrong{at - 1}", *rng.sample(ahead, min(len(ahead), rng.randint(0, 1))))
            script.session.counterpart.claims.mute(rng.random() < 0.1)
            script.need(key, effect=key.startswith("effect"), timeout=2)
            leaves = at % 7 == 3 and key.startswith("call")
            while not script.has(key) and time.monotonic() < dies_at and not (leaves and key in script.kept):
                await asyncio.sleep(0.02)
                check_invariants(script.session)
            if any(type(message) is Park for message in script.heard):
                assert (run, key) in hub.upstream.failed_effects and not hub.store.record(run).parts.get(key)
                keys.remove(key)  # As an operator who settles it.
                break
            seen = script.arrived[key][: script.kept.get(key, -1) + 1]
            before = consumed.get(key, [])
            assert seen[: len(before)] == before[: len(seen)]
            assert len({part.data for part in seen} - {b""}) <= 1
            assert hub.store.record(run).parts.get(key, [])[: len(seen)] == seen
            consumed[key] = max(seen, before, key=len)
            if time.monotonic() >= dies_at:
                break
            if not script.has(key):
                script.tell(Leave(key))
        else:
            script.tell(Exit(0, {}))
            await script.session.idle()
            return
        script.session.detach()
        await asyncio.sleep(rng.choice([0, 0.1, 5]))
        while any(flight.owner for flight in script.session.flights):  # As a resume waits for the last sidecar.
            await asyncio.sleep(0.1)
        await script.session.flushed()


async def upset(store, rng):
    while True:
        await asyncio.sleep(rng.uniform(0, 8))
        store.errors = rng.randint(0, 2)
        store.open.clear()
        await asyncio.sleep(rng.uniform(0, 1.5))
        store.open.set()


async def schedule(seed, limit):
    rng = random.Random(seed)
    hub = Hub(MemoryStore(), {"model": limit} if limit else {})
    hub.upstream = server = Server(rng, limit)
    faults = asyncio.create_task(upset(hub.store, rng))
    async with asyncio.timeout(20_000):
        await asyncio.gather(*(live(hub, f"run{n}", rng) for n in range(3)))
    await asyncio.sleep(100)
    faults.cancel()
    assert all(count == 1 for (_, key), count in server.sent.items() if key.startswith("effect"))
    assert not (hub.sessions or hub.tasks or server.busy)
    for gate in (hub.unlimited, hub.host("server").gate, *hub.gates.values()):
        assert not any(gate.demand()[:-1]) and not gate.quota.hold_guesses
    assert hub.host("server").users == 0


@pytest.mark.parametrize("limit", [None, Limit(1), Limit(6), Limit(6, cancellable=True)], ids=str)
@pytest.mark.parametrize("seed", range(12))
def test_results_hold_across_crashes_and_nothing_leaks(seed, limit, caplog):
    run_virtually(schedule(seed, limit))
    assert not [record for record in caplog.records if record.levelname == "ERROR"]
