"""Tells whether a script's look at its folder has missed data that was not shipped.

Each name is a path from the top of the shipped folder: `data/` is a folder that was left out, `a.csv` a file, and
`data/.` a shipped folder whose listing is short of some, above all of the name that follows it. Git ignores
those. A name that begins with `OUTSIDE` lay outside the shipped folder.
"""

from __future__ import annotations

import errno
import os
import sys

from lookahead.process import origin

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from types import FrameType

OUTSIDE = "/"
_LISTINGS = frozenset({"listdir", "scandir", "iterdir", "walk", "glob", "iglob", "rglob"})
_MAKINGS = frozenset({"mkdir", "makedirs"})


def reason_to_park(names: Sequence[str], look: str, path: str, error: int | None) -> str:
    """Say what this look has missed and what to do, or nothing if it has missed nothing."""
    if pattern := _missed(names, look, path, error):
        cause = (
            f"git ignores them. Add the line !/{pattern} to .lookaheadignore to ship them, or that line without the ! "
            "to do without"
        )
    elif _missed([name[1:] for name in names if name.startswith(OUTSIDE)], look, path, error):
        cause = "they lie outside its folder. Ship a folder or --project that holds both, give paths from the top of it"
    else:
        return ""
    return (
        f"the script looks in {path} for files that were not shipped, since {cause}, and submit a new run. "
        "Or settle this as not done to go on without them."
    )


def _missed(names: Sequence[str], look: str, path: str, error: int | None) -> str:
    """Return the pattern that would ship what this look has missed, or nothing if it has missed nothing.

    Asking whether a file is there misses nothing, since scripts ask that about their own earlier results.
    """
    if path.startswith("/"):
        return ""
    is_listing, is_absent = look in _LISTINGS, error == errno.ENOENT
    if is_listing and (path + "/.").removeprefix("./") in names:
        folder = "" if path == "." else path
        name = names[names.index((path + "/.").removeprefix("./")) + 1]
        return name + "**" if name.endswith("/") else os.path.join(folder, "*" + os.path.splitext(name)[1])
    folder = next((name for name in names if name.endswith("/") and (path + "/").startswith(name)), "")
    if is_absent and look == "read":
        return folder + "**" if folder else path if path in names else ""
    is_missed = folder and (is_listing or (is_absent and _would_list(is_top=folder == path + "/")))
    return folder + "**" if is_missed else ""


def _would_list(is_top: bool) -> bool:
    """Tell whether the caller asks about a folder in order to list it: `Path.glob` does, and so may the script."""
    frame: FrameType | None = sys._getframe()
    while frame and not origin.is_users(frame.f_code.co_filename):
        if frame.f_code.co_name in _LISTINGS:
            return True
        frame = frame.f_back
    used = frame.f_code.co_names if frame and is_top else ()
    return not _LISTINGS.isdisjoint(used) and _MAKINGS.isdisjoint(used)
