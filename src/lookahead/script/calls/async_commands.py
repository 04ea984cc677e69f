"""An async tool may have given its slot to a request. It takes one again before it starts a command."""

from __future__ import annotations

from contextlib import ExitStack
from functools import wraps

from lookahead.core.marks import without_runtime_frames
from lookahead.script.calls.states import ENDED
from lookahead.script.calls.wrappers import await_out
from lookahead.script.patches import wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.interfaces import Runtime


def install(runtime: Runtime, asyncio: Any) -> None:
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
                        transport._lookahead_at_exit = stack.pop_all().close
                    return transport, protocol
            except BaseException as error:
                error.__traceback__ = without_runtime_frames(error.__traceback__)
                raise

        return start

    @wrap(asyncio.base_subprocess.BaseSubprocessTransport, "_process_exited")
    def _(exited: Any, transport: Any, code: int) -> None:
        vars(transport).pop("_lookahead_at_exit", bool)()
        exited(transport, code)

    for name in "subprocess_exec", "subprocess_shell":
        setattr(asyncio.BaseEventLoop, name, after_slot(getattr(asyncio.BaseEventLoop, name)))
