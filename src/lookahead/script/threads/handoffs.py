"""Forks a snapshot as the script hands work to an idle pool or starts an event loop.

A script that makes its own calls in groups does not otherwise wait in the runtime on its main thread.
"""

from __future__ import annotations

import sys
from _weakref import ref

from lookahead.process.threads import get_ident
from lookahead.script.patches import wrap
from lookahead.script.threads.summons import is_in_package
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any

    from lookahead.script.liaison import Liaison
    from lookahead.script.ordering.waits import Waits


def install(liaison: Liaison, waits: Waits) -> None:
    def offer() -> None:
        if liaison.steps.expects_steps():
            return  # A shadow would take the calls that threads have yet to replay for new occurrences.
        # A shadow redoes a library's call in progress, and one that has begun may send something else the second time.
        if _is_free(liaison) and not (liaison.shadowed and is_in_package(sys._getframe())):
            liaison.link.poll()
            liaison.serve_snapshot(None)

    latest: list[Callable[[], Any]] = [lambda: None]  # The last job that was handed to a pool.

    def submit(method: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        waits.hands_over()
        if (job := latest[0]()) is None or job.done():
            offer()
            waits.restart()  # The fork was no wait of the script's.
        latest[0] = ref(job := method(*args, **kwargs))
        return job

    def start(method: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        offer()
        return method(*args, **kwargs)

    liaison.summons.install()
    when_imported("concurrent.futures.thread", lambda module: wrap(module.ThreadPoolExecutor, "submit")(submit))
    when_imported("asyncio.runners", lambda module: wrap(module.Runner, "__init__")(start))


def _is_free(liaison: Liaison) -> bool:
    """Whether this is the main thread, outside any tool and any event loop."""
    if (
        liaison.steps.detached
        or get_ident() != liaison.steps.main_thread
        or liaison.steps.scope.get() is not liaison.steps.root
    ):
        return False
    return not ((events := sys.modules.get("asyncio.events")) and events._get_running_loop())
