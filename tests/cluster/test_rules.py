"""The gate and election rules against a model of three logs, under seeded schedules of crashes and lost disks."""

import itertools
import random

import pytest
from msgspec.structs import replace

from lookahead.cluster import rules
from lookahead.cluster.rules import Position, Replica

pytestmark = pytest.mark.quick


class Model:
    """A log is a list of (timeline, number). At most one replica at a time has forgotten anything."""

    def __init__(self, seed):
        self.draw = random.Random(seed)
        self.logs = {name: [(1, 0)] for name in "abc"}
        self.promised = dict.fromkeys("abc", 0)
        self.old = {name: ([(1, 0)], 0) for name in "abc"}
        self.up, self.trusted, self.primaries = set("abc"), set(), set()
        self.forgetful = None
        self.acknowledged = set()
        self.numbers = itertools.count(1)

    def status(self, name):
        log = self.logs[name]
        return Replica(
            name,
            disk="used" if log else "empty",
            position=Position(log[-1][0], len(log)) if log else None,
            settled=True,
            primary=name in self.primaries,
            promised=self.promised[name],
            trusted=name in self.trusted,
        )

    def step(self):
        name = self.draw.choice("abc")
        seen = [other for other in sorted(self.up - {name}) if self.draw.random() < 0.8]
        if name in self.up:
            actions = [self.gate, self.elect, self.write, self.follow, self.crash]
            self.draw.choices(actions, [4, 3, 3, 4, 1])[0](name, seen)
            return
        if self.forgetful is None and self.draw.random() < 0.5:
            self.forgetful = name
            log, self.promised[name] = self.draw.choice([self.old[name], ([], 0)])
            self.logs[name] = list(log)
        self.up.add(name)

    def crash(self, name, seen):
        for group in (self.up, self.trusted, self.primaries):
            group.discard(name)
        if self.draw.random() < 0.3:
            self.old[name] = (list(self.logs[name]), self.promised[name])

    def admit(self, name, others):
        self.trusted.add(name)
        self.promised[name] = rules.newest_timeline([self.status(name), *others])
        if self.forgetful == name:
            self.forgetful = None

    def gate(self, name, seen):
        others = list(map(self.status, seen))
        if self.logs[name] and rules.holds_everything(self.status(name), others):
            self.admit(name, others)

    def elect(self, name, seen):
        voters = [self.status(other) for other in seen if other not in self.primaries]
        if name in self.primaries or not rules.may_lead(self.status(name), voters):
            return
        timeline = rules.newest_timeline([self.status(name), *voters]) + 1
        for voter in (name, *(voter.name for voter in voters)):
            self.promised[voter] = timeline
        assert self.acknowledged <= set(self.logs[name]), "a replica that lacks a commit was elected"
        self.logs[name].append((timeline, next(self.numbers)))
        self.primaries.add(name)

    def write(self, name, seen):
        if name in self.primaries:
            self.logs[name].append((self.logs[name][-1][0], next(self.numbers)))

    def follow(self, name, seen):
        others = list(map(self.status, seen))
        primary = rules.current_primary([self.status(name), *others])
        if primary is None or primary.name == name:
            return
        if name not in self.trusted and not any(other.trusted and other is not primary for other in others):
            return
        self.primaries.discard(name)
        self.logs[name] = list(self.logs[primary.name])
        self.acknowledged |= set(self.logs[name])
        self.admit(name, others)


def play(seeds):
    commits = 0
    for seed in range(seeds):
        model = Model(seed)
        for _ in range(300):
            model.step()
        commits += len(model.acknowledged)
    return commits


def test_every_leader_has_every_acknowledged_commit():
    assert play(1000) > 2000


def test_the_model_catches_a_missing_gate(monkeypatch):
    monkeypatch.setattr(rules, "holds_everything", lambda me, others: True)
    with pytest.raises(AssertionError, match="lacks a commit"):
        play(500)


def test_a_broken_disk_is_passed_over_only_beside_a_usable_one():
    me = Replica("a", position=Position(2, 9))
    usable, broken = Replica("b", position=Position(2, 9), settled=True), Replica("c", disk="broken")
    assert rules.holds_everything(me, [usable, broken])
    assert not rules.holds_everything(me, [Replica("b", disk="empty"), broken])
    assert not rules.holds_everything(me, [Replica("b", position=Position(2, 1), settled=False), broken])


def test_a_lone_trusted_primary_is_certain_of_its_timeline_only_beside_both_other_disks():
    me, empty = Replica("a", position=Position(2, 9), primary=True, trusted=True), Replica("b", disk="empty")
    behind = Replica("c", position=Position(2, 5), settled=True)
    assert rules.certain_timeline(me, [empty, behind]) == rules.certain_timeline(me, [empty, empty]) == 2
    assert rules.certain_timeline(me, [empty]) is None
    for doubt in {"promised": 3}, {"position": Position(3, 1)}, {"position": None}, {"settled": False}:
        assert rules.certain_timeline(me, [empty, replace(behind, **doubt)]) is None


def test_a_full_primary_makes_way_only_for_two_standbys_with_room():
    me, standby = Replica("a", primary=True, full=True), Replica("b", ready=True)
    assert rules.should_make_way(me, [standby, Replica("c", ready=True)])
    for third in [], [Replica("c")], [Replica("c", ready=True, full=True)]:
        assert not rules.should_make_way(me, [standby, *third])
