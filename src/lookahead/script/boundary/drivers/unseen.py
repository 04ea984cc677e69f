"""Judges what an open transaction depended on without showing it to the script, before a resume makes it again.

What the script has seen is compared afterwards. But a statement may also copy or overwrite rows, and store the time,
and then give the same count. It is made again only if no clock is in its reach, and its rows are known to be the same.
"""

from __future__ import annotations

from contextlib import suppress
from typing import TYPE_CHECKING

from lookahead.record import facts
from lookahead.script.boundary.drivers import row_versions
from lookahead.script.boundary.drivers.catalog import ANY_TABLE
from lookahead.script.boundary.drivers.row_versions import Mark, NewRows, Rows

if TYPE_CHECKING:
    from lookahead.script.boundary.drivers.catalog import Catalog, Use
    from lookahead.script.boundary.drivers.port import Port
    from lookahead.script.boundary.drivers.sessions import Owed


class Marks:
    """Notes what a resume will need of one live PostgreSQL transaction. A mark serves its later statements too."""

    def __init__(self, port: Port) -> None:
        self._port = port
        self._names: frozenset[str] | None = None  # Those whose deletions have been counted. None before any mark.

    def follow(self, rows: Rows, use: Use, number: int) -> None:
        """Call after a statement that has succeeded, and is more than a query."""
        names = use.names if use.sources else frozenset()
        if (use.overwrites or names) if self._names is None else names - self._names:
            self._names = names | (self._names or frozenset())
            with suppress(Exception):  # The next call tells the script if the connection has gone.
                if mark := row_versions.mark(rows, names):
                    self._port.steps.facts.note(facts.ROW_VERSIONS.of(number), tuple(mark))


class Proof:
    """Give it the statements in their order, outside any transaction."""

    def __init__(self, port: Port, rows: Rows, catalog: Catalog) -> None:
        self._port, self._rows, self._catalog = port, rows, catalog
        self._mark: Mark | None = None
        self._names: frozenset[str] = frozenset()
        self._has_counts = False  # The server's, of deletions, are up to date.
        self._unchanged: dict[frozenset[str], bool] = {}  # These two are by a set of tables.
        self._new_rows: dict[frozenset[str], tuple[NewRows, str] | None] = {}

    def come_to(self, owed: Owed, reach: Use) -> None:
        self._names |= reach.names | ({"search_path"} if "set_config" in reach.calls else set())
        if noted := self._port.steps.facts.last(facts.ROW_VERSIONS.of(owed.number)):
            first = self._mark or Mark(*noted)
            self._mark = first._replace(deletions={*first.deletions, *Mark(*noted).deletions})

    def would_read_the_same(self, reach: Use) -> bool:
        tables = self._catalog.tables_among(reach.sources)
        if tables and tables not in self._unchanged:
            self._unchanged[tables] = False
            with suppress(Exception):
                if self._mark and len(self._unchanged) == 1:
                    self._has_counts = row_versions.await_counts(self._rows, self._mark)
                if self._mark and self._has_counts and ANY_TABLE not in tables:
                    self._unchanged[tables] = row_versions.are_unchanged(self._rows, self._mark, tables, self._names)
        return self._unchanged.get(tables, True)

    def objection(self, owed: Owed, reach: Use) -> str | None:
        """To making this write again."""
        shown, tables = owed.call.shown, self._catalog.tables_among(reach.sources)
        if reach.uses_clock:
            return f"{shown} may use the time, which is now later"
        if tables and not (tables <= reach.overwrites and reach.claims):
            if self._port.steps.history.last_effect > owed.number:
                return f"{shown} would now see what the script did after it"
            if not self.would_read_the_same(reach):
                return f"{shown} reads rows that may have changed since"
        if (tables := self._catalog.tables_among(reach.overwrites)) and tables not in self._new_rows:
            self._new_rows[tables] = None
            with suppress(Exception):
                if self._mark:
                    self._new_rows[tables] = NewRows(self._rows, self._mark, tables, self._names), shown
            if not self._new_rows[tables]:
                return f"{shown} might overwrite rows that others have written since"
        return None

    def overwritten(self) -> str | None:
        """Call once the statements have been made again, in their transaction."""
        for new, shown in filter(None, self._new_rows.values()):
            with suppress(Exception):  # The transaction has failed, as it had before.
                if new.count and new.count_again() < new.count:
                    return f"{shown} would overwrite rows that others have written since"
        return None
