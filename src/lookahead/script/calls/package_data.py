"""The plain data that an installed package keeps in its modules and classes, which a skipped tool would not restore."""

from __future__ import annotations

import sys
from types import ModuleType

from lookahead.record.values import ATOMS
from lookahead.script.calls.reach import CONTAINERS, attributes

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_DEPTH = 3  # Of containers and of the package's own objects, inside each other.
_MOST_ITEMS = 64  # Of a larger container, only the length counts.
adapted: set[str] = set()
"""The packages whose adapters say what a tool has left in them."""


class PackageData:
    """Make it before a body runs. It runs none of the package's code."""

    def __init__(self, package: str) -> None:
        self._package = package
        self._before = self._read()

    def has_changed(self) -> bool:
        """A module that was imported meanwhile has nothing to be compared with."""
        now = self._read()
        return any(now.get(name) != fields for name, fields in self._before.items())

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
