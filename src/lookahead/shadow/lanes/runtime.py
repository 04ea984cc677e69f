"""What marked functions, requests and sleeps do in a lane."""

from __future__ import annotations

import contextlib
import inspect
import sys
from collections.abc import AsyncIterator, Callable, Iterator
from types import AsyncGeneratorType, CoroutineType, FrameType, GeneratorType
from typing import TYPE_CHECKING, Any

from lookahead import transport
from lookahead.core import iterators
from lookahead.core.marks import ANYTHING, Tool
from lookahead.core.messages import Call, Head, Part, Request
from lookahead.process.threads import pause
from lookahead.shadow import pauses
from lookahead.shadow.libraries import threads
from lookahead.shadow.processes.fork import Scene
from lookahead.shadow.state import MADE_UP, Body, S, cpu_time
from lookahead.shadow.tools import ShadowRuntime, resources
from lookahead.shadow.values import Blocked
from lookahead.transport import digests, telemetry

if TYPE_CHECKING:
    from lookahead.core.marks import Exchange
    from lookahead.shadow.errands.orders import Errand

_BLOCKED = 0.04
_RECEIPT = b'{"id": "%s"}' % MADE_UP.encode()
_JSON = ("Content-Type", "application/json"), ("Content-Length", str(len(_RECEIPT)))
_SUCCESS = (Part("", 0, _RECEIPT, True, Head(200, "OK", _JSON)),)


class _Outcome(str):
    """The value of a side effect that was not run. It is true, and so is any part of it. No request may quote it."""

    def __getattr__(self, name: str) -> _Outcome:
        if name.startswith("_"):
            raise AttributeError(name)
        return self

    def __getitem__(self, _: object) -> _Outcome:
        return self

    def __call__(self, *_: object, **__: object) -> _Outcome:
        return self


def _idleness() -> tuple[float, int]:
    """Return a clock that runs only while this process does not, and how often the process has blocked."""
    return pauses.wall_time() - cpu_time(), pauses.times_blocked()


def frames() -> Iterator[FrameType]:
    frame: FrameType | None = sys._getframe()
    while frame := frame and frame.f_back:
        yield frame


class _Call(Body):
    def __init__(self, tool: Tool, reads: tuple[str, ...] | None, given: list[Any], line: str) -> None:
        super().__init__(tool, reads, given)
        self.line = line  # From which the script has called it.


class _Inherited(_Call):
    """The tool that the script was in at the fork. Its mark holds only below the frame that was running it."""

    def __init__(self, tool: Tool, reads: tuple[str, ...]) -> None:
        runners = (one for one in frames() if one.f_globals.get("__name__") == "lookahead.script.calls.wrappers")
        self._frame = next(runners)
        body = self._frame.f_locals["body"]
        super().__init__(tool, reads, body.given, body.call.line)

    is_over = property(lambda self: self._frame not in frames(), lambda *_: None)


@contextlib.contextmanager
def _inside(tool: Tool, reads: tuple[str, ...] | None, given: list[Any], line: str) -> Iterator[None]:
    outer, S.body = S.body, (body := _Call(tool, reads, given, line))
    try:
        yield
    finally:
        S.body, body.is_over = outer, True


_Inside = Callable[[], contextlib.AbstractContextManager[None]]
_END = object()


def _generate(inside: _Inside, made: Any) -> Iterator[Any]:
    while True:
        with inside():
            item = next(made, _END)
        if item is _END:
            return
        yield item


async def _generate_async(inside: _Inside, made: Any) -> AsyncIterator[Any]:
    while (item := await _await(inside, anext(made, _END))) is not _END:
        yield item


async def _await(inside: _Inside, made: Any) -> Any:
    with inside():
        return await made


async def _at_once(value: Any) -> Any:
    return value


_DRIVERS: dict[type, Any] = {GeneratorType: _generate, AsyncGeneratorType: _generate_async, CoroutineType: _await}


class LaneRuntime(ShadowRuntime):
    """Takes the place of the real thread's runtime. It goes by the same marks as a pass does."""

    _is_lane = True

    def __init__(
        self,
        scene: Scene,
        ask: Callable[[str, Call, Request], tuple[Part, ...]],
        fetch: Callable[[str, Call, bytes], tuple[Part, ...]],
    ) -> None:
        super().__init__(scene.routes, lambda function, args, kwargs: function(*args, **kwargs))
        assert scene.lanes
        self._ask, self._line, self._first_key = ask, scene.lanes.line, scene.lanes.key
        self._fetch, self._last_answered = fetch, _idleness()
        if scene.lanes.tool:
            S.body = _Inherited(scene.lanes.tool, scene.lanes.reads)

    def call(self, tool: Tool, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        names = resources(tool, args, kwargs)
        if not tool.prefetch:
            S.ledger.act(names or ANYTHING)
            S.ledger.touch_again(tool.name)
            return _at_once(_Outcome(MADE_UP)) if inspect.iscoroutinefunction(tool.function) else _Outcome(MADE_UP)
        given = iterators.given(args, kwargs)
        if any(iterators.is_lazy(value) or type(value) is CoroutineType for value in given):
            S.finish(False)  # The mark does not cover the requests that its argument may make.

        def inside() -> contextlib.AbstractContextManager[None]:
            return _inside(tool, names, given, self._line())

        with inside():
            made = tool.function(*args, **kwargs)
        flags = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
        is_lazy = any(getattr(getattr(layer, "__code__", None), "co_flags", 0) & flags for layer in tool.layers())
        return _DRIVERS[type(made)](inside, made) if is_lazy and type(made) in _DRIVERS else made

    def exchange(self, request: Request, direct: Callable[[], Exchange]) -> Exchange:
        if self._routes.is_telemetry(request):
            return telemetry.dropped(request)
        return (part for part in self._answer(request))

    def _answer(self, request: Request) -> tuple[Part, ...]:
        S.timers = 0
        try:
            call, reads = self._marks(request)
        except Blocked:
            return _SUCCESS
        if digests.receipt_in(request):
            S.finish(False)
        call = call._replace(line=body.line if isinstance(body := S.body, _Call) else self._line())
        reads += self._routes.unmarked_reads(request, call.quota, S.body.tool if S.body else None)
        self._note_wait()
        key = self._first_key or S.ledger.next_key(transport.digest_of(request), reads, (call.tool, call.line, ""))
        self._first_key = None
        parts = self._ask(key, call, request)
        self._last_answered = _idleness()
        return parts

    def outcome_of(self, errand: Errand) -> bytes | None:
        """Wait for an errand's real outcome. Return None if it does not start early."""
        self._note_wait()
        call = Call(errand.mark.name, errand.mark.quota, self._line())
        key = S.ledger.next_key(errand.asked, errand.reads, (call.tool, call.line, ""))
        parts = self._fetch(key, call, errand.pack())
        self._last_answered = _idleness()
        return parts[0].data if parts else None

    def _note_wait(self) -> None:
        (idle, blocks), (idle_before, blocks_before) = _idleness(), self._last_answered
        if blocks > blocks_before and idle - idle_before > _BLOCKED:
            S.ledger.pause()  # The script has waited by other means than a sleep, so no later lookup goes early.

    def sleep(self, seconds: float) -> None:
        """The script's own sleeps take their time, so that its calls keep the pace that it has set."""
        if threads.is_in_thread():
            threads.wait(bool, seconds)
        elif seconds > 0:
            S.ledger.pause()
            pause(seconds)
            threads.wait(bool, 0)
