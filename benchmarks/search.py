"""Times the web page on a store with a million runs.

    python benchmarks/search.py DIR/cluster.toml [RUNS]

It adds made-up runs to the cluster's store, so use a cluster made for this.
"""

import statistics
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import psycopg

from lookahead import Client
from lookahead.bench.environment import clear_environment
from lookahead.core.wire import pack
from lookahead.store.base import Ending
from lookahead.store.cipher import Cipher
from lookahead.store.search import words_of

PAGES = [
    "/",
    "/?window=30d",
    "/runs",
    "/runs?order=longest",
    "/runs?order=shortest&state=finished",
    "/runs?order=longest&state=cancelled",
    "/runs?q=run-0000123",
    "/runs?q=0000123",
    "/runs?q=ticket4242",
    "/runs?q=ticket4242&order=longest",
    "/runs?q=nothing",
    "/runs?q=triage",
    "/runs?q=user7&in=submitter&order=longest",
    "/runs?q=backfill",
    "/runs?q=backfill+user7",
    "/metrics",
]


def fill(client, count):
    """The oldest tenth is one script's batch, which is the worst case for a search."""
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "first.py").write_text("")
        client.run(Path(folder, "first.py"), run_id="first")
    with psycopg.connect(client.config.conninfo(), target_session_attrs="read-write") as db:
        db.execute("SET search_path = lookahead; SET statement_timeout = 0")
        if db.execute("SELECT count(*) FROM runs").fetchone()[0] >= count:
            return
        db.execute("CREATE TEMP TABLE made (n int, id text, title bytea, submitter text, words text)")
        with db.cursor().copy("COPY made FROM STDIN") as copy:
            for n in range(count):
                run, script = f"run-{n:07}", "backfill.py" if n < count // 10 else "triage.py"
                args, submitter = (f"ticket{n * 7919 % 100_000}", "--fast"), f"user{n % 20}"
                words = " ".join(words_of(run, script, args, submitter, Cipher()))
                copy.write_row((n, run, pack((script, args)), submitter, words))
        db.execute(
            """
            INSERT INTO runs (id, ticket, title, job, env, bundle, state, epoch, ending, submitter, submitted, ended)
            SELECT made.id, ticket, made.title, job, env, bundle, CASE n %% 1000 WHEN 0 THEN 'cancelled' ELSE state END,
                1, %s, made.submitter, at, at + random() * interval '300 s'
            FROM made, runs, LATERAL (SELECT now() - (%s - n + 3000) * interval '0.1 s') moment (at)
            WHERE runs.id = 'first'
            """,
            [pack(Ending(0, None, {})), count],
        )
        db.execute("INSERT INTO words SELECT id, array_to_tsvector(string_to_array(words, ' ')) FROM made")
        db.execute("ANALYZE runs, words")


def main(path, count="1000000"):
    client = Client(path)
    fill(client, int(count))
    base = client.config.api_url(client.config.of_role("gateway")[0])
    for page in PAGES:
        request = urllib.request.Request(base + page, headers={"Authorization": f"Bearer {client.config.secret}"})
        times = []
        for _ in range(5):
            began = time.perf_counter()
            with urllib.request.urlopen(request) as response:
                rows = response.read().count(b'href="/run?')
            times.append((time.perf_counter() - began) * 1000)
        print(f"{page:45} {rows:4} rows  median {statistics.median(times):5.0f} ms  worst {max(times):5.0f} ms")


if __name__ == "__main__":
    clear_environment()
    main(*sys.argv[1:])
