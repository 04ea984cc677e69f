"""A script cannot tell that a worker has begun on one of its functions: not by its code, its threads or its signals."""

import pytest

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


def test_work_that_is_taken_still_parts_a_write_from_the_reads_after_it(scripts):
    source = """
@tool(writes="job")
def start_job():
    def has_ended():
        return any(offer.seconds for offer in stubs.handler.__self__._offers.values())

    marks.runtime.link.wait(has_ended)

@tool(writes="nothing")
def report(writes):
    print(list(stubs.handler.__self__._passed), marks.runtime.journal.ledger._reads._waited_on == writes)

wait_for_a_worker()
start_job()
ask("between")
search(2_000_000)
ask("after")
report(marks.runtime.journal.ledger.writes)
"""
    assert scripts.ahead(scripts.write(PRELUDE + source)).stdout == "[] True\n"
