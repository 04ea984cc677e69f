"""A sleep that is a deadline, as in `sleep(5); print(job.done())`, leaves out that job's waits for a slot.

It is one if the script next looks at something that a delayed call may have made late, and does no chore first.
"""

from __future__ import annotations

from functools import reduce
from gc import get_referents
from time import monotonic

from lookahead.core.messages import LEAST_DELAY, UNDER_WAY
from lookahead.process import origin
from lookahead.process.threads import are_green, get_ident
from lookahead.script.boundary import slot_waits, stalls

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Generator
    from types import FrameType

    from lookahead.script.threads.strands import Strand

_AT_ONCE, _POLL_SECONDS, _LOOK_SECONDS = 0.05, 0.01, 0.25


def pauses(gateway: stalls.Gateway, sleeper: Strand, frame: FrameType, seconds: float) -> Generator[float]:
    """Yield the further times to sleep, now that a sleep of this length has ended in this frame of the user's."""
    link, ended = gateway.link, monotonic()

    def is_awaited() -> bool:
        recent = link.slot_waits.covered(sleeper.name, monotonic() - _LOOK_SECONDS)
        return not gateway.steps.detached and any(call.makers[-1] != sleeper.name for call in recent)

    if not is_awaited() or are_green() or stalls.is_amid_message(frame) or not _looked_at(gateway, frame):
        return
    is_held, since = False, ended - seconds
    while is_awaited():
        calls = [call for call in link.slot_waits.covered(sleeper.name, since) if call.makers[-1] != sleeper.name]
        question = stalls.Question(gateway, 0.0, calls, [UNDER_WAY])
        try:
            link.wait(question.is_answered, monotonic() + _AT_ONCE)
            while not question.is_answered():
                yield _POLL_SECONDS
                link.poll()
        finally:
            question.close()
        # Any call of the run may have the slot, and be waiting for what the script does after this sleep.
        holders = [*calls, *question.other_calls]
        if not (owed := slot_waits.time_owed(seconds, since, calls, holders, slot_waits.lag(calls, sleeper))):
            slot_waits.note_hold(calls, sleeper, (monotonic() - ended) * is_held)
            return
        if not (is_held := is_held or _may_be_late(gateway, sleeper, frame, calls)):
            return
        yield min(owed, _LOOK_SECONDS)


def _looked_at(gateway: stalls.Gateway, frame: FrameType) -> list[object]:
    """Return the objects that the script looks at when it wakes. None of its code runs."""
    with gateway.steps.quiet:
        from inspect import getattr_static

        from lookahead.script.boundary import periods

        paths = [name.split(".") for name in periods.read_after(origin.place(frame))]
        variables = frame.f_globals | origin.variables(frame) if paths else {}
        return [
            reduce(lambda owner, name: getattr_static(owner, name, owner), names, variables[first])
            for first, *names in paths
            if first in variables
        ]


def _may_be_late(gateway: stalls.Gateway, sleeper: Strand, frame: FrameType, calls: list[slot_waits.Times]) -> bool:
    strands, late = gateway.steps.strands, [call for call in calls if call.waited() > LEAST_DELAY]
    makers, waiter = {name for call in late for name in call.makers}, sleeper.made() if sleeper.is_task else get_ident()
    with gateway.steps.quiet:
        from lookahead.script.boundary import wakers

        subjects = _looked_at(gateway, frame)
        jobs = filter(None, map(strands.of, (*subjects, *(items := _items_of(subjects)), *_items_of(items))))
        return any(job.name in makers for job in jobs) or any(
            wakers.may_be_late(each, late, strands, waiter) for each in subjects
        )


def _items_of(things: list[object]) -> list[object]:
    return get_referents(*(each for each in things if issubclass(type(each), (dict, list, set, tuple))))
