"""Puts a process into namespaces in which it sees no other process, and only the files that a `View` lists.

There are two ways in. Run as a program, this file starts a command inside such walls, with no privilege. A process
that is already inside calls `enter` to build narrower walls for itself, which takes no new program, and so keeps a
warm interpreter warm. `enclosures` decides what each view holds.

As a program it is run with no site packages, so it imports only from the standard library.
"""

from __future__ import annotations

import ctypes
import fcntl
import marshal
import os
import resource
import signal
import struct
import sys
import termios
from contextlib import suppress
from typing import NamedTuple, NoReturn

NOBODY = 65534
"""The user and group that a command gets if the runner is root."""

_NEW_MOUNTS, _NEW_IPC, _NEW_USERS, _NEW_PIDS = 0x20000, 0x8000000, 0x10000000, 0x20000000
_WALLS, NEW_NETWORK = _NEW_MOUNTS | _NEW_IPC | _NEW_PIDS, 0x40000000
_RECURSIVE, _PRIVATE, _NO_SETUID, _NO_DEVICES, _NO_PROGRAMS, _LAZILY = 0x4000, 0x40000, 2, 4, 8, 2
_OPEN_TREE, _MOVE_MOUNT, _MOUNT_SETATTR = 428, 429, 442  # These have the same numbers on every architecture.
_WORKING_FOLDER, _CLONE_TREE, _WHOLE_TREE, _EMPTY_PATH, _FROM_EMPTY_PATH, _READ_ONLY = -100, 1, 0x8000, 0x1000, 4, 1
_SET_DEATH_SIGNAL, _SET_SECCOMP, _FILTER_MODE, _NO_NEW_PRIVILEGES, _AMBIENT, _RAISE = 1, 22, 2, 38, 47, 2
_CAPABILITIES_VERSION = 0x20080522
GROUP_SIGNALS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP
_TEMPORARY = "/tmp", "/var/tmp", "/dev/shm"
_DEVICES = tuple(f"/dev/{name}" for name in ("null", "zero", "full", "random", "urandom", "tty"))
_DEVICE_LINKS = {
    "/dev/fd": "/proc/self/fd",
    "/dev/stdin": "/proc/self/fd/0",
    "/dev/stdout": "/proc/self/fd/1",
    "/dev/stderr": "/proc/self/fd/2",
    "/dev/ptmx": "pts/ptmx",
}

_libc = ctypes.CDLL(None, use_errno=True)
_libc.mount.argtypes = [*[ctypes.c_char_p] * 3, ctypes.c_ulong, ctypes.c_char_p]


class View(NamedTuple):
    """The files that are visible inside. The home and the temporary folders are new, and in memory."""

    shown: tuple[str, ...]  # These are read-only, at their own paths.
    writable: tuple[tuple[str, str], ...] = ()  # Each is a path outside, and the path that it has inside.
    covered: tuple[str, ...] = ()  # Folders within the others that look empty, but for what is shown below them.
    home: str = "/home/script"
    scratch_bytes: int = 0  # The most that the new file system holds. With 0, that is a quarter of the memory.
    replaced: tuple[tuple[str, str], ...] = ()  # Read-only files, each with the path at which it stands in for another.
    most_tasks: int = 0  # Processes and threads, within walls that `enter` builds. With 0, there is no such limit.


def enter(view: View) -> None:
    """Go on inside new walls, as their first process. The calling process exits.

    The caller keeps the capabilities with which it made the walls, until `drop_capabilities`.
    """
    unshare(_WALLS)
    if os.fork():
        os._exit(0)
    _build(view)
    if view.most_tasks:  # Linux counts them for each user namespace.
        resource.setrlimit(resource.RLIMIT_NPROC, (view.most_tasks, view.most_tasks))
    # Replay tells a process id from other numbers by its value, so ids must be large, and differ between attempts.
    with open("/proc/sys/kernel/pid_max", "rb") as limit:
        third = int(limit.read()) // 3
    _write("/proc/sys/kernel/ns_last_pid", str(third + int.from_bytes(os.urandom(4)) % third))


def drop_capabilities() -> None:
    check(_libc.capset((ctypes.c_uint32 * 2)(_CAPABILITIES_VERSION, 0), (ctypes.c_uint32 * 6)()), "capset")


def pass_on(capability: int) -> None:
    """Keep only this capability, and let the next program have it."""
    sets = (ctypes.c_uint32 * 6)(*[1 << capability] * 3)
    check(_libc.capset((ctypes.c_uint32 * 2)(_CAPABILITIES_VERSION, 0), sets), "capset")
    check(_libc.prctl(_AMBIENT, *map(ctypes.c_ulong, (_RAISE, capability, 0, 0))), "an ambient capability")


def die_with_parent() -> None:
    """A change of this process's ids or user namespace undoes it."""
    _libc.prctl(_SET_DEATH_SIGNAL, signal.SIGKILL, 0, 0, 0)


def enter_user_namespace(others: int) -> None:
    """Enter a new user namespace with unchanged ids, and the other new namespaces that these flags name."""
    user, group = os.geteuid(), os.getegid()
    check(_libc.unshare(_NEW_USERS | others), "a new user namespace")
    for name, text in ("setgroups", "deny"), ("uid_map", f"{user} {user} 1"), ("gid_map", f"{group} {group} 1"):
        _write(f"/proc/self/{name}", text)


def leave_group() -> None:
    """Leave the runner's process group, and give up its terminal, which would stop any other group that touched it.

    A session of its own would do both, but would get a share of the CPU that no priority could lower.
    """
    os.setpgid(0, 0)
    with suppress(OSError), open(os.open("/dev/tty", os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as terminal:
        fcntl.ioctl(terminal, termios.TIOCNOTTY)


def check(result: int, subject: str) -> int:
    """Return the result of a call into the C library, or raise its error."""
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), subject)
    return result


def unshare(namespaces: int) -> None:
    """Root needs no user namespace, and from inside one it could not become another user."""
    if os.geteuid():
        enter_user_namespace(namespaces)
    else:
        check(_libc.unshare(namespaces), "new namespaces")


def _build(view: View) -> None:
    """Replace the root folder. The old one is detached before anything is attached, so that no link can lead to it."""
    check(_libc.mount(None, b"/", None, _RECURSIVE | _PRIVATE, None), "/")
    links = {path: os.readlink(path) for path in view.shown if os.path.islink(path)}
    trees = {path: _copy_mounts(path, True) for path in view.shown if path not in links and os.path.exists(path)}
    trees |= {inside: _copy_mounts(outside, False) for outside, inside in view.writable}
    trees |= {path: _copy_mounts(path, False) for path in _DEVICES}
    stand_ins = {inside: _copy_mounts(outside, True) for outside, inside in view.replaced}
    links |= _DEVICE_LINKS

    mask = os.umask(0o022)
    _mount_new("tmpfs", "/tmp", _NO_DEVICES, f"mode=755,size={view.scratch_bytes or '25%'}")
    _mount_new("proc", "/tmp/proc", _NO_DEVICES | _NO_PROGRAMS, "")
    os.chdir("/tmp")
    check(_libc.pivot_root(b".", b"."), "pivot_root")
    check(_libc.umount2(b".", _LAZILY), "the old root")
    os.chdir("/")
    for folder in _TEMPORARY:
        os.makedirs(folder)
        os.chmod(folder, 0o1777)
    os.makedirs(view.home, exist_ok=True)
    if not os.geteuid():
        os.chown(view.home, NOBODY, NOBODY)
    _mount_new("devpts", "/dev/pts", _NO_PROGRAMS, "ptmxmode=666")
    for path in sorted({*trees, *links, *view.covered}):  # A folder comes before what is in it.
        os.makedirs(os.path.dirname(path), exist_ok=True)
        if path in trees:
            _attach(trees[path], path)
        elif path in links:
            with suppress(FileExistsError):  # It lies in a shared folder.
                os.symlink(links[path], path)
        else:
            _mount_new("tmpfs", path, _NO_DEVICES, "mode=755,size=1m")
    for path, tree in stand_ins.items():
        _attach(tree, path)
    for path in view.covered:
        _make_read_only(_WORKING_FOLDER, path, 0)
    _close_folders("/", {*_TEMPORARY, view.home})
    os.umask(mask)


def _close_folders(folder: str, spared: set[str]) -> None:
    """Let nothing be added to the new root, where it would seem to be saved and then vanish."""
    for entry in list(os.scandir(folder)):
        if entry.is_dir(follow_symlinks=False) and entry.path not in spared and not os.path.ismount(entry):
            _close_folders(entry.path, spared)
    os.chmod(folder, 0o555)


def _mount_new(kind: str, folder: str, flags: int, options: str) -> None:
    os.makedirs(folder, exist_ok=True)
    check(_libc.mount(kind.encode(), os.fsencode(folder), kind.encode(), flags | _NO_SETUID, options.encode()), folder)


def _copy_mounts(path: str, is_read_only: bool) -> int:
    """Return a descriptor for a detached copy of what is mounted at and below a path."""
    tree = check(_call(_OPEN_TREE, _WORKING_FOLDER, os.fsencode(path), _CLONE_TREE | _WHOLE_TREE), path)
    if is_read_only:
        _make_read_only(tree, "", _EMPTY_PATH | _WHOLE_TREE)
    return tree


def _make_read_only(start: int, path: str, flags: int) -> None:
    change = struct.pack("4Q", _READ_ONLY, 0, 0, 0)
    check(_call(_MOUNT_SETATTR, start, os.fsencode(path), flags, change, len(change)), "mount_setattr")


def _attach(tree: int, path: str) -> None:
    if os.path.isdir(tree):
        os.makedirs(path, exist_ok=True)
    elif not os.path.exists(path):
        os.mknod(path)
    check(_call(_MOVE_MOUNT, tree, b"", _WORKING_FOLDER, os.fsencode(path), _FROM_EMPTY_PATH), path)
    os.close(tree)


def _call(*args: int | bytes) -> int:
    return int(_libc.syscall(*(ctypes.c_long(arg) if isinstance(arg, int) else arg for arg in args)))


def _write(path: str, text: str) -> None:
    with open(path, "wb", buffering=0) as file:
        file.write(text.encode())


def _give_up_privileges(system_call_filter: bytes) -> None:
    if not os.geteuid():
        os.setgroups([])
        os.setgid(NOBODY)
        os.setuid(NOBODY)
    drop_capabilities()
    check(_libc.prctl(_NO_NEW_PRIVILEGES, 1, 0, 0, 0), "no_new_privs")
    code = ctypes.create_string_buffer(system_call_filter)
    program = struct.pack("HP", len(system_call_filter) // 8, ctypes.addressof(code))
    check(_libc.prctl(_SET_SECCOMP, _FILTER_MODE, program, 0, 0), "seccomp")


def run(order: int) -> NoReturn:
    """Run the command that the file `order` describes, and exit with its code. If this process is killed, so is it."""
    with open(order, "rb") as file:
        view, system_call_filter, command, env, folder = marshal.load(file)
    unshare(_WALLS)
    die_with_parent()  # So even a frozen script ends with its runner.
    if child := os.fork():
        for number in GROUP_SIGNALS:
            signal.signal(number, signal.SIG_IGN)
        os.closerange(0, os.sysconf("SC_OPEN_MAX"))
        os._exit(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) & 0xFF)
    leave_group()  # A signal to one's own group would pass through the walls.
    _build(View(*view))
    _give_up_privileges(system_call_filter)
    die_with_parent()
    os.chdir(folder)
    os.execve(command[0], command, env)


if __name__ == "__main__":
    try:
        run(int(sys.argv[1]))
    except OSError as error:
        sys.exit(str(error))
