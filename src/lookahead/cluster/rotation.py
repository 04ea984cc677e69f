"""Replaces the cluster's secret, and with it the store's password and every certificate.

The new secret is saved beside cluster.toml, then given to the store, and only then written into cluster.toml. So if the
command is cut short, it can be run again. Nodes with different secrets cannot talk to each other, so this machine's
nodes are all stopped and started again.
"""

from __future__ import annotations

import time
from contextlib import suppress
from typing import Any

import psycopg
from psycopg import sql
from psycopg.conninfo import conninfo_to_dict

from lookahead.cluster import control, layout, programs
from lookahead.cluster.node import pid_of, run_file
from lookahead.core.config import REPLICAS, Config, Node, load
from lookahead.core.errors import UsageError

_STORE_SECONDS = 120.0
_THIRD_SECONDS = 10.0  # A replica that misses the new password has to copy the primary's disk.
_POLL_SECONDS = 0.2


def rotate_secret(config: Config) -> list[str]:
    """Rotate the secret. Returns the names of the nodes that the operator has to restart, if some are elsewhere."""
    here = [node for node in config.nodes if control.is_here(node)]
    running = [node.name for node in here if pid_of(config, node) is not None]
    (turn := run_file(config, "rotation")).parent.mkdir(mode=0o700, exist_ok=True)
    turn.touch()
    with layout.locked(turn):
        config = load(config.path)  # Another rotation may have come first.
        staged = layout.stage_secret(config)
        if config.postgres is None:
            control.start(config, *(node.name for node in here if node.role in ("etcd", "store")), wait=False)
            control.stop(config, *(node.name for node in here if node.role == "gateway"), seconds=control.DRAIN_SECONDS)
            _change_password(config, staged)
        config = layout.adopt_secret(staged)
        control.down(config)
        if len(here) < len(config.nodes):  # Those that are here could only wait for the others.
            return [node.name for node in config.nodes]
        control.start(config, *running)
    return []


def _change_password(config: Config, staged: Config) -> None:
    """Return once the replicas have the new password: all of them, or two if the third does not follow in time."""
    programs.forget_outside_settings(keep_proxies=True)
    password = str(conninfo_to_dict(staged.conninfo())["password"]).encode()
    deadline = time.monotonic() + _STORE_SECONDS
    while (changed := sum(_lets_in(staged, node) for node in staged.of_role("store"))) < REPLICAS:
        if changed >= 2:
            deadline = min(deadline, time.monotonic() + _THIRD_SECONDS)
        if time.monotonic() > deadline:
            if changed >= 2:
                return
            raise UsageError(
                "the store has no primary that can commit, so cluster.toml still has the old secret: "
                "see `lookahead cluster ps`, and run this command again"
            )
        with suppress(psycopg.OperationalError), _connect(config, target_session_attrs="primary") as store:
            # The server gets only a verifier, so the password is in none of its logs.
            verifier = store.pgconn.encrypt_password(password, b"lookahead", b"scram-sha-256").decode()
            store.execute("SET synchronous_commit = local")  # The loop waits for the standbys, with a time limit.
            store.execute(sql.SQL("ALTER ROLE lookahead PASSWORD {}").format(verifier))
        time.sleep(_POLL_SECONDS)


def _lets_in(config: Config, replica: Node) -> bool:
    with suppress(psycopg.OperationalError), _connect(config, replica):
        return True
    return False


def _connect(config: Config, *replicas: Node, target_session_attrs: str = "any") -> psycopg.Connection[Any]:
    login = config.conninfo(*replicas)
    return psycopg.connect(login, autocommit=True, connect_timeout=3, target_session_attrs=target_session_attrs)
