"""What ties the script to its private places by inode: its working folder, and its open files.

A command may move those, or write through them. So a checkpoint notes their names and offsets.
"""

from __future__ import annotations

import os
import posix
from contextlib import suppress

from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Collection
    from typing import Any

    from lookahead.script.files.handles import Handles
    from lookahead.script.files.recorder import Recorder
    from lookahead.script.files.zones import Zones


def note(recorder: Recorder, handles: Handles, zones: Zones, saved: Collection[str]) -> Any:
    """Return what `follow` needs, after a checkpoint that has `saved` these paths."""
    opened, folder = [], ""
    for handle in handles.all():
        if handle.path in saved and handle.scratch < 0:
            with suppress(OSError, IndexError):  # Another thread may be closing it.
                if _inode(handle.path) != handle.backing:
                    path = posix.readlink(f"/proc/self/fd/{handle.fds[0]}")
                    if _inode(path) != handle.backing:
                        has_name = posix.fstat(handle.fds[0]).st_nlink
                        path = next((one for one in saved if has_name and _inode(one) == handle.backing), "")
                    if path and not zones.is_own(path):
                        continue
                    handle.path = path
                opened.append((handle.number, recorder.short(handle.path), posix.lseek(handle.fds[0], 0, os.SEEK_CUR)))
    with suppress(OSError):
        folder = recorder.short(path) if (path := posix.getcwd()) in saved else ""
    return (folder, opened) if folder or opened else ()


def follow(recorder: Recorder, handles: Handles, ties: Any, is_exact: bool, waiting: Collection[str]) -> None:
    """Replay has put a checkpoint in place, but for the `waiting` paths."""
    folder, opened = ties
    if folder and (is_exact or not _is_replaying_chdir(recorder)):
        with suppress(OSError):
            posix.chdir(recorder.full(folder))
    by_number = {handle.number: handle for handle in handles.all()}
    for number, short, offset in opened:
        if not (handle := by_number.get(number)) or handle.path in waiting:
            continue
        handle.path = path = short and recorder.full(short)
        if handle.scratch >= 0 or not path:
            continue
        with suppress(OSError):
            if _inode(path) != handle.backing and handle.mapped < 0:
                handles.reopen(handle)
            if handle.writes and not handle.appends:
                posix.lseek(handle.fds[0], offset, os.SEEK_SET)


def _is_replaying_chdir(recorder: Recorder) -> bool:
    """Tell whether the script may enter that folder by itself, which another thread has to do in its own time."""
    return any("chdir" in key and answers for key, answers in recorder.earlier.answers.copy().items())


def _inode(path: str) -> int:
    return sum(raw.stamp(raw.status(path))[:1])
