"""Runs a callback just after a module is imported, without causing the import."""

from __future__ import annotations

import sys

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import ModuleType
    from typing import Any

_waiting: dict[str, list[Callable[[ModuleType], None]]] = {}


def when_imported(name: str, callback: Callable[[ModuleType], None]) -> None:
    if module := sys.modules.get(name):
        callback(module)
        return
    _waiting.setdefault(name, []).append(callback)
    if _Finder not in sys.meta_path:
        sys.meta_path.insert(0, _Finder)


class _Finder:
    @staticmethod
    def find_spec(name: str, path: Any = None, target: Any = None) -> Any:
        if name not in _waiting:
            return None
        for finder in sys.meta_path[sys.meta_path.index(_Finder) + 1 :]:
            if spec := finder.find_spec(name, path, target):
                if hasattr(spec.loader, "exec_module"):
                    spec.loader = _Loader(spec)  # type: ignore[assignment]
                return spec
        return None


class _Loader:
    """Stands in for a module's loader until the module runs."""

    def __init__(self, spec: Any) -> None:
        self._spec, self._loader = spec, spec.loader

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def exec_module(self, module: ModuleType) -> None:
        self._spec.loader = module.__loader__ = self._loader
        self._loader.exec_module(module)
        if _is_users_namesake(self._spec):
            return
        for callback in _waiting.pop(self._spec.name, ()):
            callback(sys.modules.get(self._spec.name, module))


def _is_users_namesake(spec: Any) -> bool:
    """Whether this is a file beside the script, such as its own `random.py`, that hides the module meant."""
    stem = f"{sys.path[0]}/{spec.name.replace('.', '/')}"
    is_package = spec.origin == f"{stem}/__init__.py" and spec.name.partition(".")[0] in sys.stdlib_module_names
    return is_package or (spec.origin == f"{stem}.py" and "." not in spec.name)
