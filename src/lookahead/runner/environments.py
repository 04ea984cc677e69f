"""Tells what an installer has put in a Python environment from what a script has written there."""

from __future__ import annotations

import csv
import json
import os
import re
from contextlib import suppress
from pathlib import Path

MARKS = ("pyvenv.cfg", "conda-meta")
# What venv, virtualenv, uv and conda make, but list nowhere.
_UNLISTED = re.compile(
    r"pyvenv\.cfg|\.gitignore|\.lock|CACHEDIR\.TAG|lib64|lib(64)?/(python|pypy)\d[\d.]*t?|include/python\d[\d.]*t?"
    r"|bin/((de)?[aA]ctivate(_this)?(\.\w+)?|(python|pypy|pip-?)[\d.]*t?|pydoc\.bat|\U0001d70bthon)"
)
_CONDAS = ("conda-meta", "pkgs", "_conda", ".condarc", ".nonadmin")


class Environment:
    def __init__(self, root: Path, folder: str) -> None:
        """`folder` is inside `root`, and ends with "/". It blocks."""
        self._folder, top = folder, root / folder
        self._listed = set(_CONDAS if os.path.isdir(top / "conda-meta") else ())
        for path in filter(os.path.isfile, top.glob("lib*/*/site-packages/*.dist-info/RECORD")):
            with suppress(OSError, ValueError, csv.Error), path.open(encoding="utf-8", newline="") as rows:
                outside = (row[0] for row in csv.reader(rows) if row and row[0].startswith(("../", "/")))
                self._listed.update(os.path.relpath(path.parent.parent / name, top) for name in outside)
        for path in filter(os.path.isfile, top.glob("conda-meta/*.json")):
            with suppress(OSError, ValueError, LookupError, TypeError):
                self._listed.update(json.loads(path.read_bytes())["files"])

    def has_installed(self, path: str) -> bool:
        """`path` is inside the same `root`. For a folder, this goes for all below it."""
        name = path.removeprefix(self._folder)
        return name in self._listed or bool(_UNLISTED.fullmatch(name))
