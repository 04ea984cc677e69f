"""Destructors run as the interpreter exits, after the record has ended. What they do must not be done twice unasked.

Those of libraries only close what the record knows of, or send what they have buffered, and `guard` leaves out a second
such send. If one that the user wrote is still to run, and does more than close such objects, that raises a doubt.
"""

from __future__ import annotations

import gc
import posix
import sys
from types import FunctionType, ModuleType

from lookahead.core.copies import identity
from lookahead.process.origin import is_users
from lookahead.record import facts
from lookahead.script.boundary.fence.fence import EVENTS
from lookahead.script.boundary.fence.verbs import PROCESS, SOCKET
from lookahead.script.boundary.survivors import Survivors, users_modules

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.files.tracker import Files
    from lookahead.script.home import Home
    from lookahead.script.replay.steps import Steps

_IS_TRACKED = 1 << 14  # Py_TPFLAGS_HAVE_GC. The collector cannot find the instances of other classes.
_CLOSING_NAMES = "close", "closed", "getattr", "hasattr", "AttributeError", "Exception"
# The instructions that such code consists of, by how their names begin. None of them runs an operator or a loop.
_CLOSING_STEPS = tuple(
    """CACHE CALL CHECK_EXC COPY IS_OP JUMP LOAD_ATTR LOAD_CONST LOAD_FAST LOAD_GLOBAL LOAD_METHOD NOP NOT_TAKEN POP_
    PRECALL PUSH_ RERAISE RESUME RETURN_ STORE_ATTR STORE_FAST TO_BOOL UNARY_NOT""".split()
)
_NOTICE = b"lookahead: the run has ended before, so what a destructor sends or appends at exit is left out.\n"


def are_defined() -> bool:
    return bool(_classes())


def _classes() -> list[type]:
    """Return the classes that have a `__del__` which the user wrote, as their own or by inheritance."""
    return _with_subclasses(list(filter(_has_users_destructor, _with_subclasses([object]))))


def _with_subclasses(kinds: list[type]) -> list[type]:
    seen = set(map(identity, kinds))
    for kind in kinds:  # The list grows meanwhile.
        subclasses: list[type] = type.__subclasses__(kind)
        for subclass in subclasses:
            if identity(subclass) not in seen:
                seen.add(identity(subclass))
                kinds.append(subclass)
    return kinds


def _has_users_destructor(kind: type) -> bool:
    destructor = type.__getattribute__(kind, "__dict__").get("__del__")
    return type(destructor) is FunctionType and is_users(destructor.__code__.co_filename)


def doubt_those_left(steps: Steps) -> None:
    """Call as the record ends. Adds a doubt if an object with such a destructor is still alive."""
    if not (kinds := {identity(kind): kind for kind in _classes()}):
        return
    instances = [one for one in gc.get_referrers(*kinds.values()) if identity(type(one)) in kinds]
    alive = [type(one) for one in instances if not _only_closes(one)]
    alive += [kind for kind in kinds.values() if not kind.__flags__ & _IS_TRACKED]
    if alive:
        steps.doubts.add(
            "destructor",
            f"the __del__ of a {alive[0].__name__} ran as the script exited, where nothing is recorded, and may run "
            "again. To avoid this, clean up in a `with` block or an `atexit` handler.",
        )


def _only_closes(thing: object) -> bool:
    """Return whether its destructor, with the methods that it calls, only closes libraries' objects that it holds."""
    from opcode import opname  # To import `dis` would make Python forget that Ctrl-C has ended the script.

    from lookahead.script.calls.handed_code import is_scripts

    members = {name: member for base in type(thing).__mro__[-2::-1] for name, member in vars(base).items()}
    fields = vars(thing) if "__dict__" in members and "__getattribute__" not in members else {}
    names = ["__del__"]
    for name in names:  # The list grows meanwhile.
        if name in fields and (callable(fields[name]) or is_scripts(type(fields[name]))):
            return False
        if (method := members.get(name)) is None:
            if name not in fields and name not in members and name not in _CLOSING_NAMES:
                return False
            continue
        if type(method) is not FunctionType or method.__code__.co_argcount > 1 or method.__kwdefaults__:
            return False
        if not all(opname[one].startswith(_CLOSING_STEPS) for one in method.__code__.co_code[::2]):
            return False
        texts = [one for one in method.__code__.co_consts if type(one) is str and one.isidentifier()]
        names += [one for one in dict.fromkeys((*method.__code__.co_names, *texts)) if one not in names]
    return True


def empty_caches() -> None:
    """Python collects the script's globals only if nothing holds its classes, and the runtime keeps `typing` alive."""
    for empty in getattr(sys.modules.get("typing"), "_cleanups", ()):
        empty()
    Survivors().await_exit()


def run(files: Files, let_go: Callable[[], None]) -> None:
    """One may wait for a child. Python would run it only after freezing the threads that serve its pipes."""
    let_go()
    # A collection may close a file's descriptor before its buffer. So these outlive it, and then close in order.
    kept = [handle.file() for handle in list(files.handles.writers.values())]
    for name in "last_exc", "last_traceback", "last_type", "last_value":  # The error may hold the script's globals.
        setattr(sys, name, None)
    gc.collect()  # As Python does. It puts each wrapper, such as gzip's, before what it wraps.
    sys.modules.update({name: ModuleType(name) for name in users_modules()})
    gc.collect()
    del kept


def guard(steps: Steps, home: Home, code: int) -> None:
    """Call as the record ends. If an earlier attempt ended just here, this one exits at a destructor's first send.

    So it does as one opens a file for appending, but not after a failure or on a cluster, where files may be made anew.
    """
    place = code, steps.count
    has_exited = place in map(tuple, steps.facts.all(facts.EXITED))
    if not (has_exited or steps.is_trial):
        return steps.facts.note(facts.EXITED, place)
    # Modules are being cleared by then, so the hook has all that it needs in its closure.
    sends = {event for event, kind in EVENTS.items() if kind in (SOCKET, PROCESS)}
    streams, write, leave, notice = (sys.stdout, sys.stderr), posix.write, posix._exit, _NOTICE
    appending = posix.O_APPEND if home.is_local and not (code or steps.is_trial) else 0

    def hear(event: str, args: Any) -> None:
        if event in sends or (event == "open" and args[2] & appending):
            try:
                write(2, notice)
                for stream in streams:
                    stream.flush()
            finally:
                leave(code)

    sys.addaudithook(hear)
