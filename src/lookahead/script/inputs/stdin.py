"""Standard input that gives a resumed script what it read before, then goes on.

Replay takes nothing from the real input. Before the script or a command first does, the real input is brought to where
the run had got. If it cannot be shown to be the same input, or one that follows on, the run parks.
"""

from __future__ import annotations

import builtins
import io
import os
import posix
import select
import stat
import sys
from contextlib import suppress
from functools import wraps

from lookahead.core.errors import Blocked
from lookahead.core.marks import hide_runtime_frames
from lookahead.process import origin
from lookahead.record import facts
from lookahead.script.files.raw import buffer_in
from lookahead.script.ordering import receiving
from lookahead.script.ordering.brief_waits import note_means_to_wait
from lookahead.script.patches import replace, set_method, wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, MutableMapping
    from typing import Any

    from lookahead.script.replay.steps import Steps

    Loan = tuple[int, bool, bytes]  # What was ready on the input, whether that was all of it, and how it began.

is_withheld = False
"""The run had an input, which `resume` or `settle` could not give back."""

is_given_anew = has_finished = False
"""A local command has been repeated, perhaps with another input. The run had once come to its end, on one input."""

UNKNOWN = -1
"""In place of a count of bytes: how many are left, or how many a command took."""

_COMES_IN_SECONDS = 1.0
_ROUTED = "read", "readall", "readinto", "seek", "tell"
_WITHHELD = (
    "the run needs more of its standard input, which only the command that started it can give. Repeat that "
    "command, with the same input and --run-id."
)
_ANOTHER = (
    "the run has read all that it needs of another standard input than this one, and would answer for that. Choose "
    "another --run-id, or go on with the first input by `lookahead resume`."
)
_OTHER = (
    "the run's standard input is missing, or cannot be brought to where the run had got. Repeat the command with the "
    "same input. To have the run read on from the start of another input, settle it as not done, then give it that."
)


class Stdin:
    """Creating it replaces `sys.stdin` and `os.read` with ones that read through the record."""

    def __init__(self, steps: Steps) -> None:
        self.detached = False
        self._steps = steps
        # For each input that the run was given in turn, what replay has passed: the bytes that were read, the counts
        # that commands took, and in a tuple each position that was sought.
        self._passed: list[list[bytes | int | tuple[int]]] = []
        self._left, self._inode = UNKNOWN, 0  # Of the input, after the last read that replay has passed.
        self._ahead = bytearray()  # Taken from a stream to compare it, and not yet given to the script.
        self._follows_on = self._has_waited = False
        self._lacks = is_withheld
        self._compared: int | None = 0 if is_given_anew else None  # How much of the real input, while that can be.
        self._differs = False
        self._unbuffered: MutableMapping[io.FileIO, _File] | None = None
        # Earlier records have no reads of the descriptor, which must not use up those of `sys.stdin`.
        self._identity = None if steps.lacks.descriptor_reads else _identity(0)
        wrap(os, "read")(self._read_descriptor)
        old = self._old = sys.stdin
        if not isinstance(old, io.TextIOWrapper) or old.closed:
            return
        file = _File(self.read)
        new = io.TextIOWrapper(io.BufferedReader(file), old.encoding, old.errors, "\n", old.line_buffering)
        new.mode = "r"  # type: ignore[misc]
        file.move = self._seek
        sys.stdin = sys.__stdin__ = new  # type: ignore[misc]
        self._input, self._stream = builtins.input, new
        if new.isatty():
            replace(builtins, "input", self._input_at_terminal)

    def read(self, size: int) -> bytes:
        """At most `size` bytes, or with -1 all that are left."""
        live = False

        def produce() -> tuple[bytes, int, int, bool]:
            nonlocal live
            live = True
            self._catch_up()
            data = b"".join(iter(lambda: self._read_on(1 << 20), b"")) if size < 0 else self._read_on(size)
            ready, is_all = _ready() if data and size >= 0 else (0, True)
            follows_on, self._follows_on = self._follows_on, False
            if is_all and _kind() in (stat.S_IFIFO, stat.S_IFSOCK):
                self._steps.stop.loses_source(f"stdin {_inode()}")
            return data, ready + len(self._ahead) or (0 if is_all else UNKNOWN), _inode(), follows_on

        saved = self._through_record("stdin", produce)
        if type(saved) is bytes:  # From a terminal, or from an earlier release.
            saved = saved, UNKNOWN if saved and size >= 0 else 0, 0, False
        if live:
            receiving.note(0)
        else:
            _, self._left, self._inode, follows_on = saved
            self._passed += [[]] if follows_on else []
            self._pass(saved[0])
            is_last = size < 0 or not saved[0]
            was_broken_off = self._steps.facts.last(facts.BROKEN_OFF.of(f"stdin {self._inode}"))
            self._compare(saved[0], is_last and not was_broken_off)
            if was_broken_off:
                self._left = max(self._left, 1)  # No other input follows on from this one, nor does an empty one.
                if is_last:
                    return bytes(saved[0]) + self.read(size)
        return bytes(saved[0])

    def _read_descriptor(self, plain: Callable[[int, int], bytes], fd: int, size: int, /) -> bytes:
        if type(fd) is int and fd == 0 and size > 0 and self._is_input(0):
            return self.read(size)
        data = plain(fd, size)
        receiving.note(fd)
        return data

    def routed(self, file: Any) -> Any:
        """Return a new file. If it is the input again, as 0 or as `/dev/stdin`, it now reads through the record."""
        raw = getattr(getattr(file, "buffer", file), "raw", file)
        fd = raw.fileno()
        if self._is_input(fd) and raw.readable() and self._is_input(0) and (fd == 0 or _kind() == stat.S_IFIFO):
            recorded = _File(self.read)
            recorded.move = self._seek
            if raw is file:
                self._route_unbuffered(file, recorded)
            for name in () if raw is file else _ROUTED:
                setattr(raw, name, getattr(recorded, name))
            return file
        return receiving.watch(file)

    def _route_unbuffered(self, file: io.FileIO, recorded: _File) -> None:
        """A method set on one file would either keep it open for good, or let it close before the read."""
        if self._unbuffered is None:
            from weakref import WeakKeyDictionary

            self._unbuffered = WeakKeyDictionary()
            for name in _ROUTED:
                _route(name, self._unbuffered)
        self._unbuffered[file] = recorded

    def _is_input(self, fd: int) -> bool:
        return self._identity is not None and _identity(fd) == self._identity

    def _compare(self, read: bytes, is_last: bool) -> None:
        """A script that reads no more never comes to `_catch_up`. This takes nothing from the real input."""
        if (at := self._compared) is None or self.detached or len(self._passed) > 1:
            return
        self._compared = at + len(read)
        if _kind() == stat.S_IFREG:
            given = posix.pread(0, len(read) + is_last, posix.lseek(0, 0, os.SEEK_CUR) + at)
            self._differs |= given != read and bool(_ready()[0])
        elif _kind() == stat.S_IFIFO and _inode() != self._inode:
            select.select([0], [], [], 0 if at else _COMES_IN_SECONDS)
            ready, is_all = _ready()
            given = _peek(ready)[at : at + len(read) + is_last] if at < ready else b""
            self._differs |= not read.startswith(given) or (is_all and 0 < ready < at + len(read))
        if self._differs and (is_last or has_finished):
            self._park(_ANOTHER, None)

    def lend(self) -> Loan | None:
        """A command is about to inherit the input, which few commands read. The result is for `taken_since`."""
        if self._passed and not self.detached:
            patience, self._has_waited = _COMES_IN_SECONDS * (not self._has_waited), True
            if self._left > 0 or (select.select([0], [], [], patience)[0] and _ready()[0]):
                self._catch_up(is_needed=self._left > 0)
        if _kind() not in (stat.S_IFREG, stat.S_IFIFO):
            return None
        ready, is_all = _ready()
        return ready, is_all, b"" if is_all else _peek(ready)

    def taken_since(self, loan: Loan) -> int:
        """How much a command has consumed. While a pipe is being filled, only an unchanged start shows that."""
        ready, is_all, start = loan
        if is_all:
            return max(0, ready - _ready()[0])
        return 0 if ready and _peek(ready) == start else UNKNOWN

    def take_again(self, size: int) -> None:
        """Replay has passed a command that consumed so much."""
        self._pass(size)

    def _pass(self, what: bytes | int | tuple[int]) -> None:
        self._passed = self._passed or [[]]
        self._compared = self._compared if isinstance(what, bytes) else None
        self._passed[-1].append(what)

    def _seek(self, move: Callable[[], int]) -> int:
        live = False

        def produce() -> int:
            nonlocal live
            live = True
            self._left = self._left or UNKNOWN  # What lies before the end is needed again.
            self._catch_up()
            return move()

        position: int = self._through_record("stdin.seek", produce)
        if not live:
            self._left = self._left or UNKNOWN
            self._pass((position,))
        return position

    def _through_record(self, kind: str, produce: Callable[[], Any]) -> Any:
        if self.detached:  # A shadow has its own descriptor for a file. Any other input is the real thread's.
            if _kind() != stat.S_IFREG:
                raise Blocked
            return produce()
        return self._steps.readings.recorded(kind, produce)

    def _read_on(self, size: int) -> bytes:
        note_means_to_wait()
        data = bytes(self._ahead[:size])
        del self._ahead[:size]
        return data or posix.read(0, size)

    def _catch_up(self, is_needed: bool = True) -> None:
        """Unless it `is_needed`, a doubt is left for whoever reads next."""
        passed, has_ended, self._compared = self._passed, self._left == 0, None
        if self._lacks and not has_ended:
            return self._park(_WITHHELD, None)
        if passed and not any(self._skips(passed[first:]) for first in range(len(passed))):
            key = f"stdin.{sum(map(len, passed))}"
            if not (self._is_sequel(has_ended) or key in self._steps.settled):
                return self._park(_OTHER, key) if is_needed else None
            self._follows_on = True
        self._passed, self._lacks = [], False
        return None

    def _skips(self, inputs: list[list[bytes | int | tuple[int]]]) -> bool:
        """If the real input begins as these did, one after the other, go past that."""
        is_file, is_sure = _kind() == stat.S_IFREG, True
        at = posix.lseek(0, 0, os.SEEK_CUR) if is_file else 0
        if posix.isatty(0):
            return False
        for what in (what for steps in inputs for what in steps):
            if isinstance(what, tuple):
                if not is_file:
                    return False
                (at,) = what
            elif isinstance(what, int):
                at, is_sure = (at, False) if what == UNKNOWN else (at + what, is_sure)
            elif what:
                if not (posix.pread(0, len(what), at) == what if is_file else self._comes(what, at)):
                    return False
                at, is_sure = at + len(what), True  # So a command before it took nothing.
        if not is_sure:
            return False
        if is_file:
            return posix.lseek(0, at, os.SEEK_SET) <= posix.fstat(0).st_size
        if not self._comes(b"", at):
            return False
        del self._ahead[:at]
        return True

    def _comes(self, data: bytes, at: int) -> bool:
        """Whether a stream has this at that place. It waits for no more than it takes to tell."""
        ahead, end, same = self._ahead, at + len(data), at
        while ahead[same:end] == data[same - at : max(0, len(ahead) - at)]:
            if len(ahead) >= end:
                return True
            same = max(at, len(ahead))
            if not (more := posix.read(0, end - len(ahead))):
                break
            ahead += more
        return False

    def _is_sequel(self, has_ended: bool) -> bool:
        """Whether an input that is not the same follows on. An edited one would have its first lines done twice."""
        if _kind() == stat.S_IFREG:
            return has_ended and not _ready()[0]
        if posix.isatty(0):
            return self._left <= 0
        if not self._ahead:
            return has_ended
        starts = [steps[0] for steps in self._passed if steps]
        is_new = all(type(one) is bytes and not self._ahead.startswith(one.partition(b"\n")[0]) for one in starts)
        return self._inode == _inode() or (self._left <= 0 and is_new)

    def _park(self, reason: str, key: str | None) -> None:
        if self.detached:
            raise Blocked
        self._steps.park(reason, origin.line(), key)

    def _input_at_terminal(self, prompt: object = "", /) -> str:
        """At a terminal, `input` reads past `sys.stdin`."""
        if sys.stdin is not self._stream or not sys.stdout.isatty():
            return self._input(prompt)
        live = False

        def produce() -> bytes:
            nonlocal live
            live = True
            try:
                return (self._input(prompt) + "\n").encode(self._stream.encoding, "surrogateescape")
            except EOFError:
                return b""

        saved = self._through_record("stdin", produce)
        line: str = (saved if type(saved) is bytes else saved[0]).decode(self._stream.encoding, "surrogateescape")
        if not live:
            print(prompt, line, sep="", end="", file=sys.stderr)  # As the terminal showed it.
        if not line:
            raise EOFError
        return line.removesuffix("\n")


def _route(name: str, files: MutableMapping[io.FileIO, _File]) -> None:
    plain = vars(io.FileIO)[name]

    @wraps(plain)
    def call(file: io.FileIO, /, *args: Any) -> Any:
        try:
            recorded = files.get(file) if type(file) is io.FileIO and not file.closed else None
            return plain(file, *args) if recorded is None else getattr(recorded, name)(*args)
        except BaseException as error:
            hide_runtime_frames(error)
            raise

    set_method(io.FileIO, name, call)


def _kind() -> int:
    try:
        return stat.S_IFMT(posix.fstat(0).st_mode)
    except OSError:
        return 0


def _identity(fd: int) -> tuple[int, int] | None:
    try:
        status = posix.fstat(fd)
    except OSError:
        return None
    return status.st_dev, status.st_ino


def _inode() -> int:
    return posix.fstat(0).st_ino


def _ready() -> tuple[int, bool]:
    """How many bytes could be read at once, and whether no more will follow them."""
    if _kind() == stat.S_IFREG:
        return max(0, posix.fstat(0).st_size - posix.lseek(0, 0, os.SEEK_CUR)), True
    import fcntl
    import termios

    (watch := select.poll()).register(0, select.POLLHUP)
    is_all = bool(watch.poll(0))
    with suppress(OSError):
        return int.from_bytes(fcntl.ioctl(0, termios.FIONREAD, bytes(4)), sys.byteorder), is_all
    return 0, True


def _peek(size: int) -> bytes:
    """The start of a pipe, which stays in it."""
    if not size or sys.platform != "linux":
        return b""
    import ctypes

    reading, writing = posix.pipe()
    try:
        copied = ctypes.CDLL(None).tee(0, writing, ctypes.c_size_t(size), os.SPLICE_F_NONBLOCK)
        return posix.read(reading, copied) if copied > 0 else b""
    finally:
        posix.close(reading)
        posix.close(writing)


class _File(io.FileIO):
    def __init__(self, read: Callable[[int], bytes]) -> None:
        super().__init__(0, closefd=False)
        self.name, self._read = "<stdin>", read
        self.move: Callable[[Callable[[], int]], int] = lambda move: move()
        self._rest = b""  # Of a recorded read that was larger than the replay's.

    def read(self, size: int | None = -1, /) -> bytes:
        if size is None or size < 0:
            return self.readall()
        data = self._rest or (self._read(size) if size else b"")
        self._rest = data[size:]
        return data[:size]

    def readall(self) -> bytes:
        data, self._rest = self._rest + self._read(-1), b""
        return data

    def readinto(self, *args: Any) -> int:
        if (buffer := buffer_in(args)) is None:
            return super().readinto(*args)
        data = self.read(len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        if not self.seekable():
            return super().seek(offset, whence)
        return self.move(lambda: io.FileIO.seek(self, offset, whence))

    def tell(self) -> int:
        return self.seek(0, os.SEEK_CUR)
