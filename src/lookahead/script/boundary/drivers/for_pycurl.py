"""pycurl's transfers are not recorded. Telling of them beforehand lets replay skip a tool that made one."""

from __future__ import annotations

from typing import Any

from lookahead.script.boundary.drivers.port import Port

_SENDING = {"Curl": ("perform", "perform_rb", "perform_rs"), "CurlMulti": ("perform", "socket_action")}


def adapt(port: Port, pycurl: Any) -> None:
    for name, methods in _SENDING.items():
        kind = type(name, (getattr(pycurl, name),), {"__module__": pycurl.__name__})
        port.announce(kind, *methods, what="a transfer")
        port.replace(pycurl, name, kind)
