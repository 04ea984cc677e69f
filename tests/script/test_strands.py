"""Whether a thread that a tool started is still at work, or has only not had a core to end on."""

import threading
import time
from types import SimpleNamespace

import pytest
from support.waiting import wait_until

from lookahead.script.threads import strands

pytestmark = pytest.mark.quick


@pytest.mark.parametrize(
    ("is_runnable", "cpu_share", "outlasts", "joins"),
    [(True, 0.0, False, 10), (True, 0.5, True, 2), (False, 0.0, True, 1)],
    ids=["starved", "computing", "asleep"],
)
def test_only_a_starved_thread_gets_longer_to_end(monkeypatch, is_runnable, cpu_share, outlasts, joins):
    waits = []
    thread = SimpleNamespace(join=waits.append, is_alive=lambda: len(waits) < 10)
    monkeypatch.setattr(strands, "_scheduling", lambda _: (is_runnable and thread.is_alive(), cpu_share * sum(waits)))
    strand = strands.Strand(0)
    strand.made = lambda: thread
    assert (strand.outlasts(1), len(waits)) == (outlasts, joins)


def test_a_threads_state_and_cpu_time_are_read():
    while time.thread_time() < 0.1:
        pass
    is_runnable, cpu = strands._scheduling(threading.current_thread())
    assert is_runnable and 0 < cpu <= time.thread_time() + 0.02
    timer = threading.Timer(600, print)
    timer.start()
    wait_until(lambda: not strands._scheduling(timer)[0])
    timer.cancel(), timer.join()
    wait_until(lambda: strands._scheduling(timer) == (False, 0.0))
