"""Tells any thread of a signal whose handler has yet to run, as while the main thread is in a long call of C code.

Python writes each signal's number to its wake-up descriptor as the kernel delivers it, for which the main thread needs
a core. Ours serves whenever the script has set none.
"""

from __future__ import annotations

import _signal
import _thread
import os
import posix
import sys
import time
from contextlib import suppress

from lookahead.process import descriptors, proc
from lookahead.script.patches import wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Collection
    from typing import Any

_NONE, _PIPE_SIZE = -1, 1 << 16
_DELIVERY = 0.001  # Seconds on a core, within which a thread has passed on a signal that it had taken.
_PAUSE, _MOST_PAUSES = 0.0005, 4000  # The kernel may hold the main thread until the one that waits has gone on.
_sleep, _ident = time.sleep, _thread.get_ident  # The script may make these green.


class Arrivals:
    def __init__(self) -> None:
        """Make it on the main thread."""
        self._reader, self._writer = map(descriptors.keep, posix.pipe2(os.O_NONBLOCK))
        self._pid, self._set = posix.getpid(), _signal.set_wakeup_fd
        self._main = _ident()
        self._set_for_script(_NONE)
        wrap(_signal, "set_wakeup_fd")(lambda _, fd, /, **options: self._set_for_script(fd, **options))
        if signal := sys.modules.get("signal"):
            vars(signal)["set_wakeup_fd"] = _signal.set_wakeup_fd
        os.register_at_fork(after_in_child=self._leave)

    def includes(self, numbers: Collection[int]) -> bool:
        """Tell whether one of these has been sent since the last `take`, even if it is still on its way."""
        mask, pid = sum(1 << number - 1 for number in numbers), self._pid
        if sys.platform == "linux" and posix.getpid() == pid and _ident() != self._main:
            clock = time.pthread_getcpuclockid(self._main)
            enough = proc.clock_gettime(clock) + _DELIVERY
            for _ in range(_MOST_PAUSES):
                if not self._is_main_awake() or proc.clock_gettime(clock) > enough:
                    break
                if proc.undelivered(pid) & mask:
                    return True
                _sleep(_PAUSE)
        return any(number in numbers for number in self.take())

    def _is_main_awake(self) -> bool:
        """A signal wakes it as it is sent, so one that sleeps has none to pass on."""
        return proc.status(f"self/task/{self._pid}")[:1] in ([b"R"], [b"D"])

    def take(self) -> bytes:
        """Return the numbers of those that have been delivered since the last time."""
        with suppress(OSError):
            if posix.getpid() == self._pid:
                return posix.read(self._reader, _PIPE_SIZE)
        return b""

    def _set_for_script(self, fd: int, **options: Any) -> int:
        is_ours = fd == _NONE and posix.getpid() == self._pid
        old: int = self._set(self._writer, warn_on_full_buffer=False) if is_ours else self._set(fd, **options)
        self.is_set = is_ours
        return _NONE if old == self._writer else old

    def _leave(self) -> None:
        if self.is_set:
            self._set_for_script(_NONE)
