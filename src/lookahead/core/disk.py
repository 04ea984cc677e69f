"""Makes files outlast a power cut, and works in folders that others use too. These functions block."""

from __future__ import annotations

import errno
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lookahead.process.flags import O_PATH

_AT_ONCE = 16  # Syncs that overlap share a commit of the file system's journal.


def sync(path: Path) -> None:
    """Of a folder, this is for the names in it."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno != errno.EINVAL or not path.is_dir():  # Some file systems cannot sync a folder.
            raise
    finally:
        os.close(descriptor)


def sync_tree(folder: Path) -> None:
    paths = (path for path in folder.rglob("*") if not path.is_symlink() and (path.is_file() or path.is_dir()))
    with ThreadPoolExecutor(_AT_ONCE) as pool:
        list(pool.map(sync, [folder, *paths]))


def clear_leftovers(parent: Path, prefix: str) -> None:
    """Delete the folders that were made with a prefix which no other program uses, and nothing beside them."""
    for folder in parent.glob(f"{prefix}*"):
        shutil.rmtree(folder, ignore_errors=True)


def open_exactly(path: Path | str, flags: int = os.O_RDONLY) -> int:
    """Open a path, unless any part of it is a symbolic link. It also serves as the `opener` of `open`."""
    place = os.open(path, O_PATH)
    try:
        if os.readlink(f"/proc/self/fd/{place}") != os.path.abspath(path):
            raise OSError(errno.ELOOP, "a symbolic link leads to it", str(path))
        return os.open(f"/proc/self/fd/{place}", flags | os.O_NONBLOCK)
    finally:
        os.close(place)
