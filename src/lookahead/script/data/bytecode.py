"""What a function's code names and sets, with the functions inside it."""

from __future__ import annotations

from functools import cache
from itertools import pairwise
from opcode import opmap, opname
from types import CodeType

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator


def codes_in(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if type(constant) is CodeType:
            yield from codes_in(constant)


@cache
def uses(code: CodeType, operation: str) -> bool:
    return any(opmap[operation] in one.co_code[::2] for one in codes_in(code))


@cache
def names_in(code: CodeType) -> tuple[str, ...]:
    """A class pattern reads attributes that are not among the code's names, so it counts as `getattr`."""
    names = (name for one in codes_in(code) for name in one.co_names)
    return tuple(dict.fromkeys((*names, *["getattr"] * uses(code, "MATCH_CLASS"))))


def _steps(code: CodeType) -> Iterator[tuple[str, int]]:
    high = 0
    for operation, low in zip(code.co_code[::2], code.co_code[1::2], strict=True):
        if opname[operation] == "EXTENDED_ARG":
            high = (high | low) << 8
        elif operation:  # The rest are an instruction's caches.
            yield opname[operation], high | low
            high = 0


@cache
def stored_by(code: CodeType) -> frozenset[str]:
    """The attributes and globals that it sets."""
    stores = "STORE_ATTR", "STORE_GLOBAL"
    return frozenset(one.co_names[place] for one in codes_in(code) for step, place in _steps(one) if step in stores)


@cache
def stored_on_globals(code: CodeType) -> frozenset[str]:
    """The attributes that it sets straight on a global, as in `sys.tracebacklimit = 0`."""
    found = set()
    for one in codes_in(code):
        found |= {one.co_names[b[1]] for a, b in pairwise(_steps(one)) if (a[0], b[0]) == ("LOAD_GLOBAL", "STORE_ATTR")}
    return frozenset(found)


def is_procedure(code: CodeType) -> bool:
    """Whether it only ever returns None, and so is called for its effect."""
    steps = list(_steps(code))
    ends = [steps[place - (step == "RETURN_VALUE")] for place, (step, _) in enumerate(steps) if step[:7] == "RETURN_"]
    return all(step.endswith("_CONST") and code.co_consts[place] is None for step, place in ends)
