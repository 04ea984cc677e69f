"""Finds the rows whose large values are lost. PostgreSQL keeps those on other pages, so such a row still counts."""

from __future__ import annotations

from typing import Any

import psycopg

TABLES = "records", "files", "runs", "bundles"
PLACE = "tableoid || ctid::text"
"""Names a row."""

_ERRORS = "data_corrupted OR index_corrupted OR internal_error"
_FIND = f"""
DO $$ DECLARE
    one record;
    places text := '';
BEGIN
    BEGIN
        PERFORM max(pg_column_size(t)) FROM lookahead.{{table}} t;
    EXCEPTION WHEN {_ERRORS} THEN
        FOR one IN SELECT tableoid, ctid, {PLACE} AS place FROM lookahead.{{table}} LOOP
            BEGIN
                PERFORM pg_column_size(t) FROM lookahead.{{table}} t WHERE ctid = one.ctid AND tableoid = one.tableoid;
            EXCEPTION WHEN {_ERRORS} THEN
                places := places || ' ' || one.place;
            END;
        END LOOP;
    END;
    PERFORM set_config('lookahead.unreadable', places, true);
END $$
"""


def find(store: psycopg.Connection[Any]) -> list[str]:
    """Return their places. Call it inside a transaction, which may be read-only."""
    places = []
    for table in TABLES:
        store.execute(_FIND.format(table=table).encode())
        [(found,)] = store.execute("SELECT current_setting('lookahead.unreadable')")
        places += found.split()
    return places


def drop(store: psycopg.Connection[Any], runs: list[str]) -> None:
    """Make way for whole copies of these runs' rows, inside a transaction. No trigger fires."""
    values = {"places": find(store), "runs": runs}
    store.execute("SET LOCAL session_replication_role = replica")
    conditions = {
        "bundles": "hash IN (SELECT bundle FROM lookahead.runs WHERE id = ANY (%(runs)s))",
        "records": "run = ANY (%(runs)s)",
        "files": "run = ANY (%(runs)s)",
        "runs": "id = ANY (%(runs)s)",
    }
    for table, is_theirs in conditions.items():
        store.execute(
            f"DELETE FROM lookahead.{table} WHERE {is_theirs} AND {PLACE} = ANY (%(places)s)".encode(), values
        )
