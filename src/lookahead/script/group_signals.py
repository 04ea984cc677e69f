"""A signal to all of a runner's processes, as from a service manager or a shutdown, is not meant for its scripts.

Their keepers kill them for it, and their runs resume. Until then a script must not act on the signal, since a replay
would not. So its handlers, and the end of a command or of its output, first wait until the keeper has found no such
signal.
"""

from __future__ import annotations

import _signal

from lookahead.core.marks import hide_runtime_frames
from lookahead.script.patches import wrap

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable
    from types import FrameType
    from typing import Any

NUMBERS = _signal.SIGTERM, _signal.SIGINT, _signal.SIGHUP
rule_out: Callable[[], object] = bool
"""Returns only if the keeper has had no signal so far. A local run has no keeper to ask."""


class _Handler:
    """The script is never shown one of these."""

    def __init__(self, own: Any) -> None:
        self.own = own

    def __call__(self, number: int, frame: FrameType | None) -> None:
        try:
            rule_out()
            self.own(number, frame)
        except BaseException as error:
            hide_runtime_frames(error)
            raise


def _own(handler: Any) -> Any:
    return handler.own if type(handler) is _Handler else handler


def install(await_keeper: Callable[[], object]) -> None:
    global rule_out
    rule_out = await_keeper

    @wrap(_signal, "signal")
    def _(plain: Any, number: Any, handler: Any, /) -> Any:
        return _own(plain(number, _Handler(handler) if callable(handler) and number in NUMBERS else handler))

    wrap(_signal, "getsignal")(lambda plain, number, /: _own(plain(number)))
    _signal.signal(_signal.SIGINT, _signal.getsignal(_signal.SIGINT))
