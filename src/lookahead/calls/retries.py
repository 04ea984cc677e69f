"""Which failures of a prefetchable call the script must not see, and when the call goes again.

Only a whole success is kept from a guess, since the call might have fared better at its own time. A needed call's
failure is hidden only while guesses or the quota's estimates may be the cause. Otherwise it is the call's result, as
under plain Python.
"""

from __future__ import annotations

import asyncio
import math
import time

from lookahead.calls.bookings import LATELY, TOGETHER, AwaitRoom, GhostsBlamed, HostFull
from lookahead.calls.flight import Flight
from lookahead.calls.proposals import Proposals
from lookahead.calls.states import On
from lookahead.calls.verdicts import Verdict
from lookahead.quota.congestion import LONGEST_PAUSE
from lookahead.quota.footprint import COMMON_PAUSE

_BACK_OFF = (0.05, 0.4, 2.0, 8.0)  # A guess that fails once more than this waits for the script.
_MOST_REFUSALS = 8  # So does one that is refused more often than this.
_BILLED_REFUSAL = 3  # One that comes after the answer has begun counts for so many.
_MOST_RESENDS = 12  # Of a needed call that fails without being refused.
_FIRST_WAIT, _LONGEST_WAIT = 0.1, 4.0  # After a refusal that names no time.
_PATIENCE = 30.0  # Seconds to wait for any guess to end, unless the script's own timeout is shorter.
_LOOK = 0.25
_TRIES_AFTER_503 = 3  # Guesses are stopped for the last of them.
_SAYS_NOTHING_OF_LOAD = frozenset({302, 303, 404, 410})


async def _outwait_guesses(flight: Flight) -> None:
    """Take back the run's guesses that still wait for a slot, and wait until the others have ended."""
    for guess in list(flight.guesses_beside()):
        if guess.owner and not guess.started:
            guess.owner.handle(On.CALLED_OFF)
    until = time.monotonic() + _PATIENCE
    while any(flight.guesses_beside()) and time.monotonic() < until:
        await asyncio.sleep(TOGETHER / 4)


class Retries:
    """The failed tries of one occurrence."""

    def __init__(self) -> None:
        self.not_before = 0.0  # On the monotonic clock.
        self._refused: Flight | None = None  # Its last try, if that was told to wait for long.
        self._failures = self._refusals = self._resends = 0
        self._gives_up_at: float | None = None
        self._paused: Flight | None = None  # The try after which it has stopped its host's guesses.
        self._is_queued = False  # Its last try timed out in what looks like a queue.
        self._goes_alone = False  # Its run's guesses make way for its next try, or have done so for its last.
        self._stopped: Proposals | None = None

    def hides(self, flight: Flight) -> bool:
        """Whether to discard this try, of which the script has seen nothing yet."""
        if flight.is_success:
            return flight.echoes.are_found
        if flight.has_moved:  # Its gateway cannot tell whether guesses, or the fault that moved the run, caused it.
            return True
        if flight.verdict is Verdict.FINE:
            return flight.began_early or self._deserves_try_alone(flight)
        return self._hides_failure(flight) or self._deserves_try_alone(flight)

    def _deserves_try_alone(self, flight: Flight) -> bool:
        """Servers say in many ways that they have too much to do. A try with no guess beside it settles that."""
        if (
            self._goes_alone
            or flight.verdict in (Verdict.REFUSED, Verdict.LASTING, Verdict.TIMED_OUT)
            or not flight.status
        ):
            return False
        self._goes_alone = flight.status not in _SAYS_NOTHING_OF_LOAD and flight.was_beside_own_guesses
        return self._goes_alone

    def _hides_failure(self, flight: Flight) -> bool:
        verdict, facts, now = flight.verdict, flight.facts, time.monotonic()
        if facts.was_crowded and verdict is Verdict.TIMED_OUT:
            # Half of what the server has answered meanwhile would leave it well inside the timeout.
            flight.session.slots.line.tell(HostFull(flight.host, facts.answered_meanwhile // 2))
        if flight.began_early:
            return True
        if verdict is Verdict.REFUSED:
            is_first, self._gives_up_at = not self._gives_up_at, self._gives_up_at or now + LONGEST_PAUSE
            is_in_time = now + (flight.retry_after or 0) <= self._gives_up_at
            return is_in_time and (flight.blames_guesses(is_first) or flight.blames_estimates())
        if verdict in (Verdict.FAILED, Verdict.LASTING) or self._has_own_error(flight):
            return False
        if self._resends >= _MOST_RESENDS:
            return False
        if verdict is Verdict.TIMED_OUT:
            is_hidden = self._blames_guesses_for_timeout(flight) or facts.was_crowded
            if facts.has_ghosts and not is_hidden:
                flight.session.slots.line.tell(GhostsBlamed(flight.host))
                return True
            return is_hidden or (flight.effect and flight.never_left and flight.blames_guesses())  # Or it would park.
        # This is more often the call's own failure, so it gets few more tries unless the provider shows strain.
        was_test = self._resends >= _TRIES_AFTER_503
        is_strained = not (facts.is_gate_calm if flight.is_broken else facts.is_calm)
        tries = _TRIES_AFTER_503 if flight.status == 503 else 1
        may_pass = self._resends < tries or is_strained or (flight.status == 503 and facts.is_haunted)
        if flight.is_broken and self._resends and not flight.host:
            return may_pass and facts.had_company_under_quota_lately
        return may_pass and (facts.had_company_lately if was_test else facts.may_have_had_company_lately)

    def _has_own_error(self, flight: Flight) -> bool:
        """Tell whether it has failed in the same way again at a calm provider. Only a try alone may then follow."""
        return flight.verdict is Verdict.DOUBTFUL and flight.fails_as_before and flight.facts.is_calm

    def _blames_guesses_for_timeout(self, flight: Flight) -> bool:
        """For guesses under a declared quota, of which its `Host` knows nothing."""
        facts = flight.facts
        if flight.host and not (facts.has_quota_guesses or facts.is_shared):
            return False
        self._is_queued = facts.may_be_queued
        if self._resends and not flight.host:  # Its host's other guesses have had their turn to make way.
            is_crowded = facts.had_company_under_quota
        else:
            is_crowded = facts.was_among_guesses if flight.host else facts.may_have_had_company
        return is_crowded and self._resends < (_TRIES_AFTER_503 if self._is_queued else 1)

    def next_guess(self, flight: Flight) -> float | None:
        """In how many seconds a failed guess may be proposed again. None if it has to wait for the script."""
        self._obey(flight)
        if flight.verdict in (Verdict.FINE, Verdict.LASTING):  # Another guess would fare the same.
            return None
        if flight.verdict is Verdict.REFUSED:
            self._refusals += _BILLED_REFUSAL if flight.status < 400 else 1
            if self._refusals > _MOST_REFUSALS:
                return None
            if flight.facts.is_gate_calm:  # It was taken for a stray, so no guess is stopped.
                return flight.retry_after or _FIRST_WAIT * self._refusals
            return 0.0  # The congestion controller keeps it back.
        if self._has_own_error(flight):
            return None
        self._failures += 1
        # A server works on, and bills for, a call that has timed out. Another try would most likely time out too.
        if flight.verdict is Verdict.TIMED_OUT or flight.is_too_large or self._failures > len(_BACK_OFF):
            return None
        return _BACK_OFF[self._failures - 1]

    def next_need(self, flight: Flight) -> asyncio.Task[None] | None:
        """Set `not_before` for a needed call that is to go again. Returns anything else that it must wait for."""
        self._obey(flight)
        self._resends += flight.verdict is not Verdict.REFUSED or not self._resends
        if self._goes_alone and not self._stopped:
            self._stopped = flight.session.proposals
            self._stopped.pause(1)
            return flight.session.hub.watch(asyncio.create_task(_outwait_guesses(flight)))
        if flight.verdict is Verdict.TIMED_OUT and flight.host and not self._is_queued:
            if not self._paused:
                self._paused = flight
                flight.session.slots.pause_host(flight.host, 1)
            return flight.session.hub.watch(asyncio.create_task(self._wait_for_room(flight)))
        if flight.verdict is Verdict.TIMED_OUT and self._is_queued:
            return flight.session.hub.watch(asyncio.create_task(self._clear_queue(flight)))
        if flight.verdict is Verdict.REFUSED or (flight.verdict is Verdict.DOUBTFUL and self._resends > 1):
            self._failures += 1
            wait = flight.retry_after or min(_FIRST_WAIT * 2 ** min(self._failures - 1, 8), _LONGEST_WAIT)
            is_strained = not flight.facts.is_calm
            is_test = flight.verdict is Verdict.DOUBTFUL and is_strained and self._resends >= _TRIES_AFTER_503
            if is_test:  # A try with no guess before it or beside it shows whether the failure is the call's own.
                wait = max(wait, LATELY + _LOOK)
            self.not_before = max(self.not_before, time.monotonic() + min(wait, LONGEST_PAUSE))
            if self._resends >= _TRIES_AFTER_503 or is_strained:
                clear = min(2 * (time.monotonic() - flight.sent_at) + _LOOK, _PATIENCE)
                flight.make_way(wait, self._failures > 1, clear if is_test else 0.0)
        return None

    def hold(self, needed_at: float) -> float:
        """Return after how many seconds to ask again whether a needed call may go, or 0 if it may.

        Nobody sits out a long pause that turns out to owe nothing to guesses: the script may have something else to do.
        """
        left = self.not_before - time.monotonic()
        if left <= 0 or not (flight := self._refused) or time.time() > max(needed_at, flight.ended_at) + LATELY:
            return left
        if not flight.look():
            return min(left, _LOOK / 5)
        if flight.blames_guesses() or flight.blames_estimates():
            return min(left, _LOOK)
        self.not_before = 0.0
        return 0.0

    def end(self) -> None:
        """The call has its result, or is given up."""
        if self._paused:
            self._paused.session.slots.pause_host(self._paused.host, -1)
            self._paused = None
        if self._stopped:
            self._stopped.pause(-1)
            self._stopped = None

    def _obey(self, flight: Flight) -> None:
        self._refused = flight if (flight.retry_after or 0.0) > COMMON_PAUSE else None
        if flight.retry_after and flight.retry_after <= LONGEST_PAUSE:
            self.not_before = time.monotonic() + flight.retry_after

    async def _clear_queue(self, flight: Flight) -> None:
        """Stop all guesses, and wait until those in flight, and the try that timed out, have ended or stand still."""
        patience = min(flight.timeout or _PATIENCE, _PATIENCE)
        ahead, moved_at = math.inf, time.monotonic()
        while ahead and time.monotonic() - moved_at < patience:
            flight.make_way(_LOOK, ahead == math.inf)
            await flight.consult()
            if (left := flight.facts.guesses_in_flight + (not flight.ended)) < ahead:
                ahead, moved_at = left, time.monotonic()
            await asyncio.sleep(_LOOK if ahead else 0)

    async def _wait_for_room(self, flight: Flight) -> None:
        if not await flight.session.slots.line.ask(AwaitRoom(flight.host, min(flight.timeout or _PATIENCE, _PATIENCE))):
            self._resends = _MOST_RESENDS
