"""The children that `multiprocessing` starts as new Pythons, by spawn or from a fork server.

They get the runtime of a forked child, so their calls keep to the quotas. A fork server gets it too, and passes it on.
"""

from __future__ import annotations

import _socket
import os
import sys

from lookahead import transport
from lookahead.core import marks
from lookahead.script.children import child, programs
from lookahead.transport.imports import when_imported
from lookahead.transport.routes import Routes

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

_STARTS = "from multiprocessing.spawn import", "from multiprocessing.forkserver import"


def follow(spawn: Any, limited: set[str], routes: tuple[str, ...]) -> None:
    """`spawn` is `multiprocessing.spawn`."""
    launch, prepare = spawn.util.spawnv_passfds, spawn.get_preparation_data

    def spawnv_passfds(path: Any, args: list[Any], passfds: Any) -> Any:
        at = args.index("-c") + 1 if "-c" in args else 0
        code = args[at] if at else ""
        if not (limited and any(start in code for start in _STARTS) and (listener := _offer())):
            return launch(path, args, passfds)
        adopting = programs.calling("adopt", listener.fileno(), limited, routes)
        try:
            return launch(path, [*args[:at], adopting + code, *args[at + 1 :]], [*passfds, listener.fileno()])
        finally:
            listener.close()

    def get_preparation_data(name: str) -> Any:
        # Python has no event for these starts, and a resume must not repeat one unasked.
        sys.audit("os.spawn", os.P_NOWAIT, sys.executable, [name], None)
        return prepare(name) | ({"lookahead": _Held()} if limited and marks.runtime else {})

    spawn.util.spawnv_passfds, spawn.get_preparation_data = spawnv_passfds, get_preparation_data


def run_module() -> None:
    """Join the run, and go on as `python -m` would with these arguments."""
    import runpy

    child.join()
    transport.install()
    sys.path[:] = (entry or os.getcwd() for entry in sys.path)
    del sys.argv[0]
    runpy._run_module_as_main(sys.argv[0])  # type: ignore[attr-defined]


def adopt(listener: int, limited: set[str], routes: tuple[str, ...]) -> None:
    """The first thing that the new Python does."""
    os.set_inheritable(listener, False)
    marks.runtime = child.ChildRuntime(_socket.socket(fileno=listener), limited, frozenset(), Routes(routes))
    transport.install()
    when_imported("multiprocessing.spawn", lambda spawn: follow(spawn, limited, routes))


class _Held:
    """Unpickled in the child, it says of which quotas the tool call that started the child has a slot."""

    def __reduce__(self) -> tuple[Any, ...]:
        runtime: Any = marks.runtime
        return _inherit, (
            runtime.held() if isinstance(runtime, child.ChildRuntime) else child.held_in(runtime.scope.get()),
        )


def _inherit(held: frozenset[str]) -> None:
    if isinstance(marks.runtime, child.ChildRuntime):
        marks.runtime.inherit(held)


def _offer() -> _socket.socket | None:
    runtime: Any = marks.runtime
    return runtime and (runtime.offer() if isinstance(runtime, child.ChildRuntime) else child.offer(runtime.link))
