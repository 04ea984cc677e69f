"""Which queued runs the quotas can feed. The others stay queued, where they hold no process and no memory.

A quota is full when needed calls, in flight or waiting, are a little more than its slots, or when they wait long.
Guesses do not count, since they give way. Slots that lost calls or lost gateways hold are left out, or a lost zone
would look like room. A full quota still lets in the runs of whoever has less than a fair part of it, so that a newcomer
does not wait for another's long runs to end. A team's fair part goes by its weight.

No guess starts in a quota that seats fill, so one team's batch would cost all others their lookahead. While those have
guesses, a batch starts only as many runs as leave them room, within their shares. That room partly idles, so it
is left only in a large quota, and never out of the batch's own share.

A quota can also be full of sure guesses, as when its provider is slow. One more run of a line whose live runs have many
of those waiting would only take slots from them, so `feed` bounds that line. A run stays queued for this only while it
would gain its wait back, or would have had to wait under plain Python too. A batch ends soonest with the quota full.
"""

from __future__ import annotations

import math
import time
from collections import Counter, defaultdict
from collections.abc import Collection, Container, Mapping, Sequence
from typing import NamedTuple

from lookahead.core.quotas import base_of
from lookahead.gateway.members.peers import Peers
from lookahead.gateway.members.shares import Share
from lookahead.gateway.runs.feed import Feed, is_crowd, is_noticed, strain_of
from lookahead.gateway.runs.permits import MOST_BACKLOG
from lookahead.gateway.runs.places import Places
from lookahead.gateway.runs.programs import Program, Programs
from lookahead.quota.fairness import Owner
from lookahead.quota.machine import Demand
from lookahead.quota.teams import fill
from lookahead.store.members import Want
from lookahead.store.turns import Line, Turns

_OVERFILL = 1.1  # So that a call is ready for each slot that comes free.
_LONG_WAIT_SECONDS = 2.0  # The provider, or a limit by the minute, is giving less than the slots would.
_START_SECONDS = 3.0  # For so long, a new script that has not yet needed a quota is expected to.
_PATIENCE = 0.5  # Of the seconds that a program's runs gain from lookahead.
_FEWER = 0.8
_BATCH = 32  # Queued runs of one line.
_LARGE, _FOR_BURSTS = 150, 1 / 8  # In a quota of fewer slots, room for guesses would idle over a fifth of them.
_CALLING, _QUIET_SECONDS = 0.8, 15.0  # If fewer of the live runs have a call for so long, their seats waste the quota.
_UNSEATED = 16  # Under a limit by the minute, so many runs may wait at a gateway for their seats.


class Room(NamedTuple):
    runs: int  # That this gateway may add.
    slots: float  # Of the whole quota.
    owed: Mapping[str, int] = {}  # The runs that it may add even so, of each team whose calls do not fill its share.
    for_batches: Mapping[str, int] = {}  # The most that it may add of each team's batches, whatever the others say.
    least: Mapping[str, int] = {}  # That does not bind a team with fewer runs going than this.


class _Starting(NamedTuple):
    program: Program
    team: str
    needed: Container[str | None] = ()  # The quotas that it has needed so far.
    until: float = math.inf


def _owner_of(line: Line) -> Owner:
    return Owner(line.submitter, line.program, line.priority, line.team)


class _Team:
    """The lines of one team that may need a quota, of which it is due so many slots."""

    def __init__(self, size: int, lines: Sequence[Line]) -> None:
        self._size = size
        self._going = Counter({line: line.running + line.returning for line in lines})
        self._owners: Counter[tuple[object, ...]] = Counter()
        self._programs = Counter(line.owner for line in lines)
        self._submitters = Counter(owner[0] for owner in self._programs)
        self._wanted: Counter[int] = Counter()
        self.going = self._going.total()
        for line in lines:
            self._owners[line.owner] += self._going[line]
            self._wanted[line.priority] += line.running + line.queued

    @property
    def is_far_over(self) -> bool:
        return self.going > 2 * self._size

    def is_due(self, line: Line) -> bool:
        left = self._size - sum(wanted for priority, wanted in self._wanted.items() if priority > line.priority)
        part = left / self._submitters[line.priority]
        return self._owners[line.owner] < part or self._going[line] + 1 <= part / self._programs[line.owner]

    def add(self, line: Line) -> None:
        self.going += 1
        self._going[line] += 1
        self._owners[line.owner] += 1


class Crowd:
    """The lines that may need one quota, while turns are dealt."""

    def __init__(self, room: Room, lines: Sequence[Line], weights: Mapping[str, float] | None = None) -> None:
        self._room, self._lines, self._owed = room.runs, set(lines), Counter(room.owed)
        self._for_batches, self._least = dict(room.for_batches), Counter(room.least)
        by_team = defaultdict(list)
        for line in lines:
            by_team[line.team].append(line)
        size = min(room.slots, sum(line.running + line.returning for line in lines))
        wanted = {team: sum(line.running + line.queued for line in its) for team, its in by_team.items()}
        parts = fill(size, wanted, weights or {})
        self._teams = {team: _Team(max(1, int(parts[team])), its) for team, its in by_team.items()}

    def admits(self, line: Line) -> bool:
        is_held = line in self._lines and line.queued >= _BATCH and self._for_batches.get(line.team, 1) <= 0
        if is_held and self._teams[line.team].going >= self._least[line.team]:
            return False
        if line not in self._lines or self._room > 0 or self._owed[line.team] > 0:
            return True
        team = self._teams[line.team]
        return team.is_due(line) and not (len(self._teams) > 1 and team.is_far_over)

    def add(self, line: Line) -> None:
        if line in self._lines:
            self._room -= 1
            self._owed[line.team] -= 1
            self._for_batches = {team: runs - 1 for team, runs in self._for_batches.items()}
            self._teams[line.team].add(line)


class Admission:
    def __init__(self, peers: Peers, boot: str) -> None:
        self._peers, self._boot, self._turns = peers, boot, Turns()
        self.programs = Programs()
        self._starting: dict[object, _Starting] = {}  # Runs whose demand the quotas may not show yet.
        self._feeds: dict[tuple[str, Owner], Feed] = {}  # By pool and line.
        self._quiet_since: dict[str, float] = {}  # By pool, while too few of its runs have a call.

    def expect(self, run: object, program: Program, team: str = "") -> None:
        self._starting[run] = _Starting(program, team)

    def started(self, run: object, needed: Container[str | None]) -> None:
        if starting := self._starting.get(run):
            self._starting[run] = starting._replace(needed=needed, until=time.monotonic() + _START_SECONDS)

    def forget(self, run: object) -> None:
        self._starting.pop(run, None)

    def has_room(self, program: str, arriving: int) -> bool:
        """For one more run, beside so many submits that are under way."""
        known = self.programs[program]
        held = [owner for (_, owner), it in self._feeds.items() if it.has_held and not it.is_over(time.monotonic())]
        for share in self._peers.shares:
            if known.gain or is_crowd(sum(want.scripts for want in self._wants(share)), share.pool.total):
                held += (owner for owner, strain in self._sure(share).items() if is_noticed(strain))
        if any(owner.program == program for owner in held):
            return False
        return all(
            room.runs > arriving for quota, room in self._rooms(one_by_one=True).items() if known.may_need(quota)
        )

    def deal(self, lines: Sequence[Line], most: int, places: Places | None = None) -> Counter[Line]:
        weights = self._peers.weights
        crowds: list[Crowd | Places] = [
            Crowd(room, [line for line in lines if self.programs[line.program].may_need(quota)], weights)
            for quota, room in self._rooms(batches={it.team for it in lines if it.queued >= _BATCH}).items()
        ]
        crowds += [places] if places else []
        self._note_landing(lines)
        fed = self._fed(lines)

        def admit(line: Line) -> bool:
            if fed.get(line, 1) <= 0 or not all(crowd.admits(line) for crowd in crowds):
                return False
            if line in fed:
                fed[line] -= 1
            for crowd in crowds:
                crowd.add(line)
            return True

        return self._turns.deal(lines, most, admit, weights, places.take if places else lambda _: True)

    def backlog(self) -> tuple[float, bool]:
        """Return the guesses that wait for each call in flight, and whether most other gateways have no permit left."""
        waiting = busy = 0.0
        for wants in (self._wants(share) for share in self._peers.shares if share.pool.kind == "slots"):
            busy += (its := sum(want.busy for want in wants))
            # A small quota counts for little, however wide the fan that waits for it.
            waiting += min(MOST_BACKLOG * its, sum(want.guesses - want.seats - want.guessing for want in wants))
        rooms = [it.report.room for it in self._peers.members if it.state == "live" and it.boot != self._boot]
        return waiting / max(1, busy), 2 * rooms.count(0) > len(rooms)

    def _note_landing(self, lines: Sequence[Line]) -> None:
        """Tell each quota whose guesses cannot be taken back of the batches that may be about to fill it."""
        for pool in (share.pool for share in self._peers.shares):
            if pool.kind == "slots" and not pool.cancellable:
                its = [line for line in lines if self.programs[line.program].may_need(pool.quota)]
                live, batches = sum(it.running for it in its), [it for it in its if it.queued >= _BATCH]
                if batches and live + sum(it.queued for it in batches) > pool.total:
                    gate = self._peers.hub.gates[pool.quota]
                    gate.quota.landing.note(map(_owner_of, batches), live, pool.total, gate.now())

    def _wants(self, share: Share) -> list[Want]:
        """Return what this gateway and all other live ones want of a pool."""
        others = (it.report for it in self._peers.members if it.state == "live" and it.boot != self._boot)
        return [share.want, *(report.wants[share.name] for report in others if share.name in report.wants)]

    def _sure(self, share: Share) -> dict[Owner, float]:
        """Return the strain that each line's sure guesses put on a pool."""
        sure: Counter[Owner] = Counter()
        for fields, count in (each for want in self._wants(share) for each in want.sure):
            sure[Owner(*fields)] += count
        return {owner: strain_of(count, share.pool.total) for owner, count in sure.items()}

    def _fed(self, lines: Sequence[Line]) -> dict[Line, int]:
        """Return how many runs this gateway may add of each line whose guesses fill a quota."""
        now, rooms = time.monotonic(), dict[Line, int]()
        self._feeds = {key: feed for key, feed in self._feeds.items() if not feed.is_over(now)}
        for share in self._peers.shares:
            if not ((strains := self._sure(share)) or self._feeds):
                continue
            wants, slots = self._wants(share), share.pool.total
            in_use = sum(want.busy for want in wants) / max(1, slots - share.pool.reserve)
            for line in lines:
                key = share.name, (owner := _owner_of(line))
                if is_noticed(strain := strains.get(owner, 0.0)) and key not in self._feeds:
                    self._feeds[key] = Feed(line, now)
                if feed := self._feeds.get(key):
                    feed.observe(line, strain, now)
                    most = feed.most(line, strain, slots, in_use, self._gains_its_wait(line))
                    if is_noticed(strain) and self._has_many():
                        rooms[line] = 0
                    elif line.running and most is not None:
                        room = math.ceil((most - line.running) / len(wants))
                        rooms[line] = min(room, rooms.get(line, room))
        return rooms

    def _has_many(self) -> bool:
        """Tell whether to leave scarce places to gateways with fewer runs. The one with the submits would get most."""
        reports = {it.boot: it.report for it in self._peers.members if it.state == "live"}
        own = reports[self._boot].running if self._boot in reports else 0
        return any(it.room and it.running < _FEWER * own for it in reports.values())

    def _gains_its_wait(self, line: Line) -> bool:
        """Tell whether a line's first run would gain back its wait so far."""
        lead = self._peers.hub.store_lead
        return lead is not None and time.monotonic() + lead - line.oldest < _PATIENCE * self.programs[line.program].gain

    def _rooms(self, one_by_one: bool = False, batches: Collection[str] = ()) -> dict[str, Room]:
        """Each gateway takes only its part of what is free, unless it adds runs slowly enough for others to hear."""
        now = time.monotonic()
        self._starting = {run: each for run, each in self._starting.items() if each.until > now}
        others = [other.report for other in self._peers.members if other.state == "live" and other.boot != self._boot]
        own = next((it.report.wants for it in self._peers.members if it.boot == self._boot), {})
        gateways = 1 + sum(not other.draining for other in others)
        rooms: dict[str, Room] = {}
        for share in self._peers.shares:
            quota = share.pool.quota
            demand = self._peers.hub.gates[quota].demand()
            wants = [other.wants[share.name] for other in others if share.name in other.wants]
            reported = own.get(share.name, Want())
            if demand.oldest_wait > _LONG_WAIT_SECONDS:
                runs = 0
            elif share.pool.kind == "slots":
                lost = sum(it.held.get(share.name, 0) for it in self._peers.members if it.state != "live")
                usable = share.pool.total - lost - demand.lost - sum(it.lost for it in wants)
                # The others divide the same free part, so what this gateway has added since its beat is its own.
                free = _OVERFILL * usable - reported.pending - sum(it.pending for it in wants)
                starting = sum(
                    base_of(quota) not in each.needed and each.program.may_need(quota)
                    for each in self._starting.values()
                )
                pending = demand.needed + demand.waiting + max(starting, demand.runs_waiting)
                runs = math.ceil(free / gateways) - (pending - reported.pending)
                if one_by_one:
                    scripts = demand.seats + demand.runs_waiting + sum(it.scripts for it in wants)
                    runs = max(runs, usable - scripts)
            else:
                runs = _UNSEATED - demand.runs_waiting
            if share.pool.kind == "slots":  # It comes before the quota's rates.
                rooms[quota] = Room(runs, share.pool.total, {} if one_by_one else self._owed(share, gateways))
                if batches and share.pool.total >= _LARGE:
                    most = self._for_batches(share, demand, reported, wants, gateways, set(batches))
                    rooms[quota] = rooms[quota]._replace(for_batches=most, least=self._own_shares(share, most))
            else:
                room = rooms.get(quota, Room(runs, math.inf))
                rooms[quota] = room._replace(runs=min(runs, room.runs))
        return rooms

    def _for_batches(
        self, share: Share, demand: Demand, reported: Want, others: Sequence[Want], gateways: int, teams: set[str]
    ) -> dict[str, int]:
        """Return how many runs this gateway may add of each team's batches, beside the guesses of the other teams."""
        wants, total, needed = [reported, *others], share.pool.total, share.needed_by_team
        starting = [each for each in self._starting.values() if base_of(share.pool.quota) not in each.needed]
        seats = sum(it.seats for it in wants)
        if seats < total / 2 or sum(it.pending for it in wants) >= _CALLING * seats:
            self._quiet_since.pop(share.name, None)
        elif time.monotonic() > self._quiet_since.setdefault(share.name, time.monotonic()) + _QUIET_SECONDS:
            return {}
        unjoined = sum(each.until == math.inf for each in starting)
        added = demand.needed + demand.empty_seats + max(unjoined, demand.runs_waiting) - reported.seats
        # Where guesses have a part of the reserve, more runs than there are free slots would be seated on credit.
        limit = self._peers.hub.gates[share.pool.quota].quota.limit
        # Slots beyond its target may be given away before a new run has its seat.
        free_here = min(share.size, share.target) - demand.floor - max(unjoined, demand.runs_waiting)
        is_lent = limit.on_credit and not limit.cancellable and demand.guesses_waiting
        rooms = {}
        for team in teams:
            guesses = share.guessers.room(_FOR_BURSTS * total, but=team)
            wanted = {it: needed[it] + guesses.get(it, 0) for it in {*needed, *guesses}}
            shares = fill(total, wanted | {team: total}, self._peers.weights)
            # A team whose needed calls take much of the quota has a batch too.
            guessers = [it for it in guesses if needed[it] < min(shares[it], total / 4)]
            if for_guesses := sum(shares[it] - needed[it] for it in guessers):
                free = total - share.pool.reserve - for_guesses - seats
                rooms[team] = math.ceil(free / gateways / 2) - max(0, added)  # Half, since reports are late.
                rooms[team] = min(rooms[team], free_here) if is_lent else rooms[team]
        return rooms

    def _own_shares(self, share: Share, teams: Collection[str]) -> dict[str, int]:
        """Return the seats that each of these teams would get if every team that uses the quota wanted them all."""
        users = {*teams, *share.needed_by_team, *share.guessers.levels}
        seats = share.pool.total - share.pool.reserve
        parts = fill(seats, dict.fromkeys(users, seats), self._peers.weights)
        return {team: math.ceil(part) for team, part in parts.items()}

    def _owed(self, share: Share, gateways: int) -> dict[str, int]:
        """Return how many runs this gateway may add for each team whose needed calls fall short of its due slots.

        Counting runs would not do, since some scripts make many calls at once and others spend most time on other work.
        """
        quota, weights, needed = share.pool.quota, self._peers.weights, share.needed_by_team
        if needed.total() <= share.busy_in_all or self._peers.hub.gates[quota].quota.teams.is_short_of_rate:
            return {}
        level = max(part / weights.get(team, 1.0) for team, part in fill(share.busy_in_all, needed, weights).items())
        starting = Counter(each.team for each in self._starting.values() if base_of(quota) not in each.needed)
        dues = {team: min(share.busy_in_all, level * weights.get(team, 1.0)) for team in needed}
        return {
            team: math.ceil((_OVERFILL * due + math.sqrt(due) - needed[team]) / gateways) - starting[team]
            for team, due in dues.items()
            if len(dues) > 1
        }
