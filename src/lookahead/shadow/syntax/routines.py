"""The user's functions, compiled for the interpreter when first called."""

from __future__ import annotations

import ast
import contextlib
import functools
import sys
from collections.abc import Callable
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

from lookahead.core.stubs import signature
from lookahead.shadow import entries
from lookahead.shadow.heap import fresh
from lookahead.shadow.shapes import changes_things
from lookahead.shadow.source import Position, Source, is_interpreted, nested_code, source_of
from lookahead.shadow.state import Frame
from lookahead.shadow.syntax.awaiting import awaited_calls, returned_calls
from lookahead.shadow.values import identity

MOST_FUNCTIONS = 1024
"""Of which details are kept. A pass may make any number."""
_VARIADIC, _GENERATOR, _ASYNC = 0x04 | 0x08, 0x20 | 0x200, 0x80 | 0x200
_routines: dict[int, tuple[CodeType, Routine | None]] = {}

compiled: list[tuple[str, int, str]] = []
"""What this process had to compile, so that the snapshot can do it once for all later passes."""


class Routine:
    def __init__(self, code: CodeType, source: Source, node: Any) -> None:
        self.code, self.source, self.node = code, source, node
        self.id = f"{source.version}:{code.co_firstlineno}:{code.co_name}"
        self.is_generator = bool(code.co_flags & _GENERATOR)
        self.is_async = bool(code.co_flags & _ASYNC)
        self.makes_one_call = False  # It has been seen to.
        self.makes_one_effect = False  # It has been seen to call one tool, which has side effects.
        self.leads_to_calls = False  # It has been seen to reach a tool at all.
        simple = not code.co_flags & _VARIADIC and not code.co_kwonlyargcount
        self._positional = code.co_varnames[: code.co_argcount] if simple else None

    @functools.cached_property
    def changes_things(self) -> bool:
        return self.is_generator or changes_things(self.node)

    @functools.cached_property
    def awaited(self) -> set[Position]:
        return awaited_calls(self.node)

    @functools.cached_property
    def returned(self) -> set[Position]:
        return returned_calls(self.node)

    @functools.cached_property
    def body(self) -> Callable[[Frame], None]:
        from lookahead.shadow.syntax.statements import Compiler  # Compiled code calls routines, so this runs both ways.

        compiled.append((self.code.co_filename, self.code.co_firstlineno, self.code.co_name))
        return Compiler(self).block(self.statements())

    def statements(self) -> list[ast.stmt]:
        if isinstance(self.node, ast.Lambda):
            return [ast.copy_location(ast.Return(self.node.body), self.node.body)]
        return self.node.body  # type: ignore[no-any-return]

    @functools.cached_property
    def binder(self) -> CodeType:
        """Code with the same parameters that returns them in a dict, so that CPython does the binding."""
        code = self.code
        count = code.co_argcount + code.co_kwonlyargcount + (code.co_flags & _VARIADIC).bit_count()
        names = code.co_varnames[:count]
        pairs = ", ".join(f"{name!r}: {name}" for name in names)
        binder: CodeType = eval(f"lambda {signature(code)[0]}: {{{pairs}}}").__code__
        return binder

    def bind(self, function: FunctionType, args: tuple[Any, ...], kwargs: dict[str, Any]) -> dict[str, Any]:
        if not kwargs and self._positional is not None and len(args) == len(self._positional):
            variables = dict(zip(self._positional, args, strict=True))
        else:
            variables = _with_defaults(self, function)(*args, **kwargs)
        code = self.code
        for name in code.co_cellvars:
            variables[name] = fresh(CellType(variables[name]) if name in variables else CellType())
        if function.__closure__:
            variables.update(zip(code.co_freevars, function.__closure__, strict=True))
        return variables


@functools.lru_cache(MOST_FUNCTIONS)
def _with_defaults(routine: Routine, function: FunctionType) -> FunctionType:
    binder = FunctionType(routine.binder, {}, None, function.__defaults__)
    binder.__kwdefaults__ = function.__kwdefaults__
    return binder


def routine_of(code: CodeType) -> Routine | None:
    """None for code that runs natively."""
    try:
        return _routines[identity(code)][1]
    except KeyError:
        if (original := entries.original(code)) is not code:
            return _routines.setdefault(identity(code), (code, routine_of(original)))[1]
        source = source_of(code.co_filename) if is_interpreted(code) else None
        node = source and source.node_of(code)
        routine = Routine(code, source, node) if source and node else None
        _routines[identity(code)] = code, routine
        return routine


def warm(wanted: tuple[tuple[str, int, str], ...]) -> None:
    """Compile the functions with these files, lines and names, as far as they exist in this process."""
    files = {filename for filename, _, _ in wanted}
    modules = [vars(m) for m in list(sys.modules.values()) if type(m) is ModuleType] if files else []
    codes = [code for code, _ in _routines.values()] + [function.__code__ for function in entries.found]
    for namespace in [namespace for namespace in modules if namespace.get("__file__") in files]:
        classes = [vars(value) for value in namespace.values() if issubclass(type(value), type)]
        for value in [value for members in (namespace, *classes) for value in members.values()]:
            while type(value) in (FunctionType, staticmethod, classmethod):
                codes += [value.__code__] if type(value) is FunctionType else []
                value = getattr(value, "__wrapped__", None)
    for outer in codes if files else ():
        for code in (outer, *nested_code(outer)) if outer.co_filename in files else ():
            if (code.co_filename, code.co_firstlineno, code.co_name) in wanted and (routine := routine_of(code)):
                with contextlib.suppress(Exception):
                    _ = routine.body, routine.changes_things, routine.binder
