"""What all models share."""

from __future__ import annotations

import functools
from collections.abc import Callable
from typing import Any

from lookahead.shadow.calls import models, try_call
from lookahead.shadow.heap import fresh
from lookahead.shadow.iteration import iterate
from lookahead.shadow.loops import run_loop
from lookahead.shadow.native import call_native
from lookahead.shadow.state import Frame, S, Site
from lookahead.shadow.values import identity

Model = Callable[..., Any]


def model(*functions: Any) -> Callable[[Model], Model]:
    """Register a stand-in for functions, or for methods given as (class, name)."""

    def register(stand_in: Model) -> Model:
        for function in filter(None, functions):
            models[function if type(function) is tuple else identity(function)] = stand_in
        return stand_in

    return register


def natively(function: Any, /, *args: Any, **kwargs: Any) -> Any:
    return call_native(function, args, kwargs, S.stack[-1])


def here(prior: float) -> Site:
    site = S.stack[-1]
    return Site(site.id, site.line, site.in_script, prior)


def each(source: Any, turn: Callable[[Frame, Any], None]) -> None:
    run_loop(Frame({}, {}), iterate(source), turn, None, lambda f: None)


def tolerate(*functions: Any) -> None:
    """These store or pass on their arguments without looking inside, so they are tried even with unknown ones."""
    for function in functions:
        model(function)(functools.partial(_tolerant, function))


def _tolerant(function: Any, /, *args: Any, **kwargs: Any) -> Any:
    return fresh(try_call(function, *args, **kwargs))


def tolerate_methods(kind: type, names: str) -> None:
    for name in names.split():
        model((kind, name))(functools.partial(_tolerant_method, name))


def _tolerant_method(name: str, receiver: Any, /, *args: Any, **kwargs: Any) -> Any:
    return _tolerant(lambda receiver, /, *a, **k: getattr(receiver, name)(*a, **k), receiver, *args, **kwargs)
