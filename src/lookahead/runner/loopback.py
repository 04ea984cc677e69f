"""Which hosts mean this very machine, so that a gateway on another would reach the wrong one.

A name that is not in the hosts file is put to DNS, off the event loop. A runner may have no way to DNS, so a name
that it cannot resolve in time is left to the gateway.
"""

from __future__ import annotations

import asyncio
import os
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from lookahead.core.addresses import address_of, is_machines_own

HOSTS_FILE = Path("/etc/hosts")
DNS_SECONDS = 1.0
_REMEMBERED_SECONDS = 300.0
_MOST_NAMES = 10_000

_resolved: dict[str, tuple[bool, float]] = {}  # By name: whether it means this machine, and when DNS was asked.
_asking: dict[str, asyncio.Future[bool]] = {}


def is_this_machine(host: str) -> bool | None:
    """Return None if DNS has to be asked first, by `resolve`. `host` is as `urlsplit` gives it, in lower case."""
    name = host.rstrip(".")
    if name.startswith("localhost") or name.endswith(".localhost") or name == socket.gethostname().lower():
        return True
    with suppress(OSError):
        if name in _aliases(HOSTS_FILE, os.stat(HOSTS_FILE).st_ctime_ns):
            return True
    if not name or address_of(name):
        return is_machines_own(name)
    if host not in _resolved:
        return None
    is_own, asked_at = _resolved[host]
    if time.monotonic() > asked_at + _REMEMBERED_SECONDS:
        resolve(host, lambda: None)  # The old answer serves meanwhile.
    return is_own


def resolve(host: str, then: Callable[[], None]) -> None:
    """Ask DNS about a name, and call `then` on the event loop once `is_this_machine` can answer for it."""
    if host not in _asking:
        loop = asyncio.get_running_loop()
        answer = _asking[host] = loop.create_future()

        def settle(is_own: bool, is_from_dns: bool = True) -> None:
            if is_from_dns or host not in _resolved:
                if len(_resolved) >= _MOST_NAMES:
                    del _resolved[next(iter(_resolved))]
                _resolved[host] = is_own, time.monotonic()
            if not answer.done():
                del _asking[host]
                answer.set_result(is_own)

        def ask() -> None:
            is_own = False
            with suppress(OSError, UnicodeError):
                is_own = any(is_machines_own(str(found[4][0])) for found in socket.getaddrinfo(host, None))
            with suppress(RuntimeError):  # The loop has closed.
                loop.call_soon_threadsafe(settle, is_own)

        # A pool's threads would all be taken by a DNS server that does not answer, and would hold up the node's exit.
        threading.Thread(target=ask, daemon=True).start()
        loop.call_later(DNS_SECONDS, settle, False, False)
    _asking[host].add_done_callback(lambda _: then())


@lru_cache(maxsize=1)
def _aliases(path: Path, version: int) -> frozenset[str]:
    lines = (line.partition("#")[0].split() for line in path.read_text(errors="replace").lower().splitlines())
    return frozenset(name for words in lines if words and is_machines_own(words[0]) for name in words[1:])
