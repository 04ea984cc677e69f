"""How long commits stall when the store's primary fails, and whether any acknowledged commit is lost.

Each node has a network namespace of its own on this machine, with TLS between them. One writer for each replica
commits small rows for as long as that replica lets it, so the stall is the store's own, whatever a client adds.

    python benchmarks/failover.py                    # each fault, five times
    python benchmarks/failover.py --rival expiry     # the same, leaving failover to the leader key's expiry
    python benchmarks/failover.py --rival no-vote    # taking the key early, with no vote before promotion
    python benchmarks/failover.py --mix 300          # random faults, two at a time, for 300 seconds
"""

import argparse
import itertools
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import psycopg

from lookahead.bench.environment import clear_environment
from lookahead.chaos.machine import Machine, isolated, prepare_router
from lookahead.cluster import control, layout

STORES = ["store1", "store2", "store3"]
NODES = [*STORES, "etcd1", "etcd2", "etcd3"]
RIVALS = {
    "expiry": "rules.should_claim = lambda me, others: False",
    "no-vote": "store.StoreNode._collect_votes = lambda self, timeline: asyncio.sleep(0, [])",
}
PATCH = """
import asyncio, sys
if any(word.startswith("store") for word in sys.orig_argv):
    from lookahead.cluster import rules, store
    {}
"""


class Store:
    def __init__(self, folder):
        prepare_router(folder)
        self.machines = {name: Machine(name, number, folder) for number, name in enumerate(NODES, 1)}
        hosts = {name: machine.address for name, machine in self.machines.items()}
        self.config = layout.create(folder, runners=0, gateways=1, hosts=hosts)
        self.commits = []  # When, which row, and through which replica.
        self._numbers = itertools.count()
        for name in NODES:
            self.start(name)
        with self.connect(self.settle()) as connection:
            connection.execute("create table marks (number int primary key, padding text)")
        for name in STORES:
            threading.Thread(target=self._write, args=[name], daemon=True).start()

    def start(self, name):
        command = [sys.executable, "-m", "lookahead", "cluster", "start", name, "--no-wait", "--dir", self.config.path]
        subprocess.run(self.machines[name].command(command), check=True)

    def connect(self, name):
        conninfo = self.config.conninfo(self.config.node(name))
        return psycopg.connect(conninfo, autocommit=True, connect_timeout=2, tcp_user_timeout=3000)

    def _write(self, name):
        while True:
            with suppress(psycopg.Error), self.connect(name) as connection:
                warnings = []
                connection.add_notice_handler(warnings.append)
                while not warnings:
                    if connection.execute("select pg_is_in_recovery()").fetchone()[0]:
                        time.sleep(0.02)
                        continue
                    number = next(self._numbers)
                    connection.execute("insert into marks values (%s, repeat('x', 500))", [number])
                    if not warnings:
                        self.commits.append((time.monotonic(), number, name))
            time.sleep(0.05)

    def settle(self):
        """Wait until every node is ready, and return the primary."""
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            nodes = [node for node in control.ps(self.config) if node["name"] in NODES]
            primaries = [node["name"] for node in nodes if node["primary"]]
            if all(node["ready"] for node in nodes) and len(primaries) == 1:
                return primaries[0]
            time.sleep(0.3)
        raise SystemExit(f"not ready after 120 s: {[(node['name'], node['state']) for node in nodes]}")

    def lost(self):
        promised = {number for _, number, _ in self.commits}
        with self.connect(self.settle()) as connection:
            return len(promised - {number for (number,) in connection.execute("select number from marks")})

    # Each fault returns what undoes it.

    def kill(self, name):
        self.machines[name].signal(signal.SIGKILL)
        return lambda: self.start(name)

    def freeze(self, *names):
        for name in names:
            self.machines[name].signal(signal.SIGSTOP)
        return lambda: [self.machines[name].signal(signal.SIGCONT) for name in names]

    def cut_off(self, name, others=NODES):
        def lose(on):
            for other in set(others) - {name}:
                self.machines[other].lose_packets(self.machines[name], on)

        lose(True)
        return lambda: lose(False)

    def slander(self, name):
        """Only its gate port goes silent, so it goes on committing while the others take it for dead."""
        node = self.config.node(name)
        rule = f"to {node.host} ipproto tcp dport {node.ports['gate']} priority 100 blackhole".split()
        subprocess.run(["ip", "rule", "add", *rule], check=True)
        return lambda: subprocess.run(["ip", "rule", "del", *rule], check=True)

    def wipe(self, name):
        self.kill(name)
        return lambda: (subprocess.run(["rm", "-rf", self.config.node(name).data], check=True), self.start(name))


def time_each_fault(store, repeats, only):
    faults = {
        "killed": store.kill,
        "frozen": store.freeze,
        "cut off": store.cut_off,
        "cut off from the standbys only": lambda name: store.cut_off(name, STORES),
        "frozen with an etcd member": lambda name: store.freeze(name, name.replace("store", "etcd")),
        "alive, but suspected": store.slander,
    }
    for title, fault in faults.items():
        if only not in title:
            continue
        stalls = []
        for _ in range(repeats):
            primary = store.settle()
            time.sleep(2)
            began = time.monotonic()
            undo = fault(primary)
            while store.commits[-1][2] == primary and time.monotonic() < began + 45:
                time.sleep(0.01)
            times = sorted([began, *(at for at, _, _ in store.commits if at > began), time.monotonic()])
            stalls.append(max(after - before for before, after in itertools.pairwise(times)))
            undo()
        print(f"{title}: median {statistics.median(stalls):.1f} s, {min(stalls):.1f} to {max(stalls):.1f}", flush=True)


def mix_faults(store, seconds, seed):
    draw = random.Random(seed)
    deadline, rounds = time.monotonic() + seconds, 0
    while time.monotonic() < deadline:
        primary = store.settle()
        first = draw.choice([primary, primary, *NODES])
        second = draw.choice([name for name in NODES if name != first])
        undoing = []
        for name, faults in ((first, [store.wipe]), (second, [])):
            fault = draw.choice([store.kill, store.freeze, store.cut_off, *faults])
            print(time.strftime("%T"), fault.__name__, name, flush=True)
            undoing.append(fault(name))
            time.sleep(draw.uniform(0, 3.5))
        for undo in draw.sample(undoing, 2):
            undo()
            time.sleep(draw.uniform(0, 1.5))
        rounds += 1
    print(f"{rounds} pairs of faults")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--rival", choices=RIVALS)
    parser.add_argument("--only", default="", metavar="TEXT", help="only the faults with this in their name")
    parser.add_argument("--mix", type=float, metavar="SECONDS")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--keep", type=Path, metavar="FOLDER", help="a new folder to leave the logs and disks in")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.inside:
        with tempfile.TemporaryDirectory() as scratch:
            command = [sys.executable, __file__, "--keep", scratch, *sys.argv[1:], "--inside"]
            sys.exit(subprocess.run(isolated(command)).returncode)
    folder = options.keep
    folder.mkdir(exist_ok=True)
    if options.rival:
        (folder / "sitecustomize.py").write_text(PATCH.format(RIVALS[options.rival]))
        os.environ["PYTHONPATH"] = str(folder)
    store = Store(folder)
    if options.mix:
        mix_faults(store, options.mix, options.seed)
    else:
        time_each_fault(store, options.repeats, options.only)
    lost = store.lost()
    print(f"{len(store.commits)} commits acknowledged, {lost} lost", flush=True)
    os._exit(bool(lost))  # The writers never end.


if __name__ == "__main__":
    clear_environment()
    main()
