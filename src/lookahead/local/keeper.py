"""A local run with limits: the process that the user started stays behind as the script's parent, as `timeout` does."""

from __future__ import annotations

import os
import resource
import signal
import struct
import time
from contextlib import suppress

from lookahead.core import vault
from lookahead.core.errors import say
from lookahead.core.limits import verdict
from lookahead.core.settings import Settings, run_folder
from lookahead.record import logs
from lookahead.runner import family

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import NoReturn

_PASSED_ON = {signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2}
_AWAITED = {*_PASSED_ON, signal.SIGCHLD}
_QUEUED = struct.Struct("dd")  # Seconds waited for quota so far, and when the present wait began, or 0.
_FROM_TERMINAL = 0x80  # SI_KERNEL. Such a signal has gone to the whole process group.


def fork(settings: Settings) -> None:
    """Returns in the script's process only."""
    take_verdict(settings.run_id)  # An earlier attempt's sidecar may have died before it could.
    _write_queued(settings.run_id, 0.0, 0.0)
    blocked = signal.pthread_sigmask(signal.SIG_BLOCK, _AWAITED)
    on_child = signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    if script := family.fork():
        _keep(script, settings)
    signal.signal(signal.SIGCHLD, on_child)
    signal.pthread_sigmask(signal.SIG_SETMASK, blocked)


def take_verdict(run: str) -> int | None:
    """The exit code of the attempt that has just ended, if a limit stopped it."""
    with suppress(FileNotFoundError, ValueError), open(_verdict_file(run)) as file:
        os.unlink(file.name)
        return int(file.read())
    return None


def queue_notes(run: str) -> Callable[[bool], None]:
    """For the sidecar to call as the script begins and ceases to wait for quota, which no time limit counts."""
    total = since = 0.0

    def note(waiting: bool) -> None:
        nonlocal total, since
        now = time.monotonic()
        total, since = total + (now - since if since else 0.0), now if waiting else 0.0
        _write_queued(run, total, since)

    return note


def _write_queued(run: str, total: float, since: float) -> None:
    with suppress(OSError), open(os.open(_queued_file(run), os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(_QUEUED.pack(total, since))


def _seconds_queued(run: str) -> float:
    with suppress(OSError, struct.error), open(_queued_file(run), "rb") as file:
        total, since = _QUEUED.unpack(file.read())
        return float(total + (time.monotonic() - since if since else 0.0))
    return 0.0


def _queued_file(run: str) -> str:
    return os.path.join(run_folder(run), "queued")


def _verdict_file(run: str) -> str:
    return os.path.join(run_folder(run), "verdict")


def _keep(script: int, settings: Settings) -> NoReturn:
    watched = family.Family(
        script, settings.time_limit, settings.memory_limit, lambda: _seconds_queued(settings.run_id)
    )
    while (code := watched.code()) is None:
        if cause := watched.passed():
            family.kill_descendants()
            _stop(settings.run_id, *verdict(cause, settings.time_limit, settings.memory_limit))
        news = signal.sigtimedwait(_AWAITED, watched.pause())
        if news and news.si_signo in _PASSED_ON and not _script_has_it(news):
            os.kill(script, news.si_signo)
    if code < 0:
        _die_of(-code)
    os._exit(code)


def _script_has_it(news: signal.struct_siginfo) -> bool:
    """A terminal that hangs up tells only the leader of its session."""
    return news.si_code == _FROM_TERMINAL and not (news.si_signo == signal.SIGHUP and os.getsid(0) == os.getpid())


def _stop(run: str, code: int, reason: str) -> NoReturn:
    """This process holds the script's socket too, so the sidecar looks for the verdict only after it is written."""
    say(reason)
    with suppress(OSError), open(os.open(_verdict_file(run), os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
        file.write(str(code))
    with suppress(OSError):
        vault.append(logs.begin(run_folder(run), logs.NAMES[2]), vault.current(), f"lookahead: {reason}\n".encode())
    os._exit(code)


def _die_of(number: int) -> None:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # A core dump of the script must not be written over.
    if number != signal.SIGKILL:
        signal.signal(number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [number])
    os.kill(os.getpid(), number)
