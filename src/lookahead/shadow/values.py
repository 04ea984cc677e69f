"""Values that a shadow does not know, or knows only under some outcomes of the script's branches.

A pass stands for `WORLDS` possible futures at once. A set of them is a bit mask, so the odds of a call are
the share of worlds that reach it. `deps` is another bit mask: the pending results that a value waits on.
"""

from __future__ import annotations

import functools
import operator
from typing import Any, NamedTuple, NoReturn

from lookahead.core.errors import Blocked as Blocked

Args = tuple[Any, ...]
Kwargs = dict[str, Any]
WORLDS = 512
ALL = (1 << WORLDS) - 1
NEVER = 1
"""The dependency that no result settles: only a later snapshot can know."""
MAX_CASES = 24
_FEW_CASES = 6
identity = object.__hash__
"""Like `id`, which calls every audit hook and so takes ten times as long."""


class Abstract:
    """Anything that library code does with one of these raises `Blocked`, so test for them with `type(x) is`."""

    __slots__ = ("deps",)
    deps: int

    def _block(self, *args: Any, **kwargs: Any) -> NoReturn:
        raise Blocked(self.deps)

    def __deepcopy__(self, memo: object) -> Abstract:
        return self

    __class__ = property(_block)


_BINARY = "add sub mul matmul truediv floordiv mod divmod pow lshift rshift and xor or".split()
OPERATORS = [*_BINARY, *(f"r{name}" for name in _BINARY)]
_PROTOCOLS = """getattr bool len iter contains getitem setitem delitem call str repr format bytes hash int float
index round neg pos abs invert eq ne lt le gt ge fspath reduce_ex"""
for _name in [*_PROTOCOLS.split(), *OPERATORS]:
    setattr(Abstract, f"__{_name}__", Abstract._block)


class Unknown(Abstract):
    """A value that is not here yet."""

    __slots__ = ("about", "derived", "hope", "odds", "truth", "valid")

    def __init__(self, deps: int) -> None:
        self.deps = deps
        self.truth: int | None = None  # The worlds in which it is true, once a branch has asked.
        self.odds: float | None = None  # That it is true, if more is known than the shape of the branch tells.
        self.hope: int | None = None  # What it is if a request or a command succeeds.
        self.derived: dict[Any, Any] | None = None
        self.about: Any = None  # What little is known: `bool`, a `Shuffled`, an `AtLeast`, a `Total` or a `Spoilt`.
        self.valid: int | None = None  # If it stands for a spoilt object: the worlds in which that is still right.

    def part(self, how: Any) -> Unknown:
        """The same question about the same value gives the same Unknown, so two branches on it agree."""
        if self.valid is not None:
            return self
        if self.derived is None:
            self.derived = {}
        found = self.derived.get(how)
        if found is None:
            found = self.derived[how] = Unknown(self.deps)
        return found


class Shuffled(NamedTuple):
    """About a list whose items are known, but not their order."""

    items: list[Any]
    kept: int  # How many of them are left after a slice.


class AtLeast(NamedTuple):
    """About the length of a list that may have more items."""

    least: int
    gaps: int


class Spoilt:
    """About an object that missed a change."""

    __slots__ = ("added", "kept", "shuffled", "target", "unnamed", "vague")

    def __init__(self, target: Any) -> None:
        self.target = target
        self.added: dict[Any, int] = {}  # For a set: the members that only some worlds have added.
        self.kept = 0  # For a dict that got unknown entries: the worlds in which they replaced none of its own.
        self.shuffled: Unknown | None = None  # For a list whose last change was a sort by unknown keys: its value.
        self.unnamed: int | None = None  # For a set that has only missed single members: how many.
        self.vague = 0  # The worlds in which it may have changed in some other way.


class Split(Abstract):
    """A value that differs from world to world."""

    __slots__ = ("cases",)

    def __init__(self, cases: list[tuple[int, Any]], deps: int) -> None:
        self.cases, self.deps = cases, deps


class Maybe(Abstract):
    """An item of a list, a dict or an iterator that is there in some worlds only."""

    __slots__ = ("mask", "value")

    def __init__(self, mask: int, value: Any, deps: int) -> None:
        self.mask, self.value, self.deps = mask, value, deps


class Rest(Abstract):
    """An unknown number of unknown items of a list or an iterator, in the worlds of `mask`."""

    __slots__ = ("mask",)

    def __init__(self, deps: int, mask: int = ALL) -> None:
        self.deps, self.mask = deps, mask


ABSTRACT = frozenset({Unknown, Split, Maybe, Rest})
GAPS = frozenset({Maybe, Rest})
ATOMS = frozenset({str, int, float, bool, bytes, type(None)})


def _is_negligible(mask: int, value: Any) -> bool:
    """The rare values of a counter add up to a likely branch. Those of a score or a text only cost time."""
    return type(value) is Unknown or (type(value) in (float, str) and mask.bit_count() < WORLDS // 16)


def choice(cases: list[tuple[int, Any]], deps: int) -> Any:
    """The value that is each of `cases` in its own worlds. `deps` is what decides between them."""
    if len(cases) == 1:
        return cases[0][1]
    merged: dict[Any, list[Any]] = {}
    for mask, value in cases:
        if type(value) is Split:
            deps |= value.deps
            inner = value.cases
        else:
            inner = [(mask, value)]
        for worlds, one in inner:
            if worlds := worlds & mask:
                kind = type(one)
                entry = merged.setdefault((kind, one) if kind in ATOMS else identity(one), [0, one])
                entry[0] |= worlds
    flat = [(mask, value) for mask, value in merged.values()]
    if len(flat) <= 1:
        return flat[0][1] if flat else Unknown(deps)
    if len(flat) > _FEW_CASES:
        flat.sort(key=lambda case: -case[0].bit_count())
        rare = [case for place, case in enumerate(flat) if place >= MAX_CASES - 1 or _is_negligible(*case)]
        if len(rare) > 1:
            unlikely = functools.reduce(operator.or_, (mask for mask, _ in rare))
            flat = [*(case for case in flat if not case[0] & unlikely), (unlikely, Unknown(deps))]
        if len(flat) == 1:
            return flat[0][1]
    return Split(flat, deps)
