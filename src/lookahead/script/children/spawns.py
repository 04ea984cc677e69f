"""Relays for the children that are not recorded, such as forks. What they print is kept with their tool's result."""

from __future__ import annotations

import os
import posix
import sys
from functools import wraps

from lookahead.process.threads import RLock, get_ident
from lookahead.script.calls import workers
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any


def install(stand_ins: Callable[[], dict[int, int]], in_child: Callable[[], None]) -> None:
    """`stand_ins` gives the descriptors to use for 1 and 2, of which there are none outside a tool."""
    forking: dict[int, dict[int, int]] = {}
    lock = RLock()

    def before_fork() -> None:
        if not _is_for_command():
            forking[get_ident()] = stand_ins()

    def after_fork() -> None:
        if _is_for_command():  # It has yet to put its streams in place. The rest close as its program starts.
            return
        for target, fd in forking.pop(get_ident(), {}).items():
            posix.dup2(fd, target)
        in_child()

    def hook_multiprocessing(util: Any) -> None:
        plain = util.spawnv_passfds

        @wraps(plain)
        def spawnv_passfds(path: Any, args: Any, passfds: Any) -> Any:
            with lock:
                fds = {} if "resource_tracker" in str(args) else stand_ins()
                if "resource_tracker" not in str(args):
                    workers.may_send()
                saved = {target: posix.dup(target) for target in fds}
                try:
                    for target, fd in fds.items():
                        posix.dup2(fd, target)
                    return plain(path, args, passfds)
                finally:
                    for target, fd in saved.items():
                        posix.dup2(fd, target)
                        posix.close(fd)

        util.spawnv_passfds = spawnv_passfds

    os.register_at_fork(before=before_fork, after_in_child=after_fork)
    when_imported("multiprocessing.util", hook_multiprocessing)


def _is_for_command() -> bool:
    """Call from a fork handler. `subprocess` runs those too, if it has a `preexec_fn`."""
    forker = sys._getframe(1).f_back
    return forker is not None and forker.f_globals.get("__name__") == "subprocess"
