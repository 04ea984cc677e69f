"""SQLite. A change with unknown values spoils the whole connection."""

from __future__ import annotations

import contextlib
import functools
import os
import re
from typing import Any

from lookahead.shadow import heap, undo
from lookahead.shadow.chance import sample
from lookahead.shadow.heap import fresh, spoil, view
from lookahead.shadow.iteration import drain
from lookahead.shadow.models.registry import model, natively
from lookahead.shadow.values import ALL, Unknown, choice, identity
from lookahead.shadow.worlds import deps_of, is_known

STILL_MISSING = 0.9
"""The odds that a row which is looked up by its key is not among those that could not be written."""
_LARGEST = 32 << 20
_moved: dict[int, Any] = {}
_READ = r"(?is)\s*(select|with)\b"
_LOOKUP = r"(?is)\s*select\b(?!.*\bgroup by\b).*\bwhere\b.*=\s*[?:]"


def _move_to_memory(connection: Any) -> None:
    """The sandbox lets SQLite neither lock nor write its file, so go on with a copy."""
    if identity(connection) in _moved:
        return
    _moved[identity(connection)] = connection
    with contextlib.suppress(OSError, connection.Error):
        path = tuple(connection.execute("pragma database_list").fetchone())[-1]
        has_log = os.path.exists(f"{path}-wal") and os.path.getsize(f"{path}-wal")
        if type(path) is str and path and not has_log and os.path.getsize(path) <= _LARGEST:
            data = bytearray(_content(connection, path))
            data[18:20] = b"\1\1"  # No write-ahead log.
            connection.deserialize(data)


def _content(connection: Any, path: str) -> bytes:
    """With the changes of an open transaction, which is then given up."""
    if not connection.in_transaction:
        with open(path, "rb") as file:
            return file.read()
    data: bytes = connection.serialize()
    with contextlib.suppress(connection.Error):
        connection.rollback()
    return data


def _execute(name: str, receiver: Any, sql: Any, *values: Any) -> Any:
    connection, method = getattr(receiver, "connection", receiver), getattr(receiver, name)
    _move_to_memory(connection)
    values = tuple(map(drain, values)) if name == "executemany" else values
    known, deps = is_known((connection, sql, values)), deps_of((connection, sql, values))
    if type(sql) is not str or not re.match(_READ, sql):
        spoil(connection, deps, done=known)
        if known:
            undo.before_change(connection)
    elif not known and re.match(_LOOKUP, sql) and is_known(values) and receiver is connection:
        worlds = sample(STILL_MISSING, "row")
        return view(choice([(worlds, fresh(method(sql, *values))), (ALL & ~worlds, Unknown(deps))], deps))
    if known:
        if receiver is not connection:
            undo.before_change(receiver)
        return natively(lambda: method(sql, *values))
    if receiver is not connection:
        spoil(receiver, deps, done=False)
    return Unknown(deps)


def _end(name: str, connection: Any, *args: Any) -> Any:
    _move_to_memory(connection)
    return natively(getattr(connection, name), *args)


def model_sqlite(sqlite3: Any) -> None:
    connections, cursors = (
        [kind, *(runtimes for runtimes in kind.__subclasses__() if runtimes.__module__ == "sqlite3")]
        for kind in (sqlite3.Connection, sqlite3.Cursor)
    )
    for kind in connections + cursors:
        for name in ("execute", "executemany", "executescript"):
            model((kind, name))(functools.partial(_execute, name))
    for kind in connections:
        for name in ("commit", "rollback", "__exit__"):
            model((kind, name))(functools.partial(_end, name))
        heap.despite_spoiling.add((kind, "execute"))
