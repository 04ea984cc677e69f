"""The logs, caches, lock files and databases that a library keeps on its way to a request. Here they stay in memory.

That holds only inside a call of a package that has led to calls (`S.in_client`). Any other write stops its library
call, since what the script itself writes matters to its later calls, and what it only stores is not worth the work.
"""

from __future__ import annotations

import builtins
import contextlib
import fcntl
import functools
import gc
import io
import os
import sys
from collections.abc import Callable
from typing import Any

from lookahead.core import memory_files
from lookahead.core.marks import ANYTHING
from lookahead.shadow.models import databases
from lookahead.shadow.state import MOVE_DATABASES, S

WRITING = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC | os.O_APPEND
_LARGEST = 8 << 20
_files: dict[str, int] = {}  # By path: the descriptor of its copy.
_plain_open, _plain_os_open = io.open, os.open


def _descriptor(path: Any, flags: int, *args: Any, **kwargs: Any) -> int:
    name = os.path.abspath(os.fsdecode(path))
    if flags & WRITING:
        _count()
    elif name not in _files:
        return _plain_os_open(path, flags, *args, **kwargs)
    if name not in _files or flags & (os.O_TRUNC | os.O_EXCL):
        _files[name] = memory_files.create("scratch")
        with contextlib.suppress(OSError), _plain_open(name, "rb") as original:
            os.write(_files[name], b"" if flags & (os.O_TRUNC | os.O_EXCL) else original.read(_LARGEST))
    os.lseek(_files[name], 0, os.SEEK_END if flags & os.O_APPEND else os.SEEK_SET)
    return os.dup(_files[name])


def _open(file: Any, mode: str = "r", *args: Any, **kwargs: Any) -> Any:
    if type(file) is int or kwargs.get("opener"):
        return _plain_open(file, mode, *args, **kwargs)
    flags = {"w": os.O_TRUNC, "x": os.O_TRUNC, "a": os.O_APPEND}.get(mode.strip("bt+"), os.O_RDWR * ("+" in mode))
    return _plain_open(_descriptor(file, flags), mode, *args, **kwargs)


def _rename(old: Any, new: Any, **options: Any) -> None:
    _count()
    if (copy := _files.pop(os.path.abspath(old), None)) is not None:
        _files[os.path.abspath(new)] = copy


def _change(*args: Any, **kwargs: Any) -> None:
    _count()


def _count() -> None:
    """As the real thread will."""
    if S.body is None and not S.replaying:
        S.ledger.write(ANYTHING)


def _connect(connect: Callable[..., Any], path: Any, *args: Any, **kwargs: Any) -> Any:
    connection = connect(":memory:", *args, **kwargs)
    with contextlib.suppress(OSError, connection.Error):
        databases.load_file(connection, os.fsdecode(path).removeprefix("file:").partition("?")[0])
    return connection


def _replace(stand_in: Callable[..., Any], owner: Any, *names: str) -> None:
    for name in names:
        plain = getattr(owner, name)

        def either(*args: Any, plain: Any = plain, **kwargs: Any) -> Any:
            return (stand_in if S.in_client else plain)(*args, **kwargs)

        setattr(owner, name, functools.partial(either))  # Like a built-in, it does not bind when kept in a class.


def install() -> None:
    _replace(_open, builtins, "open")
    _replace(_open, io, "open")
    _replace(_descriptor, os, "open")
    _replace(_rename, os, "rename", "replace")
    _replace(_change, os, "mkdir", "remove", "unlink", "rmdir")
    _replace(lambda *args, **kwargs: None, os, "chmod", "fchmod", "fsync", "ftruncate", "utime")
    _replace(lambda *args, **kwargs: None, fcntl, "flock", "lockf")
    for module in filter(None, map(sys.modules.get, ("sqlite3", "sqlite3.dbapi2"))):
        _replace(functools.partial(_connect, module.connect), module, "connect")


def show_to_stat() -> None:
    """Have `os.stat` find the files and folders that are made here. It is for lanes, which undo nothing."""
    from pathlib import PurePath

    folders: set[str] = set()
    plain_stat, make_folder = os.stat, os.mkdir

    def stat(path: Any, **options: Any) -> os.stat_result:
        name = "" if type(path) is int else os.path.abspath(os.fsdecode(path))
        return os.fstat(_files[name]) if name in _files else plain_stat("/" if name in folders else path, **options)

    def mkdir(path: Any, *args: Any, **kwargs: Any) -> None:
        folders.update(map(str, (folder := PurePath(os.path.abspath(os.fsdecode(path))), *folder.parents)))
        make_folder(path)

    _replace(stat, os, "stat")
    _replace(mkdir, os, "mkdir")


def move_databases() -> None:
    """Once a library has failed on a connection that was open already. Finding those takes a walk over the heap."""
    if MOVE_DATABASES in S.facts.weights and (sqlite3 := sys.modules.get("_sqlite3")):
        for connection in [one for one in gc.get_objects() if issubclass(type(one), sqlite3.Connection)]:
            databases.move_to_memory(connection)
