"""Guesses want three times the quota: what happens to needed calls under each admission policy?

    python benchmarks/quota_pressure.py                      # a limit on calls at once
    python benchmarks/quota_pressure.py --load 1.2           # needed calls alone want more than the quota
    python benchmarks/quota_pressure.py --limit requests --seconds 130

Real gateway sessions call a real simulated server that refuses whatever is over its quota. The scripts and their
shadows are stand-ins with perfect foresight, and nothing is saved. Every policy gets the same arrivals.
"""

import argparse
import asyncio
import json
import random
import statistics
import time
from concurrent.futures import ProcessPoolExecutor

from lookahead.bench.environment import clear_environment
from lookahead.calls.hub import Hub
from lookahead.calls.session import Session
from lookahead.core.messages import Arrived, Call, Exit, Guess, Kept, Need, Plan, Request
from lookahead.dialects.size import size_of
from lookahead.quota import machine
from lookahead.quota.limit import Limit, reserve_of
from lookahead.sim.process import Simulator

CALL = Call("ask", "model", "script.py:1")
LATENCY = (0.5, 0.4, 0.2, 1.5)  # Log-normal: median, sigma, lowest, highest.
MEAN_SECONDS = 0.54
PHASES, WIDTH, ARMS, CHAINS = 2, 8, 4, 0.15  # One arm in four is taken, so 80% load wants 2.8 times the quota.


class FirstComeFirstServed(machine.Quota):
    def guess(self, holder, run, now, odds, tokens, owner, number):
        self.need(holder, run, now, tokens, owner)

    def rank(self, holder, odds):
        pass

    def promote(self, holder):
        pass


class NoSeats(machine.Quota):
    """Needed calls go first, and pre-empt where they can, but no slot is kept for them."""

    def _committed(self):
        return self._busy + len(self._asking)


POLICIES = {
    "sequential": machine.Quota,
    "first come": FirstComeFirstServed,
    "no seats": NoSeats,
    "lookahead": machine.Quota,
}


class NoStore:
    async def write(self, batches):
        return ()


def request(url, key):
    body = {"messages": [{"role": "user", "content": key.ljust(600, ".")}], "max_tokens": 64}
    return Request("POST", f"{url}/v1/chat/completions", (), json.dumps(body).encode())


async def script(hub, url, name, looks_ahead):
    """Returns the seconds from its arrival to its end."""
    began, last, kept, heard = time.monotonic(), {}, set(), asyncio.Event()

    def hear(message):
        if type(message) is Arrived and message.part.last:
            last[message.part.key] = message.part.number
        elif type(message) is Kept and last.get(message.key) == message.number:
            kept.add(message.key)
            heard.set()

    session = Session(hub, name, 1, hear, max_waste=1e9)
    await session.open(fresh=True)
    for phase in range(PHASES):
        items = [[f"{name} {phase} {item} {arm}" for arm in range(ARMS)] for item in range(WIDTH)]
        if looks_ahead:  # The first arm is the one taken, and every other item's is known to be.
            odds = {key: 1.0 if n % 2 and key is arms[0] else 1 / ARMS for n, arms in enumerate(items) for key in arms}
            session.receive(Plan(tuple(Guess(key, CALL, request(url, key), odds[key]) for key in odds), {}, ()))
        for taken, *others in items:
            session.receive(Need(taken, CALL, request(url, taken)))
            while taken not in kept:
                heard.clear()
                await heard.wait()
            session.receive(Plan((), {}, tuple(others)))
    session.receive(Exit(0, {}))
    return time.monotonic() - began


async def fleet(url, limit, policy, options):
    hub = Hub(NoStore(), {"model": limit})
    hub.gates["model"].quota = POLICIES[policy](limit, 2)
    spans = []
    hub.on_span = lambda run, span: spans.append(span)
    rng, began, at, tasks = random.Random(1), time.monotonic(), 0.0, {}
    while at < options.seconds:
        await asyncio.sleep(began + at - time.monotonic())
        name = f"{'chain' if rng.random() < CHAINS else 'wide'}{len(tasks)}"
        tasks[name] = asyncio.create_task(script(hub, url, name, policy != "sequential" and name.startswith("wide")))
        at += rng.expovariate(options.load * options.slots / MEAN_SECONDS / (PHASES * WIDTH))
    times = {name: await task for name, task in tasks.items()}
    took = time.monotonic() - began
    await hub.close()
    return times, took, spans


def measure(policy, cancellable, options):
    machine.COOLING = options.cooling
    a_minute = round(options.slots * 60 / MEAN_SECONDS)
    size = size_of(request("", "").body).most
    limit = Limit(cancellable=cancellable)._replace(
        **{options.limit: {"slots": options.slots, "requests": a_minute, "tokens": a_minute * size}[options.limit]}
    )
    if limit.slots and not cancellable:
        limit = limit._replace(reserve=reserve_of(limit.slots))
    with Simulator(
        latency={"ask": LATENCY},
        quota=limit.slots,
        requests_per_minute=limit.requests,
        tokens_per_minute=limit.tokens,
        hang_up="at-once" if cancellable else "never",
    ) as sim:
        return *asyncio.run(fleet(sim.url, limit, policy, options)), sim.stats()["refused"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--slots", type=int, default=200, help="the quota, as calls at once")
    parser.add_argument("--limit", choices=["slots", "requests", "tokens"], default="slots", help="how it is stated")
    parser.add_argument("--load", type=float, default=0.8, help="the share of it that needed calls want")
    parser.add_argument("--seconds", type=float, default=40, help="for how long scripts arrive")
    parser.add_argument("--cooling", type=float, default=machine.COOLING, help="a slot's rest after a hang-up")
    parser.add_argument("--policy", action="append", choices=POLICIES, help="default: all")
    parser.add_argument("--jobs", type=int, default=4, help="each needs up to two cores")
    options = parser.parse_args()
    hang_ups = [True, False] if options.limit == "slots" else [True]
    cases = [("sequential", True)] + [(p, c) for p in options.policy or list(POLICIES)[1:] for c in hang_ups]
    with ProcessPoolExecutor(options.jobs) as pool:
        results = list(pool.map(measure, *zip(*cases, strict=True), [options] * len(cases)))
    print("policy      hang-up   median  worst chain  scripts/s  needed calls waited  behind a guess  refused")
    for (policy, cancellable), (times, took, spans, refused) in zip(cases, results, strict=True):
        gains = {name: results[0][0][name] / seconds for name, seconds in times.items()}
        used = [span for span in spans if span.needed]
        waits = [span.waited for span in used if span.waited]
        behind = "-" if policy == "first come" else sum(span.behind_guess for span in used)
        print(
            f"{policy:11} {'honoured' if cancellable else 'ignored':8} {statistics.median(gains.values()):6.2f}x"
            f" {min(gain for name, gain in gains.items() if name.startswith('chain')):11.2f}x {len(times) / took:10.1f}"
            f" {len(waits) / len(used):7.1%} to {max(waits, default=0):6.2f} s {behind:>15} {refused:8}"
        )


if __name__ == "__main__":
    clear_environment()
    main()
