"""Tells whether a script's look at its folder has missed data that was not shipped.

Each name is a path from the top of the shipped folder. Git ignores what it names, unless it begins with `OUTSIDE`:
then that lay outside the shipped folder.

- `a.csv` is a file that was left out, and `data/` a folder. Its subfolders are named too, or `data/*/` stands for them.
- `data/*.csv` is a kind of file that the script may be after there. If a listing has some, those are the run's own.
- `data/.` is a shipped folder whose listing is short in any case, above all of the name that follows it.
"""

from __future__ import annotations

import errno
import os
import posix
import sys

from lookahead.process import origin

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from types import FrameType

OUTSIDE = "/"
PLACEHOLDERS = ".", "README"
"""How the names of files begin that only keep a folder in git."""
_LISTINGS = frozenset({"listdir", "scandir", "iterdir", "walk", "glob", "iglob", "rglob"})
_CHANGES = frozenset({"mkdir", "makedirs", "rmtree"})
_FINDERS_OF_PACKAGES = "importlib.metadata", "importlib_metadata", "pkg_resources"


def reason_to_park(names: Sequence[str], look: str, path: str, full_path: str, error: int | None) -> str:
    """Say what this look has missed and what to do, or nothing if it has missed nothing."""
    if path.startswith("/") or not (look in _LISTINGS or error == errno.ENOENT):
        return ""
    if pattern := _missed(names, look, path, full_path):
        cause = (
            f"git ignores them. Add the line !/{pattern} to .lookaheadignore to ship them, or that line without the ! "
            "to do without"
        )
    elif _missed([name[1:] for name in names if name.startswith(OUTSIDE)], look, path, full_path):
        cause = "they lie outside its folder. Ship a folder or --project that holds both, give paths from the top of it"
    else:
        return ""
    return (
        f"the script looks in {path} for files that were not shipped, since {cause}, and submit a new run. "
        "Or settle this as not done to go on without them."
    )


def _missed(names: Sequence[str], look: str, path: str, full_path: str) -> str:
    """Return the pattern that would ship what a listing or a failed look has missed, or nothing.

    Scripts ask about their own earlier results. So nothing is missed by asking whether a file is there, or by trying
    to read one in a folder that the run has made.
    """
    top = next((name for name in names if name.endswith("/") and (path + "/").startswith(name)), "")
    subfolder, is_below, _ = (path + "/" * (look != "read")).removeprefix(top).partition("/")
    if top and is_below and f"{top}{subfolder}/" not in names and f"{top}*/" not in names:
        return ""
    if look in _LISTINGS:
        pattern = _missed_in_listing(names, top, "" if path == "." else path + "/", full_path)
        return pattern if pattern and not _is_housekeeping() else ""
    if look == "read" and not top:
        return path if path in names else ""
    if look == "read":
        return top + "**" if _entries(os.path.dirname(full_path)) is None else ""
    return top + "**" if top and _would_list(is_top=top == path + "/") and not _is_housekeeping() else ""


def _missed_in_listing(names: Sequence[str], top: str, folder: str, full_path: str) -> str:
    """`top` is the left-out folder that this one is in, if any. All that is there now is the run's own."""
    if folder + "." in names:
        name = names[names.index(folder + ".") + 1]
        return name + "**" if name.endswith("/") else f"{folder}*{os.path.splitext(name)[1]}"
    kinds = [name[len(folder) + 1 :] for name in names if name.startswith(folder + "*") and not name.endswith("/")]
    if not (top or kinds):
        return ""
    own = {os.path.splitext(name)[1] for name in _entries(full_path) or () if not name.startswith(PLACEHOLDERS)}
    lacking = [kind for kind in kinds if not (own and (not kind or kind in own))]
    if top:  # A name with no suffix may be a folder of them.
        return top + "**" if not own or (lacking and "" not in own) else ""
    return f"{folder}*{lacking[0]}" if lacking else ""


def _entries(folder: str) -> list[str] | None:
    """List a folder, unseen by the record."""
    try:
        return posix.listdir(folder)
    except OSError:
        return None


def _library_frames() -> list[FrameType]:
    """Return the frames that the script's present line has called, with the innermost first."""
    frames, frame = [], sys._getframe(1).f_back
    while frame and not origin.is_users(frame.f_code.co_filename):
        frames.append(frame)
        frame = frame.f_back
    return frames


def _is_housekeeping() -> bool:
    """Tell whether a library looks only to remove a folder, or to find installed packages."""
    return any(
        frame.f_code.co_name == "rmtree" or frame.f_globals.get("__name__") in _FINDERS_OF_PACKAGES
        for frame in _library_frames()
    )


def _would_list(is_top: bool) -> bool:
    """Tell whether the caller asks about a folder in order to list it: `Path.glob` does, and so may the script."""
    frames = _library_frames()
    if any(frame.f_code.co_name in _LISTINGS for frame in frames):
        return True
    used = caller.f_code.co_names if is_top and frames and (caller := frames[-1].f_back) else ()
    return not _LISTINGS.isdisjoint(used) and _CHANGES.isdisjoint(used)
