"""What the runtime does about a process, socket or file that the script is about to act on."""

from __future__ import annotations

import os

from lookahead.script.boundary import audit
from lookahead.script.children import programs
from lookahead.script.files.paths import absolute
from lookahead.script.ordering.writes import has_children, is_open
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.interfaces import Runtime


class Actions:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        for name in programs.LOKY:
            when_imported(name, programs.follow_loky)

    def notice(self, kind: str, paths: list[str], subject: Any) -> None:
        runtime = self._runtime
        runtime.refusals.before_change()
        scope = runtime.scope.get()
        for path in paths:
            runtime.writes.changing(path, is_counted=not scope.body or any(body.write for body in scope.bodies()))
        if kind == audit.DATABASE and not scope.body and isinstance(subject, (str, bytes, os.PathLike)):
            runtime.writes.connecting(absolute(os.fsdecode(subject).removeprefix("file:").partition("?")[0]))
        if kind == audit.PROCESS and runtime.tools.limited:
            programs.expect(runtime.link)
        if kind == audit.SOCKET:
            runtime.fence.connecting(subject)
        if kind in (audit.PROCESS, audit.SOCKET):
            runtime.strays.stray(f"a {kind}")
            if not scope.body:
                runtime.writes.outside(has_children if kind == audit.PROCESS else is_open(subject))
        else:
            for path in paths:  # A tool may leave a file open, or return it.
                runtime.writes.opening(path)
            if not (scope.body or scope.replaying):
                runtime.writes.outside()
