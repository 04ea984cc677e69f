"""When a sidecar starts up. That takes more CPU than many scripts do in all, so it must not take theirs."""

from __future__ import annotations

import _socket
import fcntl
import os
import select
from contextlib import suppress

from lookahead.core.settings import state_folder

_URGENT = b"Need", b"Exit", b"Park", b"Forked"  # As they appear in the packed messages.
_BACKLOG = 1 << 13  # More unread bytes than this could soon fill the socket.
_PAUSE_MS = 20


class Turn:
    """Entered once the script needs its sidecar, or there is a core to spare for starting it.

    Sidecars that nobody waits for yet take turns on half of the cores.
    """

    def __init__(self, fd: int) -> None:
        self._fd = fd
        self._turns = os.open(os.path.join(state_folder(), "turns"), os.O_WRONLY | os.O_CREAT, 0o600)

    def __enter__(self) -> None:
        cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
        if cores == 1:
            select.select([self._fd], [], [])  # Until the script's first call, it is using that core.
        hang_up = select.poll()
        hang_up.register(self._fd, 0)
        while not (self._take_turn(max(1, cores // 2)) or self._is_urgent() or hang_up.poll(_PAUSE_MS)):
            pass
        self._policy = self._switch_policy("SCHED_OTHER", "SCHED_BATCH")

    def __exit__(self, *_: object) -> None:
        if self._policy:
            self._switch_policy("SCHED_BATCH", "SCHED_OTHER")
        os.close(self._turns)

    def _take_turn(self, turns: int) -> bool:
        for turn in range(turns):
            with suppress(BlockingIOError, PermissionError):
                fcntl.lockf(self._turns, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, turn)
                return True
        return False

    def _is_urgent(self) -> bool:
        link = _socket.socket(fileno=self._fd)
        try:
            unread = link.recv(_BACKLOG, _socket.MSG_PEEK | _socket.MSG_DONTWAIT)
        except BlockingIOError:
            return False
        finally:
            link.detach()
        return len(unread) == _BACKLOG or any(name in unread for name in _URGENT)

    @staticmethod
    def _switch_policy(old: str, new: str) -> bool:
        """A batch process gets its usual share of the CPU, but gives way to one that wakes."""
        with suppress(AttributeError, OSError):
            if os.sched_getscheduler(0) == getattr(os, old):
                os.sched_setscheduler(0, getattr(os, new), os.sched_param(0))
                return True
        return False
