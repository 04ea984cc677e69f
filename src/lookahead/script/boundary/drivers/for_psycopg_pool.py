"""psycopg's pool asks libpq whether a connection is in a transaction, and on replay libpq knows of none."""

from __future__ import annotations

from typing import Any

from lookahead.script.boundary.drivers.for_psycopg import replayed_status
from lookahead.script.boundary.drivers.port import Hook, Port


def adapt(port: Port, package: Any) -> None:
    @port.around(package.ConnectionPool, "_reset_connection")
    def _(real: Hook, pool: Any, connection: Any) -> Any:
        if replayed_status(connection):
            package.pool.logger.warning("rolling back returned connection: %s", connection)
            connection.rollback()
        return real(pool, connection)
