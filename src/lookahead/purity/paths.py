"""What the bytecode of a function with no mark can get at, beyond the values that it is handed.

Code gets at an object by a global name, or by an attribute of an object that it has. This module lists the first, each
with the attributes that follow it, as in `json.dumps`. It refuses code that could use the second to get at Python's
own workings, such as a function's globals or a generator's frame.
"""

from __future__ import annotations

import dis
from _string import formatter_parser
from functools import lru_cache
from itertools import takewhile
from types import CodeType
from typing import NamedTuple

from lookahead.purity import Impure

FORMATTING = frozenset({"format", "format_map"})
"""These read the attributes that a template names, so the template has to be known."""

_READS = frozenset({"LOAD_ATTR", "LOAD_METHOD"})
_ON_ATTRIBUTES = _READS | {"LOAD_SUPER_ATTR", "STORE_ATTR", "DELETE_ATTR"}
_CONSTRUCTORS = frozenset({"__init__", "__post_init__"})
_NAMING_ERRORS = frozenset({"LOAD_GLOBAL", "LOAD_ATTR", "BUILD_TUPLE"})


class Path(NamedTuple):
    name: str  # Of a global.
    attributes: tuple[str, ...]  # Those that are read from it straight away, one from another.
    is_called: bool


@lru_cache(1024)
def paths_in(code: CodeType) -> tuple[Path, ...]:
    """List the uses of globals in this code and in the code inside it. Raise `Impure` if it can reach anything else."""
    steps, joins = _steps_of(code)
    paths: list[Path] = []
    on_paths: set[int] = set()
    for at, step in enumerate(steps):
        if step.opname == "LOAD_GLOBAL":
            reads = [*takewhile(lambda n: steps[n].opname in _READS and n not in joins, range(at + 1, len(steps)))]
            on_paths.update(reads)
            paths.append(Path(step.argval, tuple(steps[n].argval for n in reads), bool((step.arg or 0) & 1)))
        elif step.opname in _ON_ATTRIBUTES:
            if _is_internal(step.argval):
                raise Impure(f"has no mark, and uses the attribute {step.argval}")
            if step.argval in FORMATTING and at not in on_paths:
                is_literal = steps[at - 1].opname == "LOAD_CONST" and at not in joins
                check_template(steps[at - 1].argval if is_literal else None)
        elif step.opcode in dis.hasname or step.opname in ("LOAD_BUILD_CLASS", "MATCH_CLASS"):
            raise Impure("has no mark, and imports, changes a global, or defines or matches a class")
        elif step.opname == "PUSH_EXC_INFO" and not _names_its_errors(steps, at + 1):
            raise Impure("has no mark, and may swallow any error")
    for constant in code.co_consts:
        if type(constant) is CodeType:
            paths += paths_in(constant)
    return tuple(dict.fromkeys(paths))


def check_template(template: object) -> None:
    """Raise `Impure` unless this is a text for `str.format` whose fields name no attribute."""
    if type(template) is not str:
        raise Impure("has no mark, and formats with a template that is not a constant")
    for _, field, specification, _ in formatter_parser(template):
        if field is not None:
            if "." in field:
                raise Impure("has no mark, and formats with a template that reads attributes")
            check_template(specification)


def _is_internal(attribute: str) -> bool:
    is_special = attribute[0] == attribute[-1] == "_" and attribute not in _CONSTRUCTORS
    return is_special or attribute == "mro" or attribute.startswith(("gi_", "cr_", "ag_"))


def _steps_of(code: CodeType) -> tuple[list[dis.Instruction], set[int]]:
    """Return the instructions without their prefixes, and the places of those that a jump leads to."""
    steps: list[dis.Instruction] = []
    joins = set()
    for step in dis.get_instructions(code):
        if step.is_jump_target:
            joins.add(len(steps))
        if step.opname != "EXTENDED_ARG":
            steps.append(step)
    return steps, joins


def _names_its_errors(steps: list[dis.Instruction], at: int) -> bool:
    """Say whether each clause of the handler that starts here is `except NAMES`.

    Any other handler could turn a worker's own `MemoryError` or `RecursionError` into a value.
    """
    while steps[at].opname != "RERAISE":
        while steps[at].opname in _NAMING_ERRORS:
            at += 1
        if steps[at].opname != "CHECK_EXC_MATCH" or not steps[at + 1].opname.endswith("IF_FALSE"):
            return False
        otherwise = steps[at + 1].argval
        at = next(n for n, step in enumerate(steps) if step.offset >= otherwise)
    return True
