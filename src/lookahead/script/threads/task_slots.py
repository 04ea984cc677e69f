"""Has an async tool wait for its slot in asyncio's own coroutines, before they start a command or connect."""

from __future__ import annotations

from lookahead.core.marks import hide_runtime_frames
from lookahead.script.threads.waiting import await_out
from lookahead.transport import in_own_transport

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.replay.steps import Steps


def with_slot(steps: Steps, begin: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Return the coroutine of `begin`, or inside a tool with a quota one that first takes a slot."""
    scope = steps.scope.get()
    if (
        steps.detached
        or scope.is_unrecorded
        or in_own_transport.get()
        or not ((body := scope.body) and body.call.quota)
    ):
        return begin(*args, **kwargs)

    async def in_turn() -> Any:
        try:
            await await_out(body.await_slot())
            return await begin(*args, **kwargs)
        except BaseException as error:
            hide_runtime_frames(error)
            raise

    return in_turn()
