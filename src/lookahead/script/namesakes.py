"""The user's files that are named like standard modules, such as a `queue.py` beside the script.

The script gets its own module, as under Python, though the runtime may have imported the standard one. The runtime
gets the standard one, and so never runs a file that the script did not import. `sys.modules` has the script's, and the
runtime's are kept aside. They change places while one of the runtime's import statements has something to load.

Nothing here is installed unless the script's folder has such a file.
"""

from __future__ import annotations

import _imp
import builtins
import sys
from _frozen_importlib_external import PathFinder
from _thread import RLock, get_ident
from posix import listdir

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import ModuleType
    from typing import Any

_PATIENCE = 5.0  # Seconds. The thread that has the lock may be waiting for a module that this one is importing.


def keep_apart(folder: str) -> None:
    """Call once the folder leads `sys.path`."""
    if folder in sys.path[1:]:  # Then the runtime's imports have come from there too.
        return
    try:
        stems = {entry.partition(".")[0] for entry in listdir(folder)}
    except OSError:
        return
    loaded = list(sys.modules)
    by_python = loaded[: loaded.index("site" if "site" in loaded else "__main__") + 1]  # Before any script would run.
    taken = (stems & {*sys.stdlib_module_names, *loaded}) - {*by_python, "__main__", "lookahead"}
    if names := {name for name in taken if _hides(folder, name)}:
        Imports(sys.path[1:], names).install()


def _hides(folder: str, name: str) -> bool:
    if name in sys.builtin_module_names or _imp.is_frozen(name):
        return False
    spec = PathFinder.find_spec(name, [folder])
    return bool(spec and spec.loader)


class Imports:
    """Stands in for `__import__`, and is a finder."""

    def __init__(self, path: list[str], names: set[str]) -> None:
        self._path, self._names, self._plain = path, names, builtins.__import__
        self._aside: dict[str, ModuleType] = {}
        self._lock = RLock()
        self._thread: int | None = None  # That is importing for the runtime.

    def install(self) -> None:
        self._change_places()
        sys.meta_path.insert(sys.meta_path.index(PathFinder), self)
        builtins.__import__ = self

    @property
    def __call__(self) -> Any:
        """It chooses before the call, so the script's imports have no frame of the runtime's under them."""
        if self._thread == get_ident():
            return self._plain
        caller = getattr(sys._getframe().f_back, "f_globals", {})  # An exit handler in C has no frame.
        name = str(caller.get("__name__"))
        if name.startswith("lookahead.") or getattr(self._aside.get(name), "__dict__", None) is caller:
            return self._for_runtime
        return self._plain if self._thread is None else self._in_turn

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_plain"), name)

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> Any:
        if self._thread != get_ident() or name not in self._names:
            return None
        if spec := PathFinder.find_spec(name, self._path):
            return spec
        raise ModuleNotFoundError(f"No module named {name!r}", name=name)

    def _for_runtime(
        self, name: str, globals: Any = None, locals: Any = None, fromlist: Any = (), level: int = 0
    ) -> Any:
        arguments, top = (name, globals, locals, fromlist, level), name.partition(".")[0]
        if type(fromlist) is list and globals:  # C code's way of asking, as for a class that a pickle names.
            return self._in_turn(*arguments)
        if not level and (top not in self._names or self._thread is None):
            module = (self._aside if top in self._names else sys.modules).get(name)
            if module and all(hasattr(module, member) for member in fromlist or ()):
                return self._plain(*arguments) if top not in self._names else module if fromlist else self._aside[top]
        if not self._lock.acquire(timeout=_PATIENCE):
            return self._plain(*arguments)
        try:
            self._thread = get_ident()
            self._change_places()
            try:
                return self._plain(*arguments)
            finally:
                self._change_places()
        finally:
            self._thread = None
            self._lock.release()

    def _in_turn(self, name: str, *args: Any, **kwargs: Any) -> Any:
        if name.partition(".")[0] in self._names and self._lock.acquire(timeout=_PATIENCE):
            self._lock.release()
        return self._plain(name, *args, **kwargs)

    def _change_places(self) -> None:
        leaving = {name: sys.modules.pop(name) for name in list(sys.modules) if name.partition(".")[0] in self._names}
        sys.modules.update(self._aside)
        self._aside = leaving
