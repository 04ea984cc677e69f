"""A script whose calls are all made by a pool or an event loop never waits in the runtime on its main thread.

So it also forks a snapshot, if one is wanted, as it hands work to an idle pool or starts an event loop.
"""

from __future__ import annotations

import sys
from _thread import get_ident
from _weakref import ref

from lookahead.script.strands import wrap
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.runtime import Runtime


def install(runtime: Runtime) -> None:
    def offer() -> None:
        if _is_free(runtime):
            runtime.link.poll()
            runtime.serve_snapshot(None)

    latest: list[Callable[[], Any]] = [lambda: None]  # The last job that was handed to a pool.

    def submit(method: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        if (job := latest[0]()) is None or job.done():
            offer()
        latest[0] = ref(job := method(*args, **kwargs))
        return job

    def start(method: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        offer()
        return method(*args, **kwargs)

    when_imported("concurrent.futures.thread", lambda module: wrap(module.ThreadPoolExecutor, "submit")(submit))
    when_imported("asyncio.runners", lambda module: wrap(module.Runner, "__init__")(start))


def _is_free(runtime: Runtime) -> bool:
    """Whether this is the main thread, outside any tool and any task."""
    if runtime.detached or get_ident() != runtime.main_thread or runtime.scope.get() is not runtime.root:
        return False
    events = sys.modules.get("asyncio.events")
    return not (events and events._get_running_loop())
