"""When a sidecar starts up. That takes more CPU than many scripts do in all, so it must not take theirs.

One that its script is waiting for starts at once. The others take turns, of which there is one for each two cores,
and take none while a crowd of runs is starting.
"""

from __future__ import annotations

import fcntl
import gc
import os
import select
import time
from contextlib import closing, suppress

from lookahead.core import wire
from lookahead.core.messages import Began, Exit, Forked, Made, Need, Park
from lookahead.core.settings import Settings, state_folder

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_BACKLOG = 1 << 22  # The most bytes of the script's that are kept for later.
_PAUSE = 0.1
_CROWD_SECONDS = 0.5  # After the latest run has arrived.
_WAIT_TO_END = 0.2


def stand_by(fd: int, pid: int, settings: Settings, script: str, args: tuple[str, ...], terminal: int | None) -> None:
    """`pid` is the script's."""
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    batch = _switch_policy("SCHED_OTHER", "SCHED_BATCH")
    turn = os.open(os.path.join(state_folder(), "turns"), os.O_WRONLY | os.O_CREAT, 0o600)
    os.utime(turn)
    arrived = os.fstat(turn).st_mtime
    if cores == 1:
        select.select([fd], [], [])  # Until the script's first call, it is using that core.
    reader, heard, made = wire.reader(), bytearray(), []
    pause = _PAUSE if _lacks_cpu(pid) else 0.0  # In which the rest of a crowd arrives.
    try_at = time.monotonic() + pause
    while len(heard) < _BACKLOG:
        if select.select([fd], [], [], pause)[0]:
            heard += (data := os.read(fd, 1 << 16))
            reader.feed(data)
            news = list(reader)
            made += [message for message in news if type(message) is Made]
            if not data or any(map(_is_urgent, news)):
                break
            if news and type(last := news[-1]) is Exit:
                if terminal is not None and made:
                    _sum_up(settings.run_id, terminal, made, last)
                if pause:  # The rest of its crowd is likely to be ending too.
                    time.sleep(_WAIT_TO_END)
                return _record_end(settings.run_id, script, args, made, last)
        if time.monotonic() >= try_at:
            latest = os.fstat(turn).st_mtime
            in_crowd = latest != arrived and 0 <= time.time() - latest < _CROWD_SECONDS and _lacks_cpu(pid)
            if not in_crowd and _take_turn(turn, cores):
                break
            pause, try_at = _PAUSE, time.monotonic() + _PAUSE
    from lookahead.local import sidecar

    if batch:
        _switch_policy("SCHED_BATCH", "SCHED_OTHER")
    gc.freeze()
    gc.enable()
    return sidecar.serve(fd, settings, script, args, terminal, bytes(heard), turn)


def _is_urgent(message: Any) -> bool:
    return type(message) in (Need, Park, Forked) or (type(message) is Began and message.awaits_snapshot)


def _lacks_cpu(pid: int) -> bool:
    """Whether a process has waited for a core for over half as long as it has run."""
    try:
        with open(f"/proc/{pid}/schedstat", "rb") as file:
            ran, waited, _ = map(int, file.read().split())
    except (OSError, ValueError):
        return False
    return waited > ran / 2


def _take_turn(fd: int, cores: int) -> bool:
    """It lasts until `fd` is closed."""
    for turn in range(max(1, cores // 2)):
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


def _sum_up(run: str, terminal: int, made: list[Made], end: Exit) -> None:
    import signal

    from lookahead.report.live import Live
    from lookahead.store.record import span_of
    from lookahead.store.sqlite import launched

    live = Live(run, terminal, began=launched(run))
    live.spans += map(span_of, made)
    live.finish(end.code == -signal.SIGINT)


def _record_end(run: str, script: str, args: tuple[str, ...], made: list[Made], end: Exit) -> None:
    """The script has ended without needing anything, and its trail has all of its results."""
    from lookahead.store.base import Batch, Ending
    from lookahead.store.record import span_of, timeline_row
    from lookahead.store.sqlite import SqliteStore

    with closing(SqliteStore(run)) as store, suppress(StopIteration):
        epoch = store.begin(script, args)
        rows = [timeline_row(epoch, 0, [*map(span_of, made)])] if made else []
        batch = Batch(run, epoch, rows, ending=Ending(end.code, None, end.notes))
        store.write([batch]).send(None)  # It never awaits, so it needs no event loop.
