"""The throwaway copy in which a command is rehearsed. It takes no root, but needs user namespaces and Linux 5.12.

The machine is read-only there, but for copy-on-write views of a few folders, which are kept in memory. It has no
network and sees no other process. `supervision` keeps it from the sockets, named pipes and devices that have paths.
"""

from __future__ import annotations

import contextlib
import ctypes
import marshal
import os
import struct
from typing import Any

from lookahead.shadow.errands.orders import Run
from lookahead.shadow.errands.supervision import Refused, Supervisor
from lookahead.shadow.processes import sandbox

_NAMESPACES = 0x10000000 | 0x20000 | 0x8000000 | 0x20000000 | 0x40000000  # Users, mounts, IPC, processes, network.
_MOUNT_SETATTR, _WORKING_FOLDER, _RECURSIVE, _READ_ONLY, _PRIVATE = 442, -100, 0x8000, 1, 0x40000
_PR_CAPBSET_DROP, _MOST_CAPABILITIES, _NICENESS = 24, 64, 10
_MEMORY, _SIZE = "/dev/shm", "size=512m"
_LONGEST = 120.0  # Seconds, for a command with no timeout.
_CACHES = b"/__pycache__", b"/.pytest_cache", b"/pytest-cache-files-", b"/.mypy_cache", b"/.ruff_cache"
_libc = ctypes.CDLL(None, use_errno=True)


class _Prompter(Supervisor):
    """Notes whether a command leaves something in the run's folders for the next one."""

    def __init__(self, caller: int, folders: list[str], copied: list[str]) -> None:
        super().__init__(caller)
        self._copied = tuple(map(os.fsencode, copied))
        self._folders = tuple(os.path.join(os.fsencode(folder), b"") for folder in folders)
        self.has_changed = False

    def changes(self, path: bytes, new_mode: int | None = None) -> int:
        self.has_changed |= path.startswith(self._folders) and not any(name in path for name in _CACHES)
        return 0

    def locks(self, path: bytes) -> None:
        if not path.startswith(self._copied):  # A read-only view shares its locks with the true file.
            raise Refused

    def connects(self, is_local: bool) -> None:
        raise Refused  # It would fail here, and print what the script's own run of it will not.


def rehearse(caller: int, top: str, steps: list[tuple[dict[str, bytes], Any]]) -> bytes:
    """Write each step's files and run its command, in a fork that this never returns from in the parent.

    Return the last command's exit code and output and whether it has changed files, or else why there is no copy.
    """
    folders = [os.path.realpath(path) for path in (top, Run(*steps[-1][1]).cwd)]
    try:
        copied = _enter([*folders, os.path.realpath(Run(*steps[-1][1]).env.get("TMPDIR") or "/tmp")])
    except OSError as error:
        return marshal.dumps(str(error))
    prompter = _Prompter(caller, folders, copied)
    for files, order in steps:
        run, prompter.has_changed = Run(*order), False
        for folder in run.cwd, *map(os.path.dirname, files):  # A pass leaves out the script's `mkdir`.
            os.makedirs(folder, exist_ok=True)
        for path, data in files.items():
            if os.path.exists(path) and not os.path.isfile(path):  # No view keeps a named pipe or a device apart.
                raise Refused
            with open(path, "wb") as file:
                file.write(data)
        ran = prompter.run(run._replace(timeout=run.timeout or _LONGEST))
    return marshal.dumps((ran[:3], prompter.has_changed))


def _enter(writable: list[str]) -> list[str]:
    """Return the folders that are copies, each with a slash at its end."""
    user, group = os.geteuid(), os.getegid()
    _check(_libc.unshare(_NAMESPACES), "make namespaces")
    for name, text in ("setgroups", "deny"), ("uid_map", f"{user} {user} 1"), ("gid_map", f"{group} {group} 1"):
        with open(f"/proc/self/{name}", "w") as file:
            file.write(text)
    if child := os.fork():  # It is the first process there, and all others end with it.
        os.waitpid(child, 0)
        os._exit(0)
    os.setsid()
    os.nice(_NICENESS)
    attributes = struct.pack("4Q", _READ_ONLY, 0, _PRIVATE, 0)
    arguments = ctypes.c_long(_WORKING_FOLDER), b"/", ctypes.c_long(_RECURSIVE), attributes, ctypes.c_long(32)
    _check(_libc.syscall(ctypes.c_long(_MOUNT_SETATTR), *arguments), "make the machine read-only")
    _mount("proc", "/proc", _READ_ONLY, "")
    _mount("tmpfs", _MEMORY, 0, _SIZE)
    covered: list[str] = []
    for number, folder in enumerate(sorted(set(writable))):
        if os.path.isdir(folder) and not os.path.join(folder, "").startswith(tuple(covered)):
            with contextlib.suppress(OSError):  # A folder with mounts inside it has no such view.
                _cover(folder, f"{_MEMORY}/.{number}")
                covered.append(os.path.join(folder, ""))
    if not os.path.join(writable[0], "").startswith(tuple(covered)):
        raise OSError("cannot make a copy-on-write view of the working folder")
    for capability in range(_MOST_CAPABILITIES):  # No command gets any, even root's.
        with contextlib.suppress(OSError):
            sandbox.prctl(_PR_CAPBSET_DROP, capability)
    return [*covered, f"{_MEMORY}/"]


def _cover(folder: str, store: str) -> None:
    for name in "upper", "work":
        os.makedirs(f"{store}/{name}")
    os.chdir(folder)  # Its name may have a comma or a colon.
    _mount("overlay", folder, 0, f"lowerdir=.,upperdir={store}/upper,workdir={store}/work,userxattr")


def _mount(kind: str, target: str, flags: int, options: str) -> None:
    _check(_libc.mount(kind.encode(), os.fsencode(target), kind.encode(), flags, options.encode()), f"mount {kind}")


def _check(result: int, what: str) -> None:
    if result:
        raise OSError(f"cannot {what}: {os.strerror(ctypes.get_errno())}")
