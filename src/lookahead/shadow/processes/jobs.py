"""Computing heavy local work that calls wait on, in forks of the pass that came across it."""

from __future__ import annotations

import os
from typing import Any, NoReturn

from lookahead.core import marks
from lookahead.shadow import entries, memory
from lookahead.shadow.processes import sandbox
from lookahead.shadow.processes.links import send
from lookahead.shadow.processes.protocol import Computed
from lookahead.shadow.state import S, cpu_time
from lookahead.shadow.values import NEVER

_ATOMIC = 16 << 10
_workers: set[int] = set()


def wanted(busy: tuple[str, ...], least_share: float) -> list[str]:
    """Each call is shared out among all that it waits on. A job is wanted if it gets enough of them."""
    if not S.jobs:
        return []
    shares = [(deps, S.held_up.get(deps, 1) / deps.bit_count()) for deps in S.wakes if deps and not deps & NEVER]
    bits = {name: S.names.get(name, 0) for name in S.jobs if name not in busy}
    return [name for name, bit in bits.items() if sum(share for deps, share in shares if deps & bit) > least_share]


def start(names: list[str], workers: int, link: int) -> None:
    wait(os.WNOHANG)
    for worker in range(workers):
        if child := sandbox.fork():
            _workers.add(child)
            continue
        try:
            marks.runtime, S.watching = _Tripwire(), True
            sandbox.limit_cpu(None)
            sandbox.use_idle_cores_only()
            S.natively = True
            with entries.disarmed():
                for name in names[worker::workers]:
                    _compute(name, link)
        finally:
            os._exit(0)


def wait(how: int = 0) -> None:
    while _workers and (child := os.waitpid(-1, how)[0]):
        _workers.discard(child)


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
