"""Replay's patience counts only the time in which the awaited thread could have come."""

from types import SimpleNamespace

import pytest

from lookahead.process import patience

pytestmark = pytest.mark.quick


@pytest.fixture
def machine(monkeypatch):
    machine = SimpleNamespace(time=100.0, state=b"S")
    monkeypatch.setattr(patience, "monotonic", lambda: machine.time)
    monkeypatch.setattr(patience, "proc", SimpleNamespace(threads=lambda _: ["1"], status=lambda _: [machine.state]))
    monkeypatch.setattr(patience, "_read", (100.0, 0.0))
    monkeypatch.setattr(patience, "_held_up_at", 0.0)
    return machine


def lasts(machine, since, most=100):
    """Return for how many more seconds a patience of 3 lasts, with eight looks a second."""
    began = machine.time
    while machine.time < began + most and not patience.has_run_out(since, 3):
        machine.time += 0.125
    return machine.time - began


def test_it_runs_out_in_a_process_that_is_idle(machine):
    assert lasts(machine, patience.now()) == 3.125


def test_a_standstill_uses_little_of_it(machine):
    since = patience.now()
    machine.time += 3600
    assert lasts(machine, since) == 2.875


def test_it_outlasts_a_threads_wait_for_the_disk(machine):
    since, machine.state = patience.now(), b"D"
    assert lasts(machine, since, most=10) == 10
    machine.state = b"S"
    assert 0 < lasts(machine, since) <= 3.125


def test_a_thread_that_never_leaves_its_wait_for_the_disk_does_not_hold_replay_for_good(machine):
    since, machine.state = patience.now(), b"D"
    assert 600 < lasts(machine, since, most=1000) < 610


def test_it_does_not_go_back_for_a_reader_that_other_threads_have_overtaken(machine, monkeypatch):
    def overtaken():
        monkeypatch.setattr(patience, "monotonic", lambda: machine.time)
        real = machine.time
        lasts(machine, 0)
        readings.append(patience.now())
        return real

    readings = []
    monkeypatch.setattr(patience, "monotonic", overtaken)
    patience.now()
    assert patience.now() == readings[0]
