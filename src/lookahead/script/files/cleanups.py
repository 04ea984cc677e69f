"""The changes that a local script makes as it stops, after Ctrl-C, SIGTERM or a fatal exception.

A resume goes on from before the stop, so it takes those changes back, and forgets their notes. It does that only if
each file is still exactly as the clean-up left it, and then it takes back all of them. Only the main thread cleans up.
"""

from __future__ import annotations

import os
import posix
import stat
import sys
from _blake2 import blake2b
from contextlib import suppress
from time import monotonic

from lookahead.process.errors import chain
from lookahead.process.threads import get_ident
from lookahead.record import facts, notes
from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable

    from lookahead.script.files.contents import Contents
    from lookahead.script.files.recorder import Recorder

ABSENT, APPENDED, COPIED, RENAMED, COMMITTED, SPARED = range(6)
"""The ways to take a change back. A copy that is None stands for a change that cannot be taken back."""

FAILING, SIGNALLED, INTERRUPTED = 1, 2, 3
"""Why the script may be stopping: an exception is in flight; a signal's handler has returned; or it has raised."""

_LARGEST_DATABASE = 64 << 20


class CleanUp:
    """Notes, in a live run, what `undo.Undo` will need."""

    def __init__(self, recorder: Recorder, contents: Contents) -> None:
        self._recorder, self._contents = recorder, contents
        self.signal = 0  # `SIGNALLED` or `INTERRUPTED`, once one has come.
        self.signals, self.heard_at = 0, 0.0  # How many have come, and when the last did.
        self.began = 0  # A file with a later time has changed since a handler raised, with no step or command between.
        self.opened_before = 0  # No handle that was open as the last came has a higher number.
        self._is_signal_noted = False
        self._why = 0  # As last noted.
        self._error: tuple[int, str] = 0, ""  # The exception or its class would keep the script's globals alive.
        self._in_threads: set[tuple[int, str]] = set()  # The exceptions under which other threads made changes.
        self._after: dict[str, tuple[int, ...] | None] = {}  # How each path was left. None while it is being changed.
        self._replaced: set[str] = set()  # The files that a resume would remove, or put back whole.
        self._removed: dict[int, tuple[str, tuple[int, ...]]] = {}  # By inode: the path, and the copy's stamp.
        self._databases: dict[str, object] = {}  # By path: what told of others' commits when it was copied.
        self._committed: dict[str, bytes | None] = {}  # By path: its rows after the last commit.
        self.appended: dict[str, int] = {}  # By path: the size that it has if nobody else has added to it.

    def hear(self, has_raised: bool, kills_commands: bool) -> None:
        """Called from a signal's handler, which may have interrupted anything. So it notes nothing itself."""
        self.signals, self.heard_at = self.signals + 1, monotonic()
        self._recorder.steps.stop.hear(has_raised, self._recorder.steps.count, kills_commands)
        self.opened_before = self._recorder.count
        self.signal = max(self.signal, INTERRUPTED if has_raised else SIGNALLED)
        if has_raised and not self.began:
            self.began = raw.next_tick()

    @property
    def is_interrupted(self) -> bool:
        """Whether a resume will forget the exception that a signal has raised, unless a step follows."""
        return self.signal == INTERRUPTED

    @property
    def may_be_stopping(self) -> bool:
        """As `is_under_way`, for this thread. It notes nothing."""
        return bool(self.signal or sys.exception() or hasattr(sys, "last_value")) and not self._recorder.home.is_fresh

    def note_signal(self) -> None:
        """Call before each look that is noted."""
        if self.signal and not self._is_signal_noted:
            self._recorder.add(notes.HEARD)
            self._is_signal_noted = True

    def is_under_way(self) -> bool:
        """Call before each change."""
        self.note_signal()
        error = sys.exception() or getattr(sys, "last_value", None)  # The second, for exit handlers.
        if error and not (self._is_main() or self._recorder.home.is_fresh):
            self._in_threads.update(chain(sys.exception()))
        if not (error or self._why or self.signal) or self._recorder.home.is_fresh or not self._is_main():
            return False
        why = self.signal or (INTERRUPTED if isinstance(error, KeyboardInterrupt) else FAILING if error else 0)
        if self._why == FAILING and not (why == FAILING and self._error in chain(error)):
            self._note(0)  # The script has handled that one.
        if why != self._why:
            self._error = next(chain(error), (0, ""))
            self._note(why)
        return bool(why)

    def pass_step(self, begins: bool) -> None:
        """What came before a step is replayed. So is what a tool did, unless a signal has cut that tool short."""
        if self._is_main() and (begins or self.signal != INTERRUPTED):
            self.signal, self.began = min(self.signal, SIGNALLED), 0
            if self._why:
                self._note(0)

    def keep_undo(self, path: str, appends: bool = False, removes: bool = False, target: str = "") -> None:
        """The script, which is cleaning up, is about to change this file, or to rename it to `target`."""
        found = raw.status(path, follow=not removes)
        if (left := self._after.get(path)) is not None and left != state(path):  # Another writer has come between.
            self._give_up(path)
        self._after[path] = None
        self.appended.pop(path, None)
        if appends:
            self.appended[path] = found.st_size if found else 0
        detail: str | bytes | None = None
        if target and path not in self._replaced:
            self._replaced.discard(target)
        elif not (found and appends):
            self._replaced.add(path)
        if target:
            self._recorder.add(notes.UNDO, RENAMED, path, 0, 0, target)
        elif found is None:
            self._recorder.add(notes.UNDO, ABSENT, path, 0, 0, None)
        elif appends:
            self._recorder.add(notes.UNDO, APPENDED, path, 0, found.st_mtime_ns, found.st_size)
        else:
            with suppress(OSError):
                if stat.S_ISREG(found.st_mode):
                    detail = self._contents.blob(path)
                else:
                    detail = os.fsencode(posix.readlink(path)) if stat.S_ISLNK(found.st_mode) else b""
            self._recorder.add(
                notes.UNDO, COPIED, path, found.st_mode, found.st_mtime_ns, detail, *raw.stamp(found)[:2]
            )
            if removes:
                self._removed[found.st_ino] = path, raw.stamp(found)

    def spare(self, paths: Iterable[str]) -> None:
        """The script has failed with these temporary files open. Their destructors run after the record has ended."""
        for path in paths:
            if (found := raw.status(path, follow=False)) and stat.S_ISREG(found.st_mode):
                if not self.is_under_way():
                    self._note(FAILING)
                copy = None
                with suppress(OSError):
                    copy = self._contents.blob(path)
                self._recorder.add(
                    notes.UNDO, SPARED, path, found.st_mode, found.st_mtime_ns, copy, *raw.stamp(found)[:2]
                )

    def before_close(self, fd: int, name: str) -> None:
        """Another thread may have written on to a file that the clean-up has removed. Its copy lacks that."""
        if self._removed and not self._is_main() and (now := raw.stamp(raw.status(fd))):
            path, copied = self._removed.get(now[0], ("", now))
            if now != copied and name in ("", path):  # Else a new file has been given its inode.
                self._give_up(path)

    def count_append(self, path: str, size: int) -> None:
        """What other threads append is no part of the clean-up, and must not be taken back with it."""
        if path in self.appended and self._is_main():
            self.appended[path] += size

    def before_attributes(self, path: str) -> None:
        """The script, which is cleaning up, is about to change this file's mode, owner, times or the like."""
        if path not in self._replaced and os.path.lexists(path):
            self._give_up(path)

    def changed(self, *paths: str) -> None:
        """Call after each change, and when a file is closed."""
        for path in self._after.keys() & paths if self._after and self._is_main() else ():
            size, found = self.appended.pop(path, None), raw.status(path)
            if found and size not in (None, found.st_size):
                self._give_up(path)
            self._after[path] = state(path)
            self._recorder.add(notes.AFTER, path, self._after[path])

    def before_commit(self, path: str, transaction: int, others: object) -> None:
        """`others` changes when anyone else commits. To copy it for each error that is handled would cost too much."""
        if not (self.signal and others):
            return self._give_up(path)
        name: str | None = ""
        size = 0
        if path not in self._databases:
            self._databases[path], name = others, None
            with suppress(OSError):
                other, fd = raw.scratch(os.O_RDONLY)
                try:
                    raw.write(fd, _image(path))
                    name, size = self._contents.blob(path, fd), posix.fstat(fd).st_size
                finally:
                    posix.close(other)
                    posix.close(fd)
        elif others != self._databases[path] and (rows := digest_of_rows(path)) and rows == self._committed.get(path):
            self._databases[path] = others  # This is another connection, and nobody has come between.
        self._recorder.add(notes.UNDO, COMMITTED, path, 0, transaction, name, 0, size)
        return self._recorder.add(notes.AFTER, path, None)

    def before_other_commit(self, path: str) -> None:
        """One that is no part of the clean-up, though it may be on the same connection. A copy would undo it too."""
        if path in self._databases:
            self._give_up(path)

    def after_commit(self, path: str, others: Callable[[], object]) -> None:
        if path in self._databases:
            rows = self._committed[path] = digest_of_rows(path)
            if others() == self._databases[path]:
                self._recorder.add(notes.AFTER, path, rows)
            else:
                self._give_up(path)

    def finish(self, code: int) -> None:
        self.changed(*(path for path, left in self._after.items() if left is None))
        error = getattr(sys, "last_value", None)
        if code and not self._in_threads.isdisjoint(chain(error)):
            self._recorder.steps.facts.note(facts.THREAD_CLEANED_UP, len(self._recorder.earlier.attempts))
        if self._why == FAILING and (self.signal or (error and self._error not in chain(error))):
            self._note(0)
        if code or self.signal:
            self._recorder.add(notes.STOPPED, code < 0 or bool(self.signal))

    def _give_up(self, path: str) -> None:
        self._recorder.add(notes.UNDO, COPIED, path, 0, 0, None)

    def _is_main(self) -> bool:
        return get_ident() == self._recorder.steps.main_thread

    def _note(self, why: int) -> None:
        if not why:
            self._after.clear()
            self._replaced.clear()
            self._removed.clear()
            self.appended.clear()
            self._databases.clear()
            self._committed.clear()
        self._recorder.add(notes.UNWINDING, why)
        self._why, self._recorder.is_cleaning_up = why, bool(why)
        self._recorder.steps.stop.is_cleaning_up = bool(why)


def state(path: str) -> tuple[int, ...]:
    """It changes when anyone changes or replaces the file, or the one that it links to."""
    found, target = raw.status(path, follow=False), raw.status(path)
    return raw.stamp(target) if target and stat.S_ISREG(target.st_mode) else raw.stamp(found)[:1]


def _image(path: str) -> bytes:
    """What has been committed to a database."""
    from lookahead.script.files.databases import images

    if posix.stat(path).st_size > _LARGEST_DATABASE:
        raise OSError("it is too large")
    with raw.permit:
        return images.dump(path)


def digest_of_rows(path: str) -> bytes | None:
    """Return a digest of what has been committed to a database, less the header, in which SQLite counts."""
    with suppress(OSError):
        return blake2b(_image(path)[100:], digest_size=16).digest()
    return None
