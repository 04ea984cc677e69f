"""SQLite, on a copy in memory. A cell with no value yet holds a placeholder, which reads back as that unknown.

A change that cannot be stored in that way puts its table or its columns in doubt. The rest can still be queried.
"""

from __future__ import annotations

import contextlib
import functools
import gc
import os
import sys
import weakref
from collections.abc import Callable, Iterable
from typing import Any

from lookahead.process import open_files
from lookahead.shadow import heap, memory, undo
from lookahead.shadow.chance import sample
from lookahead.shadow.heap import fresh, has_gaps, spoil, view
from lookahead.shadow.iteration import drain
from lookahead.shadow.models import sql as text
from lookahead.shadow.models.registry import model, natively
from lookahead.shadow.state import MADE_UP, S, cpu_time
from lookahead.shadow.values import ABSTRACT, ALL, ATOMS, Rest, Split, Unknown, choice, identity
from lookahead.shadow.worlds import deps_of, is_known, openers, settle

STILL_MISSING = 0.9
"""The odds that a row which is looked up by its key is not among those that could not be written."""
_LARGEST = 32 << 20
_MOST_ROWS_LEFT = 500
_MOST_CELLS = 20_000  # Of a query whose rows are kept for later passes.
_MAGIC = b"SQLite format 3"
_kept: dict[str, bytearray] = {}  # By path.
_files: dict[int, tuple[Any, Any]] = {}  # Each connection, and the path of its file if it has one.


class Database:
    """What a pass has done to one database, through any of its connections."""

    def __init__(self) -> None:
        self.writer: Any = None  # The connection that has its latest content.
        self.is_changed = False  # Since the last commit.
        self.cells: dict[bytes, Any] = {}  # By placeholder.
        self.holes: dict[tuple[str, str], int] = {}  # By table and column: what its placeholders wait on.
        self.doubts: dict[tuple[str, str], Rest] = {}  # The same, or with "" for the rows: where it may be wrong.

    def placeholder(self, value: Any) -> str:
        name = f"{MADE_UP}{len(self.cells)}"
        self.cells[name.encode()] = value
        return name

    def read(self, data: bytes) -> Any:
        return view(self.cells[data]) if data in self.cells else data.decode()

    def doubt(self, sql: str, worlds: int, deps: int) -> None:
        for part in text.changed(sql) if worlds else ():
            old = self.doubts.get(part, Rest(0, 0))
            self.doubts[part] = Rest(old.deps | deps, old.mask | worlds)

    def unsettled(self, sql: str) -> tuple[int, int]:
        """The current worlds in which the statement may do something else than it does here, and what they wait on."""
        worlds = deps = 0
        for part, doubt in self.doubts.items():
            if doubt.mask & S.guard and text.reads(sql, *part):
                worlds, deps = worlds | doubt.mask, deps | doubt.deps
        for part, waits in self.holes.items():
            if text.looks_inside(sql, *part):
                worlds, deps = ALL, deps | waits
        return worlds & S.guard, deps


def _open_questions(connection: Any) -> list[Any]:
    """For a library that is handed the connection, and runs statements unseen."""
    database = S.databases.get(_files.get(identity(connection), (None, None))[1])
    return [Rest(one.deps) for one in (*database.doubts.values(), *database.cells.values())] if database else []


def _database(connection: Any) -> Database:
    S.unrepeatable += 1
    if identity(connection) not in _files:
        _files[identity(connection)] = connection, move_to_memory(connection) or identity(connection)
    database: Database = S.databases.setdefault(_files[identity(connection)][1], Database())
    if database.writer not in (None, connection):
        undo.before_change(connection)
        with contextlib.suppress(connection.Error):
            _load(connection, database.writer.serialize())
        database.writer = connection
    if database.cells and connection.text_factory is str:
        connection.text_factory = database.read
    return database


def move_to_memory(connection: Any) -> str:
    """The sandbox lets SQLite neither lock nor write its file, so go on with a copy. Returns the file's path."""
    path = ""
    with contextlib.suppress(OSError, connection.Error):
        path = _bare_cursor(connection).execute("pragma database_list").fetchone()[-1]
        load_file(connection, path)
    return path


def _sort_in_memory(connection: Any) -> None:
    """Have large sorts and temporary tables do without a file. To change that would drop any such table."""
    with contextlib.suppress(connection.Error):
        cursor = _bare_cursor(connection)
        is_in_use = any(name in ("temp", b"temp") for _, name, _ in cursor.execute("pragma database_list").fetchall())
        if not (is_in_use and cursor.execute("select 1 from sqlite_temp_master").fetchall()):
            cursor.execute("pragma temp_store = memory")


def load_file(connection: Any, path: str) -> None:
    _sort_in_memory(connection)
    if path and os.path.getsize(path) <= _LARGEST:
        _load(connection, connection.serialize() if connection.in_transaction else _kept.get(path) or _content(path))


def _bare_cursor(connection: Any) -> Any:
    cursor = connection.cursor()
    cursor.row_factory = None
    return cursor


def keep_open_files(descriptors: Iterable[int]) -> None:
    """In the snapshot. The script goes on committing, and each later pass must start from the rows of this moment."""
    for fd in descriptors:
        open_files.hide_reads_by(fd)  # Or a server would seem to have read it.
        with contextlib.suppress(OSError):
            if os.pread(fd, len(_MAGIC), 0) == _MAGIC and os.fstat(fd).st_size <= _LARGEST:
                path = os.readlink(f"/proc/self/fd/{fd}")
                _kept[path] = _content(path)


def _content(path: str) -> bytearray:
    """With the pages that its write-ahead log has committed."""
    with open(path, "rb") as file:
        open_files.hide_reads_by(file.fileno())
        data, log = bytearray(file.read()), b""
    with contextlib.suppress(FileNotFoundError), open(f"{path}-wal", "rb") as file:
        log = file.read()
    size, pages = int.from_bytes(log[8:12]), {}
    for at in range(32, len(log) - 23 - size, 24 + size):
        if log[at + 8 : at + 16] != log[16:24]:  # Left from before the last checkpoint.
            break
        pages[int.from_bytes(log[at : at + 4]) - 1] = log[at + 24 : at + 24 + size]
        if total := int.from_bytes(log[at + 4 : at + 8]):
            data = data.ljust(total * size, b"\0")
            for number, page in pages.items():
                data[number * size : (number + 1) * size] = page
            pages = {}
    return data


def _load(connection: Any, content: bytes | bytearray) -> None:
    """A query in progress would crash SQLite, so its cursor is given a list of the rows that it has left."""
    queries = [(cursor, *left) for cursor in _cursors(connection) if (left := _rows_left(cursor))]
    with contextlib.suppress(connection.Error):
        connection.rollback()
    if content:
        connection.deserialize(content[:18] + b"\1\1" + content[20:])  # No write-ahead log.
    for cursor, sql, values in queries:
        cursor.execute(sql, values)


def _cursors(connection: Any) -> list[Any]:
    if sys.version_info >= (3, 15):  # A connection no longer lists them.
        gc.unfreeze()
        holders = gc.get_referrers(connection)
        gc.freeze()
        return [holder for holder in holders if issubclass(type(holder), sys.modules["_sqlite3"].Cursor)]
    lists = [held for held in gc.get_referents(connection) if type(held) is list]
    return [cursor for held in lists for one in held if type(one) is weakref.ref and (cursor := one())]


def _rows_left(cursor: Any) -> tuple[str, list[Any]] | None:
    """Ends its query. Returns one that needs no table, with its values."""
    factory, cursor.row_factory, rows = cursor.row_factory, None, []
    with contextlib.suppress(cursor.connection.Error):
        rows = cursor.fetchmany(_MOST_ROWS_LEFT)
    cursor.row_factory = factory
    if not rows:
        return None
    query = text.listing([column[0] for column in cursor.description], len(rows))
    cursor.execute("select 1 where 0")
    return query, [value for row in rows for value in row]


def _execute(name: str, receiver: Any, sql: Any, values: Any = ()) -> Any:
    connection = getattr(receiver, "connection", receiver)
    database = _database(connection)
    values = drain(values) if name == "executemany" else values
    deps = deps_of((sql, values))
    if receiver is not connection:
        undo.before_change(receiver)
        S.spoilt.pop(identity(receiver), None)
    if type(sql) is not str:  # What a model writes is nearly always a query.
        return _unknown(receiver, deps)

    def run(values: Any) -> Any:
        return natively(lambda: getattr(receiver, name)(sql, *[values] * (name != "executescript")))

    unsettled, waits = database.unsettled(sql)
    if text.is_query(sql):
        if unsettled and text.is_lookup(sql):
            unsettled &= ~sample(STILL_MISSING, "row")
        if not is_known(values) or not S.guard & ~unsettled:
            return _unknown(receiver, deps | waits)
        is_unchanged = name == "execute" and database.writer is None
        cursor = _query_once(receiver, sql, values, run) if is_unchanged else run(values)
        if receiver is connection:
            fresh(cursor)
        if unsettled:
            spoil(cursor, waits, done=False)
            S.spoilt[identity(cursor)].valid = ALL & ~unsettled
        return view(cursor)
    undo.before_change(connection)
    database.writer, database.is_changed = connection, True
    guard, waits = S.guard, waits | S.doubt * (S.guard != ALL)
    right, values = _likeliest(values, guard & ~unsettled)
    if right and S.murky is None:
        database.doubt(sql, ALL & ~right, waits | deps * (right != guard))
        if is_known(values):
            return run(values)
        with contextlib.suppress(connection.Error, LookupError):
            rows = [_stored(database, connection, sql, row) for row in (values if name == "executemany" else [values])]
            return run(rows if name == "executemany" else rows[0])
    database.doubt(sql, guard if S.murky is None else S.murky.mask, deps | waits)
    return _unknown(receiver, deps | waits)


def _query_once(receiver: Any, sql: str, values: Any, run: Callable[[Any], Any]) -> Any:
    """Run a query on a database that is as the snapshot has it. Later passes are given a slow one's rows."""
    connection = getattr(receiver, "connection", receiver)
    name = f"rows {os.getppid()} {identity(connection)} {memory.fingerprint(sql, settle(values))}"
    is_kept, listing = memory.recall(name)
    if is_kept:
        return receiver.execute(*listing)
    began, callbacks, cursor = cpu_time(), S.callbacks, run(values)
    if type(cursor) in ABSTRACT or cpu_time() - began < memory.SLOW or name in S.facts.values:
        return cursor
    factory, cursor.row_factory = cursor.row_factory, None
    names = [column[0] for column in cursor.description]
    rows = natively(cursor.fetchmany, most := _MOST_CELLS // len(names))
    cursor.row_factory = factory
    cells = [cell for row in rows for cell in row] if type(rows) is list and len(rows) < most else [rows]
    if callbacks != S.callbacks or not ATOMS.issuperset(map(type, cells)):
        S.facts.values[name] = S.learnt.values[name] = None
        return run(values)
    memory.remember(name, listing := (text.listing(names, len(rows)), cells))
    return cursor.execute(*listing)


def _likeliest(row: Any, worlds: int) -> tuple[int, Any]:
    """The copy follows most worlds. Returns those, if they agree, and the row as they see it."""
    values = list(row) if type(row) in (tuple, list) else []
    for place, value in enumerate(values):
        if type(value) is Split:
            mask, values[place] = max(value.cases, key=lambda case: (case[0] & worlds).bit_count())
            worlds &= mask
    return (worlds, values or row) if 2 * worlds.bit_count() > S.guard.bit_count() else (0, row)


def _stored(database: Database, connection: Any, sql: str, row: Any) -> Any:
    """The row with placeholders. Raises LookupError unless each goes straight into a cell."""
    if not issubclass(type(row), dict | list | tuple) or has_gaps(row):
        raise LookupError
    table = next((table for table, _ in text.changed(sql)), "")
    names = [column[1] for column in _bare_cursor(connection).execute(f'pragma table_info("{table}")')]
    columns, values = text.destinations(sql, names), dict(row) if type(row) is dict else dict(enumerate(row))
    for key, value in values.items():
        if not is_known(value) and (type(key) is not str or text.has_parameter(sql, key)):
            part, deps = (table, columns[key]), deps_of(value)
            database.holes[part] = database.holes.get(part, 0) | deps
            values[key] = database.placeholder(value if type(value) is Unknown else Unknown(deps))
    return values if type(row) is dict else list(values.values())


def _unknown(receiver: Any, deps: int) -> Unknown:
    if hasattr(receiver, "connection"):
        spoil(receiver, deps, done=False)
    return Unknown(deps)


def _fetch(name: str, cursor: Any) -> Any:
    """The rows of a lookup that is probably right are there in most worlds."""
    doubt = view(cursor)
    if type(doubt) is not Unknown:
        return natively(getattr(cursor, name))
    cases = [(ALL & ~(doubt.valid or 0), Unknown(doubt.deps))]
    return view(choice([*cases, (doubt.valid, getattr(cursor, name)())] if doubt.valid else cases, doubt.deps))


def _manage(name: str, connection: Any, *args: Any, **kwargs: Any) -> Any:
    """For the methods that look at no row."""
    database = _database(connection)
    undo.before_change(connection)
    if name in ("commit", "__exit__") and database.is_changed and type(_files[identity(connection)][1]) is str:
        S.has_committed, database.is_changed = True, False
    return natively(lambda: getattr(connection, name)(*args, **kwargs))


def _connect(connect: Any, path: Any, *args: Any, **kwargs: Any) -> Any:
    """The sandbox would refuse to make the file."""
    if not is_known(path) or kwargs.get("uri") or str(path) in ("", ":memory:") or os.path.exists(path):
        return natively(connect, path, *args, **kwargs)
    connection = natively(connect, ":memory:", *args, **kwargs)
    _files[identity(connection)] = connection, os.path.abspath(path)
    return connection


def model_sqlite(sqlite3: Any) -> None:
    connections, cursors = (
        [kind, *(runtimes for runtimes in kind.__subclasses__() if runtimes.__module__ == "sqlite3")]
        for kind in (sqlite3.Connection, sqlite3.Cursor)
    )
    model(sqlite3.connect)(functools.partial(_connect, sqlite3.connect))
    for kind in connections + cursors:
        for name in ("execute", "executemany", "executescript"):
            model((kind, name))(functools.partial(_execute, name))
            heap.despite_spoiling.add((kind, name))
    for kind in cursors:
        for name in ("fetchone", "fetchall"):
            model((kind, name))(functools.partial(_fetch, name))
            heap.despite_spoiling.add((kind, name))
    for kind in connections:
        for name in ("commit", "rollback", "cursor", "__enter__", "__exit__"):
            model((kind, name))(functools.partial(_manage, name))
        model((kind, "close"))(functools.partial(_manage, "rollback"))  # The next connection needs its content.
        openers[kind] = _open_questions
