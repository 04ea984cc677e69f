"""Runs a command ahead of its turn, and ends it before it does what only the script's own run of it may do.

A seccomp filter lets through the system calls that only compute or use what is open already. The kernel stops any other
and asks. What is not understood is refused. This stops accidents, and is no defence against a hostile program.
"""

from __future__ import annotations

import contextlib
import ctypes
import errno
import fcntl
import functools
import io
import os
import re
import select
import signal
import socket
import stat
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any

from lookahead.process import proc
from lookahead.shadow.errands import looks
from lookahead.shadow.errands.orders import PIPE, Ran, Run
from lookahead.shadow.processes import doorkeeper, sandbox
from lookahead.shadow.processes.filters import COMPUTING, NETWORK, export

_ALSO_FREE = """
    alarm capget clone3 copy_file_range epoll_create epoll_pwait2 fchdir fdatasync fgetxattr flistxattr fsync
    getgroups getpgid getpgrp getpriority getresgid getresuid getrlimit getsid mincore mlock msync munlock pause
    pidfd_open pkey_alloc pkey_free pkey_mprotect preadv preadv2 prlimit64 pwrite64 pwritev pwritev2 readahead recvmmsg
    rt_sigpending rt_sigsuspend rt_sigtimedwait sched_get_priority_max sched_get_priority_min sched_getattr
    sched_getparam sched_getscheduler sendfile set_mempolicy setpgid setrlimit signalfd4 splice tee timer_create
    timer_delete timer_gettime timer_settime timerfd_create timerfd_settime umask vfork fallocate ftruncate
""".split()
_FREE_CONTROLS = *range(6), *range(1030, 1035)  # What `fcntl` does to a descriptor or a pipe. The rest may lock a file.
_ABSENT = "io_uring_setup", "openat2"  # Programs do without these on older kernels.
_AT, _PLAIN, _OPEN_FILE = (0, 1), (None, 0), (0, None)
"""Which arguments have a path's folder and its name."""
_LOOKS: dict[str, tuple[int | None, int | None]] = {
    **dict.fromkeys("access chdir execve getxattr lgetxattr listxattr llistxattr lstat readlink stat".split(), _PLAIN),
    **dict.fromkeys("execveat faccessat faccessat2 newfstatat readlinkat statx".split(), _AT),
    **dict.fromkeys(("getdents", "getdents64"), _OPEN_FILE),
}
_CHANGES: dict[str, Sequence[tuple[int | None, int | None]]] = {
    **dict.fromkeys("chmod chown lchown mkdir rmdir truncate unlink utime utimes".split(), (_PLAIN,)),
    **dict.fromkeys("fchmodat fchownat mkdirat unlinkat utimensat".split(), (_AT,)),
    **dict.fromkeys(("fchmod", "fchown", "fsetxattr"), (_OPEN_FILE,)),
    **dict.fromkeys(("link", "rename"), (_PLAIN, (None, 1))),
    **dict.fromkeys(("linkat", "renameat", "renameat2"), (_AT, (2, 3))),
    "symlink": ((None, 1),),
    "symlinkat": ((1, 2),),
}
_OPENS = {"open": (_PLAIN, 1), "openat": (_AT, 2)}  # With the argument that has the flags.
_SIGNALS = "kill", "tgkill", "tkill"
_LOCKS = "fcntl", "flock"
_ASKED = *_LOOKS, *_CHANGES, *_OPENS, *_SIGNALS, *_LOCKS, "connect", "socket"
_WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_AT_EMPTY_PATH, _WORKING_FOLDER, _PR_SET_CHILD_SUBREAPER = 0x1000, -100, 36
_STREAMS = b"/dev/stdin", b"/dev/stdout", b"/dev/stderr"
_DESCRIPTOR = re.compile(rb"/(?:dev|proc/self)/fd/(\d+)")
_UNSTAMPED = b"/proc/", b"/sys/", b"/dev/fd/", *_STREAMS
_CHECKED_BY = {"PWD": (b"bash", b"dash"), "OLDPWD": (b"bash",)}  # These shells see at their start if it names a folder.
_TICK = 15_000_000  # Nanoseconds. A file's time comes from a coarse clock.
_DNS_PORT, _LONGEST_PATH = 53, 4096


class Refused(Exception):
    """The command cannot run early."""


@functools.cache
def compiled() -> tuple[bytes, dict[int, str], int]:
    """Return the filter, the names of the calls that are understood by number, and the number of `seccomp`."""
    import pyseccomp as seccomp

    rules = seccomp.SyscallFilter(seccomp.NOTIFY)
    for name in {*COMPUTING, *NETWORK, *_ALSO_FREE} - {*_ASKED}:
        rules.add_rule(seccomp.ALLOW, name)
    for name, flags in ("newfstatat", 3), ("statx", 2):  # That is how `fstat` is made.
        rules.add_rule(seccomp.ALLOW, name, seccomp.Arg(flags, seccomp.MASKED_EQ, _AT_EMPTY_PATH, _AT_EMPTY_PATH))
    for control in _FREE_CONTROLS:
        rules.add_rule(seccomp.ALLOW, "fcntl", seccomp.Arg(1, seccomp.EQ, control))
    rules.add_rule(seccomp.ALLOW, "socket", seccomp.Arg(0, seccomp.NE, socket.AF_UNIX))
    rules.add_rule(seccomp.ALLOW, "socket", seccomp.Arg(1, seccomp.MASKED_EQ, 3, socket.SOCK_STREAM))
    for name in _ABSENT:
        rules.add_rule(seccomp.ERRNO(errno.ENOSYS), name)
    number_of = functools.partial(seccomp.resolve_syscall, seccomp.Arch.NATIVE)
    return export(rules), {number_of(name): name for name in _ASKED}, number_of("seccomp")


class Supervisor:
    """Lets commands do anything to files. Use one in a process of its own, which leads a session."""

    def __init__(self, caller: int) -> None:
        """`caller` becomes readable once the outcome is no longer wanted, and `run` then raises EOFError."""
        self._caller, self._thread = caller, 0
        sandbox.prctl(_PR_SET_CHILD_SUBREAPER, 1)

    def run(self, run: Run) -> Ran:
        """Raise `Refused` unless the command ends in time, leaves no process, and reads none of the script's input."""
        bait, baiting = os.pipe()
        os.write(baiting, b"\n")
        os.close(baiting)
        stdin, stdout, stderr = run.streams
        start: Callable[[], subprocess.Popen[Any]] = functools.partial(
            subprocess.Popen, run.words, shell=run.shell, executable=run.executable, cwd=run.cwd, env=run.env,
            stdin=stdin or bait, stdout=stdout or PIPE, stderr=stderr or PIPE, preexec_fn=os.setpgrp,
        )  # fmt: skip

        def work() -> tuple[Any, Any, int]:
            return *(process := start()).communicate(run.input, run.timeout), process.returncode

        try:
            *output, code = self._supervise(work)
        finally:
            has_left_some = _end_descendants()
        if has_left_some or code < 0 or not os.read(bait, 1):
            raise Refused
        os.close(bait)
        printed = [b"" if given else data for given, data in zip((stdout, stderr), output, strict=True)]
        kept = [
            _decoded(data, run) if given == PIPE else None for given, data in zip((stdout, stderr), output, strict=True)
        ]
        return Ran(code, kept[0], kept[1], (printed[0], printed[1]))

    def looks_at(self, path: bytes, is_listing: bool) -> None:
        """The command is about to learn something of this path."""

    def starts(self) -> None:
        """The thread that asks is about to become another program."""

    def changes(self, path: bytes, new_mode: int | None = None) -> int:
        """The command is about to change this path, or with `new_mode` to make it. Return an error for it, or 0."""
        return 0

    def locks(self, path: bytes) -> None:
        """The command is about to lock this file, which could keep the script from it."""

    def connects(self, is_local: bool) -> None:
        """The command is about to reach a server. One that `is_local` may read this machine's files."""

    def _supervise(self, work: Callable[[], Any]) -> Any:
        """Do the work on a thread that has the filter, which its children inherit, and answer for them all."""
        program, _, seccomp_number = compiled()
        listeners: list[int] = []
        outcomes: list[Any] = []
        has_filter, (ended, ending) = threading.Event(), os.pipe()

        def filtered() -> None:
            with contextlib.suppress(Exception):
                listeners.append(sandbox.load_with_listener(program, seccomp_number))
            has_filter.set()
            with contextlib.suppress(Exception):
                outcomes.extend(work() for _ in listeners)
            os.close(ending)

        threading.Thread(target=filtered, daemon=True).start()
        has_filter.wait()
        poller = select.poll()
        for fd in *listeners, self._caller, ended:
            poller.register(fd, select.POLLIN)
        while self._caller not in (ready := dict(poller.poll())) and ended not in ready:
            self._answer(listeners[0])
        if self._caller in ready:
            raise EOFError
        if not outcomes:
            raise Refused
        for fd in listeners[0], ended:
            os.close(fd)
        return outcomes[0]

    def _answer(self, listener: int) -> None:
        try:
            number, self._thread, call, *args = doorkeeper.take_question(listener)
        except OSError:
            return  # The thread that asked has been interrupted.
        try:
            error = self._judge(compiled()[1].get(call, ""), args)
        except (OSError, OverflowError):  # Its arguments cannot be read.
            if _is_waiting(listener, number):
                raise Refused from None
            return
        with contextlib.suppress(OSError):
            doorkeeper.give_answer(listener, number, error)

    def _judge(self, name: str, args: list[int]) -> int:
        """Return the error with which a system call is to fail, or 0 to let it go on."""
        if name in _OPENS:
            where, flags = _OPENS[name]
            return self._open(self._path(args, *where), args[flags], args[flags + 1])
        if name in _LOOKS:
            self.looks_at(path := self._path(args, *_LOOKS[name]), name.startswith("getdents"))
            if name.startswith("exec"):
                if _mode(path) & (stat.S_ISUID | stat.S_ISGID):
                    raise Refused  # Under a filter it would not get its rights.
                self.starts()
        elif name in _CHANGES:
            mode = {"mkdir": args[1], "mkdirat": args[2]}.get(name)
            return max(self.changes(self._path(args, *where), mode) for where in _CHANGES[name])
        elif name in _LOCKS:
            self.locks(self._path(args, *_OPEN_FILE))
        elif name == "socket":  # One for local datagrams, which can be sent with no `connect`.
            self.connects(True)
        elif name == "connect":
            self._connect(self._memory(args[1], args[2] & 0xFFF))
        elif name not in _SIGNALS or not _is_ours(ctypes.c_int(args[0]).value):
            raise Refused
        return 0

    def _open(self, path: bytes, flags: int, new_mode: int) -> int:
        if path == b"/dev/tty" and flags & os.O_NONBLOCK:  # Bash only tries it. Others would ask the script's user.
            return 0
        if (named := _DESCRIPTOR.fullmatch(path)) or path in _STREAMS:
            path = self._from(int(named[1]) if named else _STREAMS.index(path), b"")
            if not path.startswith(b"/"):  # One of its own pipes.
                return 0
        if stat.S_ISCHR(mode := _mode(path)) and os.major(os.stat(path).st_rdev) == doorkeeper.MEMORY_DEVICES:
            return 0
        if mode and not (stat.S_ISREG(mode) or stat.S_ISDIR(mode)):
            raise Refused  # What it took from a named pipe or a device would be lost to the script.
        if flags & os.O_TMPFILE == os.O_TMPFILE:
            return 0
        if flags & _WRITING:
            return self.changes(path, new_mode if flags & os.O_EXCL else None)
        self.looks_at(path, False)
        return 0

    def _connect(self, address: bytes) -> None:
        family, port = struct.unpack_from("H", address)[0], int.from_bytes(address[2:4])
        if family == socket.AF_UNIX:
            path = self._from(_WORKING_FOLDER, name) if (name := address[2:].partition(b"\0")[0]) else b"@"
            if not name or _mode(path):
                self.connects(True)
        elif family in (socket.AF_INET, socket.AF_INET6) and port:
            host = address[4:8] if family == socket.AF_INET else address[8:24].removeprefix(bytes(10) + b"\xff\xff")
            self.connects(port != _DNS_PORT and (int.from_bytes(host) <= 1 or (len(host) == 4 and host[0] == 127)))

    def _path(self, args: list[int], folder: int | None, name: int | None) -> bytes:
        text = self._memory(args[name], _LONGEST_PATH).partition(b"\0")[0] if name is not None and args[name] else b""
        return self._from(_WORKING_FOLDER if folder is None else ctypes.c_int(args[folder]).value, text)

    def _from(self, folder: int, name: bytes) -> bytes:
        if name.startswith(b"/"):
            return name
        start = os.readlink(b"/proc/%d/%b" % (self._thread, b"cwd" if folder == _WORKING_FOLDER else b"fd/%d" % folder))
        return os.path.join(start, name) if name else start

    def _memory(self, address: int, size: int) -> bytes:
        memory = os.open(f"/proc/{self._thread}/mem", os.O_RDONLY)
        try:
            return os.pread(memory, size, address)
        finally:
            os.close(memory)


class Reader(Supervisor):
    """Lets a command change only the temporary files that it makes itself, and notes what it looks at."""

    def __init__(self, caller: int, run: Run) -> None:
        super().__init__(caller)
        self._run, self._asks_locally = run, False
        self._looks: dict[bytes, tuple[bool, looks.Stamp]] = {}
        self._temporary = {os.path.realpath(os.fsencode(path)) for path in (run.env.get("TMPDIR") or "/tmp", "/tmp")}
        self._passages = [
            os.path.join(path, b"") for path in (os.path.realpath(os.fsencode(run.cwd)), *self._temporary)
        ]
        self._unchecked: set[tuple[int, str]] = set()  # By thread: the variables that a new shell has yet to check.
        self._made: set[bytes] = set()  # At the top of the temporary folders.
        self._changed: set[bytes] = set()  # Those, and what it has put in them.

    def outcome(self) -> Ran:
        began = time.time_ns()
        try:
            ran = self.run(self._run)
        finally:
            left = [path for path in sorted(self._changed, reverse=True) if os.path.lexists(path)]
            for path in left:
                with contextlib.suppress(OSError):  # A folder stays if another program has begun to use it.
                    os.rmdir(path) if stat.S_ISDIR(os.lstat(path).st_mode) else os.unlink(path)
        if left:
            raise Refused
        return ran._replace(looks=self._looks, asked_locally=began * self._asks_locally)

    def looks_at(self, path: bytes, is_listing: bool) -> None:
        if not path.startswith(b"/") or path.startswith(_UNSTAMPED) or self._is_made(path):
            return
        # Shells and interpreters look at the folders above them, in which unrelated files come and go.
        folder = os.path.join(os.path.normpath(path), b"")
        is_passage = not (is_listing or path.endswith(b"/..")) and any(one.startswith(folder) for one in self._passages)
        is_passage |= not is_listing and self._is_shells_check(path)
        if path in self._looks and self._looks[path][0] <= is_passage:
            return
        found = looks.stamp(path, is_passage)
        for changed in found[3::4]:  # Another change within the same tick would get the same time.
            if (left := changed + (_TICK if changed % 10**9 else 2 * 10**9) - time.time_ns()) > 0:
                time.sleep(min(left / 1e9, 2))
        self._looks[path] = is_passage, found

    def starts(self) -> None:
        """A shell whose attempt fails goes on with a script itself, and so checks nothing."""
        checks = {(self._thread, name) for name in _CHECKED_BY}
        self._unchecked = (
            self._unchecked - checks if self._program() in _CHECKED_BY["PWD"] else self._unchecked | checks
        )

    def _program(self) -> bytes:
        return os.path.basename(os.readlink(b"/proc/%d/exe" % self._thread))

    def _is_shells_check(self, path: bytes) -> bool:
        """Tell whether a new shell is checking a folder that its variables name, which may be no longer its own."""
        for name, shells in _CHECKED_BY.items():
            if (self._thread, name) in self._unchecked and path == os.fsencode(self._run.env.get(name, "")):
                self._unchecked.remove((self._thread, name))
                with open(f"/proc/{self._thread}/environ", "rb") as environ:  # Its parent may have changed them.
                    if self._program() in shells and b"%b=%b" % (name.encode(), path) in environ.read().split(b"\0"):
                        return True
        return False

    def changes(self, path: bytes, new_mode: int | None = None) -> int:
        """A temporary file of its own is private from the start, as by `mktemp`. A lock or a cache has a known name."""
        if b"/__pycache__" in path and not self._is_made(path):
            return errno.EACCES  # Python goes on without its cache.
        path = os.path.realpath(path)
        if new_mode is not None and os.path.lexists(path):
            if not self._is_made(path):
                self._looks.setdefault(path, (True, looks.stamp(path, True)))
            return errno.EEXIST
        if new_mode is not None and not new_mode & 0o077 and os.path.dirname(path) in self._temporary:
            self._made.add(path)
        if not self._is_made(path):
            raise Refused
        self._changed.add(path)
        return 0

    def locks(self, path: bytes) -> None:
        if not self._is_made(path):
            raise Refused

    def connects(self, is_local: bool) -> None:
        self._asks_locally |= is_local

    def _is_made(self, path: bytes) -> bool:
        return any(path == made or path.startswith(made + b"/") for made in self._made)


def _is_waiting(listener: int, number: int) -> bool:
    try:
        fcntl.ioctl(listener, 0x40082102, struct.pack("Q", number))  # SECCOMP_IOCTL_NOTIF_ID_VALID
    except OSError:
        return False
    return True


def _mode(path: bytes) -> int:
    try:
        return os.stat(path).st_mode
    except OSError:
        return 0


def _is_ours(pid: int) -> bool:
    """Tell whether the target of a signal is of the command, or is gone."""
    try:
        return pid != -1 and os.getsid(abs(pid)) == os.getsid(0)
    except ProcessLookupError:
        return True


def _decoded(data: bytes, run: Run) -> str | bytes:
    return io.TextIOWrapper(io.BytesIO(data), *run.text).read() if run.text else data


def _end_descendants() -> bool:
    """Kill what is left of a command, and tell whether any of it was running. Orphans come to this process."""
    was_running = False
    while children := [child for thread in proc.threads(os.getpid()) for child in proc.children(thread)]:
        for child in children:
            with contextlib.suppress(OSError):
                was_running |= proc.status(child)[:1] not in ([], [b"Z"])
                os.kill(child, signal.SIGKILL)
                os.waitpid(child, 0)
    return was_running
