"""Finds the processes that a command has left running, such as `server &`. A resume must not go on without them.

They have no parent in the run any more, so they are known by a mark that every descendant of the script inherits: a
huge limit on file locks, which Linux does not enforce.
"""

from __future__ import annotations

import io
import os
import posix
import select
import sys
from contextlib import suppress
from zlib import crc32

from lookahead.process import proc
from lookahead.record import notes
from lookahead.script.children import pipes
from lookahead.script.files import raw

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Container

    from lookahead.script.children.elsewhere import Elsewhere
    from lookahead.script.children.parts import Commands

_RLIMIT_LOCKS, _SIGKILL = 10, 9
_PAUSE = 0.02
_MOST_LOOKS = 2000  # At a process that has no command line, a millisecond apart.
_MOST_PROBES = 300  # Beyond these, it is quicker to list all processes.


def birth(pid: int) -> int | None:
    """When it started, which tells it from another with the same id. None if it has ended."""
    fields = proc.status(pid)
    return int(fields[19]) if fields and fields[0] != b"Z" else None


def _mark_of(run: bytes) -> int:
    return 1 << 40 | crc32(run)


def is_marked(pid: int, run: bytes) -> bool:
    return proc.lock_limit(pid) == _mark_of(run)


class Leftovers:
    def __init__(self, parts: Commands, run: bytes, elsewhere: Elsewhere) -> None:
        self._elsewhere = elsewhere
        self._parts, self._files, recorder = parts, parts.files, parts.files.recorder
        self._recorder, self._mark, self._is_marked = recorder, _mark_of(run), False
        self._running: dict[int, tuple[int, str]] = {}  # By process id: its birth, and the command that left it.
        self._ended: dict[int, int] = {}  # The births of those whose ends are not noted yet.
        self._earlier: dict[int, tuple[int, str]] = {}
        for note in recorder.earlier.of(notes.LEFT):
            if note.command:
                self._earlier[note.pid] = note.born, note.command
            else:
                self._earlier.pop(note.pid, None)
        parts.steps.listeners.new.append(lambda visit: self.forget_ended())

    def before_command(self) -> int:
        """Returns the last process id that has been given out."""
        if sys.platform == "linux" and not self._is_marked:
            import resource

            self._is_marked = True
            with suppress(OSError, ValueError):
                resource.setrlimit(_RLIMIT_LOCKS, (self._mark, resource.getrlimit(_RLIMIT_LOCKS)[1]))
        return _last_pid()

    def after_command(self, first: int, shown: str) -> None:
        last = _last_pid()
        pids = range(first + 1, last + 1) if 0 <= last - first < _MOST_PROBES else proc.pids()
        new = (pid for pid in pids if (first < pid if first <= last else not last < pid <= first))  # Ids wrap around.
        for pid in self._orphans(self._orphans(new)):  # One that is starting or ending can look like an orphan.
            if pid not in self._running and pid not in self._earlier and (born := birth(pid)):
                self._running[pid] = born, shown
                self._recorder.add(notes.LEFT, pid, born, shown)
                self._watch(pid)

    def note_ends(self) -> None:
        for pid, (born, _) in self._running.copy().items():
            if birth(pid) != born:
                with self._recorder.lock:
                    if self._running.pop(pid, None) is not None:
                        self._elsewhere.note(-pid)
                        self._files.command_ended(-pid, (), False)
                        self._ended[pid] = born
        if not self._parts.steps.has_had_signal:
            self.forget_ended()

    def forget_ended(self) -> None:
        """A resume need not miss these, unless a stop has ended them. After a signal, only a further step tells."""
        if self._ended and not self._parts.steps.stop.may_have_begun():
            with self._recorder.lock:
                while self._ended:
                    self._recorder.add(notes.LEFT, *self._ended.popitem(), "")
                self._recorder.flush()

    def _watch(self, pid: int) -> None:
        """It may change the run's folder like any command, and may end while the script makes no call."""
        self._files.operations.commands.add(-pid)
        self._elsewhere.watch(-pid)
        if len(self._running) == 1:
            pipes.start(self._parts, self._await_ends)

    def _await_ends(self) -> None:
        while self._running and not self._parts.steps.detached:
            select.select([], [], [], _PAUSE)
            if self._files.stand_ins.is_on:
                self.note_ends()

    def lost(self, is_settled: bool) -> str | None:
        """A command whose process was running at the crash, and is gone now. The others are this attempt's again."""
        earlier, self._earlier = self._earlier, {}
        gone = [command for pid, (born, command) in earlier.items() if birth(pid) != born]
        if gone and not is_settled:
            return gone[0]
        for pid, process in earlier.items():
            self._running[pid] = process
            self._watch(pid)
        return None

    def kill_cut_short(self, but: Container[int]) -> int:
        """End what is left of a command that a crash has cut short, before it runs again. Return when, or 0 if none."""
        killed_at = 0
        for pid in self._orphans(proc.pids()):
            family = pid, *proc.ancestors(pid)
            if not any(one in but or one in self._running or one in self._earlier for one in family):
                with suppress(OSError):
                    posix.kill(pid, _SIGKILL)
                    killed_at = raw.now()
        return killed_at

    def kill_old_copy(self, old: int, born: int) -> None:
        """End one process that has outlived a crash, with its descendants, before it is started again."""
        pids = self._orphans(proc.pids()) if birth(old) == born else []
        for pid in [pid for pid in pids if old in (pid, *proc.ancestors(pid))]:
            with suppress(OSError):
                posix.kill(pid, _SIGKILL)

    def _orphans(self, pids: object) -> list[int]:
        if sys.platform != "linux":
            return []
        found, ours = [], posix.getpid()
        for pid in pids:  # type: ignore[attr-defined]
            with suppress(OSError):
                if pid != ours and proc.lock_limit(pid) == self._mark and _is_orphan(pid, ours):
                    found.append(pid)
        return found


def _is_orphan(pid: int, script: int) -> bool:
    """Threads have ids too. A fork of the script is a shadow, and the heir of a relay is the runtime's own as well."""

    def read(pid: int, name: str) -> bytes:
        with io.open(f"/proc/{pid}/{name}", "rb") as file:
            return file.read()

    if b"\nTgid:\t%d\n" % pid not in read(pid, "status") or script in proc.ancestors(pid):
        return False
    for _ in range(_MOST_LOOKS):  # A live process has no command line while it starts another program.
        if (command := read(pid, "cmdline")) or b"\nState:\tZ" in read(pid, "status"):
            break
        select.select([], [], [], 0.001)
    return command not in (b"", read(script, "cmdline")) and b"LOOKAHEAD_HEIR=" not in read(pid, "environ")


def _last_pid() -> int:
    try:
        fd = posix.open("/proc/loadavg", os.O_RDONLY)
    except OSError:
        return 0
    try:
        return int(posix.read(fd, 128).split()[-1])
    finally:
        posix.close(fd)
