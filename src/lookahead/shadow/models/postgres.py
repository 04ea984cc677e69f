"""psycopg 3 in a pass, which can use none of the script's connections.

A cursor gives the rows that the script has yet to take from it. Under the mark `sql peek`, a query that lies ahead is
made on another connection, which the server holds to reading, and only the shadow sees its rows.
"""

from __future__ import annotations

import pickle
import sys
from collections.abc import Iterator
from contextlib import closing, nullcontext
from itertools import islice
from typing import Any

from lookahead.core.identity import digest
from lookahead.core.marks import ANYTHING
from lookahead.shadow import memory
from lookahead.shadow.guesses import peeks
from lookahead.shadow.heap import fresh
from lookahead.shadow.iteration import iterate, takeovers
from lookahead.shadow.models.registry import model, natively
from lookahead.shadow.state import MADE_UP, S
from lookahead.shadow.values import NEVER, Blocked, Unknown, identity
from lookahead.shadow.worlds import deps_of, is_known, settle

QUERY = b"query"
"""The start of a packed query, which tells it from the packed call of a function."""
_READ_ONLY = "-c default_transaction_read_only=on -c statement_timeout=2000 -c lock_timeout=100"
_HIDES_CODE = """select 1 from pg_lock_status() join pg_class on oid = relation
where pid = pg_backend_pid() and (relkind in ('v', 'f') or relrowsecurity)"""
"""A view, a foreign table or a policy may call any function, such as one that takes a lock."""
_MOST_ROWS = 1000
_MOST_AT_ONCE = 4  # Each takes one of the server's connections.
_UNANSWERED = "unanswered queries"


def run_query(packed: bytes) -> bytes:
    """Return a query's pickled rows, in a fork that has the network. Any error, or too many rows, gives None."""
    login, row_factory, sql, values = pickle.loads(packed.removeprefix(QUERY))
    login |= {"options": f"{login.get('options', '')} {_READ_ONLY}"}
    try:
        with closing(sys.modules["psycopg"].connect(**login)) as connection:
            connection.execute(f"explain {sql}", values, prepare=True)  # It runs nothing, but locks what it would read.
            if connection.execute(_HIDES_CODE).fetchone():
                return pickle.dumps(None)
            rows = connection.cursor(row_factory=row_factory).execute(sql, values).fetchmany(_MOST_ROWS + 1)
        return pickle.dumps(rows if len(rows) <= _MOST_ROWS else None)
    except Exception:
        return pickle.dumps(None)


def model_psycopg(psycopg: Any) -> None:
    if not hasattr(psycopg.Cursor, "_lookahead_cursors"):  # The runtime has no adapter for this version.
        return
    takeovers[psycopg.Cursor] = lambda cursor: iterate(_rows(cursor))
    model(psycopg.Cursor.execute)(_execute)
    model(psycopg.Connection.execute)(_execute_on_new_cursor)
    model(psycopg.Connection.transaction)(lambda *args, **kwargs: fresh(nullcontext(Unknown(NEVER))))
    model(psycopg.Cursor.executemany)(lambda cursor, *args, **kwargs: _execute(cursor, None))
    model(psycopg.Cursor.fetchone)(_fetch_one)
    model(psycopg.Cursor.fetchmany)(lambda cursor, size=0: _fetch(cursor, size or cursor.arraysize))
    model(psycopg.Cursor.fetchall)(_fetch)
    model(psycopg.Connection.commit, psycopg.Connection.rollback)(lambda link: None)


def _execute_on_new_cursor(connection: Any, *args: Any, **kwargs: Any) -> Any:
    cursor = natively(connection.cursor)
    return cursor if type(cursor) is Unknown else _execute(cursor, *args, **kwargs)


def _execute(cursor: Any, query: Any, params: Any = None, **options: Any) -> Any:
    S.unrepeatable, S.oldest_change, S.unseen_writes = S.unrepeatable + 1, -1, True
    if not (S.body or S.replaying):
        S.ledger.act(ANYTHING)
    if not (peeks.at_sql and type(query) is str and not S.body and cursor._lookahead_cursors.may_copy(cursor, query)):
        rows: Any = S.stop("a database's statements run in order", "" if peeks.at_sql else peeks.SQL_REMEDY)
    elif is_known(params):
        rows = _copy_of_rows(cursor, query, settle(params))
    else:
        S.wakes.add((rows := Unknown(deps_of(params))).deps)
    S.twins[hash(("rows", identity(cursor)))] = cursor, rows
    S.twins[identity(cursor)] = cursor, iterate(rows) if type(rows) is Unknown else rows  # For a loop over it.
    return rows if type(rows) is Unknown else cursor


def _copy_of_rows(cursor: Any, sql: str, values: Any) -> Iterator[Any] | Unknown:
    login = {one.keyword.decode(): one.val.decode() for one in cursor.connection.pgconn.info if one.val}
    packed = memory.dumps((login, cursor.row_factory, sql, values))
    if not packed or MADE_UP.encode() in packed:
        return Unknown(NEVER)
    asked = digest(memory.fingerprint(login, cursor.row_factory, sql, values).encode())
    unanswered = S.samples.get(_UNANSWERED, 0)
    try:
        parts = peeks.peek(asked, "sql", QUERY + packed, has_room=unanswered < _MOST_AT_ONCE)
    except Blocked as blocked:
        S.samples[_UNANSWERED] = unanswered + 1
        return Unknown(blocked.deps)
    rows = pickle.loads(parts[0].data) if parts else None
    return Unknown(NEVER) if rows is None else fresh(iter(rows))


def _rows(cursor: Any) -> Any:
    """Return this pass's iterator of a cursor's rows, or an Unknown."""
    S.unrepeatable, S.oldest_change = S.unrepeatable + 1, -1
    if (key := hash(("rows", identity(cursor)))) not in S.twins:
        left = cursor._lookahead_cursors.rows_left(cursor)
        S.twins[key] = cursor, Unknown(NEVER) if left is None else fresh(iter(left))
    return S.twins[key][1]


def _fetch(cursor: Any, size: int | None = None) -> Any:
    return rows if type(rows := _rows(cursor)) is Unknown else fresh(list(islice(rows, size)))


def _fetch_one(cursor: Any) -> Any:
    return rows if type(rows := _rows(cursor)) is Unknown else next(rows, None)
