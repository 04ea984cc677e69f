"""Gives each subprocess of a tool a relay in place of the script's own stdout and stderr."""

from __future__ import annotations

import os
from _thread import RLock, get_ident
from functools import wraps

from lookahead.script.inputs.hooks import replace
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from typing import Any


def install(stand_in: Callable[[int], int], in_child: Callable[[], None]) -> None:
    """`stand_in` gives the descriptor to use for 1 or 2, which outside a tool is that one."""
    forking: dict[int, tuple[int, int]] = {}
    plain_system, lock = os.system, RLock()

    def system(command: Any) -> int:
        fds = {target: os.dup(fd) for target in (1, 2) if (fd := stand_in(target)) != target}
        try:
            for target, fd in fds.items():
                if os.path.exists(f"/dev/fd/{fd}"):
                    os.set_inheritable(fd, True)
                    command = b"exec %d>/dev/fd/%d; %b" % (target, fd, os.fsencode(command))
            return plain_system(command)
        finally:
            for fd in fds.values():
                os.close(fd)

    def before_fork() -> None:
        forking[get_ident()] = stand_in(1), stand_in(2)

    def after_fork() -> None:
        for target, fd in enumerate(forking.pop(get_ident(), ()), 1):
            if fd != target:
                os.dup2(fd, target)
        in_child()

    def hook_subprocess(subprocess: Any) -> None:
        plain = subprocess.Popen._get_handles

        def chosen(given: Any, default: int) -> Any:
            fd = default if given is None else given if isinstance(given, int) else given.fileno()
            return given if fd not in (1, 2) or (other := stand_in(fd)) == fd else other

        @wraps(plain)
        def _get_handles(self: Any, stdin: Any, stdout: Any, stderr: Any) -> Any:
            return plain(self, stdin, chosen(stdout, 1), chosen(stderr, 2))

        subprocess.Popen._get_handles = _get_handles

    def hook_multiprocessing(util: Any) -> None:
        plain = util.spawnv_passfds

        @wraps(plain)
        def spawnv_passfds(path: Any, args: Any, passfds: Any) -> Any:
            with lock:
                fds = {} if "resource_tracker" in str(args) else {target: stand_in(target) for target in (1, 2)}
                saved = {target: os.dup(target) for target, fd in fds.items() if fd != target}
                try:
                    for target in saved:
                        os.dup2(fds[target], target)
                    return plain(path, args, passfds)
                finally:
                    for target, fd in saved.items():
                        os.dup2(fd, target)
                        os.close(fd)

        util.spawnv_passfds = spawnv_passfds

    replace(os, "system", system)
    os.register_at_fork(before=before_fork, after_in_child=after_fork)
    when_imported("subprocess", hook_subprocess)
    when_imported("multiprocessing.util", hook_multiprocessing)
