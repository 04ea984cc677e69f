"""Hides the files that hold the cluster's secret, or keys derived from it, from a script.

It takes a mount namespace. A runner without CAP_SYS_ADMIN makes that inside a user namespace, in which the script keeps
its ids and its rights to files. From there it cannot look into other processes either, which hold the secret too.
"""

from __future__ import annotations

import ctypes
import logging
import os
from contextlib import suppress
from pathlib import Path

from lookahead.core.config import FILE_NAME, KEPT_OUT_OF_GIT
from lookahead.core.errors import UsageError
from lookahead.process.flags import O_PATH
from lookahead.runner import walls
from lookahead.runner.setup import Setup

log = logging.getLogger(__name__)

_NEW_MOUNTS, _LAZILY = 0x20000, 2
_BIND, _RECURSIVE, _FOLLOW_HOST = 0x1000, 0x4000, 0x80000
_AGAIN, _READ_ONLY = 0x20, 1
_SSH_SETTINGS = Path("/etc/ssh/ssh_config.d")
_libc = ctypes.CDLL(None, use_errno=True)
_libc.mount.argtypes = [*[ctypes.c_char_p] * 3, ctypes.c_ulong, ctypes.c_char_p]


def secret_places(setup: Setup) -> tuple[str, ...]:
    """Return the secret file, the folder to cover for it and the other nodes' folders, or raise `UsageError`.

    A fork tries to hide them, since some kernels refuse only once a process is in a namespace that it cannot leave.
    """
    runner, file = setup.node, setup.secret_file
    is_covered = file and (_has_own_folder(file) or not setup.trust_scripts)
    cover = os.path.dirname(os.path.realpath(file)) if is_covered else ""
    places = file, cover, *(folder for folder in setup.other_nodes if not Path(runner.data).is_relative_to(folder))
    if not (trial := os.fork()):
        try:
            hide(places)
            os._exit(0)
        finally:
            os._exit(1)
    if os.waitpid(trial, 0)[1]:
        if file and not setup.trust_scripts:
            raise UsageError(
                f"{runner.name} cannot hide {file} from scripts: allow it user namespaces, or give it "
                "CAP_SYS_ADMIN. If every script may read the cluster's secret, put `trust_scripts = true` at the top "
                "of that file"
            )
        if file:
            log.warning("scripts can read %s", file)
        return ()
    if setup.other_nodes and not cover:
        log.warning("running scripts can read %s if it is replaced", file)
    return places


def hide(places: tuple[str, ...]) -> None:
    """Hide what `secret_places` has returned from this process, and from all that it starts."""
    if not places:
        return
    settings, cover, *nodes = places
    _enter_namespace()
    for folder in filter(os.path.isdir, nodes):
        _libc.umount2(os.fsencode(folder), _LAZILY)  # Or this copy of the mount would keep that node's disk busy.
        if os.path.isdir(os.path.join(folder, "settings")):
            with suppress(FileNotFoundError):
                _mount(b"none", folder, b"tmpfs", _READ_ONLY)  # Or a command would be taken to have written there.
    if cover:
        _cover_folder(cover, os.path.basename(os.path.realpath(settings)))
    else:
        _cover_file(settings)
        _cover_file(f"{os.path.realpath(settings)}.next")  # A rotation that was cut short leaves the next secret there.
    if os.geteuid():  # With the capabilities that made the mounts, the script could undo them.
        walls.drop_capabilities()


def _has_own_folder(settings: str) -> bool:
    """Tell whether this is a cluster.toml in a folder that was made for the cluster."""
    path = Path(os.path.realpath(settings))
    with suppress(OSError, ValueError):
        return path.name == FILE_NAME and path.with_name(".gitignore").read_text().startswith(KEPT_OUT_OF_GIT)
    return False


def _cover_folder(folder: str, secret: str) -> None:
    """Put a read-only folder in its place, which has all its present entries but those that may hold the secret.

    A file loses its cover when it is replaced, and a folder does not.
    """
    below = os.open(folder, O_PATH)
    names = os.listdir(folder)
    _mount(b"none", folder, b"tmpfs", 0)
    for name in names:
        source, target = Path(f"/proc/self/fd/{below}", name), Path(folder, name)
        with suppress(FileNotFoundError):
            if source.is_symlink():
                target.symlink_to(source.readlink())
            elif source.is_dir():
                target.mkdir()
                _mount(os.fsencode(source), str(target), None, _BIND | _RECURSIVE)
            elif secret not in name and not name.startswith("tmp"):  # Else it may be an editor's copy, or ours.
                os.mknod(target)
                _mount(os.fsencode(source), str(target), None, _BIND)
    os.mknod(Path(folder, secret))  # A file that was just open for writing can make the next step fail as busy.
    _mount(None, folder, None, _BIND | _AGAIN | _READ_ONLY)
    os.close(below)


def _cover_file(path: str) -> None:
    """Make a file look empty, in a folder in which scripts have to be able to make files."""
    for _ in range(2):  # It may be replaced at that very moment.
        with suppress(FileNotFoundError):
            _mount(os.fsencode(os.devnull), path, None, _BIND)
            return


def _enter_namespace() -> None:
    """Give this process mounts of its own, which go on following the machine's."""
    has_own_users = bool(_libc.unshare(_NEW_MOUNTS))
    if has_own_users:
        if not os.geteuid():
            raise PermissionError("root would lose its rights to other users' files")
        walls.enter_user_namespace(_NEW_MOUNTS)
    _mount(None, "/", None, _RECURSIVE | _FOLLOW_HOST)
    if has_own_users:
        _adopt_ssh_settings()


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
