"""Tells whether C code would find a path otherwise than the run did at this point. It works in the tracer's process.

For the script's own changes, `ahead` knows that from the order of the record. Anyone else's change has to be older
than the last time that this thread is known to have passed.
"""

from __future__ import annotations

import os
import posix
import stat
from contextlib import suppress

from lookahead.script.files import raw
from lookahead.script.files.earlier import is_within
from lookahead.script.files.progress import TICK

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator

    from lookahead.script.files.ahead import Ahead
    from lookahead.script.files.progress import Progress

_MOST_LINKS = 40  # As many as the kernel follows.


class Later:
    def __init__(self, progress: Progress, ahead: Ahead, has_threads: bool, cache: str) -> None:
        """If the record `has_threads` or tasks, it may go on past the main thread's last time."""
        self._progress, self._ahead, self._has_threads = progress, ahead, has_threads
        self._cache = cache  # A library that made a file there reads it in place of making it again.
        self._public = os.getcwd() + "/", raw.scratch_folder() + "/", "/tmp/"  # These and the folders above them.
        self.written: set[str] = set()  # By this attempt.
        self._made: set[str] = set()  # The folders that it has made.
        self._folders: dict[str, int] = {}  # Those in which it has written, each with the time that it had before.
        self._emptied: dict[str, int] = {}  # The same, or 0 unless the last change was a removal.

    def before_folder(self, path: str, is_watched: bool) -> None:
        """As `before_change`, for a folder that this attempt is about to make."""
        self.before_change(path, is_watched)
        self._made.add(path)

    def before_change(self, path: str, is_watched: bool) -> None:
        """This attempt is about to change a path. `is_watched` says that `may_be_taken` can be asked of its folder."""
        folder = os.path.dirname(path)
        if folder not in self._folders:
            self._folders[folder] = time = sum(raw.stamp(raw.status(folder))[2:])
            is_recent = is_watched and time > self._progress.since and not self._ahead.has_removed_from(folder, time)
            is_recent &= not (is_within(folder, self._made) or is_within(folder, self.written))
            self._emptied[folder] = time if is_recent and not _has_entry_from(folder, time) else 0

    def is_new(self, path: str, found: os.stat_result, thread: int) -> bool:
        """Tell whether a file's content is this attempt's work, or may be."""
        is_ours = is_within(path, self.written) or is_within(path, self._made)
        return found.st_mtime_ns >= self._progress.until and (is_ours or not self._progress.latest(thread))

    def has_other_content(self, path: str, real: str, found: os.stat_result, thread: int) -> bool:
        if any(self._is_later(one, time, thread) for one, time in _moves(path) if time < self._progress.until):
            return True
        # A file that is moved into place keeps its own time. The runtime's links and modes show in the other too.
        time = found.st_ctime_ns if found.st_ctime_ns < self._progress.until else found.st_mtime_ns
        return self._has_changed(real, found, time, thread)

    def has_other_names(self, folder: str, found: os.stat_result, thread: int) -> bool:
        if is_within(folder, self.written) or is_within(folder, self._made):
            return False
        if self._is_public(folder) and not (folder in self._ahead.folders or folder + "/" == self._public[0]):
            return False
        if folder in self._folders:  # C code's own files are among its changes, and came before this point.
            return 0 < self._progress.latest(thread) < self._folders[folder] < self._progress.until
        is_level = folder in self._ahead.folders and not self._ahead.has_in(folder)
        return self._is_after(found.st_mtime_ns, thread, is_level)

    def has_gone(self, path: str, thread: int) -> bool:
        """Tell whether someone else may have removed a file that is missing."""
        folder = os.path.realpath(os.path.dirname(path))
        if self._is_public(folder) or folder in self._ahead.folders or folder in self._folders:
            return False
        time = sum(raw.stamp(raw.status(folder))[2:])
        return time < self._progress.until and self._is_after(time, thread) and not _has_entry_from(folder, time)

    def may_be_taken(self, path: str, thread: int) -> bool:
        """Tell whether the run may have made a file that is missing, which the script has not removed."""
        progress, folder = self._progress, os.path.dirname(path)
        if path in self.written or self._ahead.is_to_go(path):
            return False
        if progress.latest(thread):
            return True
        return self._emptied.get(folder, 0) > progress.earliest(thread)

    def _has_changed(self, path: str, found: os.stat_result, time: int, thread: int) -> bool:
        return self._ahead.has(path) or (not self._ahead.is_level(path, found) and self._is_later(path, time, thread))

    def _is_later(self, path: str, time: int, thread: int) -> bool:
        return self._is_after(time, thread, path in self._ahead.changed or path.startswith(self._cache))

    def _is_after(self, time: int, thread: int, may_be_scripts: bool = False) -> bool:
        """A change of the script's that replay has passed has a time just after the one that was noted for it."""
        progress = self._progress
        latest, is_in_step = progress.latest(thread), progress.is_in_step(thread)
        if not latest and (time >= progress.until or (is_in_step and (may_be_scripts or not self._has_threads))):
            return False  # The run has done nothing on the strength of what it found here.
        return time > (latest if may_be_scripts and is_in_step else progress.earliest(thread))

    def _is_public(self, folder: str) -> bool:
        """Others change such a folder all the time."""
        return any(one.startswith(folder.rstrip("/") + "/") for one in self._public)


def _moves(path: str, links: int = 0) -> Iterator[tuple[str, int]]:
    """Yield each link on the way to a file, and each folder that may have been moved there, with the time of that."""
    while (folder := os.path.dirname(path)) != path:
        found, real = raw.status(path, follow=False), os.path.join(os.path.realpath(folder), os.path.basename(path))
        if found and stat.S_ISLNK(found.st_mode) and links < _MOST_LINKS:
            yield real, found.st_ctime_ns
            yield from _moves(os.path.join(folder, posix.readlink(path)), links + 1)
        elif found and stat.S_ISDIR(found.st_mode) and found.st_ctime_ns > found.st_mtime_ns + TICK:
            yield real, found.st_ctime_ns
        path = folder


def _has_entry_from(folder: str, time: int) -> bool:
    """Tell whether a folder has anything as new as its last change. If not, that change was a removal."""
    with suppress(OSError):
        entries = (raw.status(f"{folder}/{name}", follow=False) for name in posix.listdir(folder))
        return any(found and found.st_ctime_ns >= time - TICK for found in entries)
    return False
