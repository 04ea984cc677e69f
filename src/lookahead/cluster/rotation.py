"""Replaces the cluster's secret, and with it the store's password and every certificate.

The new secret is saved beside cluster.toml, then given to the store, and only then written into cluster.toml. So if the
command is cut short, it can be run again. Nodes with different secrets cannot talk to each other, so this machine's
nodes are all stopped and started again.
"""

from __future__ import annotations

import time
from contextlib import suppress
from pathlib import Path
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
_STREAMING = "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming' AND application_name = ANY (%s)"


def rotate_secret(config: Config) -> list[str]:
    """Rotate the secret. Returns the names of the nodes that the operator has to restart, if some are elsewhere."""
    here = [node for node in config.nodes if control.is_here(node)]
    control.check_user(here)
    (turn := run_file(config, "rotation")).parent.mkdir(mode=0o700, exist_ok=True)
    turn.touch()
    with layout.locked(turn):
        config = load(config.path)  # Another rotation may have come first.
        if _was_left_half_done(config, turn):
            control.down(config)  # Its nodes may have the secret from before.
        running = _note_running(config, here, turn)
        if config.postgres is None:
            control.start(config, *(node.name for node in here if node.role in ("etcd", "store")), wait=False)
        control.stop_work(config)  # First, since a running script may be able to read a file that is new.
        staged = layout.stage_secret(config)
        if config.postgres is None:
            _change_password(config, staged)
        config = layout.adopt_secret(staged)
        control.down(config)
        elsewhere = [node.name for node in config.nodes] if len(here) < len(config.nodes) else []
        if not elsewhere:  # Otherwise the nodes that are here could only wait for the others.
            control.start(config, *running)
        turn.write_text("")
    return elsewhere


def _was_left_half_done(config: Config, note: Path) -> bool:
    """Tell whether an earlier rotation changed cluster.toml, and did not get to its end."""
    return note.read_text().split()[:1] not in ([], [layout.fingerprint(config)])


def _note_running(config: Config, here: list[Node], note: Path) -> list[str]:
    """List the nodes to start at the end: those that run, and those that an unfinished rotation has stopped."""
    stopped = note.read_text().splitlines()[1:]
    running = [node.name for node in here if node.name in stopped or pid_of(config, node) is not None]
    note.write_text("\n".join([layout.fingerprint(config), *running]))
    return running


def _change_password(config: Config, staged: Config) -> None:
    """Return once the replicas have the new password: all of them, or two if the third does not follow in time."""
    programs.forget_outside_settings(keep_proxies=True)
    began = time.monotonic()
    deadline = began + _STORE_SECONDS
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
        if changed < 2:
            _offer_password(config, staged, standbys=2 if time.monotonic() < began + _THIRD_SECONDS else 1)
        time.sleep(_POLL_SECONDS)


def _offer_password(config: Config, staged: Config, standbys: int) -> None:
    """Give the primary the new password if so many standbys stream from it, and the old one again if none does.

    Standbys still log in with the old password. So only one that is connected already can learn the new one.
    """
    for login in config, staged:
        with suppress(psycopg.OperationalError), _connect(login, target_session_attrs="primary") as store:
            [(streaming,)] = store.execute(_STREAMING, [[node.name for node in config.of_role("store")]])
            if login is config and streaming >= standbys:
                _set_password(store, staged)
            elif login is staged and not streaming:
                _set_password(store, config)
            return


def _set_password(store: psycopg.Connection[Any], config: Config) -> None:
    """The server gets only a verifier, so the password is in none of its logs."""
    password = str(conninfo_to_dict(config.conninfo())["password"]).encode()
    verifier = store.pgconn.encrypt_password(password, b"lookahead", b"scram-sha-256").decode()
    store.execute("SET synchronous_commit = local")  # The caller waits for the standbys, with a time limit.
    store.execute(sql.SQL("ALTER ROLE lookahead PASSWORD {}").format(verifier))


def _lets_in(config: Config, replica: Node) -> bool:
    with suppress(psycopg.OperationalError), _connect(config, replica):
        return True
    return False


def _connect(config: Config, *replicas: Node, target_session_attrs: str = "any") -> psycopg.Connection[Any]:
    login = config.conninfo(*replicas)
    return psycopg.connect(login, autocommit=True, connect_timeout=3, target_session_attrs=target_session_attrs)
