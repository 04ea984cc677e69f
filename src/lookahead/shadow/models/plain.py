"""Built-in functions on single values, and locks, which mean nothing to a shadow with its one thread."""

from __future__ import annotations

import _string
import _thread
import builtins
import contextvars
import copy
import functools
import itertools
import operator
import sys
import threading
from types import GeneratorType
from typing import Any

from lookahead.core import locks
from lookahead.shadow import heap, members, totals
from lookahead.shadow.branches import truth
from lookahead.shadow.calls import drained, try_call
from lookahead.shadow.heap import get_attribute, get_item, has_gaps, view
from lookahead.shadow.iteration import Generator, drain, iterate
from lookahead.shadow.models.registry import here, model, natively, tolerate
from lookahead.shadow.source import is_users_class
from lookahead.shadow.state import Dead, S
from lookahead.shadow.syntax.expressions import as_bool
from lookahead.shadow.values import ATOMS, Split, Unknown
from lookahead.shadow.worlds import apply, by_case

tolerate(isinstance, hasattr, callable, copy.copy, copy.deepcopy, functools.partial, functools.wraps, super, repr)
model(vars)(functools.partial(try_call, vars))
for _lock in (_thread.LockType, _thread.RLock):
    model((_lock, "acquire"), locks.Lock.acquire, locks.RLock.acquire)(lambda *args, **kwargs: S.throttle(1))
    model((_lock, "release"), locks.Lock.release)(lambda *args: S.throttle(-1) and None)
model(threading.Condition.notify)(lambda *a, **k: True)
model(threading.Condition.notify_all)(lambda condition: None)
model(setattr)(heap.set_attribute)
model(str)(lambda *args, **kwargs: try_call(str, *args, **kwargs))
model(type)(lambda *args: apply(type, *args))
model(bool)(lambda value=False: as_bool(truth(value, here(0.5))))


@model(threading.Condition.wait)
def _wait(*args: Any, **kwargs: Any) -> None:
    """Only another thread could end this."""
    S.guard = 0
    raise Dead


@model((contextvars.ContextVar, "reset"))
def _reset(variable: Any, token: Any) -> None:
    """A pass has a copy of the script's context, which does not accept the script's tokens."""
    if type(token) is contextvars.Token:
        try:
            variable.reset(token)
        except (ValueError, RuntimeError):
            if token.old_value is not token.MISSING:
                variable.set(token.old_value)


@model(getattr)
def _getattr(target: Any, name: Any, *default: Any) -> Any:
    if type(name) is Split:
        return by_case(name.cases, name.deps, lambda one: _getattr(target, one, *default))
    if type(name) is Unknown:
        S.wakes.add(name.deps)  # It may name a handler that makes calls.
        return Unknown(name.deps)
    try:
        return get_attribute(target, name)
    except AttributeError:
        if not default:
            raise
        return default[0]


@model((operator.itemgetter, "__call__"))
def _pick_items(getter: Any, target: Any) -> Any:
    values = tuple(get_item(target, key) for key in getter.__reduce__()[1])
    return values[0] if len(values) == 1 else values


@model((operator.attrgetter, "__call__"))
def _pick_attributes(getter: Any, target: Any) -> Any:
    values = tuple(functools.reduce(get_attribute, path.split("."), target) for path in getter.__reduce__()[1])
    return values[0] if len(values) == 1 else values


def _fields_of(template: str) -> list[str]:
    """The template cut after each field, with the numbers that `{}` stands for written out."""
    pieces, numbers = [], itertools.count()
    for text, name, spec, conversion in _string.formatter_parser(template):
        if "{" in (spec or ""):
            return [template]
        piece = text.replace("{", "{{").replace("}", "}}")
        if name is not None:
            number = next(numbers) if name[:1] in ("", ".", "[") else ""
            piece += f"{{{number}{name}{'!' + conversion if conversion else ''}:{spec}}}"
        pieces.append(piece)
    return pieces


def _format(method: Any, template: str, /, *args: Any, **kwargs: Any) -> Any:
    """Field by field if the script's own objects fill it, since each may make a call."""
    if not any(is_users_class(type(value)) for value in (*args, *kwargs.values()) if type(value) not in ATOMS):
        return try_call(method, template, *args, **kwargs)
    pieces = [try_call(method, piece, *args, **kwargs) for piece in _fields_of(template)]
    return apply("".join, pieces)


for _method in (str.format, str.format_map):
    model((str, _method.__name__))(functools.partial(_format, _method))


@model((str, "replace"))
def _replace(text: str, *args: Any, **kwargs: Any) -> Any:
    """A template does not wait for a field that it lacks."""
    if args and type(args[0]) is str and args[0] not in text:
        return text
    return try_call(text.replace, *args, **kwargs)


@model(len)
def _len(container: Any) -> Any:
    if type(container) is Split:
        return by_case(container.cases, container.deps, lambda one: _len(view(one)))
    if type(container) is Unknown:
        return order.kept if (order := heap.shuffled(container)) else totals.length(container)
    return members.length(container) if has_gaps(container) else apply(len, container)


@model(sum)
def _sum(items: Any, /, *args: Any, **kwargs: Any) -> Any:
    items = drained(items)
    if type(items) is list and args and type(args[0]) is list and not has_gaps(items):
        return heap.fresh([item for part in (args[0], *items) for item in drain(part)])
    value = natively(sum, items, *args, **kwargs)
    return totals.summed(items, value) if type(items) is list else value


def _resume(name: str, generator: Any, *args: Any) -> Any:
    return getattr(iterate(generator), name, getattr(generator, name))(*args)


for _name in ("send", "throw", "close"):
    model((GeneratorType, _name))(functools.partial(_resume, _name))
    model(getattr(Generator, _name))(getattr(Generator, _name))


@model(sys.exit, getattr(builtins, "exit", None), getattr(builtins, "quit", None))
def _exit(*args: Any) -> None:
    raise SystemExit
