"""A cluster on this machine, worked as an operator would: by the `lookahead cluster` commands and by signals."""

from __future__ import annotations

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import psutil

from lookahead.core.config import load
from lookahead.core.errors import UsageError

LOOKAHEAD = (sys.executable, "-m", "lookahead")
RECOVERY_SECONDS = 180.0


class Operator:
    def __init__(self, folder: Path) -> None:
        self.folder, self.config = folder, str(folder / "cluster.toml")

    @classmethod
    @contextmanager
    def up(cls, folder: Path, *options: str) -> Iterator[Operator]:
        operator = cls(folder)
        try:
            operator._cluster("up", *options)
            yield operator
        finally:
            operator._cluster("down")

    def named(self, role: str) -> list[str]:
        return [node.name for node in load(self.config).of_role(role)]

    def _on(self, name: str, command: list[str]) -> list[str]:
        """The command, as it is run on this node's machine."""
        return command

    def _cluster(self, *arguments: str, on: str | None = None) -> str:
        command = [*LOOKAHEAD, "cluster", *arguments, "--dir", str(self.folder)]
        done = subprocess.run(self._on(on, command) if on else command, capture_output=True, text=True)
        if done.returncode:
            raise UsageError(f"`lookahead cluster {' '.join(arguments)}` failed: {done.stderr.strip()}")
        return done.stdout

    def nodes(self) -> dict[str, dict[str, Any]]:
        return {node["name"]: node for node in json.loads(self._cluster("ps", "--json"))}

    def primary(self) -> str:
        """The store's primary, once there is exactly one."""
        deadline = time.monotonic() + RECOVERY_SECONDS
        while len(found := [n for n, node in self.nodes().items() if node["role"] == "store" and node["primary"]]) != 1:
            if time.monotonic() > deadline:
                raise UsageError(f"after {RECOVERY_SECONDS:.0f} s, the store's primaries are still {found}")
            time.sleep(1)
        return found[0]

    def start(self, names: Iterable[str], wait: bool = False) -> None:
        """Start those that are not running, as a service manager would."""
        nodes, options = self.nodes(), [] if wait else ["--no-wait"]
        with ThreadPoolExecutor() as pool:
            dead = [name for name in names if not nodes[name]["pid"]]
            list(pool.map(lambda name: self._cluster("start", name, *options, on=name), dead))

    def signal(self, names: Iterable[str], number: int) -> float:
        """Signal the nodes' process groups, and return when that was."""
        nodes = self.nodes()
        leaders = [psutil.Process(pid) for name in names if (pid := nodes[name]["pid"])]
        sent = time.time()
        for leader in leaders:
            with suppress(ProcessLookupError):
                os.killpg(leader.pid, number)
        if number == signal.SIGKILL:
            psutil.wait_procs(leaders, timeout=1)
        return sent

    def unwell(self) -> list[str]:
        """Wait for every node to be ready, and name those that are not by the deadline."""
        deadline = time.monotonic() + RECOVERY_SECONDS
        while True:
            unwell = [f"{name} ({node['state']})" for name, node in self.nodes().items() if not node["ready"]]
            if not unwell or time.monotonic() > deadline:
                return unwell
            time.sleep(1)
