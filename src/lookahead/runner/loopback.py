"""Which hosts mean this very machine, so that a gateway on another would reach the wrong one.

DNS is not asked. A runner may have no way to it, and its event loop cannot wait for an answer.
"""

from __future__ import annotations

import ipaddress
import os
import socket
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

HOSTS_FILE = Path("/etc/hosts")


def is_this_machine(host: str) -> bool:
    """`host` is as `urlsplit` gives it, in lower case."""
    host = host.rstrip(".")
    if host.startswith("localhost") or host.endswith(".localhost") or host == socket.gethostname().lower():
        return True
    with suppress(OSError):
        if host in _aliases(HOSTS_FILE, os.stat(HOSTS_FILE).st_ctime_ns):
            return True
    return _is_own_address(host)


def _is_own_address(text: str) -> bool:
    try:
        address = ipaddress.ip_address(text if ":" in text else socket.inet_aton(text))  # That takes "127.1" too.
    except (OSError, ValueError):
        return False
    address = getattr(address, "ipv4_mapped", None) or address
    return address.is_loopback or address.is_unspecified


@lru_cache(maxsize=1)
def _aliases(path: Path, version: int) -> frozenset[str]:
    lines = (line.partition("#")[0].split() for line in path.read_text(errors="replace").lower().splitlines())
    return frozenset(name for words in lines if words and _is_own_address(words[0]) for name in words[1:])
