"""The states of a call, the events that `machine` takes, and the commands that it gives.

               ┌── DEFERRED <──┐
    NEW ──> PROPOSED <──> GUESSING ──> EARLY ──┐        the script has not reached it
    ─────────────────────────────────────────────────────────────────────────────────
            HELD <──────> FETCHING ──> ANSWERED ──> RETIRED        the script has

A call moves below the line when the script reaches it, and never back. It can be DROPPED until it has its result.
A result that `vetting` doubts is taken back before it is saved, from EARLY to DEFERRED or from ANSWERED to HELD.
"""

from __future__ import annotations

from collections.abc import Awaitable
from enum import Enum, auto
from typing import NamedTuple

from lookahead.core.messages import Kept, Part


class State(Enum):
    NEW = "just made"
    PROPOSED = "a guess that waits for its run's limits on waste"
    DEFERRED = "a guess that waits for a back-off, for its agent, or for the script"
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


class Intent(Enum):
    """The record of a side effect that has not left yet."""

    NONE = auto()
    SAVING = auto()
    SAVED = auto()


Until = float | Awaitable[None] | None
"""What a call waits for: so many seconds, some work, or with None its script or its agent."""


# Events.


class On(Enum):
    """The events that carry nothing."""

    READY = auto()  # It is a new guess, or whatever it has waited for is over. Any try must ask for its slot afresh.
    CHOSEN = auto()  # This guess is to go now.
    CLEARED = auto()  # Nothing holds back the try that `Do.CLEAR` has asked about.
    CONNECTED = auto()  # Its relay is about to be told to write the request.
    CALLED_OFF = auto()  # Its try has to give up its slot.
    PUT_OFF = auto()  # This guess has to wait for the script.
    TRUSTED = auto()  # The answer that `Do.VET` has asked about may be kept.
    ACTED = auto()  # The script is about to have a consequence recorded.
    HUNG_UP = auto()  # The script wants no more, and what it has read is the call's result.
    ABORTED = auto()  # It is to stop for good.
    GIVEN_UP = auto()  # Likewise, and to leave its session.


class Reached(NamedTuple):
    """The script has asked for it."""

    is_effect: bool
    is_flying: bool  # A guess at it has left.
    is_in_doubt: bool  # It has an answer that may be a busy page.


class HeldOff(NamedTuple):
    """No try may leave yet."""

    until: Until


class Admitted(NamedTuple):
    """Its try has a slot, and nothing holds it back."""

    has_relay: bool


class IntentSaved(NamedTuple):
    has_slot: bool | None  # Whether its try may still leave, or None if it has no try.


class Answered(NamedTuple):
    """These parts are the call's own, and will not be taken back unless `is_in_doubt`."""

    parts: list[Part]
    is_in_doubt: bool = False
    is_scripts: bool = False  # The script has made them, and need not be sent them.
    may_defer: bool = False  # The script may read them unsaved, if they are not the last.


class Broken(NamedTuple):
    """Its try is still in flight, but the script is to get this failure."""

    failure: Part


class Failed(NamedTuple):
    """The script must not see this try. With no `until`, a needed call goes again at once."""

    until: Until


class Undelivered(NamedTuple):
    """Its try could not be sent, or no more of its answer can be had. That is no fault of its server's."""

    has_left: bool


class Blamed(NamedTuple):
    """Guesses may have made this side effect fail, so it is to have no outcome."""

    reason: str  # With which to park, or nothing if the script does not wait for a side effect.


class Left(NamedTuple):
    """The script or its agent has hung up."""

    was_making: bool  # It was making the try itself,
    began_early: bool  # which began as a guess.


class Saved(NamedTuple):
    count_of_parts: int
    is_early: bool  # As in `Kept`.
    is_made: bool  # The script or its agent is making the call, and waits to hear this.


class Detached(NamedTuple):
    """The script is gone, or has no use for this guess."""

    is_flying: bool  # A node has sent its request.
    is_in_doubt: bool


Event = (
    On | Reached | HeldOff | Admitted | IntentSaved | Answered | Broken | Failed | Undelivered | Blamed | Left | Saved
) | Detached


# Commands.


class Do(Enum):
    """The commands that carry nothing."""

    PROPOSE = auto()  # Have it `CHOSEN` when its run can afford it.
    CLEAR = auto()  # Answer with `CLEARED` or `HeldOff`.
    START_TRY = auto()
    SAVE_INTENT = auto()  # Answer with `IntentSaved`.
    TAKE_BACK_INTENT = auto()
    ADMIT = auto()  # Answer as if its try had just got its slot.
    SEND = auto()
    PROMOTE = auto()  # Make its guess in flight a needed try.
    CLAIM = auto()  # Count its guess's result as used.
    END_TRIES = auto()  # No further try will be made, so nothing need make way for one.
    COMPLETE = auto()  # Count what its whole result has cost, and let go of its request.
    VET = auto()  # Answer with `TRUSTED` or `Failed`.
    DEFER = auto()  # Say `ACTED` before the script's next act is saved.
    HURRY = auto()  # Have what it has written saved now.
    HOLD_BACK = auto()  # The script waits for a needed call that cannot leave,
    LET_GO = auto()  # or no longer does.
    CUT_STREAM = auto()  # The script has the start of an answer whose rest cannot be had, so it has to start again.


class StopTry(NamedTuple):
    """End any wait, and disown any try."""

    fate: str  # As in `Span`.


class Wait(NamedTuple):
    """Say `READY` after this."""

    until: float | Awaitable[None]


class CountWait(NamedTuple):
    """The script has waited so long for the sake of guesses."""

    seconds: float


class Show(NamedTuple):
    """Give these to the agent."""

    parts: list[Part]


class Write(NamedTuple):
    """Save these, and answer with `Saved`."""

    parts: list[Part]
    is_awaited: bool


class Shelve(NamedTuple):
    """Count its guess's result as unused."""

    is_saved: bool


class Retire(NamedTuple):
    """The script has its result. Record the try that gave it."""

    saving: float  # As in `Span`.


class Complain(NamedTuple):
    """Something has happened that the tables do not allow."""

    what: str


class End(Enum):
    """The commands that are for its session."""

    FORGET = auto()
    SPENT = auto()  # Forget it, and note that the script has its whole result.
    CLOSE_SOON = auto()  # Say `HUNG_UP`, unless it turns out that Ctrl-C has ended the script.
    LEAVE_OPEN = auto()  # Forget this side effect, of which nothing more will be heard. Its intent stays.


class ParkAt(NamedTuple):
    """For its session too: leave this side effect open, and park the run."""

    reason: str


Command = Do | StopTry | Wait | CountWait | Show | Kept | Write | Shelve | Retire | Complain | End | ParkAt
