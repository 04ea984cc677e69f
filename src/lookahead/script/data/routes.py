"""Copies only the places that a body may change at the end of a route, such as `rows[any]["status"]`.

All objects at one step are taken together, so a row costs a few steps in C, whatever else it holds.
"""

from __future__ import annotations

from functools import cache, reduce
from itertools import chain
from operator import iadd
from types import FunctionType

from lookahead.script.data.calls import is_slot
from lookahead.script.data.images import Edge, Fields, Image, by_class, lengths_of
from lookahead.script.data.paths import FIELD, GONE, KEY, defines, is_users_module, peek
from lookahead.script.data.places import ALL, ANY, END, Steps
from lookahead.script.data.roles import role_of

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.data.paths import Label
    from lookahead.script.data.reach import Reach

_PRICE = 0.2  # Of one place, against that of an item in a full walk.


class Routes:
    def __init__(self, reach: Reach) -> None:
        self._reach = reach
        self.deep: list[Any] = []  # Objects on the way that keep their parts in a way of their own.
        self._groups: dict[tuple[int, Steps], dict[type, list[Any]]] = {}

    def watch(self, root: Any, steps: Steps, marks: set[Label]) -> None:
        """`marks` say what changes in the objects at the end: a key, an attribute, their end, or anything."""
        reach = self._reach
        if steps[-1:] == (ALL,):
            self.deep += chain.from_iterable(self._group(root, steps[:-1]).values())
            return
        for kind, things in self._group(root, steps).items():
            base: Any = role_of(kind).container
            if _is_container(kind) and issubclass(base, dict) and all(how == KEY for how, _ in marks):
                if self._affords(things, len(things) * (1 + len(marks))):
                    self._keep(Edge(things, [key for _, key in marks]))
            elif kind is list and marks == {END}:
                if self._affords(things, len(things)):
                    self._keep(Edge(things, []))
            elif _is_container(kind):
                reach.copy_alone(things)
            elif not all(how == FIELD and _is_field(kind, name) for how, name in marks):
                self.deep += things
            elif not (self._affords(things, len(things) * len(marks)) and self._watch_fields(kind, things, marks)):
                reach.copy_alone(things)

    def _watch_fields(self, kind: type, things: list[Any], marks: set[Any]) -> bool:
        """Not if one may be new, as the order in which an object gets its attributes shows."""
        given = peek(kind, "__dataclass_fields__")
        members = [peek(base, name) for _, name in marks if given is GONE or name not in given for base in kind.__mro__]
        if role_of(kind).open or not all(member is GONE or is_slot(member) for member in members):
            return False
        columns = [Fields(name, things) for _, name in marks]
        if not all(column.is_full for column in columns):
            return False
        for column in columns:
            self._keep(column)
        return True

    def _keep(self, image: Edge | Fields) -> None:
        self._reach.images.append(image)
        self._reach.ways.append(image)

    def _group(self, root: Any, steps: Steps) -> dict[type, list[Any]]:
        if not steps:
            return {type(root): [root]}
        if (id(root), steps) not in self._groups:
            found: list[Any] = []
            for kind, things in self._group(root, steps[:-1]).items():
                if image := self._step(kind, things, steps[-1]):
                    self._reach.ways.append(image)
                    found = reduce(iadd, image.contents(), found)
            self._groups[id(root), steps] = by_class(found)
        return self._groups[id(root), steps]

    def _step(self, kind: type, things: list[Any], step: Label) -> Any:
        how, name = step
        base: Any = role_of(kind).container
        if how == FIELD and _is_field(kind, name):
            if _is_computed(kind, name) or not self._affords(things, len(things)):
                return None  # The source of a property has been read.
            if (column := Fields(str(name), things)).is_full or not defines(kind, "__getattr__"):
                return column
        elif how == KEY and _is_container(kind) and issubclass(base, dict):
            return self._affords(things, len(things)) and Edge(things, [name], is_way=True)
        elif (how == KEY or step == ANY) and _is_container(kind):
            return self._affords(things, len(things) + sum(lengths_of(base, things))) and Image(base, things)
        self.deep += things
        return None

    def _affords(self, things: list[Any], places: int) -> bool:
        return self._reach.pays(things, places * _PRICE)


def _is_container(kind: type) -> bool:
    return bool(role_of(kind).container) and kind.__module__ in ("builtins", "collections")


def _is_computed(kind: type, name: Any) -> bool:
    return any(type(peek(base, name)) is property for base in kind.__mro__)


@cache
def _is_field(kind: type, name: Any) -> bool:
    """Whether each object of the class keeps it for itself, or gets it from code of the script's."""
    role = role_of(kind)
    members = [(base, member) for base in kind.__mro__ if (member := peek(base, name)) is not GONE]
    return (role.users and not (role.native or role.container or role.code)) and all(
        not defines(type(member), "__get__")
        or (is_slot(member) and not name.startswith("__"))
        or (type(member) in (property, FunctionType) and is_users_module(base.__module__))
        for base, member in members
    )
