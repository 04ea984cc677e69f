"""The helper process until it has become the sidecar. Its imports pause while a crowd of runs needs the CPU."""

from __future__ import annotations

import gc
import os
import select
import time
from contextlib import suppress

from lookahead.core import unrecorded, vault, wire
from lookahead.core.messages import Exit, Made
from lookahead.core.settings import Settings, run_folder
from lookahead.local import aftermath
from lookahead.local.crowd import BACKLOG, PAUSE, Crowd, is_urgent
from lookahead.process.bytecode import import_together

Args = tuple[str, ...]

_IMPORTS = "re", "typing", "threading", "logging", "socket", "ssl", "inspect", "asyncio", "sqlite3", "pathlib"


def attend(
    fd: int, pid: int, settings: Settings, script: str, args: Args, terminal: int | None, crowd: Crowd | None
) -> None:
    """The whole life of the helper process of the script `pid`. With no `crowd`, the sidecar starts at once."""
    await_tidy = aftermath.watch(pid, run_folder(settings.run_id))
    link = os.fstat(fd)
    _stand_by(fd, settings, script, args, terminal, crowd)
    with suppress(OSError):  # The script may be waiting for it to close.
        if os.path.samestat(link, os.fstat(fd)):
            os.close(fd)
    await_tidy()


def _stand_by(fd: int, settings: Settings, script: str, args: Args, terminal: int | None, crowd: Crowd | None) -> None:
    cores = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    batch = _switch_policy("SCHED_OTHER", "SCHED_BATCH")
    folder = run_folder(settings.run_id)
    if os.path.exists(unrecorded.path_in(folder)):
        from lookahead.store.sqlite import adopt

        adopt(folder)
    if cores == 1:
        select.select([fd], [], [])  # Until the script's first call, it is using that core.
    reader, heard, made = wire.reader(), bytearray(), []
    pause, heard_at, imports = 0.0, time.monotonic(), iter(_IMPORTS)
    while crowd and len(heard) < BACKLOG:
        if select.select([fd], [], [], pause)[0]:
            heard += (data := os.read(fd, 1 << 16))
            heard_at = time.monotonic()
            reader.feed(data)
            news = list(reader)
            made += [message for message in news if type(message) is Made]
            if not data or any(map(is_urgent, news)):
                break
            if news and type(last := news[-1]) is Exit:
                if terminal is not None and made:
                    _sum_up(settings.run_id, terminal, made, last)
                file = unrecorded.begin(folder, settings.run_id, script, args)
                return vault.append(file, vault.current(), bytes(heard))
        if pause or crowd.is_here():
            if crowd.take_turn(time.monotonic() - heard_at):
                break
            pause = PAUSE
        elif name := next(imports, None):
            __import__(name)
        else:
            break
    import_together("sidecar", "lookahead.local.sidecar")
    from lookahead.local import sidecar

    if batch:
        _switch_policy("SCHED_BATCH", "SCHED_OTHER")
    gc.freeze()
    gc.enable()
    return sidecar.serve(fd, settings, script, args, terminal, bytes(heard))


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
