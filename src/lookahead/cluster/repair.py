"""Puts back the rows that every replica has lost, from the archive.

If a page turns to zeros under the primary, PostgreSQL takes it for a new one. The next write into it then empties it on
the standbys too, and in any replay of the archive. The table `sizes` tells which runs that has damaged. A replay that
stops just before that write still has their rows, and a search by halves finds the place. A batch
counts its own rows, and is repaired as a run is, under a name that no run can have.
"""

from __future__ import annotations

import os
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import psycopg

from lookahead.cluster import scrub, unreadable
from lookahead.cluster.chains import Chain
from lookahead.cluster.run_copies import copy_batch_rows, copy_runs
from lookahead.cluster.scratch import START, PastTheEnd, replayed

_SMALLEST_RECORD = 24  # Bytes of the log.
# An index may point at a new row in a lost one's place, so only the tables are believed.
_NO_INDEXES = (
    "SET LOCAL enable_indexscan = off; SET LOCAL enable_indexonlyscan = off; SET LOCAL enable_bitmapscan = off"
)
_READABLE = "WITH " + ", ".join(
    f"{table} AS (SELECT * FROM lookahead.{table} WHERE {unreadable.PLACE} <> ALL (%(unreadable)s))"
    for table in unreadable.TABLES
)
# A shelf may still have a sealed run's rows, which are no longer counted. The slices of its objects count as pieces.
_COUNTED = """
    SELECT run, sizes.xmin::text,
        greatest(rows - coalesce(present, 0), CASE WHEN object IS NOT NULL THEN 0 END),
        pieces - coalesce(kept, 0) + slices - coalesce(sliced, 0) + packs - coalesce(whole_packs, 0),
        id IS NOT NULL, hash IS NOT NULL
    FROM lookahead.sizes
    LEFT JOIN (SELECT run, count(*) AS present FROM records GROUP BY run) records USING (run)
    LEFT JOIN (SELECT run, count(*) AS kept FROM files GROUP BY run) files USING (run)
    LEFT JOIN runs ON id = run LEFT JOIN (SELECT hash FROM bundles) bundles ON hash = bundle
"""
_SLICES = """
    LEFT JOIN (
        SELECT substring(name FROM '.*/') AS prefix, count(*) AS sliced FROM lookahead.objects GROUP BY 1
    ) objects ON prefix = object
"""
_BEFORE_SEALING = "CROSS JOIN (SELECT NULL::text AS object, 0 AS slices, 0 AS sliced) objects"  # In an older archive.
_PACKS = """
    LEFT JOIN (
        SELECT run, count(*) AS whole_packs FROM lookahead.packs
        LEFT JOIN (SELECT name, count(*) AS sliced FROM lookahead.objects GROUP BY name) objects ON name = object
        WHERE slices <= coalesce(sliced, 0) GROUP BY run
    ) whole USING (run)
"""
_BEFORE_PACKS = "CROSS JOIN (SELECT 0 AS packs, 0 AS whole_packs) whole"
_DAMAGED = """
    rows > coalesce(present, 0) OR pieces > coalesce(kept, 0) OR slices > coalesce(sliced, 0)
    OR packs > coalesce(whole_packs, 0) OR hash IS NULL
"""
_BATCH = "\0"  # Before a batch's name.
_BATCHES = """
    SELECT name, loaded - coalesce(present, 0) FROM lookahead.batches
    LEFT JOIN (SELECT batch, count(*) AS present FROM lookahead.batch_rows GROUP BY batch) rows ON batch = name
"""


class _Count(NamedTuple):
    """How a run's rows compare with `sizes`."""

    changed_by: str = ""  # The last transaction that added or deleted one of them. Empty if the run is not there.
    lost_rows: int = 0
    lost_pieces: int = 0
    has_run: bool = True
    has_folder: bool = True

    @property
    def is_damaged(self) -> bool:
        return self.lost_rows > 0 or self.lost_pieces > 0 or not self.has_folder


class _Probe(NamedTuple):
    position: int
    counts: defaultdict[str, _Count]


def damaged_runs(store: psycopg.Connection[Any]) -> list[str]:
    return sorted(_count(store))


def repair(store: psycopg.Connection[Any], chains: Sequence[Chain]) -> tuple[list[str], list[str]]:
    """Name what was repaired, and what is still damaged. `chains` are this store's, newest first."""
    repaired, left = ([name.replace(_BATCH, "batch ") for name in names] for names in _repair(store, chains))
    return repaired, left


def _repair(store: psycopg.Connection[Any], chains: Sequence[Chain]) -> tuple[list[str], list[str]]:
    before = left = damaged_runs(store)
    if not (before and chains):
        return [], left
    # Rows that the archive's end still has are on the standbys too, and the store nodes mend that.
    end = _probe(chains[0], None, before)
    if not (runs := [run for run in before if end.counts[run].is_damaged]):
        return [], left
    store.execute("REINDEX SCHEMA CONCURRENTLY lookahead")
    for chain in chains:
        end = end if chain is chains[0] else _probe(chain, None, runs)
        start = _probe(chain, START, runs)
        lost_here = [run for run in runs if end.counts[run].is_damaged and not start.counts[run].is_damaged]
        for position, found in _last_whole(chain, start, end, lost_here):
            _copy_back(store, chain, START if position == start.position else position, found)
        if not (runs := [run for run in runs if start.counts[run].is_damaged]):
            break
    store.execute(f"SELECT pg_terminate_backend(pid, 5000) FROM {scrub.REPORTS}")
    left = damaged_runs(store)
    return [run for run in before if run not in left], left


def _last_whole(chain: Chain, early: _Probe, late: _Probe, runs: list[str]) -> Iterator[tuple[int, list[str]]]:
    """Yield positions, each with the runs that were whole there and were not written to again before their damage.

    Each of `runs` is whole at `early`, and damaged at `late`.
    """
    is_exact = late.position - early.position <= _SMALLEST_RECORD
    found = [
        run
        for run in runs
        if is_exact or (late.counts[run].has_run and early.counts[run].changed_by == late.counts[run].changed_by)
    ]
    if found:
        yield early.position, found
    if runs := [run for run in runs if run not in found]:
        position = (early.position + late.position) // 2
        try:
            middle = _probe(chain, position, runs)
        except PastTheEnd:
            middle = late._replace(position=position)
        yield from _last_whole(chain, early, middle, [run for run in runs if middle.counts[run].is_damaged])
        yield from _last_whole(chain, middle, late, [run for run in runs if not middle.counts[run].is_damaged])


def _probe(chain: Chain, until: int | None, runs: list[str]) -> _Probe:
    with replayed(chain, until) as scratch, scratch.connect() as past:
        [(reached, has_sizes)] = past.execute(
            "SELECT (pg_last_wal_replay_lsn() - '0/0')::bigint, to_regproc('lookahead.has_files') IS NOT NULL"
        )
        return _Probe(until or reached, defaultdict(_Count, _count(past, runs) if has_sizes else {}))


def _copy_back(store: psycopg.Connection[Any], chain: Chain, position: int, runs: list[str]) -> None:
    """A run keeps the copied rows only if they make its counts right. Otherwise it stays marked as damaged."""
    with replayed(chain, position) as scratch, scratch.connect() as past:
        while runs:
            with store.transaction():
                ids = [run for run in runs if not run.startswith(_BATCH)]
                store.execute("SELECT FROM lookahead.runs WHERE id = ANY (%s) ORDER BY id FOR NO KEY UPDATE", [ids])
                unreadable.drop(store, ids)
                copy_runs(past, store, ids)
                if batches := [run.removeprefix(_BATCH) for run in runs if run.startswith(_BATCH)]:
                    copy_batch_rows(past, store, batches)
                counts = _count(store, runs)
                right = [run for run, count in counts.items() if count[1:] == _Count()[1:]]
                if len(right) == len(runs):
                    return
                runs = right
                raise psycopg.Rollback


def _count(store: psycopg.Connection[Any], names: list[str] | None = None) -> dict[str, _Count]:
    """Count the rows of these runs and batches, or by default of all that are damaged."""
    condition = _DAMAGED if names is None else "run = ANY (%(ids)s)"
    values = {"ids": [name for name in names or () if not name.startswith(_BATCH)]}
    with store.transaction():
        store.execute(_NO_INDEXES)
        [(has_objects,)] = store.execute("SELECT to_regclass('lookahead.objects') IS NOT NULL")
        [(has_packs,)] = store.execute("SELECT to_regclass('lookahead.packs') IS NOT NULL")
        packs = _PACKS if has_packs else _BEFORE_PACKS
        values["unreadable"] = unreadable.find(store)
        query = f"{_READABLE} {_COUNTED} {_SLICES if has_objects else _BEFORE_SEALING} {packs} WHERE {condition}"
        counts = {run: _Count(*rest) for run, *rest in store.execute(query.encode(), values).fetchall()}
        [(has_batches,)] = store.execute("SELECT to_regclass('lookahead.batches') IS NOT NULL")
        for batch, lost in store.execute(_BATCHES) if has_batches else ():
            if lost > 0 if names is None else _BATCH + batch in names:
                counts[_BATCH + batch] = _Count(os.urandom(8).hex(), lost)  # Nothing tells when its rows last changed.
        return counts
