"""Names the data that is left out of a shipment, so that a script which looks for it is parked.

The names are in the form that `core.left_out` reads. What a `.lookaheadignore` leaves out is meant, and is not named.
"""

from __future__ import annotations

import itertools
import os
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property

from lookahead.core.bundle import Entry
from lookahead.core.left_out import OUTSIDE, PLACEHOLDERS

_NO_DATA = re.compile(r"\..*|node_modules|Thumbs\.db|.*(\.(log|py[cod]|egg-info|sw[op])|~)")
_GOES_DOWN = re.compile(r"\b(walk|rglob)\b|\*/")
_GOES_UP = re.compile(r"""["'/]\.\.["'/]|\b(parents?|dirname|pardir)\b""")
# A suffix that picks files out, as in `glob("*.csv")` or `endswith(".csv")`, and not one that ends a file's name.
_SOUGHT_SUFFIX = re.compile(
    r"""(?:(?:[*?]|glob\(.?["'])[^"'\s]{0,99}|(?<!\+ )(?<!\+)(?<!with_suffix\()["'\\\n])(\.\w+)(?=\$?["'\n])"""
)
_MOST_NAMES, _MOST_IN_A_FOLDER, _MOST_LOOKED_AT = 200, 20, 1000


def outside(root: str, here: str, code: str) -> tuple[str, ...]:
    """Name what the code spells out, and Python would find beside the shipped folder or `here`, where it was run."""
    words = sorted(set(re.findall(r"""(?:^|["'=/])(\w[\w.-]{0,99})(?=["'/\n])""", code, re.MULTILINE)))
    above = os.path.dirname(root)
    places = {f"../{word}": os.path.join(above, word) for word in words} if _GOES_UP.search(code) else {}
    if here != root:
        places |= {word: os.path.join(here, word) for word in words if not os.path.lexists(os.path.join(root, word))}
    found, search = list[str](), _Search(code)
    for name, path in places.items():
        if len(found) < _MOST_NAMES and not f"{root}/".startswith(f"{path}/") and _is_data(path):
            found += search.names(path, OUTSIDE + name)
    return tuple(found)


def ignored_by_git(root: str, ignored: Iterable[str], shipped: Sequence[Entry], code: str) -> tuple[str, ...]:
    """Name the data among the absolute paths in `ignored`. `code` is the shipped source, and the arguments."""
    by_folder, shipped_kinds = defaultdict[str, list[str]](list), defaultdict[str, set[str]](set)
    for path in sorted(ignored):
        by_folder[os.path.dirname(path)].append(path)
    for folder, name in (os.path.split(os.fsdecode(entry.path)) for entry in shipped if entry.data is not None):
        if not name.startswith(PLACEHOLDERS):
            shipped_kinds[os.path.join(folder, "")].add(_suffix(name))
    found, search = list[str](), _Search(code)
    all_kinds = set[str]().union(*shipped_kinds.values())
    for place, inside in sorted(by_folder.items(), key=lambda item: item[0].count("/")):
        if len(found) >= _MOST_NAMES:
            break
        if not (paths := list(filter(_is_data, inside))):
            continue
        folder = os.path.join(os.path.relpath(place, root), "").removeprefix("./")
        wanted = [path for path in paths if search.finds(path)]
        # A listing of a folder with other files is most often after those, unless the code picks out this kind.
        if certain := [path for path in wanted if os.path.isdir(path) or _suffix(path) in shipped_kinds[folder]]:
            found.append(folder + ".")
        elif wanted or (folder and not shipped_kinds[folder] and not search.walks_to(all_kinds)):
            kinds = set(map(_suffix, wanted or paths))
            found += [f"{folder}*{kind}" for kind in (sorted(kinds) if wanted or len(kinds) == 1 else [""])]
        for path in list(dict.fromkeys([*certain[:1], *sorted(paths, key=os.path.isfile)]))[:_MOST_IN_A_FOLDER]:
            found += search.names(path, folder + os.path.basename(path))
    return tuple(found)


class _Search:
    """What a script's code shows of the files that it picks out of listings."""

    def __init__(self, code: str) -> None:
        self._code = code

    @cached_property
    def _kinds(self) -> set[str]:
        return set(_SOUGHT_SUFFIX.findall(self._code)) - {".py"}

    @cached_property
    def _goes_down(self) -> bool:
        return bool(_GOES_DOWN.search(self._code))

    def finds(self, path: str) -> bool:
        """Tell whether a search of the folder above may pick out this file, or one in this folder."""
        if os.path.isfile(path):
            return _suffix(path) in self._kinds
        return self._goes_down and bool(self._kinds_in(path))

    def walks_to(self, kinds: set[str]) -> bool:
        """Tell whether the code may go through every folder in search of one of these suffixes."""
        return self._goes_down and not self._kinds.isdisjoint(kinds)

    def names(self, path: str, name: str) -> Iterator[str]:
        """Yield the name of a file. For a folder, also yield its subfolders, and the kinds that are sought in each."""
        if not os.path.isdir(path):
            yield name
            return
        subfolders = sorted(next(os.walk(path), ("", [], []))[1])
        for below in "", *(f"/{one}" for one in subfolders[:_MOST_IN_A_FOLDER]):
            yield f"{name}{below}/"
            yield from (f"{name}{below}/*{kind}" for kind in sorted(self._kinds_in(path + below)))
        if subfolders[_MOST_IN_A_FOLDER:]:
            yield f"{name}/*/"

    def _kinds_in(self, folder: str) -> set[str]:
        return self._kinds and self._kinds.intersection(map(_suffix, _some_files(folder, self._goes_down)))


def _is_data(path: str) -> bool:
    return not _NO_DATA.fullmatch(os.path.basename(path)) and (os.path.isfile(path) or any(_some_files(path, True)))


def _some_files(folder: str, goes_down: bool) -> Iterator[str]:
    """Yield the names of some files of data in a folder, and if the search `goes_down`, below it."""
    levels = itertools.islice(os.walk(folder), _MOST_LOOKED_AT if goes_down else 1)
    some = itertools.islice((name for _, _, names in levels for name in names), _MOST_LOOKED_AT)
    return itertools.filterfalse(_NO_DATA.fullmatch, some)


def _suffix(path: str) -> str:
    return os.path.splitext(path)[1]
