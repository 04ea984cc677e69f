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
    from lookahead.chaos.load import Attempt, Cued

FAILOVER_SECONDS = 30.0
"""For how long an old copy has to be seen to stay out of elections."""
LEASE_SECONDS = 30.0
"""That gateways need for `usurp`, in which one goes on through all of a takeover."""
STALLED_SECONDS = 20.0
"""The longest that heartbeats are held up, which is within a lease."""
FIRSTS = ("result", "effect")
TRIES = 3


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

    Its heartbeat would tell it what has happened, so that is held up until the writes have had their answer. If its
    lease or its scripts end before that, the fault has not struck, and is staged again.
    """
    [gateway], stores = nodes, lab.named("store")
    rivals = [node for node in lab.named("gateway") if node != gateway]
    if not rivals or len(lab.named("runner")) < 2:
        with lab.parted(nodes, stores):
            yield
        return
    for turn in range(TRIES):
        runs, stale = _waiting_runs(lab, gateway)
        # A runner that was given the next attempt would stop the stale one.
        with lab.parted([attempt.runner for attempt in stale], rivals), ExitStack() as cut:
            with lab.heartbeats_stalled():
                is_held = holds_within(STALLED_SECONDS, lambda: lab.hold_up_review(gateway), 0.05)
                cut.enter_context(lab.parted(nodes, stores))
                lab.end_sessions(gateway)
            _take_over(runs, stale)
            if not turn:
                yield
            with lab.heartbeats_stalled():
                is_alive = not any(attempt.has_ended() for attempt in stale)
                cut.close()
                if is_held and is_alive and holds_within(STALLED_SECONDS, stale[-1].has_ended, 0.1):
                    return
    raise UsageError(f"in {TRIES} tries, {gateway} never got to save for a run that it had lost")


def _waiting_runs(lab: Lab, gateway: str) -> tuple[list[Cued], list[Attempt]]:
    """One run of each kind on this gateway, and their attempts, which leave a runner free for the next ones."""
    runs: list[Cued] = []
    attempts: list[Attempt] = []
    while len(runs) < len(FIRSTS):
        run = lab.load.cued(FIRSTS[len(runs)])
        _await("a run to reach its cue", run.is_waiting)
        attempt = run.attempts()[-1]
        busy = {each.runner for each in (*attempts, attempt)}
        if lab.owner(run.name) == gateway and len(busy) < len(lab.named("runner")):
            runs.append(run)
            attempts.append(attempt)
        else:
            run.cue()
    return runs, attempts


def _take_over(runs: Sequence[Cued], stale: Sequence[Attempt]) -> None:
    """Return once the stale attempts have gone on with no store, and later ones have got to the end."""
    for run in runs:
        run.cue()
    # A trace that waited for the store would show no result that was not saved.
    _await("scripts to note their cue", lambda: all(one.received() > 1 or one.has_ended() for one in stale))
    _await("a takeover", lambda: all(run.is_past_its_effect() for run in runs))
