"""Makes files outlast a power cut. These functions block."""

from __future__ import annotations

import errno
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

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
