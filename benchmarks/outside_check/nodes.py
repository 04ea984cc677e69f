"""A cluster in three zones on this machine, and the faults that are done to it."""

import itertools
import json
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil

LOOKAHEAD = [sys.executable, "-m", "lookahead"]
WORKERS = [(how, role) for how in ("kill", "pause", "restart", "vanish") for role in ("runner", "gateway", "relay")]
WORKERS += [("kill", "runner"), ("pause", "runner"), ("kill", "gateways"), ("kill", "runners"), ("kill", "relays")]
STORES = [(how, role) for how in ("kill", "pause", "restart") for role in ("primary", "standby", "etcd", "archive")]
STORES += [("wipe", "primary"), ("wipe", "standby")]
ZONES = [("kill", "zone"), ("pause", "zone"), ("vanish", "primary's zone"), ("wipe", "primary's zone")]


class Cluster:
    def __init__(self, folder, first_port, options, note):
        self.folder, self.note, self.file = folder, note, folder / "cluster.toml"
        self.command("init", "--zones", "3", *options)
        ports = itertools.count(first_port)
        text = re.sub(r"_port = \d+", lambda _: f"_port = {next(ports)}", self.file.read_text())
        self.file.write_text("seal_after_minutes = 0.5\n" + text)
        config = tomllib.loads(text)
        self.secret = config["secret"]
        self.urls = [f"http://127.0.0.1:{n['api_port']}" for n in config["nodes"].values() if n["role"] == "gateway"]

    def command(self, *words, check=True):
        done = subprocess.run([*LOOKAHEAD, "cluster", *words, "--dir", self.folder], capture_output=True, text=True)
        if done.returncode:
            self.note("command failed", words=words, error=done.stderr[-600:])
            if check:
                raise RuntimeError(done.stderr)
        return done.stdout

    def nodes(self):
        return {node["name"]: node for node in json.loads(self.command("ps", "--json"))}

    def wait_for(self, names=None, seconds=180):
        """Wait until these nodes are ready, and give those that are not."""
        deadline = time.time() + seconds
        while True:
            left = [(n, v["state"]) for n, v in self.nodes().items() if not v["ready"] and (not names or n in names)]
            if not left or time.time() > deadline:
                return left
            time.sleep(1.5)

    def choose(self, target, rng):
        nodes = list(self.nodes().values())
        primary = next((node for node in nodes if node["primary"]), None) or nodes[3]
        if target.endswith("zone"):
            zone = rng.choice(nodes)["zone"] if target == "zone" else primary["zone"]
            return [node for node in nodes if node["zone"] == zone]
        if target == "primary":
            return [primary]
        if target == "standby":
            return [rng.choice([node for node in nodes if node["role"] == "store" and node is not primary])]
        found = [node for node in nodes if node["role"] == target.removesuffix("s")]
        return found if target.endswith("s") else [rng.choice(found)]

    def hurt(self, how, target, rng):
        """`vanish` is a silence that ends in death, and `wipe` brings a replica back with an empty disk."""
        nodes = self.choose(target, rng)
        names, seconds = [node["name"] for node in nodes], rng.choice([1, 3, 6, 10, 18])
        for node in nodes:
            if not node["pid"]:
                self.note("exited by itself", node=node["name"])
        began = time.time()
        if how == "restart":
            self.command("stop", *names, "--timeout", "40", check=False)
        else:
            processes = freeze([node["pid"] for node in nodes if node["pid"]])
            time.sleep(seconds if how in ("pause", "vanish") else 0)
            send(processes, signal.SIGCONT if how == "pause" else signal.SIGKILL)
            time.sleep(0 if how == "pause" else 1 if how == "vanish" else min(seconds, 6))
        for node in nodes:
            if how == "wipe" and node["role"] in ("store", "etcd"):
                shutil.rmtree(node["data"])
        if how != "pause":
            with ThreadPoolExecutor() as pool:
                list(pool.map(lambda name: self.command("start", name, "--no-wait", check=False), names))
        undone, unready = time.time(), self.wait_for(names)
        self.note("fault", how=how, target=target, nodes=names, began=began, undone=undone, unready=unready)

    def storm(self, rng, gap):
        """Every fault once. Those of the store overlap those of other nodes, and a zone's come alone."""

        def lane(faults, rng):
            for fault in faults:
                time.sleep(rng.uniform(0.3, 1.7) * gap)
                self.hurt(*fault, rng)

        workers, stores, zones = (rng.sample(faults, len(faults)) for faults in (WORKERS, STORES, ZONES))
        for half in (0, 1):
            other = threading.Thread(target=lane, args=(stores[half::2], type(rng)(rng.random())))
            other.start()
            lane(workers[half::2], rng)
            other.join()
            lane(zones[half::2], rng)


def freeze(pids):
    """Stop these processes and all their descendants, and give them."""
    stopped, fresh = set(), set()
    for pid in pids:
        with suppress(psutil.NoSuchProcess):
            fresh.add(psutil.Process(pid))
    roots = list(fresh)
    while True:
        for root in roots:
            with suppress(psutil.NoSuchProcess):
                fresh |= set(root.children(recursive=True))
        if not (fresh := fresh - stopped):
            return stopped
        send(fresh, signal.SIGSTOP)
        stopped |= fresh


def send(processes, number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)
