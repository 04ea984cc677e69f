"""Names the data that git's rules leave out of a shipment, so that a script which looks for it is parked.

The names are in the form that `core.left_out` reads. What a `.lookaheadignore` leaves out is meant, and is not named.
"""

from __future__ import annotations

import itertools
import os
import re
from collections import defaultdict
from collections.abc import Iterable, Sequence

from lookahead.core.bundle import Entry

_NO_DATA = re.compile(r"\..*|node_modules|Thumbs\.db|.*(\.(log|py[cod]|egg-info|sw[op])|~)")
_GOES_DOWN = re.compile(r"\b(walk|rglob)\b|\*\*/")
_MOST_NAMES, _MOST_IN_A_FOLDER, _MOST_LOOKED_AT = 200, 20, 1000


def names(root: str, ignored: Iterable[str], shipped: Sequence[Entry], code: str) -> tuple[str, ...]:
    """`ignored` has the absolute paths that were left out. `code` is the shipped source, and the arguments."""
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
