"""Changes to shared files by a cluster's script that may have slept through a takeover."""

from __future__ import annotations

import posixpath
import sys
from _io import FileIO

from lookahead.record import notes
from lookahead.script.files.earlier_scripts import end, namespace
from lookahead.script.files.recorder import machine

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Container
    from typing import Any

    from lookahead.record.notes import Note
    from lookahead.script.files.handle import Handle
    from lookahead.script.files.operations import Operations
    from lookahead.script.files.recorder import Recorder


def take_deaths(saved: list[Note]) -> tuple[list[Note], dict[int, int]]:
    """The scripts' own notes, and by attempt, when a runner saw it die. No note of such an attempt is lost."""
    kept: list[Note] = []
    deaths: dict[int, int] = {}
    attempt, pid, has_window = -1, None, False
    for note in saved:
        if note.kind == notes.ATTEMPT:
            attempt, pid, has_window = attempt + 1, next(iter(note.process), None), False
        elif note.kind == notes.WINDOW:
            has_window = bool(note.time)
        if note.kind != notes.KILLED:
            kept.append(note)
        elif note.pid == pid:
            deaths[attempt] = note.time
            kept += [notes.WINDOW(0, False)] * has_window
    return kept, deaths


def outlive(operations: Operations, dead: Container[int]) -> None:
    """Make sure that no earlier script can still change a shared file. One may be frozen just after its check.

    One on this host is killed. So is one under another host name that had such a change under way, and if that one is
    out of reach, the run parks. A node has seen the `dead` attempts end.
    """
    recorder, earlier = operations.recorder, operations.earlier
    recorder.add(notes.NAMESPACE, len(earlier.attempts), namespace())
    gone = {note.attempt for note in earlier.of(notes.GONE)}
    for attempt in range(len(earlier.attempts)) if earlier.disks else ():
        if attempt in gone or attempt in dead:
            continue
        path = _being_changed(operations, attempt) if attempt == earlier.last_writer else None
        is_same_host = earlier.attempts[attempt].host == machine()[1]
        if ((path or is_same_host) and end(earlier, attempt)) or attempt != earlier.last_writer:
            continue
        if path:
            recorder.refuse(
                f"go on though the run's script on {earlier.attempts[attempt].host} was changing {path}, and is not "
                "known to be dead. If it is only frozen, it may make that change when it wakes"
            )
        recorder.add(notes.GONE, attempt)


def _being_changed(operations: Operations, attempt: int) -> str | None:
    """Return a path on a disk that both attempts see, which that one could change with no further word to the store."""
    earlier = operations.earlier
    paths = sorted(map(operations.recorder.full, earlier.being_written(but=operations.handles.appenders.quiet) - {""}))
    if earlier.own_window:
        paths += [f"{folder}/*" for folder in earlier.disks]
    shared = (path for path in paths if posixpath.dirname(path) in earlier.disks)
    return next((path for path in shared if not operations.zones.is_rebuilt(path, attempt)), None)


def before_write(recorder: Recorder, handle: Handle | None) -> None:
    """Returns only if the run is still this attempt's, or no other attempt can see the file."""
    if recorder.home.is_fresh and handle and handle.scratch < 0 and not (handle.is_rebuilt or sys.is_finalizing()):
        recorder.make_sure()


def guard(recorder: Recorder, handle: Handle, file: Any, is_on: Callable[[], bool]) -> None:
    """Put the check before each of a raw file's writes."""
    if not recorder.home.is_fresh or handle.is_rebuilt or type(file) is not FileIO:
        return
    plain = file.write

    def write(data: Any, /) -> Any:
        if is_on():
            before_write(recorder, handle)
        return plain(data)

    vars(file)["write"] = write
