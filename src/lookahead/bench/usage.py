"""CPU, memory and descriptors of the cluster's nodes on this machine, by role."""

from __future__ import annotations

import threading
import time
from collections import defaultdict
from contextlib import suppress
from typing import Self

import msgspec
import psutil

from lookahead.cluster import keeper
from lookahead.cluster.node import pid_of
from lookahead.core.config import Config

_SHORTEST_PAUSE = 2.0
_DUTY = 0.1  # The share of one core that sampling may take.


class Use(msgspec.Struct):
    """Of every process of one role."""

    cpu: float = 0.0  # Seconds since the first sample.
    megabytes: float = 0.0  # Shared pages are split among the processes that share them.
    descriptors: int = 0
    processes: int = 0


class Sample(msgspec.Struct):
    time: float
    roles: dict[str, Use]
    machine: dict[str, float] = {}  # Counters, whose rates are shares of its time or megabytes a second.


class Sampler:
    """Samples from entry to exit. CPU includes the processes that a node has waited for."""

    def __init__(self, config: Config) -> None:
        self.samples: list[Sample] = []
        self._config = config
        self._seen: dict[int, float] = {}  # The CPU last seen of each node's process tree.
        self._spent: defaultdict[str, float] = defaultdict(float)
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._follow, daemon=True)

    def __enter__(self) -> Self:
        self._sample()
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join()
        self._sample()

    def _follow(self) -> None:
        took = 0.0
        while not self._stop.wait(max(_SHORTEST_PAUSE, took / _DUTY)):
            began = time.thread_time()
            self._sample()
            took = time.thread_time() - began

    def _sample(self) -> None:
        children = defaultdict(list)
        for process in psutil.process_iter(["ppid"]):
            children[process.info["ppid"]].append(process.pid)
        roles: defaultdict[str, Use] = defaultdict(Use)
        for node in self._config.nodes:
            if root := pid_of(self._config, node):
                tree = [_keeper_of(root) or root]
                for pid in tree:
                    tree += children[pid]
                cpu = sum(_add(roles[node.role], pid) for pid in tree)
                before = self._seen.get(root, 0.0 if self.samples else cpu)
                self._spent[node.role] += max(0.0, cpu - before)
                self._seen[root] = max(cpu, before)
        for role, use in roles.items():
            use.cpu = self._spent[role]
        self.samples.append(Sample(time.time(), dict(roles), _machine()))


def _machine() -> dict[str, float]:
    cpu, cores, disk = psutil.cpu_times(), psutil.cpu_count() or 1, psutil.disk_io_counters(perdisk=True)
    sent = [it.bytes_sent for name, it in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    return {
        "computing": (cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq) / cores,
        "taken by the host": cpu.steal / cores,
        "idle": (cpu.idle + cpu.iowait) / cores,
        "disk busy": max((it.busy_time for it in disk.values()), default=0) / 1000,
        "MB/s sent": max(sent, default=0) / 1e6,
    }


def _keeper_of(pid: int) -> int | None:
    """The process that adopts a node's orphans, if it has one."""
    with suppress(psutil.Error):
        parent = psutil.Process(pid).parent()
        if parent and keeper.__name__ in parent.cmdline():
            return int(parent.pid)
    return None


def _add(use: Use, pid: int) -> float:
    """Count one process in `use`, and return its CPU time."""
    cpu = 0.0
    with suppress(psutil.Error):
        process = psutil.Process(pid)
        cpu = sum(process.cpu_times()[:4])
        use.processes += 1
        use.descriptors += process.num_fds()
        use.megabytes += process.memory_full_info().pss / 1e6
    return cpu
