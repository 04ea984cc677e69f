"""The parent of a snapshot's processes for passes. It has their sandbox, so no network.

It keeps what those processes would otherwise each work out again: facts, compiled functions and imported libraries.
"""

from __future__ import annotations

import _socket
import contextlib
import importlib
import os
import signal
import struct
from collections.abc import Callable
from typing import Any

from lookahead.core import memory_files
from lookahead.shadow.processes import forking, passes, sandbox
from lookahead.shadow.processes.doorkeeper import Doorkeeper
from lookahead.shadow.processes.fork import Scene, connect, reopen
from lookahead.shadow.processes.links import last_words, receive, send
from lookahead.shadow.processes.protocol import Filters, Joined, Renew
from lookahead.shadow.state import S, cpu_time
from lookahead.shadow.syntax import routines

_ORDER = struct.Struct("3i")  # The descriptors of a file with a `Renew`, and of the links for passes and for jobs.


class Nursery:
    def __init__(self, rest: Callable[[], Any], scene: Scene, reading: dict[int, int]) -> None:
        self._rest, self._scene, self._reading = rest, scene, reading
        self._snapshots_end, self._own_end = _socket.socketpair()

    def start(self, doorkeeper: Doorkeeper, filters: Filters, snapshots_link: int) -> int:
        """In the snapshot. Returns the new process's id."""
        spent = cpu_time()
        if child := doorkeeper.fork(filters):
            self._own_end.close()
            return child
        try:
            os.close(snapshots_link)
            self._snapshots_end.close()
            self._own_end.setblocking(True)
            sandbox.load(filters.passes)
            self._serve(spent)
        finally:
            os._exit(0)

    def renew(self, message: Renew, address: str) -> None:
        """In the snapshot, which must not wait here: the nursery may be waiting for its doorkeeper."""
        send(file := memory_files.create("renew"), message)
        os.lseek(file, 0, os.SEEK_SET)
        order = file, connect(address), connect(address)
        self._snapshots_end.sendmsg([b"."], [(_socket.SOL_SOCKET, _socket.SCM_RIGHTS, _ORDER.pack(*order))])
        for fd in order:
            os.close(fd)

    def _serve(self, snapshots_cpu: float) -> None:
        while rights := self._own_end.recvmsg(1, _socket.CMSG_SPACE(_ORDER.size))[1]:
            file, link, job_link = _ORDER.unpack(rights[0][2])
            _learn(next(receive(file)))
            os.close(file)
            for role, own in ("passes", link), ("jobs", job_link):
                send(own, Joined(role, snapshots_cpu + cpu_time(), 0.0, os.getppid()))
            signal.signal(signal.SIGALRM, signal.SIG_IGN)  # A nudge may come before its pass has begun.
            if not sandbox.fork():
                with last_words(link):
                    self._own_end.close()
                    for fd, offset in self._reading.items():
                        reopen(fd, offset)
                    passes.serve(self._rest, self._scene, receive(link), link, job_link)
            os.close(link)
            os.close(job_link)
            with contextlib.suppress(ChildProcessError):
                while os.waitpid(-1, os.WNOHANG)[0]:
                    pass


def _learn(renew: Renew) -> None:
    S.facts.absorb(renew.facts)
    forking.end_if_stuck()
    S.is_importing = True
    for name in () if forking.unfinished_imports() else renew.modules:
        with contextlib.suppress(BaseException):
            importlib.import_module(name)
    S.is_importing = False
    routines.warm(renew.functions)
    forking.carry_on()
