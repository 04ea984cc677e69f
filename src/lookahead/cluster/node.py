"""Runs one node in the foreground, and tells whether one is running on this machine."""

from __future__ import annotations

import fcntl
import importlib.util
import os
import struct
import subprocess
import sys
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, NoReturn

from lookahead.core.config import Config, Node, load
from lookahead.core.errors import UsageError

if TYPE_CHECKING:
    from collections.abc import Callable

    from aiohttp.web import Application

    from lookahead.gateway.front.desk import Desk

_FLOCK = struct.Struct("hhqqi4x")  # Linux's struct flock.


def run_file(config: Config, name: str) -> Path:
    return Path(config.folder, "run", name)


def pid_of(config: Config, node: Node) -> int | None:
    """The kernel knows who holds the node's lock, so this is never a stale or reused pid."""
    try:
        with run_file(config, f"{node.name}.lock").open("rb") as file:
            holder = _FLOCK.unpack(fcntl.fcntl(file, fcntl.F_GETLK, _FLOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0)))
    except FileNotFoundError:
        return None
    return None if holder[0] == fcntl.F_UNLCK else int(holder[4])


def run(config: Config, node: Node, mount: Callable[[Application, Desk], None] | None = None) -> None:
    """Until the node is told to stop. `mount` adds pages to a gateway."""
    lock = _take_lock(config, node)
    os.makedirs(node.data, exist_ok=True)
    os.chmod(node.data, 0o700)
    if node.role == "gateway":
        from lookahead.cluster.programs import forget_outside_settings
        from lookahead.gateway.node import main as gateway
        from lookahead.relay.node import within

        if config.postgres is None:
            forget_outside_settings(keep_proxies=True)
        gateway(config, node.name, mount, partial(within, config, node))
    elif node.role in ("runner", "relay"):
        os.set_inheritable(lock, True)
        _forget_secret(config, node)
    elif node.role == "store" and os.geteuid() == 0:
        os.set_inheritable(lock, True)
        _leave_root(config, node)
    else:
        _supervise(config, node)


def _take_lock(config: Config, node: Node) -> int:
    path = run_file(config, f"{node.name}.lock")
    path.parent.mkdir(mode=0o700, exist_ok=True)
    lock = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
    try:
        fcntl.lockf(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        raise UsageError(f"{node.name} is already running: `lookahead cluster stop {node.name}` stops it") from None
    return lock


def _forget_secret(config: Config, node: Node) -> NoReturn:
    """Go on as a new program, so that nothing of cluster.toml stays in this process but the node's own setup."""
    import pickle

    from lookahead.core import memory_files
    from lookahead.runner.setup import drop_variables

    package = f"lookahead.{node.role}"
    setup = importlib.import_module(f"{package}.setup").setup_from(config, node)
    file = open(memory_files.create("lookahead"), "w+b")  # noqa: SIM115
    pickle.dump(setup, file)
    file.seek(0)
    os.set_inheritable(file.fileno(), True)
    drop_variables(config.secret, config.postgres)
    os.execv(sys.executable, [sys.executable, "-P", "-m", package, str(file.fileno()), config.path, node.name])


def _supervise(config: Config, node: Node) -> None:
    import asyncio
    import logging

    from lookahead.cluster import programs

    logging.basicConfig(level=logging.INFO, format=f"%(asctime)s {node.name}: %(message)s")
    os.umask(0o077)
    programs.forget_outside_settings()

    async def supervise() -> None:
        if node.role == "store":
            from lookahead.cluster.store import StoreNode

            await StoreNode(config, node).run()
        elif node.role == "archive":
            from lookahead.cluster.archive import ArchiveNode

            await ArchiveNode(config, node).run()
        else:
            from lookahead.cluster.etcd import EtcdNode

            await EtcdNode(config, node).run()

    asyncio.run(supervise())


def _leave_root(config: Config, node: Node) -> NoReturn:
    """Go on as another user, since PostgreSQL refuses to run as root."""
    from lookahead.cluster.programs import leave_root

    as_user = leave_root(node.data)
    _compile_patroni()
    os.environ["HOME"] = node.data
    os.environ.pop("TMPDIR", None)
    os.execvp(as_user[0], [*as_user, sys.executable, "-P", "-m", __name__, config.path, node.name])


def _compile_patroni() -> None:
    """The other user cannot write bytecode, and would compile Patroni anew at every start."""
    patroni = importlib.util.find_spec("patroni")
    if patroni is None or patroni.origin is None:
        return
    if not os.path.exists(importlib.util.cache_from_source(str(Path(patroni.origin).with_name("ha.py")))):
        modules = "patroni.dcs.etcd3, patroni.api, patroni.ha, lookahead.cluster.store"
        subprocess.run([sys.executable, "-P", "-c", f"import {modules}"], check=False)


if __name__ == "__main__":
    _config = load(sys.argv[1])
    try:
        _supervise(_config, _config.node(sys.argv[2]))
    except UsageError as _error:
        sys.exit(f"lookahead: {_error}")
