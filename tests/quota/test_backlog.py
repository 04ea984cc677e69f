"""How the runs of a batch that can fill the quota guess."""

import pytest

from lookahead.quota.limit import Limit
from lookahead.quota.machine import Quota, Start

pytestmark = pytest.mark.quick


def started(quota, now):
    return [todo.holder for todo in quota.step(now) if isinstance(todo, Start)]


def with_runs(slots, *queues):
    quota = Quota(Limit(slots))
    for queued in queues:
        quota.backlog.note_queue(queued, 0, slots)
    quota.join("old")
    quota.join("young")
    quota.step(0)
    return quota


def after_being_full(*queues):
    quota = with_runs(3, *queues)
    for holder, odds in ("first", 1.0), ("second", 1.0), ("doubtful", 0.8):
        quota.guess(holder, "old", 0, odds)
    for now, holder in enumerate(["first", "second"]):
        assert started(quota, now) == [holder]
        quota.release(holder, now + 1, tokens=0)
    return quota


@pytest.mark.parametrize(
    ("queues", "is_batch"), [((), False), ((3,), False), ((100,), True), ((100, 2), True), ((100, 0), False)]
)
def test_only_the_runs_of_a_long_queue_take_turns_and_hold_doubtful_guesses(queues, is_batch):
    quota = with_runs(4, *queues)
    for run in "old", "young":
        for number in range(2):
            quota.guess(f"{run}{number}", run, 0, 1.0)
    assert started(quota, 0) == ["old0", "young0" if is_batch else "old1"]
    assert started(after_being_full(*queues), 2) == ([] if is_batch else ["doubtful"])


def test_a_doubtful_guess_starts_once_slots_have_been_idle():
    quota = after_being_full(100)
    assert started(quota, 2) == [] and not quota.demand(2).guesses_waiting
    assert started(quota, quota.wake_at(2)) == ["doubtful"]


def test_a_doubtful_guess_starts_as_soon_as_it_is_sure():
    quota = after_being_full(100)
    assert started(quota, 2) == []
    quota.rank("doubtful", 1.0)
    assert started(quota, 2) == ["doubtful"]


def test_a_doubtful_guess_can_be_withdrawn_while_it_is_held():
    quota = after_being_full(100)
    assert started(quota, 2) == []
    quota.release("doubtful", 2)
    assert quota.wake_at(2) is None and started(quota, 100) == [] and not quota.holders()
