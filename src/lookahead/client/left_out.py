"""Names the data that is left out of a shipment, so that a script which looks for it is parked.

The names are in the form that `core.left_out` reads. What a `.lookaheadignore` leaves out is meant, and is not named.
"""

from __future__ import annotations

import itertools
import os
import re
from collections import defaultdict
from collections.abc import Iterable, Sequence

from lookahead.core.bundle import Entry
from lookahead.core.left_out import OUTSIDE

_NO_DATA = re.compile(r"\..*|node_modules|Thumbs\.db|.*(\.(log|py[cod]|egg-info|sw[op])|~)")
_GOES_DOWN = re.compile(r"\b(walk|rglob)\b|\*\*/")
_GOES_UP = re.compile(r"""["'/]\.\.["'/]|\b(parents?|dirname|pardir)\b""")
_MOST_NAMES, _MOST_IN_A_FOLDER, _MOST_LOOKED_AT = 200, 20, 1000


def outside(root: str, here: str, code: str) -> tuple[str, ...]:
    """Name what the code spells out, and Python would find beside the shipped folder or `here`, where it was run."""
    words = sorted(set(re.findall(r"""(?:^|["'=/])(\w[\w.-]{0,99})(?=["'/\n])""", code, re.MULTILINE)))
    above = os.path.dirname(root)
    places = {f"../{word}": os.path.join(above, word) for word in words} if _GOES_UP.search(code) else {}
    if here != root:
        places |= {word: os.path.join(here, word) for word in words if not os.path.lexists(os.path.join(root, word))}
    found = (
        OUTSIDE + name + "/" * os.path.isdir(path)
        for name, path in places.items()
        if not (f"{root}/".startswith(f"{path}/") or _NO_DATA.fullmatch(path.rpartition("/")[2]))
        and _suffixes_at(path, goes_down=True)
    )
    return tuple(itertools.islice(found, _MOST_NAMES))


def ignored_by_git(root: str, ignored: Iterable[str], shipped: Sequence[Entry], code: str) -> tuple[str, ...]:
    """Name the data among the absolute paths in `ignored`. `code` is the shipped source, and the arguments."""
    by_folder = defaultdict[str, list[str]](list)
    for path in sorted(ignored):
        folder, name = os.path.split(os.path.relpath(path, root))
        if not _NO_DATA.fullmatch(name) and _suffixes_at(path, goes_down=True):
            by_folder[folder].append(name)
    places = [os.path.split(os.fsdecode(entry.path)) for entry in shipped if entry.data is not None]
    filled = {folder for folder, name in places if not name.startswith((".", "README"))}
    spelt = set(re.findall(r"""\.\w+(?=["'\n])""", code)) - {".py"}
    found, goes_down = list[str](), bool(_GOES_DOWN.search(code))
    for folder, inside in sorted(by_folder.items(), key=lambda item: item[0].count("/")):
        paths = [os.path.join(root, folder, name) for name in inside]
        wanted = [path for path in paths if spelt & _suffixes_at(path, goes_down)]
        # A listing of a folder with other files is most often after those, unless the code spells out this kind.
        first = [os.path.join(folder, ".")] if wanted or (folder and folder not in filled) else []
        chosen = list(dict.fromkeys([*wanted[:1], *sorted(paths, key=os.path.isfile)]))[:_MOST_IN_A_FOLDER]
        if len(found) < _MOST_NAMES:
            found += first + [os.path.relpath(path, root) + "/" * os.path.isdir(path) for path in chosen]
    return tuple(found)


def _suffixes_at(path: str, goes_down: bool) -> set[str]:
    """Return a file's suffix, or if the search `goes_down`, those of some files in a folder."""
    if os.path.isfile(path):
        return {os.path.splitext(path)[1]}
    files = (name for _, _, names in os.walk(path) for name in names) if goes_down else ()
    some = itertools.islice(files, _MOST_LOOKED_AT)
    return {os.path.splitext(name)[1] for name in some if not _NO_DATA.fullmatch(name)}
