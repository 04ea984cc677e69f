"""When a call behind a wait may start, and whether an early lookup is still good when the script reaches it. No I/O.

Only model calls are treated as taking no time. The *horizon* is the earliest time at which the next lookup may begin:

- After a sleep, it is that sleep's length after every earlier lookup has ended.
- After a wait for something, such as an event, a process, a prompt or a sleep that follows a write, it is the moment
  at which the script got past that wait.
- After a poll, it is when the poll ended. Any lookup that is made again after a wait is a poll. So is the first one
  after a wait, and, to calls from other lines, so are the rest of its line's. Once such a first lookup gets the same
  answer as the one before, the script is waiting for a change, and its next sleep is a wait for something.

One `Horizon` follows the calls and waits that the script really makes, and it alone decides which answers the script
may have. A copy of it is run on over the path that the shadow foresees, to find when each guess may start. So a wrong
shadow costs a second request, and never a stale answer.
"""

from __future__ import annotations

import copy
from collections.abc import Container, Mapping
from math import inf
from typing import NamedTuple

from lookahead.core.identity import is_lookup_key, is_poll
from lookahead.core.messages import Call
from lookahead.shadow.processes.protocol import UNNAMED_LOOKUP, Findings

_NOT_YET = inf, None
_SURPRISES = 2
"""After early lookups have been stale so often, only as many may be out as the script has made since it last waited."""


class Started(NamedTuple):
    call: Call
    odds: float
    at: float
    snapshot: int  # Which of the run's snapshots last wanted it.


class Horizon:
    def __init__(self, now: float) -> None:
        self.time = self._all_ended = now
        self._has_waited = self._is_poll = False
        self._polling_line: str | None = None
        self._answer: int | None = None
        self._awaits_change = False

    def wait(self, seconds: float, latest: float = inf) -> None:
        """`latest` is when it was over, if the script is past it."""
        self.time = min(latest, inf if self._awaits_change else max(self.time, self._all_ended) + seconds)
        self._has_waited, self._polling_line = True, None

    def lookup(self, key: str, line: str) -> float:
        """The earliest start of the next lookup. `ended` must follow."""
        if self._polling_line not in (None, line):
            self.time, self._polling_line = max(self.time, self._all_ended), None
        if self._has_waited:
            self._polling_line = line
        self._is_poll, self._has_waited = self._has_waited or is_poll(key), False
        return self.time

    def ended(self, at: float, answer: int | None = None) -> None:
        self._all_ended = max(self._all_ended, at)
        if self._is_poll:
            self.time, self._awaits_change = max(self.time, at), answer is not None and answer == self._answer
        self._answer = answer


class Pace:
    def __init__(self, now: float) -> None:
        self._horizon = Horizon(now)
        self._ends: dict[str, tuple[float, int]] = {}  # Of lookups that the horizon does not cover yet, with answers.
        self._current: str | None = None  # The script's last lookup, if it is one of those.
        self._model_began = -inf  # The latest start of the script's model calls since it last waited.
        self._surprises = self._streak = 0
        self._is_before_calls = True
        self.due: float | None = None
        """When a call that has to wait may start, if nothing but time stands in its way."""
        self.is_holding = False

    # What the script really does.

    def waited(self, seconds: float, is_open: bool, now: float) -> None:
        self._settle(now)
        self._horizon.wait(inf if is_open else seconds, now)
        self._model_began = -inf
        self._streak *= not is_open

    def reach_lookup(self, key: str, line: str, now: float) -> float:
        """The script has come to a lookup. An early one that began before the time returned is stale."""
        if key == self._current:
            return -inf
        self._settle(now)
        self._current, self._streak, self._is_before_calls = key, self._streak + 1, False
        return self._horizon.lookup(key, line)

    def caught_up(self, now: float) -> None:
        """The script has made a lookup by itself, which it does only while nothing is being started early."""
        self._settle(now)
        self._horizon = Horizon(now)

    def reach_model(self, began: float) -> None:
        if self._is_before_calls:  # The agent may be older than this call, and a sleep must not count from then.
            self._horizon.ended(began)
        self._is_before_calls = False
        self._model_began = max(self._model_began, began)

    def surprised(self) -> None:
        self._surprises, self._streak = self._surprises + 1, 0

    def arrived(self, key: str, body: bytes, now: float) -> None:
        if is_lookup_key(key):
            self._ends[key] = now, hash(body)

    def forget(self, key: str) -> None:
        self._ends.pop(key, None)

    def _settle(self, now: float) -> None:
        if self._current:
            self._horizon.ended(*self._ends.pop(self._current, (now, None)))
            self._current = None

    # What the shadow foresees.

    def too_soon(
        self,
        report: Findings,
        chosen: Mapping[str, Call],
        started: Mapping[str, Started],
        taken: Container[str],
        now: float,
    ) -> set[str]:
        """Those of the chosen calls that may not start yet. `taken` has the keys that were reached or have ended."""
        path = report.reached
        first = next((at + 1 for at in reversed(range(len(path))) if path[at] in taken and path[at] not in started), 0)
        horizon, held, dues = copy.copy(self._horizon), set(), []
        if self._current:
            horizon.ended(*self._ends.get(self._current, _NOT_YET))
        room = self._streak - _SURPRISES if self._surprises >= _SURPRISES else inf
        models_from, model_began = -inf, self._model_began
        seen: set[str] = set()
        for at in range(first, len(path)):
            key, pause = path[at], report.pauses.get(at)
            if pause:
                horizon.wait(inf if pause[1] else pause[0])
                models_from = max(models_from, model_began) + pause[0]
            if key in seen and key != UNNAMED_LOOKUP:  # Another arm of a branch has come to the same call.
                continue
            seen.add(key)
            guess = started.get(key)
            if key == UNNAMED_LOOKUP or is_lookup_key(key):
                call = guess.call if guess else chosen.get(key)
                earliest, room = horizon.lookup(key, call.line if call else ""), room - 1
                horizon.ended(*self._ends.get(key, _NOT_YET) if guess and guess.at >= earliest else _NOT_YET)
                # The script itself comes to this one as soon as a guess could, and on its own client's connection.
                is_next = pause and at == first > 0 and path[at - 1] == self._current
                earliest = earliest if room >= 0 and not is_next else inf
            else:
                earliest = models_from
                if guess or (key in chosen and earliest <= now):
                    model_began = max(model_began, guess.at if guess else now)
            if key in chosen and not guess and earliest > now:
                held.add(key)
                dues.append(earliest)
        self.is_holding, self.due = bool(held), min((due for due in dues if due < inf), default=None)
        return held
