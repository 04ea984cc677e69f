"""What only one connection has: its settings, its temporary tables, and the databases that it has attached in memory.

These die with the script, so replay runs the statements that made them again. That is certain to give the same rows
if a statement's program reads no file and calls only SQLite's pure functions. After any other, the live run notes a
digest of all those rows. The connection may go on only if they have been proved in one of the two ways.
"""

from __future__ import annotations

import re
import sqlite3
from _sqlite3 import Cursor as PlainCursor
from contextlib import closing
from hashlib import blake2b
from itertools import takewhile
from time import monotonic

from lookahead.core.tuples import NamedTuple
from lookahead.script.files.databases.inputs import uses_dates
from lookahead.script.files.databases.own_statements import as_text, ask, is_open, quietly, quoted
from lookahead.script.files.databases.programs import Program, program_of
from lookahead.script.files.databases.texts import ROW_VERBS, describe, ends_transaction, savepoint_of, split
from lookahead.script.files.recorder import Allowance

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Any

LAST_ROW = "last row"  # A temporary table of our own.
_MAKES_ANY = re.compile(r"(?i)\b(temp|temporary|attach)\b")
_NAMES_TEMP = re.compile(r"(?i)\bcreate\s+temp|\btemp\W?\s*\.")
_SETTINGS = "pragma", "attach", "detach"
_FREE_DIGESTS, _SHARE = 100, 0.04  # Of those that have over a batch of rows.
_MOST_KNOWN, _BATCH, _DETERMINISTIC = 1024, 1000, 0x800


class Ran(NamedTuple):
    method: str
    sql: str
    values: Any
    error: str  # The name of its class, if the statement failed.
    was_open: bool  # A transaction was, as it began.


class Private:
    def __init__(self, connection: Callable[[], Any]) -> None:
        self._connection = connection
        self.may_have_tables = False
        self.is_proved = True  # On replay: the real connection has the rows that the run's had here.
        self.lacks_settings = False
        self._is_due = False  # Live: a digest is.
        self._needs_digest: dict[str, bool] = {}  # By statement, while the schema stays as it is.
        self._rows_digested = 0  # The last time.
        self._time = Allowance(_FREE_DIGESTS, _SHARE)

    def meet(self, sql: str) -> None:
        self.may_have_tables = self.may_have_tables or bool(_MAKES_ANY.search(sql))

    # Live.

    def follow(self, method: str, sql: str, values: Any) -> None:
        """Call after a statement that may write. For an `executemany`, `values` are those of any one row."""
        if method == "executescript" or describe(sql)[0] not in (*ROW_VERBS, "with"):
            self._is_due = True
            self._needs_digest.clear()
            return
        if sql not in self._needs_digest:
            if len(self._needs_digest) > _MOST_KNOWN:
                self._needs_digest.clear()
            program = program_of(self._connection(), sql, values)
            self._needs_digest[sql] = not program or (self._writes_any(program) and not self._is_certain(program))
        self._is_due |= self._needs_digest[sql]

    def proof(self) -> bytes:
        """Call once no transaction is open. Returns a digest for the statement's note, if one is needed."""
        if not (self._is_due and (self._rows_digested <= _BATCH or self._time)):
            return b""
        began, self._is_due = monotonic(), False
        digest = self._digest()
        if self._rows_digested > _BATCH:
            self._time.spend(began)
        return digest

    # Replay.

    def redo(self, transaction: list[Ran], is_kept: bool) -> None:
        """Run those statements of an ended transaction that concern only this connection."""
        for one in _lasting([part for whole in transaction for part in self._parts(whole)], is_kept):
            verb, _, writes = describe(one.sql)
            if self._is_private(one) if writes else verb in _SETTINGS:
                self._run(one)

    def compare(self, digest: bytes) -> None:
        self.is_proved = digest == self._digest()

    def _parts(self, whole: Ran) -> Iterator[Ran]:
        """Its single statements that may have had an effect. One that breaks a constraint can keep its earlier rows."""
        texts = list(split(whole.sql)) if whole.method == "executescript" else [whole.sql]
        if whole.error and whole.method == "executescript":  # Nothing tells how far it came.
            first = list(takewhile(_is_setting, texts))
            texts, rest = first, texts[len(first) :]
            self.lacks_settings |= any(map(_is_setting, rest))
            self.is_proved &= not self._may_name_any("".join(rest))
        elif whole.method == "execute" and whole.error not in ("", "IntegrityError"):
            return
        is_inside = whole.was_open
        for sql in texts:
            if not (is_inside and describe(sql)[0] == "pragma" and re.search(r"(?i)\bforeign_keys\b", sql)):
                yield whole._replace(method=whole.method.removesuffix("script"), sql=sql)  # That one did nothing.
            is_inside = describe(sql)[0] in ("begin", "savepoint") or (is_inside and not ends_transaction(sql))

    def _is_private(self, one: Ran) -> bool:
        if not self.may_have_tables or (one.method == "executemany" and not one.values):
            return False
        program = program_of(self._connection(), one.sql, one.values[0] if one.method == "executemany" else one.values)
        if program is None:  # The file's schema has moved on.
            self.is_proved &= not self._may_name_any(one.sql)
        if program is None or not self._writes_any(program):
            return False
        self.is_proved &= self._is_certain(program)
        return program.writes <= self._databases().keys()

    def _run(self, one: Ran) -> None:
        connection = self._connection()
        was_open = is_open(connection)
        try:
            with closing(PlainCursor(connection)) as cursor:
                getattr(cursor, one.method)(one.sql, one.values).fetchall()
        except sqlite3.Error:
            self.is_proved &= bool(one.error) or not describe(one.sql)[2]
        if is_open(connection) and not was_open:
            ask(connection, "commit")

    def _may_name_any(self, sql: str) -> bool:
        if not (self.may_have_tables and sql.strip("; \n")):
            return False
        databases = self._databases().values()
        names = {*databases, *(name for one in databases for name, _, _ in self._schema(one))} - {"temp"}
        return bool(_NAMES_TEMP.search(sql)) or any(re.search(rf"(?i)(?<!\w){re.escape(n)}(?!\w)", sql) for n in names)

    # Both.

    def _databases(self) -> dict[int, str]:
        """Their names, by their places."""
        listed = ask(self._connection(), "pragma database_list")
        return {1: "temp"} | {place: as_text(name) for place, name, file in listed if place and not file}

    def _writes_any(self, program: Program) -> bool:
        return not program.writes.isdisjoint(self._databases())

    def _is_certain(self, program: Program) -> bool:
        is_inside = program.reads | program.writes <= self._databases().keys()
        return is_inside and not program.reads_virtual and (not program.calls or program.calls <= self._pure())

    def _pure(self) -> set[str]:
        """The built-in functions that depend only on their arguments. SQLite says that of those for dates too."""
        verdicts: dict[str, bool] = {}
        for cell, is_built_in, kind, *_, flags in ask(self._connection(), "pragma function_list"):
            name, is_pure = as_text(cell), is_built_in and (flags & _DETERMINISTIC or as_text(kind) != "s")
            verdicts[name] = verdicts.get(name, True) and bool(is_pure) and not uses_dates(f"{name}(")
        return {name for name, is_pure in verdicts.items() if is_pure}

    def _schema(self, database: str) -> list[tuple[str, bool, str]]:
        """Each object's name, whether it is a table, and its definition."""
        query = f"select name, type = 'table', sql from {quoted(database)}.sqlite_master where name <> ? order by 1, 2"
        return [(as_text(row[0]), row[1], as_text(row[2])) for row in ask(self._connection(), query, [LAST_ROW])]

    def _digest(self) -> bytes:
        """It is empty if the rows cannot be read. A virtual table's inner tables depend on its commits."""
        digest, self._rows_digested = blake2b(digest_size=16), 0
        try:
            for database in self._databases().values():
                schema = self._schema(database)
                listed = ask(self._connection(), f"pragma {quoted(database)}.table_list") if schema else []
                inner = {as_text(row[1]) for row in listed if as_text(row[2]) == "shadow"}
                for name, is_table, definition in schema:
                    digest.update(repr((database, definition)).encode())
                    for rows in self._rows(database, name) if is_table and name not in inner else ():
                        digest.update(b"\n".join(row for (row,) in rows))
                        self._rows_digested += len(rows)
        except sqlite3.Error:
            return b""
        return digest.digest()

    def _rows(self, database: str, table: str) -> Iterator[list[Any]]:
        """In batches. Each row is one blob, on which none of the script's converters is called."""
        connection, name = self._connection(), f"{quoted(database)}.{quoted(table)}"
        listed = ask(connection, f"pragma {quoted(database)}.table_info({quoted(table)})")
        cells = "".join(f" || quote({one}) || hex({one})" for one in (quoted(as_text(row[1])) for row in listed))
        with closing(PlainCursor(connection)) as cursor:
            try:
                quietly(cursor.execute, f"select cast(_rowid_ || ' '{cells} as blob) as cells from {name}")
            except sqlite3.OperationalError:  # It has no row ids.
                quietly(cursor.execute, f"select cast(''{cells} as blob) as cells from {name}")
            while rows := quietly(cursor.fetchmany, _BATCH):
                yield rows


def _is_setting(sql: str) -> bool:
    verb, _, writes = describe(sql)
    return verb in _SETTINGS and not writes


def _lasting(statements: list[Ran], is_kept: bool) -> list[Ran]:
    """Leave out those that were rolled back. A setting never is."""
    kept: list[Ran] = []
    places: dict[str, int] = {}  # By the name of a savepoint, or "" for the transaction.
    for one in statements:
        verb = describe(one.sql)[0]
        if verb in ("begin", "savepoint", "rollback", "commit", "end"):
            name = "" if verb == "begin" or ends_transaction(one.sql) else savepoint_of(one.sql)
            at = places.get(name, 0) if verb == "rollback" else len(kept)
            places[name], kept[at:] = at, [other for other in kept[at:] if describe(other.sql)[0] in _SETTINGS]
        elif is_kept or verb in _SETTINGS:
            kept.append(one)
    return kept
