"""What happens when the script reaches a stream that has not ended, and that may yet turn out to be no success.

What the script has read cannot be taken back, so keeping a stream from it would hide more failures. But a script may
time a stream's first byte, and must not wait longer for that than under plain Python. So `delays` keeps any longer
wait off the script's timers.
"""

from __future__ import annotations

import time

from lookahead.calls.flight import Flight
from lookahead.calls.states import On
from lookahead.calls.verdicts import Verdict

MOMENT = 0.25  # Guesses that began together end together, so a failure is often this close. No model starts sooner.
_WARY_SECONDS = 60.0  # For so long after one of a run's streams has failed, the others are expected to.
_LONGEST = 30.0


def withheld_until(flight: Flight, needed_at: float) -> float:
    """Until what time of day to keep the start of a model's answer from the script.

    A guess is kept for as long as the server took to begin it, which a plain run would have waited too. Streams are
    kept for longer only while the run's guesses are seen to break in the middle.
    """
    until = 0.0
    if flight.began_early:
        until = needed_at + min(needed_at - flight.started, max(flight.seconds_to_first_data, MOMENT))
    if not flight.may_meet_guesses:
        return until
    if time.monotonic() - flight.session.stream_failed_at < _WARY_SECONDS:
        return max(until, flight.started + min(2 * flight.session.slots.typical(flight.where), _LONGEST))
    if not any(part.data for part in flight.held):  # A refusal may come as the first event.
        return max(until, flight.started + MOMENT)
    return until


def seems_sent_at(flight: Flight) -> float:
    """When a try would have had to leave, for its first data to come as late as they have been given to the script."""
    if flight.withheld_to is None:
        return flight.started
    return max(flight.started, min(flight.withheld_to, time.time()) - flight.seconds_to_first_data)


def may_echo_later(flight: Flight, is_model: bool) -> bool:
    """Whether the rest of a guess's answer may repeat the shadow's tracing id. A model does not see its headers."""
    return flight.echoes.are_possible and not is_model


def spoils_stream(flight: Flight) -> str | None:
    """Why the script must not read on in a stream that guesses may have harmed."""
    if flight.echoes.are_found:
        return "this stream was started early, and has repeated a tracing id that is not the script's"
    if awaits_other_endings(flight):
        return None
    if flight.was_cut_for_load and _was_among_guesses(flight) and _has_evidence(flight):
        return "early calls were at this stream's provider, which has cut it short for lack of room"
    if flight.status < 400 and flight.was_among_guesses and flight.blames_guesses() and _has_evidence(flight):
        return "early calls were at this stream's provider, and may be why it has failed halfway"
    if not (flight.has_odd_ending and _has_evidence(flight)):
        return None
    if _was_among_guesses(flight) and flight.session.ends_streams_well.get(flight.scope, _is_suspect(flight)):
        return "early calls were at this stream's provider, and it has stopped short of its ending with no error"
    return None


def _has_evidence(flight: Flight) -> bool:
    """Tell whether anything but their being there speaks for guesses as the cause of a stream's failure."""
    is_sign = flight.verdict in (Verdict.REFUSED, Verdict.TIMED_OUT)
    if flight.verdict is Verdict.TIMED_OUT or (is_sign and not flight.is_under_quota):
        return True
    is_lone = flight.verdict is Verdict.DOUBTFUL and flight.facts.has_success
    return flight.fails_with_guesses(2 if is_lone else 1)


def awaits_other_endings(flight: Flight) -> bool:
    """Tell whether to keep back a stream's failure until the run's guesses show whose fault it is."""
    return _awaits_usual_ending(flight) or _awaits_evidence(flight)


def _awaits_evidence(flight: Flight) -> bool:
    """The streams that were beside it show whether it has failed alone, unless earlier ones have shown enough."""
    is_loud = flight.verdict is Verdict.DOUBTFUL or (flight.verdict is Verdict.REFUSED and flight.is_under_quota)
    is_silent = flight.has_odd_ending and flight.session.ends_streams_well.get(flight.scope, True)
    if not (is_loud or is_silent) or not flight.is_stream or flight.status >= 400:
        return False
    patience = MOMENT if flight.facts.has_enough else _LONGEST
    others = (it for it in flight.guesses_beside() if it.scope == flight.scope and 0 < it.started < flight.last_data_at)
    return time.time() < flight.last_data_at + patience and any(others)


def _awaits_usual_ending(flight: Flight) -> bool:
    """Whether to keep back a stream's odd ending until the run's guesses show if this server always ends so.

    If those that were beside it have all ended oddly too, one of them goes again, alone, and settles the matter.
    """
    session, scope = flight.session, flight.scope
    if not flight.has_odd_ending or scope in session.ends_streams_well:
        return False
    if _was_among_guesses(flight) and time.time() < flight.last_data_at + _LONGEST:
        witness = flight.witness
        guesses = (other for other in flight.guesses_beside() if other.scope == scope)
        if any(other is witness or 0 < other.started < flight.last_data_at for other in guesses):
            return True
        if not witness and (call := session.deferred_guess(scope)):
            call.handle(On.CHOSEN)
            flight.witness = call.flight
            return True
    if flight.witness or not _is_suspect(flight):
        session.ends_streams_well[scope] = False
    return False


def _is_suspect(flight: Flight) -> bool:
    """Whether to take an odd ending for a cut, if its run has no other stream to compare it with."""
    return flight.began_early or flight.facts.ends_streams_well


def _was_among_guesses(flight: Flight) -> bool:
    return flight.began_early or flight.was_among_guesses
