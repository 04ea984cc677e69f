"""Quotas for the other Python programs that a script starts, such as `python worker.py` or joblib's workers.

Nothing is put in their way or their environment. One that marks a tool with a quota looks for a socket that is named
after one of its ancestors, where that script's agent listens.
"""

from __future__ import annotations

import _socket
import os
import sys

import lookahead
from lookahead.process import proc

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.link import Link

LOKY = "joblib.externals.loky.backend.fork_exec", "loky.backend.fork_exec"
_ROOT, _SPAWNED = os.path.dirname(lookahead.__path__[0]), "lookahead.script.children.spawned"


def _address(pid: int) -> str:
    return f"\0lookahead-slots-{pid}-{proc.identity(pid)[1]}-{proc.table().decode()}"


def expect(link: Link) -> None:
    """Before each subprocess of the script, on any thread: return once the agent listens."""
    from collections import deque

    from lookahead.core.messages import Forked

    if sys.platform == "linux":
        new: deque[Any] = deque()
        if (inbox := link.inboxes.setdefault(address := _address(os.getpid()), new)) is new:
            link.send(Forked(address, listen=True))
        link.wait(inbox.__len__)


def find_run() -> _socket.socket | None:
    """In a process with no runtime: a connection to the run that started it, if one did."""
    for pid in proc.ancestors(os.getpid()):
        try:
            peer = _socket.socket(_socket.AF_UNIX)
        except OSError:
            return None
        peer.setblocking(True)
        if not peer.connect_ex(_address(pid)) and proc.own_peer(peer):
            return peer
        peer.close()
    return None


def calling(function: str, *args: object) -> str:
    """Return the code with which a new Python calls a function of `spawned`."""
    return f"import sys; sys.path.append({_ROOT!a}); import {_SPAWNED}; sys.path.pop(); {_SPAWNED}.{function}{args!a}; "


def follow_loky(module: Any, is_billed: bool) -> None:
    """It starts its workers with no audit event. If their calls are billed, they join the run as they start."""
    plain = module.fork_exec

    def fork_exec(command: Any, *args: Any, **kwargs: Any) -> Any:
        sys.audit("os.spawn", os.P_NOWAIT, sys.executable, command, None)
        if is_billed and list(command[1:2]) == ["-m"]:
            command = [command[0], "-c", calling("run_module"), *command[2:]]
        return plain(command, *args, **kwargs)

    module.fork_exec = fork_exec
