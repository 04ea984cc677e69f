"""Clocks that read on replay as they did before, and then carry on.

The script's own readings are one series, and each library function has its own, so a library that reads a clock
more or less often on replay shifts nothing else. A series that runs out goes on with live readings.
"""

from __future__ import annotations

import sys
import time
from _thread import RLock, get_ident

from lookahead.script.inputs_hooks import RUNTIME, SCRIPT, package_of, replace
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import CodeType, FrameType
    from typing import Any

    from lookahead.script.inputs_hooks import Recorder

# These wait on the operating system until a deadline, so they need the machine's own clock.
_WAITERS = frozenset({
    RUNTIME, "anyio", "asyncio", "concurrent", "importlib", "multiprocessing", "queue", "selectors", "socket", "ssl",
    "subprocess", "threading", "trio",
})  # fmt: skip
# Once a series has had this many readings between two calls, those that come close together are saved as one run:
# its first value and its length. Each reading in a run is one tick after the last, so no interval is zero.
_EXACT_READINGS = 1000
_WINDOW_NS = 1_000_000
# A run lasts another window if it is busy, up to a length that grows with the runs before it.
_BUSY_READINGS, _GROWTH_NS, _LONGEST_RUN_NS = 10, 10_000, 50_000_000


class _Series:
    """One caller's readings of one clock. Its times are by the machine's clock, and `shift` makes them the run's."""

    __slots__ = ("at", "began", "kind", "left", "renewed", "runs", "shift", "until")

    def __init__(self, kind: str) -> None:
        self.kind = kind
        self.runs = self.at = self.shift = 0
        self.began = self.renewed = self.until = 0  # Of the live run in progress.
        self.left = 0  # Readings left in the run being replayed.


class _Clock:
    def __init__(self, name: str, real: Callable[[], int], recorder: Recorder, *, tick: int, steady: bool) -> None:
        self._name, self._real, self._recorder, self._tick, self._steady = name, real, recorder, tick, steady
        self.thread: int | None = get_ident()  # The one whose readings are recorded.
        self._offset: int | None = None if steady else 0  # From this machine's clock to the run's.
        self._callers: dict[CodeType, _Series | None] = {}
        self._script = _Series(f"clock.{name}")
        self._users: dict[str, Any] | None = None  # The globals of the user's module that read it last.
        self.used: list[_Series] = []
        self._lock = RLock()

    def reader(self, depth: int, *, for_waiters: bool = False, seconds: bool = False) -> Callable[[], Any]:
        """A function that gives nanoseconds, or `seconds`, to the code `depth` frames above it."""
        real, script, tick = self._real, self._script, self._tick

        def read() -> float:
            now = real()
            # Finding the caller is most of a reading's cost, so a run of the script's serves whoever asks.
            if (
                now < script.until
                and script.at <= now
                and get_ident() == self.thread
                and not (for_waiters and _caller(depth).f_globals is not self._users)
            ):
                script.at = at = script.at + tick
                now = at + script.shift
            else:
                now = self._read(now, depth + 1, for_waiters)
            return now / 1e9 if seconds else now

        return read

    def _read(self, now: int, depth: int, for_waiters: bool) -> int:
        series, ours = self._script, get_ident() == self.thread
        if for_waiters or not (ours and (series.left or self._goes_on(series, now))):
            frame = _caller(depth)
            if frame.f_globals is not self._users:
                try:
                    found = self._callers[code := frame.f_code]
                except KeyError:
                    found = self._callers[code] = self._series_of(frame)
                if found is None:
                    return now
                if found is series and "__file__" in frame.f_globals:
                    self._users = frame.f_globals
                series = found
        if not ours:
            return self._read_elsewhere(series, now)
        if series.left:
            series.left -= 1
        elif not self._goes_on(series, now):
            return self._begin_run(series)
        series.at += self._tick
        return series.at + series.shift

    def _read_elsewhere(self, series: _Series, now: int) -> int:
        """On another thread, each of the script's first readings after a call is saved by itself."""
        if series is self._script and self.thread is not None:
            strand = self._recorder.strands.current()
            strand.readings += 1
            if strand.readings <= _EXACT_READINGS:
                return self._saved(series.kind, now)[0]
        return now + (self._offset or 0)

    def _goes_on(self, series: _Series, now: int) -> bool:
        if not series.until or now < series.began:
            return False
        if (
            series.until <= now < series.until + _WINDOW_NS
            and series.at - series.renewed >= _BUSY_READINGS * self._tick
            and now - series.began < min((series.runs - _EXACT_READINGS) * _GROWTH_NS, _LONGEST_RUN_NS)
        ):
            series.renewed, series.until = series.at, now + _WINDOW_NS
        return now < series.until

    def stamp(self) -> None:
        """Save the time, so that a resumed run goes on from here though it has skipped the wait."""
        self._saved(f"clock.{self._name}.stamp", self._real())

    def flush(self) -> None:
        for series in self.used:
            if series.until:
                self._end_run(series)

    def step(self) -> None:
        self.flush()
        for series in self.used:
            series.runs = series.left = 0
        self.used.clear()

    def _series_of(self, frame: FrameType) -> _Series | None:
        package, function = package_of(frame), frame.f_code.co_qualname
        if package == SCRIPT:
            return self._script
        if package in _WAITERS or function == "<module>":  # A runner imports some libraries in advance.
            return None
        return _Series(f"clock.{self._name}.{package}.{function}")

    def _begin_run(self, series: _Series) -> int:
        self._end_run(series)
        if not series.runs:
            self.used.append(series)
        series.runs += 1
        series.at = now = self._real()
        value, live = self._saved(series.kind, now)
        series.shift = value - now
        if series.runs > _EXACT_READINGS:
            if live:
                series.began, series.renewed, series.until = now, now, now + _WINDOW_NS
            else:
                series.left = self._recorder.recorded(f"{series.kind}+", int)
        return value

    def _end_run(self, series: _Series) -> None:
        with self._lock:
            until, series.until = series.until, 0
        if until:
            self._recorder.recorded(f"{series.kind}+", lambda: (series.at - series.began) // self._tick)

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
        self._wall = _Clock("wall", time.time_ns, recorder, tick=250, steady=False)  # The least that a float shows.
        self._calendar = _Clock("calendar", time.time_ns, recorder, tick=1000, steady=False)
        self._monotonic = _Clock("monotonic", time.monotonic_ns, recorder, tick=10, steady=True)
        self._counter = self._monotonic
        if time.get_clock_info("perf_counter").implementation != time.get_clock_info("monotonic").implementation:
            self._counter = _Clock("counter", time.perf_counter_ns, recorder, tick=10, steady=True)
        self._cpu = _Clock("cpu", time.process_time_ns, recorder, tick=10, steady=True)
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
        if self._wall.thread is not None:
            for clock in self._all:
                if clock.used:
                    clock.flush()

    def run_free(self) -> None:
        for clock in self._all:
            clock.thread = None

    def _replace_calendar(self) -> None:
        localtime, strftime, asctime = time.localtime, time.strftime, time.asctime
        read = self._calendar.reader(2)

        def from_seconds(convert: Callable[[float], Any]) -> Callable[..., Any]:
            return lambda seconds=None, /: convert(read() / 1e9 if seconds is None else seconds)

        for name in ("localtime", "gmtime", "ctime"):
            replace(time, name, from_seconds(getattr(time, name)))
        replace(time, "strftime", lambda format, /, *when: strftime(format, *when or [localtime(read() / 1e9)]))
        replace(time, "asctime", lambda *when: asctime(*when or [localtime(read() / 1e9)]))

    def _replace_now(self, module: Any) -> None:
        """The classes stay the same ones, so `isinstance`, pickles and C extensions see no change."""
        import gc

        utcnow, read = vars(module.datetime)["utcnow"], self._calendar.reader(2)

        def now(cls: Any, /, tz: Any = None) -> Any:
            return cls.fromtimestamp(read() // 1000 / 1e6, tz)

        def today(cls: Any, /) -> Any:
            return cls.fromtimestamp(read() / 1e9)

        def in_utc(cls: Any, /) -> Any:
            if sys.version_info >= (3, 12):
                import warnings

                with warnings.catch_warnings(record=True, action="always") as deprecations:
                    utcnow(cls)
                for deprecation in deprecations:
                    warnings.warn(deprecation.message, stacklevel=2)
            return cls.fromtimestamp(read() / 1e9, module.UTC).replace(tzinfo=None)

        for owner, name, function in (
            (module.datetime, "now", now),
            (module.datetime, "utcnow", in_utc),
            (module.date, "today", today),
        ):
            function.__name__, function.__qualname__ = name, f"{owner.__name__}.{name}"
            gc.get_referents(vars(owner))[0][name] = classmethod(function)  # The dict behind the read-only view.
        getattr(sys, "_clear_internal_caches", sys._clear_type_cache)()


def _caller(depth: int) -> FrameType:
    """The frame `depth` above the one that asks. C code, such as an exit handler, has none."""
    try:
        return sys._getframe(depth + 1)
    except ValueError:
        return sys._getframe()


def _replace_readings(name: str, clock: _Clock) -> None:
    for_waiters = name == "monotonic"
    replace(time, name, clock.reader(1, for_waiters=for_waiters, seconds=True))
    replace(time, f"{name}_ns", clock.reader(1, for_waiters=for_waiters))
