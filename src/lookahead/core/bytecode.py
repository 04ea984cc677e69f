"""Bytecode for this package, where the installer wrote none and PYTHONDONTWRITEBYTECODE is set.

Compiling it at every start would take longer than all the rest of starting. No other code is affected.
"""

from __future__ import annotations

import os
import sys
from _frozen_importlib_external import FileFinder, SourceFileLoader, cache_from_source  # Loaded already.
from types import CodeType

_PACKAGE = os.path.dirname(os.path.dirname(__file__))
_LOADED_FIRST = "__init__.py", "__main__.py", "core/__init__.py", "core/marks.py", "core/bytecode.py"


class _Loader(SourceFileLoader):
    def get_code(self, fullname: str) -> CodeType | None:
        setting, sys.dont_write_bytecode = sys.dont_write_bytecode, False
        try:
            return super().get_code(fullname)
        finally:
            sys.dont_write_bytecode = setting


def _finder_for(folder: str) -> FileFinder:
    if not f"{folder}/".startswith(f"{_PACKAGE}/"):
        raise ImportError
    return FileFinder(folder, (_Loader, [".py"]))


def keep_for_this_package() -> None:
    sys.path_hooks.insert(0, _finder_for)
    for folder in _PACKAGE, os.path.dirname(__file__):
        sys.path_importer_cache.pop(folder, None)
    if not os.path.exists(cache_from_source(__file__)) and os.access(_PACKAGE, os.W_OK):
        for name in _LOADED_FIRST:
            _Loader(name, os.path.join(_PACKAGE, name)).get_code(name)
