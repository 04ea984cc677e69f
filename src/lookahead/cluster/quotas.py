"""Changes a cluster's quotas while it runs.

Each change gets a higher *revision*, and is saved in the store and in this machine's cluster.toml. A gateway reads the
store's latest with each beat, and obeys it if that is newer than its own file. So the copies of the file on other
machines cannot undo a change, while an edit of the file that has the change counts from the next restart.
"""

from __future__ import annotations

import time
from collections.abc import Callable
from typing import Any

import psycopg
from psycopg.types.json import Jsonb

from lookahead.cluster import layout
from lookahead.core import wire
from lookahead.core.config import Config, Quota
from lookahead.core.errors import UsageError
from lookahead.store.members import LATEST_QUOTAS, Report

Quotas = dict[str, Quota]

_PATIENCE_SECONDS = 15.0  # By then the cluster has replaced a lost primary, or given up on a silent gateway.
_OPTIONS = "-c search_path=lookahead -c lock_timeout=15s -c idle_in_transaction_session_timeout=10s"


def change(config: Config, amend: Callable[[Quotas], Quotas] | None) -> tuple[Quotas, list[str]]:
    """Amend the quotas, or with None only read them. Return them, and the gateways that do not obey them yet."""
    try:
        with _connect(config) as store:
            if amend is None:
                return _current(store, config)[1], []
            with store.transaction():
                store.execute("SELECT pg_advisory_xact_lock(hashtext('lookahead quotas'))")
                revision, quotas = _current(store, config)
                revision, quotas = layout.next_revision(revision), amend(quotas)
                store.execute("INSERT INTO quotas VALUES (%s, %s)", [revision, Jsonb(quotas)])
                store.execute("SELECT barrier()")
            _save_in_file(config, quotas, revision)
            given_up = time.monotonic() + _PATIENCE_SECONDS
            while (late := _late_gateways(store, revision)) and time.monotonic() < given_up:
                time.sleep(0.05)
            return quotas, late
    except psycopg.errors.UndefinedTable:
        raise UsageError("this cluster's gateways cannot change a quota while they run: upgrade them first") from None
    except psycopg.Error as error:
        raise UsageError(
            f"the store did not answer ({str(error).splitlines()[0]}). Try again, or if the cluster is down, "
            "give the quota to `lookahead cluster up`"
        ) from None


def _connect(config: Config) -> psycopg.Connection[Any]:
    """Connect to the primary, waiting for as long as a failover takes."""
    options: dict[str, Any] = {"target_session_attrs": "read-write", "connect_timeout": 3, "options": _OPTIONS}
    given_up = time.monotonic() + _PATIENCE_SECONDS
    while True:
        try:
            return psycopg.connect(config.conninfo(), autocommit=True, **options)
        except psycopg.OperationalError:
            if time.monotonic() > given_up:
                raise
            time.sleep(0.2)


def _current(store: psycopg.Connection[Any], config: Config) -> tuple[int, Quotas]:
    latest = store.execute(LATEST_QUOTAS, [config.quota_revision]).fetchone()
    if latest is None:
        return config.quota_revision, config.quotas
    revision, quotas = latest[0]
    return revision, {name: wire.fit(Quota, fields) for name, fields in quotas.items()}


def _save_in_file(config: Config, quotas: Quotas, revision: int) -> None:
    try:
        layout.set_quotas(config, quotas, revision)
    except OSError as error:
        raise UsageError(
            f"the quota has changed, but {config.path} still shows the old one ({error.strerror}): "
            "run this again as the account that owns that file"
        ) from None


def _late_gateways(store: psycopg.Connection[Any], revision: int) -> list[str]:
    rows = store.execute("SELECT report FROM gateways WHERE state = 'live'")
    reports: list[Report] = [wire.unpack(report) for (report,) in rows]
    return sorted(report.name for report in reports if report.quota_revision < revision)
