"""The system calls that shadows may make. The agent compiles these lists, and each shadow process loads its own."""

from __future__ import annotations

import contextlib
import errno
import fcntl
import functools
import mmap
import os
import time
from typing import Any

from lookahead.shadow.processes.protocol import Filters

COMPUTING = """
    access arch_prctl brk clock_getres clock_gettime clock_nanosleep clone close close_range dup dup2 dup3 exit
    exit_group faccessat faccessat2 fadvise64 fstat fstatfs futex get_mempolicy getcpu getcwd getdents64 getegid
    geteuid getgid getitimer getpid getppid getrandom getrusage gettid gettimeofday getuid lseek lstat madvise mbind
    membarrier mmap mprotect mremap munmap nanosleep newfstatat pipe2 poll ppoll prctl pread64 pselect6 read
    readlink readlinkat readv restart_syscall rseq rt_sigaction rt_sigprocmask rt_sigreturn sched_getaffinity
    sched_yield select set_robust_list setitimer sigaltstack stat statfs statx sysinfo time times uname wait4 waitid
    write writev memfd_create
""".split()
COMPUTING += "fork pipe set_tid_address".split()  # What musl calls, where glibc calls `clone` and `pipe2`.
NETWORK = """
    bind connect epoll_create1 epoll_ctl epoll_pwait epoll_wait eventfd2 getpeername getsockname getsockopt ioctl
    recvfrom recvmsg sendmmsg sendmsg sendto setsockopt shutdown socket socketpair
""".split()
_SEALED = "brk exit_group futex madvise mprotect mremap munmap rt_sigaction rt_sigprocmask rt_sigreturn".split()
_SEALED += "exit mbind rseq sched_getaffinity sched_yield set_robust_list".split()  # For a library's own threads.
_CLONE_THREAD = 0x10000
SEALED_LINK = 0
"""The one descriptor that a sealed worker may write to."""
_CHANGES = """
    chmod fchmod fchmodat fdatasync flock fsync mkdir mkdirat rename renameat renameat2 rmdir unlink unlinkat utimensat
""".split()
"""In a lane these do nothing, and report success."""
_WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC | os.O_APPEND


def export(rules: Any) -> bytes:
    """Return the program of a `pyseccomp.SyscallFilter`."""
    source, sink = os.pipe()
    with open(sink, "wb") as file:
        rules.export_bpf(file)
    with open(source, "rb") as file:
        return file.read()


@functools.cache
def compile_filters() -> Filters:
    """Raises RuntimeError or OSError if libseccomp is missing."""
    import pyseccomp as seccomp

    def program(otherwise: int, names: list[str]) -> bytes:
        rules = seccomp.SyscallFilter(otherwise)
        for name in names:
            rules.add_rule(seccomp.ALLOW, name)
        for name, flags in ("openat", 2), ("open", 1):
            rules.add_rule(seccomp.ALLOW, name, seccomp.Arg(flags, seccomp.MASKED_EQ, _WRITING, 0))
        rules.add_rule(seccomp.ALLOW, "setpriority", seccomp.Arg(1, seccomp.EQ, 0))
        for name in "prlimit64", "sched_setscheduler":  # For the process itself alone.
            rules.add_rule(seccomp.ALLOW, name, seccomp.Arg(0, seccomp.EQ, 0))
        for command in (fcntl.F_GETFD, fcntl.F_SETFD, fcntl.F_GETFL, fcntl.F_SETFL, fcntl.F_DUPFD_CLOEXEC):
            rules.add_rule(seccomp.ALLOW, "fcntl", seccomp.Arg(1, seccomp.EQ, command))
        # A real lock on a database file would hold up the script. Pretend, so that it can still be read.
        rules.add_rule(seccomp.ERRNO(0), "fcntl", seccomp.Arg(1, seccomp.EQ, fcntl.F_SETLK))
        rules.add_rule(seccomp.ERRNO(errno.ENOSYS), "clone3")
        if "ioctl" not in names:
            rules.add_rule(seccomp.ERRNO(errno.ENOTTY), "ioctl")
        return export(rules)

    def sealed() -> bytes:
        rules = seccomp.SyscallFilter(seccomp.KILL_PROCESS)
        for name in _SEALED:
            rules.add_rule(seccomp.ALLOW, name)
        rules.add_rule(seccomp.ERRNO(errno.ENOSYS), "clone3")
        rules.add_rule(seccomp.ALLOW, "clone", seccomp.Arg(0, seccomp.MASKED_EQ, _CLONE_THREAD, _CLONE_THREAD))
        rules.add_rule(seccomp.ALLOW, "write", seccomp.Arg(0, seccomp.EQ, SEALED_LINK))
        rules.add_rule(seccomp.ALLOW, "mmap", seccomp.Arg(3, seccomp.MASKED_EQ, mmap.MAP_ANON, mmap.MAP_ANON))
        for clock in time.CLOCK_THREAD_CPUTIME_ID, time.CLOCK_MONOTONIC:
            rules.add_rule(seccomp.ALLOW, "clock_gettime", seccomp.Arg(0, seccomp.EQ, clock))
        return export(rules)

    refuse, opens = seccomp.ERRNO(errno.EPERM), seccomp.SyscallFilter(seccomp.ALLOW)
    with contextlib.suppress(OSError):  # A kernel before 5.0 has no listeners, and loading this then fails too.
        for name in "openat", "open":
            opens.add_rule(seccomp.NOTIFY, name)
    lanes = seccomp.SyscallFilter(seccomp.ALLOW)
    for name in _CHANGES:
        lanes.add_rule(seccomp.ERRNO(0), name)
    return Filters(
        snapshot=program(refuse, [*COMPUTING, *NETWORK, "kill", "seccomp"]),
        passes=program(refuse, [*COMPUTING, "recvmsg"]),  # By that a lane is handed its connection to the agent.
        closed=program(seccomp.KILL_PROCESS, [*COMPUTING, *NETWORK]),  # A refusal must not shape its result.
        opens=export(opens),
        lanes=export(lanes),
        seccomp_number=seccomp.resolve_syscall(seccomp.Arch.NATIVE, "seccomp"),
        openat_number=seccomp.resolve_syscall(seccomp.Arch.NATIVE, "openat"),
        sealed=sealed(),
    )
