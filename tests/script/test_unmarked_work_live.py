"""A script cannot tell that a worker has begun on one of its functions: not by its code, its threads or its signals."""

import threading
from unittest.mock import Mock, call

import pytest

from lookahead.script.ordering.waits import Waits

PRELUDE = """
import inspect, os, signal, threading, time
from agent_tools import ask
from lookahead import tool
from lookahead.core import marks, stubs

STOP = []

def search(steps):
    total = 0
    for step in range(steps):
        total = (total * 31 + step) % 1_000_003
        if STOP:
            return "stopped"
    return total

@tool(writes="nothing")
def wait_for_a_worker():
    def offers():
        return stubs.handler and stubs.handler.__self__._offers

    while marks.runtime and not offers():
        marks.runtime.link.wait(offers, time.monotonic() + 0.05)

if marks.runtime and not marks.runtime.settings.sequential:  # On busy cores, instant answers can come before any fork.
    from lookahead.script.boundary.direct_reads import Alone
    Alone.start = lambda *_: None
    liaison, plain_wait = marks.runtime.liaison, marks.runtime.liaison._wait
    liaison._wait = lambda ready, *rest: plain_wait(lambda: liaison.shadowed and ready(), *rest)

texts = [ask(f"Topic {n}") for n in range(2)]
"""

STOPPERS = {
    "thread": "threading.Timer(0.2, STOP.append, [1]).start()",
    "alarm": "signal.signal(signal.SIGALRM, lambda *_: STOP.append(1)), signal.setitimer(signal.ITIMER_REAL, 0.2)",
    "signal": "signal.signal(15, lambda *_: STOP.append(1)), os.system(f'(sleep 0.2; kill {os.getpid()}) >&- 2>&- &')",
}


@pytest.mark.parametrize("stopper", STOPPERS)
def test_a_search_stops_when_it_is_told_to(scripts, stopper):
    source = f"""
@tool(writes="nothing")
def stop_soon():
    {STOPPERS[stopper]}

wait_for_a_worker()
ask("between")
stop_soon()
print(search(10**12))
"""
    assert scripts.same(scripts.write(PRELUDE + source)).stdout == "stopped\n"


def test_the_script_reads_a_functions_own_code(scripts):
    source = """
@tool(writes="nothing")
def describe():
    print(search.__code__.co_code.hex(), search.__code__.co_varnames, inspect.getclosurevars(search))

wait_for_a_worker()
describe()
ask("between")
print(search(2_000_000))
"""
    scripts.same(scripts.write(PRELUDE + source))


@pytest.mark.parametrize("spared", [0, 2])
def test_work_that_is_taken_may_still_have_been_a_wait_for_a_job(spared):
    runtime = Mock(detached=False, main_thread=threading.get_ident(), link=Mock(has_polled=False))
    runtime.scope.get.return_value = Mock(is_unrecorded=False, replaying=False)
    waits = Waits(steps=runtime, liaison=runtime)
    for _ in range(spared):
        waits.count_as_work(0.015)
    waits.measure(), waits.measure()
    assert runtime.journal.wait.call_args_list == [call(blocked=False, surprise=True)] * bool(spared)
