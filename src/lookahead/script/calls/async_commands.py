"""An async tool may have given its slot to a request. It takes one again before it starts a command."""

from __future__ import annotations

from functools import wraps

from lookahead.core.marks import without_runtime_frames
from lookahead.script.calls.states import ENDED
from lookahead.script.calls.wrappers import await_out

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.interfaces import Runtime


def install(runtime: Runtime, base_events: Any) -> None:
    def after_slot(plain: Any) -> Any:
        @wraps(plain)
        async def start(*args: Any, **kwargs: Any) -> Any:
            try:
                if not runtime.detached and (body := runtime.scope.get().body) and body.state != ENDED:
                    await await_out(body.await_slot())
                return await plain(*args, **kwargs)
            except BaseException as error:
                error.__traceback__ = without_runtime_frames(error.__traceback__)
                raise

        return start

    for name in "subprocess_exec", "subprocess_shell":
        setattr(base_events.BaseEventLoop, name, after_slot(getattr(base_events.BaseEventLoop, name)))
