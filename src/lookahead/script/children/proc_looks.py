"""A look below `/proc`, as by `psutil`, for a command that replay has left out.

Such looks are not recorded, and the command's id is now nobody's or a stranger's. So the run parks. Once that is
settled, the look finds the shell that stands in for the command.
"""

from __future__ import annotations

import os

from lookahead.process import origin

TYPE_CHECKING = False
if TYPE_CHECKING:
    from typing import Any

    from lookahead.script.children.parts import Commands

_KEY = "proc-looks"
_REASON = (
    "the script looks in {}, as psutil does, beside a command that replay has left out. Settle this as not done to "
    "show it an idle process with no children in that command's place."
)


class ProcLooks:
    def __init__(self, parts: Commands, processes: dict[int, Any]) -> None:
        self._parts, self._processes, self._is_settled = parts, processes, False

    def redirect(self, given: object) -> object:
        """Return the path to use in place of this argument of the script's."""
        if not isinstance(given, str | bytes | os.PathLike):
            return given
        top, _, below = (path := os.fsdecode(given)).removeprefix("/").partition("/")
        if top != "proc" or not path.startswith("/"):
            return given
        name, slash, rest = below.partition("/")
        left_out = {str(one.pid): one.child for one in list(self._processes.values()) if not one.real}
        if not (name in left_out if name else left_out) or not origin.users_frame():
            return given
        steps = self._parts.steps
        if not (self._is_settled or self._parts.home.is_trial):
            steps.park_unless_allowed(_REASON.format(path), origin.line(), _KEY)
            self._is_settled = True
            steps.settled.spend(_KEY)
        if not name:
            return given
        path = f"/proc/{left_out[name]}{slash}{rest}"
        return os.fsencode(path) if isinstance(os.fspath(given), bytes) else path
