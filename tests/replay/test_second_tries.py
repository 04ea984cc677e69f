"""Which requests count as a second try after a deadline."""

import itertools
from contextvars import Context
from types import SimpleNamespace

import pytest

from lookahead.record import trail
from lookahead.script.boundary import second_tries, transfers

pytestmark = pytest.mark.quick


def play(monkeypatch, events, is_resuming=False):
    """Return the verdict on the last request. Each event is a strand's number, 0 for the main one, and what it does."""
    clock = itertools.count(1).__next__
    monkeypatch.setattr(second_tries, "monotonic", clock)
    position = SimpleNamespace(is_resuming=is_resuming, strands=SimpleNamespace(current=lambda: strand))
    tries, strands, verdict = second_tries.SecondTries(position), {}, None
    for event in events.split():
        name, what = int(event[0]), event[1:]
        strand = strands.setdefault(name, SimpleNamespace(name=name, began=clock(), lineage=(0,), context=Context()))
        if what == "look":
            tries.read_clock()
        elif what == "answered":
            strand.context.run(tries.note_wait, False)
        elif what == "cancel":
            tries.gave_up(strand.step)
        elif what != "start":
            strand.step = SimpleNamespace(write=1, kind=trail.HTTP, asked=what, shown=f"POST {what[:4]} (9 bytes)")
            verdict = strand.context.run(tries.reach, strand.step, True)
    return verdict


@pytest.mark.parametrize(
    "events",
    [
        "0look 1/pay 0look 0/pay",
        "0look 1/pay 0look 0/pay2",
        "0look 1/pay 0look 2/pay",
        "0look 1/pay 0look 1answered 0/pay",
        "0look 1/pay 0look 1answered 0look 0/pay",
        "0look 1/pay 0look 1cancel 1answered 0/pay2",
        "0look 1start 0look 0/pay 1/pay",
    ],
)
def test_a_second_try_dates_from_the_first_reading(monkeypatch, events):
    assert play(monkeypatch, events) == 2
    assert play(monkeypatch, events, is_resuming=True) == second_tries.EARLIER_ATTEMPT


@pytest.mark.parametrize(
    "events",
    [
        "0look 0/pay 0answered 0look 0/pay",
        "0look 1/pay 2/pay",
        "0look 1/pay 0look 2/pay2",
        "0look 1/pay 0look 0/log",
        "0look 1/pay 0look 1answered 0/pay2",
        "0look 1/pay 0look 1answered 0look 2/pay",
        "0look 1/pay 1answered 0look 0/pay",
        "1look 1/pay 2look 2/pay",
    ],
)
def test_other_requests_are_no_second_tries(monkeypatch, events):
    assert play(monkeypatch, events, is_resuming=True) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="after the answer, these look like ordinary work")
@pytest.mark.parametrize("retry", ["0/pay2", "0/log 0/pay"])
def test_a_changed_or_late_retry_after_the_answer(monkeypatch, retry):
    assert play(monkeypatch, f"0look 1/pay 0look 1answered 0look {retry}") is not None


def test_only_a_transfer_after_the_reading_counts(monkeypatch):
    monkeypatch.setattr(transfers, "_spans", [[-9.0, -5.0]])
    assert transfers.any_since(-6.0) and not transfers.any_since(-4.0)
