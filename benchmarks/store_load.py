"""The store alone, at a fixed rate of saved results, with an account of each stall.

Each writer is a process with a gateway's group commit, and saves what a chain of calls would: a result, its trail and a
line of output. Results are due at random times whatever the store does, and a save is timed from when it was due.

    python benchmarks/store_load.py --rate 10000 --writers 8 --seconds 120
    python benchmarks/store_load.py --cluster DIR ...     # a running store; several machines may each do a part
    python benchmarks/store_load.py --cluster DIR --watch store1 --seconds 120     # on that node's machine

With --watch it saves nothing. It prints what that server's processes waited for, and how much its machine had not
written to disk, whenever the server's log stands still.
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import statistics
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import psycopg
import uvloop

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))

from support.stand_in_runner import JOB
from support.store_nodes import StoreNodes
from support.stores import joined

from lookahead.calls.saver import Saver
from lookahead.core.config import load
from lookahead.store.base import Ending, Kind, Row
from lookahead.store.postgres import WRITE_LANES

STALL_SECONDS = 0.15
WAITS = """
    SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_receive_lsn() ELSE
        (SELECT max(flush_lsn) FROM pg_stat_replication) END::text,
        ARRAY(SELECT backend_type || ':' || coalesce(wait_event, 'cpu') FROM pg_stat_activity
            WHERE coalesce(wait_event_type, '') NOT IN ('Activity', 'Client', 'Timeout') AND pid <> pg_backend_pid())
"""


async def write(conninfo, options):
    """Returns when each result was due, and how long its save took."""
    saves, noise = [], os.urandom(1 << 20)
    async with joined(conninfo, f"writer/{os.urandom(8).hex()}") as store:
        saver = Saver(store, Counter(), WRITE_LANES)

        async def new_run():
            await store.queue.submit(run := os.urandom(6).hex(), JOB, {}, take=True)
            return [run, 0]

        async def replace(place):
            fresh = await new_run()
            saver.draft(runs[place][0], 1).ending = Ending(0, None, {})
            runs[place] = fresh

        def saved(due, _):
            saves.append((due, time.time() - due))

        runs = [await new_run() for _ in range(options.runs // options.writers)]
        due, end, chores = time.time(), time.time() + options.seconds, []
        while due < end:
            await asyncio.sleep(0.001)
            while due <= time.time():
                place, at = random.randrange(len(runs)), random.randrange(len(noise) - options.bytes)
                run, step = runs[place]
                runs[place][1] += 1
                draft = saver.draft(run, 1)
                draft.rows += [
                    Row(Kind.TRAIL, "", 2 * step, noise[at : at + 200]),
                    Row(Kind.OUTPUT, "1", 60 * step, noise[at : at + 60]),
                    Row(Kind.RESULT, f"{os.urandom(16).hex()}.0.0.0", 0, noise[at : at + options.bytes]),
                ]
                draft.size += options.bytes
                draft.waiters.append(partial(saved, due))
                if step == options.calls:
                    chores.append(asyncio.create_task(replace(place)))
                due += random.expovariate(options.rate / options.writers)
        await asyncio.gather(*chores)
        for run, _ in runs:
            saver.draft(run, 1).ending = Ending(0, None, {})
        await asyncio.sleep(3)
    return saves


def writer(conninfo, options, _):
    return uvloop.run(write(conninfo, options))


def checkpoint(conninfo):
    with psycopg.connect(conninfo, autocommit=True, target_session_attrs="read-write") as primary:
        primary.execute("CHECKPOINT")


def measure(conninfo, options):
    if options.checkpoint:
        threading.Timer(options.checkpoint, checkpoint, [conninfo]).start()
    with multiprocessing.get_context("spawn").Pool(options.writers) as pool:
        saves = sorted(
            save for some in pool.map(partial(writer, conninfo, options), range(options.writers), 1) for save in some
        )
    cuts = statistics.quantiles([took for _, took in saves], n=1000, method="inclusive")
    print(
        f"{len(saves) / options.seconds:,.0f} results a second; saves in ms: median {1000 * cuts[499]:.1f}, "
        f"p99 {1000 * cuts[989]:.1f}, p99.9 {1000 * cuts[998]:.0f}, longest {1000 * max(took for _, took in saves):.0f}"
    )
    stalls, over = [], 0.0  # When each began, and its longest save.
    for due, took in saves:
        if took > STALL_SECONDS:
            stalls += [[due, 0.0]] * (due > over)
            stalls[-1][1], over = max(stalls[-1][1], took), max(over, due + took)
    named = (f"{time.strftime('%X', time.localtime(began))} {took:.2f} s" for began, took in stalls[:20])
    print(f"{len(stalls)} stalls:", ", ".join(named))


def unwritten():
    fields = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
    return {name: int(fields[name].split()[0]) >> 10 for name in ("Dirty", "Writeback")}


def watch(conninfo, seconds):
    with psycopg.connect(conninfo, autocommit=True) as server:
        end, last, since, waits, before = time.time() + seconds, None, time.time(), Counter(), unwritten()
        while (now := time.time()) < end:
            [(position, waiting)] = server.execute(WAITS)
            if position == last:
                waits.update(set(waiting))
                during = unwritten()
            else:
                if now - since > STALL_SECONDS and waits:
                    print(time.strftime("%X"), f"{now - since:.2f} s; MB {before} to {during};", waits.most_common(5))
                last, since, waits, before = position, now, Counter(), unwritten()
            time.sleep(0.02)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    numbers = dict(rate=10_000.0, writers=8, seconds=120.0, runs=1000, calls=600, bytes=1300)
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=type(default), default=default, help="default: %(default)s")
    parser.add_argument("--cluster", help="by default, three replicas are started on this machine")
    parser.add_argument("--checkpoint", type=float, metavar="SECONDS", help="force one, so that a short load has one")
    parser.add_argument("--watch", metavar="NODE")
    options = parser.parse_args()
    with ExitStack() as stack:
        if options.cluster:
            config = load(options.cluster)
        else:
            os.chmod(folder := stack.enter_context(tempfile.TemporaryDirectory()), 0o711)
            config = stack.enter_context(StoreNodes(Path(folder, "store"))).config
        if options.watch:
            watch(config.conninfo(config.node(options.watch)), options.seconds)
        else:
            measure(config.conninfo(), options)


if __name__ == "__main__":
    main()
