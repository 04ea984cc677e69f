"""A timeout that a script keeps for itself, while the runtime is holding the script up.

The server may have answered long ago, and a script that timed out would send the request again. So such a timer asks
the gateway first, and goes off only once the run has been served without a break for the timer's whole length. Nor does
it count `transfers` or `slot_waits`. `Timer` is the one account of all three.
The timer's thread waits for the answer. If it went on, it could do what Python's timeout would have kept it from.
"""

from __future__ import annotations

import _signal
import sys
from collections import deque
from contextlib import contextmanager, suppress
from functools import partial
from itertools import count
from time import monotonic

from lookahead.core import breaks
from lookahead.core.identity import OF_PROCESS
from lookahead.core.marks import hide_runtime_frames
from lookahead.core.messages import CALM, LEAST_DELAY, Call, Leave, Need, Part
from lookahead.process import origin
from lookahead.process.activity import has_children
from lookahead.process.threads import Local, allocate_lock, are_green, get_ident, starting
from lookahead.script.boundary import awaited, slot_waits, transfers
from lookahead.script.patches import wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable, Iterator, Sequence
    from types import FrameType
    from typing import Any

    from lookahead.script.home import Home
    from lookahead.script.link import Link
    from lookahead.script.replay.steps import Steps
    from lookahead.script.threads.strands import Strand


AIOHTTPS = "TimeoutHandle.__call__"  # `transport.aiohttp_total` keeps the waits for slots off this one.
_TIMEOUTS = frozenset(
    {"Timeout._on_timeout", "_release_waiter", "_AsCompletedIterator._handle_timeout", AIOHTTPS, "CancelScope._timeout"}
)
"""What asyncio, aiohttp and anyio call when a library's timeout runs out."""
_END_OF_SLEEP = "_set_result_unless_cancelled"
_MOMENT, _POLL_SECONDS = 0.001, 0.01
_LOOPS_PATIENCE = 1.0
_SAME_MOMENT = 0.25
_TRUSTED_SECONDS = 0.5  # For so long an answer holds for other timers too, so a loop of short waits seldom asks.
_SHORTEST_STALL = 1.0
_MOST_TRACED = 64  # With more late calls than this, any wait is taken to hang on one of them.
_NEVER = float("inf")
_numbers = count()
_get_handler, _set_handler, _raise_signal = _signal.getsignal, _signal.signal, _signal.raise_signal  # Not replaced yet.
_calm = -_NEVER, 0.0  # When the gateway last answered, and for how many seconds it vouched.
_timed_out_at = -_NEVER  # When it last vouched for a timer that was long enough to be a call's timeout.
_went_off_at = -_NEVER  # When a timer that is held, and covers a call, was last found to be owed nothing.
_unanswered_at = -_NEVER  # When an event loop last found that it had no answer yet.
_held_until = Local()  # To when the thread's last timed wait was drawn out, if it was.


def is_timeout(callback: object, is_scripts: Callable[[], object]) -> bool:
    """Any timer that the script sets in an event loop may be one, unless it ends a sleep."""
    name = getattr(callback, "__qualname__", "")
    return name in _TIMEOUTS or (name != _END_OF_SLEEP and callable(callback) and bool(is_scripts()))


class Gateway:
    """The run's gateway, as a timer needs it in order to ask about stalls."""

    def __init__(self, steps: Steps, home: Home, link: Link) -> None:
        self.may_hold_up = not home.is_local  # So may a local one, if it has quotas.
        self.steps, self.link, self.is_local = steps, link, home.is_local
        self.on_timer: Callable[[], None] = lambda: None  # Called as a `threading.Timer` goes off.
        self.rang_at = -_NEVER  # When a sleep last ended in a coroutine that cancels something.
        self.on_period: Callable[[], None] = lambda: None  # Called as a wait is not held, since it only paces a loop.


def is_in_doubt(gateway: Gateway, seconds: float) -> bool:
    """Whether a timer of this length, which has just run out, may have been counting a fault of the cluster's."""
    if gateway.is_local or gateway.steps.detached or seconds <= 0:
        return False
    link, now = gateway.link, monotonic()
    if now - _calm[0] < _TRUSTED_SECONDS and seconds <= max(_calm[1], _TRUSTED_SECONDS):
        return False
    return bool(link.waiting or link.inboxes) or link.waited_long_at > now - seconds


class Question:
    """Asks the gateway whether the run has been served without a break for the last so many seconds."""

    def __init__(
        self, gateway: Gateway, seconds: float, calls: list[slot_waits.Times] | None = None, others: Sequence[str] = ()
    ) -> None:
        """The answer also tells for how long these `calls` have waited, and the `others` that those keys stand for."""
        self.other_calls: list[slot_waits.Times] = []
        self._gateway, self._calls, self.asked_at = gateway, calls or [], monotonic()
        self._key = f"{CALM}{round(min(seconds, 1e6) * 1000)}.{next(_numbers)}"
        self._inbox: deque[Any] = deque()
        gateway.link.inboxes[self._key] = self._inbox
        keys = " ".join([*(call.key for call in self._calls if call.key), *others])
        gateway.link.send(Need(self._key, Call("", None, keys), None))

    def is_answered(self) -> bool:
        return bool(self._inbox or self._gateway.steps.detached)

    def wait(self, until: float | None = None) -> float:
        """Wait for the answer, and close it."""
        try:
            self._gateway.link.wait(self.is_answered, until, self._key)
        finally:
            owed = self.close()
        return owed

    def close(self) -> float:
        """Return the time that is owed, which is 0 unless there was a stall."""
        link = self._gateway.link
        del link.inboxes[self._key]
        link.awaited.discard(self._key)
        if not self._gateway.steps.detached:
            link.send(Leave(self._key))
        if not (self._inbox and type(self._inbox[0]) is Part):
            return 0.0
        owed, *waits = self._inbox[0].data.splitlines()
        self.other_calls = slot_waits.learn(self._calls, waits, self._gateway.steps.strands.current())
        return float(owed)


class Timer:
    """A timer of this length that has run out, and the time that it is owed. Wait for `is_known`, then `close` it."""

    def __init__(
        self,
        gateway: Gateway,
        seconds: float,
        since: float,
        setter: Strand | None,
        jobs: list[Any] | None,
        where: origin.Place | None = None,
        subject: object = None,
        through_stalls: bool = True,
    ) -> None:
        """It covers the calls of its `setter`. `jobs` are the threads, futures or tasks that it awaits, if known.

        If it waits on a `subject`, such as an event, it covers all calls as long as one may be holding that up.
        """
        self._is_whole = not (setter and seconds > 0 and abs(since - setter.deadline[1]) < _SAME_MOMENT)
        if setter and not self._is_whole:
            seconds, since = seconds + since - setter.deadline[0], setter.deadline[0]  # It is the rest of that one.
        self._setter, self._subject = setter, subject if jobs is None else None
        self._seconds, self._since, steps = seconds, since, gateway.steps
        self._owed, self._question = transfers.time_owed(seconds, since), None
        self._calls: list[slot_waits.Times] = []
        self._timed: list[slot_waits.Times] = []
        self._awaited: list[slot_waits.Times] = []  # If any of these is open, no other that is stuck sets it off.
        self._jobs: list[Any] | None = None
        self._gateway, self._where, self.through_stalls = gateway, where, through_stalls
        if self._owed or steps.detached or seconds <= 0:
            return
        self._calls = self._awaited = gateway.link.slot_waits.covered(setter.name, since) if setter else []
        if self._subject is not None and (all_calls := gateway.link.slot_waits.covered(0, since)):
            self._calls = self._calls if self._is_period([]) else all_calls
        strands = [strand for job in jobs or () if (strand := steps.strands.of(job))]
        if setter and (others := [one for one in strands if one.is_task and setter.name not in one.lineage]):
            theirs = (call for one in others for call in gateway.link.slot_waits.covered(one.name, since))
            self._calls = self._awaited = [*{*self._calls, *theirs}]
        if setter and self._calls and jobs is not None:
            self._jobs, self._timed = jobs, slot_waits.timed_by(self._calls, setter, since, strands)
            if len(strands) == 1 and not strands[0].is_task:
                self._awaited = gateway.link.slot_waits.covered(strands[0].name, since)
        self._may_be_stalled = through_stalls and is_in_doubt(gateway, seconds)
        pids = awaited.workers_behind(jobs, subject) if gateway.may_hold_up else []
        if self._may_be_stalled or pids or any(call.key for call in self._calls):
            workers = [f"{OF_PROCESS}{pid}" for pid in pids]
            self._question = Question(gateway, seconds * self._may_be_stalled, self._calls, workers)

    @property
    def is_due(self) -> bool:
        """Whether nothing can have held it up, so that there is no need to wait or to close it."""
        return not (self._owed or self._question or self._calls)

    def is_known(self) -> bool:
        return self._question is None or self._question.is_answered()

    def close(self) -> float:
        """Return for how much longer it has to run, and remember a calm for the timers that follow."""
        global _calm, _timed_out_at, _went_off_at
        is_answered = self.is_known()
        stalled = self._question.close() if self._question else 0.0
        calls = self._calls if self._jobs is None else slot_waits.ahead_in_pool(self._calls, self._timed, self._jobs)
        deciding = [call for call in self._awaited if call.ended == _NEVER] or self._calls
        workers = self._question.other_calls if self._question else []
        if stalled:
            breaks.ended_at = max(breaks.ended_at, monotonic() - max(0.0, self._seconds - stalled))
        # A break starts it again, and a new gateway knows only of the waits since.
        since = max(self._since, breaks.ended_at) if self.through_stalls else self._since
        is_unbroken = self._is_whole and since == self._since
        has_queued = any(call.waited() > LEAST_DELAY for call in calls)
        with_lateness = partial(slot_waits.with_lateness, since=breaks.ended_at)
        calls, deciding = [*map(with_lateness, calls)], [*map(with_lateness, deciding)]
        lag = slot_waits.lag(calls, self._setter) if self._setter and is_unbroken else 0.0
        if not self.through_stalls:
            calls, deciding = ([*map(slot_waits.from_when_asked, each)] for each in (calls, deciding))
        queued = slot_waits.time_owed(self._seconds, since, calls + workers, workers or deciding, lag)
        is_held = queued and self._is_held_by(calls, bool(workers), has_queued)
        owed = max(self._owed, stalled, queued if is_held else 0.0)
        if not owed:
            _went_off_at = monotonic()
            if self._setter and self._is_whole:
                slot_waits.note_hold(calls, self._setter, max(0.0, _went_off_at - self._since - self._seconds))
        if self._question and self._may_be_stalled and is_answered and not stalled:
            _calm = monotonic(), self._seconds
            if self._seconds >= _SHORTEST_STALL and not owed:
                _timed_out_at = _calm[0]
        return owed

    def _is_period(self, late: list[slot_waits.Times]) -> bool:
        with self._gateway.steps.quiet:
            from lookahead.script.boundary import periods

            return bool(self._where and periods.is_period(self._where, [at for call in late for at in call.born]))

    def _is_held_by(self, calls: list[slot_waits.Times], has_late_workers: bool, has_queued: bool) -> bool:
        """Tell whether it is a deadline for something that the waits of these calls may have made late."""
        assert self._setter
        setter, late = self._setter, [call for call in calls if call.waited() > LEAST_DELAY]
        if any(call.makers[-1] == setter.name and call.needed >= self._since - LEAST_DELAY for call in late):
            return True
        if self._is_period(late):
            if has_queued or has_late_workers:
                self._gateway.on_period()
            return False
        if has_late_workers or self._subject is None or len(late) > _MOST_TRACED:
            return True
        with self._gateway.steps.quiet:
            from lookahead.script.boundary import wakers

            waiter = setter.made() if setter.is_task else get_ident()
            return wakers.may_be_late(self._subject, late, self._gateway.steps.strands, waiter)


def place() -> origin.Place | None:
    """Return where the script's own code is setting a timer."""
    return origin.place(frame) if (frame := origin.users_frame()) else None


def _own_timer(gateway: Gateway, seconds: float, since: float, jobs: list[Any] | None, subject: object) -> Timer:
    where, strand = place(), gateway.steps.strands.current()  # A library's thread waits for nothing of the script's.
    return Timer(gateway, seconds, since, strand, jobs, where, subject if where or strand.is_scripts_job else None)


def _settle(gateway: Gateway, timer: Timer, outwaits: bool = True) -> float:
    try:
        if not timer.is_known():
            is_patient = outwaits and timer.through_stalls
            gateway.link.wait(timer.is_known, None if is_patient else monotonic() + _SHORTEST_STALL)
    finally:
        owed = timer.close()
    return owed


def time_owed(gateway: Gateway, seconds: float, since: float, jobs: list[Any] | None) -> float:
    """For how much longer a timer that was set at `since` has to run, now that it has run out. It waits out a stall."""
    return _settle(gateway, Timer(gateway, seconds, since, gateway.steps.strands.current(), jobs))


def last_timeout() -> float:
    """Return when a timer that is held last went off, with no stall in its whole length."""
    return _timed_out_at


def last_went_off() -> float:
    """Return when a timer that is held last went off beside a call."""
    return _went_off_at


def go_off(
    gateway: Gateway,
    loop: Any,
    seconds: float,
    is_off: Callable[[], bool],
    act: Callable[[], object],
    setter: Strand | None = None,
    where: origin.Place | None = None,
    since: float = 0,
) -> None:
    """For a timeout in an event loop. If the answer is slow, there is a stall, and the loop's other tasks go on."""
    if is_off():
        return
    since = since or monotonic() - seconds
    if starting and not gateway.steps.detached:  # A request that it covers may not be on the books yet.
        loop.call_later(_POLL_SECONDS, go_off, gateway, loop, seconds, is_off, act, setter, where, since)
        return
    task = setter.made() if setter and setter.is_task else None
    jobs, subject = awaited.by_task(task) if task else (None, None)
    timer = Timer(gateway, seconds, since, setter, jobs, where, subject)

    def look() -> None:
        global _unanswered_at
        if not (is_off() or timer.is_known()):
            _unanswered_at = monotonic()
            gateway.link.poll()
            loop.call_later(_POLL_SECONDS, look)
        elif owed := timer.close():
            loop.call_later(owed, go_off, gateway, loop, seconds, is_off, act, setter, where, since)
        elif not is_off():
            act()

    if not timer.is_known() and monotonic() > _unanswered_at + _LOOPS_PATIENCE:
        gateway.link.wait(timer.is_known, monotonic() + _LOOPS_PATIENCE)
    look()


def outwait(
    gateway: Gateway,
    seconds: float,
    wait: Callable[[float], object],
    jobs: list[Any] | None = None,
    timer: Timer | None = None,
    subject: object = None,
) -> bool:
    """A thread's wait has run out. It goes on for the time that it is owed, and gives True if `wait` succeeds."""
    since = monotonic() - seconds
    while not are_green() and (owed := _settle(gateway, timer or _own_timer(gateway, seconds, since, jobs, subject))):
        timer = None
        _held_until.set(monotonic() + owed)
        if wait(owed):
            return True
    return False


def _owed_to_thread(gateway: Gateway, thread: Any, seconds: float, since: float) -> float:
    """A `threading.Timer` is held like an alarm of its maker's. A stall holds it too, unless it may be a watchdog.

    That is if a command is running, and the maker waits for more than reads. If it runs out amid a stall while a side
    effect has no answer, it goes off, and `overdue` parks the run.
    """
    own = gateway.steps.strands.of(thread)
    maker = own and own.maker()
    if not (maker and gateway.link.slot_waits.covered(maker.name, since)) or awaited.sets_itself(thread.function):
        return 0.0
    jobs, calls = awaited.by_strand(maker), gateway.link.slot_waits.covered(maker.name, since)
    awaits_calls = jobs != [] or any(call.makers[-1] == maker.name for call in calls)
    through_stalls = (awaits_calls and not any(call.is_effect for call in calls)) or not has_children()
    timer = Timer(gateway, seconds, since, maker, jobs, through_stalls=through_stalls)
    return _settle(gateway, timer, outwaits=not any(call.is_effect and call.ended == _NEVER for call in calls))


def hold_threads(gateway: Gateway, threading: Any) -> None:
    """Futures, queues, events, semaphores and barriers all wait on a condition."""

    @wrap(threading.Condition, "wait")
    def _(wait: Any, condition: Any, timeout: float | None = None) -> Any:
        if timeout and timeout > 0:
            _held_until.set(None)
        elif timeout and (left := (_held_until.get() or 0.0) - monotonic()) > 0:
            timeout = left  # It is the rest of the same deadline, as in `pool.map`.
        if (is_notified := with_alarm_held(gateway, wait, condition, timeout)) or not timeout:
            return is_notified
        since, thread = monotonic() - timeout, threading._active.get(get_ident())
        if isinstance(thread, threading.Timer) and condition is thread.finished._cond:
            while not are_green() and (owed := _owed_to_thread(gateway, thread, timeout, since)):
                if wait(condition, owed) or thread.finished.is_set():
                    return True
            gateway.on_timer()
            return False
        jobs, subject = awaited.by_thread(sys._getframe()), awaited.subject_of(sys._getframe(), condition)
        if are_green() or (timer := _own_timer(gateway, timeout, since, jobs, subject)).is_due:
            return False
        (waiter := allocate_lock()).acquire()  # Between two calls of `wait`, a notice could be lost.
        condition._waiters.append(waiter)
        state = condition._release_save()
        try:
            is_woken = outwait(gateway, timeout, lambda more: waiter.acquire(True, more), jobs, timer, subject)
            return is_woken or waiter.acquire(False)
        finally:
            condition._acquire_restore(state)
            with suppress(ValueError):
                condition._waiters.remove(waiter)

    is_alive = threading.Thread.is_alive

    @wrap(threading.Thread, "join")
    def _(join: Any, thread: Any, timeout: float | None = None) -> None:
        with_alarm_held(gateway, join, thread, timeout)
        if timeout and is_alive(thread):
            outwait(gateway, timeout, lambda more: join(thread, more) or not is_alive(thread), [thread])


def hold_processes(gateway: Gateway, connections: Any) -> None:
    """Joins of processes, and their queues and pipes, all come to `multiprocessing.connection.wait`."""

    @wrap(connections, "wait")
    def _(wait: Any, object_list: Any, timeout: float | None = None) -> Any:
        objects, since = list(object_list), monotonic()
        ready = wait(objects, timeout)
        while not ready and objects and timeout and (where := place()) and not are_green():
            children = sys.modules["multiprocessing.process"]._children.copy()
            jobs = [child for child in children if child.sentinel in objects]
            setter, subject = gateway.steps.strands.current(), None if jobs else objects[0]
            timer = Timer(gateway, timeout, since, setter, jobs or None, where, subject, through_stalls=False)
            if not (owed := _settle(gateway, timer)):
                break
            ready = wait(objects, owed)
        return ready


class Alarm:
    """The script's timer, if it rings once."""

    def __init__(self) -> None:
        self.seconds, self._since, self._due = 0.0, 0.0, _NEVER
        self._paused = 0.0

    def set(self, seconds: float, left: float | None = None) -> None:
        """Call before the timer is set or moved. With no `seconds`, it will not be held."""
        self.seconds, self._due = seconds, monotonic() + (left or seconds) if seconds > 0 else _NEVER
        self._since, self._paused = self._due - seconds, 0.0

    @contextmanager
    def held_if_fatal(self, gateway: Gateway) -> Iterator[None]:
        """Around a wait. An alarm with no handler has one only for that long, since it has to end stuck C code too."""
        is_fatal = get_ident() == gateway.steps.main_thread and _get_handler(_signal.SIGALRM) == _signal.SIG_DFL
        if not (is_fatal and gateway.may_hold_up) or gateway.steps.detached:
            yield
            return
        began = monotonic()
        _set_handler(_signal.SIGALRM, _Handler(gateway, _die))
        try:
            yield
            if monotonic() - began > LEAST_DELAY and (calls := gateway.link.slot_waits.covered(0, began)):
                stalled = Question(gateway, (monotonic() - began) * is_in_doubt(gateway, self.seconds), calls).wait()
                self._paused += min(monotonic() - began, stalled + slot_waits.lost(calls, began))
                self._due = max(self._due, self._since + self.seconds + self._paused)
                if self.is_set:  # Another thread may have cleared it.
                    _signal.setitimer(_signal.ITIMER_REAL, max(_MOMENT, self._due - monotonic()))
        finally:
            _set_handler(_signal.SIGALRM, _signal.SIG_DFL)

    @property
    def is_set(self) -> bool:
        return self._due < _NEVER

    def rings(self, gateway: Gateway, frame: FrameType | None) -> bool:
        """A SIGALRM has come. Whether the script's handler is to hear of it."""
        if monotonic() < self._due:
            return True
        self._due = _NEVER
        if not (is_in_doubt(gateway, self.seconds) or gateway.link.slot_waits.covered(0, self._since)):
            return True
        if frame and "pause" in frame.f_code.co_names and origin.is_users(frame.f_code.co_filename):
            return True  # `signal.pause` is over, whether or not a handler runs.
        jobs = awaited.at_signal(frame)
        if owed := _MOMENT if is_amid_message(frame) else time_owed(gateway, self.seconds, self._since, jobs):
            self._due = monotonic() + owed
            _signal.setitimer(_signal.ITIMER_REAL, owed)
        return not owed


alarm = Alarm()


def _die(number: int, _: object) -> None:
    _set_handler(number, _signal.SIG_DFL)
    _raise_signal(number)


def with_alarm_held(gateway: Gateway, wait: Callable[..., Any], /, *args: Any) -> Any:
    if not alarm.is_set:
        return wait(*args)
    with alarm.held_if_fatal(gateway):
        return wait(*args)


def is_amid_message(frame: FrameType | None) -> bool:
    """Whether a signal has found the main thread sending or reading."""
    while frame:
        module, function = frame.f_globals.get("__name__"), frame.f_code.co_qualname
        if module == "lookahead.script.link" and function in ("Link.queue", "Link.push", "Link._receive"):
            return True
        frame = frame.f_back
    return False


class _Handler:
    """The script is never shown one of these."""

    def __init__(self, gateway: Gateway, own: Any) -> None:
        self._gateway, self.own = gateway, own

    def __call__(self, number: int, frame: FrameType | None) -> None:
        try:
            if alarm.rings(self._gateway, frame):
                self.own(number, frame)
        except BaseException as error:
            hide_runtime_frames(error)
            raise


def hold_alarms(gateway: Gateway) -> None:
    def own(handler: Any) -> Any:
        return handler.own if type(handler) is _Handler else handler

    @wrap(_signal, "signal")
    def _(plain: Any, number: Any, handler: Any, /) -> Any:
        if number != _signal.SIGALRM:
            return plain(number, handler)
        # An event loop hears of a signal through a pipe, whatever its handler does.
        if callable(handler) and not str(getattr(handler, "__module__", "")).startswith(("asyncio.", "uvloop", "trio")):
            return own(plain(number, _Handler(gateway, handler)))
        alarm.set(0)
        return own(plain(number, handler))

    wrap(_signal, "getsignal")(lambda plain, number, /: own(plain(number)))
