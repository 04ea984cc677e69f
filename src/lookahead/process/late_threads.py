"""Lets the runtime start its own threads, which an exit handler's calls need too.

Python 3.12.0 to 3.12.2 refuse new threads even before they run exit handlers.
"""

from __future__ import annotations

import sys
from contextlib import contextmanager

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

_REFUSES_EARLY = (3, 12) <= sys.version_info[:3] <= (3, 12, 2)
# In those versions, this word of a `PyInterpreterState` has the flags `_initialized` and `finalizing`.
_FLAGS, _RUNNING, _EXITING = 5, 1, 1 << 32 | 1


@contextmanager
def allowed() -> Iterator[None]:
    if not _REFUSES_EARLY or sys.is_finalizing():
        yield
        return
    from lookahead.process import cpython

    interpreter = cpython.function("PyInterpreterState_Get")
    interpreter.restype = cpython.Word
    words = cpython.words(_FLAGS + 1).from_address(interpreter())
    if is_exiting := words[_FLAGS] == _EXITING:
        words[_FLAGS] = _RUNNING
    try:
        yield
    finally:
        if is_exiting:
            words[_FLAGS] = _EXITING
