"""Turns the live frames into a function that runs what is left of the script."""

from __future__ import annotations

import functools
import sys
from types import AsyncGeneratorType, FrameType, GeneratorType
from typing import Any

from lookahead.core import iterators
from lookahead.core.marks import Tool
from lookahead.purity import closed
from lookahead.shadow import entries, pauses, source
from lookahead.shadow.calls import in_coroutine
from lookahead.shadow.iteration import Generator, library_generators, takeovers
from lookahead.shadow.live import adoption
from lookahead.shadow.live.callees import Callee, Finish, take
from lookahead.shadow.live.residual import Residual
from lookahead.shadow.live.tasks import stack_from, tokens_of
from lookahead.shadow.state import Body, S
from lookahead.shadow.syntax.routines import routine_of
from lookahead.shadow.tools import closed_value, effect_value, resources, run_body
from lookahead.shadow.values import NEVER, Args, Kwargs, Unknown

_DRIVERS = "lookahead.script.calls.wrappers"
_generators: dict[FrameType, Finish] = {}  # What is left of each of the script's generators.


def remainder(innermost: FrameType, in_flight: str | None) -> Finish:
    """A function that runs the rest of the script, from the call that the real thread waits on."""
    frames, task, awaited, S.context = stack_from(innermost)
    S.clients.update(filter(None, (source.package_of(frame.f_code.co_filename) for frame in frames)))
    if task:
        from lookahead.shadow.libraries import event_loop

        event_loop.take_over(task, awaited)
    adoption.adopt(frames)
    callee, roots = Callee(), [sys.modules["__main__"]]
    tokens: tuple[Any, ...] = ()
    for depth, frame in enumerate(frames):
        code = frame.f_code
        if routine := routine_of(code):
            residual = Residual(routine, frame, callee._replace(tokens=tokens))
            finish = residual.compile()
            if routine.is_async:
                finish = functools.partial(in_coroutine, finish)
            if routine.is_generator:
                _generators[frame] = finish
            callee = Callee(finish, frame, (code,), True, routine.is_generator, residual.arguments())
            roots += [sys.modules.get(frame.f_globals.get("__name__", ""), sys), *residual.variables.values()]
            if code.co_name == "<module>" and frame.f_globals is vars(sys.modules["__main__"]):
                break
        elif marked := _tool_in(frame):
            callee = _through_tool(callee, in_flight, frames[: depth + 1], *marked)
        elif (body := _generator_in(frame)) and not _may_go_on(body.tool, body.given, frames[:depth]):
            callee = _left_to_script()
        elif not frame.f_globals.get("__name__", "").startswith("lookahead."):
            tokens += tokens_of(frame) if (package := source.package_of(code.co_filename)) else ()
            packaged = callee.packaged or bool(package)
            callee = callee._replace(direct=False, library=frame, packaged=packaged)
    if not callee.finish:
        raise RuntimeError("the script's source was not found")
    entries.found[:] = entries.discover(roots)
    return callee.finish


def _tool_in(frame: FrameType) -> tuple[Tool, tuple[Any, ...], dict[str, Any]] | None:
    if frame.f_globals.get("__name__") == _DRIVERS and frame.f_code.co_name == "_await":
        body = frame.f_locals["body"]
        return body.tool, body._args, body._kwargs
    if frame.f_globals.get("__name__") != Tool.__module__ or frame.f_code.co_name != "wrapper":
        return None
    variables = frame.f_locals
    return variables["marked"], variables["args"], variables["kwargs"]


def _generator_in(frame: FrameType) -> Any:
    """The tool call whose generator this frame drives, if it does."""
    is_driver = frame.f_globals.get("__name__") == _DRIVERS and frame.f_code.co_name.startswith("_generate")
    return is_driver and frame.f_locals["body"]


def _may_go_on(tool: Tool, given: list[Any], inside: list[FrameType]) -> bool:
    return tool.prefetch and not any(map(iterators.is_lazy, given)) and not iterators.is_running(given, inside)


def _left_to_script() -> Callee:
    return Callee(_arrival(lambda: Unknown(NEVER)))


def _through_tool(
    callee: Callee, in_flight: str | None, inside: list[FrameType], tool: Tool, args: Args, kwargs: Kwargs
) -> Callee:
    codes = (getattr(tool.function, "__code__", None), *callee.codes)
    if not tool.prefetch:
        return Callee(_arrival(functools.partial(_effect_in_flight, tool)), None, codes, arguments=args)
    if in_flight and closed.is_closed(tool):
        return Callee(_arrival(functools.partial(_closed_in_flight, in_flight)), None, codes, arguments=args)
    if not _may_go_on(tool, given := iterators.given(args, kwargs), inside):
        return _left_to_script()._replace(codes=codes, arguments=args)
    if finish := callee.finish:

        def go_on() -> Any:
            return run_body(Body(tool, resources(tool, args, kwargs), given), finish)

        return Callee(go_on, None, codes, arguments=args)
    return Callee(library=inside[-1])  # The tool is a library's function: call it again.


def _effect_in_flight(tool: Tool) -> Any:
    """It may be in its sleep, or yet to come to it."""
    if pauses.sleeps(tool.function, maybe=True):
        pauses.wait()
    return effect_value(tool)


def _closed_in_flight(key: str) -> Any:
    S.reached.append(key)
    return closed_value(key)


def _arrival(value: Finish) -> Finish:
    """From here on the shadow is ahead of the real thread."""

    def arrive() -> Any:
        S.replaying = False
        return value()

    return arrive


def _take_over(generator: Any) -> Generator | None:
    """Go on with one of the script's generators in the interpreter."""
    is_async = type(generator) is AsyncGeneratorType
    code, frame = (generator.ag_code, generator.ag_frame) if is_async else (generator.gi_code, generator.gi_frame)
    routine = routine_of(code)
    if frame and (go_on := library_generators.get(code)):
        return go_on(frame.f_locals)
    if routine is None or frame is None:
        return None
    if frame not in _generators:
        _generators[frame] = Residual(routine, frame, Callee()).compile()
    return take(frame, _generators[frame])


takeovers[GeneratorType] = takeovers[AsyncGeneratorType] = _take_over
