"""The plain data that an installed package keeps in its modules, classes and clients. A skipped tool loses it."""

from __future__ import annotations

import sys
from _weakrefset import WeakSet
from functools import cache
from types import ModuleType

from lookahead.record.values import ATOMS
from lookahead.script.calls.reach import CONTAINERS, attributes, slots_of
from lookahead.script.patches import wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_DEPTH = 3  # Of containers and of the package's own objects, inside each other.
_MOST_ITEMS = 64  # Of a larger container, only the length counts.
adapted: set[str] = set()
"""The packages whose adapters say what a tool has left in them."""
_watching: WeakSet[PackageData] = WeakSet()


@cache
def _hear_imports() -> None:
    """This method ends each import, and is not on the stack while the module runs."""

    @wrap(sys.modules["_frozen_importlib"]._ModuleLockManager, "__exit__")
    def _(leave: Any, manager: Any, *details: object) -> None:
        leave(manager, *details)
        for data in _watching.copy():
            data.note_import(manager._name)


class PackageData:
    """Make it before a body runs. It runs none of the package's code."""

    def __init__(self, package: str, objects: list[Any]) -> None:
        """`objects` are those of libraries in the body's reach."""
        self._package = package
        self._before, self._clients = self._read(), self._read_clients(objects)
        _hear_imports()
        _watching.add(self)

    def has_changed(self, objects: list[Any]) -> bool:
        now = self._read()
        has_other_globals = any(now.get(name) != fields for name, fields in self._before.items())
        return has_other_globals or self._clients != self._read_clients(objects)

    def note_import(self, name: str) -> None:
        """A new module is compared with how it was once the package's outermost import had ended."""
        if not self._owns(name):
            return
        specs = (attributes(one).get("__spec__") for its, one in sys.modules.copy().items() if self._owns(its))
        if not any(getattr(spec, "_initializing", False) for spec in specs):
            self._before = self._read() | self._before

    def _read_clients(self, objects: list[Any]) -> list[object]:
        clients = (one for one in objects if any(self._owns(base.__module__) for base in type(one).__mro__))
        return [self._fields(attributes(one) | slots_of(one), _DEPTH) for one in clients]

    def _read(self) -> dict[str, object]:
        return {
            name: self._fields(vars(module), _DEPTH, name)
            for name, module in sys.modules.copy().items()
            if self._owns(name) and type(module) is ModuleType
        }

    def _owns(self, module: object) -> bool:
        return type(module) is str and module.partition(".")[0] == self._package

    def _fields(self, fields: Any, depth: int, module: str = "") -> dict[str, object]:
        """The classes that `module` defines count too."""
        found: dict[str, object] = {}
        for name, value in fields.copy().items():
            if str(name).endswith("__"):
                continue
            if not issubclass(type(value), type):
                found[name] = self._shape(value, depth)
            elif (members := vars(value)).get("__module__") == module:
                found[name] = self._fields(members, 1)
        return {name: shape for name, shape in found.items() if shape is not None}

    def _shape(self, value: Any, depth: int) -> object:
        """None for what is no data, such as code, a lock or a connection."""
        kind = type(value)
        if kind in ATOMS:
            return value
        base: Any = next((base for base in CONTAINERS if issubclass(kind, base)), None)
        if base is None:
            return self._fields(attributes(value), depth - 1) if depth and self._owns(kind.__module__) else None
        if (size := base.__len__(value)) > _MOST_ITEMS or not depth:
            return size
        items = [*dict.keys(value), *dict.values(value)] if base is dict else list(base.__iter__(value))
        return [shape for item in items if (shape := self._shape(item, depth - 1)) is not None]
