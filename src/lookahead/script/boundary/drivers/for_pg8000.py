"""pg8000, cut at its core, below its three interfaces. They send BEGIN and COMMIT as statements like any other."""

from __future__ import annotations

import socket
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from inspect import signature
from typing import Any

from lookahead.script.boundary.drivers import offline, sql
from lookahead.script.boundary.drivers.port import Hook, Port

_IDLE = b"I"
_SETTING = "setting"


class _Session(sql.Database):
    def look(self) -> tuple[bool, bool, Any]:
        status = self.connection._transaction_status
        return status not in (_IDLE, None), self.connection._usock is None, status

    def autocommits(self) -> bool:
        return True

    def rows(self, sql: str) -> list[Any]:
        return self.connection.execute_simple(sql).rows or []

    def rows_in(self, value: Any) -> Any:
        return value[0]

    def read_aside(self, *arguments: Any) -> Any:
        statement, args, kwargs = arguments
        execute = self.connection.execute_unnamed if args or kwargs else self.connection.execute_simple
        return execute(statement, *args, **kwargs).rows

    @contextmanager
    def listening(self, news: list[Any]) -> Iterator[None]:
        queues = {name: getattr(self.connection, name) for name in ("notices", "notifications")}
        vars(self.connection).update((name, deque()) for name in queues)
        before = dict(self.connection.parameter_statuses)
        try:
            yield
        finally:
            news += [(_SETTING, pair) for pair in self.connection.parameter_statuses.items() - before.items()]
            news += [(name, said) for name in queues for said in getattr(self.connection, name)]
            vars(self.connection).update(queues)

    def deliver(self, news: list[Any], is_replayed: bool) -> None:
        for name, said in news:
            if name == _SETTING:
                self.connection.parameter_statuses.update([said])
            else:
                getattr(self.connection, name).append(said)

    def end(self, commit: bool) -> None:
        self.connection.execute_simple("commit" if commit else "rollback")

    def show(self, state: sql.State) -> None:
        self.connection._transaction_status = state.details or _IDLE


def adapt(port: Port, core: Any) -> None:
    kind, session_of = core.CoreConnection, partial(_Session.of, port)
    port.follow_converters(kind, of_arguments="register_out_adapter", of_results="register_in_adapter")

    @port.around(kind, "__init__")
    def _(real: Hook, connection: Any, *args: Any, **kwargs: Any) -> None:
        def stand_in(parameters: Any) -> None:
            options = signature(real).bind(connection, *args, **kwargs).arguments
            sock = socket.create_connection(("127.0.0.1", offline.start(parameters)))
            real(**options | {"unix_sock": None, "sock": sock, "ssl_context": False})
            session_of(connection).is_offline = True

        connect = partial(real, connection, *args, **kwargs)
        sql.log_in(port, connect, lambda _: dict(connection.parameter_statuses), stand_in)
        session_of(connection).target = sql.target_of(args, kwargs)
        session_of(connection).note_login(int.from_bytes(connection._backend_key_data[:4]), connection._usock.fileno())

    @port.around(kind, "execute_simple", "execute_unnamed")
    def _(real: Hook, connection: Any, statement: str, *args: Any, **kwargs: Any) -> Any:
        session = session_of(connection)
        if kwargs.get("stream") is not None:
            with session.plainly("a COPY"):
                return real(connection, statement, *args, **kwargs)

        def execute(statement: str, args: Any, kwargs: Any) -> Any:
            context = real(connection, statement, *args, **kwargs)
            return context.rows, context.row_count, context.columns

        arguments = statement, args, kwargs
        outcome = session.call(session.classify(statement), sql.shown(statement), execute, arguments, _settled)
        context = core.Context(statement)
        context.rows, context.row_count, context.columns = outcome.get()
        return context

    @port.around(kind, "prepare_statement", "execute_named", "close_prepared_statement")
    def _(real: Hook, connection: Any, *args: Any, **kwargs: Any) -> Any:
        with session_of(connection).plainly("a prepared statement"):
            return real(connection, *args, **kwargs)

    @port.around(kind, "close")
    def _(real: Hook, connection: Any) -> None:
        session_of(connection).closed()
        with port.aside():
            real(connection)


def _settled(rows: Any) -> Any:
    return rows, -1, None
