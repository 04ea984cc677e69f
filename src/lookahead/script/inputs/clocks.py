"""Clocks that read on replay as they did before, and then carry on.

The script's own readings are one series, and each library function has its own, so a library that reads a clock
more or less often on replay shifts nothing else. A series that runs out goes on with live readings.
"""

from __future__ import annotations

import sys
import time
from _thread import get_ident
from itertools import repeat, starmap

from lookahead.script.inputs.hooks import RUNTIME, SCRIPT, package_of, replace
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import CodeType, FrameType
    from typing import Any, ClassVar

    from lookahead.script.inputs.hooks import Recorder

# These wait on the operating system until a deadline, so they need the machine's own clock.
_WAITERS = frozenset({
    RUNTIME, "anyio", "asyncio", "concurrent", "importlib", "multiprocessing", "queue", "selectors", "socket", "ssl",
    "subprocess", "threading", "trio",
})  # fmt: skip
# Once a series has had this many readings between two calls, those that come close together are saved as one run:
# its first value and its length. Each reading in a run is one tick after the last, so no interval is zero.
_EXACT_READINGS = 1000
_WINDOW = 0.001
# A run lasts another window if it is busy, up to a length that grows with the runs before it.
_BUSY_READINGS, _GROWTH, _LONGEST_RUN = 10, 0.00001, 0.05


class _Series:
    """One caller's readings of one clock."""

    __slots__ = ("base", "began", "count", "first", "kind", "left", "renewed", "runs", "until")

    def __init__(self, kind: str) -> None:
        self.kind = kind
        self.runs = 0
        self.first, self.base = 0, 0.0  # The first reading of the run in progress, in nanoseconds and in seconds.
        self.count = self.renewed = 0.0  # Its readings since then, and by its last renewal. Floats are quickest.
        self.began = self.until = 0.0  # If it is live, by the machine's clock.
        self.left = 0  # If it is being replayed, the readings to come.


class _Clock:
    live: ClassVar[dict[_Series, _Clock]] = {}  # The series of all clocks that are in a live run.

    def __init__(self, name: str, source: str, recorder: Recorder, *, tick: int, steady: bool, grain: int = 1) -> None:
        """`source` is its function in `time`. Readings are multiples of `grain`, in nanoseconds like `tick`."""
        self._name, self._recorder, self._tick, self._steady = name, recorder, tick, steady
        self._real: Callable[[], int] = getattr(time, f"{source}_ns")
        self._seconds: Callable[[], float] = getattr(time, source)
        self._step, self._grain = tick / 1e9, grain
        self.thread: int | None = get_ident()  # The one whose readings are recorded.
        self.on_first_run: Callable[[], object] | None = None
        self._offset: int | None = None if steady else 0  # From this machine's clock to the run's.
        self._callers: dict[int, tuple[_Series | None, CodeType]] = {}  # By address: a code's own hash reads it all.
        self._script = _Series(f"clock.{name}")
        self._users: dict[str, Any] | None = None  # The globals of the user's module that read it last.
        self.used: list[_Series] = []

    def reader(self, depth: int, *, for_waiters: bool = False, seconds: bool = False) -> Callable[..., Any]:
        """A function that gives nanoseconds, or `seconds`, to the code `depth` frames above it.

        Finding that code is most of a reading's cost, so a live run of the script's serves whoever asks. One that is
        `for_waiters` too can do so only if it is passed the caller's globals.
        """
        clock, script, tick, step = self._seconds, self._script, self._tick, self._step

        def read(caller: object = None, /) -> float:
            ahead = (count := script.count + 1.0) * step
            if (
                script.began + ahead <= clock() < script.until
                and get_ident() == self.thread
                and (caller is self._users if for_waiters else caller is None)
            ):
                script.count = count
                return script.base + ahead if seconds else script.first + int(count) * tick
            if not (caller is None or (for_waiters and type(caller) is dict)):
                clock(caller)  # type: ignore[call-arg]  # For its error.
            found = self._advance(depth + 1, for_waiters)
            if isinstance(found, int):
                return found / 1e9 if seconds else found
            return found.base + found.count * step if seconds else found.first + int(found.count) * tick

        return read

    def _advance(self, depth: int, for_waiters: bool) -> _Series | int:
        """The caller's series, moved on to its next reading. For a reading that is in none, its nanoseconds."""
        series, ours = self._script, get_ident() == self.thread
        if for_waiters or not (ours and (series.left or (series.until and self._goes_on(series)))):
            if (found := self._find_series(depth + 1)) is None:
                return self._real()
            series = found
        if not ours:
            return self._read_elsewhere(series, self._real())
        if series.left:
            series.left -= 1
        elif not (series.until and self._goes_on(series)):
            self._begin_run(series)
            return series
        series.count += 1
        return series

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

    def _read_elsewhere(self, series: _Series, now: int) -> int:
        """On another thread, each of the script's first readings after a call is saved by itself."""
        if series is self._script and self.thread is not None:
            strand = self._recorder.strands.current()
            strand.readings += 1
            if strand.readings <= _EXACT_READINGS:
                return self._saved(series.kind, now)[0]
        return now + (self._offset or 0)

    def _goes_on(self, series: _Series) -> bool:
        """Whether a live run may give another reading. If it is read more often than it ticks, this waits."""
        while (now := self._seconds()) < series.began + (series.count + 1) * self._step:
            if now < series.began:
                return False
        if (
            series.until <= now < series.until + _WINDOW
            and series.count - series.renewed >= _BUSY_READINGS
            and now - series.began < min((series.runs - _EXACT_READINGS) * _GROWTH, _LONGEST_RUN)
        ):
            series.renewed, series.until = series.count, now + _WINDOW
        return now < series.until

    def stamp(self) -> None:
        """Save the time, so that a resumed run goes on from here though it has skipped the wait."""
        self._saved(f"clock.{self._name}.stamp", self._real())

    def step(self) -> None:
        for series in self.used:
            self.end_run(series)
            series.runs = series.left = 0
        self.used.clear()

    def _series_of(self, frame: FrameType) -> _Series | None:
        package, function = package_of(frame), frame.f_code.co_qualname
        if package == SCRIPT:
            return self._script
        if package in _WAITERS or function == "<module>":  # A runner imports some libraries in advance.
            return None
        return _Series(f"clock.{self._name}.{package}.{function}")

    def _begin_run(self, series: _Series) -> None:
        self.end_run(series)
        if not series.runs:
            self.used.append(series)
        series.runs += 1
        now, began = self._real(), self._seconds()
        now -= now % self._grain
        series.first, live = self._saved(series.kind, now)
        series.base, series.count, series.renewed = series.first / 1e9, 0.0, 0.0
        if series.runs <= _EXACT_READINGS:
            return
        if not live:
            series.left = self._recorder.recorded(f"{series.kind}+", int)
            return
        if series is self._script and self.on_first_run:
            self.on_first_run()
            self.on_first_run = None
        self.live[series] = self
        series.began, series.until = began, began + _WINDOW

    def end_run(self, series: _Series) -> None:
        if series.until and self.live.pop(series, None) is not None:
            series.until = 0.0
            self._recorder.recorded(f"{series.kind}+", lambda: int(series.count))

    def _saved(self, kind: str, now: int) -> tuple[int, bool]:
        """A reading through the record, and whether it is a new one."""
        fresh = now + (self._offset or 0)
        value = self._recorder.recorded(kind, lambda: fresh)
        if self._steady and (self._offset is None or value > fresh):
            self._offset = value - now
        return value, value is fresh


class Clocks:
    """Creating it replaces the clocks in `time` and `datetime`."""

    def __init__(self, recorder: Recorder) -> None:
        self._wall = _Clock("wall", "time", recorder, tick=250, steady=False)  # The least that a float shows.
        self._calendar = _Clock("calendar", "time", recorder, tick=1000, steady=False, grain=1000)
        self._monotonic = _Clock("monotonic", "monotonic", recorder, tick=10, steady=True)
        self._counter = self._monotonic
        if time.get_clock_info("perf_counter").implementation != time.get_clock_info("monotonic").implementation:
            self._counter = _Clock("counter", "perf_counter", recorder, tick=10, steady=True)
        self._cpu = _Clock("cpu", "process_time", recorder, tick=10, steady=True)
        named = {"time": self._wall, "monotonic": self._monotonic, "perf_counter": self._counter}
        named["process_time"] = self._cpu
        self._all = (self._calendar, *dict.fromkeys(named.values()))
        self._monotonic.stamp()
        for name, clock in named.items():
            _replace_readings(name, clock)
        if sessions := sys.modules.get("requests.sessions"):  # Imported in advance by a runner.
            sessions.preferred_clock = time.time  # type: ignore[attr-defined]
        self._replace_calendar()
        when_imported("datetime", self._replace_now)

    def step(self, stamp: bool) -> None:
        if self._wall.thread == get_ident():
            for clock in self._all:
                if clock.used:
                    clock.step()
            if stamp:
                self._monotonic.stamp()

    def flush(self) -> None:
        """Another thread must not end a run: its length would be saved among that thread's inputs."""
        if _Clock.live and self._wall.thread == get_ident():
            for series, clock in list(_Clock.live.items()):
                clock.end_run(series)

    def run_free(self) -> None:
        for clock in self._all:
            clock.thread = None

    def _replace_calendar(self) -> None:
        localtime, strftime, asctime = time.localtime, time.strftime, time.asctime
        read = self._calendar.reader(2, seconds=True)

        def from_seconds(convert: Callable[[float], Any]) -> Callable[..., Any]:
            return lambda seconds=None, /: convert(read() if seconds is None else seconds)

        for name in ("localtime", "gmtime", "ctime"):
            replace(time, name, from_seconds(getattr(time, name)))
        replace(time, "strftime", lambda format, /, *when: strftime(format, *when or [localtime(read())]))
        replace(time, "asctime", lambda *when: asctime(*when or [localtime(read())]))

    def _replace_now(self, module: Any) -> None:
        """The classes stay the same ones, so `isinstance`, pickles and C extensions see no change."""
        import gc

        utcnow, read = vars(module.datetime)["utcnow"], self._calendar.reader(2, seconds=True)

        def now(cls: Any, /, tz: Any = None) -> Any:
            return cls.fromtimestamp(read(), tz)

        def today(cls: Any, /) -> Any:
            return cls.fromtimestamp(read())

        def in_utc(cls: Any, /) -> Any:
            if sys.version_info >= (3, 12):
                import warnings

                with warnings.catch_warnings(record=True, action="always") as deprecations:
                    utcnow(cls)
                for deprecation in deprecations:
                    warnings.warn(deprecation.message, stacklevel=2)
            return cls.fromtimestamp(read(), module.UTC).replace(tzinfo=None)

        for owner, name, function in (
            (module.datetime, "now", now),
            (module.datetime, "utcnow", in_utc),
            (module.date, "today", today),
        ):
            function.__name__, function.__qualname__ = name, f"{owner.__name__}.{name}"
            gc.get_referents(vars(owner))[0][name] = classmethod(function)  # The dict behind the read-only view.
        getattr(sys, "_clear_internal_caches", sys._clear_type_cache)()


def _replace_readings(name: str, clock: _Clock) -> None:
    for_waiters = name == "monotonic"
    stand_ins = [
        replace(time, name + unit, clock.reader(1, for_waiters=for_waiters, seconds=not unit)) for unit in ("", "_ns")
    ]

    def pass_globals() -> None:
        """Called from C, `globals` gives the caller's, for a quarter of what `sys._getframe` costs when audited."""
        for stand_in in stand_ins:
            stand_in.call_through(map(stand_in.__func__, starmap(globals, repeat(()))).__next__)

    if for_waiters:
        clock.on_first_run = pass_globals
