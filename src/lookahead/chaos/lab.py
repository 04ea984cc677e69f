"""A cluster with each node on a make-believe machine of its own."""

from __future__ import annotations

import asyncio
import signal
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import product
from pathlib import Path
from typing import Any

import psycopg
import tomlkit
from psycopg.conninfo import make_conninfo

from lookahead.chaos.controls import Operator
from lookahead.chaos.disk import make_disks
from lookahead.chaos.load import Load
from lookahead.chaos.machine import Machine, prepare_router
from lookahead.cluster.layout import create
from lookahead.cluster.peers import ask, open_session
from lookahead.cluster.rules import Replica
from lookahead.core.config import REPLICAS, Quota, load
from lookahead.sim.client import SimClient

_STORE_SECONDS = 60
_SESSIONS = "FROM pg_stat_activity WHERE split_part(application_name, '/', 1) = %s"


class Lab(Operator):
    load: Load  # Set once the nodes are up.
    sim: SimClient  # Likewise.
    excused = 0  # Calls that the provider refused during faults of its own.

    def __init__(self, folder: Path, runners: int, gateways: int, quota: Quota, **settings: float) -> None:
        """`settings` are further entries of cluster.toml."""
        super().__init__(folder)
        folder.mkdir()
        prepare_router(folder)
        counts = {"etcd": REPLICAS, "store": REPLICAS, "gateway": gateways, "relay": gateways, "runner": runners}
        self.roles = {f"{role}{n}": role for role, count in counts.items() for n in range(1, count + 1)}
        self.machines = {name: Machine(name, number, folder) for number, name in enumerate(self.roles, 1)}
        hosts = {name: machine.address for name, machine in self.machines.items()}
        create(str(folder), runners=runners, gateways=gateways, quotas={"model": quota}, hosts=hosts, zones=REPLICAS)
        # Runners whose data folders are side by side would keep their runs' files in one place, on none of the disks.
        document: dict[str, Any] = tomllib.loads(Path(self.config).read_text()) | settings
        for name in self.named("runner"):
            document["nodes"][name]["data"] = f"data/{name}/disk"
        Path(self.config).write_text(tomlkit.dumps(document))
        self.disks = make_disks({node.name: Path(node.data) for node in load(self.config).nodes}, folder / "images")

    def _on(self, name: str, command: list[str]) -> list[str]:
        return self.machines[name].command(command)

    def zone_of(self, name: str) -> list[str]:
        """Return the nodes that are in the same zone as this one, with itself."""
        config = load(self.config)
        return [node.name for node in config.nodes if node.zone == config.node(name).zone]

    @contextmanager
    def losing(self, senders: Sequence[str], receivers: Sequence[str]) -> Iterator[None]:
        links = [(self.machines[one], self.machines[other]) for one, other in product(senders, receivers)]
        for sender, receiver in links:
            sender.lose_packets(receiver, True)
        yield
        for sender, receiver in links:
            sender.lose_packets(receiver, False)

    @contextmanager
    def parted(self, these: Sequence[str], those: Sequence[str]) -> Iterator[None]:
        with self.losing(these, those), self.losing(those, these):
            yield

    @contextmanager
    def frozen(self, names: Sequence[str]) -> Iterator[None]:
        for name in names:
            self.machines[name].signal(signal.SIGSTOP)
        yield
        for name in names:
            self.machines[name].signal(signal.SIGCONT)

    def back_up(self, name: str) -> Callable[[], None]:
        """Copy the disk at one moment, and return the means to put that copy back."""
        copy = self.folder / f"{name}.copy"
        with self.frozen([name]):
            self.disks[name].copy_to(copy)
        return lambda: self.disks[name].replace(copy)

    def replica(self, name: str) -> Replica | None:
        """What a store node says of itself, if it answers."""
        config = load(self.config)

        async def status() -> Replica | None:
            async with open_session(config, config.node(name)) as session:
                return await ask(session, config.node(name), "status", Replica)

        return asyncio.run(status())

    def _connect(self, seconds: int) -> psycopg.Connection[Any]:
        options = {"target_session_attrs": "read-write", "options": "-c synchronous_commit=local"}
        timeouts = {"connect_timeout": seconds, "tcp_user_timeout": 1000 * seconds}
        return psycopg.connect(make_conninfo(load(self.config).conninfo(), **timeouts, **options))

    def owner(self, run: str) -> str:
        """The gateway of a run's latest attempt."""
        with self._connect(_STORE_SECONDS) as primary:
            [(boot,)] = primary.execute("SELECT owners[epoch] FROM lookahead.runs WHERE id = %s", [run])
        return str(boot).partition("/")[0]

    @contextmanager
    def heartbeats_stalled(self) -> Iterator[None]:
        """Gateways can save, but can neither beat nor look for runs that have lost their owner."""
        with self._connect(_STORE_SECONDS) as primary:
            primary.execute("LOCK TABLE lookahead.gateways IN EXCLUSIVE MODE")
            yield

    def hold_up_review(self, gateway: str) -> bool:
        """While heartbeats are stalled, have it review its runs. True once it waits, short of reading its own."""
        with self._connect(_STORE_SECONDS) as primary:
            primary.execute("NOTIFY lookahead, 'runs'")
            waiting = "wait_event_type = 'Lock' AND query ~ 'SELECT sweep|UPDATE runs SET'"
            return bool(primary.execute(f"SELECT 1 {_SESSIONS} AND {waiting}", [gateway]).fetchall())

    def end_sessions(self, gateway: str) -> None:
        """Its statements under way start afresh, so no answer to one can come after a cut has healed."""
        with self._connect(_STORE_SECONDS) as primary:
            primary.execute(f"SELECT pg_terminate_backend(pid) {_SESSIONS}", [gateway])

    def use_up_log(self) -> None:
        """PostgreSQL writes into files that it made earlier, so a light load would not notice a full disk."""
        with suppress(psycopg.OperationalError, psycopg.InternalError), self._connect(2) as primary:
            for _ in range(12):
                primary.execute("SELECT pg_logical_emit_message(false, 'chaos', ''::text), pg_switch_wal()")

    def power_off(self, names: Sequence[str]) -> None:
        """Stop the machines together, so that none sees another go. Unsynced writes and unsent packets are lost."""
        machines = [self.machines[name] for name in names]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for machine in machines:
                machine.signal(number)
        while any(machine.processes() for machine in machines):
            time.sleep(0.05)
        for name in names:
            self.machines[name].reboot()
            self.disks[name].lose_power()
