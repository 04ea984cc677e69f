"""Record clients and servers while a cluster's nodes fail. `judge.py` then checks the record.

python campaign.py FOLDER --seed 1 [--cancellable] [--rpm 900]
"""

import argparse
import json
import os
import random
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import SCRIPTS, WAYS, Team
from nodes import Cluster

from lookahead import Client

BUDGET = 1500


class Campaign:
    def __init__(self, options, record):
        self.options, self.record, self.lock = options, record, threading.Lock()
        self.stopping, self.threads = threading.Event(), []
        self.server, self.shared = f"http://127.0.0.1:{options.port}", options.folder / "shared"
        quota = f"model={options.slots}" + f",{options.rpm}rpm" * bool(options.rpm)
        words = ["--quota", quota, *["--cancellable", "model"] * options.cancellable]
        self.cluster = Cluster(options.folder / "cluster", options.port + 10, words, self.note)

    def note(self, event, **fields):
        with self.lock:
            print(json.dumps({"event": event, "t": time.time(), **fields}), file=self.record, flush=True)

    def attempt(self, work, *args, **more):
        try:
            work(*args, **more)
        except Exception:
            self.note("client failed", error=traceback.format_exc())

    def spawn(self, work, *args, **more):
        self.threads.append(threading.Thread(target=self.attempt, args=(work, *args), kwargs=more))
        self.threads[-1].start()

    def team(self, name, *settings):
        token = self.cluster.secret
        if name != "operator":
            token = self.cluster.command("token", "create", "--team", name).strip()
            self.cluster.command("team", "set", name, *settings)
            Client(self.cluster.urls[0], token=token).set_key("TEAM_API_KEY", f"the key of team {name}")
        return Team(name, token, self.cluster.urls, self.server, self.shared, self.note)

    def user(self, teams, rng):
        while not self.stopping.wait(rng.expovariate(1)):
            team = rng.choices(teams, [6, 3, 1])[0]
            self.attempt(getattr(team, rng.choices(list(WAYS), list(WAYS.values()))[0]), rng)
            if rng.random() < 0.1 and teams[0].runs:
                self.attempt(teams[1].pry, teams[0], rng)

    def time_python(self):
        words = [sys.executable, SCRIPTS / "chain.py", "python-timed", self.server, self.shared, "8", "unwatched"]
        began = time.time()
        subprocess.run(words, capture_output=True, check=True)
        self.note("python", seconds=time.time() - began)

    def run(self):
        options, rng = self.options, random.Random(self.options.seed)
        teams = [self.team("red", "--weight", "2"), self.team("blue", "--weight", "1"), self.team("operator")]
        thin = self.team("thin", "--budget", f"{BUDGET} tokens/month")
        for _ in range(options.users):
            self.spawn(self.user, teams, random.Random(rng.random()))
        time.sleep(8)
        self.spawn(self.time_python)
        for team in teams * 2:
            self.spawn(team.plain, random.Random(rng.random()), script="chain", size=8, tag="-timed")
        time.sleep(24)
        for _ in range(8):
            self.spawn(thin.plain, random.Random(rng.random()), script="fan", size=8)
        self.note("storm")
        if options.calm:
            time.sleep(options.calm)
        else:
            self.cluster.storm(rng, options.gap)
        self.note("budget lifted", team="thin", tokens=BUDGET)
        self.cluster.command("team", "set", "thin", "--budget", "none")
        self.stopping.set()
        for team in [*teams, thin]:
            team.deadline = time.time() + 240
        for thread in self.threads:
            thread.join()
        self.note("drained", unready=self.cluster.wait_for())
        time.sleep(5)
        for team in [*teams, thin]:
            team.deadline = time.time() + 240
            self.read_again(team)

    def read_again(self, team):
        def read(run):
            team.read(run, "reread")
            spans = [span._asdict() for span in client.timeline(run)]
            team.note("timeline", run=run, waits=[span for span in spans if span["behind_guess"]])

        client = Client(self.cluster.urls[0], token=team.token)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda run: self.attempt(read, run), team.runs))
        listed = team.must("GET", "/runs?limit=1000")
        team.note("account", usage=team.must("GET", "/usage")["usage"], listed=[run["args"][0] for run in listed])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=lambda text: Path(text).resolve(), help="a new folder for the record")
    parser.add_argument("--seed", type=int, required=True, help="draws the load and the faults, and no answer")
    parser.add_argument("--port", type=int, default=24000, help="the first of 50 ports")
    parser.add_argument("--slots", type=int, default=40)
    parser.add_argument("--rpm", type=int, default=0)
    parser.add_argument("--cancellable", action="store_true")
    parser.add_argument("--users", type=int, default=12)
    parser.add_argument("--gap", type=float, default=4, help="the mean seconds between faults")
    parser.add_argument("--calm", type=float, default=0, help="seconds of load with no fault, in place of the faults")
    options = parser.parse_args()
    folder = options.folder
    for name in ("shared", "runs"):
        (folder / name).mkdir(parents=True)
    (folder / "shared").chmod(0o777)
    os.environ.update(LOOKAHEAD_SHARED_FOLDERS=str(folder / "shared"), LOOKAHEAD_RUN_FOLDERS=str(folder / "runs"))
    os.environ.update(LOOKAHEAD_STATE=str(folder / "state"), no_proxy="*", PYTHONDONTWRITEBYTECODE="1")
    words = [SCRIPTS.parent / "server.py", str(options.port), folder / "server.jsonl"]
    server = subprocess.Popen([sys.executable, *words, *["cancellable"] * options.cancellable])
    with open(folder / "clients.jsonl", "w") as record:
        try:
            campaign = Campaign(options, record)
            campaign.note("options", **vars(options) | {"folder": None})
            try:
                campaign.cluster.command("up")
                campaign.run()
            finally:
                campaign.stopping.set()
                campaign.note("load", averages=os.getloadavg())
                campaign.cluster.command("down")
        finally:
            server.terminate()


if __name__ == "__main__":
    main()
