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

    def redirect(self, function: str, given: object) -> object:
        """Return the path to give that function in place of the script's."""
        if not isinstance(given, str | bytes | os.PathLike):
            return given
        top, _, below = (path := os.fsdecode(given)).removeprefix("/").partition("/")
        if top != "proc" or not path.startswith("/"):
            return given
        name, slash, rest = below.partition("/")
        left_out = {str(one.pid): one for one in list(self._processes.values()) if not one.real}
        is_listing = not name and function in ("listdir", "scandir")
        if not (name in left_out or is_listing) or not origin.users_frame():
            return given
        if is_listing and all(one.is_ending() for one in left_out.values()):
            return given
        steps = self._parts.steps
        if not (self._is_settled or self._parts.home.is_trial):
            steps.park_unless_allowed(_REASON.format(path), origin.line(), _KEY)
            self._is_settled = True
            steps.settled.spend(_KEY)
        if not name:
            return given
        path = f"/proc/{left_out[name].child}{slash}{rest}"
        return os.fsencode(path) if isinstance(os.fspath(given), bytes) else path
