"""Follows what a cluster run does to files outside its folder."""

from __future__ import annotations

import io
import os
import stat
from _thread import get_ident

from lookahead.script import origin
from lookahead.script.files import images
from lookahead.script.files.changes import APPEND, CONNECT, CREATE, MOVE, OVERWRITE
from lookahead.script.files.elsewhere.logs import Log
from lookahead.script.files.elsewhere.notes import Noted, Notes, file_system
from lookahead.script.files.lines import LARGEST
from lookahead.script.trail import Elsewhere

TYPE_CHECKING = False
if TYPE_CHECKING:
    from _thread import RLock
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.files.handles import Handle
    from lookahead.script.past import Past
    from lookahead.script.runtime import Runtime

Turn = tuple[int, int, int, int]
"""A point that replay reaches again: the step in progress, the steps so far in it, the strand, and a count."""

_REWRITE, _MARKER = "rewrite", "marker"
_MOST_READS = 256  # Of one file, between two appends to it.


class Outside:
    def __init__(self, runtime: Runtime, lock: RLock, past: Past) -> None:
        self.runtime, self.notes = runtime, Notes(runtime, lock)
        self.earlier: dict[tuple[str, str], list[Elsewhere]] = {}  # By kind and path.
        for entry in past.elsewhere:
            self.earlier.setdefault((entry.kind, entry.path), []).append(entry)
        self.is_behind = bool(self.earlier)
        self._never_run = past.never_run() if past.elsewhere else set()
        self._logs = {path: Log(path, self, entries) for (kind, path), entries in self.earlier.items() if kind == "log"}
        self.databases: dict[str, Noted] = {}
        self._reads: dict[str, list[tuple[Turn, int]]] = {}  # Each file's lengths when it was read, yet to be noted.
        self._counts: dict[object, tuple[tuple[int, int], int]] = {}
        self._rewritten: set[str] = set()
        self._stale: set[str] = set()  # Replay has read these as a later part of the run had left them.
        self._last: tuple[str, int, object] | None = None

    def runs_again(self, step: int) -> bool:
        return step not in self._never_run

    def turn(self, subject: object) -> Turn:
        """Counts the script's dealings with one thing."""
        runtime = self.runtime
        scope = runtime.scope.get()
        stretch, strand = (scope.stretch, 0) if scope.thread == get_ident() else (-1, runtime.strands.current().name)
        since, count = self._counts.get(key := (subject, scope.number, strand), (None, 0))
        count = count + 1 if since == (scope.number, stretch) else 0
        self._counts[key] = (scope.number, stretch), count
        return scope.number, stretch, strand, count

    def reach(self, is_new: bool) -> None:
        """A step begins. If it `is_new`, no earlier attempt got further."""
        if is_new and self.is_behind and not origin.other_threads():
            self.runtime.folder.handles.flush()
            for file in (*self._logs.values(), *self.databases.values()):
                file.catch_up()
            self.is_behind = False
        self.notes.pause()

    def refuse(self, path: str, why: str) -> None:
        """Returns only if the run has been settled to go on."""
        self.runtime.folder.refuse(path, f"{why}. Put it right if need be, and settle this as not done to go on.")

    def append(self, handle: Handle, plain: Callable[[Any], int], data: Any) -> int:
        runtime, path = self.runtime, handle.path
        try:
            data = bytes(memoryview(data))
        except TypeError:
            return plain(data)
        scope = runtime.scope.get()
        step = scope.number or next((body.scope.number for body in runtime.employers(scope)), 0)
        log = self._logs.get(path) or self._logs.setdefault(path, Log(path, self, ()))
        log.write(handle.fd, plain, data, step, runtime.folder.place())
        return len(data)

    def take_reads(self, path: str) -> list[tuple[Turn, int]]:
        reads = self._reads.get(path, [])
        if reads:
            self._reads[path] = []
        return reads

    def opened(self, path: str, fd: int) -> None:
        """The script is about to read through `fd`. In replay, a log ends where it did at the time."""
        status = os.fstat(fd)
        if not stat.S_ISREG(status.st_mode):
            return
        self._note_read(path)
        turn, log = self.turn(path), self._logs.get(path)
        size = log.length_at(turn, self.runtime.folder.place()) if log else None
        if size is not None and size < min(status.st_size, LARGEST) and hasattr(os, "memfd_create"):
            _cut_short(fd, path, size)
        elif len(reads := self._reads.setdefault(path, [])) < _MOST_READS:
            reads.append((turn, status.st_size))

    def change(self, path: str, how: str, reads: bool) -> None:
        """Call before a change that no side effect makes. A rewrite cannot be left out, as an append can."""
        if how in (APPEND, CREATE, MOVE) or (how == CONNECT and path in self.databases):
            return
        runtime, reads = self.runtime, (reads and how != OVERWRITE) or how == CONNECT
        self._last = path, runtime.folder.place(), origin.code()
        if reads:
            self._note_read(path)
        if path in self._stale:
            self._stale.remove(path)
            self.refuse(path, "which it has read as an earlier attempt had left it")
        if path not in self._rewritten:
            self._rewritten.add(path)
            runtime.journal.add(Elsewhere(_REWRITE, path, False, _state(path), ()))
            if reads or path in self._reads:
                runtime.journal.save()

    def dies(self) -> None:
        """The script is killing itself. If it has just rewritten a file, that is how it counts its attempts."""
        if self._last and self._last[1:] == (self.runtime.folder.place(), origin.code()):
            self.runtime.journal.add(Elsewhere(_MARKER, self._last[0], False, (), ()))
        self.notes.pause()
        self.runtime.release()

    def _note_read(self, path: str) -> None:
        rewrites = self.earlier.get((_REWRITE, path))
        if rewrites and path not in self._rewritten and (_MARKER, path) not in self.earlier:
            now = _state(path)
            before = next((entry.state for entry in rewrites if entry.state[0] == now[0]), now)
            if sum(now[2:3]) and now != before:
                self._stale.add(path)


def _state(path: str) -> tuple[int, ...]:
    return file_system(path), *images.stamp(path), *images.stamp(path + "-wal")


def _cut_short(fd: int, path: str, size: int) -> None:
    """Put a copy of the file's start behind the descriptor."""
    with io.FileIO(os.memfd_create("log"), "r+") as copy:
        for data in images.chunks(path, 0, size):
            copy.write(data)
        copy.seek(0)
        os.dup2(copy.fileno(), fd, inheritable=False)
