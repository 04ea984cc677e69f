"""Stops the threads that are still running as the record ends, such as daemons.

Python stops them for good a moment later. What they did in between would be in no record, and a resume would repeat it.
Each stops at its next call outside the runtime's own code, and so holds none of the runtime's locks.
"""

from __future__ import annotations

import os
import sys
from contextlib import suppress

from lookahead.process import origin
from lookahead.process.threads import are_green, get_ident, pause
from lookahead.script.patches import wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import FrameType
    from typing import Any

    from lookahead.script.replay.steps import Steps

_PATIENCE = 10.0  # If the process is still there by then, its main thread may be waiting for this one.
_RUNTIME = os.path.dirname(os.path.dirname(origin.__file__)) + os.sep
_EVENTS = {0: "call", 4: "c_call"}  # By their numbers in C.
_states: dict[int, int] = {}  # By thread: the address of its state.
_kept: list[object] = []


def follow(steps: Steps, threading: Any) -> None:
    """Python 3.11 can profile another thread only by the address of its state, so each notes its own."""
    if sys.version_info >= (3, 12):
        return

    @wrap(threading.Thread, "_set_ident")
    def _(set_ident: Any, thread: Any) -> None:
        set_ident(thread)
        _states.pop(get_ident(), None)
        if not (steps.detached or are_green() or isinstance(thread, threading._DummyThread)):
            with steps.quiet, suppress(Exception):  # The script may have barred it.
                import ctypes

                _states[get_ident()] = ctypes.PYFUNCTYPE(ctypes.c_void_p)(("PyThreadState_Get", ctypes.pythonapi))()


def stop(steps: Steps) -> None:
    threading: Any = sys.modules.get("threading")
    if not (threading and origin.other_threads()) or are_green():
        return
    with steps.quiet:
        if sys.version_info >= (3, 12):
            own = sys.getprofile()
            threading.setprofile_all_threads(_hold)
            return sys.setprofile(own)
        with threading._active_limbo_lock, suppress(Exception):  # No thread can end meanwhile.
            for ident in threading._active.keys() & _states.keys():
                _profile(_states[ident])


def _profile(state: int) -> None:
    import ctypes

    def hear(_: object, frame: FrameType, what: int, __: object) -> int:
        _hold(frame, _EVENTS.get(what, ""), None)
        return 0

    address = ctypes.c_void_p
    _kept.append(hook := ctypes.PYFUNCTYPE(ctypes.c_int, address, ctypes.py_object, ctypes.c_int, address)(hear))
    ctypes.pythonapi._PyEval_SetProfile(address(state), hook, None)


def _hold(frame: FrameType, event: str, _: object) -> None:
    caller = frame.f_back if event == "call" else frame if event == "c_call" else None
    while caller and not origin.is_users(file := caller.f_code.co_filename):
        caller = None if file.startswith(_RUNTIME) else caller.f_back
    if caller:
        pause(_PATIENCE)
        sys.setprofile(None)
