"""A connection string as servers to try, with the settings that saving depends on kept out of its reach.

The string may be anyone's, and libpq adds to it from the environment and from service files. So nothing that matters is
left to it: keywords in `_FIXED` win over it, and `SETTINGS` are set in each session after it has begun. That also
overrides a role's or a database's defaults, and works behind a proxy that drops `options`.
"""

from __future__ import annotations

from typing import Any, NamedTuple

import psycopg
from psycopg.conninfo import conninfo_to_dict

from lookahead.core.errors import UsageError

SETTINGS = {
    "search_path": "lookahead",
    "synchronous_commit": "on",
    "client_min_messages": "warning",  # A commit whose wait was cancelled says so only in a warning.
    "statement_timeout": "20s",
    "lock_timeout": "2s",
    "idle_in_transaction_session_timeout": "2s",
    "default_transaction_isolation": "read committed",
    "standard_conforming_strings": "on",
    "datestyle": "ISO",  # Others name a time's zone by letters, which can be read back as another zone.
    "jit": "off",
    # So that the sessions of a gateway whose machine has vanished give up their locks and their places.
    "tcp_keepalives_idle": "5",
    "tcp_keepalives_interval": "1",
    "tcp_keepalives_count": "5",
    "tcp_user_timeout": "10s",
}
_DEFAULTS = {"connect_timeout": 3, "tcp_user_timeout": 10_000, "keepalives_idle": 5, "keepalives_interval": 1}
_FIXED = {"target_session_attrs": "read-write", "client_encoding": "UTF8"}


class Server(NamedTuple):
    """libpq's keywords for one server. An empty one is left to libpq."""

    host: str
    hostaddr: str
    port: str

    def __str__(self) -> str:
        return ":".join(filter(None, [self.host or self.hostaddr or "the default host", self.port]))


def logins(conninfo: str, name: str) -> dict[Server, dict[str, Any]]:
    """The keywords with which to connect to each server. `name` marks the sessions, so that a takeover can end them."""
    try:
        given = conninfo_to_dict(conninfo)
        columns = [str(given.pop(keyword, "")).split(",") for keyword in Server._fields]
        count = max(map(len, columns))
        rows = zip(*(column * count if len(column) == 1 else column for column in columns), strict=True)
        servers = [Server(host, address, port and str(int(port))) for host, address, port in rows]
    except (psycopg.ProgrammingError, ValueError):
        # The driver's message may quote the password.
        raise UsageError(
            "postgres in cluster.toml is not a connection string: write it like "
            "'host=a,b,c port=5432 user=lookahead dbname=lookahead password=...'"
        ) from None
    common = {**_DEFAULTS, **given, **_FIXED, "application_name": name}
    return {server: common | {key: value for key, value in server._asdict().items() if value} for server in servers}
