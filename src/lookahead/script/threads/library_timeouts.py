"""An installed library's timed waits on a thread that works for the script.

One that ran out has a place in the recorded order, so replay holds back whatever came later until it has again. Only
those are numbered, since the count of a library's other waits depends on how fast its jobs are.
"""

from __future__ import annotations

import sys
from contextlib import nullcontext
from zlib import crc32

from lookahead.process.origin import is_users
from lookahead.script.threads.waiting import sit_out
from lookahead.transport import in_own_transport

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from contextlib import AbstractContextManager
    from types import FrameType

    from lookahead.script.replay.steps import Steps

SHORTEST = 0.5
"""Seconds. A library's shorter timeouts pace its loops, and replay must not wait them out."""
_OWN = "patches ordering.blocking boundary.stalls threads.conditions threads.races threads.library_timeouts"
_GO_BETWEENS = {f"lookahead.script.{name}" for name in _OWN.split()}
_GO_BETWEENS |= {"threading", "queue", "concurrent.futures._base", "multiprocessing.pool"}


def wait_in_order(
    steps: Steps,
    is_met: Callable[[], bool],
    timeout: float,
    unlocked: Callable[[], AbstractContextManager[None]] = nullcontext,
) -> bool:
    """Wait by calling `is_met`. Others must be able to go on while this thread is inside `unlocked`."""
    scope = steps.scope.get()
    if steps.detached or scope.is_unrecorded or in_own_transport.get() or not (function := _library_function()):
        return is_met()
    strand, asleep = steps.strands.current(), steps.strands.asleep
    if not strand.works_for_script():
        return is_met()
    series, long_ones = ("timed wait", function, scope.number), ("long wait", function, scope.number)
    wait = scope.number, strand.name, "timed wait", function, strand.counts.get(series, 0) + 1
    if timeout >= SHORTEST:
        strand.next(*long_ones)
    if is_due := steps.order.first_of(strand.name) == wait:
        asleep.add(strand.name)
    try:
        if is_met():
            return True
    finally:
        asleep.discard(strand.name)
    if is_due or long_ones in strand.counts:  # A short wait may be the rest of a long deadline.
        strand.next(*series)
        with unlocked():
            sit_out(steps.order.wake_librarys_timer(wait, strand, 0))
    return False


def _library_function() -> int:
    """Name the function of an installed library that is waiting, if one is."""
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_globals.get("__name__") in _GO_BETWEENS:
        frame = frame.f_back
    if frame is None or is_users(frame.f_code.co_filename):
        return 0
    package = str(frame.f_globals.get("__name__")).partition(".")[0]
    is_installed = package != "lookahead" and package not in sys.stdlib_module_names
    return crc32(frame.f_code.co_qualname.encode()) if is_installed else 0
