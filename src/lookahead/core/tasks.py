"""Whether an asyncio task is part of a tool's call, or has been left to run beside it."""

from __future__ import annotations

import gc
import sys
from functools import partial
from types import CellType, CoroutineType, FunctionType, ModuleType

from lookahead.core.copies import identity

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_MOST_LINKS, _DEEPEST = 2000, 4
_HOLDERS: tuple[type, ...] = list, tuple, dict, set, CellType, type(iter([]))


def current_task() -> Any:
    asyncio: Any = sys.modules.get("asyncio")
    loop = hasattr(asyncio, "current_task") and asyncio._get_running_loop()
    return asyncio.current_task(loop) if loop else None


def is_awaited_by(tools_tasks: list[Any], task: Any = None) -> bool:
    """Whether the end of this task, or of any that is running, would wake the tool. Its callbacks tell."""
    links, seen = [task] if (task := task or current_task()) else [], set[int]()
    asyncio: Any = sys.modules.get("asyncio")
    for link in links:
        if any(link is own for own in tools_tasks):
            return True
        if link is asyncio.base_events._run_until_complete_cb and _has_own_loop(task, tools_tasks):
            return True
        if identity(link) not in seen and len(links) < _MOST_LINKS:
            seen.add(identity(link))
            links += _told_by(link, asyncio)
    return not links


def is_next_in_turn(task: Any, tools_task: Any) -> bool:
    """Whether the tool is awaiting another task, and has this one in a local variable, with nothing else to tell."""
    if not task or task._callbacks or not hasattr(getattr(tools_task, "_fut_waiter", None), "get_coro"):
        return False
    held: list[Any] = []
    coroutine = tools_task.get_coro()
    while type(coroutine) is CoroutineType:
        held, coroutine = [*held, *gc.get_referents(coroutine)], coroutine.cr_await
    for _ in range(_DEEPEST):
        if any(task is one for one in held):
            return True
        held = gc.get_referents(*(one for one in held if type(one) in _HOLDERS))
    return False


def _has_own_loop(task: Any, tools_tasks: list[Any]) -> bool:
    """Whether the tool is running this task's loop, and not the other way round."""
    is_pools = not hasattr(task, "get_loop")
    return not any(own and (is_pools or own.get_loop() is task.get_loop()) for own in tools_tasks[:1])


def _told_by(link: Any, asyncio: Any) -> list[Any]:
    """A collection of tasks, such as a script keeps of those in the background, wakes none of them."""
    if issubclass(type(link), asyncio.Future):
        return [callback for callback, _ in link._callbacks or ()]
    if issubclass(type(link), asyncio.Queue):  # As in `as_completed`.
        return list(link._getters)
    if issubclass(type(link), sys.modules["concurrent.futures"].Future):  # A pool's job, as in `to_thread`.
        return list(link._done_callbacks)
    if type(link) is partial:
        return [link.func, *link.args]
    if type(link) is FunctionType:
        return list(link.__closure__ or ())
    if hasattr(type(link), "__len__") or issubclass(type(link), type | ModuleType | asyncio.AbstractEventLoop):
        return []
    parts = gc.get_referents(link)
    return [*parts, *(field for part in parts if type(part) is dict for field in part.values())]
