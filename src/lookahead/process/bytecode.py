"""Loads this package's modules with less work than `importlib` does, since that is most of the start of a run.

It also keeps their bytecode where the installer wrote none and PYTHONDONTWRITEBYTECODE is set: compiling them at
every start would take longer than all the rest of starting. No other code is affected.
"""

from __future__ import annotations

import io
import marshal
import os
import sys
from _frozen_importlib import ModuleSpec  # Loaded already.
from _frozen_importlib_external import MAGIC_NUMBER, SourceFileLoader, cache_from_source

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import CodeType, ModuleType
    from typing import Any

    Loaded = tuple[str, str, bytes, CodeType]  # A module's name, its source's path and `_header`, and its code.

_PACKAGE = os.path.dirname(os.path.dirname(__file__))
_LOADED_FIRST = [
    "__init__.py",
    "__main__.py",
    "core/__init__.py",
    "core/marks.py",
    "process/__init__.py",
    "process/bytecode.py",
]
_TAG = sys.implementation.cache_tag
_IS_USUAL = cache_from_source("a/b.py") == f"a/__pycache__/b.{_TAG}.pyc"
_BY_TIME = MAGIC_NUMBER + bytes(4)

_loaded: list[Loaded] | None = None  # While a batch is being made: its modules, in the order in which they finished.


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
        if _loaded is not None:
            _loaded.append((self.name, self.path, self.header, code))


def _read(path: str) -> bytes:
    try:
        with io.open(path, "rb", 0) as file:
            return file.read()
    except OSError:
        return b""


def _header(source: str) -> bytes:
    """How the bytecode of this file begins, if it is up to date. Empty if there is no such file."""
    try:
        status = os.stat(source)
    except OSError:
        return b""
    return _BY_TIME + (status.st_size << 32 | int(status.st_mtime) & 0xFFFFFFFF).to_bytes(8, "little")


def _spec(name: str, source: str, header: bytes) -> Any:
    folder, _, file = source.rpartition("/")
    loader = _Loader(name, source)
    spec = ModuleSpec(name, loader, origin=source)
    spec.has_location, loader.header = True, header
    if file == "__init__.py":
        spec.submodule_search_locations = [folder]
    if _IS_USUAL:
        spec.cached = loader.cached = f"{folder}/__pycache__/{file[:-3]}.{_TAG}.pyc"
    return spec


class _Finder:
    @staticmethod
    def find_spec(name: str, path: object = None, target: object = None) -> Any:
        if name.startswith("lookahead."):
            stem = _PACKAGE + name.removeprefix("lookahead").replace(".", "/")
            for source in f"{stem}.py", f"{stem}/__init__.py":
                if header := _header(source):
                    return _spec(name, source, header)
        return None


def _keep_first() -> None:
    """These were loaded before the finder was in place. If one module has changed, so may they."""
    if sys.dont_write_bytecode and os.access(_PACKAGE, os.W_OK):
        while _LOADED_FIRST:
            name = _LOADED_FIRST.pop()
            _Loader(name, os.path.join(_PACKAGE, name)).get_code(name)


def keep_for_this_package() -> None:
    sys.meta_path.insert(0, _Finder)


def import_together(batch: str, *names: str, within: str = "lookahead.") -> None:
    """Import these modules. Their code, with that of all they import from `within`, is kept in one file.

    One file is read at once, and holds each name once. Its modules run in the order in which they first finished,
    so every one finds its imports done. One that was loaded before the file was made needs none of them, and is
    imported in the usual way if it is missing. Nothing is lost where the file cannot be written but that time.
    """
    global _loaded
    if all(name in sys.modules for name in names):
        return
    path = f"{_PACKAGE}/__pycache__/{batch}.{_TAG}.batch"
    if _IS_USUAL and (modules := _read_batch(path)):
        _run(modules)
    elif _IS_USUAL and os.access(_PACKAGE, os.W_OK):
        _loaded = []
    try:
        for name in names:
            __import__(name)
        if kept := [loaded for loaded in _loaded or () if loaded[0].startswith(within)]:
            _write_batch(path, kept)
    finally:
        _loaded = None


def _read_batch(path: str) -> list[Loaded]:
    """Empty unless it is whole and up to date, and the packages that hold its modules are in it or imported.

    A module beside it that is still to be imported must be unchanged too, or it might need one before its turn.
    """
    data = _read(path)
    if not data.startswith(_BY_TIME):
        return []
    try:
        package, given, modules, beside = marshal.loads(memoryview(data)[len(_BY_TIME) :])
    except (EOFError, ValueError, TypeError):
        return []
    fits = package == _PACKAGE and sys.modules.keys() >= set(given)
    sources = *modules, *(other for other in beside if other[0] not in sys.modules)
    if not (fits and all(_header(each[1]) == each[2] for each in sources)):
        return []
    return [loaded for loaded in modules if loaded[0] not in sys.modules]


def _write_batch(path: str, modules: list[Loaded]) -> None:
    from _frozen_importlib_external import _write_atomic  # type: ignore[attr-defined]

    names = {name for name, *_ in modules}
    given = sorted({name.rpartition(".")[0] for name in names} - names)
    others = [name for name in sys.modules.keys() - names if name.startswith("lookahead.")]
    beside = [(name, file, _header(file)) for name in others if (file := getattr(sys.modules[name], "__file__", ""))]
    try:
        _write_atomic(path, _BY_TIME + marshal.dumps((_PACKAGE, given, modules, beside)))
    except OSError:
        return


def _run(modules: list[Loaded]) -> None:
    for name, source, header, _ in modules:
        spec, module = _spec(name, source, header), type(sys)(name)
        spec._initializing = False  # Or each import from it would raise and catch an AttributeError.
        vars(module).update(
            __spec__=spec, __loader__=spec.loader, __package__=spec.parent, __file__=source, __cached__=spec.cached
        )
        if spec.submodule_search_locations:
            module.__path__ = spec.submodule_search_locations
        sys.modules[name] = module
    for name, _, _, code in modules:
        exec(code, vars(module := sys.modules[name]))
        package, _, last = name.rpartition(".")
        setattr(sys.modules[package], last, module)
