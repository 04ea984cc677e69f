"""Tuples that are stored as a tag and then their fields, and whose fields have names once they are read.

Every run writes such tuples, but only a resume reads them. So a kind makes its class when that is first needed: to make
seventy classes would slow the start of every run.
"""

from __future__ import annotations

from functools import cached_property, partial
from operator import itemgetter

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Sequence
    from typing import Any


class Kind(int):
    """A tag, which knows the names of the fields that follow it."""

    _names: str
    _optional: dict[str, object]

    def __new__(cls, tag: int, names: str = "", **optional: object) -> Kind:
        """The last of the `names` gets all remaining fields if it starts with a star.

        The `optional` fields come after those. A stored tuple may end before them, and then they have these values.
        """
        kind = super().__new__(cls, tag)
        kind._names, kind._optional = names, optional
        return kind

    def __call__(self, *fields: object) -> Any:
        """Make a tuple of this kind. It equals the stored one, and has its tag as `kind`."""
        return self.named((self, *fields))

    @cached_property
    def named(self) -> type:
        getters: dict[str, Any] = {}
        for place, name in enumerate(["kind", *self._names.split()]):
            getters[name.lstrip("*")] = itemgetter(slice(place, None) if name.startswith("*") else place)
        for place, (name, default) in enumerate(self._optional.items(), len(getters)):
            getters[name] = partial(_field_or, default, place)
        return type("Named", (tuple,), {"__slots__": (), **{name: property(get) for name, get in getters.items()}})


class Kinds:
    """The kinds that share one series of tags."""

    def __init__(self) -> None:
        self._by_tag: dict[int, Kind] = {}

    def define(self, tag: int, names: str = "", **optional: object) -> Kind:
        if tag in self._by_tag:
            raise ValueError(f"two kinds have the tag {tag}")
        kind = self._by_tag[tag] = Kind(tag, names, **optional)
        return kind

    def read(self, stored: Sequence[Any]) -> Any:
        """Name the fields of a stored tuple. One of a kind that is no longer used has only its `kind`."""
        return self._by_tag.get(stored[0], _UNUSED).named(stored)


def _field_or(default: object, place: int, fields: Sequence[object]) -> object:
    return fields[place] if place < len(fields) else default


_UNUSED = Kind(-1)
