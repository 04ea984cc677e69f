"""What a tool's body can get at, found by following the names in its code from its arguments and globals.

This is a best effort: it does not look inside libraries, and it stops after a few thousand objects.
"""

from __future__ import annotations

import gc
import io
import sys
from collections import deque
from functools import cache, partial
from itertools import count, islice
from types import BuiltinMethodType, CodeType, FunctionType, GeneratorType, MemberDescriptorType, MethodType, ModuleType

from lookahead.script import inputs, state
from lookahead.script.origin import is_users

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

Path = tuple[object, ...]
ATOMS = frozenset({type(None), bool, int, float, complex, str, bytes, range, object})

_MOST_OBJECTS = 3000
_MOST_ITEMS = 200  # Of one container, from its start.
_HTTP = frozenset({"httpx", "httpx2", "requests", "aiohttp", "openai", "anthropic", "urllib.request", "urlopen"})
_DRIVERS = frozenset({"psycopg", "psycopg2", "asyncpg", "MySQLdb", "pyodbc", "duckdb", "grpc", "zmq", "sqlalchemy"})
_THREADS = frozenset({"threading", "concurrent", "concurrent.futures"})
_HOLDERS = frozenset({"csv", "_csv", "argparse"})  # Their objects hold the script's own files and data.
_CONNECTION_METHODS = ("cursor", "commit", "sendall", "sendmail", "execute_command", "communicate", "insert_one")


@cache
def _names_in(code: CodeType) -> tuple[str, ...]:
    inner = (name for constant in code.co_consts if type(constant) is CodeType for name in _names_in(constant))
    return tuple(dict.fromkeys((*code.co_names, *inner)))


def _is_users_module(name: object) -> bool:
    filename = getattr(sys.modules.get(name), "__dict__", {}).get("__file__") if isinstance(name, str) else None
    return name == "__main__" or (isinstance(filename, str) and is_users(filename))


class Reach:
    def __init__(self, function: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        self.http = False  # It has an HTTP client to hand.
        self.connections = False  # It has something to hand through which it could act outside, unseen.
        self.libraries: set[str] = set()
        self.objects: dict[Path, Any] = {}
        self.paths: dict[int, Path] = {}
        self.watched: dict[Path, tuple[state.Kind, Any]] = {}
        self._home = getattr(function, "__globals__", None)
        self._names: set[str] = set()
        self._unnamed: dict[str, list[tuple[Any, Path]]] = {}  # Owners of attributes that no code has named yet.
        self._modules: list[tuple[dict[str, Any], Path]] = []
        self._queue: list[tuple[Any, Path]] = [(function, ("tool",))]
        self._queue += [(value, (label,)) for label, value in (*enumerate(args), *kwargs.items())]
        for thing, path in islice(self._queue, _MOST_OBJECTS):
            if type(thing) not in ATOMS and (identity := id(thing)) not in self.paths:
                self.paths[identity], self.objects[path] = path, thing
                self._visit(thing, type(thing), path)

    @property
    def threads(self) -> bool:
        """Whether it can hand work to other threads."""
        return not (self.libraries.isdisjoint(_THREADS) and self._names.isdisjoint(_THREADS))

    def look(self) -> dict[Path, Any]:
        return {path: kind.look(thing) for path, (kind, thing) in self.watched.items()}

    def changes(self, before: dict[Path, Any]) -> list[tuple[Path, Any]]:
        changes = [(path, kind.change(thing, before[path])) for path, (kind, thing) in self.watched.items()]
        return [change for change in changes if change[1] is not None]

    def apply(self, changes: list[tuple[Path, Any]]) -> None:
        for path, change in changes:
            kind, thing = self.watched[path]
            kind.apply(thing, change)

    def _visit(self, thing: Any, kind: type, path: Path) -> None:
        if kind is FunctionType:
            self._function(thing, path)
        elif issubclass(kind, ModuleType):
            self._module(thing, path)
        elif kind in (MethodType, BuiltinMethodType, staticmethod, classmethod, property, partial):
            parts = ("__self__", "__func__", "fget", "fset", "func", "args", "keywords")
            self._follow(((name, getattr(thing, name, None)) for name in parts), path)
        elif issubclass(kind, type):
            self._class(thing, path, constructed=True)
        else:
            self._contents(thing, kind, path)
            if kind not in (dict, list, tuple, set):
                self._instance(thing, kind, path)

    def _follow(self, items: Any, path: Path) -> None:
        self._queue += [(value, (*path, label)) for label, value in items if type(value) not in ATOMS]

    def _slot(self, owner: Any, name: str, path: Path) -> None:
        path = (*path, name)
        self.watched[path + (None,)] = state.SLOT, (owner, name)  # noqa: RUF005
        self._queue.append((state.peek((owner, name)), path))

    def _attribute(self, owner: Any, name: str, path: Path) -> None:
        if name in self._names:
            self._slot(owner, name, path)
        else:
            self._unnamed.setdefault(name, []).append((owner, path))

    def _function(self, function: Any, path: Path) -> None:
        self._follow([("__wrapped__", function.__dict__.get("__wrapped__"))], path)
        code = function.__code__
        if function.__globals__ is not self._home and not is_users(code.co_filename):
            self._library(function.__module__)
            return
        names = _names_in(code)
        self._note_names(names)
        for name in names:
            self._slot(function.__globals__, name, path)
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            self._slot(cell, "cell_contents", (*path, name))
        if function.__defaults__ or function.__kwdefaults__:
            self._follow(enumerate((function.__defaults__, function.__kwdefaults__)), path)
        for name in function.__dict__:
            self._attribute(function, name, (*path, "."))

    def _note_names(self, names: tuple[str, ...]) -> None:
        if "random" in names or "uuid" in names:  # It may be imported in the body.
            self._draws()
        if "environ" in names:
            self.watched["environ",] = state.ENVIRONMENT, None
        if "chdir" in names:
            self.watched["cwd",] = state.WORKING_FOLDER, None
        self.http |= not _HTTP.isdisjoint(names)
        self.connections |= not _DRIVERS.isdisjoint(names)
        if self._unnamed or self._modules:
            for name in [name for name in names if name not in self._names]:
                for owner, path in self._unnamed.pop(name, ()):
                    self._slot(owner, name, path)
                for namespace, path in self._modules:
                    self._slot(namespace, name, path)
        self._names.update(names)

    def _module(self, module: ModuleType, path: Path) -> None:
        name = module.__name__
        if name in sys.builtin_module_names:
            return
        if _is_users_module(name):
            self._modules.append((module.__dict__, path))
            for known in self._names:
                self._slot(module.__dict__, known, path)
        else:
            self._library(name)

    def _library(self, module: object) -> None:
        """Any library may draw random numbers, and the script's own draws go on from there."""
        if isinstance(module, str):
            self._draws()
            package = module.partition(".")[0]
            self.libraries.add(package)
            self.http |= package in _HTTP or module in _HTTP or package.startswith("langchain")
            self.connections |= package in _DRIVERS

    def _draws(self) -> None:
        self.watched["draws",] = state.MAPPING, inputs.draws()
        self.watched["random",] = state.SHARED_RANDOM, None

    def _class(self, cls: type, path: Path, constructed: bool) -> None:
        for base in cls.__mro__[:-1]:
            if not _is_users_module(base.__module__):
                self._library(base.__module__)
                continue
            here = (*path, base.__qualname__)
            for name, value in list(base.__dict__.items()):
                if not name.startswith("__"):
                    self._attribute(base, name, here)
                elif type(value) is FunctionType and (constructed or name not in ("__init__", "__post_init__")):
                    self._follow([(name, value)], here)

    def _contents(self, thing: Any, kind: type, path: Path) -> None:
        if issubclass(kind, dict):
            self.watched[path] = state.MAPPING, thing
            items = enumerate(list(islice(dict.items(thing), _MOST_ITEMS)))
            self._follow(((key if type(key) is str else place, value) for place, (key, value) in items), path)
        elif issubclass(kind, list | tuple | deque):
            if not issubclass(kind, tuple):
                self.watched[path] = state.SEQUENCE, thing
            self._follow(enumerate(list(islice(thing, _MOST_ITEMS))), path)
        elif issubclass(kind, set):
            self.watched[path] = state.SET, thing

    def _instance(self, thing: Any, kind: type, path: Path) -> None:
        if _is_users_module(kind.__module__) or kind.__name__ == "SimpleNamespace":
            self._fields(thing, kind, path)
            return
        self._library(kind.__module__ if kind.__module__ != "builtins" else None)
        if watcher := _watcher_of(thing, kind):
            self.watched[path] = watcher, thing
        self.connections |= watcher is state.FILE or any(hasattr(kind, name) for name in _CONNECTION_METHODS)
        if kind.__module__ in _HOLDERS and not watcher:
            if type(fields := state.peek((thing, "__dict__"))) is dict:
                self._queue.append((fields, (*path, "__dict__")))
            else:
                self._follow(enumerate(gc.get_referents(thing)), path)
        if hasattr(kind, "cache_info"):
            self._follow([("__wrapped__", getattr(thing, "__wrapped__", None))], path)
            if (tool := getattr(thing, "__lookahead_tool__", None)) and not tool.prefetch:
                self.watched[path] = state.CACHED_EFFECT, thing

    def _fields(self, thing: Any, kind: type, path: Path) -> None:
        fields = state.peek((thing, "__dict__"))
        if type(fields) is dict:
            self.watched[(*path, "__dict__")] = state.MAPPING, fields
            for name in list(fields):
                self._attribute(fields, name, path)
        for base in kind.__mro__:
            for name, value in list(base.__dict__.items()) if "__slots__" in base.__dict__ else ():
                if type(value) is MemberDescriptorType:
                    self._attribute(thing, name, path)
        if (identity := -id(kind)) not in self.paths:
            self.paths[identity] = path
            self._class(kind, ("class",), constructed=False)


def _watcher_of(thing: Any, kind: type) -> state.Kind | None:
    if kind is count:
        return state.COUNT
    if kind is bytearray:
        return state.BYTES
    if kind in (io.StringIO, io.BytesIO):
        return state.MEMORY_FILE
    if issubclass(kind, io.IOBase):
        printing = thing in (sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__)
        if printing or thing.closed:
            return None
        return state.FILE if thing.writable() else state.READER if thing.seekable() and thing is not sys.stdin else None
    if (kind.__module__, kind.__name__) in (("array", "array"), ("numpy", "ndarray")):
        return state.ARRAY
    if kind.__module__ == "_csv" and hasattr(thing, "line_num"):
        return state.CSV_READER
    if kind.__module__ == "queue" and hasattr(thing, "queue"):
        return state.QUEUE
    if kind.__name__ in ("Client", "AsyncClient", "Session") and kind.__module__.startswith(("httpx", "requests.")):
        return state.CLIENT
    if hasattr(kind, "getrandbits"):
        return None if kind.__name__ == "SystemRandom" else state.RANDOM
    if hasattr(kind, "total_changes"):
        return state.DATABASE
    if kind is GeneratorType or hasattr(kind, "__length_hint__"):
        return state.ITERATOR
    return None
