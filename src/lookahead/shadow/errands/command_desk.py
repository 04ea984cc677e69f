"""The program that runs a shadow's commands. A snapshot starts it, so it has the script's user, and no more rights."""

from __future__ import annotations

import _socket
import contextlib
import os
import signal
from typing import NoReturn

from lookahead.core.tool_marks import REHEARSE
from lookahead.shadow.errands import desk, stage, supervision
from lookahead.shadow.errands.orders import Run
from lookahead.shadow.processes import sandbox

_LEAST_AT_ONCE = 16
"""Commands often wait. A quota sets a lower limit for those that take much memory."""


def serve(listener_fd: int, snapshot: int) -> None:
    sandbox.die_with(snapshot)
    sandbox.forgo_privileges()
    supervision.compiled()
    listener, running = _socket.socket(fileno=listener_fd), 0
    most = max(_LEAST_AT_ONCE, 2 * len(os.sched_getaffinity(0)))
    while True:
        with contextlib.closing(desk.accept(listener)) as caller:
            while running and os.waitpid(-1, os.WNOHANG * (running < most))[0]:
                running -= 1
            if not os.fork():
                listener.close()
                _run(caller)
            running += 1


def _run(caller: _socket.socket) -> NoReturn:
    """Make one errand. This process outlives its snapshot for long enough to end the command."""
    try:
        os.setsid()
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        kind, order = desk.read_order(caller)
        if kind == REHEARSE:
            desk.send(caller, stage.rehearse(caller.fileno(), *order))
        else:
            desk.send(caller, supervision.Reader(caller.fileno(), Run(*order)).outcome().pack())
    finally:
        os._exit(0)
