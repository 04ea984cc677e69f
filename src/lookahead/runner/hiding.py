"""Hides the files that hold the cluster's secret, or keys derived from it, from a script.

It takes a mount namespace. A runner without CAP_SYS_ADMIN makes that inside a user namespace, in which the script keeps
its ids and its rights to files. From there it cannot look into other processes either, which hold the secret too.
"""

from __future__ import annotations

import ctypes
import logging
import os
from contextlib import ExitStack, suppress
from pathlib import Path

from lookahead.core.config import FILE_NAME, KEPT_OUT_OF_GIT, Config, Node

log = logging.getLogger(__name__)

_NEW_MOUNTS, _NEW_USERS, _LAZILY = 0x20000, 0x10000000, 2
_BIND, _RECURSIVE, _FOLLOW_HOST = 0x1000, 0x4000, 0x80000
_AGAIN, _READ_ONLY = 0x20, 1
_PARTS = "data", "logs", "run"
_CAPABILITIES_VERSION = 0x20080522
_SSH_SETTINGS = Path("/etc/ssh/ssh_config.d")
_libc = ctypes.CDLL(None, use_errno=True)
_libc.mount.argtypes = [*[ctypes.c_char_p] * 3, ctypes.c_ulong, ctypes.c_char_p]


def secret_places(config: Config, runner: Node) -> tuple[str, ...]:
    """The file, and the other nodes' folders, unless one of those holds the runner's own.

    It is empty if they cannot be hidden. A fork tries that, since some kernels refuse only once a process is in a
    namespace that it cannot leave.
    """
    others = (node.data for node in config.nodes if node.data and not Path(runner.data).is_relative_to(node.data))
    places = config.path, *others
    if not (trial := os.fork()):
        try:
            hide(places)
            os._exit(0)
        finally:
            os._exit(1)
    if os.waitpid(trial, 0)[1]:
        log.warning("scripts can read %s: allow this runner user namespaces, or give it CAP_SYS_ADMIN", config.path)
        return ()
    return places


def hide(paths: tuple[str, ...]) -> None:
    """For this process and all that it starts, a file becomes empty, and so does a node's folder if it has keys."""
    if not (paths := tuple(filter(os.path.exists, paths))):
        return
    has_own_users = bool(_libc.unshare(_NEW_MOUNTS))
    if has_own_users:
        _make_user_namespace()
    _mount(None, "/", None, _RECURSIVE | _FOLLOW_HOST)
    if has_own_users:
        _adopt_ssh_settings()
    for path in paths:
        if os.path.isdir(path):
            _libc.umount2(os.fsencode(path), _LAZILY)  # Or this copy of the mount would keep that node's disk busy.
            if os.path.isdir(os.path.join(path, "settings")):
                with suppress(FileNotFoundError):
                    _mount(b"none", path, b"tmpfs", 0)
        else:
            try:
                _mount(os.fsencode(os.devnull), path, None, _BIND)
            except FileNotFoundError:  # It was replaced at that very moment, or has gone.
                with suppress(FileNotFoundError):
                    _mount(os.fsencode(os.devnull), path, None, _BIND)
    if os.path.basename(paths[0]) == FILE_NAME:
        _cover_folder(os.path.dirname(os.path.realpath(paths[0])))
    if os.geteuid():  # With the capabilities that made the mounts, the script could undo them.
        _check(_libc.capset((ctypes.c_uint32 * 2)(_CAPABILITIES_VERSION, 0), (ctypes.c_uint32 * 6)()))


def _cover_folder(folder: str) -> None:
    """A file loses its cover when it is replaced, and a folder does not. But nothing new would show in that folder.

    So this is only for one that was made for the cluster, and has nothing else in it.
    """
    try:
        names = set(os.listdir(folder))
        if not names <= {".gitignore", FILE_NAME, *_PARTS} or Path(folder, ".gitignore").read_text() != KEPT_OUT_OF_GIT:
            return
        below = os.open(folder, os.O_PATH)
    except (OSError, ValueError):
        return
    with suppress(OSError), ExitStack() as undo:  # The file itself is hidden already.
        _mount(b"none", folder, b"tmpfs", 0)
        undo.callback(_libc.umount2, os.fsencode(folder), _LAZILY)
        Path(folder, FILE_NAME).touch()
        for name in _PARTS:
            if os.path.islink(source := f"/proc/self/fd/{below}/{name}"):
                os.symlink(os.readlink(source), os.path.join(folder, name))
            elif os.path.isdir(source):
                os.mkdir(target := os.path.join(folder, name))
                _mount(os.fsencode(source), target, None, _BIND | _RECURSIVE)
        _mount(None, folder, None, _BIND | _AGAIN | _READ_ONLY)
        undo.pop_all()
    os.close(below)


def _make_user_namespace() -> None:
    user, group = os.geteuid(), os.getegid()
    if not user:
        raise PermissionError("root would lose its rights to other users' files")
    _check(_libc.unshare(_NEW_USERS | _NEW_MOUNTS))
    for name, text in ("setgroups", "deny"), ("uid_map", f"{user} {user} 1"), ("gid_map", f"{group} {group} 1"):
        Path("/proc/self", name).write_text(text)


def _adopt_ssh_settings() -> None:
    """Root's files now show as nobody's, and ssh refuses to start if it includes one. So it gets copies."""
    with suppress(OSError):
        if files := {path: path.read_bytes() for path in _SSH_SETTINGS.glob("*.conf")}:
            _mount(b"none", str(_SSH_SETTINGS), b"tmpfs", 0)
            for path, content in files.items():
                path.touch(0o600)
                path.write_bytes(content)


def _mount(source: bytes | None, target: str, kind: bytes | None, flags: int) -> None:
    _check(_libc.mount(source, os.fsencode(target), kind, flags, kind and b"size=1m,mode=700"))


def _check(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), f"cannot hide the cluster's secret: {os.strerror(ctypes.get_errno())}")
