"""Writes through a file that is already open, by a cluster's script that may have slept through a takeover."""

from __future__ import annotations

import sys
from _io import FileIO
from _weakref import ref

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.files.handle import Handle
    from lookahead.script.files.recorder import Recorder


def before_write(recorder: Recorder, handle: Handle | None) -> None:
    """Returns only if the run is still this attempt's, or no other attempt can see the file."""
    if recorder.is_fresh and handle and handle.scratch < 0 and not (handle.is_rebuilt or sys.is_finalizing()):
        recorder.make_sure()


def guard(recorder: Recorder, handle: Handle, raw: Any, is_on: Callable[[], bool]) -> None:
    """Put the check before each of a raw file's writes."""
    if not recorder.is_fresh or handle.is_rebuilt or type(raw) is not FileIO:
        return
    alive: Callable[[], Any] = ref(raw)  # One that is not in a cycle yet must not be kept alive.
    plain = raw.write if "close" in vars(raw) else lambda data: FileIO.write(alive(), data)

    def write(data: Any, /) -> Any:
        if is_on():
            before_write(recorder, handle)
        return plain(data)

    vars(raw)["write"] = write
