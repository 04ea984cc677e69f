"""Whose code is running: the user's, a library's or the runtime's."""

from __future__ import annotations

import gc
import os
import sys
from _thread import _count
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import cache, lru_cache, partial
from types import CodeType, FrameType, FunctionType

from lookahead.process import late_threads
from lookahead.process.threads import RLock, get_ident, start_new_thread, without_signals

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

Place = tuple[str, int, int, int, int]
"""A file, and an instruction's first line, last line, first column and last column."""

_places: dict[tuple[int, int], tuple[Place, CodeType]] = {}  # By address: a code's own hash reads it all.
relays: set[int] = set()  # The threads that only pass on what a subprocess reads and prints, or are spare.
_looking = RLock()
_main_frame: dict[int, Callable[[], FrameType]] = {}  # By process id.
_LIBRARIES = (os.path.dirname(os.__file__) + os.sep, os.path.dirname(os.path.dirname(__file__)) + os.sep, "<frozen ")
_COROUTINE, RESUMABLE = 0x80, 0x2A0  # Flags of code. The second is for generators of both kinds too.
_OPTIMIZED = 0x1  # The flag of a function's code.
_UNSHARED = 3  # References to `f_locals` that only its frame and its reader hold.
_BUNDLED = os.path.join(_LIBRARIES[1], "bench", "workloads")

# What these do on the way to an answer, such as running `uname` or caching bytecode, is safe to repeat.
_CHORES = frozenset(
    {"importlib._bootstrap", "importlib._bootstrap_external", "platform", "uuid", "ctypes.util", "logging.handlers"}
    | {"logging", "multiprocessing.resource_tracker", "multiprocessing.forkserver"}
)


@cache
def is_users(filename: str) -> bool:
    if filename.startswith(_BUNDLED):
        return True
    return not (filename.startswith(_LIBRARIES) or is_among_packages(filename))


def is_among_packages(path: str) -> bool:
    return "/site-packages/" in path or "/dist-packages/" in path


def is_chore(frame: FrameType | None, sends: bool = False) -> bool:
    """Whether this frame works for an import, a log or a look at the machine, rather than for the script.

    Replay leaves out what the standard handlers of `logging` send, but not what a package's own handler `sends`.
    """
    is_packages = False
    while frame and not is_users(frame.f_code.co_filename):
        if (name := frame.f_globals.get("__name__")) in _CHORES:
            return not (sends and is_packages and name == "logging")
        is_packages = is_packages or (sends and "-packages/" in frame.f_code.co_filename.removeprefix(_LIBRARIES[1]))
        frame = frame.f_back
    return False


def other_threads() -> int:
    """How many there are, not counting those that only pass on what a subprocess reads and prints."""
    return max(0, _count() - len(relays))


def start_relay(work: Callable[..., object], *args: object) -> None:
    """Start a thread that `other_threads` does not count."""

    def serve() -> None:
        relays.add(get_ident())
        try:
            work(*args)
        finally:
            relays.discard(get_ident())

    with late_threads.allowed(), without_signals():
        start_new_thread(serve, ())


def all_frames() -> AbstractContextManager[dict[int, FrameType]]:
    """Give each thread's innermost frame. Follow another thread's `f_back` only inside this."""
    return _holding_still(sys._current_frames)


def note_main_thread() -> None:
    """Call this on the main thread, so that `main_frame` need not look at every other."""
    with suppress(ImportError, OSError):
        from lookahead.process import cpython

        state = cpython.function("PyThreadState_Get")
        state.restype = cpython.Word
        _main_frame[os.getpid()] = partial(cpython.function("PyThreadState_GetFrame"), cpython.Word(state()))


def main_frame() -> AbstractContextManager[FrameType | None]:
    """As `all_frames`, for the main thread alone."""
    return _holding_still(_find_main_frame)


def _find_main_frame() -> FrameType | None:
    if find := _main_frame.get(os.getpid()):  # A fork may have lost that thread.
        with suppress(ValueError):  # It is running no Python code.
            return find()
        return None
    return sys._current_frames().get(sys.modules["threading"].main_thread().ident or 0)


@contextmanager
def _holding_still(look: Callable[[], Any]) -> Iterator[Any]:
    """Give what `look` finds of other threads' frames, with no collection meanwhile.

    Python makes a frame's object on first use. If that starts a collection, the frame's own thread can run meanwhile,
    and leave the frame, which crashes the interpreter.
    """
    with _looking:
        was_enabled = gc.isenabled()
        gc.disable()
        try:
            yield look()
        finally:
            if was_enabled:
                gc.enable()


def users_frame() -> FrameType | None:
    """That of the innermost of the user's functions that are in progress."""
    frame: FrameType | None = sys._getframe(1)
    while frame and not is_users(frame.f_code.co_filename):
        frame = frame.f_back
    return frame


def place(frame: FrameType) -> Place:
    code, offset = frame.f_code, frame.f_lasti
    if (known := _places.get(key := (object.__hash__(code), offset))) is None:
        first, last, start, end = (number or 0 for number in _positions(code)[offset // 2])
        known = _places[key] = (code.co_filename, first, last, start, end), code
    return known[0]


def places(frame: FrameType | None, most: int) -> tuple[Place, ...]:
    """Return where the innermost of the user's functions stand, from this frame outwards."""
    found: list[Place] = []
    while frame and len(found) < most:
        if is_users(frame.f_code.co_filename):
            found.append(place(frame))
        frame = frame.f_back
    return tuple(found)


def variables(frame: FrameType) -> dict[str, Any]:
    """Return a frame's local variables. Before Python 3.13, `f_locals` would keep their present values alive."""
    if not frame.f_code.co_flags & _OPTIMIZED:
        return frame.f_locals
    found = dict(snapshot := frame.f_locals)
    if type(snapshot) is dict and not frame.f_trace and sys.getrefcount(snapshot) <= _UNSHARED:
        snapshot.clear()
    return found


def names_in(code: CodeType) -> set[str]:
    """Return the globals and attributes that this code names, with the functions that it defines."""
    return set(code.co_names).union(*(names_in(inner) for inner in code.co_consts if type(inner) is CodeType))


def library_call() -> FrameType | None:
    """The frame of the installed library's function that the user's code, a thread or a task has called to get here."""
    frame: FrameType | None = sys._getframe(1)
    found, is_in_task = None, False
    while frame and not is_users(name := frame.f_code.co_filename):
        if is_in_task and not frame.f_code.co_flags & RESUMABLE:
            break
        is_in_task |= bool(frame.f_code.co_flags & _COROUTINE)
        if _is_installed(name):
            found = frame
        frame = frame.f_back
    return found


def callers() -> list[tuple[FrameType, Place | None]]:
    """Return the `library_call`, and then the user's frames with their places, and libraries' decorators."""
    found: list[tuple[FrameType, Place | None]] = [(frame, None)] if (frame := library_call()) else []
    frame = sys._getframe(1)
    while frame:
        if is_users(frame.f_code.co_filename):
            found.append((frame, place(frame)))
        elif found and found[-1][1] and _decorates(frame, found[-1][0].f_code):
            found.append((frame, None))
        frame = frame.f_back
    return found


def _decorates(frame: FrameType, code: CodeType) -> bool:
    """Tell whether this is an installed library's closure around the function with that code."""
    if not (frame.f_code.co_freevars and _is_installed(frame.f_code.co_filename)):
        return False
    enclosed = map(variables(frame).get, frame.f_code.co_freevars)
    is_called_by_user = frame.f_back is not None and is_users(frame.f_back.f_code.co_filename)
    return is_called_by_user and any(type(each) is FunctionType and each.__code__ is code for each in enclosed)


def _is_installed(filename: str) -> bool:
    return not filename.startswith(_LIBRARIES[1]) and is_among_packages(filename)


def is_called_by_script() -> bool:
    """Whether the innermost frame that is not the runtime's is the user's."""
    frame: FrameType | None = sys._getframe(1)
    while frame and frame.f_code.co_filename.startswith(_LIBRARIES[1]) and not is_users(frame.f_code.co_filename):
        frame = frame.f_back
    return frame is not None and is_users(frame.f_code.co_filename)


def modules() -> set[str]:
    """The top-level modules and packages through which the user's code has come here."""
    frame: FrameType | None = sys._getframe(1)
    packages = set()
    while frame and not is_users(frame.f_code.co_filename):
        packages.add(str(frame.f_globals.get("__name__")).partition(".")[0])
        frame = frame.f_back
    return packages - {"lookahead"}


def line() -> str:
    """FILE:LINE of the innermost frame of the script's own file, or failing that of the user's code."""
    main = getattr(sys.modules.get("__main__"), "__dict__", None)
    frame: FrameType | None = sys._getframe(2)
    outer = frame
    while frame and frame.f_globals is not main:
        frame = frame.f_back
    if frame is None:
        frame = outer
        while frame and not is_users(frame.f_code.co_filename):
            frame = frame.f_back
    frame = frame or _waiting_frame()
    return f"{frame.f_code.co_filename.rpartition('/')[2]}:{frame.f_lineno}" if frame else ""


def _waiting_frame() -> FrameType | None:
    """For a library's thread or task: where the main thread, or the task of its event loop, stands in the script."""
    if "threading" not in sys.modules:
        return None
    with main_frame() as frame:
        return _place_in_script(frame)


def _place_in_script(frame: FrameType | None) -> FrameType | None:
    found = None
    while frame and not is_users(frame.f_code.co_filename):
        if frame.f_code.co_name == "run_until_complete" and hasattr(task := frame.f_locals.get("future"), "get_coro"):
            awaited = task.get_coro()  # type: ignore[union-attr]
            while inner := getattr(awaited, "cr_frame", None):
                found, awaited = inner if is_users(inner.f_code.co_filename) else found, awaited.cr_await
        frame = frame.f_back
    return found or frame


def stack() -> str:
    """A name for the user's calls that are in progress, which tells two on one line apart."""
    frame: FrameType | None = sys._getframe(1)
    calls = []
    while frame:
        if is_users(frame.f_code.co_filename):
            calls.append((frame.f_code.co_filename, _positions(frame.f_code)[frame.f_lasti // 2]))
        frame = frame.f_back
    return f"{hash(tuple(calls)):x}"


@lru_cache(256)
def _positions(code: CodeType) -> tuple[tuple[int | None, ...], ...]:
    return tuple(code.co_positions())
