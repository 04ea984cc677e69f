"""Faults that need things to happen in one order. Each step waits until the one before is seen to have struck."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import TYPE_CHECKING

from lookahead.chaos.controls import RECOVERY_SECONDS
from lookahead.core.errors import UsageError
from lookahead.core.polling import holds_within

if TYPE_CHECKING:
    from lookahead.chaos.lab import Lab

FAILOVER_SECONDS = 30.0
"""For how long an old copy has to be seen to stay out of elections."""
SETTLING_SECONDS = 1.0
"""For a gateway to finish the statements that it had begun. The others take a longer gap for a stall of the store."""
STALLED_SECONDS = 20.0
"""The longest that heartbeats are held up, which is within a lease."""


def _await(what: str, condition: Callable[[], object]) -> None:
    if not holds_within(RECOVERY_SECONDS, condition, 0.1):
        raise UsageError(f"the fault waited {RECOVERY_SECONDS:.0f} s for {what}, and cannot go on")


@contextmanager
def amnesia(lab: Lab, nodes: Sequence[str]) -> Iterator[None]:
    """A whole run is saved on the primary and one replica. Both die, and the replica returns first, without it."""
    primary, forgetful, behind = nodes
    restore = lab.back_up(forgetful)
    with lab.parted([behind], [primary, forgetful]):
        run = lab.load.cued("result")
        run.cue()
        _await("a run to finish on two replicas", run.has_finished)
        lab.power_off([primary, forgetful])
        restore()
    lab.start([forgetful])
    earliest = time.monotonic() + FAILOVER_SECONDS

    def has_had_its_chance() -> bool:
        old_copy, other = lab.replica(forgetful), lab.replica(behind)
        if old_copy is None or other is None:
            return False
        held_back = old_copy.settled and not old_copy.trusted and time.monotonic() > earliest
        return held_back or old_copy.primary or other.primary

    _await("the old copy to be held back, or to take part in an election", has_had_its_chance)
    yield
    lab.start([primary])


@contextmanager
def usurp(lab: Lab, nodes: Sequence[str]) -> Iterator[None]:
    """A gateway loses its runs while it holds an unsaved result and an unsaved intent, and then goes on saving them.

    Its heartbeat would tell it what has happened, so that is held up until the writes have had their answer.
    """
    [gateway], stores = nodes, lab.named("store")
    rivals = [node for node in lab.named("gateway") if node != gateway]
    if not rivals or len(lab.named("runner")) < 2:
        with lab.parted(nodes, stores):
            yield
        return
    runs = []
    for first in ("result", "effect"):
        while True:
            run = lab.load.cued(first)
            _await("a run to reach its cue", run.is_waiting)
            if lab.owner(run.name) == gateway:
                break
            run.cue()
        runs.append(run)
    stale = runs[-1].attempts()[-1]
    # A runner that was given the next attempt would stop this one.
    with lab.parted([stale.runner], rivals), ExitStack() as cut:
        with lab.heartbeats_stalled():
            time.sleep(SETTLING_SECONDS)
            cut.enter_context(lab.parted(nodes, stores))
        before = [len(run.attempts()) for run in runs]
        for run in runs:
            run.cue()
        _await("a takeover", lambda: all(len(run.attempts()) > old for run, old in zip(runs, before, strict=True)))
        yield
        with lab.heartbeats_stalled():
            cut.close()
            holds_within(STALLED_SECONDS, stale.has_ended, 0.1)
