"""`lookahead run`: this process becomes the script's, beside a sidecar that is no child of it."""

from __future__ import annotations

import _socket
import fcntl
import os
import stat
import sys
import time
from contextlib import suppress

from lookahead.core import unrecorded, vault, wire
from lookahead.core.errors import UsageError, say
from lookahead.core.messages import Exit
from lookahead.core.settings import MODULE, Settings, run_folder, state_folder
from lookahead.local import dormant
from lookahead.local.crowd import Crowd
from lookahead.process import descriptors, hashing, proc
from lookahead.record import complete, logs, spool, trail
from lookahead.script import link

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Sequence
    from typing import NoReturn

_LAUNCH_VERSION = 1
WITHOUT_FOLDER = "import os, sys\nif not sys.flags.safe_path: sys.path[0] = os.devnull\n"
"""Begins a `python -c` that becomes a script, so that the runtime imports nothing from the working folder."""


def launch(
    script: str, args: Sequence[str], settings: Settings, is_again: bool = False, of_driver: Sequence[int] = ()
) -> NoReturn:
    """It may start the whole program again first, to fix string hashing, and it ends as `boot.execute` does.

    A row of a batch has descriptors `of_driver`. The first is a socket to the process that stands in for its sidecar.
    """
    hashing.settle(portable=False)
    if script == MODULE and not args:
        raise UsageError("-m takes the name of a module, as in `lookahead run -m pytest`")
    if script != MODULE and not os.access(script, os.R_OK):
        cause = "permission denied" if os.path.exists(script) else "there is no such file"
        raise UsageError(f"cannot open the script {script}: {cause}")
    path = script if script == MODULE else os.path.abspath(script)
    while (fd := os.open(os.devnull, os.O_RDWR)) <= 2:  # A closed standard stream must not become one of our files.
        pass
    os.close(fd)
    limited = settings.time_limit or settings.memory_limit
    if limited and sys.platform != "linux":
        raise UsageError("limits on time and memory need Linux: leave them out")
    if settings.install:
        if script == MODULE:
            raise UsageError("--install reads the dependencies from a script's file: give its path in place of -m")
        from lookahead.local import packages

        installed = packages.install(script)
    folder = run_folder(settings.run_id)
    try:
        for level in state_folder(), os.path.dirname(folder), folder:
            os.makedirs(level, 0o700, exist_ok=True)
        lock = descriptors.keep(lock_run(folder, settings.run_id))
        vault.pin()
        complete.check(folder)
        if has_finished := _has_finished(folder):
            _refuse_other_arguments(folder, args, settings.run_id)
        record = spool.Spool(spool.trail_of(settings.run_id))
        if record.saved:
            _restore_hashing(trail.decode(record.saved[0]).hash_seed)
        _note_launch(folder, wire.pack((_LAUNCH_VERSION, script, tuple(args), os.getcwd(), settings)))
        if has_finished:
            logs.keep_as_finished(folder, but_whole=is_again or bool(of_driver))
            _note_end(folder)
        logs.clear(folder, but_whole=is_again or bool(of_driver))
        if not is_again:
            _note_input(folder)
            if record.saved:
                _have_input_compared(folder, record.saved)
    except OSError as error:
        raise UsageError(f"cannot keep the run's state ({error}): set LOOKAHEAD_STATE to a writable folder") from None
    if of_driver:
        fd = _join_driver(folder, lock, of_driver)
    else:
        crowd, is_new = Crowd(), not (record.saved or os.path.exists(unrecorded.path_in(folder)))
        may_wait = is_new and not (limited or os.isatty(2)) and crowd.is_here()
        fd = _start_sidecar(folder, lock, settings, path, tuple(args), crowd, may_wait)
    if not settings.sequential and (sys.platform != "linux" or sys.version_info >= (3, 16) or sys.abiflags):
        from lookahead.shadow.processes.fork import unsupported

        if reason := unsupported():
            say(reason)
    if limited:
        from lookahead.local import keeper

        keeper.fork(settings)
    if settings.install:
        packages.use(installed)
    held = [lock]
    os.register_at_fork(after_in_child=lambda: os.close(held.pop()) if held else None)

    from lookahead.script import boot

    try:
        boot.execute(fd, script, args, settings, record.saved, record, fresh=False)
    except ModuleNotFoundError:
        if os.isatty(2) and not settings.install:
            import atexit

            from lookahead.local import packages

            atexit.register(packages.suggest, path)  # After the traceback.
        raise


def _has_finished(folder: str) -> bool:
    """An attempt that needed no sidecar has left its end in another place."""
    with suppress(FileNotFoundError), open(unrecorded.path_in(folder), "rb") as file:
        found = unrecorded.parse(file.read())
        return bool(found and any(type(message) is Exit and message.code >= 0 for message in found[3]))
    return os.path.exists(os.path.join(folder, "done"))


def _note_end(folder: str) -> None:
    """0.2.0 kept no time of the end. After a reboot, a resume would take its finished run for one that lost power."""
    with suppress(FileNotFoundError, FileExistsError):
        time = os.stat(os.path.join(folder, "done")).st_mtime_ns
        with open(ended := os.path.join(folder, "ended"), "xb"):
            os.utime(ended, ns=(time, time))


def _refuse_other_arguments(folder: str, args: Sequence[str], run_id: str) -> None:
    """A replay with other arguments would park a run that has finished."""
    with suppress(FileNotFoundError), open(os.path.join(folder, "launch"), "rb") as file:
        if wire.unpack(vault.current().open(file.read()))[2] != tuple(args):
            raise UsageError(f"run {run_id} has finished with other arguments: choose another --run-id")


def _note_launch(folder: str, data: bytes) -> None:
    """No crash may leave a run without it. The first is put on the disk with the run's first side effect."""
    path = os.path.join(folder, "launch")
    with open(os.open(f"{path}.new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(vault.current().close(data))
        if os.path.exists(path):
            file.flush()
            os.fsync(file.fileno())
    os.replace(f"{path}.new", path)


def _note_input(folder: str) -> None:
    """Note where the input is, if `resume` could open it again: a file, or nothing at all."""
    with suppress(FileNotFoundError):
        os.unlink(os.path.join(folder, "stdin"))
    with suppress(OSError):
        given = os.fstat(0)
        path = os.readlink("/proc/self/fd/0") if stat.S_ISREG(given.st_mode) else os.devnull
        if os.path.samestat(given, os.stat(path)):
            with open(os.open(os.path.join(folder, "stdin"), os.O_WRONLY | os.O_CREAT, 0o600), "wb") as note:
                note.write(b"%d %s" % (os.lseek(0, 0, os.SEEK_CUR), os.fsencode(path)))


def _have_input_compared(folder: str, saved: Sequence[bytes]) -> None:
    from lookahead.script.inputs import stdin

    inputs = (trail.decode(entry) for entry in saved if b"stdin" in entry and trail.kind_of(entry) is trail.Input)
    has_sequel = any(one.kind == "stdin" and type(one.value) is tuple and one.value[3] for one in inputs)
    stdin.is_given_anew, stdin.has_finished = not has_sequel, os.path.isdir(os.path.join(folder, logs.FINISHED))


def _restore_hashing(seed: str | None) -> None:
    hashing.restore(seed)
    if seed != hashing.seed():
        say("string hashing cannot be restored here, so a call that depends on the order of a set will park the run")


def lock_run(folder: str, run_id: str) -> int:
    """Held until both the script and its sidecar have ended. The file has the script's process id, and its table."""
    lock = os.open(os.path.join(folder, "lock"), os.O_RDWR | os.O_CREAT, 0o600)
    for tries in range(sys.maxsize):
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            break
        except BlockingIOError:
            if tries == 200:
                say(f"waiting for run {run_id} to end in another process")
            time.sleep(0.01)
    os.ftruncate(lock, 0)
    os.write(lock, b"%d %s\n" % (os.getpid(), proc.table()))
    return lock


def _start_sidecar(
    folder: str, lock: int, settings: Settings, script: str, args: tuple[str, ...], crowd: Crowd, may_wait: bool
) -> int:
    pid, (ours, theirs) = os.getpid(), _link()
    log = os.path.join(folder, "sidecar.log")
    if may_wait:
        with suppress(OSError):
            file = unrecorded.begin(folder, settings.run_id, script, args)
            try:
                dormant.spawn(theirs, lock, folder, log)
            except OSError:
                os.unlink(unrecorded.path_in(folder))
                raise
            os.close(theirs)
            link.dormant[ours] = dormant.Dormant(file, None if settings.sequential else crowd)
            return ours

    def become_sidecar() -> None:
        terminal = os.dup(2) if os.isatty(2) else None
        _isolate(log, sorted({lock, theirs, terminal or lock}))
        from lookahead.local.standby import attend

        attend(theirs, pid, settings, script, args, terminal, crowd)

    _fork_apart(become_sidecar)
    os.close(theirs)
    return ours


def _join_driver(folder: str, lock: int, of_driver: Sequence[int]) -> int:
    """Give a batch's driver the other end of the script's socket, and the lock. A helper only tidies up afterwards."""
    pid, (ours, theirs) = os.getpid(), _link()

    def tidy_up() -> None:
        _isolate(os.path.join(folder, "sidecar.log"), [lock])
        from lookahead.local import aftermath

        aftermath.watch(pid, folder)()

    _fork_apart(tidy_up)
    driver = _socket.socket(fileno=of_driver[0])
    rights = b"".join(fd.to_bytes(4, sys.byteorder) for fd in (theirs, lock))
    driver.sendmsg([b"."], [(_socket.SOL_SOCKET, _socket.SCM_RIGHTS, rights)])
    driver.close()
    os.dup2(nothing := os.open(os.devnull, os.O_WRONLY), 2)  # From here on, the run has its own log.
    for fd in theirs, nothing, *of_driver[1:]:
        os.close(fd)
    return ours


def _link() -> tuple[int, int]:
    """The script's end of a new socket, and its agent's."""
    pair = _socket.socketpair()
    pair[0].setsockopt(_socket.SOL_SOCKET, _socket.SO_SNDBUF, 1 << 20)
    return descriptors.keep(pair[0].detach()), pair[1].detach()


def _fork_apart(life: Callable[[], None]) -> None:
    """Call `life` in a process that is in another session, and is no child of this one."""
    if child := os.fork():
        with suppress(ChildProcessError):  # SIGCHLD is being ignored.
            os.waitpid(child, 0)
        return
    try:
        os.setsid()
        if os.fork() == 0:
            life()
    except BaseException:
        sys.excepthook(*sys.exc_info())
        sys.stderr.flush()
    finally:
        os._exit(0)


def _isolate(log: str, kept: list[int]) -> None:
    """Whoever reads the script's output must see its end when the script ends."""
    nothing = os.open(os.devnull, os.O_RDWR)
    os.dup2(nothing, 0)
    os.dup2(nothing, 1)
    os.dup2(os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600), 2)
    for low, high in zip([2, *kept], [*kept, os.sysconf("SC_OPEN_MAX")], strict=True):
        os.closerange(low + 1, high)
