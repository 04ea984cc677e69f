"""Fifty teams with uneven traffic on one real cluster, while half of its runners are replaced.

    python benchmarks/teams.py [--bound quota|runners] [--teams 50] [--rows 100000] [--seconds 150]

`flood` submits `--rows` runs at priority 1000, and has the cluster to itself at first. Three more teams always have
runs queued, three run out of their budgets, and the rest submit single runs, the nth 1/n as often as the first.
Slots and tokens are counted at the model's server. It exits with 1 if a run is lost or wrong, or a budget is overspent.
"""

import argparse
import asyncio
import hashlib
import os
import random
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import psycopg
from aiohttp import web

from lookahead import Client
from lookahead.bench.environment import clear_environment
from lookahead.chaos.controls import LOOKAHEAD, Operator
from lookahead.core.config import load

BUSY = {"flood": 1, "busy2": 2, "busy3": 3, "busy4": 4}
BUDGETED = "budget1", "budget2", "budget3"
MOST_TOKENS = 500
GATEWAYS = 3
SCRIPT = """
import time
started = time.time()
import json, sys, urllib.request
from lookahead import tool

@tool(prefetch=True, quota="model")
def ask(prompt):
    messages = [{"role": "user", "content": prompt.ljust(300)}]
    body = json.dumps({"model": "small", "max_tokens": 400, "messages": messages})
    request = urllib.request.Request(sys.argv[1], body.encode(), {"Content-Type": "application/json"})
    with urllib.request.urlopen(request, timeout=60) as answer:
        return json.load(answer)["choices"][0]["message"]["content"]

calls, shape, text = int(sys.argv[2]), sys.argv[3], sys.argv[4]
for number in range(calls):
    text = ask(text) if shape == "chain" else text + ask(f"{sys.argv[4]} {number}")
print(started, text)
"""


def digest(prompt):
    return hashlib.sha256(prompt.strip().encode()).hexdigest()[:12]


def is_right(args, stdout):
    _, calls, shape, text = args
    for number in range(int(calls)):
        text = digest(text) if shape == "chain" else text + digest(f"{args[3]} {number}")
    return stdout.decode().split()[1:] == [text]


class Call(NamedTuple):
    team: str
    began: float
    ended: float
    tokens: int


class Model:
    """A model's server that notes each call as it arrives."""

    def __init__(self, latency):
        self.calls, self._latency, loop = [], latency, asyncio.new_event_loop()
        (app := web.Application()).router.add_post("/{team}/v1/chat/completions", self._answer)
        loop.run_until_complete((runner := web.AppRunner(app)).setup())
        loop.run_until_complete(web.TCPSite(runner, "127.0.0.1", 0, backlog=4096).start())
        self._port = runner.addresses[0][1]
        threading.Thread(target=loop.run_forever, daemon=True).start()

    def url(self, team):
        return f"http://127.0.0.1:{self._port}/{team}/v1/chat/completions"

    async def _answer(self, request):
        content = digest((await request.json())["messages"][0]["content"])
        seconds, output = self._latency * random.uniform(0.5, 1.5), random.randint(50, MOST_TOKENS - 100)
        self.calls.append(Call(request.match_info["team"], time.time(), time.time() + seconds, 100 + output))
        await asyncio.sleep(seconds)
        choice = {"message": {"content": content}, "finish_reason": "stop"}
        return web.json_response({"choices": [choice], "usage": {"prompt_tokens": 100, "completion_tokens": output}})


class Cluster(Operator):
    def __init__(self, folder):
        super().__init__(folder)
        self._runners, self._joined = [], 0

    @contextmanager
    def with_runners(self, count, places):
        self._token, self._places = self._cluster("token", "create", "--runner").strip(), places
        try:
            for _ in range(count):
                self._join()
            yield
        finally:
            for runner in self._runners:
                runner.terminate()
            for runner in self._runners:
                runner.wait()

    def _join(self):
        self._joined += 1
        data, url = self.folder.parent / "runners" / str(self._joined), load(self.config).api_urls[0]
        command = *LOOKAHEAD, "runner", f"--url={url}", f"--data={data}", f"--capacity={self._places}"
        with open(self.folder.parent / "runners.log", "a") as log:
            self._runners.append(
                subprocess.Popen(command, env=os.environ | {"LOOKAHEAD_TOKEN": self._token}, stderr=log)
            )

    def client_of(self, team, *terms):
        if terms:
            self._cluster("team", "set", team, *terms)
        return Client(load(self.config).api_urls[0], self._cluster("token", "create", "--team", team).strip())

    def queue_waits(self):
        """Return the seconds for which each single run was in the queue."""
        claimed = "CASE WHEN changes -> 0 ->> 2 = '1' AND changes -> 0 ->> 1 = 'running' THEN changes -> 0 ->> 0 END"
        wait = f"coalesce(({claimed})::float8 - extract(epoch FROM submitted), 0)"
        with psycopg.connect(load(self.config).conninfo(), target_session_attrs="primary") as store:
            return [row[0] for row in store.execute(f"SELECT {wait} FROM lookahead.runs WHERE team ~ '^light'")]

    def replace_half(self, seconds):
        """Let a new runner join for each of half of the runners. Then kill the old one, or every other time stop it."""
        for number, runner in enumerate(half := self._runners[::2]):
            self._join()
            time.sleep(seconds / len(half))
            runner.send_signal(signal.SIGTERM if number % 2 else signal.SIGKILL)


def start_single(client, shipment, args):
    """Return the seconds from a submit to the script's first line, and whether its result is right."""
    submitted = time.time()
    stdout = client.run(shipment, args).stdout
    return float(stdout.split()[0]) - submitted, is_right(args, stdout)


def report_shares(calls, began, ended):
    slots = Counter()
    for call in calls:
        slots[call.team] += max(0, min(call.ended, ended) - max(call.began, began)) / (ended - began)
    for team, weight in BUSY.items():
        due = sum(slots[each] for each in BUSY) * weight / sum(BUSY.values())
        print(f"{team}: weight {weight}, {slots[team]:.1f} slots, {slots[team] / (due or 1) - 1:+.1%} from its due")
    print(f"all teams: {slots.total():.1f} slots")


def report_waits(name, waits):
    waits = sorted(waits)
    print(
        f"{len(waits)} single runs, {name}: median {statistics.median(waits):.2f} s, "
        f"p95 {waits[int(0.95 * len(waits))]:.2f} s, worst {waits[-1]:.2f} s; {sum(it > 1 for it in waits)} over 1 s"
    )


def keeps_budget(team, calls, budget):
    """Tell whether the budget was passed by at most one call for each gateway."""
    sizes = sorted(call.tokens for call in calls if call.team == team)
    print(f"{team}: {sum(sizes):,} of {budget:,} tokens, in calls of up to {MOST_TOKENS}")
    return sum(sizes[:-GATEWAYS]) < budget


def count_results(client, outcomes):
    """Wait for a batch's runs that have begun, and count how they ended."""
    client.wait_batch("work")
    for run, code, stdout in [(it.run, it.exit_code, it.stdout) for it in client.results("work") if it.run.attempts]:
        if run.state == "cancelled":  # It was back in the queue when that was emptied.
            client.resume(run.id)
            code, stdout = (result := client.wait(run.id)).code, result.stdout
        outcomes[code == 0 and is_right(run.args, stdout)] += 1


def measure(cluster, script, options):
    model, dice, seconds = Model(options.latency), random.Random(options.seed), options.seconds
    budgets = {team: int(100 * seconds / options.latency * number) for number, team in enumerate(BUDGETED, 4)}
    light = [f"light{number}" for number in range(options.teams - len(BUSY) - len(BUDGETED))]
    terms = {team: (f"--weight={weight}", "--max-priority=1000") for team, weight in BUSY.items()}
    terms |= {team: (f"--budget={budget} tokens/month",) for team, budget in budgets.items()} | dict.fromkeys(light, ())
    with ThreadPoolExecutor(4) as pool:
        clients = dict(zip(terms, pool.map(lambda team: cluster.client_of(team, *terms[team]), terms), strict=True))
    packed = {team: client.pack(script) for team, client in clients.items()}

    def submit_batch(team, rows, shape, **more):
        args = [model.url(team), "6", shape, "{}"]
        clients[team].submit_batch(packed[team], args, each=map(str, range(rows)), name="work", **more)

    submit_batch("flood", options.rows, "chain", priority=1000)
    time.sleep(seconds / 12)
    began, singles = time.time(), []
    with ThreadPoolExecutor(200) as pool:

        def add_rivals():
            time.sleep(seconds / 8)
            for team in list(BUSY)[1:]:
                submit_batch(team, options.rows // 20, "chain")
            for team, budget in budgets.items():
                submit_batch(team, budget // 1200 + 2, "fan")
            time.sleep(seconds / 5)
            cluster.replace_half(seconds / 3)

        events = pool.submit(add_rivals)
        while time.time() < began + seconds:
            [team] = dice.choices(light, [1 / rank for rank in range(1, len(light) + 1)])
            args = [model.url(team), "2", dice.choice(["chain", "fan"]), str(len(singles))]
            singles.append(pool.submit(start_single, clients[team], packed[team], args))
            time.sleep(dice.expovariate(1))
        events.result()
    report_shares(model.calls, began + seconds * 0.4, began + seconds)
    report_waits("from submit to first line", [single.result()[0] for single in singles])
    report_waits("in the queue", cluster.queue_waits())
    for team in BUSY:
        clients[team].cancel_all(state="queued")
    are_kept = [keeps_budget(team, model.calls, budget) for team, budget in budgets.items()]
    for team in BUDGETED:
        cluster._cluster("team", "set", team, "--budget=none")
    outcomes = Counter(single.result()[1] for single in singles)
    for team in (*BUSY, *BUDGETED):
        count_results(clients[team], outcomes)
    print(f"{outcomes.total():,} runs began: {outcomes[False]} lost or wrong")
    return all(are_kept) and not outcomes[False]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bound", choices=["quota", "runners"], default="quota", help="which of them is full")
    for name, default in {"teams": 50, "rows": 100_000, "runners": 6, "places": 32, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--seconds", type=float, default=150)
    parser.add_argument("--latency", type=float, default=4, help="the mean seconds of a call")
    options = parser.parse_args()
    slots = options.runners * options.places * (1 if options.bound == "quota" else 4) // 2
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o755)
        os.environ["LOOKAHEAD_STATE"] = os.path.join(folder, "state")
        (script := Path(folder, "code", "work.py")).parent.mkdir()
        script.write_text(SCRIPT)
        flags = "--runners=0", f"--gateways={GATEWAYS}", f"--quota=model={slots}"
        with (
            Cluster.up(Path(folder, "cluster"), *flags) as cluster,
            cluster.with_runners(options.runners, options.places),
        ):
            print(f"{options.runners} runners with {options.places} places each, and {slots} slots", flush=True)
            is_sound = measure(cluster, script, options)
    raise SystemExit(not is_sound)


if __name__ == "__main__":
    clear_environment()
    main()
