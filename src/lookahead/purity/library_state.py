"""What a script may have changed inside a library, such as json's default encoder.

A fork has each library as it was at the snapshot. So this goes into the identity of any work that is taken from one.
"""

from __future__ import annotations

import marshal
import os
import sys
from collections.abc import Iterable, Mapping
from functools import cache, partial
from itertools import chain
from operator import attrgetter, is_
from types import FunctionType, MethodType, ModuleType
from typing import Any

from lookahead.core.copies import identity
from lookahead.core.identity import digest
from lookahead.purity import Impure
from lookahead.purity.libraries import is_standard

_ATOMS = frozenset({str, int, float, bool, bytes, type(None)})
_NATIVE = frozenset(map(type, (len, str.join, object.__init__, FunctionType.__code__, FunctionType.__globals__)))
_RUNTIME = os.path.dirname(os.path.dirname(__file__)) + os.sep
_PARTS = {
    "json": ("json", "json.decoder", "json.encoder", "json.scanner"),
    "psycopg2": ("psycopg2.extensions:string_types",),
    "psycopg": ("psycopg:adapters._loaders", "psycopg.types.json:_JsonLoader._loads"),
    "pymysql": ("pymysql.converters:conversions",),
    "grpc": (),
    "pymongo": (),
    "redis": (),
}
"""Where a package keeps its state, unless that is its own namespace. A client's is its table of types."""
_NO_NAMES: dict[str, Any] = {}
_BOUNDARY = (object(),)
_MOST_WALKS = 64
_parts_of = attrgetter("__code__", "__defaults__", "__kwdefaults__")
_walks: dict[object, _Walk] = {}


def state_of(packages: Iterable[str], members: Iterable[Any] = ()) -> str:
    """A digest, equal in any process that has these as this one does. Raises if one has been given other code."""
    known, roots = frozenset(packages), list(members)
    namespaces = []
    for part in sorted(part for package in known for part in _PARTS.get(package, (package,))):
        name, _, path = part.partition(":")
        owner: Any = sys.modules.get(name)
        for attribute in filter(None, path.split(".")):
            owner = getattr(owner, attribute, None)
        roots.append(owner) if path else namespaces.append(getattr(owner, "__dict__", _NO_NAMES))
    key = known, *map(identity, roots), *map(identity, namespaces)
    if (walk := _walks.get(key)) is None or not walk.is_current():
        if len(_walks) > _MOST_WALKS:
            _walks.clear()
        walk = _walks[key] = _Walk(known, roots, namespaces)
    return walk.digest


class _Walk:
    """It takes milliseconds. So it keeps all that it has read, to tell at a glance that nothing has been replaced."""

    def __init__(self, packages: frozenset[str], roots: list[Any], namespaces: list[Any]) -> None:
        self.packages, self._roots = packages, (roots, namespaces)
        self._met: dict[int, tuple[int, Any]] = {}  # By id: each one's number, and itself to keep the id in use.
        self._views: list[Iterable[Any]] = []  # Of each thing that can change.
        self._items: list[Any] = []  # What those held.
        self._functions: list[FunctionType] = []
        self._parts: list[Any] = []  # What those were made of.
        found = [*map(self.value, roots), *map(self.members, namespaces)]
        self.digest = digest(marshal.dumps(found, 2))  # Version 2 gives equal values equal bytes.

    def is_current(self) -> bool:
        try:
            now = [*chain.from_iterable(self._views), *chain.from_iterable(map(_parts_of, self._functions))]
        except RuntimeError:  # Another thread is changing one.
            return False
        return len(now) == len(self._items) + len(self._parts) and all(map(is_, now, chain(self._items, self._parts)))

    def _read(self, view: Iterable[Any]) -> list[Any]:
        self._views += view, _BOUNDARY
        self._items += *(items := list(view)), *_BOUNDARY
        return items

    def _pairs(self, mapping: Mapping[Any, Any]) -> Iterable[tuple[Any, Any]]:
        return zip(self._read(mapping.keys()), self._read(mapping.values()), strict=False)

    def members(self, namespace: Mapping[str, Any]) -> list[Any]:
        return [
            (name, value if type(value) in _ATOMS else self.value(value))
            for name, value in self._pairs(namespace)
            if type(value) is not ModuleType and not (name[:1] == "_" and _is_bookkeeping(name, value))
        ]

    def value(self, value: Any) -> Any:
        kind = type(value)
        if kind in _ATOMS:
            return value
        if kind is tuple or kind is list:
            return [self.value(item) for item in (value if kind is tuple else self._read(value))]
        if kind is dict:
            return [(self.value(key), self.value(item)) for key, item in self._pairs(value)]
        if kind is set or kind is frozenset:
            return sorted(repr(self.value(item)) for item in self._read(value))
        if kind in _NATIVE:
            return value.__qualname__
        if kind is MethodType:
            return self.value(value.__func__), self._name(type(value.__self__))
        if issubclass(kind, int):
            return int.__repr__(value)
        if (met := self._met.get(identity(value))) is not None:
            return "again", met[0]
        self._met[identity(value)] = len(self._met), value
        if kind is FunctionType:
            return self._function(value)
        if issubclass(kind, type):
            is_inside = str(value.__module__).partition(".")[0] in self.packages.intersection(sys.stdlib_module_names)
            return self._name(value), is_inside and self.members(vars(value))
        return self._name(kind), self._content(value, kind)

    def _content(self, value: Any, kind: type) -> Any:
        if kind is partial:
            return self.value((value.func, value.args, value.keywords))
        if kind is property:
            return self.value((value.fget, value.fset))
        if issubclass(kind, (staticmethod, classmethod)):
            return self.value(value.__func__)
        if kind.__name__ == "Pattern":
            return value.pattern, int(value.flags)
        return kind is not ModuleType and self.members(getattr(value, "__dict__", _NO_NAMES))

    def _function(self, function: FunctionType) -> Any:
        code, defaults, keyword_defaults = parts = _parts_of(function)
        self._functions.append(function)
        self._parts += parts
        if code.co_filename.startswith(_RUNTIME):
            return function.__name__
        self._check(function.__globals__, code.co_qualname)
        return code.co_qualname, self.value((defaults, keyword_defaults))

    def _name(self, kind: type) -> str:
        self._check(getattr(sys.modules.get(kind.__module__), "__dict__", {}), kind.__qualname__)
        return f"{kind.__module__}.{kind.__qualname__}"

    def _check(self, module: Mapping[str, Any], name: str) -> None:
        """Code from anywhere else may do anything."""
        if not _is_known(str(module.get("__name__")), str(module.get("__file__") or "")):
            raise Impure(f"uses a library that has been given {name}")


@cache
def _is_known(module: str, file: str) -> bool:
    package = module.partition(".")[0]
    if not file:
        return package != "__main__"
    is_client = package.removesuffix("_binary").removesuffix("_c") in _PARTS and "-packages/" in file
    return is_client or is_standard(file) or file.startswith(_RUNTIME)


def _is_bookkeeping(name: str, value: Any) -> bool:
    """Of a private member: whether it is a cache that fills with use, or something that Python keeps for itself."""
    return not callable(value) if name.endswith("__") else value is None or isinstance(value, (dict, list))
