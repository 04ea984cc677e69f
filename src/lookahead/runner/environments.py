"""Tells what an installer has put in a Python environment from what a script has written there."""

from __future__ import annotations

import csv
import json
import os
import re
from contextlib import suppress
from pathlib import Path
from typing import TextIO

from lookahead.core import disk

MARKS = ("pyvenv.cfg", "conda-meta")
# What venv, virtualenv, uv and conda make, but list nowhere.
_UNLISTED = re.compile(
    r"pyvenv\.cfg|\.gitignore|\.lock|CACHEDIR\.TAG|lib64|lib(64)?/(python|pypy)\d[\d.]*t?|include/python\d[\d.]*t?"
    r"|bin/((de)?[aA]ctivate(_this)?(\.\w+)?|(python|pypy|pip-?)[\d.]*t?|pydoc\.bat|\U0001d70bthon)"
)
_CONDAS = ("conda-meta", "pkgs", "_conda", ".condarc", ".nonadmin")


def _open(path: Path) -> TextIO:
    """Open a list of files, unless a link leads to it. The runner can read much that the script could not."""
    return open(path, encoding="utf-8", newline="", opener=disk.open_exactly)


class Environment:
    def __init__(self, root: Path, folder: str) -> None:
        """`folder` is inside `root`, and ends with "/". It blocks."""
        self._folder, top = folder, root / folder
        self._listed = set(_CONDAS if os.path.isdir(top / "conda-meta") else ())
        for path in filter(os.path.isfile, top.glob("lib*/*/site-packages/*.dist-info/RECORD")):
            with suppress(OSError, ValueError, csv.Error), _open(path) as rows:
                outside = (row[0] for row in csv.reader(rows) if row and row[0].startswith(("../", "/")))
                self._listed.update(os.path.relpath(path.parent.parent / name, top) for name in outside)
        for path in filter(os.path.isfile, top.glob("conda-meta/*.json")):
            with suppress(OSError, ValueError, LookupError, TypeError), _open(path) as file:
                self._listed.update(json.load(file)["files"])

    def has_installed(self, path: str) -> bool:
        """`path` is inside the same `root`. For a folder, this goes for all below it."""
        name = path.removeprefix(self._folder)
        return name in self._listed or bool(_UNLISTED.fullmatch(name))
