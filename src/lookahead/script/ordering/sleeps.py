"""`time.sleep`: skipped on replay, and otherwise a wait in which to look ahead."""

from __future__ import annotations

from time import monotonic, sleep

from lookahead.core import marks
from lookahead.core.messages import Asleep
from lookahead.process import origin
from lookahead.process.threads import get_ident
from lookahead.script import inputs
from lookahead.script.calls import alarms

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.script.liaison import Liaison
    from lookahead.script.ordering.waits import Waits
    from lookahead.script.replay.position import Scope

SHORT = 0.01
plain = sleep  # For modules that are imported once `time.sleep` has been replaced.
_NUMBERS = int, float
_LONG = 1.0  # From this many seconds, a gateway is told when the script will wake.


def take(liaison: Liaison, waits: Waits, seconds: float) -> None:
    if not (isinstance(seconds, _NUMBERS) and 0 < seconds < 1e9):
        return sleep(seconds)
    if liaison.steps.quick_tools.thread == get_ident() and seconds < SHORT:
        return None if liaison.steps.root.replaying else sleep(seconds)
    scope = liaison.steps.scope.get()
    body, ordered = scope.body, scope.thread == get_ident()
    if ordered and scope.replaying and not liaison.steps.history.has_threads:
        if alarms.is_set() and liaison.steps.readings.recall("alarm") is True:  # Format 1 recorded it so.
            alarms.ring_within(seconds)
        return inputs.turn(liaison.steps, scope)
    # A closed function may run early as a whole, so its sleeps are part of the call.
    counts = not (body and body.key) and waits.is_watched
    if counts:
        waits.sleeps(seconds)
    if body and not body.exchanged:
        body.waits(sends=False)
    (_among_threads if liaison.steps.is_resumed else _live)(liaison, scope, seconds)
    if counts:
        waits.left_call()


def _among_threads(liaison: Liaison, scope: Scope, seconds: float) -> None:
    """Those who wait for this strand to replay its calls must know that it is on its way."""
    asleep, name = liaison.steps.strands.asleep, liaison.steps.strands.current().name
    asleep.add(name)
    try:
        _live(liaison, scope, seconds)
    finally:
        asleep.discard(name)


def _live(liaison: Liaison, scope: Scope, seconds: float) -> None:
    body = scope.body
    if get_ident() != liaison.steps.main_thread:
        return sleep(seconds)
    is_prelude = body and body.tool.prefetch and not body.exchanged
    if seconds >= SHORT:
        deadline = monotonic() + seconds
        liaison.release()
        if seconds >= _LONG and not (
            liaison.home.is_local or liaison.steps.detached or origin.other_threads() or alarms.is_set()
        ):
            liaison.tell(Asleep(float(deadline - monotonic())))
        if body and not body.exchanged:
            liaison.wait(bool, body.key, deadline - 0.002)  # A poll's timeout is too coarse for the last bit.
        seconds = max(0.0, deadline - monotonic())
    sleep(seconds)
    return None if is_prelude else inputs.turn(liaison.steps, scope)


class Sleep:
    """Its method stands in for `time.sleep`: like a built-in, it does not bind when kept in a class."""

    def sleep(self, seconds: float, /) -> None:
        try:
            marks.runtime.sleep(seconds) if marks.runtime else sleep(seconds)
        except BaseException as error:
            marks.hide_runtime_frames(error)
            raise
