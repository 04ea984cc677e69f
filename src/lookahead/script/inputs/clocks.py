"""Clocks that tell the true time, read on replay as they did before, and then carry on.

The script's own readings are one series, and each library function has its own, so a library that reads a clock
more or less often on replay shifts nothing else. A series that runs out goes on with live readings. A series' first
readings between two calls are saved one by one, and the rest in compressed blocks.

To a monotonic clock, a crash is a pause: it counts the time for which the run was down, so that whatever the script
expects to expire does. `downtime` says how that is measured.
"""

from __future__ import annotations

import sys
import time
from functools import partial
from itertools import repeat, starmap

from lookahead.core.built_ins import target_of
from lookahead.core.errors import say
from lookahead.process import forks
from lookahead.process.threads import RLock, get_ident
from lookahead.record.older import Lacks
from lookahead.script.boundary import overdue
from lookahead.script.inputs import calendar_functions, downtime, library_deadlines
from lookahead.script.inputs.hooks import RUNTIME, SCRIPT, package_of
from lookahead.script.patches import replace
from lookahead.transport import in_own_transport

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import CodeType, FrameType
    from typing import Any, ClassVar, NoReturn

    from lookahead.script.inputs.hooks import Recorder

# These wait on the operating system until a deadline, so they need the machine's own clock.
_WAITERS = frozenset({
    RUNTIME, "anyio", "asyncio", "concurrent", "eventlet", "gevent", "importlib", "multiprocessing", "queue",
    "selectors", "socket", "ssl", "subprocess", "threading", "trio",
})  # fmt: skip
# These read the time to sign a request. On a thread, one that a resume sends again needs a fresh signature.
_SIGNERS = frozenset({"aiobotocore", "authlib", "azure", "botocore", "google", "jose", "jwt", "minio", "oauthlib"})
_CPU_CLOCKS = "cpu", "thread"
_LOOP = "asyncio.BaseEventLoop.time"
_SINGLE_READINGS = 1000
_BLOCK_READINGS = 1 << 14
_MOST_BYTES = 16 << 20  # Of one attempt's blocks. Later readings are true, but a replay reads the clock afresh.
_STEPS_OF_A_CALL, _SUBTRACT = 2, 10  # A tool and its request; the argument of `BINARY_OP`.
_LOOKS_INSTANT = (
    "this script seems to time its calls, and those that start early look instant. For true times, use --sequential"
)
_NOBODY = object()
_saving = RLock()


class _NotSaved(Exception):
    pass


def _is_scripts(frame: FrameType | None) -> bool:
    return frame is not None and package_of(frame) == SCRIPT


def _not_saved() -> NoReturn:
    raise _NotSaved


class _Series:
    """One caller's readings of one clock, since the last call."""

    __slots__ = ("count", "is_live", "keep", "kind", "may_keep_deadline", "package", "saved", "unsaved")

    def __init__(self, kind: str, package: str = SCRIPT, may_keep_deadline: bool = False) -> None:
        self.kind, self.package, self.may_keep_deadline = kind, package, may_keep_deadline
        self.keep: Callable[[bytes], None] | None = None  # For another thread's blocks.
        self.count = 0  # Of the readings that are saved one by one.
        self.saved: list[int] = []  # What is left of the block that is being replayed, last reading first.
        self.unsaved: list[int] = []
        self.is_live = False  # The record has no more blocks for it.


class _Clock:
    room: ClassVar[int] = _MOST_BYTES
    has_told: ClassVar[bool] = False

    def __init__(self, name: str, source: str, recorder: Recorder, *, steady: bool) -> None:
        """`source` is its function in `time`. A `steady` clock never goes back, even across a resume."""
        self._name, self._recorder, self._steady = name, recorder, steady
        self._real: Callable[[], int] = getattr(time, f"{source}_ns")
        self.thread: int | None = get_ident()  # The one whose readings are all recorded.
        self.stand_ins: list[Any] = []  # Those that are yet to pass their caller's globals.
        self._offset = 0  # From this machine's clock to the run's.
        self._callers: dict[int, tuple[_Series | None, CodeType]] = {}  # By address: a code's own hash reads it all.
        self._script = _Series(f"clock.{name}")
        self._loop = _Series(f"clock.{name}.{_LOOP}")
        self.elsewhere: dict[object, _Series] = {}  # The busy series of other threads.
        self._users: dict[str, Any] | None = None  # The globals of the user's module that read it last.
        self._busy_caller: object = _NOBODY  # Whose readings go straight into the script's next block.
        self.used: list[_Series] = []
        self._calls: tuple[int, int] | None = None  # The early calls and the steps before the script's last reading.
        self._deadlines = library_deadlines.Clock(recorder)

    def carry_on(self) -> None:
        """Make a monotonic clock go on from where an earlier attempt's was. Call before `time` is changed."""
        self._offset = downtime.offset(self._recorder, self._name, self._real(), time.time_ns(), time.monotonic_ns())

    def reader(self, depth: int, unit: float = 0) -> Callable[..., Any]:
        """A function that gives the time to the code `depth` frames above it: in nanoseconds, or in `unit`s of them.

        Finding that code is most of a reading's cost, so a busy loop's readings bring their caller's globals along.
        """
        real, unsaved = self._real, self._script.unsaved

        def read(caller: object = None, /) -> float:
            if caller is self._busy_caller and get_ident() == self.thread and len(unsaved) < _BLOCK_READINGS:
                unsaved.append(now := real() + self._offset)
            else:
                now = self._read(depth + 1, caller)
            return now / unit if unit else now

        return read

    def _read(self, depth: int, caller: object) -> int:
        if caller is not None and (self.stand_ins or type(caller) is not dict):
            self._real(caller)  # type: ignore[call-arg]  # For its error.
        if caller is None and self._script.count == _SINGLE_READINGS and get_ident() == self.thread:
            series: _Series | None = self._script  # A busy calendar cannot afford to ask who reads it.
        else:
            series = self._script if caller is not None and caller is self._users else self._find_series(depth + 1)
        if series is None:
            return self._real()
        if self._name not in _CPU_CLOCKS:
            forks.end_if_sealed()  # The kernel lets the monotonic clock through.
        if series is self._loop and not _is_scripts(sys._getframe(depth).f_back):
            return self._real() + self._offset  # The loop's deadlines have to go by the clock that the script sees.
        if series.may_keep_deadline and self.thread is not None and not in_own_transport.get():
            return self._deadlines.hold(sys._getframe(depth), self._read_series(series, caller))
        if series is self._script and self._name not in _CPU_CLOCKS and self.thread is not None:
            self._note_timing(depth + 1)
        is_heard = self._recorder.overdue.hears_clocks and self.thread is not None
        if not (is_heard and series in (self._script, self._loop)) or self._name in _CPU_CLOCKS:
            return self._read_series(series, caller)
        self._recorder.overdue.read_clock()
        now, reading = self._real() + self._offset, self._read_series(series, caller)
        self._recorder.overdue.deadlines.check(reading, max(0, now - reading) / 1e9, self._name == "calendar")
        if self._recorder.overdue.deadlines.is_at_stake:
            self._busy_caller = _NOBODY
        return reading

    def _note_timing(self, depth: int) -> None:
        """Tell the user once if two readings enclose a single call that began early, in code that subtracts."""
        before, self._calls = self._calls, (now := (self._recorder.link.early_calls, self._recorder.steps.count))
        if not before or now[0] == before[0] or now[1] - before[1] > _STEPS_OF_A_CALL or _Clock.has_told:
            return
        from opcode import opmap

        if bytes([opmap["BINARY_OP"], _SUBTRACT]) in sys._getframe(depth).f_code.co_code:
            _Clock.has_told = True
            say(_LOOKS_INSTANT)

    def _read_series(self, series: _Series, caller: object) -> int:
        if get_ident() != self.thread:
            return self._read_elsewhere(series)
        if series.count == _SINGLE_READINGS:
            return self._read_in_block(series, caller)
        if not series.count:
            self.used.append(series)
        series.count += 1
        if series.count == _SINGLE_READINGS and series is self._script:
            self._pass_globals()
        return self._read_singly(series)

    def _read_singly(self, series: _Series) -> int:
        return self._not_before(self._recorder.recorded(series.kind, lambda: self._real() + self._offset))

    def _read_in_block(self, series: _Series, caller: object) -> int:
        if not (series.saved or series.is_live):
            self._load_block(series)
        if series.saved:
            return series.saved.pop()
        if len(series.unsaved) >= _BLOCK_READINGS:
            self.save_block(series)
        if series is self._script and (caller is None or caller is self._users) and not overdue.waiting:
            self._busy_caller = caller
        series.unsaved.append(now := self._real() + self._offset)
        return now

    def _load_block(self, series: _Series) -> None:
        from lookahead.script.inputs import readings

        try:
            series.saved = readings.unpack(self._recorder.recorded(f"{series.kind}*", _not_saved))[::-1]
            self._not_before(series.saved[0])
        except _NotSaved:
            series.is_live = True

    def save_block(self, series: _Series) -> None:
        if series.unsaved:
            from lookahead.script.inputs import readings

            with _saving:
                taken = series.unsaved[:]
                del series.unsaved[: len(taken)]  # Its own thread may be adding more.
                if taken and _Clock.room > 0:
                    _Clock.room -= len(block := readings.pack(taken))
                    series.keep(block) if series.keep else self._recorder.recorded(f"{series.kind}*", lambda: block)

    def _not_before(self, reading: int) -> int:
        """Another machine's wall clock may be behind the last one's, and a new process has used no CPU."""
        if self._steady:
            self._offset = max(self._offset, reading - self._real())
        return reading

    def _read_elsewhere(self, series: _Series) -> int:
        """Another thread's readings. A transport's, and those of a thread with no user's code, are not saved."""
        strands, package = self._recorder.strands, series.package
        strand, call = strands.current(), strands.scope.get().number
        is_stamp = package in (SCRIPT, "email", "logging")
        may_sign = package in _SIGNERS and not (series.may_keep_deadline and self._steady)
        is_scripts = not may_sign and not in_own_transport.get() and strand.works_for_script()
        if self.thread is None or not (is_stamp or is_scripts):
            return self._real() + self._offset
        if series is self._script or package == "email":
            strand.readings += 1
            kind, count = series.kind, strand.readings
        else:  # As on the main thread, a library that reads more or less often on replay shifts nothing later.
            kind = f"{series.kind}#{strand.counts.get(('step', call), 0)}"
            count = strand.next(call, kind)
        if count <= _SINGLE_READINGS:
            return self._not_before(self._recorder.recorded(kind, lambda: self._real() + self._offset))
        if (own := self.elsewhere.get((strand.name, call, kind))) is None:
            own = self.elsewhere[strand.name, call, kind] = _Series(kind)
            own.keep = self._recorder.keeper(f"{kind}*")
        return self._read_in_block(own, _NOBODY)

    def step(self) -> None:
        self._busy_caller = _NOBODY
        for series in self.used:
            self.save_block(series)
            series.count, series.saved, series.is_live = 0, [], False
        self.used.clear()

    def _pass_globals(self) -> None:
        """Called from C, `globals` gives the caller's, for a quarter of what `sys._getframe` costs when audited."""
        while self.stand_ins:
            target = target_of(self.stand_ins.pop())
            target.__call__ = map(target.__call__, starmap(globals, repeat(()))).__next__

    def _find_series(self, depth: int) -> _Series | None:
        try:
            frame = sys._getframe(depth)
        except ValueError:  # C code, such as an exit handler, has no frame.
            return None
        if frame.f_globals is self._users:
            return self._script
        if (known := self._callers.get(object.__hash__(code := frame.f_code))) is None:
            known = self._callers[object.__hash__(code)] = self._series_of(frame), code
        if known[0] is self._script and "__file__" in frame.f_globals:
            self._users = frame.f_globals
        return known[0]

    def _series_of(self, frame: FrameType) -> _Series | None:
        package, function = package_of(frame), frame.f_code.co_qualname
        if package == SCRIPT:
            return self._script
        if f"{package}.{function}" == _LOOP:
            return self._loop
        if package in _WAITERS or function == "<module>":  # A runner imports some libraries in advance.
            return None
        may_keep_deadline = self._name not in _CPU_CLOCKS and library_deadlines.may_keep_one(frame.f_code)
        return _Series(f"clock.{self._name}.{package}.{function}", package, may_keep_deadline)


def _read_by_number(recorder: Recorder, real: Any, readers: dict[int, Callable[[], float]], /, *args: Any) -> Any:
    now = real(*args)
    if read := readers.get(args[0]):
        return read()
    return recorder.recorded(f"clock.{args[0]}", lambda: now) if _is_scripts(sys._getframe(1)) else now


class Clocks:
    """Creating it replaces the clocks in `time` and `datetime`."""

    def __init__(self, recorder: Recorder, lacks: Lacks) -> None:
        """A run that began before 0.3.0 has no readings of `clock_gettime`, which must not use up the others."""
        wall = self._wall = _Clock("wall", "time", recorder, steady=False)
        monotonic = counter = _Clock("monotonic", "monotonic", recorder, steady=True)
        monotonic.carry_on()
        if time.get_clock_info("perf_counter").implementation != time.get_clock_info("monotonic").implementation:
            counter = _Clock("counter", "perf_counter", recorder, steady=True)
            counter.carry_on()
        cpu = _Clock("cpu", "process_time", recorder, steady=True)
        thread = _Clock("thread", "thread_time", recorder, steady=True)
        calendar = _Clock("calendar", "time", recorder, steady=False)
        self._all = tuple(dict.fromkeys((wall, monotonic, counter, cpu, thread, calendar)))
        calendar_functions.install(calendar.reader(2))
        named = {"time": wall, "monotonic": monotonic, "perf_counter": counter, "process_time": cpu}
        for name, clock in (named | {"thread_time": thread}).items():
            clock.stand_ins += replace(time, name, clock.reader(1, 1e9)), replace(time, f"{name}_ns", clock.reader(1))
        numbered = {
            time.CLOCK_REALTIME: wall, time.CLOCK_MONOTONIC: monotonic,
            time.CLOCK_PROCESS_CPUTIME_ID: cpu, time.CLOCK_THREAD_CPUTIME_ID: thread,
        }  # fmt: skip
        for name, unit in () if lacks.clock_gettime else (("clock_gettime", 1e9), ("clock_gettime_ns", 0)):
            readers = {number: clock.reader(2, unit) for number, clock in numbered.items()}
            replace(time, name, partial(_read_by_number, recorder, getattr(time, name), readers))
        if sessions := sys.modules.get("requests.sessions"):  # Imported in advance by a runner.
            sessions.preferred_clock = time.time  # type: ignore[attr-defined]

    def step(self) -> None:
        if self._wall.thread == get_ident():
            for clock in self._all:
                if clock.used:
                    clock.step()

    def flush(self) -> None:
        """Only the main thread can save its own blocks, since their place in the record moves on with it."""
        for clock in self._all:
            for series in clock.used if self._wall.thread == get_ident() else ():
                clock.save_block(series)
            for series in list(clock.elsewhere.values()) if clock.elsewhere and clock.thread else ():
                clock.save_block(series)

    def watch(self) -> None:
        """Have a busy loop's next reading take the slow way, on which `overdue` hears of it."""
        for clock in self._all:
            clock._busy_caller = _NOBODY

    def let_go(self) -> None:
        for clock in self._all:
            clock._users, clock._busy_caller = None, _NOBODY

    def run_free(self) -> None:
        for clock in self._all:
            clock.thread = None
