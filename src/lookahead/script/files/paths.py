"""The paths that Python's audit events name, for the ordering of reads behind writes."""

from __future__ import annotations

import os
import posix
import sys
from contextlib import suppress

from lookahead.process import origin

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import FrameType
    from typing import Any


def absolute(path: str) -> str:
    """It stays relative once the working folder has been removed."""
    with suppress(OSError):
        path = path if path.startswith("/") else os.path.join(posix.getcwd(), path)
    return os.path.normpath(path)


def of_event(event: str, args: tuple[Any, ...], places: tuple[int, ...], frame: FrameType) -> list[str]:
    """The paths among an event's arguments. Its last ones are the descriptors of the folders that they start from."""
    paths = []
    for place in places:
        if not isinstance(args[place], int):
            start = -1 if event in ("open", "os.truncate") else args[place - 2 if event == "os.rename" else -1]
            if event == "open" and frame.f_globals.get("__name__") == "lookahead.script.files.stand_ins":
                start = frame.f_locals.get("named", {}).get("dir_fd")  # The event leaves that out.
            folder = ""
            if isinstance(start, int) and start >= 0:
                with suppress(OSError):
                    folder = posix.readlink(f"/proc/self/fd/{start}")
            paths.append(os.path.join(folder, os.fsdecode(args[place])))
    return paths


def is_scratch(paths: list[str]) -> bool:
    """Whether `tempfile` is at work in its own folder, which no read is about."""
    if not paths or "tempfile" not in sys.modules or "tempfile" not in origin.modules():
        return False
    folder = getattr(sys.modules["tempfile"], "tempdir", None)  # It has none while it is trying some out.
    return folder is None or folder in (paths[0], os.path.dirname(paths[0]))
