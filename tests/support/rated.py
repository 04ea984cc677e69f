"""Real gateway sessions that share limits by the minute, and a provider that counts as Anthropic does.

It is all made for the virtual clock of `support.virtual`.
"""

import asyncio
import json
import random
import time
from collections import Counter

from lookahead.core.messages import Head, Part, Request
from lookahead.gateway.members.shares import Share, plan_quota, pools_of
from lookahead.quota.fairness import ANYONE
from lookahead.store.members import Member, Report
from support.providers import WIRE, Fleet, Script

KINDS = "requests", "tokens", "input_tokens", "output_tokens"


class Metered:
    """A provider with a bucket for each rate of `limit`. A system prompt that it has answered before is free."""

    def __init__(self, limit, seed=0, latency=(2, 8), output=(100, 500), headers=True):
        self.sizes = {kind: size for kind in KINDS if (size := getattr(limit, kind, None))}
        self.latency, self.output, self.headers = latency, output, headers
        self.spent, self.refused = Counter(), 0
        self._left, self._seen_at = dict(self.sizes), time.monotonic()
        self._dice, self._cached = random.Random(seed), set()

    def empty_cache(self):
        self._cached.clear()

    def at_the_rate(self):
        """Return the seconds in which the tightest limit refills by what was spent."""
        return max(60 * self.spent[kind] / size for kind, size in self.sizes.items())

    def floor(self):
        """Return the least seconds in which that could have been spent, since the buckets were full at first."""
        return self.at_the_rate() - 60 + self.latency[0]

    async def send(self, key, request, *_, leaving, **__):
        leaving()
        await asyncio.sleep(self._dice.uniform(WIRE, 0.2))
        system, now = json.loads(request.body)["system"], time.monotonic()
        read = len(system) // 4 * (system in self._cached)
        fresh, output = len(request.body) // 4 - read, self._dice.randint(*self.output)
        cost = dict(zip(KINDS, (1, fresh + output, fresh, output), strict=True))
        for kind, size in self.sizes.items():
            self._left[kind] = min(size, self._left[kind] + (now - self._seen_at) * size / 60)
        self._seen_at = now
        if any(cost[kind] > left for kind, left in self._left.items()):
            self.refused += 1
            yield Part(key, 0, b"{}", True, Head(429, "", (("retry-after", "1"),)))
            return
        self.spent.update(cost)
        headers = [("content-type", "application/json")]
        for kind, size in self.sizes.items():
            left = self._left[kind] = self._left[kind] - cost[kind]
            stated = {"limit": size, "remaining": int(left), "reset": f"{60 - 60 * left / size:.3f}s"}
            start = f"anthropic-ratelimit-{kind.replace('_', '-')}"
            headers += [(f"{start}-{name}", str(value)) for name, value in stated.items() if self.headers]
        await asyncio.sleep(self._dice.uniform(*self.latency))
        self._cached.add(system)
        usage = {"input_tokens": fresh, "cache_read_input_tokens": read, "output_tokens": output}
        body = json.dumps({"stop_reason": "end_turn", "usage": usage}).encode()
        yield Part(key, 0, body, True, Head(200, "", tuple(headers)))

    def close(self):
        pass

    def release(self, *_):
        pass


class SharingFleet(Fleet):
    """Gateways that divide a limit between them, by the store's rule."""

    def __init__(self, provider, limit, gateways=1, teams=None):
        super().__init__(provider, gateways, limit)
        self._limit, self._rows, self._teams = limit, {}, teams or {}
        self._sharing = [asyncio.create_task(self._share(str(boot), hub)) for boot, hub in enumerate(self.hubs)]

    async def _share(self, boot, hub):
        gate = hub.gates["model"]
        shares = [Share(name, pool, boot) for name, pool in pools_of({"model": self._limit}).items()]

        def plan():
            plan_quota(gate, self._limit, shares, self._teams, others, time.monotonic())

        while True:
            others, held = [row for row in self._rows.values() if row.boot != boot], {}
            plan()
            for share in shares:
                bid = share.bid(share.want.busy)
                free = bid.total - sum(row.held[share.name] for row in others)
                held[share.name] = max(bid.keep, min(free, bid.ask))
                share.confirm(held[share.name])
            report = Report(boot, None, {share.name: share.want for share in shares})
            self._rows[boot] = Member(boot, "live", 0, 0, held, report)
            plan()
            await asyncio.sleep(0.15 if any(share.pressing for share in shares) else 0.5)

    def agent(self, name, system=0, prompt=500, max_tokens=4000, at=None):
        """Return a script whose requests have so many tokens of a shared system prompt, and so many of their own."""

        def request(key):
            fields = {"system": "word" * system, "messages": key.ljust(4 * prompt, "."), "max_tokens": max_tokens}
            return Request("POST", "https://provider/v1/messages", (), json.dumps(fields).encode())

        script = self.script(name) if at is None else Script(self.hubs[at], name, prompt, ANYONE, None)
        script._request = request
        return script

    async def close(self):
        for task in self._sharing:
            task.cancel()
        await super().close()


async def batch(provider, limit, runs, gateways=1, shape="batch", at_once=60, **sizes):
    """Return the seconds that so many runs of ten calls take. `shape` is the method of `Script` that each plays."""
    fleet, names, began = SharingFleet(provider, limit, gateways), iter(range(runs)), time.monotonic()

    async def work():
        for name in names:
            await getattr(fleet.agent(f"run{name}", **sizes), shape)(10)

    await asyncio.gather(*(work() for _ in range(at_once)))
    seconds = time.monotonic() - began
    await fleet.close()
    return seconds
