"""Runs that are new, or have moved, at gateways whose cancellable quota is full of guesses that never end."""

import pytest

from lookahead.gateway.members.shares import Share, pools_of, want_of
from lookahead.quota.limit import Limit
from lookahead.quota.machine import Preempt, Quota, Seated, Start
from lookahead.store.members import Member, Report

pytestmark = pytest.mark.quick

POOL = "slots:model"
TICK = 0.05


class Gateways:
    def __init__(self, slots, names):
        self.limit, self.now, self.failing, self._rows = Limit(slots, cancellable=True), 0.0, set(), {}
        pool = pools_of({"model": self.limit})[POOL]
        self._shares = {name: Share(POOL, pool, name) for name in names}
        self.quotas = {name: Quota(self.limit._replace(slots=0)) for name in names}
        self.hang_ups = 0

    def fill(self, name):
        self.quotas[name].join("wide")
        for _ in range(3 * self.limit.slots):
            self.quotas[name].guess(object(), "wide", self.now, 1.0)

    def play(self, seconds):
        for _ in range(round(seconds / TICK)):
            self.now += TICK
            for name, quota in self.quotas.items():
                self._beat(name, quota, self._shares[name])
                for todo in quota.step(self.now):
                    if isinstance(todo, Preempt):
                        quota.release(todo.holder, self.now, hung_up=True)
                        self.hang_ups += 1
            assert sum(quota.demand(self.now).busy for quota in self.quotas.values()) <= self.limit.slots

    def _beat(self, name, quota, share):
        others = [row for row in self._rows.values() if row.boot != name]
        share.plan(want_of(share.pool, quota.demand(self.now)), others, self.now, self.failing - {name})
        quota.limit, quota.hold_guesses = share.apply(self.limit), share.hold_guesses
        bid = share.bid(quota.demand(self.now).busy)
        share.confirm(max(bid.keep, min(bid.ask, bid.total - sum(row.held[POOL] for row in others))))
        self._rows[name] = Member(name, "live", 1, 0, {POOL: share.held}, Report(name, None, {POOL: share.want}))

    def is_served_at_once(self, name, run):
        self.quotas[name].join(run)
        self.quotas[name].need(run, run, self.now)
        todo = self.quotas[name].step(self.now)
        for guess in (each.holder for each in todo if isinstance(each, Preempt)):
            self.quotas[name].release(guess, self.now, hung_up=True)
        return Start(run) in todo and Seated(run) in todo

    @property
    def guessing(self):
        return sum(quota.demand(self.now).guessing for quota in self.quotas.values())


@pytest.mark.parametrize("guessers", ["a", "b", "abc"])
def test_a_stream_of_new_runs_never_waits_for_a_hang_up(guessers):
    gateways = Gateways(40, "abc")
    for name in guessers:
        gateways.fill(name)
    gateways.play(5)
    assert gateways.guessing >= 30
    for number in range(25):
        assert gateways.is_served_at_once("a", f"run{number}")
        gateways.play(0.4)


@pytest.mark.parametrize(("names", "runs"), [("ab", 10), ("abc", 12)])
def test_the_runs_of_a_failing_gateway_all_find_free_slots(names, runs):
    gateways, takers = Gateways(100, names), names[1:]
    for number in range(runs):
        gateways.quotas["a"].join(f"run{number}")
    for name in takers:
        gateways.fill(name)
    gateways.play(5)
    gateways.failing.add("a")
    gateways.play(0.5)
    assert gateways.guessing > 50
    assert all(gateways.is_served_at_once(takers[number % len(takers)], f"run{number}") for number in range(runs))


def test_no_guess_is_hung_up_on_for_another_gateways_guesses():
    gateways = Gateways(40, "ab")
    gateways.quotas["b"].join("wide")
    gateways.play(1)
    gateways.fill("a")
    gateways.play(5)
    for _ in range(40):
        gateways.quotas["b"].guess(object(), "wide", gateways.now, 1.0)
    gateways.play(5)
    assert gateways.guessing > 30 and not gateways.hang_ups
