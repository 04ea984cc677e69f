"""A script whose calls are all made by a pool or an event loop never waits in the runtime on its main thread.

So it also forks a snapshot, if one is wanted, as it hands work to an idle pool or starts an event loop.
"""

from __future__ import annotations

import sys
from _thread import get_ident
from functools import wraps

from lookahead.core import marks
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.runtime import Runtime


def install(runtime: Runtime) -> None:
    def hook(owner: type, name: str, is_at_rest: Callable[[Any], bool]) -> None:
        method = getattr(owner, name)

        @wraps(method)
        def hooked(self: Any, /, *args: Any, **kwargs: Any) -> Any:
            try:
                if _is_free(runtime) and is_at_rest(self):
                    runtime.link.poll()
                    runtime.serve_snapshot(None)
                return method(self, *args, **kwargs)
            except BaseException as error:
                error.__traceback__ = marks.without_runtime_frames(error.__traceback__)
                raise

        setattr(owner, name, hooked)

    when_imported("concurrent.futures.thread", lambda module: hook(module.ThreadPoolExecutor, "submit", _is_idle))
    when_imported("asyncio.runners", lambda module: hook(module.Runner, "__init__", lambda runner: True))


def _is_free(runtime: Runtime) -> bool:
    """Whether this is the main thread, outside any tool and any task."""
    if runtime.detached or get_ident() != runtime.main_thread or runtime.scope.get() is not runtime.root:
        return False
    events = sys.modules.get("asyncio.events")
    return not (events and events._get_running_loop())


def _is_idle(pool: Any) -> bool:
    try:
        return bool(pool._idle_semaphore._value >= len(pool._threads))
    except AttributeError:  # A subclass that works in another way.
        return False
