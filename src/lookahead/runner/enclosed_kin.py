"""Finds a team's script and its processes from outside their walls, where they have other ids."""

from __future__ import annotations

import asyncio
import ctypes
import os
import socket
import struct
import weakref
from contextlib import suppress
from typing import Any

from lookahead.agent.kin import Kin
from lookahead.process import proc
from lookahead.purity import workers

_CREDENTIALS = struct.Struct("3i")  # A process, a user and a group.
_POLICY = 38  # The place of the scheduling policy in `proc.status`.
_SUPPLY_SECONDS = 5.0
_PIDFD_SEND_SIGNAL = 424  # conda's builds of Python leave it out of `signal`.


class SocketSupply:
    """New Unix sockets of the network inside a `moat`, which sends them ahead of need."""

    def __init__(self) -> None:
        self._link, self.far_end = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._link.settimeout(_SUPPLY_SECONDS)
        weakref.finalize(self, self._link.close)

    def take(self) -> socket.socket | None:
        """Return None once the moat has ended, and its scripts with it."""
        if not (fds := socket.recv_fds(self._link, 1, 1)[1]):
            return None
        os.set_inheritable(fds[0], False)
        return socket.socket(fileno=fds[0])


class EnclosedKin(Kin):
    """The script's processes are those of its namespace of process ids."""

    def __init__(self, supply: SocketSupply | None) -> None:
        self.table, self._namespace, self._supply = "nowhere/", "", supply

    def new_socket(self) -> socket.socket:
        return (self._supply.take() if self._supply else None) or super().new_socket()

    def locate(self, script: int) -> None:
        self.table, self._namespace = f"{script}/root/proc/", _namespace_of(script)

    def peer(self, connection: Any) -> int:
        pid = _CREDENTIALS.unpack(connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size))[0]
        return sum(proc.nested_ids(pid)[-1:]) if self._namespace and _namespace_of(pid) == self._namespace else 0

    def ancestors(self, pid: int) -> list[int]:
        return proc.ancestors(pid, self.table)

    def cancel_worker(self, pid: int) -> None:
        task = f"{self.table}{pid:d}"
        with suppress(OSError):
            if proc.status(task)[_POLICY:][:1] == [b"%d" % os.SCHED_IDLE]:
                process = os.open(f"/proc/{task}", os.O_DIRECTORY)
                try:
                    ctypes.CDLL(None).syscall(_PIDFD_SEND_SIGNAL, process, int(workers.CANCEL), None, 0)
                finally:
                    os.close(process)


def _namespace_of(pid: int) -> str:
    try:
        return os.readlink(f"/proc/{pid}/ns/pid")
    except OSError:
        return ""


async def first_sender(connection: socket.socket) -> int:
    """Wait for data on a socket that has `SO_PASSCRED`, and return our id for its sender, or 0 if it has hung up."""
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(connection)
    data, extras, _, _ = connection.recvmsg(1, socket.CMSG_SPACE(_CREDENTIALS.size), socket.MSG_PEEK)
    return int(_CREDENTIALS.unpack(extras[0][2])[0]) if data else 0
