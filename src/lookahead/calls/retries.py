"""Which failures of a prefetchable call the script must not see, and when the call goes again.

Only a whole success is kept from a guess, since the call might have fared better at its own time. A needed call's
failure is hidden only while guesses or the quota's estimates may be the cause. Otherwise it is the call's result, as
under plain Python.
"""

from __future__ import annotations

import asyncio
import math
import time

from lookahead.calls.blame import TOGETHER
from lookahead.calls.flight import Flight
from lookahead.calls.gate import Gate
from lookahead.calls.hosts import Host
from lookahead.calls.interfaces import Pausable
from lookahead.calls.verdicts import Verdict
from lookahead.quota.congestion import LONGEST_PAUSE, Phase
from lookahead.quota.footprint import COMMON_PAUSE

_BACK_OFF = (0.05, 0.4, 2.0, 8.0)  # A guess that fails once more than this waits for the script.
_MOST_REFUSALS = 8  # So does one that is refused more often than this.
_BILLED_REFUSAL = 3  # One that comes after the answer has begun counts for so many.
_MOST_RESENDS = 12  # Of a needed call that fails without being refused.
_FIRST_WAIT, _LONGEST_WAIT = 0.1, 4.0  # After a refusal that names no time.
_PATIENCE = 30.0  # Seconds to wait for any guess to end, unless the script's own timeout is shorter.
_LATELY = 2.0
_LOOK = 0.25
_TRIES_AFTER_503 = 3  # Guesses are stopped for the last of them.
_SAYS_NOTHING_OF_LOAD = frozenset({302, 303, 404, 410})


async def _outwait_guesses(flight: Flight) -> None:
    """Take back the run's guesses that still wait for a slot, and wait until the others have ended."""
    for guess in list(flight.guesses_beside()):
        if guess.owner and not guess.started:
            guess.owner.preempted()
    until = time.monotonic() + _PATIENCE
    while any(flight.guesses_beside()) and time.monotonic() < until:
        await asyncio.sleep(TOGETHER / 4)


def _gates_at(flight: Flight) -> set[Gate]:
    """Return all the gates through which guesses come to this try's provider."""
    return {flight.gate, *(flight.server.gates if flight.server else ())}


class Retries:
    """The failed tries of one occurrence."""

    def __init__(self) -> None:
        self.not_before = 0.0  # On the monotonic clock.
        self.status = 0  # Of its last try.
        self._refused: Flight | None = None  # Its last try, if that was told to wait for long.
        self._failures = self._refusals = self._resends = 0
        self._gives_up_at: float | None = None
        self._paused: Host | None = None
        self._is_queued = False  # Its last try timed out in what looks like a queue.
        self._goes_alone = False  # Its run's guesses make way for its next try, or have done so for its last.
        self._stopped: Pausable | None = None

    def hides(self, flight: Flight) -> bool:
        """Whether to discard this try, of which the script has seen nothing yet."""
        if flight.is_success:
            return flight.echoes.are_found
        if flight.is_adopted:  # This gateway cannot tell whether guesses, or the fault that moved the run, caused it.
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
        verdict, host, now = flight.verdict, flight.host, time.monotonic()
        crowded = host is not None and host.was_crowded(flight.stamp, flight.began_early)
        if host and crowded and verdict is Verdict.TIMED_OUT:
            host.timed_out(flight.stamp)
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
            is_hidden = self._blames_guesses_for_timeout(flight) or crowded or bool(host and host.blame_ghosts())
            return is_hidden or (flight.effect and flight.never_left and flight.blames_guesses())  # Or it would park.
        # This is more often the call's own failure, so it gets few more tries unless the provider shows strain.
        was_test = self._resends >= _TRIES_AFTER_503
        gates = {flight.gate} if flight.is_broken else _gates_at(flight)
        is_strained = any(gate.quota.congestion.phase is not Phase.CALM for gate in gates)
        tries = _TRIES_AFTER_503 if flight.status == 503 else 1
        may_pass = self._resends < tries or is_strained or (flight.status == 503 and flight.blame.is_haunted())
        if flight.is_broken and self._resends and not flight.host:
            return may_pass and flight.blame.had_company_under_quota(flight, _LATELY)
        return may_pass and flight.blame.had_company(flight, _LATELY, is_fresh=was_test)

    def _has_own_error(self, flight: Flight) -> bool:
        """Tell whether it has failed in the same way again at a calm provider. Only a try alone may then follow."""
        is_calm = all(gate.quota.congestion.phase is Phase.CALM for gate in _gates_at(flight))
        return flight.verdict is Verdict.DOUBTFUL and flight.fails_as_before and is_calm

    def _blames_guesses_for_timeout(self, flight: Flight) -> bool:
        """For guesses under a declared quota, of which its `Host` knows nothing."""
        if flight.host and len(flight.host.gates) == 1 and not flight.blame.is_shared():
            return False
        self._is_queued = flight.blame.may_be_queued()
        if self._resends and not flight.host:  # Its host's other guesses have had their turn to make way.
            is_crowded = flight.blame.had_company_under_quota(flight)
        else:
            is_crowded = flight.blame.had_company(flight, is_fresh=flight.host is not None)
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
            if flight.gate.quota.congestion.phase is Phase.CALM:  # It was taken for a stray, so no guess is stopped.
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
                self._paused = flight.host
                flight.host.pause(1)
            return flight.session.hub.watch(asyncio.create_task(self._wait_for_room(flight.host, flight.timeout)))
        if flight.verdict is Verdict.TIMED_OUT and self._is_queued:
            return flight.session.hub.watch(asyncio.create_task(self._clear_queue(flight)))
        if flight.verdict is Verdict.REFUSED or (flight.verdict is Verdict.DOUBTFUL and self._resends > 1):
            self._failures += 1
            wait = flight.retry_after or min(_FIRST_WAIT * 2 ** min(self._failures - 1, 8), _LONGEST_WAIT)
            is_strained = any(gate.quota.congestion.phase is not Phase.CALM for gate in _gates_at(flight))
            is_test = flight.verdict is Verdict.DOUBTFUL and is_strained and self._resends >= _TRIES_AFTER_503
            if is_test:  # A try with no guess before it or beside it shows whether the failure is the call's own.
                wait = max(wait, _LATELY + _LOOK)
            self.not_before = max(self.not_before, time.monotonic() + min(wait, LONGEST_PAUSE))
            for gate in _gates_at(flight) if self._resends >= _TRIES_AFTER_503 or is_strained else ():
                gate.quota.congestion.make_way(flight.run, gate.now(), wait, self._failures > 1, flight.scope)
                if is_test:
                    gate.quota.congestion.keep_clear(min(2 * (time.monotonic() - flight.sent_at) + _LOOK, _PATIENCE))
                gate.stir()
        return None

    def hold(self, needed_at: float) -> float:
        """Return after how many seconds to ask again whether a needed call may go, or 0 if it may.

        Nobody sits out a long pause that turns out to owe nothing to guesses: the script may have something else to do.
        """
        left = self.not_before - time.monotonic()
        if left <= 0 or not (flight := self._refused) or time.time() > max(needed_at, flight.ended_at) + _LATELY:
            return left
        if flight.blames_guesses(pause=left) or flight.blames_estimates():
            return min(left, _LOOK)
        self.not_before = 0.0
        return 0.0

    def end(self) -> None:
        """The call has its result, or is given up."""
        if self._paused:
            self._paused.pause(-1)
            self._paused = None
        if self._stopped:
            self._stopped.pause(-1)
            self._stopped = None

    def _obey(self, flight: Flight) -> None:
        self.status = flight.status
        self._refused = flight if (flight.retry_after or 0.0) > COMMON_PAUSE else None
        if flight.retry_after and flight.retry_after <= LONGEST_PAUSE:
            self.not_before = time.monotonic() + flight.retry_after

    async def _clear_queue(self, flight: Flight) -> None:
        """Stop all guesses, and wait until those in flight, and the try that timed out, have ended or stand still."""
        gate, patience = flight.gate, min(flight.timeout or _PATIENCE, _PATIENCE)
        ahead, moved_at = math.inf, gate.now()
        while ahead and gate.now() - moved_at < patience:
            for each in _gates_at(flight):
                each.quota.congestion.make_way(flight.run, gate.now(), _LOOK, ahead == math.inf, flight.scope)
                each.stir()
            if (left := flight.blame.guesses_in_flight() + (not flight.ended)) < ahead:
                ahead, moved_at = left, gate.now()
            await asyncio.sleep(_LOOK if ahead else 0)

    async def _wait_for_room(self, host: Host, timeout: float | None) -> None:
        if not await host.wait_until_empty(min(timeout or _PATIENCE, _PATIENCE)):
            self._resends = _MOST_RESENDS
