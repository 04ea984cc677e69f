"""Stands in for a PostgreSQL server that replay cannot reach. It lets a driver log in, and has no data."""

from __future__ import annotations

import re
import socket
import struct
from contextlib import suppress

from lookahead.process import late_threads
from lookahead.process.threads import start_new_thread, without_signals

PARAMETERS = "server_version", "server_encoding", "client_encoding", "DateStyle", "IntervalStyle", "TimeZone"
PARAMETERS += "integer_datetimes", "standard_conforming_strings"  # type: ignore[assignment]

_PATIENCE = 10.0


def _message(kind: bytes, body: bytes) -> bytes:
    return kind + struct.pack("!I", len(body) + 4) + body


_READY = _message(b"Z", b"I")


def libpq_options(parameters: dict[str, str | None]) -> dict[str, str]:
    """The options that lead one connection to a new stand-in."""
    options = {"host": "127.0.0.1", "hostaddr": "127.0.0.1", "port": str(start(parameters))}
    return (
        options
        | {"target_session_attrs": "any"}
        | dict.fromkeys(("sslmode", "gssencmode", "channel_binding"), "disable")
    )


def start(parameters: dict[str, str | None]) -> int:
    """Returns the port on this machine at which it takes one connection."""
    listener = socket.create_server(("127.0.0.1", 0))
    listener.settimeout(_PATIENCE)
    port: int = listener.getsockname()[1]
    with late_threads.allowed(), without_signals():
        start_new_thread(_serve, (listener, parameters))
    return port


def _serve(listener: socket.socket, parameters: dict[str, str | None]) -> None:
    with suppress(OSError):
        with listener:
            client = socket.socket(fileno=listener._accept()[0])  # type: ignore[attr-defined]
        with client, client.makefile("rb") as heard:
            heard.read(int.from_bytes(heard.read(4)) - 4)
            told = [_message(b"S", f"{name}\0{value}\0".encode()) for name, value in parameters.items() if value]
            client.sendall(b"".join([_message(b"R", bytes(4)), *told, _message(b"K", bytes(8)), _READY]))
            while heard.read(1) == b"Q":  # Only settings come here.
                found = re.findall(rb"set (\w+) to E'(.*)'", heard.read(int.from_bytes(heard.read(4)) - 4))
                told = [_message(b"S", b"%s\0%s\0" % pair) for pair in found]
                client.sendall(b"".join([*told, _message(b"C", b"SET\0"), _READY]))
