"""Loads this package's modules in half the usual time, which is much of the start of a run.

It also keeps their bytecode where the installer wrote none and PYTHONDONTWRITEBYTECODE is set: compiling them at
every start would take longer than all the rest of starting. No other code is affected.
"""

from __future__ import annotations

import marshal
import os
import sys
from _frozen_importlib import ModuleSpec  # Loaded already.
from _frozen_importlib_external import MAGIC_NUMBER, SourceFileLoader, cache_from_source

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import CodeType, ModuleType
    from typing import Any

_PACKAGE = os.path.dirname(os.path.dirname(__file__))
_LOADED_FIRST = ["__init__.py", "__main__.py", "core/__init__.py", "core/marks.py", "core/bytecode.py"]
_IS_USUAL = cache_from_source("a/b.py") == f"a/__pycache__/b.{sys.implementation.cache_tag}.pyc"
_BY_TIME = MAGIC_NUMBER + bytes(4)


class _Loader(SourceFileLoader):
    cached = ""
    header = b""

    def get_code(self, fullname: str) -> CodeType | None:
        setting, sys.dont_write_bytecode = sys.dont_write_bytecode, False
        try:
            return super().get_code(fullname)
        finally:
            sys.dont_write_bytecode = setting

    def exec_module(self, module: ModuleType) -> None:
        data = _read(self.cached)
        code: Any = marshal.loads(data[16:]) if data[:16] == self.header else None
        if code is None or code.co_filename != self.path:
            code = self.get_code(self.name)
            _keep_first()
        exec(code, vars(module))


def _read(path: str) -> bytes:
    try:
        with open(path, "rb", 0) as file:
            return file.read()
    except OSError:
        return b""


class _Finder:
    @staticmethod
    def find_spec(name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        if not name.startswith("lookahead."):
            return None
        stem = _PACKAGE + name.removeprefix("lookahead").replace(".", "/")
        for source in f"{stem}.py", f"{stem}/__init__.py":
            try:
                status = os.stat(source)
                break
            except OSError:
                continue
        else:
            return None
        folder, _, file = source.rpartition("/")
        loader = _Loader(name, source)
        spec = ModuleSpec(name, loader, origin=source)
        spec.has_location = True
        if folder == stem:
            spec.submodule_search_locations = [stem]
        if _IS_USUAL:
            spec.cached = loader.cached = f"{folder}/__pycache__/{file[:-3]}.{sys.implementation.cache_tag}.pyc"
        loader.header = _BY_TIME + (status.st_size << 32 | int(status.st_mtime) & 0xFFFFFFFF).to_bytes(8, "little")
        return spec


def _keep_first() -> None:
    """These were loaded before the finder was in place. If one module has changed, so may they."""
    if sys.dont_write_bytecode and os.access(_PACKAGE, os.W_OK):
        while _LOADED_FIRST:
            name = _LOADED_FIRST.pop()
            _Loader(name, os.path.join(_PACKAGE, name)).get_code(name)


def keep_for_this_package() -> None:
    sys.meta_path.insert(0, _Finder)
