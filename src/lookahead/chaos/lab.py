"""A cluster with each node on a make-believe machine of its own."""

from __future__ import annotations

import signal
import time
from collections.abc import Sequence
from pathlib import Path

from lookahead.chaos.controls import Operator
from lookahead.chaos.disk import make_disks
from lookahead.chaos.machine import Machine, prepare_router
from lookahead.cluster.layout import create
from lookahead.core.config import REPLICAS, Quota


class Lab(Operator):
    def __init__(self, folder: Path, runners: int, gateways: int, quota: Quota) -> None:
        super().__init__(folder)
        folder.mkdir()
        prepare_router(folder)
        counts = {"etcd": REPLICAS, "store": REPLICAS, "gateway": gateways, "runner": runners}
        self.roles = {f"{role}{n}": role for role, count in counts.items() for n in range(1, count + 1)}
        self.machines = {name: Machine(name, number, folder) for number, name in enumerate(self.roles, 1)}
        hosts = {name: machine.address for name, machine in self.machines.items()}
        config = create(str(folder), runners=runners, gateways=gateways, quotas={"model": quota}, hosts=hosts)
        self.disks = make_disks({node.name: Path(node.data) for node in config.nodes}, folder / "images")

    def _on(self, name: str, command: list[str]) -> list[str]:
        return self.machines[name].command(command)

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
