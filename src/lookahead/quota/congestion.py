"""How many guesses a provider has room for, learnt from its refusals. It has no clock and does no I/O.

    CALM ──refusal──> STOPPED ──`Retry-After` passes──> RETURNING ──long quiet──> CALM
                         ^───────────refusal───────────────┘

A calm provider takes any number of guesses. A refusal stops them, and sets a *window*: the most calls at once, with a
seat kept for each run. The window then widens in steps. Two things decide how narrow it starts and how fast it widens.

- A refusal while we had more calls out than ever before shows where the limit is, so the window starts just below that.
  Any other shows that the limit has shrunk, or counts something else, so the window starts with the seats alone.
- A run is *exposed* if it has gained too little from lookahead to sit out a refusal and still be as fast as plain
  Python. While one is about, the steps are slow, and guesses in flight that do not fit are hung up on.

Refusals that an `Episode` shows to be stray, or an outage, set no window: the provider is calm again once they end.
After stray ones, a lone refusal delays only its own call. A large provider that has shown no limit gets a `Comeback`.

A pause of over ten seconds is one key's and model's, and guesses for any other go on as if the provider were calm.
Where side effects share a key with guesses, and its limit is unknown, one refusal ends the guessing for ten minutes.

Each gateway has a controller for its own calls. They tell each other their `Signal`, and one's refusal stops them all.
journal/congestion.md has the figures behind the constants.
"""

from __future__ import annotations

import heapq
import math
from collections import Counter, OrderedDict, deque
from collections.abc import Hashable, Mapping
from dataclasses import dataclass
from enum import Enum
from functools import cached_property
from itertools import count
from typing import NamedTuple

from lookahead.dialects.hints import Budget
from lookahead.quota.budgets import Budgets, Spent
from lookahead.quota.comeback import MANY_SEATS, Comeback
from lookahead.quota.episode import Episode
from lookahead.quota.evidence import Evidence
from lookahead.quota.footprint import COMMON_PAUSE, EVERY_KEY, SHORT_PAUSE, Footprint, Summary
from lookahead.quota.footprint import Scope as Scope
from lookahead.quota.rates import WINDOW

LONGEST_PAUSE = 600.0
_DOUBTS, _NEIGHBOURS = 4, 8  # This many doubtful failures, among so many calls in a row, count as a refusal.
_MARGIN = 0.1  # Of a limit that has been found.
_SLOW_STEP, _PROBING_STEP = 4, 2  # In the time of one call.
_MOST_STRIKES = 4  # Each refusal while guesses return doubles the time of a step, up to this many times.
_BRIEF_HOLD = 0.25  # Of the time of one call.
_WORKED = 0.5  # Likewise.
_NEWS = 0.5  # A pause that grows by this much is worth telling the other gateways.
_MOST_SCOPES = 16
_QUIET = 60.0
_BETWEEN_OUTAGES = 300.0  # One that comes back sooner is more likely a limit by the minute.
_BESIDE_OTHERS, _BEFORE_OTHERS = 16, 32
_GAP = 0.03  # A run takes about this long to come back with its next call.
_GRACE = 0.1


class Phase(Enum):
    CALM = "calm"
    STOPPED = "stopped"
    RETURNING = "returning"


class Signal(NamedTuple):
    """What a gateway tells the others about one provider. It holds no time of day, since their clocks differ."""

    alarms: int = 0  # It grows when this gateway is refused.
    pause: float = 0.0  # Seconds for which the provider still wants to be left alone.
    shrank: bool = False
    guessed: bool = False  # Some of its guesses may still count against the provider's limits.
    exposed: int = 0  # Runs.
    wants: bool = False  # It has guesses waiting.
    seats: int = 0
    refused: tuple[tuple[int, int, float], ...] = ()  # Each `Scope` that has been refused, and its pause.
    quiet: float = 0.0  # If it has `guessed`: the seconds for which it has had no guess in flight.
    surplus: tuple[int, ...] = (0,)  # The keys under which it has guesses in flight, or `Surplus`. 0 stands for any.
    haunted: bool = False  # As in `Summary`.
    overdrawn: bool = False  # Its calls may have used more tokens than were set aside for them.
    clearing: str = ""  # Of a host: the name of a pause in its guesses, for a lookup that has to go alone.
    clear_for: tuple[str, ...] | None = None  # If it has had early lookups: the pauses for which they have ended.


_UNKNOWN = Scope()


def _concerns(call: Scope, refused: Scope, seconds: float) -> bool:
    """A short pause may be the whole server's, and one within a minute a whole key's. A longer one is a route's."""
    if seconds <= SHORT_PAUSE + _GRACE:
        return True
    if call.key and refused.key and call.key != refused.key:
        return False
    return seconds <= WINDOW or call.route == refused.route


def _remember(times: dict[int, float], key: int, now: float) -> None:
    """Note when something last happened under a key. The oldest entries are first, and go after the longest pause."""
    times.pop(key, None)
    times[key] = now
    while times[oldest := next(iter(times))] < now - LONGEST_PAUSE:
        del times[oldest]


@dataclass(slots=True)
class _Call:
    run: str
    at: float
    guess: bool
    level: int  # Calls in flight, itself included.
    number: int
    spent: Spent
    key: int
    refused: bool = False


class _Others:
    """The other gateways' latest signals. They come several times a second, so each sum waits until it is wanted."""

    def __init__(self, me: str, signals: Mapping[str, Signal]) -> None:
        self._me, self.signals = me, signals

    @cached_property
    def seats(self) -> int:
        return sum(signal.seats for signal in self.signals.values())

    @cached_property
    def exposed(self) -> int:
        return sum(signal.exposed for signal in self.signals.values())

    @cached_property
    def guessers(self) -> int:
        return sum(signal.guessed for signal in self.signals.values())

    @cached_property
    def turn(self) -> tuple[int, int]:
        """This gateway's rank among those that want more, and their number."""
        rivals = [name for name, signal in self.signals.items() if signal.wants]
        return sum(name < self._me for name in rivals), len(rivals) + 1


class Congestion:
    def __init__(self) -> None:
        self.phase = Phase.CALM
        self.is_shared = False  # Other runs may arrive at any time.
        self.typical = 1.0  # Seconds for a call.
        self._calls: dict[Hashable, _Call] = {}
        self._answers = self._guesses = 0
        self._needing: Counter[str] = Counter()
        self._between: OrderedDict[str, float] = OrderedDict()  # Runs between two needed calls, and since when.
        self._exposed: OrderedDict[str, float] = OrderedDict()
        self._budgets, self._numbers = Budgets(), count()
        self._doubts: deque[int] = deque(maxlen=_NEIGHBOURS)
        self._began = self._until = self._hold_until = self._stepped = self._bound_at = -math.inf
        self._resend_at = -math.inf  # Of the last call for which way was made.
        self._changed_at = -math.inf  # When an exposed run's call last ended or began.
        self._proven = 0  # The most calls at once that have been answered since the last refusal.
        self._ceiling = math.inf  # The calls at once that the provider took then, or 0 if that tells nothing.
        self._refused_at = 0  # The calls and seats that we had then.
        self._left = 0  # Calls that it had taken then, and that have ended since.
        self._base = self._extra = self._strikes = self._alarms = 0
        self._episode: Episode | None = None  # Since the provider was last calm.
        self._comeback = Comeback()
        self._has_strays = False
        self._tried_level = 0  # Of the last refusal after which a lone run went on as before.
        self._outage_at = -math.inf  # When the last one ended.
        self._is_clearing = False  # A needed call has been refused twice.
        self._refused: dict[Scope, tuple[float, float]] = {}  # When each one's pause ends, and how long it was.
        self._troubled: dict[int, float] = {}  # When each key was last paused, since the provider was calm.
        self._refused_keys: dict[int, float] = {}  # When each was last refused in so many words.
        self._acting_keys: dict[int, float] = {}  # When each last had a side effect.
        self.footprint = Footprint()
        self.effects, self.streams = Evidence(), Evidence()
        self._others = _Others("", {})
        self._heard: dict[str, int] = {}

    # Events.

    def sent(
        self, call: Hashable, run: str, now: float, guess: bool, tokens: int, scope: Scope = _UNKNOWN, output: int = 0
    ) -> None:
        level, spent = len(self._calls) + 1, self._budgets.spend(tokens, output, now)
        self._calls[call] = _Call(run, now, guess, level, next(self._numbers), spent, scope.key)
        self._guesses += guess
        if guess:
            self.footprint.sent(call, run, now, scope)
        else:
            self._seat(run)

    def promoted(self, call: Hashable) -> None:
        sent = self._calls[call]
        sent.guess = False
        self.footprint.promoted(call)
        self._guesses -= 1
        self._seat(sent.run)

    def will_act(self, now: float, scope: Scope) -> None:
        """A run has come to a side effect, which cannot be sent again if it is refused."""
        _remember(self._acting_keys, scope.key, now)

    def relied_on(self, run: str, now: float, credit: float) -> None:
        """A run waits for a call that nobody foresaw. Lookahead has gained it `credit` seconds so far."""
        self._exposed.pop(run, None)
        if credit < _SLOW_STEP * max(self._stake, self.typical):
            self._exposed[run] = self._changed_at = now
        self._expire(now)

    def told(self, call: Hashable, now: float, budgets: tuple[Budget, ...]) -> None:
        """The rate-limit headers of a response."""
        self._budgets.note(self._calls[call].key, budgets, self._calls[call].spent, now)

    def doubted(self, call: Hashable, now: float, scope: Scope = _UNKNOWN, is_news: bool = True) -> bool:
        """A call failed as a healthy server's also do now and then. Returns whether it is a refusal.

        A request that fails as it did before is no news, since that may be its own error.
        """
        self._note_failure(call)
        if is_refusal := is_news and self._is_one_of_many(call):
            self._back_off(call, now, None, scope)
        return is_refusal

    def _note_failure(self, call: Hashable) -> None:
        self._calls[call].refused = True
        self.footprint.refused(call)

    def _is_one_of_many(self, call: Hashable) -> bool:
        """Count a failure, and tell whether several of the calls that were sent around it have failed too."""
        self._doubts.append(place := self._calls[call].number)
        return sum(abs(place - other) < _NEIGHBOURS for other in self._doubts) >= _DOUBTS

    def refused(self, call: Hashable, now: float, retry_after: float | None, scope: Scope = _UNKNOWN) -> None:
        """The provider has no room for this call. Give `ended` next."""
        _remember(self._refused_keys, scope.key, now)
        self._note_failure(call)
        self._advance(now)
        if not self._has_strays or (retry_after or 0.0) > SHORT_PAUSE or self._is_one_of_many(call):
            self._back_off(call, now, retry_after, scope)

    def _back_off(self, call: Hashable, now: float, retry_after: float | None, scope: Scope) -> None:
        self._advance(now)
        sent = self._calls[call]
        seconds = min(min(1.0, self.typical) if retry_after is None else retry_after, LONGEST_PAUSE)
        if self.phase is Phase.CALM:
            self._episode = Episode(now, sent.number, sent.level)
        if self._episode:
            self._episode.refused(now)
        if sent.at > self._began or self.phase is Phase.CALM:  # Or else it is the last refusal's news.
            was_probing = sent.level > self._proven or (0 < self._ceiling <= sent.level)
            self._alarms += 1
            self._stop(now, shrank=self.phase is Phase.STOPPED or not was_probing)
        elif now + seconds > self._paused_until(scope, now) + _NEWS:
            self._alarms += 1
        self._ceiling = min(self._ceiling, len(self._calls) - 1 + self._left)
        self._pause(now, seconds)
        self._note_refused(scope, now, seconds)

    def make_way(self, run: str, now: float, seconds: float, at_any_cost: bool, scope: Scope = _UNKNOWN) -> None:
        """A needed call that has failed goes again in so long. No guess may get in ahead of it."""
        if self.phase is not Phase.STOPPED:
            self._stop(now, shrank=False)
        self._resend_at = now + min(seconds, LONGEST_PAUSE) + _GRACE
        self._until = max(self._until, self._resend_at)
        self._note_refused(scope, now, min(seconds, LONGEST_PAUSE) + _GRACE)
        if self._exposed.pop(run, None) is not None:
            self._exposed[run] = self._until
        if at_any_cost:
            self._ceiling, self._is_clearing = 0, True
            self._alarms += 1

    def keep_clear(self, seconds: float) -> None:
        """After `make_way`: guesses stay stopped for so much longer, while that call is out. Needed calls go."""
        self._until = max(self._until, self._resend_at + seconds)

    def ended(self, call: Hashable, now: float, answered: bool) -> None:
        sent = self._calls.pop(call)
        self._guesses -= sent.guess
        if not sent.guess:
            self._needing[sent.run] -= 1
            if not self._needing[sent.run]:
                del self._needing[sent.run]
                self._between[sent.run] = now
            self._changed_at = now if sent.run in self._exposed else self._changed_at
        self._left += sent.at <= self._began and not sent.refused
        self.footprint.ended(call, now, self.least_work)
        if answered:
            self._answers += 1
            if self._episode:
                self._episode.answered(sent.number, sent.level)
            self.typical += (max(0.01, now - sent.at) - self.typical) / min(self._answers, 16)
            if sent.at > self._began:
                self._proven = max(self._proven, sent.level)
        self._expire(now)

    def hear(self, me: str, others: Mapping[str, Signal], now: float) -> None:
        """The latest signals of the other gateways, by name."""
        self._advance(now)
        self._others = _Others(me, others)
        self.footprint.hear([signal for signal in others.values() if signal.guessed])
        for name, signal in others.items():
            if signal.alarms and signal.alarms != self._heard.get(name) and (signal.pause or name in self._heard):
                if self.phase is Phase.CALM:
                    self._episode = Episode(now, next(self._numbers), len(self._calls))
                if self.phase is not Phase.STOPPED or signal.shrank:
                    self._stop(now, signal.shrank)
                self._pause(now, signal.pause)
                for key, route, seconds in signal.refused or [(*_UNKNOWN, signal.pause)]:
                    self._note_refused(Scope(key, route), now, seconds)
        self._heard = {name: signal.alarms for name, signal in others.items()}

    # Decisions.

    def admits_guess(
        self, now: float, run: str, tokens: int, is_unknown: bool, scope: Scope = _UNKNOWN, output: int = 0
    ) -> bool:
        """`is_unknown` says that nobody has declared a limit for this provider."""
        self._advance(now)
        phase = self.phase if self.is_troubled(scope, now) else Phase.CALM
        if phase is Phase.STOPPED or (is_unknown and self._endangers_effects(scope.key, now)):
            return False
        if phase is Phase.CALM and is_unknown and self._guesses >= self._opening(run):
            return False
        if phase is Phase.RETURNING and not self._has_room(now):
            self._bound_at = now
            return False
        gateways = 1 + self._others.guessers
        # Once guesses stop, every run makes its calls one by one, and none of them may cost an exposed run its turn.
        seats = self._all_seats() if self._all_exposed() else 0
        return self._budgets.admit(scope.key, now, Spent().plus(tokens, output), seats / self.typical, gateways)

    def is_troubled(self, scope: Scope, now: float) -> bool:
        """Tell whether the `phase` holds for calls in this scope. One key's long pause stops no other for long."""
        if scope.key in self._troubled or not scope.key:
            return True
        since = self._troubled.get(EVERY_KEY)
        return since is not None and (self.phase is Phase.RETURNING or now < since + WINDOW)

    def _endangers_effects(self, key: int, now: float) -> bool:
        last = min(self._refused_keys.get(key, -math.inf), self._acting_keys.get(key, -math.inf))
        return now < last + LONGEST_PAUSE and not self._budgets.knows(key)

    def surplus(self, now: float) -> int:
        """How many guesses in flight to hang up on, in the hope that this frees places for needed calls."""
        self._advance(now)
        may_help = self._all_exposed() and not self._limits_a_rate()
        if self.phase is not Phase.STOPPED or not (may_help or self._is_clearing):
            return 0
        return int(max(0, min(self._guesses, self._guesses + self._seats() - self._ceiling)))

    def hold(self, now: float, credit: float, scope: Scope = _UNKNOWN, run: str = "") -> float:
        """How long to keep back a needed call that guesses would get refused. Its run can spare `credit` seconds."""
        left = min(self._paused_until(scope, now), self._until) - now
        if left <= 0:
            return 0.0
        guesses = self.footprint
        if not (guesses.had_company(run, now, scope, WINDOW, left, False) or guesses.has_surplus(run, now, scope, 0.0)):
            return 0.0
        return max(0.0, min(left, max(self._hold_until - now, credit)))

    def others_may_be_overdrawn(self) -> bool:
        return any(signal.overdrawn for signal in self._others.signals.values())

    def wake_at(self, now: float) -> float:
        """When the passing of time alone may next admit a guess."""
        self._advance(now)
        times = [self._budgets.next_reset(now)]
        if self.phase is Phase.STOPPED:
            times += self._until, now + SHORT_PAUSE  # Guesses under other keys may be waiting too.
        else:
            times.append(now + self.typical / 8)  # For a step of the window, or for a run to cease to be exposed.
        return min(times)

    def signal(self, now: float, wants: bool) -> Signal:
        self._advance(now)
        pause, guesses = max(0.0, self._until - now), self.footprint.summary(now)
        refused = tuple((*scope, until - now) for scope, (until, _) in self._refused.items() if until > now)
        said = self._alarms, pause, not self._ceiling, bool(guesses), len(self._exposed), wants, self._seats(), refused
        return Signal(*said, *(guesses or Summary(0.0, ())))

    @property
    def least_work(self) -> float:
        """A call that fails after more seconds than this has had a place at the provider."""
        return _WORKED * self.typical

    @property
    def _stake(self) -> float:
        return self.footprint.stake

    @property
    def news(self) -> tuple[int, bool]:
        """When this changes, the other gateways should hear at once."""
        return self._alarms, self.footprint.is_marked

    def is_idle(self, now: float) -> bool:
        """Whether a new controller would do the same."""
        self._advance(now)
        is_bound = self._budgets.next_reset(now) < math.inf
        is_bound |= any(self._endangers_effects(key, now) for key in self._refused_keys)
        return self.phase is Phase.CALM and not (self._calls or is_bound or self.footprint.has_guessed(now))

    # The window.

    def _has_room(self, now: float) -> bool:
        if not self._comeback.is_on and self._stake <= COMMON_PAUSE and self._all_seats() >= MANY_SEATS:
            refused_at = max(self._refused_keys.values(), default=-math.inf)
            has_ceiling = self._proven <= self._ceiling > 0
            # Only a refusal shows where a limit is. Other failures on the way up may be a stall at any level.
            if not (has_ceiling and refused_at >= self._began):
                self._comeback.begin(now, now if has_ceiling else refused_at)
        if self._comeback.is_on and self._comeback.admits(self._guesses, self._seats(), now):
            return True
        return self._guesses + self._seats() < self._window()

    def _opening(self, run: str) -> float:
        """The most guesses for a provider of unknown limits, if other runs would pay for finding those in one leap."""
        if self._all_exposed() > (run in self._exposed):
            return max(_BESIDE_OTHERS, 2 * self._proven)
        return _BEFORE_OTHERS if self.is_shared and not self._answers else math.inf

    def _stop(self, now: float, shrank: bool) -> None:
        if self.phase is not Phase.STOPPED:
            self._strikes = min(self._strikes + 1, _MOST_STRIKES) if self.phase is Phase.RETURNING else 0
            self._hold_until, self.footprint.stake = now + _BRIEF_HOLD * self.typical * shrank, 0.0
            self._is_clearing = self._has_strays = False
        self._comeback.end()
        self.phase, self._began, self._proven, self._left = Phase.STOPPED, now, 0, 0
        self._ceiling, self._refused_at = 0 if shrank else len(self._calls), len(self._calls) + len(self._between)

    def _pause(self, now: float, seconds: float) -> None:
        self._until = max(self._until, now + min(seconds, LONGEST_PAUSE))
        self._comeback.end()
        self.footprint.stake = max(self._stake, min(seconds, LONGEST_PAUSE))
        self.phase = Phase.STOPPED

    def _paused_until(self, scope: Scope, now: float) -> float:
        pauses = self._refused.items()
        return max((until for other, (until, seconds) in pauses if _concerns(scope, other, seconds)), default=now)

    def _note_refused(self, scope: Scope, now: float, seconds: float) -> None:
        self._troubled[EVERY_KEY if seconds <= COMMON_PAUSE else scope.key] = now
        if now + seconds > self._refused.get(scope, (-math.inf,))[0]:
            self._refused[scope] = now + seconds, seconds
        latest = heapq.nlargest(_MOST_SCOPES, self._refused.items(), key=lambda item: item[1])
        self._refused = {scope: pause for scope, pause in latest if pause[0] > now}

    def _advance(self, now: float) -> None:
        self._expire(now)
        if self.phase is Phase.STOPPED and now >= self._until:
            self.phase, self._stepped, self._bound_at = Phase.RETURNING, now, now
            if self._limits_a_rate() and self._all_exposed():  # Then the calls at once say nothing about the room.
                self._ceiling = 0
            self._base = max(self._seats(), int(self._ceiling * (1 - _MARGIN)))
            self._extra = 0 if self._ceiling or self._all_exposed() else 2
            if self._review_pause():
                self._calm_down()
        if self.phase is not Phase.RETURNING:
            return
        if is_back := self._is_back_from_outage(now):
            self._outage_at = now
        if is_back or self._comeback.has_succeeded(now) or now - self._bound_at > _QUIET + _SLOW_STEP * self._stake:
            self._calm_down()
        elif self._bound_at >= self._stepped and now - self._stepped >= self._step_seconds():
            # A guess that tries one more place must not take it from an exposed run that is between two calls.
            if now - self._changed_at < _GAP and now - self._stepped < self._step_seconds() + self.typical:
                return
            is_hurried = not (self._ceiling or self._all_exposed())
            self._extra += max(1, self._extra if is_hurried else self._extra // 2)
            self._stepped = now
            self._strikes -= self._strikes > 0 and self._window() > self._refused_at  # The provider has recovered.

    def _calm_down(self) -> None:
        self._comeback.end()
        self.phase, self._ceiling, self._episode = Phase.CALM, math.inf, None
        self._troubled.clear()

    def _review_pause(self) -> bool:
        """Decide at the end of an episode's first pause whether guesses may come back all at once."""
        if not self._episode or self._strikes or self._is_clearing or self._stake > SHORT_PAUSE:
            return False
        taken = [(call.number, call.level) for call in self._calls.values() if not call.refused]
        self._has_strays = self._episode.is_stray(taken)
        is_lone_run, level = self._all_seats() <= 1, self._episode.doubtful_level(taken)
        # A lone run may try once whether a few brief refusals were a limit, since nobody else would pay for that.
        if is_lone_run and self._stake <= _WORKED * self.typical and level > self._tried_level + 1:
            self._has_strays |= self._tried_level > 0
            self._tried_level = level
            return True
        return self._has_strays

    def _is_back_from_outage(self, now: float) -> bool:
        if not (self._episode and self._episode.was_outage()) or self._limits_a_rate():
            return False
        if now < self._until + SHORT_PAUSE or now < self._outage_at + _BETWEEN_OUTAGES:
            return False
        taken = (call for call in self._calls.values() if self._began < call.at < now - SHORT_PAUSE)
        return bool(self._proven) or any(not call.refused for call in taken)

    def _step_seconds(self) -> float:
        if self._all_exposed():
            return float(_SLOW_STEP * max(self.typical, self._stake) * 2**self._strikes)
        return float(self.typical * (_PROBING_STEP * 2**self._strikes if self._ceiling else 1))

    def _window(self) -> int:
        """The gateways that want more take turns at each further place. A large window grows by more than one."""
        rank, sharers = self._others.turn
        return self._base + (self._extra + sharers - 1 - rank) // sharers * max(1, self._base // 20)

    def _limits_a_rate(self) -> bool:
        return self._stake > max(SHORT_PAUSE, self.typical)

    def _seats(self) -> int:
        return len(self._calls) - self._guesses + len(self._between)

    def _all_seats(self) -> int:
        return self._seats() + self._others.seats

    def _seat(self, run: str) -> None:
        self._needing[run] += 1
        self._between.pop(run, None)

    def _all_exposed(self) -> int:
        return len(self._exposed) + self._others.exposed

    def _expire(self, now: float) -> None:
        for runs, calls in (self._between, 1), (self._exposed, 3):
            while runs and next(iter(runs.values())) < now - calls * self.typical:
                runs.popitem(last=False)
