"""When a sidecar starts up. That takes more CPU than many scripts do in all, so it must not take theirs."""

from __future__ import annotations

import _socket
import fcntl
import gc
import os
import select
from contextlib import closing, suppress

from lookahead.core import wire
from lookahead.core.messages import Exit, Forked, Need, Park
from lookahead.core.settings import Settings, state_folder

_BACKLOG = 1 << 14  # More unread bytes than this could soon fill the socket.
_PAUSE_MS = 20


def stand_by(fd: int, settings: Settings, script: str, args: tuple[str, ...], terminal: int | None) -> None:
    """Start once the script needs its sidecar, or there is a core to spare: those that can wait take turns."""
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    if cores == 1:
        select.select([fd], [], [])  # Until the script's first call, it is using that core.
    hang_up = select.poll()
    hang_up.register(fd, 0)
    with open(os.open(os.path.join(state_folder(), "turns"), os.O_WRONLY | os.O_CREAT, 0o600), "wb") as turns:
        reader, seen = wire.reader(), b""
        while len(data := _peek(fd)) < _BACKLOG:
            reader.feed(data[len(seen) :])
            seen, unread = data, list(reader)
            if any(type(message) in (Need, Park, Forked) for message in unread):
                break
            if unread and type(last := unread[-1]) is Exit:
                return _record_end(settings.run_id, script, args, last.code)
            if _take_turn(turns.fileno(), max(1, cores // 2)) or (hang_up.poll(_PAUSE_MS) and _peek(fd) == data):
                break
        batch = _switch_policy("SCHED_OTHER", "SCHED_BATCH")
        from lookahead.local import sidecar

        if batch:
            _switch_policy("SCHED_BATCH", "SCHED_OTHER")
    gc.freeze()
    gc.enable()
    return sidecar.serve(fd, settings, script, args, terminal)


def _peek(fd: int) -> bytes:
    """What the script has said so far, which stays on the socket."""
    link = _socket.socket(fileno=fd)
    try:
        return link.recv(_BACKLOG, _socket.MSG_PEEK | _socket.MSG_DONTWAIT)
    except BlockingIOError:
        return b""
    finally:
        link.detach()


def _take_turn(fd: int, turns: int) -> bool:
    for turn in range(turns):
        with suppress(BlockingIOError, PermissionError):
            fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, turn)
            return True
    return False


def _switch_policy(old: str, new: str) -> bool:
    """A batch process gets its usual share of the CPU, but gives way to one that wakes."""
    with suppress(AttributeError, OSError):
        if os.sched_getscheduler(0) == getattr(os, old):
            os.sched_setscheduler(0, getattr(os, new), os.sched_param(0))
            return True
    return False


def _record_end(run: str, script: str, args: tuple[str, ...], code: int) -> None:
    """The script has ended without needing anything, and its trail has all of its results."""
    from lookahead.store.base import Batch, Ending
    from lookahead.store.sqlite import SqliteStore

    with closing(SqliteStore(run)) as store, suppress(StopIteration):
        batch = Batch(run, store.begin(script, args), (), ending=Ending(code, None, {}))
        store.write([batch]).send(None)  # It never awaits, so it needs no event loop.
