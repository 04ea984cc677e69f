"""Calls in progress on other threads or tasks, whose changes to shared data a finished call's record may include.

Replay restores the data as that call left it. So it may skip the call only if it also skips those, or else they would
make their changes a second time.
"""

from __future__ import annotations

import sys
from _thread import get_ident

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Iterable
    from typing import Any

    from lookahead.script.body import Body


def among(running: Iterable[Body], body: Body, employers: Iterable[Body]) -> tuple[int, ...]:
    """The step numbers of those that may by now have changed something that `body` found changed."""
    kin = {*body.scope.bodies(), *employers}
    others = [other for other in running if other not in kin and (other.thread != get_ident() or other.made)]
    return tuple(other.scope.number for other in others if other.legs.may_have_changed(body.legs.changed, _line(other)))


def _line(body: Body) -> int | None:
    """Where it is in its function, if that is known."""
    made: Any = body.made
    frame = getattr(made, "cr_frame", None) if made else sys._current_frames().get(body.thread)
    code, line = getattr(body.tool.function, "__code__", None), None
    while frame:
        line = frame.f_lineno if frame.f_code is code else line
        frame = None if made else frame.f_back
    return line
