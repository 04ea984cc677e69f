"""An aged store at a fixed rate of runs, with time shortened so that sealing and expiry go round several times.

Each writer is a process that does a gateway's work on the store in one loop: group commits, sealing, and in the first,
expiry. Its runs have the rows of a few templates, spread over each run's life. A save is timed from when it was due.
The store is a primary and a synchronous standby with a store node's settings, but for a smaller log.

    python benchmarks/aged_store.py --plot aged.svg      # needs about 7 GB of disk
    python benchmarks/aged_store.py --like DIR ...       # the templates are runs of this running cluster
    python benchmarks/aged_store.py --backlog 3000       # times the sealing and expiry of so many waiting runs instead
"""

import argparse
import asyncio
import heapq
import json
import multiprocessing
import os
import random
import sys
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import ExitStack, asynccontextmanager, closing
from functools import partial
from pathlib import Path

import psycopg
import uvloop

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))

from support.buckets import BucketServer, names_in
from support.replicas import Replicas
from support.stand_in_runner import JOB
from support.stores import joined

from lookahead.bench.environment import clear_environment
from lookahead.calls.saver import Saver
from lookahead.cluster.settings import as_file, postgres_parameters
from lookahead.core.config import Config, load
from lookahead.core.messages import Part, Trail
from lookahead.gateway import upkeep
from lookahead.store.base import Batch, Ending, Kind, Row
from lookahead.store.bucket import Bucket
from lookahead.store.cipher import Cipher
from lookahead.store.postgres import WRITE_LANES
from lookahead.store.primary import Lane
from lookahead.store.record import part_row, trail_row
from lookahead.store.schema import Schema
from lookahead.store.sealer import Sealer
from lookahead.store.sweeper import Sweeper

STEP_SECONDS = 5
DONE = Ending(0, None, {})
# The rows of runs that were sealed long ago. As those of a batch that goes on, they stay throughout.
FILL = """
    INSERT INTO bundles VALUES ('{bundle}', 'folder');
    INSERT INTO runs (id, ticket, title, job, env, bundle, state, epoch, submitted, ended, batch, object)
    SELECT left(md5(n::text), 16), '', '', convert_to(repeat(md5(n::text), 50), 'UTF8'), '', '{bundle}', 'finished', 1,
        at, at + random() * interval '300 s', 'old', 'table_old/' || md5(n::text) || '/'
    FROM generate_series(1, {count}) n, LATERAL (SELECT now() - interval '7 days' + n * interval '20 ms') moment (at);
    INSERT INTO words SELECT id, array_to_tsvector(ARRAY['0' || id, '1script', '1py']) FROM runs
"""
SAMPLE = """
    SELECT (pg_current_wal_lsn() - '0/0')::float8,
        sum(pg_total_relation_size(oid)) FILTER (WHERE relname LIKE 'records%')::float8,
        coalesce(sum(pg_total_relation_size(oid)) FILTER (WHERE relname LIKE 'objects%'), 0)::float8
    FROM pg_class WHERE relnamespace = 'lookahead'::regnamespace AND relkind = 'r'
"""


def made_up_record(rng):
    """Return rows like those of a realistic run: 75 streamed answers in four parts, with their trail and output."""
    words, rows, printed = [rng.randbytes(3).hex() for _ in range(500)], [], 0
    for call in range(75):
        key, answer = f"{rng.randbytes(16).hex()}.0.0.0", rng.choices(words, k=120)
        head = {"id": f"chatcmpl-{rng.randbytes(12).hex()}", "object": "chat.completion.chunk", "model": "a-model"}
        events = [head | {"choices": [{"index": 0, "delta": {"content": it}, "finish_reason": None}]} for it in answer]
        for part in range(4):
            text = "".join(f"data: {json.dumps(event)}\n\n" for event in events[30 * part : 30 * part + 30])
            rows.append(part_row(Part(key, part, text.encode(), part == 3), False))
        rows.append(trail_row(Trail(call, (key.encode() + rng.randbytes(200),))))
        rows.append(Row(Kind.OUTPUT, "1", printed, line := " ".join(answer[:16]).encode()))
        printed += len(line)
    return rows


def records_of(config):
    """Return the rows of a cluster's unsealed runs, compressed one by one as a gateway writes them."""
    cipher, records = Cipher(*config.data_keys("records")), defaultdict(list)
    with psycopg.connect(config.conninfo()) as store:
        for run, *row in store.execute("SELECT * FROM lookahead.records"):
            records[run].append(cipher.open_row(run, Row(*row)))
    return list(records.values())


@asynccontextmanager
async def opened(config, number):
    bucket = config.object_store and Bucket(config.object_store)
    async with joined(config.postgres, f"writer{number}", bucket=bucket) as store:
        yield store


async def write(config, options, templates, number):
    """Return how long each save took, by the step of time in which it was due."""
    saves, steps, rng = defaultdict(list), [], random.Random(number)  # A step is its time, its run, and what is left.
    async with opened(config, number) as store:
        saver = Saver(store, Counter(), WRITE_LANES)

        async def start_run():
            await store.queue.submit(run := os.urandom(8).hex(), JOB, {}, take=True)
            rows = rng.choice(templates)
            life = options.life * min(rng.lognormvariate(-0.125, 0.5), 5)
            heapq.heappush(steps, (time.time(), run, rng.sample(rows, len(rows)), 2 * life / len(rows)))

        async def expire():
            while number == 0:
                await asyncio.sleep(1)
                await store.expire(options.keep)

        def saved(due, _):
            saves[int(due // STEP_SECONDS)].append(time.time() - due)

        chores = [asyncio.create_task(work) for work in (upkeep.keep_up(store, config, lambda: number == 0), expire())]
        arrival, end = time.time(), time.time() + options.seconds
        while (now := time.time()) < end:
            while arrival <= now:
                chores.append(asyncio.create_task(start_run()))
                arrival += rng.expovariate(options.rate / 3600 / options.writers)
            while steps and steps[0][0] <= now:
                due, run, rows, gap = heapq.heappop(steps)
                draft = saver.draft(run, 1)
                draft.rows += rows[-2:]
                draft.size += sum(len(row.data) for row in rows[-2:])
                draft.waiters.append(partial(saved, due))
                del rows[-2:]
                if rows:
                    heapq.heappush(steps, (due + gap, run, rows, gap))
                else:
                    draft.ending = DONE
            await asyncio.sleep(0.001)
        await asyncio.sleep(2)
        for chore in chores:
            if not chore.cancel():
                chore.result()
    return saves


async def fill_backlog(config, options, templates, number):
    async with opened(config, number) as store:
        for _ in range(options.backlog // options.writers // 10):
            runs = {os.urandom(8).hex(): random.choice(templates) for _ in range(10)}
            await asyncio.gather(*(store.queue.submit(run, JOB, {}, take=True) for run in runs))
            await store.write([Batch(run, 1, rows, ending=DONE) for run, rows in runs.items()])


async def seal_backlog(config, number):
    async with opened(config, number) as store:
        began, used = time.time(), time.process_time()
        sealer = Sealer(store, lane := Lane(store.primary), 0, 28)
        while await lane.run("SELECT 1 FROM runs WHERE object IS NULL ORDER BY shelf LIMIT 1"):
            await sealer.seal_due()
            await asyncio.sleep(0.02)
        return began, time.time(), time.process_time() - used


async def expire_backlog(config, _):
    async with opened(config, 0) as store:
        began = time.time()
        await store.expire(0)
        await Sweeper(store, Lane(store.primary), 0).sweep()
        return time.time() - began


def in_loop(work, *arguments):
    return uvloop.run(work(*arguments))


def time_backlog(replicas, pool, config, options, templates):
    if not options.unshelved:
        replicas.sql("SELECT turn_shelves(0, 0)")
    pool.map(partial(in_loop, fill_backlog, config, options, templates), range(options.writers), 1)
    [(count,)] = replicas.sql("SELECT count(*) FROM runs WHERE object IS NULL")
    replicas.sql("CHECKPOINT")
    [(log, hot, _)] = replicas.sql(SAMPLE)
    starts, ends, used = zip(*pool.map(partial(in_loop, seal_backlog, config), range(options.writers), 1), strict=True)
    [(log_after, _, sealed)] = replicas.sql(SAMPLE)
    assert not replicas.sql("SELECT 1 FROM runs WHERE object IS NULL")
    print(
        f"sealing: {count / (max(ends) - min(starts)):.0f} runs a second. For a run: {1000 * sum(used) / count:.1f} ms "
        f"of a writer's CPU, {(log_after - log) / count / 1e3:.0f} KB of log, {hot / count / 1e3:.0f} KB as rows, "
        f"{sealed / count / 1e3:.1f} KB in the table of objects"
    )
    replicas.sql("SELECT empty_shelf(1::smallint)")
    time.sleep(1)  # The last volume's period ends.
    print(f"expiry: {count / in_loop(expire_backlog, config, 0):.0f} runs a second")
    assert not replicas.sql("SELECT 1 FROM objects UNION ALL SELECT 1 FROM runs WHERE batch IS NULL")
    assert not (config.object_store and names_in(config.object_store))


def time_load(replicas, pool, config, options, templates):
    writing = pool.map_async(partial(in_loop, write, config, options, templates), range(options.writers), 1)
    samples, saves = {}, defaultdict(list)
    while not writing.ready():
        time.sleep(STEP_SECONDS - time.time() % STEP_SECONDS)
        step = int(time.time() // STEP_SECONDS) - 1
        [samples[step]] = replicas.sql(SAMPLE)
    for some in writing.get():
        for step, times in some.items():
            saves[step] += times
    steps = sorted(step for step in saves if {step - 1, step} <= samples.keys())
    series = {
        "Hot tables, MB": [samples[step][1] / 1e6 for step in steps],
        "Sealed runs in PostgreSQL, MB": [samples[step][2] / 1e6 for step in steps],
        "Log, MB a second": [(samples[step][0] - samples[step - 1][0]) / STEP_SECONDS / 1e6 for step in steps],
        "A save's p99, ms": [quantile(saves[step], 0.99) for step in steps],
    }
    for name, values in series.items():
        print(f"{name}, every {STEP_SECONDS} s:", *(f"{value:.0f}" for value in values))
    times = [took for some in saves.values() for took in some]
    [(sealed, expired)] = replicas.sql("SELECT count(volume), (SELECT count(*) FROM deleted) FROM runs")
    print(
        f"{len(times) / options.seconds:,.0f} saves a second; in ms: median {quantile(times, 0.5):.1f}, "
        f"p99 {quantile(times, 0.99):.1f}, longest {1000 * max(times):.0f}. {sealed} runs sealed, {expired} expired"
    )
    if options.plot:
        Path(options.plot).write_text(plot(series))


def quantile(times, share):
    """In milliseconds."""
    return 1000 * sorted(times)[int(share * len(times))]


def plot(series):
    """Draw each series against time, one below the other, as SVG."""
    parts = []
    for row, (name, values) in enumerate(series.items()):
        base, top, last = 140 * row + 120, max([1, *values]), max(len(values) - 1, 1)
        points = (f"{60 + 620 * at / last:.0f},{base - 90 * value / top:.0f}" for at, value in enumerate(values))
        parts += [
            f'<text x="60" y="{base - 100}" font-weight="bold">{name}</text>',
            f'<path d="M60 {base - 90}v90h620" fill="none" stroke="gray"/>',
            f'<polyline points="{" ".join(points)}" fill="none" stroke="steelblue" stroke-width="2"/>',
            f'<g text-anchor="end"><text x="55" y="{base - 85}">{top:.0f}</text><text x="55" y="{base}">0</text>',
            f'<text x="680" y="{base + 15}">{last * STEP_SECONDS} s</text></g>',
        ]
    head = '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 700 565" font-family="sans-serif" font-size="12">'
    return "\n".join([head, '<rect width="700" height="565" fill="white"/>', *parts, "</svg>\n"])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default, meaning in (
        ("rate", 160_000, "runs an hour"),
        ("writers", 4, "processes"),
        ("seconds", 300.0, "of load"),
        ("life", 15.0, "a run's mean seconds"),
        ("seal", 45.0, "seal_after_minutes, in seconds; with inf, runs stay as rows until they expire"),
        ("keep", 75.0, "keep_runs_hours, in seconds"),
        ("aged", 200_000, "older runs in the store"),
        ("backlog", 0, "see above"),
    ):
        parser.add_argument(f"--{name}", type=type(default), default=default, help=f"{meaning} (%(default)s)")
    parser.add_argument("--like", metavar="DIR")
    parser.add_argument("--plot", metavar="FILE")
    parser.add_argument("--bucket", action="store_true", help="seal into SeaweedFS")
    parser.add_argument("--unshelved", action="store_true", help="the backlog is on shelf 0, as after an upgrade")
    options = parser.parse_args()
    templates = [made_up_record(random.Random(seed)) for seed in range(10)]
    if options.like:
        templates = records_of(load(options.like))
    with ExitStack() as stack:
        replicas = stack.enter_context(closing(Replicas()))
        config = Config("", "", (), {}, keep_runs_seconds=options.keep, seal_after_seconds=options.seal)
        settings = postgres_parameters(config, Path()) | {"max_wal_size": "1GB", "wal_keep_size": "256MB"}
        del settings["synchronous_standby_names"]
        for name in "standby", "primary":
            with open(replicas.folder / name / "postgresql.conf", "a") as file:
                file.write(as_file(settings))
            replicas.stop(name)
            replicas.start(name)
        config = config._replace(postgres=replicas.conninfo("postgres"))
        if options.bucket:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            server = stack.enter_context(closing(BucketServer(folder)))
            config = config._replace(object_store=server.settings._replace(prefix="aged"))
        replicas.sql(Schema().program)
        replicas.sql(FILL.format(bundle=JOB.bundle, count=options.aged))
        replicas.sql("VACUUM ANALYZE runs, words, sizes")
        replicas.sql("CHECKPOINT")
        pool = stack.enter_context(multiprocessing.get_context("spawn").Pool(options.writers))
        (time_backlog if options.backlog else time_load)(replicas, pool, config, options, templates)


if __name__ == "__main__":
    clear_environment()
    main()
