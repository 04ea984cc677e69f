"""The functions by which a script waits for something. A call of one is a wait, however soon it returns."""

from __future__ import annotations

import sys
from functools import partial, wraps

from lookahead.core import locks
from lookahead.core.copies import identity
from lookahead.core.marks import hide_runtime_frames
from lookahead.process import origin
from lookahead.process.threads import get_ident
from lookahead.script.boundary.strays import note_poll
from lookahead.script.inputs import polls
from lookahead.script.ordering import receiving
from lookahead.script.ordering.native_clients import SENDING
from lookahead.script.patches import caller_of, replace, wrap
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import FrameType
    from typing import Any

    from lookahead.script.ordering.waits import Waits
    from lookahead.script.ordering.writes import Writes
    from lookahead.script.replay.steps import Steps

_STAND_INS = {"lookahead.core.locks"} | {
    f"lookahead.script.{name}"
    for name in """inputs.readiness inputs.stdin ordering.blocking ordering.receiving patches replay.readings runtime
    children.lent_pipes files.uses inputs.polls threads.locks threads.races""".split()
}
"""The modules whose frames may lie between the script's call and a built-in that waits."""
_FEW_JOBS = 8  # With more, the script is not awaiting one alone, and a look at all its tasks for each would be slow.
_counted: set[str] = set()
"""The methods that wait, by qualified name. Any of the runtime's frames may lie between one and its caller."""
_WAIT_FOR_CALLS = frozenset(
    """aiohttp anthropic botocore httpcore httpcore2 httpx httpx2 langchain_core langgraph lookahead openai tqdm
    urllib3""".split()
)
"""What these wait for is a call, a connection or a thread of their own, and never the world."""


def install(waits: Waits, writes: Writes) -> None:
    when_imported("cffi.api", partial(_cffi, waits.steps, writes))
    for name, hook in _HOOKS.items():
        when_imported(name, partial(hook, waits))
    receiving.install(partial(_has_read, waits))


def _has_read(waits: Waits) -> None:
    if _is_scripts(by_any_module=True):
        note_poll(waits, waits.steps.scope.get().body)


def _is_scripts(may_be_task: bool = False, by_any_module: bool = False) -> bool:
    """Whether the script made this call, by itself or through a package, or it `may_be_task` and is, as in `gather`.

    A standard module's call counts only with `by_any_module`.
    """
    frame: FrameType | None = caller_of(_counted) or sys._getframe()
    while frame and frame.f_globals.get("__name__") in _STAND_INS:
        frame = frame.f_back
    if may_be_task and frame and frame.f_globals.get("__name__") == "asyncio.events":
        return True
    caller = None if by_any_module else frame
    while frame and not origin.is_users(frame.f_code.co_filename):
        module = str(frame.f_globals.get("__name__"))
        package = module.partition(".")[0]
        if module == "asyncio.events" or (package in _WAIT_FOR_CALLS and module not in _STAND_INS):
            return False
        if frame is caller and package in sys.stdlib_module_names and package != "multiprocessing":
            return False
        frame = frame.f_back
    return frame is not None


def _count(waits: Waits, owner: Any, name: str, is_wait: Callable[[Any], object] = lambda _: True) -> None:
    _counted.add(getattr(owner, name).__qualname__)

    @wrap(owner, name)
    def _(method: Any, subject: Any, /, *args: Any, **kwargs: Any) -> Any:
        if _is_scripts() and is_wait(subject):
            waits.happens()
        return method(subject, *args, **kwargs)


def _tell_on_handing_over(waits: Waits, owner: Any, name: str) -> None:
    @wrap(owner, name)
    def _(method: Any, /, *args: Any, **kwargs: Any) -> Any:
        if _is_scripts():
            waits.hands_over()
        return method(*args, **kwargs)


def _has_only_waited(waits: Waits, job: Any) -> bool:
    """To wait for a job that ends on a call is to wait for that call, which takes no time in itself."""
    strand = waits.steps.strands.of(job)
    return not (strand and strand.steps) or bool(strand and strand.watch and strand.watch.has_waited)


def _threads(waits: Waits, threading: Any) -> None:
    for kind in threading.Event, threading.Condition, threading.Barrier:
        _count(waits, kind, "wait")
    waits.steps.strands.on_start = waits.hands_over
    _count(waits, threading.Condition, "wait_for")
    _count(waits, threading.Thread, "join", partial(_has_only_waited, waits))
    _locks(waits, threading)

    @wrap(threading.Thread, "_delete")
    def _(delete: Any, thread: Any) -> None:
        """The script may learn in any way that its thread is through, so the waits are passed on as that ends."""
        delete(thread)
        strand = waits.steps.strands.of(thread)
        if strand and strand.employers is not None and _has_only_waited(waits, thread):
            waits.happens(for_main=True)

    waits.steps.strands.keep_originals(threading.Event, "is_set")

    @wrap(threading.Event, "is_set")
    def _(is_set: Any, event: Any) -> Any:
        if (found := is_set(event)) and waits.steps.strands.are_the_scripts and _is_scripts():
            waits.happens()
        return found


def _locks(waits: Waits, threading: Any) -> None:
    """Workers pass a lock round all the time, only to guard what they share. So it counts for the main thread alone."""

    def on_passing() -> None:
        if get_ident() == waits.steps.main_thread and _is_scripts():
            waits.happens()

    def give_permit(release: Any, semaphore: Any, /, *args: Any, **kwargs: Any) -> None:
        locks.note_holder(semaphore)
        release(semaphore, *args, **kwargs)

    locks.on_passing = on_passing
    for kind in threading.Semaphore, threading.BoundedSemaphore:
        waits.steps.strands.keep_originals(kind, "release")
        wrap(kind, "release")(give_permit)


def _queues(waits: Waits, queue: Any) -> None:
    """With no other thread, a queue is a list. A worker that takes an item is told of waits by whoever put it."""

    def is_wait(_: object) -> bool:
        return (waits.steps.strands.are_the_scripts or not origin.is_called_by_script()) and waits.is_main

    _count(waits, queue.Queue, "get", is_wait)
    _count(waits, queue.Queue, "join")
    _tell_on_handing_over(waits, queue.Queue, "put")


def _futures(waits: Waits, futures: Any) -> None:
    """A job's end may be awaited in many ways, so its waits are passed on as it ends."""
    from weakref import WeakValueDictionary

    jobs: WeakValueDictionary[int, Any] = WeakValueDictionary()  # The script's own, as against a package's.
    alone: WeakValueDictionary[int, Any] = WeakValueDictionary()

    @wrap(futures.Future, "set_running_or_notify_cancel")
    def _(begin: Any, future: Any) -> Any:
        is_running = begin(future)
        if is_running and identity(future) in jobs:
            waits.restart()
        return is_running

    def end(method: Any, future: Any, /, *args: Any, **kwargs: Any) -> Any:
        if identity(future) in jobs:
            waits.goes_on()
            if _has_only_waited(waits, future):
                waits.happens(for_main=True)
            elif identity(future) in alone:  # To await the job was to await its call.
                waits.restart(for_main=True)
        return method(future, *args, **kwargs)

    wrap(futures.Future, "set_result")(end)
    wrap(futures.Future, "set_exception")(end)

    @wrap(futures.Future, "__init__")
    def _(initialise: Any, future: Any) -> None:
        initialise(future)
        if origin.modules() <= {"asyncio", "concurrent"} and origin.users_frame():
            if get_ident() == waits.steps.main_thread and len(jobs) < _FEW_JOBS and _is_awaited_alone():
                alone[identity(future)] = future
            jobs[identity(future)] = future


def _is_awaited_alone() -> bool:
    """Tell whether `to_thread` is making this job, and the script has no other task that could wait meanwhile."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_globals.get("__name__") != "asyncio.threads":
        frame = frame.f_back
    others = frame and (asyncio := sys.modules["asyncio"]).all_tasks() - {asyncio.current_task()}
    codes = (getattr(task.get_coro(), "cr_code", None) for task in others or ())
    return bool(frame) and all(code and not origin.is_users(code.co_filename) for code in codes)


def _select(waits: Waits, select: Any) -> None:
    plain = select.select

    def wait(*args: Any) -> Any:
        if _is_scripts():
            waits.happens()
        try:
            return plain(*args)
        except BaseException as error:
            hide_runtime_frames(error)
            raise

    replace(select, "select", wait)
    polls.listeners.append((_is_scripts, waits.happens))


def _signals(waits: Waits, signal: Any) -> None:
    def wait(plain: Any, /, *args: Any, **kwargs: Any) -> Any:
        if _is_scripts():
            waits.happens()
        return plain(*args, **kwargs)

    for name in vars(signal).keys() & {"sigtimedwait", "sigwait", "sigwaitinfo"}:
        wrap(signal, name)(wait)


def _cffi(steps: Steps, writes: Writes, api: Any) -> None:
    """This is no wait, but holds lookups back too. Unlike ctypes, cffi raises no event as it finds a function."""

    def lose_sight() -> None:
        if not (steps.detached or steps.quiet.overlooks()):
            writes.lose_sight()

    @wrap(api.FFI, "dlopen")
    def _(dlopen: Any, ffi: Any, /, *args: Any, **kwargs: Any) -> Any:
        writes.modules_seen = 0
        if origin.is_called_by_script():
            lose_sight()
        return dlopen(ffi, *args, **kwargs)

    @wrap(api.FFI, "cdef")
    def _(declare: Any, ffi: Any, /, csource: Any, *args: Any, **kwargs: Any) -> Any:
        import re

        if isinstance(csource, str) and re.search(rf"\b({'|'.join(SENDING)})\s*\(", csource):
            lose_sight()
        return declare(ffi, csource, *args, **kwargs)


def _asyncio(waits: Waits, asyncio: Any) -> None:
    """Other tasks make calls meanwhile, so these count as they end."""

    def counted(plain: Any) -> Any:
        @wraps(plain)
        async def wait(*args: Any, **kwargs: Any) -> Any:
            is_wait = _is_scripts(may_be_task=True) and args[:1] != (0,)
            try:
                return await plain(*args, **kwargs)
            except BaseException as error:
                hide_runtime_frames(error)
                raise
            finally:
                if is_wait:
                    waits.happens()

        return wait

    asyncio.sleep, asyncio.Event.wait = counted(asyncio.sleep), counted(asyncio.Event.wait)
    asyncio.Queue.get, asyncio.Condition.wait = counted(asyncio.Queue.get), counted(asyncio.Condition.wait)
    for name in "read", "readexactly", "readline", "readuntil":
        setattr(asyncio.StreamReader, name, counted(getattr(asyncio.StreamReader, name)))


_HOOKS = {
    "threading": _threads,
    "queue": _queues,
    "concurrent.futures._base": _futures,
    "select": _select,
    "signal": _signals,
    "selectors": lambda waits, selectors: _count(waits, selectors.DefaultSelector, "select"),
    "asyncio": _asyncio,
    "multiprocessing.synchronize": lambda waits, module: _count(waits, module.Event, "wait"),
}
