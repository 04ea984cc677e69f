"""Stand-ins for functions whose audit events do not say enough about files."""

from __future__ import annotations

import os
import sys
from contextlib import suppress
from functools import cache

from lookahead.core.marks import without_runtime_frames
from lookahead.script import origin
from lookahead.script.files.changes import CONNECT, EDIT
from lookahead.script.inputs.hooks import replace
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.files.folder import Folder
    from lookahead.script.files.undo import Undo

_SHARES_THREADS, _FACTORY = 4, 5  # Among the arguments of `sqlite3.connect`.


def install(folder: Folder, is_resumed: bool) -> None:
    def follow_sqlite(sqlite3: Any) -> None:
        _wrap(folder, sqlite3, "connect", _connect)
        sqlite3.dbapi2.connect = sqlite3.connect

    when_imported("sqlite3", follow_sqlite)
    _wrap(folder, os, "open", open_from_folder)
    _wrap(folder, os, "dup", _duplicate)
    for name in ("_exit", "abort") if not folder.fresh else ():
        _wrap(folder, os, name, _end)
    if folder.fresh and is_resumed:
        _wrap(folder, os, "mkdir", _make_folder_elsewhere)


def tolerate_leftovers(folder: Folder, undo: Undo) -> None:
    """A folder that the run made may have had to stay, for what else is in it."""

    def mkdir(folder: Folder, plain: Any, /, path: Any, mode: int = 0o777, *, dir_fd: int | None = None) -> None:
        real = dir_fd is None and folder.paths.resolve(os.fsdecode(path), follow=False)
        folder.make_again(real, mode) if real and undo.is_leftover(real) else plain(path, mode, dir_fd=dir_fd)

    _wrap(folder, os, "mkdir", mkdir)


def open_from_folder(folder: Folder, plain: Any, /, *args: Any, **kwargs: Any) -> Any:
    """The event leaves out `dir_fd`, so that is read from this frame."""
    path = folder.fresh and _is_for_tempfile() and folder.paths.resolve(os.fsdecode(args[0]), follow=False)
    if path and args[1] & os.O_CREAT and path not in folder.temporary:
        folder.temporary[path] = None
        with folder.unheard(), suppress(OSError):  # An earlier attempt's, as the name comes from the run's seed.
            os.remove(path)
    return plain(*args, **kwargs)


def _make_folder_elsewhere(folder: Folder, plain: Any, /, path: Any, mode: int = 0o777, *, dir_fd: Any = None) -> None:
    """An earlier attempt's is used again, since it has what skipped tools put there."""
    real = folder.paths.resolve(os.fsdecode(path), follow=False) if dir_fd is None else ""
    outside = folder.outside(real) if os.path.isdir(real) else None
    if outside and outside.rewrites.is_leftover(real):
        folder.make_again(real, mode)
    elif not (_is_for_tempfile() and os.path.isdir(path)):
        plain(path, mode, dir_fd=dir_fd)


def _is_for_tempfile() -> bool:
    return sys._getframe(3).f_globals.get("__name__") == "tempfile"


def _wrap(folder: Folder, module: Any, name: str, stand_in: Callable[..., Any]) -> None:
    plain = getattr(module, name)

    def call(*args: Any, **kwargs: Any) -> Any:
        try:
            return stand_in(folder, plain, *args, **kwargs) if folder.handles.is_on else plain(*args, **kwargs)
        except BaseException as error:
            error.__traceback__ = without_runtime_frames(error.__traceback__)
            raise

    replace(module, name, call)
    if plain in os.supports_dir_fd:
        os.supports_dir_fd.add(getattr(module, name))


def _end(folder: Folder, plain: Any, /, *args: Any, **kwargs: Any) -> None:
    if origin.is_users(sys._getframe(2).f_code.co_filename):
        folder.may_die()
    plain(*args, **kwargs)


def _duplicate(folder: Folder, plain: Any, /, *args: Any) -> Any:
    """numpy writes through a copy of the descriptor, so its appends cannot be counted."""
    handle = folder.handles.at(args[0]) if args and type(args[0]) is int and args[0] > 2 else None
    if handle and handle.appends:
        folder.changing(EDIT, handle.path, os.O_RDWR)
    return plain(*args)


def _connect(folder: Folder, plain: Any, /, *args: Any, **kwargs: Any) -> Any:
    from lookahead.script.files import databases

    name = args[0] if args else kwargs.get("database")
    if not isinstance(name, str | bytes | os.PathLike):
        return plain(*args, **kwargs)
    path = (file := databases.file_of(os.fsdecode(name)) or "") and folder.paths.resolve(file, follow=True)
    if path and len(args) <= _FACTORY and (outside := folder.outside(path)):
        from lookahead.script.files.elsewhere import cursors

        connection = cursors.connect(outside, path, plain, args, kwargs)
    else:
        connection = plain(*args, **kwargs)
    # Another thread could deadlock with a callback, so a shared connection gets one only if it must.
    is_alone = args[_SHARES_THREADS] if len(args) > _SHARES_THREADS else kwargs.get("check_same_thread", True)
    code, main = origin.code(), getattr(sys.modules["__main__"], "__file__", "")
    may_attach = is_alone and (_says_attach(main) or (code is not None and _says_attach(code.co_filename)))
    if may_attach or (folder.undo and folder.undo.is_stuck(path)):
        databases.watch(connection, lambda attached: _before_statement(folder, attached or path, bool(attached)))
    return connection


def _before_statement(folder: Folder, path: str, is_attached: bool) -> None:
    if not folder.handles.is_on:
        return
    if is_attached:
        folder.changing(CONNECT, path)
    if folder.undo and folder.undo.is_stuck(path):
        folder.undo.guard(path, folder.place())


@cache
def _says_attach(filename: str) -> bool:
    import re

    try:
        with open(filename, "rb") as source:
            return bool(re.search(rb"(?i)\battach\s.*\sas\s", source.read()))
    except OSError:
        return False
