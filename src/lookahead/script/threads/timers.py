"""The script's waits in an event loop: sleeps, timeouts and jobs for threads. They end in the recorded order.

Otherwise a replayed call, which takes no time, would beat a timeout that it had missed.
"""

from __future__ import annotations

import sys
from _weakref import ref
from contextvars import copy_context
from functools import partial
from time import monotonic
from zlib import crc32

from lookahead.process.origin import is_users, place, users_frame
from lookahead.script.boundary import awaited, held_sleeps, stalls
from lookahead.script.patches import wrap
from lookahead.script.threads import baton, library_timeouts, task_slots
from lookahead.transport import in_own_transport

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Generator
    from types import FrameType
    from typing import Any

    from lookahead.script.ordering.waits import Waits
    from lookahead.script.replay.steps import Steps
    from lookahead.script.threads.strands import Strand

_STAND_INS = "lookahead.script.ordering."  # The one for `asyncio.sleep` is there.
_GO_BETWEENS = "asyncio.", "anyio.", "contextlib", "tenacity"  # They set timers for the script, not for themselves.


def install(steps: Steps, gateway: stalls.Gateway, waits: Waits, asyncio: Any) -> None:
    _order(steps, gateway, waits, asyncio, asyncio.BaseEventLoop, "call_at")
    for name in "subprocess_exec", "subprocess_shell", "create_connection":
        steps.strands.keep_originals(asyncio.BaseEventLoop, name)
        wrap(asyncio.BaseEventLoop, name)(partial(task_slots.with_slot, steps))
    steps.strands.keep_originals(asyncio.futures, "_chain_future")

    @wrap(asyncio.futures, "_chain_future")
    def _(chain: Any, source: Any, destination: Any) -> None:
        chain(source, destination)
        if asyncio.isfuture(destination):
            setattr(destination, awaited.SOURCE, ref(source))


def install_on_uvloop(steps: Steps, gateway: stalls.Gateway, waits: Waits, kind_of_loop: Any) -> None:
    """Its `call_at` calls `call_later`."""
    kind_of_loop.run_in_executor = kind_of_loop.run_in_executor  # It is inherited from a class in C.
    _order(steps, gateway, waits, sys.modules["asyncio"], kind_of_loop, "call_later")


def _order(steps: Steps, gateway: stalls.Gateway, waits: Waits, asyncio: Any, kind_of_loop: Any, setter: str) -> None:
    @wrap(kind_of_loop, setter)
    def _(call_at: Any, loop: Any, when: float, callback: Any, *args: Any, context: Any = None) -> Any:
        if getattr(callback, "__module__", "") == baton.__name__:  # The runtime's own, of which there are many.
            return call_at(loop, when, callback, *args, context=context)
        scope, strand = steps.scope.get(), steps.strands.current()
        if setter == "call_later":
            call_at, when = partial(_after, call_at, when), loop.time() + when
        if not steps.detached and stalls.is_timeout(callback, partial(_maker, sys._getframe(2), False, _GO_BETWEENS)):
            runs_on = getattr(callback, "__qualname__", "") == stalls.AIOHTTPS or awaited.sets_itself(callback)
            call_at = partial(_unless_stalled, gateway, None if runs_on else strand, call_at)
        elif not steps.detached and strand.is_task and _is_only_a_sleep(strand.made()):
            call_at = partial(_unless_in_race, gateway, strand, call_at)
        maker = "" if steps.detached or scope.is_unrecorded else _maker(sys._getframe(2), strand.is_task)
        is_new = not (maker or steps.detached or scope.is_unrecorded)  # Records before format 3 lack these.
        maker = _maker(sys._getframe(2), False, _GO_BETWEENS) if is_new else maker
        seconds = when - loop.time()
        may_be_held = maker == "sleep" and not is_new and gateway.may_hold_up and strand.is_task
        if may_be_held and not _is_only_a_sleep(strand.made()) and (sleeper := users_frame()):
            call_at = partial(_with_pauses, held_sleeps.pauses(gateway, strand, sleeper, seconds), call_at)
        if maker and callable(callback):
            number = strand.next("timer" if is_new else "sleep", scope.number, False)
            wait = scope.number, strand.name, *["timer"] * is_new, number
            ticks = steps.order.wake_timer(wait, strand, seconds, maker != "sleep", is_new)
        elif is_new and strand.is_task and not in_own_transport.get() and stalls.is_timeout(callback, bool):
            function = _library_function(sys._getframe(2))
            number = strand.next("timeout", function, scope.number)
            if seconds < library_timeouts.SHORTEST:
                return call_at(loop, when, callback, *args, context=context)
            wait = scope.number, strand.name, "timeout", function, number
            ticks = steps.order.wake_librarys_timer(wait, strand, seconds)
        else:
            return call_at(loop, when, callback, *args, context=context)
        may_cancel = maker and (frame := users_frame()) and "cancel" in frame.f_code.co_names

        def ring() -> None:
            waits.happens()
            if may_cancel:
                gateway.rang_at = monotonic()
            callback(*args)

        fire = partial(in_turn, steps, loop, ticks, lambda: handle.cancelled(), ring)
        handle: Any = call_at(loop, when, fire, context=context)
        return handle

    steps.strands.keep_originals(kind_of_loop, "run_in_executor")

    @wrap(kind_of_loop, "run_in_executor")
    def _(run: Any, loop: Any, /, *args: Any, **kwargs: Any) -> Any:
        scope, strand, job = steps.scope.get(), steps.strands.current(), run(loop, *args, **kwargs)
        maker = "" if steps.detached or scope.is_unrecorded else _maker(sys._getframe(2), strand.is_task)
        if not maker or in_own_transport.get():
            return job
        wait = scope.number, strand.name, "job", strand.next("job", scope.number)
        ticks, given = steps.order.wake_timer(wait, strand, 0, True, is_new=True), loop.create_future()
        setattr(given, awaited.SOURCE, ref(job))
        give = partial(asyncio.futures._copy_future_state, job, given)
        job.add_done_callback(lambda _: in_turn(steps, loop, ticks, given.done, give))
        given.add_done_callback(lambda _: given.cancelled() and job.cancel())
        return given


def _after(call_later: Any, delay: float, loop: Any, _: float, *args: Any, context: Any) -> Any:
    return call_later(loop, delay, *args, context=context)


def _unless_stalled(
    gateway: stalls.Gateway,
    setter: Strand | None,
    call_at: Any,
    loop: Any,
    when: float,
    callback: Any,
    *args: Any,
    context: Any,
) -> Any:
    seconds, act = max(0.0, when - loop.time()), partial(callback, *args)
    fire = partial(stalls.go_off, gateway, loop, seconds, lambda: handle.cancelled(), act, setter, stalls.place())
    handle: Any = call_at(loop, when, fire, context=context)
    return handle


def _with_pauses(pauses: Generator[float], call_at: Any, loop: Any, when: float, ring: Any, *, context: Any) -> Any:
    def fire() -> None:
        if handle.cancelled():
            pauses.close()
        elif more := next(pauses, 0):
            loop.call_later(more, fire)
        else:
            ring()

    handle: Any = call_at(loop, when, fire, context=context)
    return handle


def _is_only_a_sleep(task: Any) -> bool:
    return getattr(task and task.get_coro(), "__qualname__", "") == "sleep"


def _unless_in_race(
    gateway: stalls.Gateway, own: Strand, call_at: Any, loop: Any, when: float, callback: Any, *args: Any, context: Any
) -> Any:
    """A task that only sleeps is a timeout of its maker's, if that waits for it or for others, whichever ends first."""
    seconds, act = max(0.0, when - loop.time()), partial(callback, *args)

    def fire() -> None:
        maker = own.maker()
        if maker and maker.is_task and (task := maker.made()) and (frame := awaited.race_of(task, own.made())):
            stalls.go_off(gateway, loop, seconds, handle.cancelled, act, maker, place(frame))
        else:
            act()

    handle: Any = call_at(loop, when, fire, context=context)
    return handle


def in_turn(
    steps: Steps, loop: Any, ticks: Generator[Any], is_off: Callable[[], bool], act: Callable[[], object]
) -> None:
    if is_off():
        ticks.close()
    elif steps.detached or (bell := next(ticks, None)) is None:
        act()
    else:
        bell.call_back(loop, partial(copy_context().run, in_turn, steps, loop, ticks, is_off, act))


def is_scripts(frame: FrameType, strand: Strand) -> bool:
    """Whether this frame works for the script itself, through at most asyncio and the libraries that wrap it."""
    return bool(_maker(frame, strand.is_task, _GO_BETWEENS))


def _library_function(frame: FrameType | None) -> int:
    """Name the function that sets a timer. Each counts its own, so one that sets more on replay shifts no other's."""
    while frame and str(frame.f_globals.get("__name__")).startswith((*_GO_BETWEENS, _STAND_INS)):
        frame = frame.f_back
    return crc32(frame.f_code.co_qualname.encode()) if frame else 0


def _maker(frame: FrameType | None, is_task: bool, packages: tuple[str, ...] = ("asyncio.",)) -> str:
    """The outermost function of asyncio's through which the script sets the timer. Nothing if a library does."""
    name = "call_at"
    while frame and (module := str(frame.f_globals.get("__name__"))).startswith((*packages, _STAND_INS)):
        # The loop itself, or a task that is just a call of `sleep` or `wait_for`. uvloop has no frames of its own.
        if frame.f_code.co_name == "_run" or frame.f_code.co_qualname == "Runner.run":
            return name * is_task
        if not (module.startswith(_STAND_INS) or (name == "sleep" and packages is _GO_BETWEENS)):
            name = frame.f_code.co_name
        frame = frame.f_back
    return name if frame and is_users(frame.f_code.co_filename) else ""
