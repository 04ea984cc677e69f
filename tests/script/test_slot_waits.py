"""A wait for a slot is not the script's time."""

from math import inf
from types import SimpleNamespace

import pytest
from transport.holding_server import HoldingServer

from lookahead.core.errors import PARKED
from lookahead.script.boundary import slot_waits


@pytest.mark.parametrize(
    ("calls", "awaited", "owed"),
    [
        ([(0, 0, inf)], [], 0),
        ([(0, 4, inf)], [], 4),
        ([(0, inf, inf)], [], 10),
        ([(0, 2, 5), (5, 8, inf)], [], 5),
        ([(0, 2, inf), (1, 3, inf)], [], 2),
        ([(-9, -5, -1), (1, 1, inf)], [], 0),
        ([(0, 0, inf), (0, inf, inf)], [], 0),
        ([(0, 0, inf), (0, inf, inf)], [1], 10),
    ],
    ids=["none", "over", "going on", "in turn", "together", "earlier", "behind a stuck call", "not for the stuck one"],
)
def test_what_a_timer_of_ten_seconds_is_owed(monkeypatch, calls, awaited, owed):
    monkeypatch.setattr(slot_waits, "monotonic", lambda: 10)
    calls = [SimpleNamespace(needed=needed, left=left, ended=ended) for needed, left, ended in calls]
    assert slot_waits.time_owed(10, 0, calls, [calls[n] for n in awaited]) == owed


# A worker process holds the only slot for a second longer than the timers allow.
START = """
import asyncio, multiprocessing, queue, signal, sys, threading, time, urllib.request
from concurrent.futures import ThreadPoolExecutor

def post(path):
    return urllib.request.urlopen(f"{sys.argv[1]}/{path}", b"").read().decode()

def release():
    post("await/set"), time.sleep(SECONDS + 1), post("release/a")

SECONDS, pool = 5, ThreadPoolExecutor(20)
multiprocessing.get_context("fork").Process(target=post, args=["stream/a"]).start()
multiprocessing.get_context("fork").Process(target=release).start()
post("await/stream/a")
"""
TIMERS = """
def future():
    return pool.submit(post, "quick/a").result(SECONDS)

def through(items):
    pool.submit(lambda: items.put(post("quick/b")))
    return items.get(timeout=SECONDS)

async def completed():
    return await next(iter(asyncio.as_completed([asyncio.to_thread(post, "quick/c")], timeout=SECONDS)))

async def cancelled():
    task = asyncio.create_task(asyncio.to_thread(post, "quick/d"))
    asyncio.get_running_loop().call_later(SECONDS, task.cancel)
    return await task

jobs = [pool.submit(future), *(pool.submit(through, items) for items in (queue.Queue(), queue.SimpleQueue()))]
jobs += [pool.submit(asyncio.run, main()) for main in (completed, cancelled)]
signal.signal(signal.SIGALRM, lambda *_: print("too late")), signal.alarm(SECONDS)
post("set"), post("quick/e"), signal.alarm(0)
print(*(job.result() for job in jobs))
"""
DEADLINE = """
from lookahead import tool
pay = tool(quota="box")(lambda: post("pay"))
until, job = time.monotonic() + 1, pool.submit(pay)
while not job.done() and time.monotonic() < until:
    time.sleep(0.05)
pool.submit(post, "set")
print(job.result() if job.done() else pay())
"""


def run(scripts, source):
    options = ["--prefetch", "POST /stream/* quota=box", "--prefetch", "POST /quick/* quota=box", "--quota", "box=1"]
    with HoldingServer() as server:
        return scripts.ahead(
            scripts.write(START + source), server.url, options=[*options, "--sequential"]
        ), server.events


def test_no_timer_of_the_scripts_counts_it(scripts):
    outcome, _ = run(scripts, TIMERS)
    assert outcome.stdout.split() == ["answered"] * 5, outcome.stderr


def test_a_timer_ends_a_crowd_of_calls_that_never_stops_waiting(monkeypatch):
    """Three workers share one slot for calls of a second, so each has had ten seconds of its own after thirty."""
    monkeypatch.setattr(slot_waits, "monotonic", lambda: 33)
    calls = [SimpleNamespace(needed=max(0, n - 2), left=n, ended=n + 1) for n in range(33)]
    assert slot_waits.time_owed(10, 0, calls, []) == 0


def test_a_side_effect_is_not_sent_again_because_it_used_up_a_deadline_by_the_clock(scripts):
    outcome, events = run(scripts, DEADLINE)
    assert (outcome.code, events.count("pay")) == (PARKED, 1), outcome.stderr


UNHELD = """
items = queue.Queue()
taken = pool.submit(items.get, timeout=1)
until, job = time.monotonic() + 1, pool.submit(lambda: items.put(post("quick/a")))
while not job.done() and time.monotonic() < until:
    time.sleep(0.05)
print(job.done(), post("set"), taken.exception())
"""


@pytest.mark.xfail(raises=AssertionError, reason="clocks run on, and nothing ties one worker's timer to another's call")
def test_neither_a_deadline_for_a_read_nor_another_workers_timer_counts_it(scripts):
    outcome, _ = run(scripts, UNHELD)
    assert outcome.code == PARKED or outcome.stdout == "True answered None\n"
