"""Hooks on stdout and stderr. They are attributes of the streams, so the objects stay those that Python made."""

from __future__ import annotations

import os
import select
import sys
from _io import TextIOWrapper
from contextlib import suppress
from functools import partial
from os import write as plain_write

from lookahead.core import vault
from lookahead.process import descriptors
from lookahead.process.raw_writes import RawWrites
from lookahead.process.threads import RLock, get_ident
from lookahead.record.logs import NAMES as LOG_NAMES
from lookahead.record.logs import begin as begin_log
from lookahead.script.files import leases
from lookahead.script.output.accounts import without_ids
from lookahead.script.output.taps import as_bytes, buffer_of
from lookahead.script.patches import replace

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterable
    from typing import Any

    from lookahead.record.trail import Print
    from lookahead.script.files.tracker import Files
    from lookahead.script.output.logged import Logged
    from lookahead.script.output.printed import Prefix
    from lookahead.script.output.sums import Layer, Sums
    from lookahead.script.output.taps import Taps
    from lookahead.script.replay.steps import Steps

_LOGGED = 64 << 20
_LOG_IS_FULL = b"lookahead: this log has only the first 64 MiB of standard %s: redirect it to a file to keep all\n"


def _streams() -> tuple[Any, ...]:
    return sys.__stdout__, sys.__stderr__, sys.stdout, sys.stderr


class Streams:
    def __init__(
        self,
        steps: Steps,
        files: Files,
        sums: Sums,
        taps: Taps,
        prefix: Prefix,
        release: Callable[[], None],
        logs: str | None,
    ) -> None:
        """`logs` is a folder that gets a copy of each stream."""
        self._steps, self._files, self._sums, self._taps = steps, files, sums, taps
        self._prefix, self._release = prefix, release
        sums.hear_prints = self.hear_writes
        sums.layers.append(self._layers)
        self._hooked: list[Any] = []
        self._watched: list[Any] = []
        self._watchers = 0
        self._is_mixed = False  # `sums` hears of each write to standard output.
        self._in_text: set[int] = set()  # Threads that are in a text stream's method, which may call its buffer's.
        self._lock, self._logging = RLock(), RLock()
        self._repeating: set[int] = set()  # Threads that are printing what a skipped tool had printed.
        self.logged: Logged | None = None  # On a cluster.
        self._logs: dict[int, int] = {}
        self._vault = vault.current()
        self.sizes = [0, 0, 0]  # How much has gone to each descriptor.
        self.before_write: Callable[[], None] | None = None  # What children have printed comes first.
        self._room = dict.fromkeys((1, 2), _LOGGED if logs else 0)
        for fd, name in enumerate(("stdout", "stderr"), 1):
            if logs:
                self._logs[fd] = descriptors.keep(begin_log(logs, LOG_NAMES[fd]))
            if buffer := getattr(getattr(sys, name), "buffer", None):
                raw = getattr(buffer, "raw", buffer)
                if raw is buffer:
                    raw.write = partial(self._write_raw, raw.write, fd)
                else:
                    writes = RawWrites(buffer)
                    raw.write = partial(writes.through, partial(self._write_raw, writes.write, fd))
                raw.isatty = prefix.asking(raw.isatty)
                self._hooked.append(raw)

    def install(self) -> None:
        replace(os, "write", self._write_descriptor)
        for name in "isatty", "get_terminal_size":
            replace(os, name, self._prefix.asking(getattr(os, name)))

    def hear_writes(self) -> None:
        """Tell `sums` of each write to standard output from now on."""
        if not self._is_mixed:
            self._is_mixed = True
            self.watch()

    def _layers(self) -> list[Layer]:
        files: dict[Any, Callable[..., Any]] = {}
        for index, stream in (0, sys.__stdout__), (2, sys.stdout):
            buffer = buffer_of(stream) if type(stream) is TextIOWrapper else None
            if any(getattr(buffer, "raw", buffer) is raw for raw in self._hooked[:1]):
                if hasattr(buffer, "raw"):
                    files.setdefault(buffer, partial(_through, self._write_buffer, index))
                files.setdefault(stream, partial(_through, self._write_text, index))
        return [] if 1 in self._files.handles.by_fd else [(self._sums.stdout, *pair) for pair in files.items()]

    def watch(self) -> None:
        """Report text until the matching `unwatch`. Outside tools, printing costs what it always does."""
        with self._lock:
            self._watchers += 1
            for index, stream in enumerate(_streams()):
                if type(stream).__module__ == "_io" and "write" not in stream.__dict__ and _is_standard(stream):
                    stream.write = partial(self._write_text, _write_of(stream), index)
                    stream.flush = partial(self._write_text, stream.flush, index)
                    self._watched.append(stream)
                    if (buffer := buffer_of(stream)) and "write" not in buffer.__dict__:
                        buffer.write = partial(self._write_buffer, _write_of(buffer), index)
                        buffer.flush = partial(self._write_buffer, buffer.flush, index)
                        self._watched.append(buffer)

    def unwatch(self) -> None:
        with self._lock:
            self._watchers -= 1
            if self._watchers <= self._is_mixed:
                kept = (*_streams(), *map(buffer_of, _streams())) if self._watchers else ()
                watched, self._watched = self._watched, [stream for stream in self._watched if stream in kept]
                for stream in watched:
                    if stream not in kept:
                        _unhook(stream)

    def repeat(self, prints: Iterable[Print]) -> None:
        self._repeating.add(thread := get_ident())
        try:
            for index, data in prints:
                if index < 0:
                    assert isinstance(data, bytes)
                    self.write(-index, data)
                else:
                    stream = _streams()[index] if index < 4 else _streams()[index - 4].buffer
                    stream.flush() if data is None else stream.write(data)
        finally:
            self._repeating.discard(thread)

    def write(self, fd: int, data: bytes) -> None:
        """Write to descriptor 1 or 2 as the script's own output, which is logged and compared."""
        while data:
            try:
                data = data[self._write_descriptor(fd, data) :]
            except BlockingIOError:
                select.select([], [fd], [])

    def pass_on(self, fd: int, data: bytes, is_sent: bool = False) -> None:
        """Log what a child has printed, and write it unless it `is_sent` already."""
        self._release()
        self.sizes[fd] += len(data)
        if self._logs:
            self._log(fd, data)
        if not is_sent:
            self.send(fd, data)

    def send(self, fd: int, data: bytes) -> None:
        self._release()
        while data:
            try:
                data = data[plain_write(fd, data) :]
            except BlockingIOError:
                select.select([], [fd], [])

    def flush(self) -> None:
        for stream in _streams():
            with suppress(Exception):
                stream.flush()

    def unhook(self) -> None:
        for stream in self._hooked + self._watched:
            _unhook(stream)
        self._hooked = []
        self._taps.unhook()

    def _record(self, index: int, data: str | bytes | None) -> None:
        """Keep it for the tool calls in progress, in case replay has to skip one."""
        if self.before_write:
            self.before_write()
        fd = -index if index < 0 else index % 2 + 1
        if self._watchers > self._is_mixed and fd not in self._files.handles.by_fd:
            for body in self._steps.bodies():
                body.printed(index, data)

    def _add_to_sum(self, data: bytes) -> None:
        """A progress bar is drawn over again as often as there is time for, so it does not count."""
        steps = self._steps
        self._sums.notice_writer()
        is_redrawn = data.find(b"\r") >= 0 and data.count(b"\r") > data.count(b"\r\n")
        is_repeat = get_ident() in self._repeating  # The accounts of a skipped tool are not due.
        if data and not (is_redrawn or is_repeat or steps.detached or 1 in self._files.handles.by_fd):
            self._sums.add(self._sums.stdout, data)

    def _write_text(self, plain: Callable[..., Any], index: int, /, *text: Any) -> Any:
        if self._is_mixed and text and not index % 2:
            data = as_bytes(text[0], is_text=True)
            is_record = (caller := sys._getframe().f_back) and caller.f_globals.get("__name__") == "logging"
            self._add_to_sum(without_ids(data) if is_record else data)  # A log's format may name the process or thread.
        self._in_text.add(thread := get_ident())
        try:
            if self.logged and index % 2:
                with self._logging:  # Otherwise one thread may flush another's line, and `logged` would miscount.
                    count = plain(*text)
            else:
                count = plain(*text)
        finally:
            self._in_text.discard(thread)
        self._record(index, *text or (None,))
        return count

    def _write_buffer(self, plain: Callable[..., Any], index: int, /, *data: Any) -> Any:
        if self._is_mixed and data and not index % 2 and get_ident() not in self._in_text:
            self._add_to_sum(as_bytes(data[0], is_text=False))
        count = plain(*data)
        if get_ident() not in self._in_text:
            self._record(index + 4, bytes(data[0]) if data else None)
        return count

    def _write_raw(self, plain: Callable[[Any], Any], fd: int, data: Any, /, is_direct: bool = False) -> Any:
        if not _LOGGED:  # Python flushes for the last time after it has emptied the runtime's modules.
            return plain(data)
        if fd == 1:
            self._files.recorder.show()
        self._release()
        if handle := self._files.handles.by_fd.get(fd):  # The script has put a file of its own there.
            if handle.appends and not (is_direct or self._steps.detached):
                self._files.handles.appenders.count(handle, memoryview(data).nbytes)
            return plain(data)
        if self.before_write:
            self.before_write()
        if fd == 1 and self._is_mixed:
            if get_ident() not in self._in_text and (is_direct or self._is_unbuffered(fd)):
                self._add_to_sum(as_bytes(data, is_text=False))
            self._sums.leave(self._sums.stdout)
        count = (
            self.logged.write(plain, data, get_ident() in self._repeating) if fd == 2 and self.logged else plain(data)
        )
        self.sizes[fd] += count or 0
        # A child's output has no fixed place among the script's, and a skipped tool's is repeated as a direct write.
        if count and fd == 1 and not (is_direct or self._sums.is_mixed):
            self._sums.add_in_order(self._sums.stdout, memoryview(data).cast("B")[:count])
        if count and self._logs:
            self._log(fd, data[:count] if type(data) is bytes else memoryview(data).cast("B")[:count])
        if count and self._watchers and get_ident() not in self._in_text and self._is_unbuffered(fd):
            self._record(-fd, bytes(data)[:count])
        return count

    def _is_unbuffered(self, fd: int) -> bool:
        return not hasattr(buffer_of(_streams()[fd - 1]), "raw")

    def _write_descriptor(self, fd: int, data: Any, /) -> int:
        files = self._files
        if self._hooked and (handle := files.handles.by_fd.get(fd)) and files.stand_ins.is_recording():
            leases.before_write(files.recorder, handle)
            self._taps.before_unbuffered(handle, data)
            if fd > 2:
                return int(files.stand_ins.uses.change(handle, fd, plain_write, fd, data))
        if fd not in (1, 2) or not self._hooked:
            return plain_write(fd, data)
        count: int = self._write_raw(partial(plain_write, fd), fd, data, is_direct=True)
        if not self._is_unbuffered(fd):
            self._record(-fd, bytes(data)[:count])
        return count

    def _log(self, fd: int, data: bytes | memoryview) -> None:
        if (room := self._room[fd]) > 0 and data:
            try:
                self._room[fd] = room - len(data)
                vault.append(self._logs[fd], self._vault, bytes(data[:room]))
                if room <= len(data):
                    vault.append(self._logs[2], self._vault, _LOG_IS_FULL % (b"output" if fd == 1 else b"error"))
            except OSError:  # `suppress` would take a fifth of an unbuffered print's time.
                pass
        if fd == 1:
            self._prefix.add(data)


def _write_of(file: Any) -> Any:
    """A bound built-in would be taken for one that the script has kept, and be heard of twice."""
    return partial(type(file).write, file) if type(file).__module__ == "_io" else file.write


def _through(hook: Callable[..., Any], index: int, plain: Any, /, *data: Any) -> Any:
    return hook(plain, index, *data)


def _is_standard(stream: Any) -> bool:
    """A file that the script has put in place of a stream is recorded as a file."""
    try:
        return stream.fileno() in (1, 2)
    except (OSError, ValueError):  # It is in memory, or closed.
        return True


def _unhook(stream: Any) -> None:
    for name in "write", "flush", "isatty":
        stream.__dict__.pop(name, None)
