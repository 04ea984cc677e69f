"""Keeps the runtime's own child processes from the script: they run none of its fork handlers, and send no SIGCHLD."""

from __future__ import annotations

import _signal
import os
import posix
import sys
from _thread import RLock, get_ident
from functools import partial

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Container

is_shadow = False
is_sealed = False
"""This process does local work for the script, and has to end if that does more than compute."""
kept: list[object] = []
"""In a shadow, what the script's other threads held."""
_deafness = RLock()
_SIGACTION_BYTES = 256  # More than any C library's structure. All zeros is the default action.
_register = os.register_at_fork
_STANDARD = os.path.dirname(os.__file__) + os.sep


class _Unnoticed:
    thread: int | None = None

    def __enter__(self) -> None:
        self.thread = get_ident()

    def __exit__(self, *_: object) -> None:
        self.thread = None


unnoticed = _Unnoticed()
forking = RLock()
"""Held while the runtime has a child of its own."""
stolen: set[int] = set()
"""Those that a thread of the script's has reaped, as it waited for any child."""


def reap(child: int) -> None:
    """Call while holding `forking`."""
    try:
        posix.waitpid(child, 0)
    except ChildProcessError:
        stolen.add(child)


def was_ours(pid: int) -> bool:
    if is_shadow:
        return False
    with forking:
        is_ours = pid in stolen
        stolen.discard(pid)
    return is_ours


class Unheard:
    """Around the start and the reaping of a child. The script gets a SIGCHLD afterwards if one of its own has ended."""

    def __init__(self, blocked: Container[int] | None = None) -> None:
        """`blocked` has the signals that the script blocks, if this thread now blocks others."""
        blocked = _signal.pthread_sigmask(_signal.SIG_BLOCK, ()) if blocked is None else blocked
        self._is_needed = callable(_signal.getsignal(_signal.SIGCHLD)) or _signal.SIGCHLD in blocked

    def __enter__(self) -> None:
        if self._is_needed:
            import ctypes  # `signal.signal` works on the main thread only.

            self._set, self._action = ctypes.CDLL(None).sigaction, ctypes.create_string_buffer(_SIGACTION_BYTES)
            _deafness.acquire()
            self._set(_signal.SIGCHLD, bytes(_SIGACTION_BYTES), self._action)

    def __exit__(self, *_: object) -> None:
        if self._is_needed:
            self._set(_signal.SIGCHLD, bytes(_SIGACTION_BYTES), None)  # That drops one which is pending.
            self._set(_signal.SIGCHLD, self._action, None)
            _deafness.release()
            try:
                if posix.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                    posix.kill(os.getpid(), _signal.SIGCHLD)
            except ChildProcessError:
                pass


def register(**handlers: Callable[[], object]) -> None:
    """For `os.register_at_fork`. Python's own handlers, and the runtime's, keep locks and seeds in order."""
    names = sys._getframe(1).f_globals
    file = str(names.get("__file__"))
    is_standard = file.startswith(_STANDARD) and "-packages" + os.sep not in file
    if not (is_standard or str(names.get("__name__")).startswith("lookahead.")):
        handlers = {when: partial(_run, one) if callable(one) else one for when, one in handlers.items()}
    _register(**handlers)


def _run(handler: Callable[[], object]) -> None:
    if unnoticed.thread != get_ident():
        handler()


def end_if_sealed() -> None:
    if is_sealed:
        posix._exit(1)
