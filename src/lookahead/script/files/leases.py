"""Changes to shared files by a cluster's script that may have slept through a takeover."""

from __future__ import annotations

import posix
import sys
from _io import FileIO
from _signal import SIGKILL
from _weakref import ref
from contextlib import suppress

from lookahead.core import proc
from lookahead.script.files import notes
from lookahead.script.files.recorder import machine

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.files.earlier import Note
    from lookahead.script.files.handle import Handle
    from lookahead.script.files.recorder import Recorder


def take_deaths(saved: list[Note]) -> tuple[list[Note], dict[int, int]]:
    """The scripts' own notes, and by attempt, when a runner saw it die. No note of such an attempt is lost."""
    kept: list[Note] = []
    deaths: dict[int, int] = {}
    attempt, pid, has_window = -1, (), False
    for note in saved:
        if note[0] == notes.ATTEMPT:
            attempt, pid, has_window = attempt + 1, note[5:6], False
        elif note[0] == notes.WINDOW:
            has_window = bool(note[1])
        if note[0] != notes.KILLED:
            kept.append(note)
        elif note[1:2] == pid:
            deaths[attempt] = note[2]
            kept += [(notes.WINDOW, 0, False)] * has_window
    return kept, deaths


def end_sleepers(recorder: Recorder) -> None:
    """Kill the run's earlier scripts that are stopped on this machine. One may have stopped just after its check."""
    for attempt in recorder.earlier.attempts if recorder.earlier.disks else ():
        if len(attempt) > 5 and tuple(attempt[:2]) == machine():
            pid, born = attempt[4:6]
            if proc.identity(pid) == (pid, born) and proc.status(pid)[:1] in ([b"T"], [b"t"], [b"D"]):
                with suppress(OSError):
                    posix.kill(pid, SIGKILL)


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
