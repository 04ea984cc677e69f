"""Keeps the updates of an open file in order, when commands write through it beside the script or one another.

The end of a command notes the whole file, with all that others had written by then. Replay has that end at once, so it
comes before older updates, and before the script's own writes that it holds.
"""

from __future__ import annotations

import os
import posix
from contextlib import suppress
from itertools import starmap

from lookahead.record.notes import Update

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Container, Iterable
    from typing import Any

    from lookahead.script.files.handle import Handle
    from lookahead.script.files.handles import Handles
    from lookahead.script.files.recorder import Recorder


class Lent:
    def __init__(self, recorder: Recorder, handles: Handles) -> None:
        self._recorder, self._handles = recorder, handles

    def at_end(self, shared: Container[int], is_exact: bool) -> list[Any]:
        """Return the updates at a command's end. It `is_exact` if the script has done nothing but wait for that."""
        updates = self._ranked(self._handles.changes(shared, True, not is_exact))
        for handle in () if is_exact else self._handles.writers.values():
            is_left_out = handle.appends or (handle.is_rebuilt and self._recorder.home.is_fresh)  # See checkpoints.
            handle.needs_mark |= handle.number in shared or (not is_left_out and _may_have_others_bytes(handle))
        return updates

    def at_mark(self, is_foreign: bool, but_appends: bool) -> list[Any]:
        """The first mark after such an end notes the whole file too, since replay comes to a mark at the same point."""
        due = [one for one in self._handles.writers.values() if one.needs_mark and one.scratch < 0]
        shared = {one.number for one in due} if due and not but_appends and self._recorder.is_alone() else set()
        for handle in due if shared else ():
            handle.needs_mark = False
        return self._ranked(self._handles.changes(shared, is_foreign, but_appends=but_appends))

    def pass_end(self, updates: Iterable[Any], is_exact: bool) -> None:
        """On replay, in place of `at_end`. One that a later end has overtaken stands for that."""
        handles = {handle.number: handle for handle in self._handles.all()}
        for update in starmap(Update, updates):
            if not (handle := handles.get(update.handle)):
                continue
            if update.offset >= 0 and (not is_exact or _is_overtaken(handle, update)):
                if _is_overtaken(handle, update) and not handle.needs_mark:  # By a mark, which more writes may follow.
                    continue
                handle.needs_mark = handle.writes
                if handle.appends and not handle.reads and handle.scratch >= 0 and update.size >= handle.size:
                    continue  # The script's lines since the last mark will be looked for in the real file.
                if _is_overtaken(handle, update) and not handle.appends:
                    update = handle.newest
            self._pass(handle, update)

    def pass_mark(self, updates: Iterable[Any]) -> None:
        """On replay, in place of `at_mark`. A command's end that came after the last mark has the last word."""
        handles = {handle.number: handle for handle in self._handles.all()}
        for update in starmap(Update, updates):
            if not (handle := handles.get(update.handle)):
                continue
            if (handle.newest or handle.is_shared) and update.offset < 0:
                _leave_room(handle, update.size)
            self._pass(handle, update)
            if not _is_overtaken(handle, update):
                handle.needs_mark &= update.offset < 0
            elif not handle.appends and self._recorder.earlier.marked.get(handle.number) == (update.size, update.time):
                self._pass(handle, handle.newest)

    def _pass(self, handle: Handle, update: Update) -> None:
        self._handles.pass_changes([update])
        if update.offset >= 0 and not _is_overtaken(handle, update):
            handle.newest = update

    def _ranked(self, updates: list[Any]) -> list[Any]:
        return [(*update, self._recorder.number()) for update in updates]


def _may_have_others_bytes(handle: Handle) -> bool:
    """A process in the background may have inherited it, and any may have added to it by name."""
    if handle.is_shared or handle.scratch >= 0 or handle.mapped >= 0 or not handle.fds:
        return handle.is_shared
    with suppress(OSError):
        return posix.fstat(handle.fds[0]).st_size > posix.lseek(handle.fds[0], 0, os.SEEK_CUR)
    return False


def _leave_room(handle: Handle, size: int) -> None:
    """A process that was still running had made the file that long. Only the real file has what it wrote."""
    if handle.scratch >= 0 and not (handle.reads or handle.appends) and posix.fstat(handle.scratch).st_size < size:
        posix.ftruncate(handle.scratch, size)
        posix.lseek(handle.fds[0], size, os.SEEK_SET)
        handle.is_whole, handle.is_shared = False, True


def _is_overtaken(handle: Handle, update: Update) -> bool:
    """Earlier releases noted no rank."""
    return bool(handle.newest and (handle.newest.rank, handle.newest.time) > (update.rank, update.time))
