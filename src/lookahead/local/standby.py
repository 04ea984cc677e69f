"""When a sidecar starts up. That takes more CPU than many scripts do in all, so it must not take theirs.

One that its script is waiting for starts at once. The others take turns, of which there is one for each two cores.
"""

from __future__ import annotations

import fcntl
import gc
import os
import select
import time
from contextlib import suppress

from lookahead.core import unrecorded, wire
from lookahead.core.messages import Began, Exit, Forked, Made, Need, Park
from lookahead.core.settings import Settings, run_folder, state_folder
from lookahead.local import aftermath

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

Args = tuple[str, ...]

BACKLOG = 1 << 22  # The most bytes of the script's that are kept for later.
_PAUSE = 0.1


def turns_file() -> str:
    """Its locks are the turns. Its time is when a run last arrived in a crowd, or woke its sidecar there."""
    return os.path.join(state_folder(), "turns")


def attend(
    fd: int, pid: int, settings: Settings, script: str, args: Args, terminal: int | None, is_due: bool = False
) -> None:
    """The whole life of the helper process of the script `pid`. A sidecar that `is_due` needs no turn."""
    await_tidy = aftermath.watch(pid, run_folder(settings.run_id))
    link = os.fstat(fd)
    _stand_by(fd, settings, script, args, terminal, is_due)
    with suppress(OSError):  # The script may be waiting for it to close.
        if os.path.samestat(link, os.fstat(fd)):
            os.close(fd)
    await_tidy()


def _stand_by(fd: int, settings: Settings, script: str, args: Args, terminal: int | None, is_due: bool) -> None:
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    batch = _switch_policy("SCHED_OTHER", "SCHED_BATCH")
    folder, turn = run_folder(settings.run_id), os.open(turns_file(), os.O_WRONLY | os.O_CREAT, 0o600)
    if os.path.exists(unrecorded.path_in(folder)):
        from lookahead.store.sqlite import adopt

        adopt(folder)
    if cores == 1:
        select.select([fd], [], [])  # Until the script's first call, it is using that core.
    reader, heard, made = wire.reader(), bytearray(), []
    pause, try_at = 0.0, 0.0
    while not is_due and len(heard) < BACKLOG:
        if select.select([fd], [], [], pause)[0]:
            heard += (data := os.read(fd, 1 << 16))
            reader.feed(data)
            news = list(reader)
            made += [message for message in news if type(message) is Made]
            if not data or any(map(is_urgent, news)):
                break
            if news and type(last := news[-1]) is Exit:
                if terminal is not None and made:
                    _sum_up(settings.run_id, terminal, made, last)
                return unrecorded.add(unrecorded.begin(folder, settings.run_id, script, args), heard)
            if any(type(message) is Began and not message.key for message in news):  # It may well be a request.
                break
        if time.monotonic() >= try_at:
            if _take_turn(turn, cores):
                break
            pause, try_at = _PAUSE, time.monotonic() + _PAUSE
    from lookahead.local import sidecar

    if batch:
        _switch_policy("SCHED_BATCH", "SCHED_OTHER")
    gc.freeze()
    gc.enable()
    return sidecar.serve(fd, settings, script, args, terminal, bytes(heard), turn)


def is_urgent(message: Any) -> bool:
    return type(message) in (Need, Park, Forked) or (type(message) is Began and message.awaits_snapshot)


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
