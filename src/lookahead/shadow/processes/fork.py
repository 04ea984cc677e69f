"""The only part of the shadow that runs on the real thread: forking a snapshot."""

from __future__ import annotations

import _signal
import _socket
import contextlib
import fcntl
import gc
import io
import os
import stat
import sys
from _thread import get_ident
from functools import partial
from types import FunctionType, MethodType

from lookahead.core import wire
from lookahead.core.identity import Ledger
from lookahead.core.messages import Snapshot
from lookahead.core.tuples import NamedTuple
from lookahead.process import forks
from lookahead.process.bytecode import import_together
from lookahead.shadow.processes import forking

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.core.marks import Tool

_IN_PYTHON = FunctionType, MethodType, partial
_QUIET: Any = ("ignore", None, DeprecationWarning, None, 0)  # Python warns of a fork in a process with threads.
were_writable: set[int] = set()
"""In a fork: the descriptors that the script has open both to read and to write."""


class BeforeRequest(NamedTuple):
    """What lanes need to know of the request that the real thread is about to make, or is waiting for."""

    tool: Tool | None  # Whose mark covers it.
    reads: tuple[str, ...]
    line: Callable[[], str]  # Gives the script's line, for reports.
    key: str | None  # If it has been made, and so counted.


class Scene(NamedTuple):
    """Where the real thread stands, beyond what its frames say."""

    ledger: Ledger  # With the call in progress counted, be it a side effect or not.
    effects: dict[str, int]  # Calls begun of each side-effecting tool, by name.
    key: str | None  # The key of the exchange or closed function that it waits on, if any.
    routes: tuple[str, ...]  # The --prefetch patterns.
    detach: Callable[[], None]  # Called first in the fork: stop recording, auditing and talking to the agent.
    draws: dict[Any, int]  # The counters of the script's seeded randomness.
    group: tuple[str, ...] = ()  # The keys of calls that a library has made side by side, with that one.
    lanes: BeforeRequest | None = None  # If the fork is for lanes, and not for passes.


def unsupported() -> str | None:
    """Why scripts have to run in order here, if they do."""
    if sys.platform != "linux":
        return "running in order, because looking ahead needs Linux"
    if sys.implementation.name != "cpython" or sys.version_info >= (3, 16) or "t" in sys.abiflags:
        return "running in order, because looking ahead needs a standard build of CPython 3.11 to 3.15"
    return None


def snapshot(address: str, scene: Scene) -> None:
    """Fork a snapshot, which is no child of this process.

    `address` is the agent's socket, then a space and the most megabytes of memory that are worth forking now.
    The key of the call during which to fork for lanes may follow.
    With `scene.lanes`, this also returns in the sandboxed forks that go on with the script.
    """
    address, most, *_ = address.split(" ")
    interrupts: list[BaseException] = []
    with contextlib.suppress(OSError):
        with io.open("/proc/self/statm") as sizes:
            _, resident, shared, *_ = map(int, sizes.read().split())
        megabytes = (resident - shared) * os.sysconf("SC_PAGE_SIZE") / 1e6
        if megabytes > float(most):
            return _decline(address, megabytes)
        mask = _signal.pthread_sigmask(_signal.SIG_BLOCK, ())
        try:
            _signal.pthread_sigmask(_signal.SIG_BLOCK, _signal.valid_signals())  # A fork handler would swallow Ctrl-C.
            with forks.Unheard(mask), forks.forking:
                if not (child := _fork_quietly(interrupts)):
                    _become_snapshot(address, scene, megabytes)
                elif not forking.reap(child):
                    _decline(address, megabytes)
        finally:
            _signal.pthread_sigmask(_signal.SIG_SETMASK, mask)
    if interrupts:
        raise interrupts[0]


def _decline(address: str, megabytes: float) -> None:
    """The agent may then ask again."""
    from lookahead.shadow.processes.protocol import Joined

    os.close(connect(address, Joined("declined", 0.0, megabytes)))


def _fork_quietly(interrupts: list[BaseException]) -> int:
    """Another thread may still take a signal. If its handler raises inside a fork handler, that joins `interrupts`."""
    plain_hook, thread = sys.unraisablehook, get_ident()

    def hook(unraisable: Any) -> None:
        if get_ident() != thread or not _is_from_signal(unraisable.exc_value):
            plain_hook(unraisable)
            return
        interrupts.append(unraisable.exc_value)
        first = unraisable.exc_traceback
        if callable(unraisable.object) and first and first.tb_lineno == first.tb_frame.f_code.co_firstlineno:
            unraisable.object()  # It had not begun, and may have a lock to release.

    filters = getattr(sys.modules.get("warnings"), "filters", [])
    filters.insert(0, _QUIET)
    child, collects = -1, gc.isenabled()
    # A hook of the script's would run in the fork before the sandbox is up. One in C could not be put back.
    hooks = (sys.setprofile, sys.getprofile()), (sys.settrace, sys.gettrace())
    watchers = [(install, watcher) for install, watcher in hooks if isinstance(watcher, _IN_PYTHON)]
    try:
        for install, _ in watchers:
            install(None)
        gc.disable()  # Else the fork could finalize the script's garbage too, with no sandbox yet.
        sys.unraisablehook = hook
        return (child := forking.fork())
    finally:
        if child and collects:
            gc.enable()
        sys.unraisablehook = plain_hook
        filters.remove(_QUIET)
        for install, watcher in watchers if child else ():
            install(watcher)


def _is_from_signal(error: BaseException) -> bool:
    handlers = [getattr(_signal.getsignal(number), "__code__", None) for number in _signal.valid_signals()]
    traceback = error.__traceback__
    while traceback and traceback.tb_frame.f_code not in handlers:
        traceback = traceback.tb_next
    return bool(traceback) or not isinstance(error, Exception)


def connect(address: str, *messages: object) -> int:
    link = _socket.socket(_socket.AF_UNIX)
    link.setblocking(True)
    link.connect(address)
    link.sendall(b"".join(map(wire.pack, messages)))
    return link.detach()


def _become_snapshot(address: str, scene: Scene, megabytes: float) -> None:
    goes_on = False
    try:
        os.setpgid(0, 0)  # Out of reach of Ctrl-C. A session would get a CPU share of its own, whatever its priority.
        forking.end_if_stuck()
        scene.detach()
        reading = _cut_descriptors()  # The real thread is still waiting, so the offsets are those of this moment.
        sys.addaudithook(_no_threads)
        source = megabytes, os.getppid()
        if not forking.fork():
            forking.end_if_stuck()
            if scene.lanes:
                _import_server("lookahead.shadow.lanes.processes").serve(address, scene, reading, *source)
                goes_on = True
            else:
                link = connect(address, Snapshot(address))  # From now on, the agent notices if this process ends.
                _import_server("lookahead.shadow.processes.snapshot").serve(link, address, scene, reading, *source)
    finally:
        if not goes_on:
            os._exit(0)


def _import_server(name: str) -> Any:
    """Import one of the shadow's modules. It fails, and does not hang, if it needs one that is stuck half imported."""

    def refuse() -> None:
        raise RuntimeError("another thread was importing this at the fork")

    folder = sys.path.pop(0)  # The script's own files may have the names of standard modules.
    for lock in (locks := forking.unfinished_imports()):
        lock.acquire = refuse
    # The runtime's hooks on standard modules import some of its own meanwhile, which must keep their order.
    import_together(name.split(".")[2], name, within="lookahead.shadow.")
    __import__(name)  # It may have been there, and half imported.
    for lock in locks:
        del lock.acquire
    sys.path.insert(0, folder)
    return sys.modules[name]


def _no_threads(event: str, args: object) -> None:
    """Libraries restart their threads after a fork, and those would be outside the sandbox."""
    if event.startswith("_thread.start"):
        from lookahead.core.errors import Blocked

        raise Blocked(what="starts a thread")


def _cut_descriptors() -> dict[int, int]:
    """Leave nothing that is shared with the script. Returns the files that can still be read, with their offsets."""
    nothing = os.open(os.devnull, os.O_RDWR)
    unreadable = os.open(os.devnull, os.O_WRONLY)  # A pipe that seemed to have ended would be taken at its word.
    reading = {}
    for fd in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            is_read = (access := fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE) != os.O_WRONLY
            if access == os.O_RDWR:
                were_writable.add(fd)
            mode = os.fstat(fd).st_mode
            offset = os.lseek(fd, 0, os.SEEK_CUR) if is_read and stat.S_ISREG(mode) else None
            try:
                if offset is not None:
                    reopen(fd, offset)
                    reading[fd] = offset
            finally:
                if fd not in reading:
                    os.dup2(unreadable if fd and stat.S_ISFIFO(mode) else nothing, fd)
    return reading


def reopen(fd: int, offset: int) -> None:
    """An inherited descriptor shares its offset and its locks, so open the file afresh, to read only."""
    private = os.open(f"/proc/self/fd/{fd}", os.O_RDONLY)
    os.lseek(private, offset, os.SEEK_SET)
    os.dup2(private, fd)
    os.close(private)
