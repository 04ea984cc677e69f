"""Threads as the runtime needs them, whatever the script has since done to `_thread`, `select` and `time`.

The runtime takes these names from here, where they were bound before the script began. A script that has made its
threads green, as gevent and eventlet do, runs many on one real thread. Each of those then counts as a thread, and the
runtime's waits give way to the others.
"""

from __future__ import annotations

import _signal
import _thread
import select
import sys
import time
from _contextvars import ContextVar
from _thread import RLock as RLock
from _thread import _local
from _thread import allocate_lock as allocate_lock
from _thread import get_ident as _real_ident
from _thread import start_new_thread as start_new_thread
from contextlib import contextmanager
from time import sleep as _real_sleep

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator
    from typing import Any

CROWD = 16
"""So many threads or calls at once are a crowd, whose members must not all be woken or looked at for one of them."""
made_way: ContextVar[Any] = ContextVar("lookahead.made_way", default=None)
"""The lock on which an event loop waits while this thread begins a request for it."""
starting: set[Any] = set()
"""Those locks, of the threads that have yet to sleep for the first time."""
POLLIN, POLLOUT = 1, 4
poll: Callable[[], Any] = getattr(select, "poll", None)  # type: ignore[assignment]
get_ident: Callable[[], int] = staticmethod(_real_ident)
"""It is wrapped, so that `allow_green` can change what it does for all who have imported it."""
_FOR_ANY_THREAD = "ABRT", "BUS", "FPE", "ILL", "SEGV", "SYS", "TRAP", "TTIN", "TTOU"  # What its own acts bring on it.
_SCRIPTS_SIGNALS = _signal.valid_signals() - {getattr(_signal, f"SIG{name}") for name in _FOR_ANY_THREAD}


@contextmanager
def without_signals() -> Iterator[None]:
    """A thread that is started in this takes no signal that the script has blocked, and gets no `SIGPIPE`."""
    mask = _signal.pthread_sigmask(_signal.SIG_BLOCK, ())
    try:
        _signal.pthread_sigmask(_signal.SIG_BLOCK, _SCRIPTS_SIGNALS)
        yield
    finally:
        _signal.pthread_sigmask(_signal.SIG_SETMASK, mask)


def are_green() -> bool:
    return _thread.get_ident is not _real_ident and "greenlet" in sys.modules


def allow_green(greenlet: Any) -> None:
    """Call with that module, once it has been imported."""
    current = greenlet.getcurrent

    def ident() -> int:
        if _thread.get_ident is _real_ident or sys.is_finalizing() or current().parent is None:
            return _real_ident()
        return id(current())

    get_ident.__init__(ident)  # type: ignore[call-arg]


class Local:
    """A value of its own for each thread, at first None."""

    def __init__(self) -> None:
        self._real = _local()

    def get(self) -> Any:
        return self._holder().__dict__.get("lookahead_value")

    def set(self, value: Any) -> None:
        self._holder().lookahead_value = value

    def _holder(self) -> Any:
        return self._real if get_ident() == _real_ident() else sys.modules["greenlet"].getcurrent()


def step_aside() -> None:
    """This thread is about to sleep, so an event loop that has made way for it may go on."""
    if (lock := made_way.get()) in starting:
        starting.discard(lock)
        lock.release()


@contextmanager
def keeping_way() -> Iterator[None]:
    """Around a wait that is over in a moment, for which it is not worth stepping aside."""
    token = made_way.set(None)
    try:
        yield
    finally:
        made_way.reset(token)


def pause(seconds: float) -> None:
    step_aside()
    (time.sleep if are_green() else _real_sleep)(seconds)


def lock_to_wait_on() -> Any:
    return _thread.allocate_lock() if are_green() else allocate_lock()


def wait_for_events(events: dict[int, int], seconds: float) -> list[int]:
    """The descriptors that have one of their poll events within this time."""
    if not are_green():
        poller = poll()
        for fd, wanted in events.items():
            poller.register(fd, wanted)
        return [fd for fd, _ in poller.poll(seconds * 1000)]
    waiting = ([fd for fd, wanted in events.items() if wanted & event] for event in (POLLIN, POLLOUT))
    readable, writable, _ = select.select(next(waiting), next(waiting), [], seconds)
    return readable + writable
