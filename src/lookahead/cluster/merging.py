"""Adds to the archive's end what only a backup still has. Both are databases of one scratch server."""

from __future__ import annotations

from collections.abc import Collection
from typing import Any

import psycopg

from lookahead.cluster.run_copies import copy_runs
from lookahead.store import rollback

_UNFINISHED = "SELECT name FROM batches WHERE state <> 'finished'"
_EDITION = "SELECT ticket, epoch, state FROM runs WHERE id = %s"
_ROWS = "ticket, name, number, run FROM batch_rows r JOIN batches ON name = batch"
_SEAL = "volume, object, starts, sealed_rows"


def add_deleted_runs(saved: psycopg.Connection[Any], past: psycopg.Connection[Any]) -> None:
    """Each comes back in its row, or outside any batch if that is gone. None takes an id that a later batch needs."""
    saved.execute(rollback.doubt_finished("has this run only from a backup").encode())
    _refill_rows(saved, past)
    present = {run for (run,) in past.execute("SELECT id FROM runs")}
    reused = {name for (name,) in past.execute("SELECT name FROM batches")}
    unfinished = {name for (name,) in past.execute(_UNFINISHED)}
    runs = [
        run
        for run, batch in saved.execute("SELECT id, batch FROM runs")
        if run not in present and batch not in reused and not _is_row_of(run, unfinished)
    ]
    saved.execute("UPDATE runs SET batch = NULL, batch_row = NULL WHERE batch IS NOT NULL AND id = ANY (%s)", [runs])
    with past.transaction():
        copy_runs(saved, past, runs)


def _refill_rows(saved: psycopg.Connection[Any], past: psycopg.Connection[Any]) -> None:
    is_free = "NOT EXISTS (SELECT FROM runs WHERE id = run)"
    emptied = set(past.execute(f"SELECT {_ROWS} WHERE r.state = 'deleted' AND {is_free}"))
    query = f"SELECT r.state, data, {_ROWS} WHERE name = ANY (%s) AND r.state <> 'deleted'"
    rows = [row for row in saved.execute(query, [list({row[1] for row in emptied})]) if row[2:] in emptied]
    with past.transaction():
        copy_runs(saved, past, [row[-1] for row in rows])
        past.cursor().executemany(
            "UPDATE batch_rows SET (state, data) = (%s, %b) WHERE (batch, number) = (%s, %s)",
            [(state, data, name, number) for state, data, _, name, number, _ in rows],
        )


def _is_row_of(run: str, batches: Collection[str]) -> bool:
    batch, _, number = run.rpartition(".")
    return batch in batches and number.isdigit()


def replace_lost_objects(saved: psycopg.Connection[Any], past: psycopg.Connection[Any], lost: Collection[str]) -> None:
    """Give the runs and shipped folders whose objects are `lost` the form that they had in the backup."""
    for name in lost:
        with past.transaction():
            past.execute("SET LOCAL session_replication_role = replica")
            for folder in saved.execute("SELECT data, volume, object FROM bundles WHERE hash = %s", [name]):
                past.execute(
                    "UPDATE bundles SET (data, volume, object) = (%b, %s, %s) WHERE hash = %s", [*folder, name]
                )
                for volume in saved.execute("SELECT id, until FROM volumes WHERE id = %s", [folder[1]]):
                    past.execute("INSERT INTO volumes VALUES (%s, %s) ON CONFLICT DO NOTHING", volume)
            if (edition := saved.execute(_EDITION, [name]).fetchall()) and (
                past.execute(_EDITION, [name]).fetchall() == edition
            ):
                [seal] = saved.execute(f"SELECT {_SEAL} FROM runs WHERE id = %s", [name])
                past.execute(f"UPDATE runs SET ({_SEAL}) = (%s, %s, %s, %s) WHERE id = %s", [*seal, name])
                past.execute("DELETE FROM records WHERE run = %s", [name])
                past.execute("DELETE FROM sizes WHERE run = %s", [name])
                copy_runs(saved, past, [name])
