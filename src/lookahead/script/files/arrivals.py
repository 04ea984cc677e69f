"""Tells any thread of a signal whose handler has yet to run, as while the main thread is in a long call of C code.

Python writes each signal's number to its wake-up descriptor at once. Ours serves whenever the script has set none.
"""

from __future__ import annotations

import _signal
import os
import posix
import sys
from contextlib import suppress

from lookahead.process import descriptors
from lookahead.script.patches import wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_NONE, _PIPE_SIZE = -1, 1 << 16


class Arrivals:
    def __init__(self) -> None:
        """Make it on the main thread."""
        self._reader, self._writer = map(descriptors.keep, posix.pipe2(os.O_NONBLOCK))
        self._pid, self._set = posix.getpid(), _signal.set_wakeup_fd
        self._set_for_script(_NONE)
        wrap(_signal, "set_wakeup_fd")(lambda _, fd, /, **options: self._set_for_script(fd, **options))
        if signal := sys.modules.get("signal"):
            vars(signal)["set_wakeup_fd"] = _signal.set_wakeup_fd
        os.register_at_fork(after_in_child=self._leave)

    def take(self) -> bytes:
        """Return the numbers of those that have come since the last time."""
        with suppress(OSError):
            if posix.getpid() == self._pid:
                return posix.read(self._reader, _PIPE_SIZE)
        return b""

    def _set_for_script(self, fd: int, **options: Any) -> int:
        is_ours = fd == _NONE and posix.getpid() == self._pid
        old: int = self._set(self._writer, warn_on_full_buffer=False) if is_ours else self._set(fd, **options)
        self._is_set = is_ours
        return _NONE if old == self._writer else old

    def _leave(self) -> None:
        if self._is_set:
            self._set_for_script(_NONE)
