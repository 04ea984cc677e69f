"""An async tool may have given its slot to a request. It takes one again before it starts a command."""

from __future__ import annotations

from contextlib import ExitStack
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
        async def start(loop: Any, /, *args: Any, **kwargs: Any) -> Any:
            body = None if runtime.detached else runtime.scope.get().body
            try:
                if not body or body.state == ENDED:
                    return await plain(loop, *args, **kwargs)
                with ExitStack() as stack:
                    stack.callback(body.command_ended)
                    await await_out(body.await_slot())
                    transport, protocol = await plain(loop, *args, **kwargs)
                    if transport.get_returncode() is None:
                        transport._exit_waiters.append(ended := loop.create_future())
                        ended.add_done_callback(lambda _, later=stack.pop_all(): later.close())  # noqa: B008
                    return transport, protocol
            except BaseException as error:
                error.__traceback__ = without_runtime_frames(error.__traceback__)
                raise

        return start

    for name in "subprocess_exec", "subprocess_shell":
        setattr(base_events.BaseEventLoop, name, after_slot(getattr(base_events.BaseEventLoop, name)))
