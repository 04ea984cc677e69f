"""What a folder holds, in a form to compare."""

import os
import sqlite3
from contextlib import closing
from pathlib import Path


def tree(folder):
    return {
        str(path.relative_to(folder)): (oct(path.lstat().st_mode), _content(path))
        for path in sorted(Path(folder).rglob("*"))
        if not path.name.endswith(("-wal", "-shm"))
    }


def _content(path):
    if path.is_symlink():
        return os.readlink(path)
    if path.suffix == ".db":
        with closing(sqlite3.connect(path)) as database:
            return list(database.iterdump())
    return None if path.is_dir() else path.read_bytes()
