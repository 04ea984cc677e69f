"""The syntax tree of a function that is running, and the classes that the script has."""

from __future__ import annotations

import ast
import sys
from functools import cache, lru_cache
from types import CodeType, FunctionType

from lookahead.script.data.bytecode import codes_in, names_in
from lookahead.script.data.habits import CHANGE_RECEIVER
from lookahead.script.data.paths import is_users_module, peek
from lookahead.script.data.places import CannotTell
from lookahead.script.data.quiet import Quiet
from lookahead.script.origin import is_users

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator
    from typing import Any

DEFINITIONS = ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda
_UNSEEN = "__bool__ __contains__ __eq__ __format__ __gt__ __hash__ __len__ __lt__ __repr__ __str__".split()


@cache
def _parsed(filename: str) -> tuple[set[CodeType], dict[tuple[str, int], list[Any]]]:
    definitions: dict[tuple[str, int], list[Any]] = {}
    try:
        with open(filename, "rb") as file, Quiet():
            tree = ast.parse(file.read())
            codes = set(codes_in(compile(tree, filename, "exec", dont_inherit=True)))
    except (OSError, SyntaxError, ValueError):
        return set(), definitions
    definitions["<module>", 1] = [tree]
    for node in ast.walk(tree):
        if isinstance(node, DEFINITIONS):
            line = min(one.lineno for one in (node, *getattr(node, "decorator_list", ())))
            definitions.setdefault((getattr(node, "name", "<lambda>"), line), []).append(node)
    return codes, definitions


@cache
def definitions_of(code: CodeType) -> list[Any]:
    """There are several if lambdas share a line. The file must still compile to this code."""
    codes, definitions = _parsed(code.co_filename)
    if code not in codes or (code.co_name, code.co_firstlineno) not in definitions:  # A comprehension has none.
        raise CannotTell
    return definitions[code.co_name, code.co_firstlineno]


def functions_named(filename: str, names: set[str]) -> list[Any]:
    """Those in this file, and those in the script's other files that are in a module or a class."""
    spaces = [getattr(sys.modules.get(module), "__dict__", {}) for module in _users_modules(len(sys.modules))]
    spaces += [vars(cls) for *_, cls in classes()]
    found = [space.get(name) for space in spaces for name in space.keys() & names]
    files = {filename, *filter(is_users, (one.__code__.co_filename for one in found if type(one) is FunctionType))}
    return [node for file in files for (name, _), nodes in _parsed(file)[1].items() if name in names for node in nodes]


@cache
def changes_when_read(kind: type) -> bool:
    """Whether the script gave it a method that changes something, and that runs where the source shows no call."""
    bases = [base for base in kind.__mro__ if is_users_module(base.__module__)]
    codes = [one.__code__ for base in bases for name in _UNSEEN if type(one := peek(base, name)) is FunctionType]
    for code in codes:  # It grows by the methods that they call.
        named = [peek(base, name) for base in bases for name in names_in(code)]
        codes += {one.__code__ for one in named if type(one) is FunctionType}.difference(codes)
    written = [code for code in codes if is_users(code.co_filename) and not code.co_filename.startswith("<")]
    for code in written:
        for node in (node for definition in definitions_of(code) for node in ast.walk(definition)):
            if isinstance(node, ast.Global | ast.Nonlocal):
                return True
            if isinstance(node, ast.Attribute | ast.Subscript):
                is_own = isinstance(node.value, ast.Name) and node.value.id in code.co_varnames[code.co_argcount :]
                if not is_own and (not isinstance(node.ctx, ast.Load) or getattr(node, "attr", "") in CHANGE_RECEIVER):
                    return True
    return False


@cache
def names_of_script() -> frozenset[object]:
    """The names in the code of the script's own file."""
    codes = _parsed(getattr(sys.modules["__main__"], "__file__", ""))[0]
    return frozenset(name for code in codes for name in code.co_names)


@lru_cache(1)
def _users_modules(_count: int) -> list[str]:
    return [name for name in list(sys.modules) if is_users_module(name)]


def classes() -> Iterator[tuple[str, str, type]]:
    """Each with its module and its name there."""
    for module in _users_modules(len(sys.modules)):
        for name, value in list(getattr(sys.modules.get(module), "__dict__", {}).items()):
            if issubclass(type(value), type) and value.__module__ == module:
                yield module, name, value
