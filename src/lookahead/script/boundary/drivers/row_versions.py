"""Has PostgreSQL show whether others have changed some tables since a moment that the run has marked.

Each version of a row names the transaction that wrote it, so a mark is a snapshot: the transactions that had ended.
A deleted row leaves no version to see. For those, a mark has the server's own count of each table's deletions.
A session may add its own to that count only some seconds later, so a check first waits for that.
"""

from __future__ import annotations

from collections.abc import Callable, Collection
from typing import Any, NamedTuple

from lookahead.process.threads import pause

Rows = Callable[[str], list[Any]]

_SNAPSHOT = "select pg_catalog.txid_current_snapshot()::text, extract(epoch from now())::text"
# The tables with these names, in the search path or a schema that is named, and their partitions and children.
_TABLES = """
    with recursive reached (id, word) as (
        select c.oid, word from pg_catalog.pg_class c join pg_catalog.pg_namespace n on n.oid = relnamespace,
            lateral (select {relname} as word) words
        where relkind in ('r', 'p', 'f', 'm') and word = any({names})
            and (pg_catalog.pg_table_is_visible(c.oid) or {nspname} = any({names}) or 'search_path' = any({names}))
        union select inhrelid, word from pg_catalog.pg_inherits join reached on inhparent = id)
    select word, id::regclass::text, relkind::text, id || ' ' || relfilenode || ' ' || case
        when pg_catalog.current_setting('track_counts')::bool and not pg_catalog.pg_is_in_recovery()
        then pg_catalog.pg_stat_get_tuples_deleted(id)::text else pg_catalog.clock_timestamp()::text end
    from reached join pg_catalog.pg_class c on c.oid = id
"""
# The other sessions that may have worked since the mark: the seconds for which each has been idle, and any transaction
# that it has begun since. Of another user's session, only the transaction shows.
_WORKERS = """
    select coalesce(extract(epoch from pg_catalog.clock_timestamp() - state_change), 0)::text, coalesce(virtualxid, '')
    from pg_catalog.pg_stat_activity a
        left join pg_catalog.pg_locks l on l.pid = a.pid and virtualxid = virtualtransaction
    where datname = pg_catalog.current_database() and usename is not null and a.pid <> all('{{{own}}}'::int[])
        and coalesce(extract(epoch from coalesce(xact_start, state_change)) > {since}, true)
"""
_REPORTS_IN = 11.0  # Seconds, once a session is idle.
own_sessions: set[int] = set()
"""The ids of this attempt's."""
_AS_WORD = "pg_catalog.regexp_replace(lower({}::text), '[^[:alnum:]_]', '_', 'g')"
_XIDS = 2**32


class Mark(NamedTuple):
    snapshot: str
    deletions: Collection[str]  # A text for each table, which changes with any deletion from it.
    time: float = 0.0  # The server's.


def mark(rows: Rows, names: Collection[str]) -> Mark | None:
    """Call inside the script's transaction. Returns None if the server cannot tell, as one that only speaks its SQL."""
    rows("savepoint lookahead_mark")
    try:
        [(snapshot, time)] = rows(_SNAPSHOT)
        return Mark(snapshot, [state for *_, state in _tables(rows, names)] if names else [], float(time))
    except Exception:
        rows("rollback to lookahead_mark")
        return None
    finally:
        rows("release lookahead_mark")


def await_counts(rows: Rows, since: Mark) -> bool:
    """Returns False if a session may still keep its counts to itself, as it does until its transaction ends."""
    query = _WORKERS.format(since=since.time, own=",".join(map(str, own_sessions.copy())))
    workers = rows(query)
    pause(max([0.0, *(_REPORTS_IN - (0 if transaction else float(idle)) for idle, transaction in workers)]))
    return {transaction for _, transaction in workers if transaction}.isdisjoint(one for _, one in rows(query))


def are_unchanged(rows: Rows, since: Mark, tables: Collection[str], names: Collection[str]) -> bool:
    """Call `await_counts` first. `names` are all that the statement reaches, which include those of any schemas."""
    found = [row for row in _tables(rows, names) if row[0] in tables]
    return all(state in since.deletions for *_, state in found) and not NewRows(rows, since, tables, names).count


class NewRows:
    """The rows that others have written to some tables between a mark and now. Raises if they cannot be counted."""

    def __init__(self, rows: Rows, since: Mark, tables: Collection[str], names: Collection[str]) -> None:
        self._rows, self._queries = rows, []
        is_new = f"{_is_after(since.snapshot)} and not {_is_after(rows(_SNAPSHOT)[0][0])}"
        for word, table, kind, _ in _tables(rows, names):
            if word in tables and kind == "f":
                raise LookupError(f"{table} is on another server")
            if word in tables:
                self._queries.append(f"select count(*) from only {table} where {is_new}")
        self.count = self.count_again()

    def count_again(self) -> int:
        """There are fewer once this session has changed or deleted any."""
        return sum(int(self._rows(query)[0][0]) for query in self._queries)


def _tables(rows: Rows, names: Collection[str]) -> list[Any]:
    words = {name: _AS_WORD.format(name) for name in ("relname", "nspname")}
    return rows(_TABLES.format(names=f"pg_catalog.string_to_array('{' '.join(names)}', ' ')", **words))


def _is_after(snapshot: str) -> str:
    """A condition on a row. Ids of transactions wrap round, so they are compared by their ages."""
    _, first_unseen, running = snapshot.split(":")
    listed = ",".join(str(int(one) % _XIDS) for one in running.split(",") if one)
    age = f"pg_catalog.age('{int(first_unseen) % _XIDS}'::xid)"
    return f"(pg_catalog.age(xmin) <= {age} or xmin = any('{{{listed}}}'::xid[]))"
