"""Sits out the waits of replay, on a thread or in a task.

Such a wait is written once, as a generator. It yields a `Bell` to wait for, or None to be asked again in a moment.
"""

from __future__ import annotations

import sys

from lookahead.process.threads import pause

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator
    from typing import Any

    from lookahead.script.replay.steps import Steps

_TICK = 0.001


def sit_out(ticks: Iterator[Any]) -> None:
    """Block this thread until the wait is over."""
    for bell in ticks:
        bell.sit() if bell else pause(_TICK)


async def await_out(ticks: Iterator[Any]) -> None:
    """Suspend this task until the wait is over. If the task is cancelled, the generator is closed."""
    loop = None
    try:
        for bell in ticks:
            import asyncio

            if not (loop := loop or asyncio._get_running_loop()):
                await sys.modules["trio"].sleep(_TICK)
            elif bell:
                bell.call_back(loop, (rung := asyncio.Event()).set)
                await rung.wait()  # A bare future would be in no frame that `wakers` looks into.
            else:
                await asyncio.sleep(_TICK)
    finally:
        ticks.close()  # type: ignore[attr-defined]


def woke(steps: Steps, is_new: bool = False) -> None:
    """Take this thread's place in the order of threads, after a sleep has ended or a wait has run out."""
    scope, strand = steps.scope.get(), steps.strands.current()
    if not (steps.detached or scope.is_unrecorded):
        wait = scope.number, strand.name, *["new"] * is_new, strand.next("sleep", scope.number, is_new)
        sit_out(steps.order.wake(wait, scope.replaying, is_new))
