"""What a use of an open file gives once that file is no longer as replay will have it.

`readers` and `by_name` see to the reads of a buffered file. Here are the seeks from its end, and the uses of a bare
descriptor or an unbuffered file. Each result is noted if the file has changed. A use that comes after all that was
recorded goes to the real file.
"""

from __future__ import annotations

import os
import posix
from _io import FileIO
from functools import partial, wraps

from lookahead.core.marks import hide_runtime_frames
from lookahead.record import notes
from lookahead.script.files import raw, siblings
from lookahead.script.patches import set_method, wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.files.handle import Handle
    from lookahead.script.files.operations import Operations

    Methods = dict[str, Callable[..., Any]]


class Uses:
    def __init__(self, operations: Operations, is_on: Callable[[], bool]) -> None:
        self.operations, self._is_on = operations, is_on
        self._recorder, self._handles, self._earlier = operations.recorder, operations.handles, operations.earlier
        self._has_hooks = self._follows_sizes = False

    def install(self) -> None:
        methods: Methods = {"read": self._read, "pread": self._pread, "lseek": self.seek, "pwrite": self.change}
        for name, method in methods.items():
            wrap(os, name)(partial(self._by_descriptor, method))

    def _by_descriptor(self, method: Callable[..., Any], plain: Any, /, *args: Any, **kwargs: Any) -> Any:
        handle = self._handles.by_fd.get(fd := args[0] if args and type(args[0]) is int and not kwargs else -1)
        if not (handle and handle.reads and handle.size >= 0 and self._is_on()) or self._recorder.steps.is_inside():
            return plain(*args, **kwargs)
        if raw.stamp(raw.status(fd))[:1] == (handle.backing,):
            return method(handle, fd, partial(plain, fd), *args[1:])
        return plain(*args, **kwargs)

    def follow_unbuffered(self) -> None:
        """A method set on one file would either keep it open for good, or let it close before the read."""
        methods: Methods = {"read": self._read, "readall": self._read, "readinto": self._readinto, "seek": self.seek}
        for name, method in () if self._has_hooks else methods.items():
            set_method(FileIO, name, self._for_unbuffered(vars(FileIO)[name], method))
        self._has_hooks = True

    def follow_sizes(self) -> None:
        """On replay, a truncation through one file object has to show through the others of that file."""
        if self._follows_sizes:
            return
        plain, self._follows_sizes = FileIO.truncate, True

        @wraps(plain)
        def truncate(file: FileIO, /, *args: Any, **kwargs: Any) -> int:
            try:
                size = plain(file, *args, **kwargs)
                self.pass_size(FileIO.fileno(file))
            except BaseException as error:
                hide_runtime_frames(error)
                raise
            return size

        set_method(FileIO, "truncate", truncate)

    def pass_size(self, fd: int) -> None:
        """The script has truncated a file through this descriptor."""
        handle, replayed = self._handles.by_fd.get(fd), self._handles.replayed
        if handle and replayed and self._is_on() and (found := posix.fstat(fd)).st_ino == handle.backing:
            siblings.pass_size(handle.path, found.st_size, replayed, handle)

    def _for_unbuffered(self, plain: Any, method: Callable[..., Any]) -> Any:
        by_fd, descriptor_of, is_on = self._handles.by_fd, FileIO.fileno, self._is_on

        @wraps(plain)
        def call(file: FileIO, /, *args: Any) -> Any:
            try:
                handle = by_fd.get(fd := descriptor_of(file))
                if handle and handle.unbuffered() is file and is_on():
                    return method(handle, fd, partial(plain, file), *args)
                return plain(file, *args)
            except BaseException as error:
                hide_runtime_frames(error)
                raise

        return call

    def count(self, handle: Handle, act: Callable[..., Any], /, *args: Any) -> Any:
        """Around each use of a file that others may change by its name."""
        handle.is_in_use = True
        try:
            if handle.uses in self._earlier.edits.get(handle.number, ()) and self._is_on():
                with self._recorder.lock, self._recorder.quiet:
                    self._handles.pass_edit(handle)
            handle.uses += 1
            return act(*args)
        finally:
            handle.is_in_use = False

    def change(self, handle: Handle, fd: int, act: Callable[..., Any], /, *args: Any) -> Any:
        """Around the script's own write, which has to be told from those of others."""

        def changing() -> Any:
            handle.compare(raw.stamp(raw.status(fd)))
            try:
                return act(*args)
            finally:
                handle.own_stamp = raw.stamp(raw.status(fd)) or handle.own_stamp

        return self.count(handle, changing) if handle.own_stamp and self._is_on() else act(*args)

    def seek(self, handle: Handle, fd: int, act: Callable[..., int], /, *args: Any) -> int:
        if args[1:] in ((), (os.SEEK_SET,), (os.SEEK_CUR,)) or not self._is_on():
            return int(self.count(handle, act, *args))

        def by_name(path: str) -> int:
            with raw.opened(path, os.O_RDONLY) as real:
                return posix.lseek(real, *args)

        offset, is_made = self.count(handle, self._get, handle, fd, partial(act, *args), by_name)
        return int(offset) if is_made else act(offset, os.SEEK_SET)

    def _read(self, handle: Handle, fd: int, act: Callable[..., bytes], /, *args: Any) -> bytes:
        by_name = partial(self.read_by_name, fd=fd, size=args[0] if args and args[0] is not None else -1)
        data, is_made = self.count(handle, self._get, handle, fd, partial(act, *args), by_name)
        if not is_made:
            posix.lseek(fd, len(data), os.SEEK_CUR)
        return bytes(data)

    def _readinto(self, handle: Handle, fd: int, act: Callable[..., int], /, *args: Any) -> int:
        if (view := raw.buffer_in(args)) is None:
            return act(*args)
        by_name = partial(self.read_by_name, fd=fd, size=len(view))
        data, is_made = self.count(handle, self._get, handle, fd, lambda: view[: act(args[0])], by_name)
        if not is_made:
            view[: len(data)] = data
            posix.lseek(fd, len(data), os.SEEK_CUR)
        return len(data)

    def _pread(self, handle: Handle, fd: int, act: Callable[..., bytes], /, *args: Any) -> bytes:
        def by_name(path: str) -> bytes:
            with raw.opened(path, os.O_RDONLY) as real:
                return posix.pread(real, *args)

        return bytes(self.count(handle, self._get, handle, fd, partial(act, *args), by_name)[0])

    def read_by_name(self, path: str, fd: int, size: int) -> bytes:
        """Return what the real file has at this descriptor's offset. With a negative `size`, that is all the rest."""
        start = posix.lseek(fd, 0, os.SEEK_CUR)
        with self._recorder.quiet:
            return b"".join(raw.read_file(path, start) if size < 0 else raw.read_file(path, start, start + size))

    def _get(self, handle: Handle, fd: int, act: Callable[[], Any], by_name: Callable[[str], Any]) -> tuple[Any, bool]:
        """Return the bytes or the offset that a use gives, and whether `act` has made it."""
        recorder, contents = self._recorder, self.operations.contents
        scope, _, strand = recorder.key()
        count = handle.looks[scope, strand] = handle.looks.get((scope, strand), 0) + 1
        if (noted := self._earlier.got.get(handle.number, {}).pop((scope, strand, count), None)) is not None:
            handle.has_recalled = True
            return noted if type(noted) is int else b"".join(contents.load(noted)), False
        path = self.before_new(handle)
        value = by_name(path) if path else act()
        if path or self.has_changed(handle, fd):
            self.note(notes.GOT, handle, (scope, strand, count), value)
        return value, not path

    def note(self, kind: int, handle: Handle, use: object, value: Any) -> None:
        """A resume keeps this note, so it must not forget the looks that led to the use."""
        with self._recorder.lock:
            if type(value) is not int:
                value = self.operations.contents.store([bytes(value)] if value else [])[0]
            self._recorder.add(kind, handle.number, use, value)
            self._recorder.add(notes.SHOWN)

    def has_changed(self, handle: Handle, fd: int) -> bool:
        if handle.scratch >= 0 or not self._is_on():
            return False
        stamp = raw.stamp(raw.status(fd))
        if not handle.writes:
            return stamp[1:] != handle.first_seen
        return handle.compare(stamp) or handle.has_others_lines

    def before_new(self, handle: Handle) -> str:
        """The record has no result of this use. Returns the path that has to be read in place of a scratch file."""
        recorder, handles = self._recorder, self._handles
        if handle.scratch < 0 and handle.appends and handles.replayed and self._is_on():
            handles.before_append(handle)  # A read has to find those lines too.
        if handle.scratch < 0 or (handle.writes and not handle.appends) or not (self._is_on() and self.is_past(handle)):
            return ""
        if handle.number in self._earlier.closed or self._may_see_too_much(handle):
            return ""
        with recorder.lock, recorder.quiet:
            if not handle.writes:
                handles.read_on(handle)
                return ""
            handles.catch_up()
            if handle.scratch < 0 or recorder.is_trial or raw.stamp(raw.status(handle.path))[:1] != (handle.inode,):
                return ""
            if recorder.steps.is_resuming and handles.may_have_later_lines(handle.path):
                if not handle.has_recalled:
                    return ""
                recorder.refuse(f"read {handle.path}, whose last lines may be the run's own later ones")
            return handle.path

    def is_past(self, handle: Handle) -> bool:
        """Whether the file has been open since before this thread's last step, and the record has no more of it."""
        recorder, steps = self._recorder, self._recorder.steps
        if recorder.is_behind() or handle.opened_at == recorder.moment() or self._earlier.reads.get(handle.number):
            return False
        scope, _, strand = where = recorder.key()
        if any(key[:2] == (scope, strand) for key in list(self._earlier.got.get(handle.number, ()))):
            return False
        if steps.is_resuming and self._earlier.marks_left[handle.number] > 0:
            return False
        return notes.is_mains(where) or not (steps.has_steps_left() if steps.is_resuming else self._has_turns())

    def _has_turns(self) -> bool:
        steps = self._recorder.steps
        return steps.order.first_of(steps.strands.current().name) is not None

    def _may_see_too_much(self, handle: Handle) -> bool:
        """Whether the real file has changes of the script's that replay has yet to come to."""
        handles, short = self._handles, self._recorder.short(handle.path)
        if not self._recorder.steps.is_resuming:
            return False
        if any(one.scratch >= 0 and not one.appends for one in handles.at_path(handle.path)):
            return True  # Writes through it have no notes.
        is_ahead = not handle.writes and handles.is_written(handle.path) and handles.have_unnoted_appends()
        return is_ahead or any(short in key for key, _ in self._earlier.passed_by())
