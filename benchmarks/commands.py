"""Times the commands that read runs, and the web page, on small and large inputs.

    python benchmarks/commands.py [DIR/cluster.toml]

Without a cluster it times local runs. With one it adds 20,000 runs to its store, so use a cluster made for this.
With a cluster it first compares a team's token with the secret.
"""

import argparse
import asyncio
import os
import statistics
import subprocess
import sys
import time
import urllib.request
from contextlib import closing
from pathlib import Path

from lookahead import Client
from lookahead.bench.environment import clear_environment
from lookahead.bench.scratch import scratch_folder
from lookahead.core.settings import run_folder
from lookahead.core.wire import pack
from lookahead.sim.process import Simulator
from lookahead.store.base import Batch, Ending
from lookahead.store.sqlite import SqliteStore

RUNS, CALLS, LOG_BYTES = 20_000, 4_000, 200_000_000
SCRIPT = """
import json, os, sys, urllib.request
from lookahead import tool

@tool(prefetch=True, quota="search")
def search(query):
    body = json.dumps({"query": query, "k": 3}).encode()
    request = urllib.request.Request(os.environ["AGENT_URL"] + "/tools/search", body)
    return urllib.request.urlopen(request).read()

for number in range(int(sys.argv[1])):
    search(f"query {number}")
for _ in range(int(sys.argv[2]) // 100_000):
    print(("x" * 99 + "\\n") * 1000, end="")
"""
COPIES = f"""
    INSERT INTO runs (id, ticket, title, job, env, bundle, state, epoch, ending, submitted, ended)
    SELECT id || n, ticket, '\\x{pack(("small.py", ())).hex()}', job, env, bundle, state, epoch,
        '\\x{pack(Ending(0, None, {})).hex()}', submitted, ended
    FROM runs, generate_series(1, %s) n WHERE id = 'small' ON CONFLICT DO NOTHING
"""


def lookahead(*words):
    return subprocess.run([sys.executable, "-m", "lookahead", *words], stdout=subprocess.DEVNULL).returncode


def report(name, work):
    times = []
    for _ in range(3):
        began = time.monotonic()
        work()
        times.append(time.monotonic() - began)
    print(f"{name:40} {statistics.median(times):6.2f} s ({min(times):.2f} to {max(times):.2f})", flush=True)


def add_runs(config, count):
    if config:
        import psycopg

        with psycopg.connect(config.conninfo(), target_session_attrs="read-write") as store:
            store.execute("SET search_path = lookahead")
            store.execute(COPIES, [count])
        return
    for number in range(count):
        with closing(SqliteStore(f"run{number}")) as store:
            store._db.execute("PRAGMA synchronous = OFF")
            batch = Batch(f"run{number}", store.begin("script.py", ()), (), ending=Ending(0, None, {}))
            asyncio.run(store.write([batch]))
        Path(run_folder(f"run{number}"), "lock").write_text("1\n")


def fetch(config, path):
    url = config.api_url(config.of_role("gateway")[0]) + path
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {config.secret}"})
    urllib.request.urlopen(request, context=config.client_tls()).read()


def compare_token(config, script, rounds):
    """Time commands and a client's requests with the secret and with a team's token, in turns."""
    creating = [sys.executable, "-m", "lookahead", "cluster", "token", "create", "--team=timed", "--dir", config.path]
    token, url = subprocess.check_output(creating, stderr=subprocess.DEVNULL, text=True).strip(), config.api_urls[0]
    os.environ["LOOKAHEAD_TOKEN"] = token
    clients = {place: Client(place) for place in (config.path, url)}

    def command(name, *words):
        return lambda place: lookahead(name, "--cluster", place, *words) and sys.exit(f"{name} failed")

    for place in clients:
        command("submit", "--wait", "--run-id=timed", script, "0", "0")(place)
    for name, work in {
        "submit --wait": command("submit", "--wait", script, "0", "0"),
        "show": command("show", "timed"),
        "list": command("list", "--limit=1"),
        "Client.show": lambda place: clients[place].show("timed"),
        "submit": command("submit", script, "0", "0"),
    }.items():
        times = {place: [] for place in clients}
        for place in [*clients] * rounds:
            began = time.monotonic()
            work(place)
            times[place].append(1000 * (time.monotonic() - began))
        shown = (f"{statistics.median(each):.1f} ms ({min(each):.1f} to {max(each):.1f})" for each in times.values())
        print("{:16} secret {:32} token {}".format(name, *shown), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", nargs="?")
    parser.add_argument("--keep", metavar="FOLDER", help="Keep the local runs here, and reuse them.")
    parser.add_argument("--size", type=float, default=1.0, help="Multiplies the sizes of the large inputs.")
    options = parser.parse_args()
    with scratch_folder() as scratch, Simulator(scale=0.01) as sim:
        folder = Path(options.keep or scratch)
        os.environ |= {"LOOKAHEAD_STATE": str(folder / "state"), "AGENT_URL": sim.url}
        if options.cluster:
            os.environ["LOOKAHEAD_CLUSTER"] = options.cluster
        client = Client(options.cluster)
        (script := folder / "code/script.py").parent.mkdir(parents=True, exist_ok=True)
        script.write_text(SCRIPT)

        if client.config:
            compare_token(client.config, script, max(1, round(15 * options.size)))

        def command(line):
            report(line, lambda: lookahead(*line.split()) and sys.exit(f"{line} failed"))

        def make(run, calls, printed):
            start = ["submit", "--wait", "--env=AGENT_URL"] if options.cluster else ["run"]
            lookahead(*start, "--run-id", run, script, str(calls), str(printed))

        if not (folder / "made").exists():
            make("small", 4, 100_000)
            command("list")
            make("calls", round(CALLS * options.size), 0)
            make("log", 0, round(LOG_BYTES * options.size))
            add_runs(client.config, round(RUNS * options.size))
            (folder / "made").touch()
        for options_ in ("", " --state parked", " --limit 10000", " --limit 10000 --json"):
            command("list" + options_)
        for run in ("small", "calls"):
            for name in ("show", "explain", "timeline", "timeline --format perfetto"):
                command(f"{name} {run}")
        for line in ("logs small", "logs log", "logs -f log", "logs --json log"):
            command(line)
        for path in ("/runs", "/run?id=small", "/run?id=calls", "/run?id=log", "/metrics") if client.config else ():
            report(f"GET {path}", lambda path=path: fetch(client.config, path))


if __name__ == "__main__":
    clear_environment()
    main()
