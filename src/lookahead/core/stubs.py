"""Code to put in place of a function's own, so that its calls come to us, through whichever reference they are made.

A stub has the function's parameters, file and first line, so `inspect` finds no difference. It holds nothing but code
and names, so a function that is pickled with its code still works in the process that loads it.
"""

from __future__ import annotations

from functools import cache
from types import CodeType, FunctionType

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

_VARARGS, _VARKEYWORDS = 0x04, 0x08
_TEMPLATE = """
def outer({cells}):
    def stub({parameters}):
        try:
            return __import__("{module}").core.stubs.enter("code", lambda: [{cells}], {arguments})
        except BaseException as _lookahead_error:
            __import__("{module}").core.stubs.hide(_lookahead_error)
            raise
"""

handler: Callable[[FunctionType, tuple[Any, ...], dict[str, Any]], Any] | None = None
"""It gets the function with its own code, and every argument, defaults included."""
_originals: dict[CodeType, CodeType] = {}


def signature(code: CodeType) -> tuple[str, str]:
    """Its parameters without defaults, and the arguments that pass them on."""
    names = iter(code.co_varnames)
    positional = [next(names) for _ in range(code.co_argcount)]
    named = [next(names) for _ in range(code.co_kwonlyargcount)]
    more = [f"*{next(names)}"] if code.co_flags & _VARARGS else []
    more_named = [f"**{next(names)}"] if code.co_flags & _VARKEYWORDS else []
    arguments = [*positional, *more, *(f"{name}={name}" for name in named), *more_named]
    if code.co_posonlyargcount:
        positional.insert(code.co_posonlyargcount, "/")
    return ", ".join([*positional, *(more or ["*"] * bool(named)), *named, *more_named]), ", ".join(arguments)


@cache
def stub_for(code: CodeType) -> CodeType:
    (parameters, arguments), cells = signature(code), ", ".join(code.co_freevars)
    text = _TEMPLATE.format(module=__name__, cells=cells, parameters=parameters, arguments=arguments)
    template = _inner(_inner(compile(text, code.co_filename, "exec", dont_inherit=True)))
    stub = template.replace(
        co_consts=tuple(code if constant == "code" else constant for constant in template.co_consts),
        co_name=code.co_name,
        co_qualname=code.co_qualname,
        co_firstlineno=code.co_firstlineno,
    )
    _originals[stub] = code
    return stub


def original(code: CodeType) -> CodeType:
    return _originals.get(code, code)


def enter(code: CodeType, shared: FunctionType, /, *args: Any, **kwargs: Any) -> Any:
    """`shared` carries the function's globals and cells."""
    function = FunctionType(code, shared.__globals__, None, None, shared.__closure__)
    return handler(function, args, kwargs) if handler else function(*args, **kwargs)


def hide(error: Any) -> None:
    """Take the stub's frame, and ours, out of its traceback."""
    from lookahead.core.marks import set_fields, without_runtime_frames

    set_fields(error, __traceback__=without_runtime_frames(error.__traceback__.tb_next))


def _inner(code: CodeType) -> CodeType:
    return next(constant for constant in code.co_consts if type(constant) is CodeType)
