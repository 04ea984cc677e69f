"""A wait for a slot is not the script's time."""

import sys
from math import inf
from types import SimpleNamespace

import pytest
from transport.holding_server import HoldingServer

from lookahead.core.errors import PARKED
from lookahead.script.boundary import periods, slot_waits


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

def notified():
    def fetch():
        answers.append(post("quick/g"))
        with changed:
            changed.notify()
    with (changed := threading.Condition()):
        answers = []
        pool.submit(lambda: (fetch(), fetch()))
        return changed.wait_for(lambda: answers[1:], SECONDS)[0]

jobs = [pool.submit(future), pool.submit(notified)]
jobs += [*(pool.submit(through, items) for items in (queue.Queue(), queue.SimpleQueue()))]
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
    assert outcome.stdout.split() == ["answered"] * 6, outcome.stderr


# The slot is free only once each timer has gone off, so one that is held never does.
UNRELATED = """
from concurrent.futures import as_completed, wait
never, queued = threading.Event(), pool.submit(post, "quick/a")

async def command():
    other = asyncio.create_task(asyncio.to_thread(pool.submit, post, "quick/b"))
    process = await asyncio.create_subprocess_exec("cat", stdin=-1)
    try:
        await asyncio.wait_for(process.wait(), 1)
    finally:
        process.stdin.close(), await process.wait(), await other

def ring(*_):
    raise TimeoutError

for timed in (
    lambda: asyncio.run(command()),
    lambda: pool.submit(never.wait).result(1),
    lambda: next(as_completed([pool.submit(never.wait)], 1)),
    lambda: (signal.signal(signal.SIGALRM, ring), signal.alarm(1), time.sleep(600)),
):
    try:
        timed()
    except TimeoutError:
        print("held" if queued.done() else "late")
never.set(), post("release/a"), post("set")
"""
HEARTBEAT = """
from concurrent.futures import wait
jobs, beats = [pool.submit(post, "quick/a")], []
while wait(jobs, 1).not_done:
    beats.append(post("release/a" if len(beats) == 2 else "set"))
print(len(beats) > 2 and jobs[0].result())
"""
SAMPLES = """
from lookahead import tool
sample = tool(quota="box")(lambda: post("sample"))
began, jobs = time.time(), [pool.submit(sample) for _ in range(2)]
time.sleep(2), print(time.time() - began, file=sys.stderr)
jobs.append(pool.submit(sample))
time.sleep(1), post("release/a"), post("set")
print(*(job.result() for job in jobs))
"""
CANCELLED = """
import httpx

async def give_up():
    async with httpx.AsyncClient() as client:
        await asyncio.wait([asyncio.create_task(client.post(f"{sys.argv[1]}/quick/a")) for _ in range(20)], timeout=2)

def work():
    asyncio.run(give_up()), post("release/a"), post("set"), print(post("quick/b"))

(worker := multiprocessing.get_context("fork").Process(target=work)).start(), worker.join()
"""


@pytest.mark.parametrize(
    ("source", "words"),
    [(UNRELATED, ["late"] * 4), (HEARTBEAT, ["answered"]), (SAMPLES, ["answered"] * 3), (CANCELLED, ["answered"])],
    ids=["timers of other work", "a heartbeat", "equal samples", "a worker that cancels"],
)
def test_what_goes_on_while_calls_wait(scripts, source, words):
    outcome, _ = run(scripts, source)
    assert (outcome.code, outcome.stdout.split()) == (0, words), outcome.stderr


@pytest.mark.parametrize(
    ("loop", "is_period"),
    [
        ("while not job.wait(1): renew()", True),
        ("while job: done, job = wait(job, 1), None", True),
        ("while job.is_alive(): job.join(1)", True),
        ("while not wait([job], 1): job = again()", False),
        ("while not job.wait(1): raise TimeoutError", False),
        ("while not job.get(1): pass", False),
        ("for _ in range(1): job.wait(1)", False),
    ],
)
def test_which_waits_only_pace_a_loop(tmp_path, loop, is_period):
    def wait(*_):
        found.append(periods.is_period(sys._getframe(1).f_code, sys._getframe(1).f_lasti))
        return True

    (path := tmp_path / "loop.py").write_text(loop)
    found, job = [], SimpleNamespace(wait=wait, join=wait, get=wait, is_alive=lambda: not found)
    exec(compile(loop, path, "exec"), {"job": job, "wait": wait})
    assert found == [is_period]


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


# The event has nothing to do with the call that waits.
RELEASED = """
done, job = threading.Event(), pool.submit(post, "quick/a")
pool.submit(lambda: (post("set"), time.sleep(4), done.set()))
"""
EVENT = "print(not done.wait(1))"
BEATS = """
beats = 0
while True:
    if done.wait(1):
        break
    beats += 1
print(beats > 0)
"""


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="an event may wait for any call, and a loop may retry")
@pytest.mark.parametrize("source", [EVENT, BEATS], ids=["event", "heartbeat"])
def test_a_timer_that_may_be_for_any_call_is_not_held(scripts, source):
    assert run(scripts, RELEASED + source)[0].stdout == "True\n"


@pytest.mark.xfail(raises=AssertionError, reason="it looks like a retry after a deadline")
def test_samples_that_each_follow_a_clock_reading_do_not_park(scripts):
    assert run(scripts, SAMPLES.replace("range(2)", "range(1)"))[0].code == 0


FREED = """
threading.Thread(target=post, args=["set"]).start()
"""
RACE = """
async def main():
    tasks = [asyncio.create_task(each) for each in (asyncio.to_thread(post, "quick/a"), asyncio.sleep(SECONDS / 2))]
    print((await asyncio.wait(tasks, return_when="FIRST_COMPLETED"))[0].pop().result())
asyncio.run(main())
"""
PIPE = """
items = multiprocessing.Queue()
pool.submit(lambda: items.put(post("quick/a"))), print(items.get(timeout=SECONDS / 2))
"""


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="nothing holds these timers")
@pytest.mark.parametrize(
    "source", [RACE, PIPE, "signal.alarm(2), print(post('quick/a'))"], ids=["sleep", "pipe", "alarm"]
)
def test_no_other_timer_counts_it(scripts, source):
    assert run(scripts, FREED + source)[0].stdout == "answered\n"
