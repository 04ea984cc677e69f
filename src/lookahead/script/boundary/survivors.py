"""Finishes the files in the user's globals that Python's last collection has left, such as a gzip file that is open.

Python frees them only if nothing holds a function of their module. The registries of `sqlite3` may, and the runtime's
hooks keep that module alive to the end. So one more collection is made without them. What survives that, Python keeps
too, and there only the standard library's finalizers run: another might send or delete.
"""

from __future__ import annotations

import gc
import sys
from _io import BufferedRandom, BufferedWriter, FileIO, _IOBase
from _weakref import ref
from contextlib import suppress
from types import CodeType, FrameType, FunctionType, ModuleType

from lookahead.core.copies import identity
from lookahead.process import origin

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_names_in = vars(ModuleType)["__dict__"].__get__  # Unlike `vars`, this does not make a lazy module load.
_SHARED = type, ModuleType, FunctionType, CodeType, FrameType


def users_modules() -> dict[str, dict[str, Any]]:
    """Return their globals, by their names."""
    found = {name: _names_in(one) for name, one in sys.modules.copy().items() if issubclass(type(one), ModuleType)}
    files = {name: str(names.get("__file__")) for name, names in found.items()}
    is_users = {name: file.endswith(".py") and origin.is_users(file) for name, file in files.items()}
    return {name: names for name, names in found.items() if is_users[name] or name in ("__main__", "__mp_main__")}


class _Hidden:
    """Only a collection can free it."""

    def __init__(self, entries: list[dict[Any, Any]]) -> None:
        self.entries, self.cycle = entries, self


class Survivors:
    """Make it while the user's modules are in `sys.modules`. It does its work as it is freed."""

    def __init__(self) -> None:
        self._cpython: Any = sys.modules.get("lookahead.process.cpython")  # A build may lack `_ctypes`.
        # A dict takes no weak reference, but its module's loader lives just as long.
        loaders = (names.get("__loader__") for names in users_modules().values())
        self._loaders = [ref(loader) for loader in loaders if type(loader).__weakrefoffset__]
        self._streams = [sys.__stdin__, sys.__stdout__, sys.__stderr__]
        sqlite = sys.modules.get("_sqlite3")
        self._registries = [sqlite.adapters, sqlite.converters] if sqlite else []

    def await_exit(self) -> None:
        """After its last collection, Python empties the modules that are still held, and the latest first."""
        holder: Any = ModuleType(f"{__name__}.holder")
        holder.survivors, sys.modules[holder.__name__] = self, holder
        vars(sys)["_lookahead_holder"] = holder

    def _collect_past_registries(self) -> None:
        """Hide their entries from a collection. Its callbacks come before its finalizers, and one puts them back."""
        hidden = _Hidden([dict(registry) for registry in self._registries])
        address = id(hidden)

        def put_back(_: object) -> None:
            for registry, entries in zip(self._registries, self._cpython.object_at(address).entries, strict=True):
                registry.update(entries)

        self._on_collection = ref(hidden, put_back)
        for registry in self._registries:
            registry.clear()
        del hidden
        gc.collect()

    def __del__(self) -> None:
        if self._registries and self._cpython and any(reference() for reference in self._loaders):
            self._collect_past_registries()
        for stream in self._streams[1:]:  # What destructors have printed can still be logged.
            with suppress(OSError, ValueError):
                if stream:
                    stream.flush()
        loaders = [loader for reference in self._loaders if (loader := reference())]
        if not (loaders and self._cpython) or origin.other_threads():  # Python leaves what a thread may be using.
            return
        seen = set[int]()
        _held_by([*self._streams, sys.stdin, sys.stdout, sys.stderr], seen)
        holders = (one for one in gc.get_referrers(*loaders) if type(one) is dict and "__loader__" in one)
        held = _held_by([value for names in holders for name, value in names.items() if name != "__builtins__"], seen)
        finalize = self._cpython.function("PyObject_CallFinalizer")
        finalize.restype = None
        for thing in sorted(held, key=_layer):
            finalize(self._cpython.Object(thing))


def _held_by(things: list[Any], seen: set[int]) -> list[Any]:
    """Return the files among these and their parts, the outermost first."""
    found: list[Any] = []
    while new := {place: one for one in filter(gc.is_tracked, things) if (place := identity(one)) not in seen}:
        seen.update(new)
        things = [one for one in new.values() if not issubclass(type(one), _SHARED) and not _is_runtimes(type(one))]
        found += [one for one in things if _is_standard_file(type(one))]
        things = gc.get_referents(*things)
    return found


def _is_standard_file(kind: type) -> bool:
    """Or anything like one, such as an archive or a shelf. A generator would run the user's code."""
    is_standard = str(kind.__module__).partition(".")[0] in sys.stdlib_module_names and kind.__module__ != "builtins"
    return is_standard and hasattr(kind, "__del__") and any(hasattr(kind, name) for name in ("tell", "write", "sync"))


def _is_runtimes(kind: type) -> bool:
    return str(kind.__module__).startswith("lookahead.")


def _layer(thing: object) -> int:
    """Whatever writes to a file goes before it, and a buffer before its descriptor."""
    if issubclass(type(thing), BufferedWriter | BufferedRandom):
        return int(any(issubclass(type(part), FileIO) for part in gc.get_referents(thing)))
    return 2 * issubclass(type(thing), FileIO) - (not issubclass(type(thing), _IOBase))
