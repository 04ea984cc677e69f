"""Hides the files that hold the cluster's secret, or keys derived from it, from a script.

It takes a mount namespace, which only a runner with CAP_SYS_ADMIN, such as root's, can make. The ways that need no
privilege, a user namespace and Landlock, would take `sudo` or supplementary groups from scripts.
"""

from __future__ import annotations

import ctypes
import os
from pathlib import Path

from lookahead.core.config import Config, Node

_NEW_MOUNTS, _LAZILY = 0x20000, 2
_BIND, _RECURSIVE, _FOLLOW_HOST = 0x1000, 0x4000, 0x80000
_libc = ctypes.CDLL(None)
_libc.mount.argtypes = [*[ctypes.c_char_p] * 3, ctypes.c_ulong, ctypes.c_char_p]


def secret_places(config: Config, runner: Node) -> tuple[str, ...]:
    """The file, and the other nodes' folders, unless one of those holds the runner's own."""
    others = (node.data for node in config.nodes if node.data and not Path(runner.data).is_relative_to(node.data))
    return config.path, *others


def hide(paths: tuple[str, ...]) -> None:
    """For this process and all that it starts, a file becomes empty, and a node's folder loses its keys."""
    paths = tuple(filter(os.path.exists, paths))
    if not paths or _libc.unshare(_NEW_MOUNTS) or _libc.mount(None, b"/", None, _RECURSIVE | _FOLLOW_HOST, None):
        return
    for path in paths:
        if os.path.isdir(path):
            _libc.umount2(os.fsencode(path), _LAZILY)  # Or this copy of the mount would keep that node's disk busy.
            if os.path.isdir(keys := os.path.join(path, "settings")):
                _libc.mount(b"none", os.fsencode(keys), b"tmpfs", 0, b"size=4k")
        else:
            _libc.mount(os.fsencode(os.devnull), os.fsencode(path), None, _BIND, None)
