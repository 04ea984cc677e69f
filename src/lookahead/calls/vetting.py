"""Keeps a "busy" page that guesses have caused from the script, at a server whose limits nobody has declared.

The shadow may have a lookup's answer at once. The script gets it only when it is saved, and that waits until `likeness`
is sure of it, or until the script reaches it and its neighbours have come. An answer in doubt is asked for again, with
no early lookup at its server.
"""

from __future__ import annotations

import asyncio
import time
from collections.abc import Sequence
from enum import Enum

from lookahead.calls.bookings import HostFull
from lookahead.calls.early_streams import MOMENT
from lookahead.calls.flight import Flight
from lookahead.calls.likeness import Answer, Likeness, Trust, answer_of
from lookahead.core.identity import is_lookup_key
from lookahead.core.messages import Part, Request
from lookahead.quota.rates import WINDOW

_LARGEST = 256 << 10  # No busy page is longer.
_FIRST_CALLS_WAIT = 0.25  # Of its own time: for so long the first of a crowd waits for others to compare it with.
_OTHERS_WAIT = 2.0
_FIRST_PAUSE, _LEAST_PATIENCE = 0.25, 2.0  # For a busy page that comes again alone.
_DRAIN_SECONDS, _LOOK_SECONDS = 30.0, 0.02
_BACK_OFF = (0.0, 0.4, 2.0)  # A guess that gets one more busy page than this waits for the script.


class Ruling(Enum):
    KEEP = "it may be saved"
    WAIT = "it may be shown to the shadow"
    ASK_AGAIN = "it may be a busy page"


def is_vetted(flight: Flight) -> bool:
    """Tell whether this is the start of a lookup's success, from a server that has no declared quota."""
    is_ours = bool(flight.host) and flight.is_lookup and is_lookup_key(flight.key)
    is_short = sum(len(part.data) for part in flight.held) <= _LARGEST
    return is_ours and flight.is_success and is_short and not flight.is_stream


def awaits_rest(flight: Flight) -> float:
    """Return for how much longer to keep the start of such an answer back, so that it can be judged whole."""
    if flight.held[-1].last or not flight.may_meet_guesses:
        return 0.0
    return max(0.0, flight.answered_at + MOMENT - time.time())


def note_model(flight: Flight, request: Request, parts: Sequence[Part]) -> None:
    """Learn from a whole answer whose start the script has had already, if no guess can have had a part in it."""
    if flight.host and not flight.may_meet_guesses and sum(len(part.data) for part in parts) <= _LARGEST:
        likeness = _likeness_for(flight)
        likeness.arrived(answer := answer_of(request, parts, flight.ended_at - flight.started, 0))
        likeness.confirm(answer)


def _likeness_for(flight: Flight) -> Likeness:
    return flight.session.hub.answers.of(flight.host, flight.call.tool)


def _note_full(flight: Flight, busy_page: Answer) -> None:
    flight.session.slots.line.tell(HostFull(flight.host, busy_page.crowd - 1))


class Vetting:
    """The answers to one occurrence of a lookup."""

    def __init__(self) -> None:
        self.request: Request | None = None  # Kept for as long as it may have to go again.
        self._answer: Answer | None = None  # Its latest, until that is kept or taken back.
        self._doubted: Answer | None = None  # The one for which it now goes alone.
        self._likeness = Likeness()
        self._paused: Flight | None = None  # The try after which it has stopped its host's guesses.
        self._is_alone = self._goes_again = self._is_everywhere = False
        self._guesses = 0
        self._pause = self._waited = 0.0

    @property
    def is_open(self) -> bool:
        """Whether it has an answer that must not be saved yet."""
        return self._answer is not None

    @property
    def is_refuted(self) -> bool:
        return self._answer is not None and self._likeness.is_refuted(self._answer)

    def reached(self, request: Request | None) -> None:
        """If it has to go again now, it goes with the script's own headers, and not the shadow's."""
        if self.request and request:
            self.request = request

    def arrived(self, flight: Flight, request: Request, credit: float) -> bool:
        """Note a whole answer. Its run can spare `credit` seconds. Returns whether it shows up an earlier one."""
        self._likeness = likeness = _likeness_for(flight)
        answer = answer_of(request, flight.held, flight.ended_at - flight.started, flight.guesses_ahead)
        likeness.arrived(answer)
        self.request, self._answer, doubted = request, answer, self._doubted
        if (flight.began_early or flight.was_among_guesses) and not doubted:
            return False
        is_same = doubted is not None and doubted.form == answer.form
        is_suspect = likeness.tells_of_load(answer) or (is_same and flight.facts.is_haunted)
        # Only a clear sign of a limit by the minute is worth all that the run has gained.
        is_clear = likeness.is_refuted(answer) or likeness.is_quick(answer)
        has_time = self._waited < _LEAST_PATIENCE or (is_clear and credit > 0 and self._waited < WINDOW)
        self._goes_again = is_suspect and has_time and flight.may_meet_guesses
        if self._goes_again:
            return False
        self._close(is_true=self._is_alone or not doubted)
        if is_shown := bool(doubted and not is_same and likeness.refute(doubted)):
            assert doubted
            _note_full(flight, doubted)
        return is_shown

    def rule(self, flight: Flight, is_needed: bool = False) -> Ruling:
        """Decide what becomes of its latest answer."""
        if not (answer := self._answer):
            return Ruling.KEEP
        trust, is_needed = self._likeness.judge(answer), is_needed or not flight.guess
        if self._goes_again or trust is Trust.REFUTED or (is_needed and trust is Trust.DOUBTED):
            return Ruling.ASK_AGAIN
        if trust is not Trust.SURE and not is_needed:
            return Ruling.WAIT
        is_first = not (answer.crowd or flight.began_early)  # Guesses that leave together arrive in any order.
        if trust is Trust.UNKNOWN and any(0 < it.started < flight.ended_at for it in self._others(flight)):
            has_copy = self._likeness.has_copy(answer)
            patience = _FIRST_CALLS_WAIT * answer.seconds if is_first and not has_copy else _OTHERS_WAIT
            if time.time() < flight.ended_at + min(patience, _OTHERS_WAIT):
                return Ruling.WAIT
            if not is_first and answer.seconds < _OTHERS_WAIT / 2 and has_copy:
                return Ruling.ASK_AGAIN
            trust = Trust.LIKELY
        self._close(is_true=(is_first or trust is Trust.UNKNOWN) and not self._likeness.models_for(answer))
        return Ruling.KEEP

    def _others(self, flight: Flight) -> list[Flight]:
        return [it for it in flight.guesses_beside() if it.call.tool == flight.call.tool and it.is_lookup]

    def _close(self, is_true: bool) -> None:
        if self._answer and is_true:
            self._likeness.confirm(self._answer)
        self.request = self._answer = None

    def _take_back(self, flight: Flight) -> Answer:
        answer, self._answer, self._goes_again = self._answer, None, False
        assert answer
        if self._likeness.is_refuted(answer):
            _note_full(flight, answer)
        return answer

    def next_guess(self, flight: Flight) -> float | None:
        """Return in how many seconds a guess that got a busy page may go again, or None if it has to be needed."""
        self._take_back(flight)
        self._guesses += 1
        return _BACK_OFF[self._guesses - 1] if self._guesses <= len(_BACK_OFF) else None

    def next_need(self, flight: Flight) -> asyncio.Task[None]:
        """Stop the server's guesses. Returns what a needed call has to wait for before it goes again."""
        if self._doubted:
            self._pause = 2 * self._pause or _FIRST_PAUSE
            self._waited += self._pause
        answer = self._take_back(flight)
        # A pause at every gateway costs the whole fleet its early lookups, so it takes more than one odd answer.
        is_everywhere = bool(self._doubted) or self._likeness.tells_of_load(answer)
        self._doubted = self._doubted or answer
        flight.session.slots.pause_host(flight.host, 1, is_everywhere)
        self.end()
        self._paused, self._is_everywhere = flight, is_everywhere
        return flight.session.hub.watch(asyncio.create_task(self._await_room(flight)))

    async def _await_room(self, flight: Flight) -> None:
        until = time.monotonic() + _DRAIN_SECONDS
        await asyncio.sleep(self._pause)
        await flight.consult()
        while flight.facts.lookups and time.monotonic() < until:
            await asyncio.sleep(_LOOK_SECONDS)
            await flight.consult()
        self._is_alone = not flight.facts.lookups

    def end(self) -> None:
        """End its pause, as when the call has an answer or is given up."""
        if self._paused:
            self._paused.session.slots.pause_host(self._paused.host, -1, self._is_everywhere)
            self._paused = None
