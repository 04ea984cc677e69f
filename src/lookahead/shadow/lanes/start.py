"""The only part of lanes that runs on the real thread: forking their keeper."""

from __future__ import annotations

import sys
from contextlib import contextmanager

from lookahead.process import forks
from lookahead.shadow.processes import fork

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterator
    from typing import Any


def fork_keeper(address: str, scene: fork.Scene) -> bool:
    """Fork the keeper. This returns False in the script, and True in the leader and the checker."""
    with keeping_event_loop():
        fork.snapshot(address, scene)
    return forks.is_shadow


@contextmanager
def keeping_event_loop() -> Iterator[None]:
    """asyncio forgets its loop and its task in a fork. One that is made in this block goes on with both."""
    asyncio: Any = sys.modules.get("asyncio")
    if not hasattr(asyncio, "current_task"):
        yield
        return
    loop, policy = asyncio._get_running_loop(), getattr(asyncio.events, "_event_loop_policy", None)
    task, attributes = loop and asyncio.current_task(loop), dict(getattr(policy, "__dict__", {}))
    yield
    if forks.is_shadow:
        getattr(policy, "__dict__", {}).update(attributes)
        asyncio._set_running_loop(loop)
        if task and asyncio.current_task(loop) is None:
            asyncio.tasks._enter_task(loop, task)
