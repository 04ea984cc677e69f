"""Copies the rows of some runs from one store to another, where both have the same tables."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import psycopg
from psycopg import sql

from lookahead.store import shelves

_PARTS = "SELECT part FROM lookahead.bundle_parts JOIN lookahead.runs USING (bundle) WHERE id = ANY (%1$s)"
# Each table with rows of a run, and its condition for those: tables that refer to `runs`, and those that it refers to.
_TABLES = f"""
    SELECT child.relname::text, format('%I = ANY (%%1$s)', own.attname)
    FROM pg_constraint JOIN pg_class child ON child.oid = conrelid
    JOIN pg_attribute own ON (own.attrelid, own.attnum) = (conrelid, conkey[1])
    WHERE contype = 'f' AND confrelid = 'lookahead.runs'::regclass
    UNION ALL
    SELECT parent.relname::text,
        format('%I IN (SELECT %I FROM lookahead.runs WHERE id = ANY (%%1$s))', theirs.attname, own.attname)
    FROM pg_constraint JOIN pg_class parent ON parent.oid = confrelid
    JOIN pg_attribute own ON (own.attrelid, own.attnum) = (conrelid, conkey[1])
    JOIN pg_attribute theirs ON (theirs.attrelid, theirs.attnum) = (confrelid, confkey[1])
    WHERE contype = 'f' AND conrelid = 'lookahead.runs'::regclass
    UNION ALL SELECT 'volumes', 'id IN (SELECT volume FROM lookahead.stashes WHERE run = ANY (%1$s))'
    WHERE to_regclass('lookahead.stashes') IS NOT NULL
    UNION ALL VALUES ('runs', 'id = ANY (%1$s)'), ('records', 'run = ANY (%1$s)'), ('sizes', 'run = ANY (%1$s)')
    UNION ALL SELECT 'objects', $$name = ANY (ARRAY(
        SELECT name FROM lookahead.runs, lookahead.objects
        WHERE id = ANY (%1$s) AND name >= object AND name < object || '~'
    ))$$ WHERE to_regclass('lookahead.objects') IS NOT NULL
    UNION ALL SELECT * FROM (VALUES
        ('bundle_parts', 'bundle IN (SELECT bundle FROM lookahead.runs WHERE id = ANY (%1$s))'),
        ('bundles', 'hash IN ({_PARTS})'),
        ('volumes', 'id IN (SELECT volume FROM lookahead.bundles WHERE hash IN ({_PARTS}))')
    ) of_parts WHERE to_regclass('lookahead.bundle_parts') IS NOT NULL
    UNION ALL SELECT 'objects', 'name = ANY (ARRAY(SELECT object FROM lookahead.packs WHERE run = ANY (%1$s)))'
    WHERE to_regclass('lookahead.packs') IS NOT NULL
    UNION ALL SELECT 'volumes', $$id IN (
        SELECT bundles.volume FROM lookahead.runs JOIN lookahead.bundles ON hash = bundle WHERE id = ANY (%1$s)
    )$$ WHERE to_regclass('lookahead.volumes') IS NOT NULL
"""
_ON_SHELF = "coalesce((SELECT shelf FROM lookahead.runs WHERE id = run), 0) = {}"
_FOLLOW_RUNS = """
    UPDATE lookahead.batch_rows SET state = coalesce((
        SELECT CASE WHEN state IN ('finished', 'failed') THEN 'ended' ELSE state END FROM lookahead.runs WHERE id = run
    ), 'deleted') WHERE batch = ANY (%s) AND run IS NOT NULL AND state IN ('queued', 'running', 'parked', 'cancelled')
"""
_COLUMNS = """
    SELECT array_agg(attname::text ORDER BY attnum) FROM pg_attribute
    WHERE attrelid = format('lookahead.%%I', %s::text)::regclass AND attnum > 0 AND NOT attisdropped
"""


def copy_runs(source: psycopg.Connection[Any], target: psycopg.Connection[Any], runs: Sequence[str]) -> None:
    """Add the rows that the target lacks, and change none that it has. Call it inside a transaction of the target.

    No trigger fires, so the counts in `sizes` stay as they are.
    """
    _copy(source, target, source.execute(_TABLES).fetchall(), runs)


def copy_batch_rows(source: psycopg.Connection[Any], target: psycopg.Connection[Any], batches: Sequence[str]) -> None:
    """Do the same for the rows of batches. A row could not follow its run while it was lost, and catches up."""
    _copy(source, target, [("batch_rows", "batch = ANY (%1$s)")], batches)
    target.execute(_FOLLOW_RUNS, [list(batches)])


def _copy(
    source: psycopg.Connection[Any], target: psycopg.Connection[Any], tables: list[tuple[str, str]], keys: Sequence[str]
) -> None:
    target.execute("SET LOCAL session_replication_role = replica")
    ids = sql.SQL("{}::text[]").format(list(keys)).as_string(source)
    for name, condition in tables:
        [(names,)] = source.execute(_COLUMNS, [name])
        table, columns = sql.Identifier("lookahead", name), sql.SQL(", ").join(map(sql.Identifier, names))
        chosen = sql.SQL("SELECT {} FROM {}").format(columns, table)
        target.execute(sql.SQL("CREATE TEMPORARY TABLE copied AS {} WITH NO DATA").format(chosen))
        reading = f"COPY ({chosen.as_string(source)} WHERE {condition.replace('%1$s', ids)}) TO STDOUT"
        with source.cursor().copy(reading.encode()) as rows, target.cursor().copy("COPY copied FROM STDIN") as copied:
            for data in rows:
                copied.write(data)
        homes = {name: "true"}
        if name == "records":
            homes = {shelf: _ON_SHELF.format(number) for number, shelf in enumerate(shelves.TABLES)}
        for home, belongs in homes.items():
            adding = sql.SQL("INSERT INTO {} ({}) SELECT * FROM copied WHERE {} ON CONFLICT DO NOTHING")
            target.execute(adding.format(sql.Identifier("lookahead", home), columns, sql.SQL(belongs)))
        target.execute("DROP TABLE copied")
