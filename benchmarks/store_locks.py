"""Who waits for whose locks in the store, while many gateways save, report usage, depose each other and claim.

Each gateway is the product's saver and store code, with its own connections, on three replicas with quorum commit. Some
stop beating now and then, as overloaded ones do. They go on saving, and all the others depose them and claim their
runs. Saves are timed only at the others. The primary's log is held back from its replicas, so that commits take time.

    python benchmarks/store_locks.py [--gateways 36] [--overloaded 18] [--runs 350] [--commit-ms 300] [--seconds 30]
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import re
import statistics
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

import psutil
import psycopg
import uvloop

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))

from support.stand_in_runner import JOB
from support.store_nodes import StoreNodes
from support.stores import REPORT, joined

from lookahead.calls.saver import Saver
from lookahead.gateway.members.ownership import BEAT_SECONDS
from lookahead.gateway.runs.host import RECONCILE_SECONDS
from lookahead.store.base import Kind, Row
from lookahead.store.postgres import WRITE_LANES
from lookahead.store.usage import FIGURES, Usage

PROCESSES = 3
NOTICED_SECONDS, SILENT_SECONDS, PERIOD_SECONDS = 2.0, 4.0, 10.0
STATEMENTS = re.compile(r"save|depose|sweep|report_usage|renew|UPDATE runs")
FILL = """
    INSERT INTO lookahead.runs (id, ticket, title, job, env, bundle, state, epoch, owners, admitted)
    SELECT md5(boot || '.' || n), ticket, title, job, env, bundle, 'running', 1, ARRAY[boot], true
    FROM lookahead.runs, lookahead.gateways, generate_series(1, %s) n WHERE id = 'pattern'
"""
WAITS = """
    SELECT query, ARRAY(SELECT query FROM pg_stat_activity WHERE pid = ANY (pg_blocking_pids(waiter.pid)))
    FROM pg_stat_activity waiter WHERE wait_event_type = 'Lock' AND wait_event <> 'extend'
"""  # A table's file is locked for a moment as it grows, and never until a commit.


class Gateway:
    def __init__(self, store, number, options, results):
        self.store, self.number, self.options, self.results = store, number, options, results
        self.saver, self.usage = Saver(store, Counter(), WRITE_LANES), Usage(store.primary, f"g{number}")
        self.owned, self.members, self.queued, self.tries = {}, [], 0, []
        self.began, self.swept = 0.0, time.time() - random.uniform(0, RECONCILE_SECONDS)
        store.primary.complain = lambda text: results["counts"].update(["lock timeouts"] * ("lock timeout" in text))

    def silence(self, number):
        """Return the seconds since that gateway last fell silent, or a negative number if it has not."""
        if number >= self.options.overloaded:
            return -1
        since = time.time() - self.began - 3 - number * PERIOD_SECONDS / self.options.overloaded
        return min(since, since % PERIOD_SECONDS)

    async def beat(self):
        if not 0 < self.silence(self.number) < SILENT_SECONDS:
            self.members, self.queued = await self.store.members.beat(REPORT, {}, False)

    async def depose(self):
        for member in self.members:
            is_late = NOTICED_SECONDS < self.silence(int(member.boot[1:])) < SILENT_SECONDS
            if is_late and member.state == "live" and member.boot != f"g{self.number}":
                await self.store.members.depose(member.boot, member.beat, False)

    async def claim(self):
        if time.time() > self.swept + RECONCILE_SECONDS:
            self.swept = time.time()
            await self.store.queue.sweep()
            self.owned = await self.store.queue.owned()
        if self.queued:
            for claim in await self.store.queue.claim(-(-self.queued // self.options.gateways)):
                self.owned[claim.run] = claim.epoch
                self.results["counts"]["runs taken over"] += 1

    async def report(self):
        line = dict.fromkeys(FIGURES, 1) | {"team": "", "script": "script.py", "model": "model", "charged": 0}
        ended, self.tries = self.tries, [os.urandom(16).hex() for _ in range(self.options.tries)]
        used = [line, *(line | {"open": name} for name in self.tries), *({"ended": name} for name in ended)]
        await self.usage.report(used, [])

    async def save(self):
        for run, epoch in random.sample(list(self.owned.items()), min(len(self.owned), 3)):
            draft = self.saver.draft(run, epoch)
            draft.rows.append(Row(Kind.RESULT, os.urandom(16).hex(), 0, os.urandom(500)))
            draft.waiters.append(partial(self.saved, run, time.time()))

    def saved(self, run, asked, is_fenced):
        if is_fenced:
            self.owned.pop(run, None)
        elif self.number >= self.options.overloaded:
            self.results["saves"].append(time.time() - asked)

    async def serve(self, began):
        async def repeat(duty, seconds):
            await asyncio.sleep(random.uniform(0, seconds))
            while time.time() < began + self.options.seconds:
                await duty()
                await asyncio.sleep(seconds)

        self.began, self.owned = began, await self.store.queue.owned()
        duties = {self.beat: BEAT_SECONDS, self.depose: BEAT_SECONDS, self.claim: 0.2, self.report: 1.0}
        await asyncio.gather(*map(repeat, duties, duties.values()), repeat(self.save, 3 / self.options.rate))
        last = asyncio.Event()
        self.saver.draft("none", 1).waiters.append(lambda _: last.set())
        await last.wait()
        self.saver.close()


async def serve_some(conninfo, options, gate, numbers):
    results = {"saves": [], "counts": Counter()}
    async with AsyncExitStack() as stack:
        stores = {number: await stack.enter_async_context(joined(conninfo, f"g{number}")) for number in numbers}
        await stores[numbers[0]].queue.submit("pattern", JOB, {}, take=False)
        for _ in "joined", "filled":
            await asyncio.to_thread(gate.wait)
        began = time.time()
        await asyncio.gather(*(Gateway(store, n, options, results).serve(began) for n, store in stores.items()))
    return results


def serve(*arguments):
    return uvloop.run(serve_some(*arguments))


def name_of(statement):
    return found[0].replace("UPDATE runs", "claim") if (found := STATEMENTS.search(statement)) else "other"


def hold_back_log(senders, seconds, serving):
    while seconds and not serving.ready():
        for act, pause in (psutil.Process.suspend, seconds), (psutil.Process.resume, 0.02):
            for sender in senders:
                act(sender)
            time.sleep(pause)


def measure(conninfo, options):
    context, waiting, chains = multiprocessing.get_context("spawn"), [], Counter()
    with (
        psycopg.connect(conninfo, autocommit=True, target_session_attrs="read-write") as primary,
        context.Manager() as manager,
        context.Pool(PROCESSES) as pool,
    ):
        gate = manager.Barrier(PROCESSES + 1, timeout=120)
        shares = [range(first, options.gateways, PROCESSES) for first in range(PROCESSES)]
        serving = pool.map_async(partial(serve, conninfo, options, gate), shares, 1)
        gate.wait()
        primary.execute("SET search_path = lookahead")
        primary.execute(FILL, [options.runs])
        primary.execute("DELETE FROM runs WHERE id = 'pattern'; ANALYZE")
        senders = [psutil.Process(pid) for (pid,) in primary.execute("SELECT pid FROM pg_stat_replication")]
        gate.wait()
        (holding := threading.Thread(target=hold_back_log, args=(senders, options.commit_ms / 1e3, serving))).start()
        while not serving.ready():
            waiting.append(len(found := primary.execute(WAITS).fetchall()))
            chains.update(f"{name_of(own)} for {other}" for own, others in found for other in {*map(name_of, others)})
            time.sleep(0.1)
        holding.join()
        parts = serving.get()
    saves = [took for part in parts for took in part["saves"]]
    cuts = statistics.quantiles(saves, n=100, method="inclusive")
    print(f"{len(saves):,} saves, in ms: median {1e3 * cuts[49]:.0f}, p99 {1e3 * cuts[98]:.0f},", end=" ")
    print(f"longest {1e3 * max(saves):.0f}.", dict(sum((part["counts"] for part in parts), Counter())))
    print(f"Connections waiting for a lock: {statistics.mean(waiting):.1f} on average, and {max(waiting)} at most.")
    print("On average:", ", ".join(f"{chain} {count / len(waiting):.3f}" for chain, count in chains.most_common(10)))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default, meaning in [
        ("gateways", 36, "each has up to 7 connections here"),
        ("overloaded", 18, f"gateways that are silent for {SILENT_SECONDS:g} s in every {PERIOD_SECONDS:g}"),
        ("runs", 350, "of each gateway, at the start"),
        ("rate", 60.0, "results a second at each gateway"),
        ("tries", 50, "that begin and end in each report of usage"),
        ("commit-ms", 300, "for which the log is held back at a time"),
        ("seconds", 30.0, "of load"),
    ]:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=f"{meaning} (default: {default})")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o711)
        with StoreNodes(Path(folder, "store")) as nodes:
            measure(nodes.config.conninfo(), options)


if __name__ == "__main__":
    main()
