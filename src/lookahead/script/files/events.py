"""What Python's audit events mean for files."""

from __future__ import annotations

import os
import sys

from lookahead.script import origin
from lookahead.script.files.changes import APPEND, CONNECT, CREATE, EDIT, OVERWRITE, UNLINK
from lookahead.script.files.handles import path_of
from lookahead.script.files.stand_ins import open_from_folder

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import FrameType
    from typing import Any

    from lookahead.script.files.folder import Folder

_CHANGES = {
    **dict.fromkeys(("os.mkdir", "os.symlink", "os.link"), CREATE),
    **dict.fromkeys(("os.remove", "os.rmdir"), UNLINK),
    **dict.fromkeys(("os.chmod", "os.truncate"), EDIT),
}


def paths_of(event: str, args: tuple[Any, ...], places: tuple[int, ...], frame: FrameType) -> list[str]:
    """The paths among an event's arguments. Its last ones are the descriptors of the folders that they start from."""
    paths = []
    for place in places:
        if not isinstance(args[place], int):
            start = -1 if event in ("open", "os.truncate") else args[place - 2 if event == "os.rename" else -1]
            if frame.f_code is open_from_folder.__code__:
                start = frame.f_locals["kwargs"].get("dir_fd")
            folder = path_of(start) if isinstance(start, int) and start >= 0 else ""
            paths.append(os.path.join(folder, os.fsdecode(args[place])))
    return paths


def is_scratch(paths: list[str]) -> bool:
    """Whether `tempfile` is at work in its own folder. Each attempt gets such files anew, so they leave no trace."""
    if not paths or "tempfile" not in sys.modules or "tempfile" not in origin.modules():
        return False
    folder = getattr(sys.modules["tempfile"], "tempdir", None)  # It has none while it is trying some out.
    return folder is None or folder in (paths[0], os.path.dirname(paths[0]))


def reading(folder: Folder, path: Any) -> None:
    if not isinstance(path, int):
        folder.reading(os.fsdecode(path))


def report(folder: Folder, event: str, args: tuple[Any, ...], paths: list[str]) -> None:
    if event == "subprocess.Popen":
        folder.spawning(args[1], args[2])
    elif event in ("os.system", "os.fork"):
        folder.spawning(args, None)
    elif event == "sqlite3.connect":
        if isinstance(args[0], str | bytes | os.PathLike):
            folder.changing(CONNECT, os.fsdecode(args[0]))
    elif event == "os.rename":
        folder.renaming(*paths)
    elif event == "open" and paths:
        flags = args[2]
        how = OVERWRITE if flags & os.O_TRUNC else APPEND if flags & os.O_APPEND else EDIT
        folder.changing(how, paths[0], flags, by_descriptor=args[1] is None)
    elif event == "os.truncate" and not paths:
        folder.changing(EDIT, path_of(args[0]))
    elif event in _CHANGES and paths:
        folder.changing(_CHANGES[event], paths[0])
