"""One call as a state machine: an event goes in, and commands come out. It has no clock and does no I/O.

`states` names them all, and `occurrence` carries the commands out, in order. A command that may be answered at once
comes last. The machine keeps two rules that the promises rest on:

- A side effect is sent only once its intent is saved, and never again unless it is known not to have left.
- The script is told that it may read a part only once that is saved, or is sure to be saved before any consequence.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from enum import Enum
from typing import Any

from lookahead.calls.states import (
    DONE,
    MOVES,
    Admitted,
    Answered,
    Blamed,
    Broken,
    Command,
    Complain,
    CountWait,
    Detached,
    Do,
    End,
    Event,
    Failed,
    HeldOff,
    Intent,
    IntentSaved,
    Left,
    On,
    ParkAt,
    Reached,
    Retire,
    Saved,
    Shelve,
    Show,
    State,
    StopTry,
    Undelivered,
    Until,
    Wait,
    Write,
)
from lookahead.core.identity import may_go_stale
from lookahead.core.messages import Kept, Part, hung_up

Commands = Iterator[Command]

_RESEND_SECONDS = 0.05  # After a try that could not be delivered.
_MOST_DEFERRED_BYTES = 1 << 20


class Machine:
    def __init__(self, key: str) -> None:
        self.key, self.state, self.intent = key, State.NEW, Intent.NONE
        self.is_needed = self.is_effect = self.is_detached = False
        self.parts: list[Part] = []  # Until all are saved and the agent has them.
        self._shown = self._written = self._saved = 0  # Counts of those.
        self._is_deferring = False  # The script may read parts that are not written yet.
        self._given_unsaved = 0  # The agent has been told that the script may read so many, before they were saved.
        self._is_listening = True  # The agent wants its parts: not if the script made them, or has gone.
        self._was_undelivered = False
        self._now = self._moved_at = self._done_at = 0.0

    def handle(self, event: Event, now: float) -> list[Command]:
        """Take an event, and return what is to be done. `now` is by a monotonic clock."""
        kind = event if isinstance(event, On) else type(event)
        if not (transition := TRANSITIONS.get((self.state, kind))):
            return [Complain(f"got {kind.name if isinstance(kind, Enum) else kind.__name__} while {self.state.name}")]
        self._now = now
        return list(transition(self, event))

    @property
    def is_done(self) -> bool:
        """Whether its last part has come."""
        return self.state in DONE

    @property
    def is_provisional(self) -> bool:
        """Whether its agent may yet find it stale, so that a resume must not find it saved."""
        return not self.is_needed and may_go_stale(self.key)

    @property
    def is_unsent(self) -> bool:
        """Whether it is a side effect that has an intent, and has not left yet."""
        return self.intent is not Intent.NONE

    # Getting a try under way.

    def _ready(self, _: object = None) -> Commands:
        yield StopTry("dropped")
        yield from self._line_up()

    def _line_up(self) -> Commands:
        if self.is_needed:
            yield Do.CLEAR
        else:
            yield from self._move(State.PROPOSED)
            yield Do.PROPOSE

    def _chosen(self, _: object) -> Commands:
        if self.state is not State.PROPOSED:
            yield StopTry("dropped")
            yield from self._move(State.PROPOSED)
        yield Do.CLEAR

    def _cleared(self, _: object) -> Commands:
        yield from self._move(State.FETCHING if self.is_needed else State.GUESSING)
        yield Do.START_TRY

    def _held_off(self, event: HeldOff) -> Commands:
        yield StopTry("dropped")
        yield from self._wait(event.until)

    def _wait(self, until: Until) -> Commands:
        yield from self._move(State.HELD if self.is_needed else State.DEFERRED)
        if until is not None:
            yield Wait(until)

    def _admitted(self, event: Admitted) -> Commands:
        if self.is_effect and self.intent is not Intent.SAVED:
            self.intent = Intent.SAVING
            yield Do.SAVE_INTENT
            return
        if not event.has_relay:
            self.intent = Intent.NONE
        yield Do.SEND

    def _intent_saved(self, event: IntentSaved) -> Commands:
        if self.intent is not Intent.SAVING or event.has_slot is None:
            return
        self.intent = Intent.SAVED
        if event.has_slot:
            yield Do.ADMIT
        else:  # The slot may be another gateway's by now.
            yield from self._ready()

    def _connected(self, _: object) -> Commands:
        self.intent = Intent.NONE
        yield from ()

    # The script's coming.

    def _reached(self, event: Reached) -> Commands:
        if self.is_needed:
            return (yield from self._reached_again())
        was_provisional = self.is_provisional
        self.is_needed, self.is_effect = True, event.is_effect
        if self.is_done:
            yield from self._use_guess(must_vet=was_provisional or event.is_in_doubt)
        elif event.is_flying:
            yield from self._move(State.FETCHING)
            yield Do.PROMOTE
        else:
            yield from self._ready()

    def _use_guess(self, must_vet: bool) -> Commands:
        yield from self._move(State.ANSWERED)
        yield Do.CLAIM
        self._done_at = self._now
        if must_vet:
            yield Do.VET
        elif self._saved < len(self.parts):
            yield Do.HURRY
        else:
            yield from self._retire()

    def _reached_again(self) -> Commands:
        self._is_listening = True
        yield from self._show()
        if self._saved:
            yield Kept(self.key, self._saved - 1)

    # Tries that give no result.

    def _failed(self, event: Failed) -> Commands:
        self.parts, self._shown = [], 0  # The agent has a doubted answer only until the next one's first part comes.
        yield StopTry("failed")
        if self.is_needed and self.is_detached:
            yield from self._given_up()
        elif self.is_needed and event.until is None:
            yield Do.CLEAR
        else:
            yield from self._wait(event.until)

    def _called_off(self, _: object) -> Commands:
        """A stream whose start the script has seen cannot be asked for again, so it goes on."""
        if not self.is_needed:
            yield StopTry("preempted")
            yield from self._line_up()
        elif not self.parts:
            yield from self._failed(Failed(None))

    def _put_off(self, _: object) -> Commands:
        yield StopTry("preempted")
        yield from self._wait(None)

    def _undelivered(self, event: Undelivered) -> Commands:
        if self.is_effect and event.has_left and not (self.is_unsent or self.parts):
            return (yield from self._blamed(Blamed("")))
        yield StopTry("failed")
        if self.parts or not self._is_listening:
            yield from self._given_up()
            if self.parts and not self.is_detached:
                yield Do.CUT_STREAM
        elif self.is_needed and not self._was_undelivered:
            self._was_undelivered = True
            yield Do.CLEAR
        else:
            yield from self._wait(_RESEND_SECONDS)

    def _blamed(self, event: Blamed) -> Commands:
        yield from self._aborted()
        yield ParkAt(event.reason) if event.reason and not self.is_detached else End.LEAVE_OPEN

    # The result.

    def _answered(self, event: Answered) -> Commands:
        self._is_listening &= not event.is_scripts
        yield Do.END_TRIES
        yield from self._take_back_intent()  # The store then takes this failure only from the run's owner.
        self.parts += event.parts
        if event.parts[-1].last:
            yield from self._move(State.ANSWERED if self.is_needed else State.EARLY)
            self._done_at = self._now
            yield Do.COMPLETE
        yield from self._show()
        if event.is_in_doubt or self.is_provisional:
            if self.is_needed:
                yield Do.VET
        elif event.may_defer and self._can_defer():
            self._is_deferring, self._given_unsaved = True, len(self.parts)
            yield Do.DEFER
            yield Kept(self.key, len(self.parts) - 1, is_deferred=True)
        else:
            yield from self._write(is_awaited=self.is_needed)

    def _can_defer(self) -> bool:
        is_read = self.state is State.FETCHING and self._is_listening and not self.is_effect
        return is_read and sum(len(part.data) for part in self.parts[self._written :]) < _MOST_DEFERRED_BYTES

    def _broken(self, event: Broken) -> Commands:
        yield StopTry("needed")
        yield from self._answered(Answered([event.failure]))

    def _trusted(self, _: object) -> Commands:
        yield from self._write(is_awaited=True)

    def _acted(self, _: object = None) -> Commands:
        if self._is_deferring:
            yield from self._write(is_awaited=False)

    def _show(self) -> Commands:
        if self._is_listening and self._shown < len(self.parts):
            parts, self._shown = self.parts[self._shown :], len(self.parts)
            yield Show(parts)

    def _write(self, is_awaited: bool) -> Commands:
        parts, self._written = self.parts[self._written :], len(self.parts)
        self._is_deferring = False
        if parts:
            yield Write(parts, is_awaited)

    def _on_saved(self, event: Saved) -> Commands:
        self._saved = event.count_of_parts
        if (self._is_listening or event.is_made) and self._saved > self._given_unsaved:
            yield Kept(self.key, self._saved - 1, self.parts[0].blames_guesses, event.is_early)
        if self.is_done and self._saved == len(self.parts):
            self.parts, self._shown, self._written, self._saved = [], 0, 0, 0
            if self.is_needed:
                yield from self._retire()

    def _retire(self) -> Commands:
        yield from self._move(State.RETIRED)
        yield Retire(self._now - self._done_at)
        yield End.SPENT

    # The script's going.

    def _left(self, event: Left) -> Commands:
        if event.was_making:
            has_failed_early = event.began_early and not self.parts
            yield StopTry("failed" if has_failed_early else "needed")
            if has_failed_early and self.is_needed:
                yield Do.CLEAR
                return
        yield from self._aborted()
        yield End.CLOSE_SOON if self.parts else End.FORGET

    def _hung_up(self, _: object) -> Commands:
        yield from self._aborted()
        yield from self._answered(Answered([hung_up(self.key, len(self.parts))], is_scripts=True))

    def _detached(self, event: Detached) -> Commands:
        """A needed call that a node has sent is finished and saved, for the run's next script."""
        self._is_listening, self.is_detached = False, True
        is_sent = self.is_done or (event.is_flying and not self.is_unsent)
        if self.is_needed and is_sent and not event.is_in_doubt:
            yield from self._acted()
        elif self.state is State.EARLY:
            yield Shelve(is_saved=not (self.is_provisional or event.is_in_doubt))
        else:
            yield from self._aborted()

    def _aborted(self, _: object = None) -> Commands:
        yield from self._acted()
        yield from self._take_back_intent()
        yield StopTry("needed" if self.is_needed else "dropped")
        yield Do.END_TRIES
        if not self.is_done and self.state is not State.DROPPED:
            yield from self._move(State.DROPPED)

    def _given_up(self, _: object = None) -> Commands:
        yield from self._aborted()
        yield End.FORGET

    def _take_back_intent(self) -> Commands:
        if self.is_unsent:
            self.intent = Intent.NONE
            yield Do.TAKE_BACK_INTENT

    def _ignore(self, _: object) -> Commands:
        yield from ()

    def _move(self, state: State) -> Commands:
        if state not in MOVES[self.state]:
            yield Complain(f"went from {self.state.name} to {state.name}")
        if self.state is State.HELD:
            yield CountWait(self._now - self._moved_at)
        self.state, self._moved_at = state, self._now
        if state is State.HELD:
            yield Do.HOLD_BACK
        elif state in (State.ANSWERED, State.DROPPED):
            yield Do.LET_GO


_Transition = Callable[[Machine, Any], Commands]
_ALL = frozenset(State)
_TRYING = frozenset({State.GUESSING, State.FETCHING})
_OPEN = _ALL - DONE - {State.DROPPED}
_ROWS: list[tuple[On | type, Iterable[State], _Transition]] = [
    (On.READY, _OPEN - {State.PROPOSED}, Machine._ready),
    (On.CHOSEN, {State.PROPOSED, State.DEFERRED}, Machine._chosen),
    (On.CLEARED, _OPEN, Machine._cleared),
    (HeldOff, _OPEN, Machine._held_off),
    (Admitted, _TRYING, Machine._admitted),
    (IntentSaved, {State.FETCHING}, Machine._intent_saved),
    (IntentSaved, _ALL - {State.FETCHING}, Machine._ignore),
    (On.CONNECTED, {State.FETCHING}, Machine._connected),
    (Reached, _ALL - {State.RETIRED}, Machine._reached),
    (Failed, {*_TRYING, State.EARLY, State.ANSWERED}, Machine._failed),
    (On.CALLED_OFF, _TRYING, Machine._called_off),
    (On.CALLED_OFF, DONE, Machine._ignore),
    (On.PUT_OFF, {State.GUESSING}, Machine._put_off),
    (Undelivered, _TRYING, Machine._undelivered),
    (Blamed, {State.FETCHING}, Machine._blamed),
    (Answered, _TRYING, Machine._answered),
    (Broken, _TRYING, Machine._broken),
    (On.TRUSTED, {State.ANSWERED}, Machine._trusted),
    (On.ACTED, _ALL, Machine._acted),
    (Saved, _ALL - {State.RETIRED}, Machine._on_saved),
    (Left, _ALL - DONE, Machine._left),
    (Left, DONE, Machine._ignore),
    (On.HUNG_UP, _ALL - DONE, Machine._hung_up),
    (On.HUNG_UP, DONE, Machine._ignore),
    (Detached, _ALL, Machine._detached),
    (On.ABORTED, _ALL, Machine._aborted),
    (On.GIVEN_UP, _ALL, Machine._given_up),
]
TRANSITIONS = {(state, kind): transition for kind, states, transition in _ROWS for state in states}
"""What each event does in each state. `states.MOVES` says where that may lead."""
