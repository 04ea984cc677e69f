"""Notes what a cluster run's commands change outside its folder, so that a resume on another machine parks.

No checkpoint has those files. The keeper learns of them from the kernel: see `runner/changes.py`.
"""

from __future__ import annotations

import os
import posix
from contextlib import suppress

from lookahead.process import forks
from lookahead.process.flags import O_TMPFILE
from lookahead.record import notes
from lookahead.script.children import keeper_link
from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.files.tracker import Files


class Elsewhere:
    def __init__(self, files: Files) -> None:
        self._recorder, self._zones = files.recorder, files.operations.zones
        self._touched = files.operations.touched
        self._running: set[int] = set()
        self._changed: set[str] = set()  # These count only for as long as they exist.
        self._lasting: set[str] = set()
        if self._recorder.home.is_fresh:
            os.register_at_fork(after_in_child=self._show_fork)

    def watch(self, command: int, relays: tuple[tuple[int, int], ...] = ()) -> None:
        """Call before a command starts. A process that one has left running counts as one, and so do a tool's forks."""
        if self._recorder.home.is_fresh:
            with self._recorder.lock:
                self._running.add(command)
                keeper_link.ask(keeper_link.WATCH, relays)

    def _show_fork(self) -> None:
        """In a fork. The keeper knows the run's processes by a write, and this one may only go on to remove a file."""
        if self._running and forks.unnoticed.thread is None:
            with suppress(OSError), self._recorder.quiet:
                posix.close(posix.open(self._recorder.top, O_TMPFILE | os.O_WRONLY, 0o600))

    def note(self, command: int) -> None:
        """Call once a command has ended, before its end is noted."""
        if command not in self._running:
            return
        with self._recorder.lock, self._recorder.quiet:
            self._running.discard(command)
            for path, how in keeper_link.ask(keeper_link.REPORT if self._running else keeper_link.LAST_REPORT):
                self._add(os.path.join(path, "*") if how == keeper_link.UNWATCHED else path, how)
            for path in [path for path in self._changed - self._lasting if not raw.status(path, follow=False)]:
                self._changed.remove(path)
                self._recorder.add(notes.OUTSIDE, path, False)

    def _add(self, path: str, how: int) -> None:
        if self._zones.is_own(path):
            return
        if path not in self._changed or path in self._touched:  # The script may have removed it meanwhile.
            if how != keeper_link.CHANGED:
                self._lasting.add(path)
            self._changed.add(path)
            self._zones.note_disk(path, is_scripts=False)
            self._recorder.add(notes.OUTSIDE, path, True)
