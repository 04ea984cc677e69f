"""Restores a database that the script is using, as when a tool saves a row inside `for row in db.execute(...)`.

Such a connection holds a lock and old pages, so the rows have to change through it.
"""

from __future__ import annotations

import gc
import os
import sqlite3
from contextlib import closing, suppress

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

TABLES = """select name, replace(name, '"', '""') from main.sqlite_master where type = 'table'"""


def in_use(path: str) -> list[sqlite3.Connection]:
    """This thread's connections to a file that are part way through a query or a transaction."""
    found = []
    for connection in _all(sqlite3.Connection):
        with suppress(sqlite3.ProgrammingError), closing(sqlite3.Cursor(connection)) as cursor:  # Closed, or not ours.
            file = cursor.execute("pragma database_list").fetchall()[0][2]
            if file and os.path.realpath(os.fsdecode(file)) == os.path.realpath(path) and _is_busy(cursor):
                found.append(connection)
    return found


def interrupt(user: sqlite3.Connection) -> None:
    """Make it give up its lock."""
    for cursor in _all(sqlite3.Cursor):
        if cursor.connection is user:
            cursor.close()
    user.rollback()


def copy_rows(wanted: sqlite3.Connection, present: sqlite3.Connection, user: sqlite3.Connection) -> bool:
    """Change what `present` reads into `wanted`, by statements of `user`. Returns whether the two are then equal."""
    try:
        if user.in_transaction:  # The file could not have changed unless the tool had ended this.
            user.commit()
        with closing(sqlite3.Cursor(user)) as cursor:
            for _ in range(2):  # The second round takes back what triggers did in the first.
                statements = _differences(wanted, present)
                if not statements:
                    return statements is not None
                cursor.execute("begin")
                for statement in statements:
                    cursor.execute(*statement)
                cursor.execute("commit")
        return _differences(wanted, present) == []
    except sqlite3.Error:
        user.rollback()
        return False


def _all(kind: type) -> list[Any]:
    return [thing for thing in gc.get_objects() if issubclass(type(thing), kind)]


def _is_busy(cursor: sqlite3.Cursor) -> bool:
    try:
        cursor.execute("pragma main.wal_checkpoint").fetchall()  # Refused inside a query, whatever the journal's mode.
    except sqlite3.OperationalError as error:
        return error.sqlite_errorcode == sqlite3.SQLITE_LOCKED
    return cursor.connection.in_transaction


def _differences(wanted: sqlite3.Connection, present: sqlite3.Connection) -> list[tuple[str, Any]] | None:
    """Statements with their values. None if more than rows differs."""
    for question in "select sql from sqlite_master order by 1", "pragma user_version":
        if wanted.execute(question).fetchall() != present.execute(question).fetchall():
            return None
    statements: list[tuple[str, Any]] = []
    for _, quoted in wanted.execute(TABLES).fetchall():
        table = f'main."{quoted}"'
        try:
            query = wanted.execute(f"select _rowid_, * from {table}")
        except sqlite3.OperationalError:  # It has no row ids.
            if set(wanted.execute(f"select * from {table}")) != set(present.execute(f"select * from {table}")):
                return None
            continue
        columns = ", ".join('"' + column[0].replace('"', '""') + '"' for column in query.description[1:])
        marks = ", ".join("?" * (len(query.description) - 1))
        new = {row[0]: row[1:] for row in query}
        old = {row[0]: row[1:] for row in present.execute(f"select _rowid_, * from {table}")}
        statements += [(f"delete from {table} where _rowid_ = ?", (key,)) for key in old.keys() - new.keys()]
        for key, row in new.items():
            if key not in old:
                statements.append((f"replace into {table} ({columns}, _rowid_) values ({marks}, ?)", (*row, key)))
            elif row != old[key]:
                statements.append((f"update {table} set ({columns}) = ({marks}) where _rowid_ = ?", (*row, key)))
    return statements
