"""Starts, lists and stops the nodes that run in the background on this machine."""

from __future__ import annotations

import asyncio
import contextlib
import fcntl
import math
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

import psutil

from lookahead.cluster import layout, programs
from lookahead.cluster.health import CALLERS, SILENT, Health, survey
from lookahead.cluster.node import pid_of, run_file
from lookahead.cluster.peers import open_session
from lookahead.core.config import Config, Node
from lookahead.core.errors import UsageError
from lookahead.core.nodes import DRAINING_FILE
from lookahead.process import proc

START_SECONDS = 180.0
DRAIN_SECONDS = 10.0
_REPORT_SECONDS = (3.0, 30.0)  # The first word of what holds up a stop, and the time between later ones.
_HANDOVER_SECONDS = (30.0, 90.0)  # The least and the most. A trial replay may take a minute.
_POLL = 0.05
_BLOCKED_SECONDS = 3.0
_ARCHIVE_SECONDS = 60.0  # Its first copy may take hours, or its disk be full. The cluster works without it.

Report = Callable[[str], None]


class StartError(Exception):
    """A node ended, or did not become ready."""


def log_file(config: Config, node: Node) -> Path:
    return Path(config.folder, "logs", f"{node.name}.log")


def is_here(node: Node) -> bool:
    """Whether the node's address is one of this machine's."""
    try:
        family, _, _, _, address = socket.getaddrinfo(node.host, 0)[0]
        with socket.socket(family) as trial:
            trial.bind(address)
    except OSError:
        return False
    return True


def _of_this_machine(config: Config, names: Sequence[str]) -> list[Node]:
    """Another machine's node cannot be stopped from here, and starting it would make a second one."""
    for node in (nodes := [config.node(name) for name in names]):
        if pid_of(config, node) is None and not is_here(node):
            raise UsageError(f"{node.name} belongs on {node.host}, not on this machine: start or stop it there")
    return nodes


def check_user(nodes: Sequence[Node]) -> None:
    """Root must not start another user's nodes: scripts would run as root, and the disks would change hands."""
    for node in nodes if os.geteuid() == 0 else ():
        owner = os.stat(node.data).st_uid if os.path.exists(node.data) else 0
        if owner and not (node.role == "store" and owner == programs.stand_in_for_root().pw_uid):
            raise UsageError(f"{node.name} belongs to the user with id {owner}: run this with `sudo -u '#{owner}'`")


def remove(config: Config, names: Sequence[str], seconds: float, report: Report) -> None:
    """Stop nodes and take them out of cluster.toml. One of another machine must be down already."""
    elsewhere = [node for node in map(config.node, names) if pid_of(config, node) is None and not is_here(node)]
    states = asyncio.run(_survey(config, [*elsewhere, *config.of_role("gateway")])) if elsewhere else {}
    gone = {node.name for node in elsewhere if states[node.name] in (SILENT, Health("connecting"))}
    _retire(config, _of_this_machine(config, [name for name in names if name not in gone]), seconds, report)
    layout.remove_nodes(config, list(dict.fromkeys(names)))


def up(config: Config) -> None:
    """Start this machine's nodes that are not running, and wait until they are ready. On failure, stop those again."""
    here = [node for node in config.nodes if is_here(node)]
    if not here:
        raise UsageError(f"no node in {config.path} has an address of this machine: correct their `host` lines")
    keepers = _launch(config, here)
    try:
        _wait_until_ready(config, here, keepers, may_be_blocked=False)
    except (StartError, KeyboardInterrupt):
        _stop(config, [config.node(name) for name in keepers], 0)
        raise


def start(config: Config, *names: str, wait: bool = True) -> dict[str, Health]:
    """Start nodes, and wait until each is ready or cannot be for want of other nodes."""
    nodes = _of_this_machine(config, names)
    keepers = _launch(config, nodes)
    return _wait_until_ready(config, nodes, keepers, may_be_blocked=True) if wait else {}


def wait(config: Config, *names: str) -> None:
    """Until these nodes are ready, wherever they run. By default, all."""
    _wait_until_ready(config, [config.node(name) for name in names] or config.nodes, None, may_be_blocked=False)


def stop(config: Config, *names: str, seconds: float = math.inf, report: Report | None = None) -> None:
    """Let nodes finish their work and leave. Kill those that take longer than `seconds`."""
    _stop(config, _of_this_machine(config, names), seconds, report)


def down(config: Config, seconds: float = DRAIN_SECONDS) -> None:
    """Stop every node. Unfinished runs go on after the next `up`."""
    stop_work(config, seconds)
    _stop(config, config.of_role("store"), 15)
    _stop(config, [*config.of_role("etcd"), *config.of_role("archive")], 15)  # The archive gets the log's very end.


def stop_work(config: Config, seconds: float = DRAIN_SECONDS) -> None:
    """Stop the relays, the gateways and the runners, with their scripts. Calls in flight get `seconds` to end."""
    _signal(config, config.nodes, signal.SIGCONT)
    _ask_to_drain(config, config.of_role("runner"))
    _stop(config, config.of_role("relay"), seconds)  # First, since gateways save what relays finish.
    _stop(config, config.of_role("gateway"), seconds)  # Before the store, to which they give back their shares.
    _stop(config, config.of_role("runner"), 0)


def restart(config: Config, names: Sequence[str], report: Report, seconds: float) -> None:
    """Restart nodes one at a time, each only while the others are ready, and the store's primary last of the store."""
    running = [node for node in config.nodes if pid_of(config, node) is not None]
    nodes = _of_this_machine(config, names) or running
    if not nodes:
        raise UsageError(f"no node of {config.path} is running on this machine: start them with `lookahead cluster up`")
    check_user(nodes)
    # A runner, a relay or a gateway may be being restarted just because it is not ready.
    others = [node for node in running if node not in nodes or "gate" in node.ports]
    others = [node for node in others if node.role != "archive"]  # The cluster works without that.
    health = _wait_until_ready(config, others, dict.fromkeys(node.name for node in others), may_be_blocked=False)
    order = ["etcd", "store", "archive", "gateway", "relay", "runner"]
    for node in sorted(nodes, key=lambda node: (order.index(node.role), health.get(node.name, Health("")).primary)):
        if node.role in ("etcd", "store"):
            wait(config, *(peer.name for peer in config.of_role(node.role) if peer != node))
        report(f"restarting {node.name}")
        _retire(config, [node], seconds, report)
        _wait_until_ready(config, [node], _launch(config, [node]), may_be_blocked=False)


def ps(config: Config) -> list[dict[str, Any]]:
    pids = {node.name: pid_of(config, node) for node in config.nodes}
    local = {name: state for name, pid in pids.items() if (state := _local_state(config.node(name), pid))}
    health = asyncio.run(_survey(config, [node for node in config.nodes if node.name not in local]))
    health |= {name: Health(state) for name, state in local.items()}
    return [
        {
            "name": node.name,
            "role": node.role,
            "pid": pids[node.name],
            "data": node.data,
            "host": node.host,
            "zone": node.zone or None,
            "state": health[node.name].state,
            "ready": health[node.name].ready,
            "primary": health[node.name].primary,
        }
        for node in config.nodes
    ]


def _local_state(node: Node, pid: int | None) -> str | None:
    """The state of a node that it is no use asking."""
    if pid is None:
        return "down" if is_here(node) else None
    with contextlib.suppress(psutil.NoSuchProcess):
        return "frozen" if psutil.Process(pid).status() == psutil.STATUS_STOPPED else None
    return "down"


async def _survey(config: Config, nodes: Sequence[Node]) -> dict[str, Health]:
    async with open_session(config, config.nodes[0]) as session:
        return await survey(session, config, nodes)


def _launch(config: Config, nodes: Sequence[Node]) -> dict[str, subprocess.Popen[bytes]]:
    """One command at a time, or a node would get a spare keeper, which starts it again once it has been stopped."""
    with _taking_turns(config):
        return _start_keepers(config, nodes)


@contextlib.contextmanager
def _taking_turns(config: Config) -> Iterator[None]:
    Path(config.folder, "run").mkdir(mode=0o700, exist_ok=True)
    with layout.locked(Path(config.folder, "run")):
        yield


def _start_keepers(config: Config, nodes: Sequence[Node]) -> dict[str, subprocess.Popen[bytes]]:
    nodes = [node for node in nodes if pid_of(config, node) is None]
    check_user(nodes)
    roles = {node.role for node in nodes}
    for node in nodes:
        if node.role in ("store", "archive"):
            programs.postgres_folder(Path(node.data, "postgres"), *programs.store_disks(config))
    if "etcd" in roles:
        programs.etcd_program()
    for folder in ("logs", "data"):
        Path(config.folder, folder).mkdir(mode=0o700, exist_ok=True)
    python = [sys.executable, "-P", "-m"]
    keepers = {}
    for node in nodes:
        keeper = [*python, "lookahead.cluster.keeper", str(run_file(config, f"{node.name}.keeper"))]
        command = [*keeper, *python, "lookahead", "cluster", "node", node.name, "--dir", config.path]
        with open(os.open(log_file(config, node), os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600), "ab") as log:
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=config.folder, start_new_session=True
            )
        threading.Thread(target=process.wait, daemon=True).start()
        keepers[node.name] = process
    deadline = time.monotonic() + START_SECONDS
    for name, process in keepers.items():
        while pid_of(config, config.node(name)) is None and process.returncode is None and time.monotonic() < deadline:
            time.sleep(_POLL / 2)
    return keepers


def _wait_until_ready(
    config: Config, nodes: Sequence[Node], keepers: dict[str, Any] | None, may_be_blocked: bool
) -> dict[str, Health]:
    """It is an error if a node in `keepers` ends. Any other seemed to be running but was dying, so it is started.

    With None for `keepers`, the nodes are someone else's to start.
    """

    async def poll() -> dict[str, Health]:
        began = time.monotonic()
        async with open_session(config, config.nodes[0]) as session:
            while True:
                states = {node.name: _local_state(node, pid_of(config, node)) for node in config.nodes}
                absent = {name for name, state in states.items() if state}
                asked = [node for node in config.nodes if node in nodes or node.name not in absent]
                health = await survey(session, config, asked)
                late = [node for node in nodes if not health[node.name].ready]
                waited = time.monotonic() - began
                if may_be_blocked and waited > _BLOCKED_SECONDS:
                    late = [node for node in late if not _is_blocked(config, node, health)]
                if keepers is not None and waited > _ARCHIVE_SECONDS:
                    late = [node for node in late if node.role != "archive" or health[node.name] == SILENT]
                if not late:
                    return {node.name: health[node.name] for node in nodes}
                for node in late:
                    if keepers is not None and pid_of(config, node) is None:
                        if node.name in keepers:
                            raise StartError(f"{node.name} has ended. {_log_tail(config, node)}")
                        keepers.update(_launch(config, [node]))
                if waited > START_SECONDS:
                    states_of_late = ", ".join(f"{node.name} ({health[node.name].state})" for node in late)
                    raise StartError(f"not ready after {waited:.0f} s: {states_of_late}. {_log_tail(config, late[0])}")
                await asyncio.sleep(_POLL * 2)

    return asyncio.run(poll())


def _is_blocked(config: Config, node: Node, health: dict[str, Health]) -> bool:
    """Whether a node is waiting for others that are not running, or for a person."""

    def lacking(*roles: str) -> bool:
        return any(
            other.name not in health or (health[other.name] == SILENT and not is_here(other))
            for other in config.nodes
            if other.role in roles
        )

    def serving(role: str) -> bool:
        return any(health.get(other.name, SILENT).ready for other in config.of_role(role))

    state = health[node.name].state
    if node.role in CALLERS:
        return not serving("gateway") and lacking("gateway", "store", "etcd")
    if node.role in ("gateway", "archive"):
        return not serving("store") and lacking("store", "etcd")
    return (
        state.startswith("holds another database")
        or "No space left" in state
        or (state.startswith("waiting") and lacking(node.role))
        or (not serving("etcd") and lacking("etcd"))
    )


def _log_tail(config: Config, node: Node) -> str:
    path = log_file(config, node)
    if not path.exists():
        return f"See its log on {node.host}."
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - 4000))
        lines = file.read().decode(errors="replace").splitlines()
    return "\n".join([f"The end of {path}:", *lines[-15:]])


def _signal(config: Config, nodes: Sequence[Node], number: signal.Signals) -> None:
    for node in nodes:
        if (pid := pid_of(config, node)) is not None:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)


def _holdup(node: Node, seconds_left: float) -> str:
    runs = []
    with contextlib.suppress(OSError):
        runs = Path(node.data, DRAINING_FILE).read_text().splitlines()
    if not runs:
        return f"{node.name} is still finishing its work"
    named = ", ".join(runs[:10]) + (f" and {len(runs) - 10} more" if runs[10:] else "")
    limit = "or use --timeout" if seconds_left == math.inf else f"or in {seconds_left:.0f} s it resumes elsewhere"
    return f"{node.name} is waiting for {named}: end a run with `lookahead cancel`, {limit}"


def _ask_to_drain(config: Config, nodes: Sequence[Node], is_urgent: bool = False) -> dict[str, int]:
    """A node takes a second signal for "leave now", so it gets one only if that is meant. Returns the pids.

    A runner gets SIGINT, on which it finishes its scripts. On SIGTERM it would have them start again elsewhere.
    """
    pids = {node.name: pid for node in nodes if (pid := pid_of(config, node)) is not None}
    for name, pid in pids.items():
        with _taking_turns(config), contextlib.suppress(psutil.NoSuchProcess):
            note, life = run_file(config, f"{name}.asked"), f"{pid} {proc.status(pid)[19:20]}"
            if is_urgent or not note.exists() or note.read_text() != life:
                with contextlib.suppress(OSError):
                    Path(config.node(name).data, DRAINING_FILE).unlink()
                psutil.Process(pid).send_signal(signal.SIGINT if config.node(name).role == "runner" else signal.SIGTERM)
                with contextlib.suppress(OSError):  # The disk may be full.
                    note.write_text(life)
    return pids


def _retire(config: Config, nodes: Sequence[Node], seconds: float, report: Report) -> None:
    """Stop nodes. After `seconds` a runner is not killed at once, but moves its scripts between their steps."""
    if runners := [node for node in nodes if node.role == "runner"]:
        least, most = _HANDOVER_SECONDS
        _stop(config, runners, seconds + min(least + seconds, most), report, move_after=seconds)
    _stop(config, [node for node in nodes if node not in runners], seconds, report)


def _stop(
    config: Config, nodes: Sequence[Node], seconds: float, report: Report | None = None, move_after: float = math.inf
) -> None:
    pids = _ask_to_drain(config, nodes, is_urgent=not seconds)
    _signal(config, nodes, signal.SIGCONT)
    deadline, move_at = time.monotonic() + seconds, time.monotonic() + move_after
    report_at = time.monotonic() + _REPORT_SECONDS[0]
    while left := [node for node in nodes if pid_of(config, node) == pids.get(node.name, 0)]:
        if report and time.monotonic() > report_at:
            report_at += _REPORT_SECONDS[1]
            for node in left:
                report(_holdup(node, max(0.0, min(move_at, deadline) - time.monotonic())))
        if time.monotonic() > move_at + 1:  # Two signals at once could be handled in either order.
            move_at = math.inf
            for node in left:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pids[node.name], signal.SIGTERM)
        if time.monotonic() > deadline + 1:
            _signal(config, left, signal.SIGKILL)
        time.sleep(_POLL / 2)
    for node in nodes:  # A keeper lets go of its lock when the last of its node's processes is gone.
        with contextlib.suppress(FileNotFoundError), run_file(config, f"{node.name}.keeper").open("rb") as lock:
            while pid_of(config, node) is None:  # Otherwise another command has started it again.
                with contextlib.suppress(BlockingIOError):
                    fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
                    break
                time.sleep(_POLL / 2)
