"""Tells the errors that the script will have too from those that only the shadow can have.

A pass leaves out side effects and some threads, and has stand-ins for many objects. So it may miss an attribute, a name
or an entry that the script will find. A handler that saw such an error would build its next prompts on it.
"""

from __future__ import annotations

import ast

from lookahead.shadow.values import ABSTRACT, NEVER

_OF_LIMITS = RecursionError, MemoryError  # The shadow has limits of its own.
_OF_MISSING_STATE = AttributeError, NameError, LookupError, TypeError


class UnknownError(RuntimeError):
    """Is raised in place of an error that is not known yet. Its one argument is that unknown value."""


def may_be_shadows_own(error: BaseException, has_skipped_code: bool, passed: list[tuple[object, ast.AST]]) -> bool:
    """Whether the script may well not have this error. `passed` has the places that it has come out of so far."""
    if passed and isinstance(passed[0][1], ast.Raise):  # The script's own code has chosen to raise it.
        return False
    if isinstance(error, AttributeError) and type(error.obj).__module__.startswith("lookahead.shadow."):
        return True
    return isinstance(error, _OF_LIMITS) or (has_skipped_code and isinstance(error, _OF_MISSING_STATE))


def text_awaits(error: BaseException | None) -> int:
    """What the text of this error or of its causes waits on, or 0 if it is known."""
    deps, seen = 0, set()
    while error is not None and id(error) not in seen:
        seen.add(id(error))
        for argument in error.args:
            deps |= (argument.deps or NEVER) if type(argument) in ABSTRACT else 0
        error = error.__cause__ or error.__context__
    return deps
