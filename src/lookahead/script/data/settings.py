"""Settings of the process that are kept in C or behind a handle. Each is watched if the tool names its setter."""

from __future__ import annotations

import os
import sys
from _weakref import ref
from functools import partial

from lookahead.core.errors import Unsaveable
from lookahead.script.data.paths import is_users_module, module_named, peek
from lookahead.script.data.quiet import Quiet
from lookahead.script.data.state import Kind

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator, Set
    from typing import Any

_ABSENT: Any = 0, False, True, [], []  # The settings of a logger that has yet to be made.


def _umask(_: Any) -> int:
    """`os.umask` can only tell it by changing it, for all threads."""
    with open("/proc/self/status") as status:
        return next(int(line.split()[1], 8) for line in status if line.startswith("Umask:"))


def _decimal(decimal: Any) -> list[Any]:
    context = decimal.getcontext()
    signals = [[signal for signal, is_on in table.items() if is_on] for table in (context.flags, context.traps)]
    return [context.prec, context.rounding, context.Emin, context.Emax, context.capitals, context.clamp, *signals]


def _set_decimal(decimal: Any, values: list[Any]) -> None:
    context, wanted = decimal.getcontext(), decimal.Context(*values)  # The script may hold the context.
    for name in "prec", "rounding", "Emin", "Emax", "capitals", "clamp", "flags", "traps":
        setattr(context, name, getattr(wanted, name))


def _filters(warnings: Any) -> list[Any]:
    return [one for one in warnings.filters if type(one[1]) is not Quiet]


def _set_filters(warnings: Any, filters: list[Any]) -> None:
    warnings.resetwarnings()
    warnings.filters.extend(filters)


def _signals(signal: Any) -> dict[int, Any]:
    """A tool that limits its own time sets the alarm's handler whenever it needs one."""
    return {number: signal.getsignal(number) for number in range(1, 32) if number != signal.SIGALRM}


def _set_signals(signal: Any, handlers: dict[int, Any]) -> None:
    for number, handler in handlers.items():
        if handler != signal.getsignal(number):
            signal.signal(number, handler)


def _set_limits(resource: Any, limits: list[Any]) -> None:
    for number, limit in enumerate(limits):
        resource.setrlimit(number, limit)


def _assigned_modules(_: Any) -> list[str]:
    """Those that no import has put there."""
    specs = {name: peek(peek(module, "__dict__"), "__spec__") for name, module in list(sys.modules.items())}
    assigned = [name for name, spec in specs.items() if peek(spec, "_initializing") not in (True, False)]
    return [name for name in assigned if is_users_module(name) or not isinstance(sys.modules.get(name), type(sys))]


def _pair(module: str, getter: str, setter: str) -> tuple[Any, ...]:
    return module, setter, lambda it: getattr(it, getter)(), lambda it, value: getattr(it, setter)(value)


# A module, the names that may change the setting, how to read it, and how to set it if that can be done.
_TABLE: tuple[tuple[str, str, Callable[[Any], Any], Callable[[Any, Any], object] | None], ...] = (
    _pair("sys", "getrecursionlimit", "setrecursionlimit"),
    _pair("sys", "get_int_max_str_digits", "set_int_max_str_digits"),
    _pair("socket", "getdefaulttimeout", "setdefaulttimeout"),
    _pair("csv", "field_size_limit", "field_size_limit"),
    ("os", "umask", _umask, lambda it, mask: it.umask(mask)),
    ("os", "nice setpriority", lambda it: it.nice(0), lambda it, level: it.setpriority(it.PRIO_PROCESS, 0, level)),
    ("time", "tzset", lambda it: (it.tzname, it.timezone), lambda it, _: it.tzset()),
    ("gc", "enable disable", lambda it: it.isenabled(), lambda it, is_on: it.enable() if is_on else it.disable()),
    ("locale", "setlocale", lambda it: it.setlocale(it.LC_ALL), lambda it, names: it.setlocale(it.LC_ALL, names)),
    ("decimal", "getcontext setcontext", _decimal, _set_decimal),
    ("warnings", "simplefilter filterwarnings resetwarnings", _filters, _set_filters),
    ("signal", "signal", _signals, _set_signals),
    ("resource", "setrlimit", lambda it: [it.getrlimit(number) for number in range(10)], _set_limits),
    ("numpy", "seterr", lambda it: it.geterr(), lambda it, modes: it.seterr(**modes)),
    ("atexit", "register", lambda it: it._ncallbacks(), None),
    ("sys", "modules", _assigned_modules, None),
)
_BY_NAME = {
    name: [n for n, row in enumerate(_TABLE) if name in row[1].split()] for row in _TABLE for name in row[1].split()
}
_LOGGING = frozenset(
    """addFilter addHandler basicConfig dictConfig disable disabled fileConfig handlers level propagate removeFilter
    removeHandler setFormatter setLevel""".split()
)
NAMES = frozenset(_BY_NAME) | _LOGGING


def covers(module: str, name: str) -> bool:
    return any(_TABLE[row][0] == module.lstrip("_") for row in _BY_NAME.get(name, ()))


def named_by(names: Set[str], modules: Set[str]) -> Iterator[tuple[object, Kind]]:
    """`modules` are the libraries that the code is known to use."""
    for row in sorted({row for name in NAMES & names for row in _BY_NAME.get(name, ())}):
        module = _TABLE[row][0]
        if module in names or module in modules:
            yield ("setting", row), Kind(partial(_read, row), partial(_change, row), _apply)
    if ("logging" in names or "logging" in modules) and not _LOGGING.isdisjoint(names):
        yield "logging", Kind(_loggers, _loggers_change, _loggers_apply)


def _read(row: int, _: None) -> Any:
    """None until its module has been imported."""
    return (module := sys.modules.get(_TABLE[row][0])) and [_TABLE[row][2](module)]


def _change(row: int, _: None, before: Any) -> tuple[int, Any] | None:
    if (now := _read(row, None)) == before:
        return None
    if _TABLE[row][3] is None:
        raise Unsaveable(f"used {_TABLE[row][0]}.{_TABLE[row][1]}, whose effect cannot be saved")
    return row, now[0]


def _apply(_: None, change: tuple[int, Any]) -> None:
    module, _, _, put = _TABLE[change[0]]  # type: ignore[assignment]
    put(module_named(module), change[1])  # type: ignore[misc]


def _loggers(_: None) -> tuple[int, dict[str | None, tuple[Any, ...]]]:
    """Handlers are held weakly, as one that is dropped closes its file."""
    if not (logging := sys.modules.get("logging")):
        return 0, {}
    loggers = {None: logging.root, **logging.root.manager.loggerDict}
    return logging.root.manager.disable, {
        name: (
            *(one.level, one.disabled, one.propagate, list(one.filters)),
            [(ref(handler), handler.level, handler.formatter, list(handler.filters)) for handler in one.handlers],
        )
        for name, one in loggers.items()
        if isinstance(one, logging.Logger)
    }


def _loggers_change(_: None, before: tuple[int, dict[Any, Any]]) -> tuple[int, list[Any]] | None:
    """A handler that its logger already had is given by its place there, and an unchanged formatter by True."""
    level, loggers = _loggers(None)
    changed = []
    for name, now in loggers.items():
        if now != (was := before[1].get(name, _ABSENT)):
            old = {id(one[0]()): (place, one[2]) for place, one in enumerate(was[4])}
            handlers = []
            for reference, least, formatter, filters in now[4]:
                handler, had = old.get(id(reference()), (reference(), None))
                handlers.append((handler, least, formatter is had or formatter, filters))
            changed.append((name, *now[:4], handlers))
    return (level, changed) if changed or level != before[0] else None


def _loggers_apply(_: None, change: tuple[int, list[Any]]) -> None:
    logging = module_named("logging")
    for name, level, disabled, propagate, filters, saved in change[1]:
        logger = logging.getLogger(name)
        logger.level, logger.disabled, logger.propagate, logger.filters = level, disabled, propagate, filters
        handlers = [logger.handlers[one] if type(one) is int else one for one, *_ in saved]
        for handler, (_, least, formatter, handler.filters) in zip(handlers, saved, strict=True):  # type: ignore
            handler.level, handler.formatter = least, handler.formatter if formatter is True else formatter
        logger.handlers[:] = handlers
    logging.disable(change[0])  # This also empties each logger's cache of levels.


def recipe_for(handler: Any) -> Any:
    """How to make a new log handler again, as from `__reduce__`."""
    kind, logging = type(handler), sys.modules["logging"]
    state = {name: vars(handler).get(name) for name in ("level", "formatter", "filters")}
    if kind is logging.NullHandler:
        return kind, (), state
    if kind is logging.FileHandler:  # What it has written is restored with the files.
        mode = "a" if handler.stream else handler.mode
        path = os.path.relpath(handler.baseFilename)
        return kind, (handler.baseFilename if path.startswith("..") else path, mode, handler.encoding, True), state
    if kind is logging.StreamHandler and handler.stream in (sys.stdout, sys.stderr):
        return _standard_handler, ("stdout" if handler.stream is sys.stdout else "stderr",), state
    return NotImplemented


def _standard_handler(name: str) -> Any:
    return module_named("logging").StreamHandler(getattr(sys, name))
