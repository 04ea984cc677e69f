"""Directs the leader, the checker and the lanes that come of one fork of the script."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from lookahead.agent.guesses import Guesses
from lookahead.agent.lanes.course import Course
from lookahead.agent.lanes.errands import Errands
from lookahead.agent.lanes.samples import StandIns, quotes
from lookahead.agent.peers import Peer
from lookahead.core import misses
from lookahead.core.identity import fences_of
from lookahead.core.messages import Part, Request, error_of
from lookahead.core.misses import Cause
from lookahead.shadow.lanes.protocol import CHECKER, LEADER, Answered, Asked, Awaits, OpenLane
from lookahead.shadow.processes.protocol import MADE_UP

FIRST_WIDTH = GROWTH = 4
"""Items that may be under way before the script has reached any of them, and how many more for each that it reaches."""
CERTAIN_WIDTH = 32
"""Takes the place of the first width while only loops with no way out lie between the script and the leader."""
MOST_LANES, MOST_MEGABYTES = 32, 1024
MISSES_PER_HIT = 0.25
"""Past this, and after two misses, no more calls of that sort start: the first calls of items, or their later ones."""
_LOST = 2  # Requests in a row that depend on stand-ins.
_LEAD = 2  # Requests by which the checker stays ahead of the leader, so that the two work side by side.


@dataclass(eq=False)
class _Walker:
    """The leader or the checker."""

    peer: Peer | None = None
    asked: Asked | None = None  # The request at which it waits.
    turns: int = 0  # Requests that it has gone past.
    agreed_at: int = 0  # Its turn at the last request that both have made.
    has_ended: bool = False

    @property
    def lead(self) -> int:
        return self.turns - self.agreed_at

    def end(self) -> None:
        self.asked, self.has_ended = None, True
        if self.peer:
            self.peer.close()


@dataclass(eq=False)
class _Lane:
    item: int
    awaits: str  # The key whose answer it waits for, if any.
    group: int | None  # If its item is the first of one.
    place: int  # Of its item's first call.
    request: Request  # Its latest, which has had this `answer`.
    answer: tuple[Part, ...] = ()
    peer: Peer | None = None
    asked: Asked | None = None  # A request at which it waits for the leader.
    calls: int = 1
    answered: str = ""  # The key of that answer.


class Limits(NamedTuple):
    may_start: Callable[[Asked, bool], bool]  # Is given a call, and whether that would begin an item.
    reach: int  # The leader gives up after so many requests in a row that depend on stand-ins.
    megabytes: float  # Of the script.
    is_early: bool = False  # The script may have had no answer yet at this place, so the stand-ins may not fit.
    fickle: frozenset[int] = frozenset()  # Places whose requests have changed with a stand-in that they do not quote.


class Sweep:
    def __init__(
        self, keeper: Peer, guesses: Guesses, stand_ins: StandIns, results: dict[str, tuple[Part, ...]], limits: Limits
    ) -> None:
        """`results` has the answers to the calls that passes have started."""
        self.keeper, self._guesses, self._stand_ins, self._results = keeper, guesses, stand_ins, results
        self._may_start, self._reach, megabytes, self.is_early, fickle = limits
        self.fickle = set(fickle)
        self._chained: set[int] = set()  # Places at which the leader's requests have quoted a stand-in.
        self.course, self._errands = Course(), Errands(guesses, results)
        self.place = 0  # Of the script's own request.
        self._last_asked = ""  # The digest of the last request that the leader has gone past.
        self._leader, self._checker = _Walker(), _Walker()
        self._walkers = {LEADER: self._leader, CHECKER: self._checker}
        self._checker_stop: Cause | None = None
        self._checked: dict[str, int] = {}  # The keys that the checker has come to, each with its turn.
        self._lanes: dict[str, _Lane] = {}  # By role.
        self._lane_megabytes = max(1.0, megabytes / 4)
        self.open: dict[str, tuple[int, int]] = {}  # Guesses that the script has yet to reach: item, and place in it.
        self._answers: dict[str, tuple[Part, ...]] = {}  # Of those guesses.
        self._of_passes: set[str] = set()  # Guesses that it has taken over, and so must not drop.
        self._group = 0  # Items form a group if the leader has met no call between them that depends on a stand-in.
        self._groups: list[int] = []  # By item.
        self._stranded: set[int] = set()  # Items whose lane has come to a call that needs an earlier item's answer.
        self._seen: set[str] = set()  # Keys that the script or a process of this sweep has taken on.
        self._doubtful_item = -1  # The latest that may lie behind a way out of a loop.
        self._reached_item = -1
        self._hits, self._misses = Counter[bool](), Counter[bool]()  # By whether the call is the first of its item.
        self._longest_item = self._unforeseen = self._left_to_passes = 0

    @property
    def hits(self) -> int:
        return self._hits.total()

    @property
    def misses(self) -> int:
        return self._misses.total()

    @property
    def has_begun(self) -> bool:
        """Whether it has started any call."""
        return bool(self._groups)

    @property
    def is_ahead(self) -> bool:
        """Whether the script's latest call was one of this sweep's, and more of them wait for it."""
        return bool(self.hits and self.open and not self._unforeseen)

    @property
    def is_over(self) -> bool:
        """Whether it has nothing more to give, or the script has gone another way."""
        is_spent = self._leader.has_ended and not self.open
        return is_spent or self._unforeseen > self._reach + 2 * self._longest_item

    def close(self) -> None:
        self._give_up(list(self.open))
        self._errands.close()
        self.keeper.close()

    # News of the real thread and of its calls.

    def reached(self, key: str) -> None:
        self._seen.add(key)
        self.course.script_reached(key)
        self._unforeseen += not self._errands.reached(key)
        if place := self.open.pop(key, None):
            self._hits[not place[1]] += 1
            self._unforeseen, self._reached_item = 0, place[0]
            self._answers.pop(key, None)
            self._give_up([other for other, earlier in self.open.items() if earlier < place])
            self._end_lanes(lambda lane: lane.item < place[0] or lane.awaits == key)
        self._advance()

    def arrived(self, key: str, parts: tuple[Part, ...]) -> None:
        self._errands.arrived(key, parts)
        if any(map(error_of, parts)):
            self._end_lanes(lambda lane: lane.awaits == key)
        elif key in self.open:
            self._answers[key] = parts
        for lane in self._lanes.values():
            self._deliver(lane)

    # Messages from the processes.

    def joined(self, peer: Peer) -> None:
        if walker := self._walkers.get(peer.role):
            walker.peer = peer
        elif lane := self._lanes.get(peer.role):
            lane.peer = peer
            self._deliver(lane)
        else:
            peer.close()

    def asked(self, peer: Peer, asked: Asked) -> None:
        if (walker := self._walkers.get(peer.role)) and not walker.has_ended:
            walker.asked = asked
            if walker is self._checker:
                self._checked[asked.key] = walker.turns
            else:
                self.course.leader_asked(asked.key)
        elif lane := self._lanes.get(peer.role):
            lane.asked, self._lane_megabytes = asked, max(self._lane_megabytes, asked.megabytes)
            self._end_lanes(list(self._lanes.values())[self._most_lanes() :].__contains__)
        self._advance()

    def fetch(self, peer: Peer, fetch: Awaits) -> None:
        as_request = Request("", "", (), fetch.packed)
        is_nonsense = MADE_UP.encode() in fetch.packed or self._stand_ins.are_quoted_in(as_request)
        self._errands.fetch(peer, fetch, is_nonsense, 1 + len(self.open))

    def halted(self, peer: Peer, cause: Cause) -> None:
        """Note why a process is about to end."""
        if lane := self._lanes.get(peer.role):
            self.course.lane_stopped(lane.answered, cause)
        elif peer.role == CHECKER:
            self._checker_stop = self._checker_stop or cause
        elif peer.role == LEADER or peer is self.keeper:
            self.course.end(cause)

    def gone(self, peer: Peer) -> None:
        if walker := self._walkers.get(LEADER if peer is self.keeper else peer.role):
            walker.end()
        self._lanes.pop(peer.role, None)
        self._advance()

    # The leader and the checker.

    def _advance(self) -> None:
        leader, checker = self._leader, self._checker
        if self._left_to_passes > (self._reach if self.has_begun else _LEAD) or not self._is_trusted(first_calls=True):
            self.course.end(misses.NOT_FOR_LANES if self._is_trusted(first_calls=True) else misses.LANES_WRONG)
            leader.end()
        if leader.asked:
            self._judge(leader.asked)
        is_awaited = leader.asked and leader.asked.key not in self._checked
        if leader.has_ended:
            checker.end()
        elif checker.asked and checker.lead < (self._reach if is_awaited else _LEAD):
            self._pass(checker)
        for lane in list(self._lanes.values()):
            if lane.asked:
                self._follow(lane, lane.asked)

    def _judge(self, asked: Asked) -> None:
        """Start the leader's request or pass over it, unless that has to wait for the checker or for room."""
        leader, checker, key = self._leader, self._checker, asked.key
        if not leader.turns:  # Its first request is the script's own.
            self.place = asked.place
            return self._pass(leader)
        if self._is_nonsense(asked):
            self._chained.add(asked.place)
            self.course.held(key, misses.CARRIED)
            return self._pass(leader)
        if key not in self._checked:
            if checker.has_ended or (checker.asked and checker.lead >= self._reach):
                self.fickle.add(asked.place)
                stop = self._checker_stop if checker.lead <= leader.lead else None
                self.course.held(key, stop or misses.VARIES)
                self._pass(leader)
            return None
        if self._may_be_fallback(asked):
            self.course.held(key, misses.NO_SAMPLE)
            self.course.end(misses.NO_SAMPLE)
            return leader.end()
        self._longest_item = max(self._longest_item, leader.lead)
        self._group += leader.lead > 1
        leader.agreed_at, checker.agreed_at = leader.turns, self._checked[key]
        if key in self._seen or not self._may_start(asked, True):
            self.course.held(key, misses.NOT_FOR_LANES)
            self._left_to_passes += key not in self._seen
            self._seen.add(key)  # No lane is to take it on either.
            return self._pass(leader)
        if not (asked.is_certain and self._stand_ins.are_plausible) or asked.place in self.fickle:
            self._doubtful_item = len(self._groups)
        wants_lane = self._is_trusted(first_calls=False)
        has_lane = wants_lane and len(self._lanes) < self._most_lanes()
        awaits_lane = wants_lane and not has_lane and self._longest_item > 1 and self._lanes
        if awaits_lane or not self._has_room(key) or not self._start(asked, (item := len(self._groups), 0)):
            self.course.held(key, misses.NARROW if awaits_lane or not self._has_room(key) else misses.NOT_FOR_LANES)
            return None
        is_first = self._group != (self._groups[-1] if item else 0)
        self._groups.append(self._group)
        self._left_to_passes = 0
        lane = _Lane(item, key, self._group if is_first else None, asked.place, asked.request)
        return self._pass(leader, lane if has_lane else None)

    def _pass(self, walker: _Walker, lane: _Lane | None = None) -> None:
        """Have the leader or the checker go on with a stand-in, and leave this lane behind."""
        asked, walker.asked = walker.asked, None
        assert asked and walker.peer
        parts = self._stand_ins.choose(asked.call.tool, asked.request, walker is self._leader, walker.lead > _LOST)
        if not parts or (walker is self._leader and walker.lead >= self._reach):
            self.halted(walker.peer, (parts and self.course.why_held(asked.key)) or misses.NO_SAMPLE)
            return walker.end()
        if lane:
            self._lanes[asked.key] = lane
            self.keeper.send(OpenLane(asked.key))
        walker.turns += 1
        if walker is self._leader:
            self._last_asked = fences_of(asked.key)[0]
        return walker.peer.send(Answered(parts, leaves_lane=lane is not None))

    def _has_room(self, key: str) -> bool:
        """A request that is made again may be a retry, which a stand-in has caused. One such is tried first."""
        first = CERTAIN_WIDTH if self._doubtful_item <= self._reached_item else FIRST_WIDTH
        width = (1 if fences_of(key)[0] == self._last_asked else first) + GROWTH * self._hits[True]
        return key in self._guesses.started or sum(not place for _, place in self.open.values()) < width

    def _may_be_fallback(self, asked: Asked) -> bool:
        """A script that rejects both stand-ins may ask again, or in another way. A real answer leads to neither."""
        is_next_item = asked.place == self.place and fences_of(asked.key)[0] != self._last_asked
        return not is_next_item and bool(self.is_early or self._stand_ins.inventions)

    def _is_nonsense(self, asked: Asked) -> bool:
        request = asked.request
        is_made_up = MADE_UP in f"{request.url}{request.headers}" or MADE_UP.encode() in request.body
        return is_made_up or self._stand_ins.are_quoted_in(request)

    # Lanes.

    def _deliver(self, lane: _Lane) -> None:
        if lane.peer and lane.awaits in self._answers:
            lane.answered = lane.awaits
            lane.answer, lane.awaits = self._answers[lane.awaits], ""
            lane.peer.send(Answered(lane.answer))

    def _follow(self, lane: _Lane, asked: Asked) -> None:
        """Start a lane's next call. The lane ends at a call that quotes an earlier item, and mostly at the next one.

        A call may need the answers of several items, as a judge of two drafts does. Only a lane that has been through
        them all can make it. So the first lane of a group goes through its group, and any lane through an item whose
        own lane has come to such a call.
        """
        key, lane.asked = asked.key, None
        if self._leader.asked and self._leader.asked.key == key and lane.group == self._group:
            lane.asked = asked  # The leader has no room for it yet.
        elif (place := self.open.get(key)) and (lane.group == self._groups[place[0]] or place[0] in self._stranded):
            lane.item, lane.calls, lane.awaits, lane.request = place[0], place[1] + 1, key, asked.request
            self._deliver(lane)
        elif self._is_nonsense(asked):
            self._stranded.add(lane.item)
            self.course.lane_stopped(lane.answered, misses.CARRIED)
            self._end_lanes(lambda other: other is lane)
        elif self._may_go_on(lane, asked) and self._start(asked, (lane.item, lane.calls)):
            lane.awaits, lane.calls, lane.request = key, lane.calls + 1, asked.request
            self._longest_item = max(self._longest_item, lane.calls)
            self._deliver(lane)
        else:
            self._end_lanes(lambda other: other is lane)

    def _may_go_on(self, lane: _Lane, asked: Asked) -> bool:
        is_back_at_start = asked.place == lane.place and asked.place not in self._chained
        if is_back_at_start and asked.request != lane.request and not quotes(asked.request, lane.request, lane.answer):
            return False  # This begins another item, and the lane's view of the earlier ones rests on stand-ins.
        is_taken = asked.key in self._seen or (self._leader.asked and self._leader.asked.key == asked.key)
        is_trusted = self._is_trusted(first_calls=False) and lane.calls < self._reach + self.hits + self._unforeseen
        return is_trusted and not is_taken and self._may_start(asked, False)

    def _most_lanes(self) -> int:
        return min(MOST_LANES, int(MOST_MEGABYTES / self._lane_megabytes))

    def _end_lanes(self, is_done: Callable[[_Lane], bool]) -> None:
        for role, lane in list(self._lanes.items()):
            if is_done(lane):
                del self._lanes[role]
                if lane.peer:
                    lane.peer.close()

    # Guesses.

    def _is_trusted(self, first_calls: bool) -> bool:
        return self._misses[first_calls] < 2 + MISSES_PER_HIT * self._hits[first_calls]

    def _start(self, asked: Asked, place: tuple[int, int]) -> bool:
        ahead = 1 + sum(other < place for other in self.open.values())
        if asked.key in self._guesses.started:
            self._of_passes.add(asked.key)
        if is_started := self._guesses.start_for_lane(asked.key, asked.call, asked.request, ahead):
            self.open[asked.key] = place
            self._seen.add(asked.key)
            if asked.key in self._results:
                self._answers[asked.key] = self._results[asked.key]
        return is_started

    def _give_up(self, keys: list[str]) -> None:
        for key in keys:
            self._misses[not self.open.pop(key)[1]] += 1
            self._answers.pop(key, None)
        self._guesses.drop(key for key in keys if key not in self._of_passes)
