"""Decides what each part of a try means for its call: the answer, a failure to hide, or something to keep back for now.

Each method returns the event for the call's `machine`, a `Pause` after which to ask again, or None if more has to come.
The rules themselves are in `retries`, `early_streams` and `vetting`.
"""

from __future__ import annotations

import math
import time
from typing import NamedTuple

from lookahead.calls.early_streams import awaits_other_endings, may_echo_later, spoils_stream, withheld_until
from lookahead.calls.flight import Flight
from lookahead.calls.question import Question, Reconsider
from lookahead.calls.retries import Retries
from lookahead.calls.spacing import Spacing
from lookahead.calls.states import Answered, Blamed, Broken, Event, Failed, On, State, Undelivered
from lookahead.calls.verdicts import Verdict, is_turned_away, says_nothing
from lookahead.calls.vetting import Ruling, Vetting, awaits_rest, is_vetted, note_model
from lookahead.core.identity import is_lookup_key, is_stored
from lookahead.core.messages import REFUSED_FOR_GUESSES, Failure, Part, Request
from lookahead.store.record import Mark
from lookahead.transport.framing import header

_LOOK_SECONDS = 0.05
_FAILED_FOR_GUESSES = (
    "this side effect failed while lookahead's early calls were at its server, which may yet have carried it out. "
    "A --quota for that server prevents this"
)
_OF_LOAD = Verdict.REFUSED, Verdict.DOUBTFUL


class Pause(NamedTuple):
    seconds: float
    needs_facts: bool = False  # The gateway is then to be asked how the streams beside it have ended.


Call = Question[Flight]
Decision = Event | Pause | None


class Judge:
    """Of the tries at one call."""

    def __init__(self, spacing: Spacing) -> None:
        self.retries, self.vetting, self._spacing = Retries(), Vetting(), spacing
        self._began: Mark | None = None  # What the run had done when the script got the start of its answer.

    def hear(self, call: Call, flight: Flight, part: Part) -> Decision:
        """Judge a part that has come from the server."""
        must_discard, is_blamed = self._must_discard(call, flight), _fails_for_guesses(call, flight)
        if part.last:
            flight.land(part)
        if must_discard:
            return self._try_again(call, flight)
        if is_blamed and _may_retry(call, part):  # The script parks unless its client retries.
            return Answered([part._replace(blames_guesses=True)])
        if is_blamed:
            return _blame(call, part)
        flight.held.append(part)
        return self.take(call, flight)

    def hear_made(self, call: Call, flight: Flight, part: Part) -> Decision:
        """Judge a part that the script or its agent has made."""
        is_refusal = part.head is not None and is_turned_away(part)
        may_retry = part.head is not None and _may_retry(call, part)
        is_own_read = is_refusal and call.url and flight.verdict in _OF_LOAD  # No node can send that again either.
        is_blamed = not part.number and bool(call.effect or is_own_read) and flight.blames_guesses()
        if part.last:
            flight.land(part)
        if is_blamed and not (is_refusal or may_retry):
            return _blame(call, part)
        flight.held.append(part._replace(blames_guesses=is_blamed))
        return self.take(call, flight)

    def time_out(self, call: Call, flight: Flight, failure: Part) -> Decision:
        """Judge a try whose script's timeout has passed."""
        if self._must_discard(call, flight):
            return self._try_again(call, flight)
        if _fails_for_guesses(call, flight):
            return _blame(call, failure)
        if call.machine.is_unsent:
            return Broken(failure._replace(failure=Failure("connect_timeout", "timed out")))
        if call.machine.parts and (fault := spoils_stream(flight)):
            return Broken(failure._replace(failure=Failure("ours", fault)))
        return Broken(failure)

    def reconsider(self, call: Call, flight: Flight) -> Decision:
        """Look again at whatever is kept back, or may have to be taken back."""
        if call.state is State.EARLY:
            return self._ask_again(call, flight) if self.vetting.is_refuted else None
        return None if call.done else self.take(call, flight)

    def take(self, call: Call, flight: Flight) -> Decision:
        """Accept the parts that have come, unless this may yet turn out to be a failed guess."""
        if not flight.held or flight.is_unsettled:
            return None
        if call.machine.parts:
            objection = self._object_to_rest(call, flight)
        elif _is_kept_until_whole(flight):
            return None
        else:
            objection = self._object_to_start(call, flight)
        if objection is not None:
            return objection
        if flight.withheld_to == math.inf:
            flight.withheld_to = time.time()
        parts, flight.held = flight.held, []
        self._began = self._began or flight.session.recorder.mark
        is_scripts = not (flight.by_node or flight.began_early)
        return Answered(parts, self.vetting.is_open, is_scripts, _may_defer(call, flight))

    def vet(self, call: Call, flight: Flight | None) -> Decision:
        """Judge a whole answer that the script has reached, and gets only once it is saved."""
        ruling = self.vetting.rule(flight, is_needed=True) if flight else Ruling.KEEP
        if flight and ruling is Ruling.ASK_AGAIN:
            return self._ask_again(call, flight)
        return Pause(_LOOK_SECONDS / 5) if ruling is Ruling.WAIT else On.TRUSTED

    def end(self, call: Call) -> None:
        """Let go of whatever has made way for the call's next try."""
        self.retries.end()
        self.vetting.end()
        self._spacing.ended(call)

    def _object_to_start(self, call: Call, flight: Flight) -> Decision:
        is_whole = flight.held[-1].last
        if flight.began_early and not is_whole and may_echo_later(flight, is_model=bool(call.estimate)):
            return self._try_again(call, flight)
        if call.request and is_vetted(flight):
            if left := awaits_rest(flight):
                return Pause(left)
            if is_whole and self._is_doubted(flight, call.request):
                return self._ask_again(call, flight)
        is_models_stream = not (is_whole or call.effect) and flight.by_node and call.estimate
        if is_models_stream and (left := withheld_until(flight, call.needed_at or 0.0) - time.time()) > 0:
            flight.withheld_to = math.inf
            return Pause(left)
        return None

    def _object_to_rest(self, call: Call, flight: Flight) -> Decision:
        if flight.held[-1].last and call.request and is_vetted(flight):
            note_model(flight, call.request, [*call.machine.parts, *flight.held])
        if not flight.by_node:
            return None
        if not (fault := spoils_stream(flight)):
            return Pause(_LOOK_SECONDS, needs_facts=True) if awaits_other_endings(flight) else None
        # Guesses may have harmed this stream. The run parks at that, unless it can start again and ask afresh.
        if call.estimate and not call.effect and self._began and flight.session.may_restart(call.key, self._began):
            return Undelivered(has_left=True)
        return Broken(Part(call.key, flight.held[0].number, b"", True, None, Failure("ours", fault)))

    def _is_doubted(self, flight: Flight, request: Request) -> bool:
        """Tell whether a lookup's whole answer may be a busy page, which the shadow must not see."""
        if self.vetting.arrived(flight, request, flight.session.credit):  # It shows up answers to other guesses.
            for other in [other for other in flight.session.calls.values() if other.state is State.EARLY]:
                other.handle(Reconsider())
        return self.vetting.rule(flight) is Ruling.ASK_AGAIN

    def _must_discard(self, call: Call, flight: Flight) -> bool:
        may_go_again = not call.machine.parts and (not call.effect or self._may_resend(call, flight))
        return may_go_again and self.retries.hides(flight)

    def _may_resend(self, call: Call, flight: Flight) -> bool:
        """Tell whether a side effect that has failed may go again, as it is idempotent or has provably not left."""
        if not call.asked or flight.verdict is Verdict.FINE or self._spacing.is_overtaken(call):
            return False
        if call.asked.may_repeat and flight.verdict in _OF_LOAD:
            return True
        is_safe = flight.never_left or call.machine.is_unsent or (call.asked.may_repeat and flight.status >= 500)
        return is_safe and flight.blames_guesses()

    def _try_again(self, call: Call, flight: Flight) -> Failed:
        session, call.failed_with = flight.session, flight.status
        if flight.echoes.are_found and flight.verdict is Verdict.FINE:
            session.echoing.add(call.call.tool)
        elif flight.began_early and flight.is_stream and flight.status == 200 and not flight.is_success:
            session.stream_failed_at = time.monotonic()
        if call.needed_at is None:
            return Failed(self.retries.next_guess(flight))
        if session.detached:
            return Failed(None)
        call.waited, call.behind_guess = flight.waited + time.time() - max(call.needed_at, flight.started), True
        return Failed(self.retries.next_need(flight))

    def _ask_again(self, call: Call, flight: Flight) -> Failed:
        """Take back an answer that may be a busy page."""
        session = flight.session
        session.waste(call.call.quota).withdraw(call)
        call.request, call.was_doubted = self.vetting.request, True
        if call.needed_at is None:
            return Failed(self.vetting.next_guess(flight))
        if session.detached:
            return Failed(None)
        session.credit -= flight.ended_at - flight.started
        return Failed(self.vetting.next_need(flight))


def _is_kept_until_whole(flight: Flight) -> bool:
    """Tell whether it began as a guess, and has yet to end. Only a stream that the script has reached is passed on."""
    if flight.held[-1].last or not flight.began_early:
        return False
    head = flight.held[0].head
    return flight.guess or not head or bool(header(head.headers, "content-length") and not flight.is_stream)


def _may_defer(call: Call, flight: Flight) -> bool:
    """Tell whether the script may read on unsaved, since a resume would ask again unless it had recorded an act.

    A local script's acts do not wait for the recorder. Nor may the id of a stored answer be seen and not saved.
    """
    is_models = bool(call.estimate) and not (is_lookup_key(call.key) or is_stored(call.key))
    return is_models and flight.by_node and flight.session.asks_first and not call.may_write_unseen


def _fails_for_guesses(call: Call, flight: Flight) -> bool:
    """Tell whether the script is about to get a side effect's failure that plain Python might not have met."""
    return call.effect and not call.machine.parts and flight.blames_guesses()


def _may_retry(call: Call, part: Part) -> bool:
    """Tell whether this is a refusal or a bare failure, and the script would notice anything but a retry."""
    is_watched = call.machine.is_detached or not call.asked or call.asked.may_retry
    return is_watched and (says_nothing(part) or (part.head is not None and is_turned_away(part)))


def _blame(call: Call, part: Part) -> Blamed:
    if not call.asked:
        return Blamed("")
    return Blamed(REFUSED_FOR_GUESSES if is_turned_away(part) else _FAILED_FOR_GUESSES)
