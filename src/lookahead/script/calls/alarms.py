"""The script's own timer. Replay skips the waits, so it has to be made to run out where it did before."""

from __future__ import annotations

import sys
from _signal import ITIMER_REAL, SIGALRM, getitimer, raise_signal, setitimer
from time import sleep
from types import CodeType

from lookahead.process import origin
from lookahead.process.threads import get_ident
from lookahead.script.boundary import stalls
from lookahead.script.files import signals
from lookahead.script.patches import replace

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any, TypeVar

    from lookahead.script.replay.steps import Steps

    T = TypeVar("T")

_KEY, _IN_WAIT = "alarm", "ran out in wait"


def is_set() -> bool:
    """A repeating timer never runs out, though it has no time left from each tick until that is delivered."""
    return "signal" in sys.modules and any(getitimer(ITIMER_REAL))


def clear() -> None:
    stalls.alarm.set(0)
    setitimer(ITIMER_REAL, 0)


def ring_within(seconds: float) -> None:
    stalls.alarm.set(0)
    _move(1e-6)
    sleep(seconds)


def handlers() -> list[CodeType]:
    """The code of the signal handlers that are written in Python."""
    signal = sys.modules.get("signal")
    found = [signal.getsignal(number) for number in signal.valid_signals()] if signal else []
    functions = [getattr(handler, "func", handler) for handler in found if callable(handler)]
    methods = [function if hasattr(function, "__code__") else function.__call__ for function in functions]
    return [method.__code__ for method in methods if hasattr(method, "__code__")]


def keep_up(has_rung: bool, has_raised: bool) -> None:
    """After a step during which the timer was set. `has_rung` says whether it had run out by now when recorded."""
    if has_rung and is_set():
        if has_raised:
            clear()
        else:
            ring_within(0.01)


def follow(steps: Steps, place: object) -> None:
    """After a wait of the main thread's. Replay gets the signals that had come, and the time that the timer had left.

    `place` tells the waits of one stretch apart.
    """
    scope = steps.scope.get()
    if not (signals.heard or scope.earlier or is_set()) or get_ident() != steps.main_thread:
        return
    if type(recorded := steps.readings.recall(kind := f"signals.{place}")) is tuple:
        for number, count in recorded:
            for _ in range(count - signals.heard.get(number, 0)):
                if number == SIGALRM and not getitimer(ITIMER_REAL)[1]:
                    clear()
                raise_signal(number)
    elif signals.heard != scope.heard:
        steps.readings.note(kind, tuple(signals.heard.items()))
    scope.heard = dict(signals.heard)
    if now := getitimer(ITIMER_REAL)[0]:
        left = steps.readings.recorded(f"alarm left.{place}", lambda: now)
        if left != now:
            stalls.alarm.set(stalls.alarm.seconds, left)
            _move(left)


def during(steps: Steps, wait: Callable[[], T]) -> T:
    """Make a wait for a command, which is over at once on replay. The timer runs out in it if it did in the run."""
    if not (is_set() and steps.scope.get().thread == get_ident() == steps.main_thread):
        return wait()
    has_rung = steps.readings.recall(_IN_WAIT)
    if has_rung is True:
        clear()
        raise_signal(SIGALRM)
    try:
        return wait()
    finally:
        if type(has_rung) is not bool:
            steps.readings.note(_IN_WAIT, not is_set())


def install(steps: Steps, gateway: stalls.Gateway, signal: Any) -> None:
    """When the script clears or sets its timer, that has to have run out if and only if it had in the recorded run."""
    is_armed = False

    def check(had_left: float, seconds: float) -> None:
        nonlocal is_armed
        was_armed, is_armed = is_armed, bool(seconds)
        is_same = not was_armed or steps.readings.recorded("ran out", lambda: not had_left) == (not had_left)
        if not (is_same or _KEY in steps.settled):
            reason = (
                "the script's own time limit ran out either in the run or on replay, but not in both. Resume again, "
                "or settle this as not done to go on with what replay has found."
            )
            steps.park(reason, origin.line(), _KEY)

    plain_alarm = signal.alarm

    def alarm(seconds: int, /) -> int:
        stalls.alarm.set(seconds)
        check(left := plain_alarm(seconds), seconds)
        return int(steps.readings.recorded("alarm had", lambda: left))

    def set_timer(which: int, seconds: float, interval: float = 0.0, /) -> tuple[float, float]:
        if which == ITIMER_REAL:
            stalls.alarm.set(0 if interval else seconds)
        was: tuple[float, float] = setitimer(which, seconds, interval)
        if which == ITIMER_REAL:
            check(any(was), seconds)
            was = steps.readings.recorded("timer had", lambda: was)
        return was

    stalls.hold_alarms(gateway)
    replace(signal, "alarm", alarm)
    replace(signal, "setitimer", set_timer)


def _move(seconds: float) -> None:
    setitimer(ITIMER_REAL, seconds, getitimer(ITIMER_REAL)[1])
