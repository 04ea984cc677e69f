"""A cluster with each node on a make-believe machine of its own."""

from __future__ import annotations

import signal
import time
import tomllib
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import psycopg
import tomlkit
from psycopg.conninfo import make_conninfo

from lookahead.chaos.controls import Operator
from lookahead.chaos.disk import make_disks
from lookahead.chaos.machine import Machine, prepare_router
from lookahead.cluster.layout import create
from lookahead.core.config import REPLICAS, Quota, load


class Lab(Operator):
    def __init__(self, folder: Path, runners: int, gateways: int, quota: Quota) -> None:
        super().__init__(folder)
        folder.mkdir()
        prepare_router(folder)
        counts = {"etcd": REPLICAS, "store": REPLICAS, "gateway": gateways, "runner": runners}
        self.roles = {f"{role}{n}": role for role, count in counts.items() for n in range(1, count + 1)}
        self.machines = {name: Machine(name, number, folder) for number, name in enumerate(self.roles, 1)}
        hosts = {name: machine.address for name, machine in self.machines.items()}
        create(str(folder), runners=runners, gateways=gateways, quotas={"model": quota}, hosts=hosts)
        # Runners whose data folders are side by side would keep their runs' files in one place, on none of the disks.
        document = tomllib.loads(Path(self.config).read_text())
        for name in self.named("runner"):
            document["nodes"][name]["data"] = f"data/{name}/disk"
        Path(self.config).write_text(tomlkit.dumps(document))
        self.disks = make_disks({node.name: Path(node.data) for node in load(self.config).nodes}, folder / "images")

    def _on(self, name: str, command: list[str]) -> list[str]:
        return self.machines[name].command(command)

    def use_up_log(self) -> None:
        """PostgreSQL writes into files that it made earlier, so a light load would not notice a full disk."""
        options = {"target_session_attrs": "read-write", "options": "-c synchronous_commit=local"}
        conninfo = make_conninfo(load(self.config).conninfo(), connect_timeout=2, tcp_user_timeout=2000, **options)
        with suppress(psycopg.OperationalError, psycopg.InternalError), psycopg.connect(conninfo) as primary:
            for _ in range(12):
                primary.execute("SELECT pg_logical_emit_message(false, 'chaos', ''::text), pg_switch_wal()")

    def power_off(self, names: Sequence[str]) -> None:
        """Stop the machines at one moment, so that none sees another go. Writes that were not synced are lost."""
        machines = [self.machines[name] for name in names]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for machine in machines:
                machine.signal(number)
        while any(machine.processes() for machine in machines):
            time.sleep(0.05)
        for name in names:
            self.disks[name].lose_power()
