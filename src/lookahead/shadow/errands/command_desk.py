"""The program that runs a shadow's commands. A snapshot starts it, so it has the script's user, and no more rights."""

from __future__ import annotations

import _socket
import contextlib
import mmap
import os
import resource
import signal
from typing import NoReturn

from lookahead.core.tool_marks import REHEARSE
from lookahead.shadow.errands import desk, stage, supervision
from lookahead.shadow.errands.orders import Run
from lookahead.shadow.processes import sandbox

_LEAST_AT_ONCE = 16
"""Commands often wait. A quota sets a lower limit for those that take much memory."""
_RLIMIT_LOCKS, _OF_NO_RUN = 10, 1 << 40
"""A run knows what its commands have left running by their limit on locks. These must not be taken for such."""
_MOST_REFUSALS, _PROGRAMS = 3, 4096
_refusals = mmap.mmap(-1, _PROGRAMS)
"""By a hash of a program's name: how often in a row it could not run early. The forks share it."""


def serve(listener_fd: int, snapshot: int) -> None:
    sandbox.die_with(snapshot)
    sandbox.forgo_privileges()
    with contextlib.suppress(OSError, ValueError):
        resource.setrlimit(_RLIMIT_LOCKS, (_OF_NO_RUN, resource.getrlimit(_RLIMIT_LOCKS)[1]))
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
            _read(caller, Run(*order))
    finally:
        os._exit(0)


def _read(caller: _socket.socket, run: Run) -> None:
    """A program that always has to be left to the script would only run twice, so it is soon tried no more."""
    program = hash((" ".join(run.words).split() or [""])[0]) % _PROGRAMS
    if _refusals[program] < _MOST_REFUSALS:
        try:
            outcome = supervision.Reader(caller.fileno(), run).outcome()
        except supervision.Refused:
            _refusals[program] += _refusals[program] < _MOST_REFUSALS
        else:
            _refusals[program] = 0
            desk.send(caller, outcome.pack())
