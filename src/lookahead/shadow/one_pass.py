"""One pass: run the rest of the script with what is known, report, then compute the local work that calls wait on."""

from __future__ import annotations

import os
import signal
import sys
from collections.abc import Callable
from typing import Any, NoReturn

from lookahead.core import marks, wire
from lookahead.shadow import memory, routines, sandbox
from lookahead.shadow.protocol import Computed, Report, Step
from lookahead.shadow.source import is_library
from lookahead.shadow.state import Dead, S, Site, cpu_time
from lookahead.shadow.tracebacks import line_of
from lookahead.shadow.values import NEVER

_WALL_SECONDS = 10
_CPU_SECONDS = 20
_ATOMIC = 16 << 10


def send(link: int, message: object) -> None:
    data = memoryview(wire.pack(message))
    while data:
        data = data[os.write(link, data) :]


def run(rest: Callable[[], Any], step: Step, link: int) -> NoReturn:
    modules = len(sys.modules)

    def finish(cut_short: bool) -> NoReturn:
        try:
            signal.setitimer(signal.ITIMER_REAL, 0)
            signal.setitimer(signal.ITIMER_VIRTUAL, 0)
            _conclude(step, link, cut_short, list(sys.modules.items())[modules:])
        finally:
            os._exit(0)

    S.written, S.window, S.finish = step.written, step.window, finish
    S.send = lambda message: send(link, message)
    S.stack.append(Site("", "", False))
    routines.compiled.clear()
    sandbox.limit_cpu(_CPU_SECONDS)
    signal.signal(signal.SIGALRM, lambda *_: finish(False))
    signal.setitimer(signal.ITIMER_REAL, _WALL_SECONDS)
    S.watching = True
    try:
        rest()
    except Dead:
        for _, error in S.raised[-1:]:
            _note_end(error)
    except BaseException as error:
        _note_end(error)
    finish(False)


def _note_end(error: BaseException) -> None:
    if not isinstance(error, SystemExit):
        S.stops.add((line_of(error), f"the shadow ended with {describe(error)}", ""))


def describe(error: BaseException) -> str:
    """Reports are stored, and an error's text may hold a secret, so it is left out unless asked for."""
    if not os.environ.get("LOOKAHEAD_DEBUG"):
        return type(error).__name__
    import traceback

    return "".join(traceback.format_exception(error, limit=-3))


def _conclude(step: Step, link: int, cut_short: bool, imported: list[tuple[str, Any]]) -> None:
    wakes = [deps for deps in S.wakes if deps and not deps & NEVER]
    awaited = 0
    for deps in wakes:
        awaited |= deps
    jobs = [name for name in S.jobs if S.names.get(name, 0) & awaited and name not in step.busy]
    workers = min(step.workers, len(jobs))
    report = Report(
        wanted=S.wanted,
        reached=tuple(S.reached),
        foreseen=S.foreseen,
        names=tuple(S.names),
        wakes=tuple(deps.to_bytes(deps.bit_length() // 8 + 1) for deps in wakes),
        learnt=S.learnt,
        outcomes=tuple(S.outcomes),
        probes=tuple(S.probes),
        jobs=tuple(jobs),
        workers=workers,
        functions=tuple(routines.compiled),
        modules=tuple(name for name, module in imported if is_library(module)),
        stops=tuple(S.stops),
        cut_short=cut_short,
        cpu=cpu_time(),
    )
    send(link, report)
    marks.runtime, S.watching = _Tripwire(), False
    for worker in range(workers):
        if worker == workers - 1 or not sandbox.fork():
            sandbox.limit_cpu(None)
            S.watching = True
            for name in jobs[worker::workers]:
                _compute(name, link)
            if worker < workers - 1:
                return
    for _ in range(workers - 1):
        os.wait()


class _ReachedTool(BaseException):
    pass


class _Tripwire:
    """The runtime for local work, which has no business with one."""

    def call(self, *args: Any) -> NoReturn:
        raise _ReachedTool

    exchange = call

    def sleep(self, seconds: float) -> None:
        pass

    def call_id(self) -> None:
        pass


def _compute(name: str, link: int) -> None:
    owner, work = S.jobs[name]
    started, value, reaches_tools = cpu_time(), None, ""
    try:
        value = memory.dumps(work())
    except _ReachedTool:
        reaches_tools = owner
    except BaseException:
        pass
    # The workers share one socket, on which only a short write is sure to stay in one piece.
    pieces = [value[at : at + _ATOMIC] for at in range(0, len(value), _ATOMIC)] if value else [None]
    for piece in pieces[:-1]:
        send(link, Computed(name, piece, 0.0, "", more=True))
    send(link, Computed(name, pieces[-1], cpu_time() - started, reaches_tools))
