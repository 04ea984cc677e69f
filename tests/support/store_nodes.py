"""The store and etcd nodes of a cluster on their own, with a client that notes each commit it is promised."""

import itertools
import os
import shutil
import signal
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import psycopg

from lookahead.cluster import control, layout
from lookahead.cluster.node import pid_of
from support.clusters import discard_disks
from support.last_words import quoted_on_failure
from support.waiting import wait_until

STORES = ("store1", "store2", "store3")
ETCDS = ("etcd1", "etcd2", "etcd3")


class StoreNodes:
    def __init__(self, folder, **options):
        self.config = layout.create(folder, runners=0, gateways=1, **options)
        self.acknowledged = set()
        self._numbers = itertools.count()

    def __enter__(self):
        with ExitStack() as stack:
            stack.callback(discard_disks, Path(self.config.folder))
            stack.callback(control.down, self.config, 0)
            stack.enter_context(quoted_on_failure(Path(self.config.folder)))
            self.start(*ETCDS, *STORES)
            self.wait_until_ready()
            with self.connect(self.primary()) as connection:
                connection.execute("create table marks (number int primary key)")
            self._running = stack.pop_all()
        return self

    def __exit__(self, *error):
        self._running.__exit__(*error)

    def start(self, *names):
        control.start(self.config, *names, wait=False)

    def nodes(self):
        time.sleep(0.1)  # Callers poll.
        return {node["name"]: node for node in control.ps(self.config)}

    def wait_until_ready(self):
        def ready():
            nodes = self.nodes()
            return all(nodes[name]["ready"] for name in (*ETCDS, *STORES))

        wait_until(ready, 120, f"readiness of the nodes in {self.config.folder}")

    def primary(self):
        def found():
            return next((name for name, node in self.nodes().items() if node["primary"] and node["ready"]), None)

        return wait_until(found, 120, "a primary")

    def roles(self):
        """The primary, and then the two standbys."""
        primary = self.primary()
        return primary, *(name for name in STORES if name != primary)

    def signal(self, number, *names):
        for name in names:
            os.killpg(pid_of(self.config, self.config.node(name)), number)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        control.stop(self.config, *names)

    def data(self, name):
        return Path(self.config.node(name).data)

    def copy_disk(self, name):
        """As a snapshot of the running machine's disk would."""
        copy = Path(self.config.folder, "data", f"copy of {name} {time.monotonic()}")
        self.signal(signal.SIGSTOP, name)
        time.sleep(0.5)
        shutil.copytree(self.data(name), copy)
        self.signal(signal.SIGCONT, name)
        return copy

    def swap_disk(self, name, copy=None):
        shutil.rmtree(self.data(name))
        if copy:
            shutil.copytree(copy, self.data(name))

    def connect(self, name, **options):
        return psycopg.connect(self.config.conninfo(self.config.node(name)), autocommit=True, **options)

    def commit(self, timeout=120):
        """Commit one mark through whichever replica can. False if none has within `timeout`."""
        done = threading.Event()
        deadline = time.monotonic() + timeout

        def attempt(name, number):
            with suppress(psycopg.Error), self.connect(name, connect_timeout=2) as connection:
                warnings = []
                connection.add_notice_handler(warnings.append)
                if not connection.execute("select pg_is_in_recovery()").fetchone()[0]:
                    connection.execute("insert into marks values (%s)", [number])
                    if not warnings:
                        self.acknowledged.add(number)
                        done.set()

        threads = {}
        while not done.is_set() and time.monotonic() < deadline:
            for name in STORES:
                if name not in threads or not threads[name].is_alive():
                    threads[name] = threading.Thread(target=attempt, args=(name, next(self._numbers)), daemon=True)
                    threads[name].start()
            done.wait(0.05)
        return done.is_set()

    def lost(self):
        """The acknowledged marks that the primary does not have, once it commits again."""
        assert self.commit()
        promised = set(self.acknowledged)
        return promised - self.marks(self.primary())

    def marks(self, name):
        with self.connect(name) as connection:
            return {number for (number,) in connection.execute("select number from marks")}
