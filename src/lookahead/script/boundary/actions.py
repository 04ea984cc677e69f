"""What the runtime does about a process, socket or file that the script is about to act on."""

from __future__ import annotations

import os

from lookahead.core.messages import BILLED
from lookahead.process.activity import has_other_children
from lookahead.script.boundary import audit
from lookahead.script.children import programs
from lookahead.script.files.paths import absolute
from lookahead.script.ordering.writes import is_open
from lookahead.transport.imports import when_imported

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.boundary.fence.fence import Fence
    from lookahead.script.boundary.refusals import Refusals
    from lookahead.script.calls.tools import Tools
    from lookahead.script.link import Link
    from lookahead.script.ordering.writes import Writes
    from lookahead.script.replay.steps import Steps


class Actions:
    def __init__(
        self, steps: Steps, link: Link, tools: Tools, writes: Writes, refusals: Refusals, fence: Fence
    ) -> None:
        self._steps, self._link, self._tools, self._writes = steps, link, tools, writes
        self._refusals, self._fence = refusals, fence
        for name in programs.LOKY:
            when_imported(name, lambda module: programs.follow_loky(module, BILLED in tools.limited))

    def notice(self, kind: str, paths: list[str], subject: Any) -> None:
        steps = self._steps
        self._refusals.before_change()
        scope = steps.scope.get()
        for path in paths:
            self._writes.changing(path, is_counted=not scope.body or any(body.write for body in scope.bodies()))
            with steps.quiet:
                self._writes.exposure.changing(absolute(path), is_in_tool=bool(scope.body))
        if kind == audit.DATABASE and isinstance(subject, (str, bytes, os.PathLike)):
            self._writes.connecting(database := absolute(_file_of(os.fsdecode(subject))), scope.body)
            with steps.quiet:
                self._writes.exposure.changing(database, is_in_tool=bool(scope.body))
        if kind == audit.PROCESS and self._tools.limited:
            programs.expect(self._link)
        if kind == audit.SOCKET:
            self._fence.connecting(subject)
        if kind in (audit.PROCESS, audit.SOCKET):
            self._fence.strays.stray(
                f"a {kind}", is_open(subject) if kind == audit.SOCKET and hasattr(subject, "__weakref__") else None
            )
            if not scope.body:
                self._writes.outside(has_other_children if kind == audit.PROCESS else is_open(subject))
        else:
            for path in paths:  # A tool may leave a file open, or return it.
                self._writes.opening(path)
            if not (scope.body or scope.replaying):
                self._writes.outside()


def _file_of(database: str) -> str:
    if not database.startswith("file:"):
        return database
    from urllib.parse import unquote, urlsplit

    return unquote(urlsplit(database).path)
