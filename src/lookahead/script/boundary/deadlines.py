"""Parks a script that is about to find a deadline passed only because of the time that the runtime has cost it.

A clock cannot be held, since its readings go to servers too. So `comparisons` works out what the script will decide by
a reading, and again for a reading that is earlier by the time lost since the deadline was set. If the two differ, the
run parks before the script has the reading. So it does before a timer that cannot be held cuts a delayed call short.
"""

from __future__ import annotations

import sys
from time import monotonic

from lookahead.core.messages import LEAST_DELAY
from lookahead.core.parking import DEADLINE
from lookahead.process import origin
from lookahead.script.boundary import slot_waits, stalls, transfers
from lookahead.script.files import signals

TYPE_CHECKING = False
if TYPE_CHECKING:
    from types import FrameType

    from lookahead.script.boundary.comparisons import Decisions

_LEAST = 0.5  # Seconds. Any run may be so much later than another.
_AT_ONCE, _PATIENCE = 0.25, 1.0
_SKEW = 0.01  # Seconds. A reading is dated a moment after it is taken.
_MOST_LEVELS = 3  # Of the functions through which a reading may be returned before it is kept.
_REASON = (
    "a deadline by the clock has passed here, and may not have without the {:.1f} s that the script lost to a quota, a "
    "budget, a stall or a move. If you go on, the script takes it as missed, now and whenever it comes to this line. "
    "A timeout of the HTTP client's, asyncio's or a future's leaves that time out."
)
_CUT_SHORT = (
    "a timer has cut a call short that had lost {:.1f} s to a quota, a budget or a stall, and might have been in time. "
    "If you go on, the script waits for that call again, and such timers park it no more."
)


class Loop:
    """One call of a library's function that retries or polls."""

    def __init__(self, offset: int = 0, reading: int = 0) -> None:
        self.offset, self.reading = offset, reading  # Where in its code it first read the clock, and what.
        self.lost_before = 0.0  # Seconds, in the run's earlier attempts.


class Deadlines:
    def __init__(self, gateway: stalls.Gateway) -> None:
        self._gateway, self._steps = gateway, gateway.steps
        self.are_any = False  # One has been compared with a reading.
        self.is_at_stake = False  # The last such was set before a wait, so even a busy loop's readings are heard.
        self.answered_at = -float("inf")  # When a wait for the gateway last ended.
        self._began = monotonic()  # This attempt.
        self._first: float | None = None
        self._harmless: set[tuple[origin.Place, ...]] = set()
        self._latest: dict[tuple[origin.Place, ...], float] = {}  # When a clock was last read at each place.
        self._restart = -float("inf"), 0.0  # When the last replayed reading was taken, and how old it was on replay.

    def check(self, nanoseconds: int, age: float, is_calendar: bool) -> None:
        """The script's own code is about to get this reading. One with an `age` is replayed."""
        if self._steps.detached or not (frame := origin.users_frame()):
            return
        now, places = monotonic() - age, origin.places(frame, _MOST_LEVELS)
        if age and not self._gateway.is_local:
            self._restart = now, age
        if self._first is None:
            self._first = now
        elif not age and places not in self._harmless and self._may_have_lost(self._first):
            with self._steps.quiet:
                from lookahead.script.boundary.comparisons import decisions_at

                decisions = decisions_at(places)
            if not decisions.are_any:
                self._harmless.add(places)
            elif not stalls.is_amid_message(frame):
                self._judge(decisions, frame, nanoseconds, is_calendar, now)
        self._steps.strands.current().looks[places] = self._latest[places] = now

    def cut_short(self, strand: int, key: str, is_timed: bool) -> None:
        """The script is about to hang up on the call with this key, or on all of this strand's.

        It `is_timed` if a timer of trio's or gevent's has done that. The canceller's sleep may be one too.
        """
        gateway, now = self._gateway, monotonic()
        is_explained = now - max(self.answered_at, stalls.last_went_off()) < _LEAST or signals.heard
        if not (is_timed or (now - gateway.rang_at < _AT_ONCE and not is_explained)) or not gateway.may_hold_up:
            return
        calls = [call for call in gateway.link.slot_waits.covered(strand, now) if key in ("", call.key)]
        seconds = now - min((call.needed for call in calls), default=now)
        if seconds < _LEAST or DEADLINE in self._steps.settled or stalls.is_amid_message(sys._getframe()):
            return
        stalled = self._ask(seconds, calls)
        if (lost := stalled + slot_waits.lost(calls, now)) >= _LEAST:
            self._steps.park(_CUT_SHORT.format(lost), origin.line(), DEADLINE)

    def lost_to_library(self, loop: Loop, seconds: float) -> float:
        """Return how many of this loop's `seconds` its strand has lost to the runtime. It is the same on replay."""
        is_replayed = True

        def lost() -> float:
            nonlocal is_replayed
            is_replayed = False
            if self._steps.expects_steps():  # An earlier release got past this point by the true time.
                return 0.0
            gateway, since, name = self._gateway, monotonic() - seconds, self._steps.strands.current().name
            calls = gateway.link.slot_waits.covered(name, since)
            calls = [call for call in calls if call.makers[-1] == name or call.maker_began >= since - _SKEW]
            stalled = self._ask(seconds, calls) if calls or stalls.is_in_doubt(gateway, seconds) else 0.0
            moved = loop.lost_before if gateway.is_local else max(0.0, self._began - since)
            waited = slot_waits.lost([slot_waits.with_lateness(call, since + stalled) for call in calls], since)
            return min(seconds, max(stalled, moved) + transfers.seconds_since(since) + waited)

        if seconds < LEAST_DELAY or self._steps.detached or stalls.is_amid_message(sys._getframe()):
            return 0.0
        found = self._steps.readings.recorded("lost time", lost)
        if is_replayed:
            loop.lost_before = found
        return found

    def may_be_any(self) -> bool:
        """Tell whether the script may have compared any of its readings, if only to keep a pace."""
        with self._steps.quiet:
            from lookahead.script.boundary.comparisons import decisions_at

            return any(decisions_at(places).may_be_any for places in self._latest.copy())

    def _judge(self, decisions: Decisions, frame: FrameType, nanoseconds: int, is_calendar: bool, at: float) -> None:
        from lookahead.script.boundary.comparisons import Unknown

        def hangs_on(seconds: float) -> bool:
            seconds = min(seconds, max(0.0, at - since - _SKEW))  # It would still have come after that one.
            try:
                with self._steps.quiet:
                    earlier = decisions.at(frame, nanoseconds - round(seconds * 1e9), is_calendar)
                    return earlier != decisions.at(frame, nanoseconds, is_calendar)
            except Unknown:
                return False  # Its limit may as well be an hour away.

        strand = self._steps.strands.current()
        set_at = self._set_at(decisions, strand.looks) or self._set_at(decisions, self._latest)
        since = set_at or self._last_start(strand.looks) or self._last_start(self._latest) or self._first or 0.0
        self.are_any, self.is_at_stake = True, self._may_have_lost(since)
        if decisions.is_timeout and set_at:
            strand.deadline = set_at, monotonic()
        if not (self.is_at_stake and hangs_on(monotonic() - since)):
            return
        line = origin.line()
        if DEADLINE + line not in self._steps.settled and (lost := self._lost(since)) >= _LEAST and hangs_on(lost):
            self._steps.park(_REASON.format(lost), line, DEADLINE + line)

    def _set_at(self, decisions: Decisions, looks: dict[tuple[origin.Place, ...], float]) -> float | None:
        """Return the time of the reading from which the deadline was computed, if its variable's name shows that."""
        from lookahead.script.boundary.comparisons import decisions_at

        latest: dict[str, float] = {}
        with self._steps.quiet:
            for places, at in looks.copy().items():
                for name in decisions_at(places).kept_as & decisions.compared_with:
                    latest[name] = max(at, latest.get(name, at))
        return min(latest.values(), default=None)

    def _last_start(self, looks: dict[tuple[origin.Place, ...], float]) -> float | None:
        """Return the time of the latest reading that decides nothing, and so may have set a deadline."""
        from lookahead.script.boundary.comparisons import decisions_at

        with self._steps.quiet:
            return max((at for places, at in looks.copy().items() if not decisions_at(places).are_any), default=None)

    def _may_have_lost(self, since: float) -> bool:
        if monotonic() - since < _LEAST:
            return False
        link = self._gateway.link
        has_waited = link.waiting or link.inboxes or max(link.waited_long_at, link.slot_waits.last_began) > since
        return bool(has_waited) or since <= self._restart[0] or transfers.any_since(since)

    def _ask(self, seconds: float, calls: list[slot_waits.Times]) -> float:
        """Learn how long these calls have waited, and return how many of the last `seconds` a stall may have taken.

        The stall of an open side effect is left to `overdue`, whose park lets an operator leave a retry out.
        """
        gateway = self._gateway
        if not gateway.is_local and any(call.is_effect and call.key in gateway.link.inboxes for call in calls):
            return stalls.Question(gateway, 0.0, calls).wait(monotonic() + _PATIENCE)
        return stalls.Question(gateway, seconds * stalls.is_in_doubt(gateway, seconds), calls).wait()

    def _lost(self, since: float) -> float:
        """Return the most that the runtime can have cost this strand since then, or the run if it has made no call."""
        gateway, seconds = self._gateway, monotonic() - since
        covered = gateway.link.slot_waits.covered
        calls = covered(self._steps.strands.current().name, since) or covered(0, since)
        stalled = self._ask(seconds, calls)
        restart = self._restart[1] if since <= self._restart[0] else 0.0
        return min(seconds, stalled + restart + transfers.seconds_since(since) + slot_waits.lost(calls, since))
