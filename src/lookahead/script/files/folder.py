"""Follows what the script and its tools do to files.

A cluster gives each attempt a fresh folder. A local run makes its own as good as fresh, with an undo log that also
covers files elsewhere.
"""

from __future__ import annotations

import os
import stat
import sys
from _thread import RLock, get_ident
from functools import cached_property, partial

from lookahead.core.identity import digest
from lookahead.core.settings import run_folder
from lookahead.script import origin
from lookahead.script.files.changes import APPEND, AT_END, CONNECT, CREATE, EDIT, MOVE, OVERWRITE, UNLINK, Work
from lookahead.script.files.handles import Handle, Handles
from lookahead.script.files.paths import Paths, working_folder
from lookahead.script.inputs_hooks import replace
from lookahead.script.trail import Spent

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable
    from typing import Any

    from lookahead.script.files.outcomes import Change, Outcomes
    from lookahead.script.files.undo import Undo
    from lookahead.script.past import Earlier, Past
    from lookahead.script.runtime import Runtime
    from lookahead.script.scope import Scope

_LARGEST_TREE = 10_000  # The most files that are followed through the renaming of their folder.
_LARGEST_MARKER = 32


class Folder:
    def __init__(self, runtime: Runtime, fresh: bool, past: Past) -> None:
        self.fresh, self.root = fresh, os.path.join(os.getcwd(), "")
        self.undo: Undo | None = None
        self.databases: set[str] = set()
        self.handles = Handles(self._is_followed, self.write)
        self._runtime, self._contents = runtime, past.contents
        self._home = "" if fresh else os.path.abspath(run_folder(runtime.settings.run_id))
        self._lock = RLock()
        self._followed: set[str] = set()
        self._read: set[str] = set()  # Last names only, which is quicker.
        self.paths = Paths(self._home)
        self._noted: set[object] = set()  # Appends and writes that the script may repeat before its next step.
        self._made: tuple[str, str, int, object] | None = None  # The last change, if it made a file.

    @cached_property
    def outcomes(self) -> Outcomes:
        from lookahead.script.files.outcomes import Outcomes

        return Outcomes(self, self._runtime.journal, self._contents)

    def inside(self, path: str) -> bool:
        return os.path.abspath(path).startswith(self.root)

    def place(self) -> int:
        """As the undo log counts them."""
        scope = self._runtime.scope.get()
        while scope.parent and scope.parent.parent:
            scope = scope.parent
        return 2 * self._runtime.root.stretch - (scope.body is not None and scope.thread == self._runtime.main_thread)

    def open_undo(self) -> Undo:
        if self.undo is None:
            from lookahead.script.files.undo import Undo

            self.undo = Undo(self._home, self._read, self._refuse_repeat)
        return self.undo

    # The course of an attempt.

    def begin(self, past: Past) -> None:
        if not self.fresh and os.path.exists(os.path.join(self._home, "undo")):
            self._rewind(past)
        self.handles.install()
        for name in ("_exit", "abort") if not self.fresh else ():
            replace(os, name, partial(_end, self, getattr(os, name)))

    def reach(self, at_top: bool, earlier: Earlier | None) -> None:
        """A step begins: one of the script's own in order, if `at_top`. It is new if it has no record."""
        self._noted.clear()
        if self.undo:
            runtime = self._runtime
            settled = earlier and not earlier.end and earlier.step.key in runtime.settled
            with self._guard():
                if at_top:
                    self.undo.leave(self.handles.is_open_test())
                self.undo.advance(2 * runtime.root.stretch - 1, earlier.step.number if earlier else 0)
                if settled or not (earlier or runtime.root.replaying):
                    self._catch_up(at_top and not earlier)

    def finish(self, code: int) -> None:
        self.handles.flush()
        self._noted.clear()
        if self.undo:
            with self._guard():
                if code < 0 and self._runtime.root.replaying:
                    return self.put_back()
                self.undo.advance(sys.maxsize)
                self._catch_up(code >= 0)
                self.undo.leave(lambda _: False)
                if code == 0 and self._runtime.local:
                    self.undo.tidy()

    def put_back(self) -> None:
        """Replay has stopped part way, so files go forward again to how it found them."""
        self.handles.is_on = False
        if self.undo:
            with self._guard():
                self.undo.put_back()

    def detach(self) -> None:
        self.handles.is_on = False
        if self.undo:
            self.undo.history.close()

    # Bodies.

    def enter(self, on_main: bool, scope: Scope) -> Work:
        """Call outside the body's scope, and `leave` inside it. Then each write is put down to whoever made it."""
        work = Work(on_main, scope.number if scope.body and scope.body.write else 0)
        if work.in_order:
            for handle in self.handles.flush():
                if not self.fresh or not handle.appends or handle.path.startswith(self.root):
                    work.sizes[handle.path] = sum(self.stamp(handle.path)[1:2])
        else:
            self.handles.write_through()
        for path in list(self.databases):
            if not self.fresh or path.startswith(self.root):
                work.suspects[path] = self.stamp(path)
        return work

    def leave(self, work: Work) -> None:
        self.handles.flush() if work.in_order else self.handles.buffer_again()
        if self.undo and self.databases and work.in_order and not (work.is_opaque or origin.other_threads()):
            changed = [path for path in self.databases if self.stamp(path) != work.suspects.get(path)]
            if changed and (body := self._runtime.scope.get().body) and not body.legs.survey().connections:
                with self._guard():
                    for path in changed:
                        self.undo.share(path)

    def list_into(self, work: Work) -> None:
        """What follows may change files unseen. Only a fresh folder is small enough, and the run's own, to list."""
        if work.listing is None and self.fresh:
            work.listing = self.outcomes.listing()

    def save(self, work: Work) -> list[Change]:
        if not work:
            return []
        with self._lock:
            if not self._runtime.root.replaying:  # A call that was cut short has ended, so the record moves on.
                self._catch_up(False)
            return self.outcomes.save(work, (work.effect,) if work.effect else ())

    def restore(self, changes: Iterable[Change], in_order: bool) -> None:
        if in_order or changes:
            self.handles.flush()
        with self._lock:
            if changes:
                self.outcomes.restore(changes)
            if self.undo and in_order:
                self.undo.advance(self.place())

    # What the script is about to do.

    def reading(self, path: str) -> None:
        if self._runtime.audit.overlooks():
            return
        self._read.add(name := path.rpartition("/")[2])
        if self.undo and name in self.undo.names:
            with self._guard():
                if (real := self.paths.resolve(path, follow=True)) in self.undo.files:
                    self.undo.look(real, None, self.place())

    def changing(self, how: str, path: str, flags: int = 0, by_descriptor: bool = False) -> None:
        """`flags` are those of an `open`."""
        exclusive, reads = flags & os.O_EXCL, flags & os.O_RDWR
        appending = how == APPEND and self._is_plain_script() and (path, working_folder(), flags, by_descriptor)
        if appending in self._noted:
            self._made = None
            return
        with self._guard():
            if how == CONNECT:
                from lookahead.script.files.databases import file_of

                path = file_of(path) or ""
            real = path and self.paths.resolve(path, follow=not exclusive and how not in (UNLINK, CREATE))
            if not real:
                return
            mode = self.stamp(real)[:1]
            if mode and (exclusive or how == CREATE or (how not in (UNLINK, EDIT) and not stat.S_ISREG(mode[0]))):
                return
            self.track(real, how, *self.workers())
            if reads and self.undo:
                self.undo.note_read(real)
            if by_descriptor and how == APPEND:
                self.handles.descriptors.add(real)
            if appending:
                self._noted.add(appending)
            if not mode and how in (APPEND, EDIT, OVERWRITE):
                self._made = real, how, self.place(), origin.code()

    def renaming(self, source: str, target: str) -> None:
        with self._guard():
            old, new = self.paths.resolve(source, follow=False), self.paths.resolve(target, follow=False)
            if not (old and new and self.stamp(old)):
                return
            names = [""]
            for folder, folders, files in () if os.path.islink(old) else os.walk(old):
                names += [f"{folder[len(old) :]}/{name}" for name in folders + files]
                if len(names) > _LARGEST_TREE and not self.fresh:
                    break
            too_many = len(names) > _LARGEST_TREE and not self.fresh
            works, actors = self.workers()
            for name in names[:1] if too_many else names:
                self.track(old + name, MOVE, works, actors)
                self.track(new + name, UNLINK, works, actors)
            if too_many:
                self.open_undo().give_up(old, new)

    def spawning(self, command: Iterable[Any], cwd: Any) -> None:
        if works := self.workers()[0]:
            for work in works:
                work.is_opaque = True
            with self._guard():
                self.outcomes.suspect(works, command, cwd)

    def may_die(self) -> bool:
        """The script is about to kill itself, or to sleep. Returns whether it has just left itself a marker.

        If it dies here, it would do so again on every attempt, were the marker undone.
        """
        if not (self.undo and self._made and self.handles.is_on):
            return False
        path, how, place, code = self._made
        small = sum(self.stamp(path)[1:2]) <= (0 if how == APPEND else _LARGEST_MARKER)
        if not (small and (place, code) == (self.place(), origin.code())) or self.handles.is_open_test()(path):
            return False
        with self._guard():
            self.undo.history.log("marker", path, place)
        return True

    def has_lived(self) -> None:
        with self._guard():
            self.open_undo().history.log("marker", "", 0)

    def track(self, path: str, how: str, works: list[Work], actors: tuple[int, ...]) -> None:
        self._made = None
        if how != APPEND:
            self._noted.clear()
            self.paths.forget(path, how == CREATE)
        if not self.fresh:
            self.open_undo().change(path, how, self.place(), actors)
        self._followed.add(path)
        if how == CONNECT:
            self.databases.add(path)
        for work in works if not self.fresh or path.startswith(self.root) else ():
            if how == CONNECT:
                work.suspects.setdefault(path, self.stamp(path))
                work.is_opaque = True
            elif how != APPEND:
                work.paths.add(path)
            elif path not in work.pieces:
                work.sizes.setdefault(path, sum(self.stamp(path)[1:2]))
                work.pieces[path] = [(AT_END, bytearray())]

    def write(self, handle: Handle, plain: Callable[[Any], int], data: Any) -> int:
        path, undo, appender, written = handle.path, self.undo, None, data
        with self._lock:
            try:
                is_plain = self._is_plain_script()
                works, actors = ([], ()) if is_plain else self.workers()
                offset = os.lseek(handle.fd, 0, os.SEEK_CUR) if works and not handle.appends else AT_END
                if undo and not (is_plain and path in self._noted):
                    undo.writing(path, self.place(), actors)
                    self._noted.add(path) if is_plain else self._noted.clear()
                if undo and handle.appends and (appender := undo.appender(path)):
                    with self._runtime.audit:  # Opening the tallies is no write of the script's.
                        written = appender.admit(data := bytes(memoryview(data)))
            except Exception:  # The write itself will say what is wrong, unless the interpreter is shutting down.
                return plain(data)
            count = 0
            try:
                if written is data:
                    count = plain(data)
                else:
                    while written:
                        written = written[plain(written) :]
                    count = len(data)
            finally:
                if appender and count < len(data):
                    appender.retract(data, count)
            if works and not (self.fresh and handle.appends and not path.startswith(self.root)):
                for work in works:
                    work.add(path, offset, bytes(data)[:count])
        return count

    def stamp(self, path: str) -> tuple[int, ...]:
        from lookahead.script.files.images import stamp

        return stamp(path) + stamp(path + "-wal") if path in self.databases else stamp(path)

    def workers(self) -> tuple[list[Work], tuple[int, ...]]:
        """The calls for which this thread is working, and the steps of those that are side effects."""
        runtime = self._runtime
        scope = runtime.scope.get()
        works = [body.legs.work for body in (*runtime.employers(scope), *scope.bodies())]
        return works, tuple(work.effect for work in works if work.effect)

    def _is_plain_script(self) -> bool:
        return self._runtime.scope.get() is self._runtime.root and get_ident() == self._runtime.main_thread

    def _is_followed(self, path: str) -> bool:
        return path in self._followed and not self._runtime.audit.overlooks()

    def _guard(self) -> _Guard:
        return _Guard(self._runtime, self._lock)

    def _rewind(self, past: Past) -> None:
        with self._guard():
            undo = self.open_undo()
            undo.rewind(past, self.root, not self._runtime.local)
        if any(map(undo.is_leftover, undo.files)):
            replace(os, "mkdir", self._tolerant_mkdir(undo))
        if any(file.is_database for file in undo.files.values()):
            from lookahead.script.files import databases

            databases.guard(undo.is_stuck, lambda path: undo.guard(path, self.place()))

    def _tolerant_mkdir(self, undo: Undo) -> Callable[..., None]:
        plain = os.mkdir

        def mkdir(path: Any, mode: int = 0o777, *, dir_fd: int | None = None) -> None:
            real = dir_fd is None and self.handles.is_on and self.paths.resolve(os.fsdecode(path), follow=False)
            if not (real and undo.is_leftover(real)):
                return plain(path, mode, dir_fd=dir_fd)
            with self._guard():
                os.chmod(real, stat.S_IMODE(os.stat(real).st_mode) & (mode | ~0o777))
                return self.track(real, CREATE, *self.workers())

        return mkdir

    def _catch_up(self, wholly: bool) -> None:
        if self.undo and self._runtime.local and (path := self.undo.catch_up(wholly)):
            self._refuse_repeat(path)

    def _refuse_repeat(self, path: str) -> None:
        runtime, key = self._runtime, f"file.{digest(os.fsencode(path))}"
        if (settled := runtime.settled.get(key)) and not settled.done and self.undo and self.undo.is_stuck(path):
            runtime.journal.add(Spent(key))
            return
        runtime.ends.park(
            f"replay would repeat a change to {path}, which cannot be taken back first: something else has changed "
            "it too, or it is too large to have been copied. Move it away to have it made anew, or settle this as "
            "not done to change it again as it is.",
            origin.line(),
            key,
        )


def _end(folder: Folder, plain: Callable[..., None], /, *args: Any, **kwargs: Any) -> None:
    if folder.handles.is_on and origin.is_users(sys._getframe(1).f_code.co_filename):
        folder.may_die()
    plain(*args, **kwargs)


class _Guard:
    """The runtime's own work on files is done by one thread at a time, unheard, and must not fail."""

    def __init__(self, runtime: Runtime, lock: RLock) -> None:
        self._runtime, self._lock = runtime, lock

    def __enter__(self) -> None:
        self._lock.acquire()
        self._runtime.audit.__enter__()

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        self._runtime.audit.__exit__()
        self._lock.release()
        if isinstance(error, OSError):
            self._runtime.ends.fail(f"cannot keep the run's files ready for a resume ({error}); check space and rights")
