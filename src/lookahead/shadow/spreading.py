"""Calls with `*` or `**` on a value that has not arrived. The other arguments may be all that the next calls need."""

from __future__ import annotations

from types import MethodType
from typing import Any

from lookahead.shadow.calls import call_at, is_followed
from lookahead.shadow.source import is_users_class
from lookahead.shadow.state import S, Site
from lookahead.shadow.values import GAPS, Unknown
from lookahead.shadow.worlds import deps_of


def call_with_gaps(site: Site, function: Any, args: list[Any], kwargs: Any) -> Any:
    """Each parameter that no known argument fills is unknown."""
    deps = deps_of((function, args, kwargs))
    is_class = issubclass(type(function), type) and is_users_class(function)
    if not (is_class or is_followed(function.__func__ if type(function) is MethodType else function)):
        return Unknown(deps)
    deps = deps_of(([arg for arg in args if type(arg) in GAPS], None if type(kwargs) is dict else kwargs))
    known = next((args[:place] for place, arg in enumerate(args) if type(arg) in GAPS), args)
    if type(kwargs) is not dict:
        kwargs = kwargs.about.target if type(kwargs) is Unknown and kwargs.valid is not None else {}
    import inspect  # Slow, and seldom needed.

    try:
        signature = inspect.signature(function)
        bound = signature.bind_partial(*known, **kwargs)
    except (TypeError, ValueError):
        return Unknown(deps)
    for name, parameter in signature.parameters.items():
        if parameter.kind in (parameter.VAR_POSITIONAL, parameter.VAR_KEYWORD):
            S.wakes.add(deps)  # It may pass them on to a call.
            return Unknown(deps)
        bound.arguments.setdefault(name, Unknown(deps))
    return call_at(site, function, bound.args, bound.kwargs)
