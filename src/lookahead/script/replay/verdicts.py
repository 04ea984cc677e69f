"""The table that says what replay does with a recorded step."""

from __future__ import annotations

from lookahead.record import trail

TYPE_CHECKING = False
if TYPE_CHECKING:
    from lookahead.record.past import Earlier

LIVE = "live"
"""The step has no record, and is made for the first time."""

REPLAYED = "replayed"
"""The script is given the saved outcome, and the step is not made."""

RERUN = "rerun"
"""A finished tool's body runs again against the record of its own steps, and has to end as it did."""

REPEAT = "repeat"
"""The step has no usable outcome, and is made again since that is harmless."""

GIVEN_UP = "given up"
"""The step's task had cancelled it. It is held for the task to do so again."""

DONE = "settled as done"
"""The script is given the outcome that an operator has named, and the step is not made."""

NOT_DONE = "settled as not done"
"""An operator has allowed the step to be made once more."""

CUT_SHORT = "cut short"
"""The run parks, since nobody knows whether the step took effect."""

LOST = "lost"
"""The run parks, since the step took effect and its outcome could not be saved."""


def decide(earlier: Earlier, settled: trail.Settled | None, may_repeat: bool, was_given_up: bool = False) -> str:
    """Return the verdict on a recorded step. `may_repeat` says that to make it twice would be harmless."""
    step, end = earlier.step, earlier.end
    is_tool = step.kind == trail.TOOL
    is_unfinished_read = is_tool and not (step.write or end)  # It simply goes on, whatever is settled under its key.
    if settled and not is_unfinished_read:
        return DONE if settled.done else NOT_DONE
    if end and end.plan == trail.SKIP:
        return REPLAYED
    if end and is_tool:
        return LOST if end.plan == trail.LOST and (step.write or end.has_asked) else RERUN
    if end and not may_repeat:
        return LOST
    if was_given_up:
        return GIVEN_UP
    return REPEAT if may_repeat else CUT_SHORT
