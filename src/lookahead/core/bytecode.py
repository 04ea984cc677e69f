"""Bytecode for this package, where the installer wrote none and PYTHONDONTWRITEBYTECODE is set.

Compiling it at every start would take longer than all the rest of starting. No other code is affected.
"""

from __future__ import annotations

import os
import sys
from importlib.machinery import FileFinder, SourceFileLoader
from types import CodeType

_PACKAGE = os.path.dirname(os.path.dirname(__file__))


class _Loader(SourceFileLoader):
    def get_code(self, fullname: str) -> CodeType | None:
        setting, sys.dont_write_bytecode = sys.dont_write_bytecode, False
        try:
            return super().get_code(fullname)
        finally:
            sys.dont_write_bytecode = setting


def keep_for_this_package() -> None:
    for folder in _PACKAGE, *(entry.path for entry in os.scandir(_PACKAGE) if entry.is_dir()):
        sys.path_importer_cache[folder] = FileFinder(folder, (_Loader, [".py"]))
