"""Tells an agent which processes are its script's.

Shadows and child processes reach the agent at abstract addresses, which have no permissions of their own.
"""

from __future__ import annotations

import socket
from typing import Any

from lookahead.process import proc
from lookahead.purity import workers


class Kin:
    """For a script that has the agent's own user and process ids. A runner has another kind for teams' scripts."""

    table = ""  # Leads from the agent's /proc to the script's.

    def locate(self, script: int) -> None:
        """Learn the script's process id, as the agent sees it."""

    def new_socket(self) -> socket.socket:
        """Return a Unix socket for which abstract addresses mean what they do to the script."""
        return socket.socket(socket.AF_UNIX)

    def peer(self, connection: Any) -> int:
        """Return the id by which the script knows the process at a socket's other end, or 0 for a stranger."""
        pid = proc.own_peer(connection)
        return 0 if len(proc.nested_ids(pid)) > len(proc.nested_ids("self")) else pid

    def ancestors(self, pid: int) -> list[int]:
        return proc.ancestors(pid)

    def cancel_worker(self, pid: int) -> None:
        workers.cancel(pid)
