"""The runtime's libraries come from its own install, whatever versions a project has put on PYTHONPATH."""

from __future__ import annotations

import os
import sys
from types import ModuleType

__all__ = ["Apart", "msgpack"]


class Apart:
    """Import these packages in this block. If the script has others by their names, it still gets those."""

    def __init__(self, *packages: str) -> None:
        self._packages = packages
        given = {os.path.abspath(entry) for entry in os.environ.get("PYTHONPATH", "").split(os.pathsep) if entry}
        self._hiding = {entry for entry in given if any(os.path.isdir(f"{entry}/{name}") for name in packages)}

    def __enter__(self) -> None:
        if self._hiding:
            self._path, self._theirs = sys.path, self._take_modules()
            sys.path = sorted(sys.path, key=self._hiding.__contains__)

    def __exit__(self, *_: object) -> None:
        if self._hiding:
            self._ours = self._take_modules()
            sys.modules.update(self._theirs)
            sys.path = self._path
            _kept.append(self)

    def _take_modules(self) -> dict[str, ModuleType]:
        return {name: sys.modules.pop(name) for name in list(sys.modules) if name.partition(".")[0] in self._packages}


_kept: list[Apart] = []

with Apart("msgpack"):
    import msgpack
