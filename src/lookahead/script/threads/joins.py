"""Whether one thread is waiting for another's work, as their stacks show."""

from __future__ import annotations

import sys
from itertools import takewhile

from lookahead.process.origin import is_users
from lookahead.process.threads import get_ident

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator
    from types import FrameType
    from typing import Any

# By function of the standard library: the variable that has the threads or futures for which it waits.
_WAITS = {
    ("threading", "Thread.join"): "self",
    ("concurrent.futures._base", "Future.result"): "self",
    ("concurrent.futures._base", "Future.exception"): "self",
    ("concurrent.futures._base", "wait"): "fs",
    ("concurrent.futures._base", "as_completed"): "fs",
}
_WORKS = {("threading", "Thread._bootstrap_inner"): "self", ("concurrent.futures.thread", "_WorkItem.run"): "self"}


def own_futures() -> list[object]:
    """The futures that the pool which runs this thread holds for its job. The job's own frames are left out."""
    asyncio: Any = sys.modules.get("asyncio")
    frames = [sys._getframe()]
    while outer := frames[-1].f_back:
        frames.append(outer)
    of_pool = [one for one in reversed(frames) if one.f_globals.get("__name__") != "threading"]
    if not hasattr(asyncio, "Future") or is_users(of_pool[0].f_code.co_filename):
        return []
    of_pool = list(takewhile(lambda one: one.f_globals is of_pool[0].f_globals, of_pool))
    held = [value for one in of_pool for value in one.f_locals.values() if issubclass(type(value), asyncio.Future)]
    return [*held, *(job for job in _work_of(frames[0]) if hasattr(job, "_done_callbacks"))]


def is_joined_by(thread: int) -> bool:
    """Whether that thread is waiting for this one, or for others that are."""
    stacks = sys._current_frames()
    work = _work_of(stacks.pop(get_ident()))
    awaited = {ident: list(_found(frame, _WAITS)) for ident, frame in stacks.items()}
    for job in work:  # It grows meanwhile.
        for ident in [ident for ident, jobs in awaited.items() if any(job is one for one in jobs)]:
            if ident == thread:
                return True
            del awaited[ident]
            work += _work_of(stacks[ident])
    return False


def _work_of(frame: FrameType) -> list[object]:
    found = _found(frame, _WORKS)
    return [vars(one)["future"] if type(one).__name__ == "_WorkItem" else one for one in found if one is not None]


def _found(frame: FrameType | None, variables: dict[tuple[str, str], str]) -> Iterator[object]:
    while frame:
        if name := variables.get((frame.f_globals.get("__name__", ""), frame.f_code.co_qualname)):
            value = frame.f_locals.get(name)
            yield from value.copy() if type(value) is set else [value]
        frame = frame.f_back
