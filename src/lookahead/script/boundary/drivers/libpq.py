"""What the sessions of psycopg and psycopg2 share: libpq shows some settings, and the drivers compute with them."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from lookahead.script.boundary.drivers import sql
from lookahead.script.boundary.drivers.port import Port

NOTICE, NOTIFICATION = "notice", "notification"
_SHOWN = "TimeZone", "DateStyle", "IntervalStyle", "client_encoding", "standard_conforming_strings", "application_name"


class Session(sql.Database):
    """Its news are pairs of a kind and what was said: a notice, a notification, or the new value of a setting."""

    def __init__(self, port: Port, connection: Any) -> None:
        super().__init__(port, connection)
        self._before_replay: dict[str, str] = {}  # The real values of the settings that replay has changed.

    def parameter(self, name: str) -> str:
        raise NotImplementedError

    def rows_in(self, value: Any) -> Any:
        return value[2]

    def holding_notices(self, news: list[Any]) -> Any:
        raise NotImplementedError

    def notify(self, kind: str, said: Any) -> None:
        raise NotImplementedError

    @contextmanager
    def listening(self, news: list[Any]) -> Iterator[None]:
        before = self._parameters()
        try:
            with self.holding_notices(news):
                yield
        finally:
            news += [pair for pair in self._parameters() if pair not in before]

    def deliver(self, news: list[Any], is_replayed: bool) -> None:
        for kind, said in news:
            if kind in (NOTICE, NOTIFICATION):
                self.notify(kind, said)
            elif kind in _SHOWN and is_replayed and not self.state.is_closed:
                self._before_replay.setdefault(kind, self.parameter(kind))
                self._set(kind, said)

    def restore(self) -> None:
        while self._before_replay and not self.is_offline:
            self._set(*self._before_replay.popitem())
        super().restore()

    def _parameters(self) -> list[tuple[str, str]]:
        return [] if self.connection.closed else [(name, self.parameter(name)) for name in _SHOWN]

    def _set(self, name: str, value: str) -> None:
        quoted = value.replace("\\", "\\\\").replace("'", "''")
        with self.port.aside(), self.listening([]), self.apart(), suppress(Exception):  # A live call tells of that.
            self.rows(f"set {name} to E'{quoted}'")
