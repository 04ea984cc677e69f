"""Hides the files that hold the cluster's secret, or keys derived from it, from a script.

It takes a mount namespace, which only a runner with CAP_SYS_ADMIN, such as root's, can make. The ways that need no
privilege, a user namespace and Landlock, would take `sudo` or supplementary groups from scripts.
"""

from __future__ import annotations

import ctypes
import os

from lookahead.core.config import Config

_NEW_MOUNTS = 0x20000
_BIND, _RECURSIVE, _FOLLOW_HOST = 0x1000, 0x4000, 0x80000
_libc = ctypes.CDLL(None)
_libc.mount.argtypes = [*[ctypes.c_char_p] * 3, ctypes.c_ulong, ctypes.c_char_p]


def secret_places(config: Config) -> tuple[str, ...]:
    return config.path, *(os.path.join(node.data, "settings") for node in config.nodes if "gate" in node.ports)


def hide(paths: tuple[str, ...]) -> None:
    """For this process and all that it starts, each becomes empty."""
    paths = tuple(filter(os.path.exists, paths))
    if not paths or _libc.unshare(_NEW_MOUNTS) or _libc.mount(None, b"/", None, _RECURSIVE | _FOLLOW_HOST, None):
        return
    for path in paths:
        if os.path.isdir(path):
            _libc.mount(b"none", os.fsencode(path), b"tmpfs", 0, b"size=4k")
        else:
            _libc.mount(os.fsencode(os.devnull), os.fsencode(path), None, _BIND, None)
