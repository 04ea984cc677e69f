"""The states of an occurrence at its gateway, and the moves between them.

               ┌── DEFERRED <──┐
    NEW ──> PROPOSED <──> GUESSING ──> EARLY ──┐        the script has not reached it
    ─────────────────────────────────────────────────────────────────────────────────
            HELD <──────> FETCHING ──> ANSWERED ──> RETIRED        the script has

A call moves below the line when the script reaches it, and never back. It can be DROPPED until it has its result.
A result that `vetting` doubts is taken back before it is saved, from EARLY to DEFERRED or from ANSWERED to HELD.
"""

from __future__ import annotations

from enum import Enum


class State(Enum):
    NEW = "just made"
    PROPOSED = "a guess that waits for its run's limits on waste"
    DEFERRED = "a guess that waits for a back-off, for another with its prefix, for its agent, or for the script"
    GUESSING = "a guess with a try that waits for quota or is in flight"
    EARLY = "a guess that has its whole result"
    HELD = "a needed call that waits for its provider to have room, or for its agent to let go"
    FETCHING = "a needed call with a try that waits for quota or is in flight"
    ANSWERED = "a needed call whose whole result is being saved"
    RETIRED = "a needed call whose result is saved"
    DROPPED = "given up"


_REACHED = State.HELD, State.FETCHING, State.DROPPED
MOVES: dict[State, frozenset[State]] = {
    State.NEW: frozenset({State.PROPOSED, *_REACHED}),
    State.PROPOSED: frozenset({State.GUESSING, State.DEFERRED, *_REACHED}),
    State.DEFERRED: frozenset({State.PROPOSED, *_REACHED}),
    State.GUESSING: frozenset({State.EARLY, State.PROPOSED, State.DEFERRED, *_REACHED}),
    State.EARLY: frozenset({State.ANSWERED, State.DEFERRED}),
    State.HELD: frozenset(_REACHED),
    State.FETCHING: frozenset({State.ANSWERED, *_REACHED}),
    State.ANSWERED: frozenset({State.RETIRED, State.HELD}),
    State.RETIRED: frozenset(),
    State.DROPPED: frozenset({State.ANSWERED}),  # What the script had read of a stream that it left is still saved.
}
DONE = frozenset({State.EARLY, State.ANSWERED, State.RETIRED})
GUESSES = frozenset({State.PROPOSED, State.DEFERRED, State.GUESSING, State.EARLY})
