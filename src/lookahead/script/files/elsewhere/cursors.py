"""Connections and cursors that tell `Statements` what they do. SQLite raises no audit event for a statement."""

from __future__ import annotations

import re
import sqlite3
from contextlib import closing, contextmanager, nullcontext, suppress
from functools import cache, lru_cache, wraps
from itertools import chain, islice
from sqlite3 import Connection as _PlainConnection
from sqlite3 import Cursor as _PlainCursor

from lookahead.core.marks import without_runtime_frames
from lookahead.script.files.elsewhere.statements import Change, Reading, Statements

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Any

    from lookahead.script.files.elsewhere.outside import Outside

_VERB = re.compile(r"(?s)(?:\s|--[^\n]*|/\*.*?\*/)*(\w*)")
_ROW_VERBS = "insert", "update", "delete", "replace"
_SCHEMA_VERBS = "create", "drop", "alter"
_TRANSACTION_VERBS = "begin", "commit", "end", "rollback", "savepoint", "release"
_SKIPPED = 'temp."last row"'
_methods: list[str] = []


def _override(method: Any) -> Any:
    """It passes for the built-in, and is the built-in once the runtime has stopped recording."""
    _methods.append(name := method.__name__)

    @wraps(method)
    def call(self: Any, /, *args: Any, **kwargs: Any) -> Any:
        is_cursor = isinstance(self, _PlainCursor)
        statements = getattr(self.connection if is_cursor else self, "_statements", None)
        try:
            if statements is None or statements.outside.runtime.detached:
                return getattr(_PlainCursor if is_cursor else _PlainConnection, name)(self, *args, **kwargs)
            return method(self, *args, **kwargs)
        except BaseException as error:
            error.__traceback__ = without_runtime_frames(error.__traceback__)
            raise

    return call


class Cursor(_PlainCursor):
    __module__ = "sqlite3"
    connection: Connection
    _reading: Reading | None = None
    _served = 0
    _query: tuple[str, Any] | None = None  # It has not been run, as its first rows are known.
    _count: int | None = None

    @property
    def rowcount(self) -> int:
        return super().rowcount if self._count is None else self._count

    @_override
    def execute(self, sql: str, values: Any = (), /) -> Any:
        return self._run(_PlainCursor.execute, sql, (values,), values)

    @_override
    def executemany(self, sql: str, values: Any, /) -> Any:
        first = list(islice(values := iter(values), 1))
        self._run(_PlainCursor.executemany, sql, (chain(first, values),), first[0] if first else ())
        for _ in values:  # It was left out.
            pass
        return self

    @_override
    def executescript(self, sql: str, /) -> Any:
        if self.connection.in_transaction and getattr(self.connection, "autocommit", -1) == -1:
            Connection.commit(self.connection)
        return self._run(_PlainCursor.executescript, sql, (), None)

    @_override
    def fetchone(self) -> Any:
        return next(iter(self._fetch(1)), None)

    @_override
    def fetchmany(self, size: int | None = None) -> Any:
        return self._fetch(self.arraysize if size is None else size)

    @_override
    def fetchall(self) -> Any:
        return self._fetch(-1)

    @_override
    def __next__(self) -> Any:
        for row in self._fetch(1):
            return row
        raise StopIteration

    def _run(self, plain: Callable[..., Any], sql: str, rest: tuple[Any, ...], values: Any) -> Any:
        self._reading = self._query = self._count = None
        if not isinstance(sql, str):
            return plain(self, sql, *rest)
        connection, statements, verb = self.connection, self.connection._statements, _verb(sql)
        if rest and verb == "select" and not statements.follows_queries:
            return plain(self, sql, *rest)
        is_ours = not statements.outside.runtime.folder.workers()[1]  # Replay skips a side effect whole.
        key, checksum, change, reading = statements.look_up(sql, values) if is_ours else ((), 0, None, None)
        self._served = 0
        if change:
            return self._leave_out(change, reading, "" if rest else sql)
        changes = connection._changes_main(sql, verb, values) if rest else any(map(_is_lasting, _split(sql)))
        if reading and not changes and verb != "pragma":
            self._query = sql, values
            return self._show(reading)
        if changes and is_ours:
            statements.before_change()
        elif changes:
            statements.before_effect()
        elif is_ours and verb in ("select", "with"):
            statements.before_query()
        begins = rest and verb in _ROW_VERBS and connection.isolation_level is not None
        begins = begins and getattr(connection, "autocommit", -1) == -1
        is_alone = changes and is_ours and not (connection.in_transaction or begins)
        with connection._ending(verb in ("commit", "end", "release"), verb == "rollback", is_alone=is_alone):
            plain(self, sql, *rest)
            if is_ours and self.description:
                self._reading = reading if verb == "pragma" else None
                self._reading = self._reading or Reading(key, [column[0] for column in self.description])
                if changes or verb == "pragma":  # It has not run to its end until they are fetched.
                    self._more(self._reading, -1, always=True)
            if changes and is_ours:
                made = key, checksum, self.lastrowid or 0, self.rowcount, connection.in_transaction
                connection._pending.append(Change(*made, bool(self.description)))
        return self

    def _leave_out(self, change: Change, reading: Reading | None, script: str) -> Any:
        """Leave the connection as the statement did: with its transaction begun, and its last row id."""
        connection = self.connection
        for sql in _split(script):
            if not _is_lasting(sql) and _verb(sql) not in (*_TRANSACTION_VERBS, "select", ""):
                _PlainCursor.execute(self, sql)
        _PlainCursor.execute(self, f"create table if not exists {_SKIPPED} (unused)")
        if change.in_transaction and not connection.in_transaction:
            _PlainCursor.execute(self, "begin")
        if change.last_row:  # With this start, Python begins no transaction.
            sql = f"with nothing_ as (select 0) replace into {_SKIPPED} (_rowid_) values (?)"
            _PlainCursor.execute(self, sql, [change.last_row])
        self._count = change.row_count
        if change.gives_rows and not reading:
            statements = connection._statements
            statements.outside.refuse(f"repeat a change to {statements.path}, whose answer to it was not saved")
        return self._show(reading) if reading else self

    def _show(self, reading: Reading) -> Any:
        """Take on its description."""
        self._reading = reading
        columns = ", ".join('0 as "' + name.replace('"', '""') + '"' for name in reading.columns)
        return _PlainCursor.execute(self, f"select {columns} limit 0")

    def _fetch(self, count: int) -> list[Any]:
        reading = self._reading
        if reading is None or count == 0:
            return _PlainCursor.fetchall(self) if count < 0 else _PlainCursor.fetchmany(self, count)
        missing = self._served + count - len(reading.rows)
        if count < 0 or missing > 0:
            self._more(reading, -1 if count < 0 else missing)
        rows = reading.rows[self._served : None if count < 0 else self._served + count]
        self._served += len(rows)
        factory: Any = self.row_factory
        return [factory(self, row) for row in rows] if factory else rows

    def _more(self, reading: Reading, count: int, always: bool = False) -> None:
        factory, self.row_factory = self.row_factory, None
        try:
            rows = self._rest_of_query(reading) if self._query and not reading.is_whole else None
            if is_whole := rows is not None or count < 0:
                rows = _PlainCursor.fetchall(self) if rows is None else rows
            else:
                is_whole = len(rows := _PlainCursor.fetchmany(self, count)) < count
        finally:
            self.row_factory = factory
        if not reading.is_whole:
            reading.is_whole = is_whole
            if not self.connection._statements.fetched(reading, rows, always) and not is_whole:
                self._reading = None  # The caller serves these rows, and SQLite the rest.
            reading.rows += rows

    def _rest_of_query(self, reading: Reading) -> list[Any]:
        """The crash came part way through its rows. The run may since have changed those, or taken them out of it."""
        assert self._query
        self.connection._statements.before_query()
        rows, self._query = _PlainCursor.fetchall(_PlainCursor.execute(self, *self._query)), None
        known, firsts = [row[0] for row in reading.rows], [row[0] for row in rows]
        if firsts[: len(known)] == known:
            return rows[len(known) :]
        if not set(known).isdisjoint(firsts):
            statements = self.connection._statements
            statements.outside.refuse(f"go on with a query of {statements.path}, whose rows have changed")
        return rows


class Connection(_PlainConnection):
    __module__ = "sqlite3"
    _statements: Statements
    _pending: list[Change]  # Not yet committed.
    _known: dict[str, bool]

    @_override
    def cursor(self, factory: Any = Cursor) -> Any:
        return _PlainConnection.cursor(self, _below(factory, Cursor))

    @_override
    def execute(self, /, *args: Any) -> Any:
        return _PlainConnection.cursor(self, Cursor).execute(*args)

    @_override
    def executemany(self, /, *args: Any) -> Any:
        return _PlainConnection.cursor(self, Cursor).executemany(*args)

    @_override
    def executescript(self, /, *args: Any) -> Any:
        return _PlainConnection.cursor(self, Cursor).executescript(*args)

    @_override
    def commit(self) -> None:
        with self._ending(True, False, is_certain=True):
            _PlainConnection.commit(self)

    @_override
    def rollback(self) -> None:
        with self._ending(False, True, is_certain=True):
            _PlainConnection.rollback(self)

    @_override
    def __exit__(self, kind: Any, error: Any, traceback: Any, /) -> Any:
        with self._ending(kind is None, kind is not None, is_certain=True):
            return _PlainConnection.__exit__(self, kind, error, traceback)

    @_override
    def __setattr__(self, name: str, value: Any, /) -> None:
        with self._ending(True, False) if name in ("isolation_level", "autocommit") else nullcontext():
            _PlainConnection.__setattr__(self, name, value)

    @contextmanager
    def _ending(self, commits: bool, undoes: bool, is_certain: bool = False, is_alone: bool = False) -> Iterator[None]:
        """Around whatever may end a transaction, or a change that `is_alone` in its own.

        `is_certain` that it ends one, though another may begin at once.
        """
        pending, committed = self._pending, []
        is_noted = is_alone or bool(commits and pending)
        if is_noted:
            self._statements.begin_commit()
        try:
            yield
            if pending and (not self.in_transaction or (is_certain and getattr(self, "autocommit", -1) is False)):
                committed = [] if undoes else pending[:]
                pending.clear()
        finally:
            with suppress(sqlite3.ProgrammingError):  # It is closed.
                if not self.in_transaction:
                    pending.clear()
            if is_noted:
                self._statements.end_commit(committed)

    def _changes_main(self, sql: str, verb: str, values: Any) -> bool:
        """Rather than a temporary table or an attached database."""
        if verb not in (*_ROW_VERBS, *_SCHEMA_VERBS, "with"):
            return False
        if verb in _SCHEMA_VERBS or sql not in self._known:
            try:
                with closing(_PlainCursor(self)) as cursor:
                    program = cursor.execute("explain " + sql, values).fetchall()
            except sqlite3.Error:
                return True
            if len(self._known) > 1000:
                self._known.clear()
            self._known[sql] = any("Transaction" in str(row[1]) and row[2] == 0 and row[3] for row in program)
        return self._known[sql]


def connect(outside: Outside, path: str, plain: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
    factory = _below(kwargs.get("factory", Connection), Connection)
    if not isinstance(factory, type) or not issubclass(factory, Connection):
        return plain(*args, **kwargs)
    with outside.notes.lock:
        statements = outside.databases.get(path) or outside.databases.setdefault(path, Statements(path, outside))
    connection = plain(*args, **kwargs | {"factory": factory})
    connection.__dict__.update(_statements=statements, _pending=[], _known={})
    return connection


def _below(factory: Any, ours: type) -> Any:
    """Put our class between the script's own and SQLite's."""
    is_class = isinstance(factory, type) and issubclass(factory, ours.__mro__[1])
    return _mixed(factory, ours) if is_class and not issubclass(factory, ours) else factory


def become_plain() -> None:
    """A shadow knows only the built-in methods."""
    for kind in Connection, Cursor:
        for name in kind.__dict__.keys() & _methods:
            delattr(kind, name)


@cache
def _mixed(factory: type, ours: type) -> type:
    if factory is ours.__mro__[1]:
        return ours
    return type(factory.__name__, (factory, ours), {"__module__": factory.__module__})


@lru_cache(256)
def _verb(sql: str) -> str:
    return _VERB.match(sql)[1].lower()  # type: ignore[index]


def _is_lasting(sql: str) -> bool:
    """Of a statement in a script, which cannot be explained before those ahead of it have run."""
    is_temporary = re.match(r"(?is)[^(]*\btemp(orary)?[\s.]+(table|view|trigger|index|(?<=\.))", sql)
    return _verb(sql) in (*_ROW_VERBS, *_SCHEMA_VERBS, "with") and not is_temporary


def _split(script: str) -> Iterator[str]:
    sql = ""
    for piece in script.split(";"):
        if sqlite3.complete_statement(sql := f"{sql}{piece};"):
            yield sql
            sql = ""
