"""The functions of `time` and `datetime` that turn the present moment into a date, made to read a recorded clock."""

from __future__ import annotations

import sys
import time
from functools import partial

from lookahead.script.patches import replace
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    Places = list[tuple[dict[str, Any], str, Any]]  # Each has a namespace, a name in it, and a value for that name.

_BILLION = 10**9


def install(read: Callable[[], int]) -> None:
    """Call before any clock of `time` has been replaced. `read` gives nanoseconds to its caller's caller."""
    localtime, strftime, asctime = time.localtime, time.strftime, time.asctime
    names = "time time_ns monotonic monotonic_ns localtime gmtime strftime clock_gettime clock_gettime_ns".split()
    built_ins: Places = [(vars(time), name, getattr(time, name)) for name in names]

    def from_seconds(convert: Callable[[float], Any]) -> Callable[..., Any]:
        return lambda seconds=None, /: convert(read() // _BILLION if seconds is None else seconds)

    for name in ("localtime", "gmtime", "ctime"):
        replace(time, name, from_seconds(getattr(time, name)))
    replace(time, "strftime", lambda format, /, *when: strftime(format, *when or [localtime(read() // _BILLION)]))
    replace(time, "asctime", lambda *when: asctime(*when or [localtime(read() // _BILLION)]))
    when_imported("datetime", partial(_replace_now, read, built_ins))
    when_imported("_time_machine", partial(_show_built_ins, built_ins))


def _replace_now(read: Callable[[], int], built_ins: Places, module: Any) -> None:
    """The classes stay the same ones, so `isinstance`, pickles and C extensions see no change."""
    import gc

    utcnow = vars(module.datetime)["utcnow"]

    def now(cls: Any, /, tz: Any = None) -> Any:
        return cls.fromtimestamp(read() // 1000 / 1e6, tz)

    def today(cls: Any, /) -> Any:
        return cls.fromtimestamp(read() // 1000 / 1e6)

    def in_utc(cls: Any, /) -> Any:
        if sys.version_info >= (3, 12):
            import warnings

            with warnings.catch_warnings(record=True, action="always") as deprecations:
                utcnow(cls)
            for deprecation in deprecations:
                warnings.warn(deprecation.message, stacklevel=2)
        return cls.fromtimestamp(read() // 1000 / 1e6, module.UTC).replace(tzinfo=None)

    places: Places = []
    for owner, name, function in (
        (module.datetime, "now", now),
        (module.datetime, "utcnow", in_utc),
        (module.date, "today", today),
    ):
        function.__name__, function.__qualname__ = name, f"{owner.__name__}.{name}"
        behind_the_view = gc.get_referents(vars(owner))[0]
        places.append((behind_the_view, name, classmethod(function)))
    built_ins += _swap(places)


def _show_built_ins(built_ins: Places, module: Any) -> None:
    """time-machine writes into the C structure of whatever these names hold, so it is shown the real functions.

    The stand-ins call those, and so give the script, and record, the time that it has travelled to.
    """

    def with_built_ins(edit: Callable[[], None]) -> None:
        stand_ins = _swap(built_ins)
        try:
            edit()
        finally:
            _swap(stand_ins)

    from importlib.util import module_from_spec

    module = sys.modules[module.__name__] = module_from_spec(module.__spec__)  # It looks them up as it is loaded.
    __import__("datetime")
    with_built_ins(partial(module.__spec__.loader.exec_module, module))
    for name in "patch", "unpatch":  # Its older versions do so here.
        replace(module, name, partial(with_built_ins, getattr(module, name)))


def _swap(places: Places) -> Places:
    """Returns what was there."""
    before = [(names, name, names[name]) for names, name, _ in places]
    for names, name, value in places:
        names[name] = value
    getattr(sys, "_clear_internal_caches", sys._clear_type_cache)()
    return before
