"""A wait for a slot is not the script's time."""

import signal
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

SECONDS, pool = 5, ThreadPoolExecutor(40)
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

def from_another_worker():
    taken = pool.submit((items := queue.Queue()).get, timeout=SECONDS)
    items.put(post("quick/h"))
    return taken.result()

def by_way_of_another_thread():
    items, done = queue.Queue(), threading.Event()
    pool.submit(lambda: items.put(post("quick/i"))), pool.submit(lambda: (items.get(), done.set()))
    return done.wait(SECONDS) and "answered"

def by_way_of_a_poll():
    def watch():
        while not got:
            time.sleep(0.05)
        done.set()
    got, done = [], threading.Event()
    threading.Thread(target=lambda: got.append(post("quick/s"))).start(), threading.Thread(target=watch).start()
    return done.wait(SECONDS) and got[0]

def locked():
    lock, is_taken = threading.Lock(), threading.Event()
    pool.submit(lambda: (lock.acquire(), is_taken.set(), post("quick/j"), lock.release())), is_taken.wait()
    return lock.acquire(timeout=SECONDS) and "answered"

def watched():
    (timer := threading.Timer(SECONDS, print, ["too late"])).start()
    return post("quick/k"), timer.cancel()

def by_the_rest_of_a_deadline():
    until, job = time.time() + SECONDS, pool.submit(post, "quick/l")
    return job.result(timeout=until - time.time())

def in_a_process():
    (worker := multiprocessing.get_context("fork").Process(target=post, args=["quick/m"])).start()
    return lambda: worker.join(SECONDS) or (worker.exitcode == 0 and "answered")

async def raced():
    tasks = [asyncio.create_task(each) for each in (asyncio.to_thread(post, "quick/n"), asyncio.sleep(SECONDS))]
    return (await asyncio.wait(tasks, return_when="FIRST_COMPLETED"))[0].pop().result()

async def in_executor():
    return await asyncio.wait_for(asyncio.get_running_loop().run_in_executor(pool, post, "quick/o"), SECONDS)

async def from_a_task():
    async def fetch():
        await items.put(await asyncio.to_thread(post, "quick/p"))
    items, task = asyncio.Queue(), asyncio.create_task(fetch())
    return await asyncio.wait_for(items.get(), SECONDS)

from concurrent.futures import ProcessPoolExecutor
joined, far, workers = in_a_process(), ProcessPoolExecutor(1).submit(post, "quick/q"), multiprocessing.Pool(1)
jobs = [pool.submit(far.result, SECONDS), pool.submit(lambda: workers.apply_async(post, ["quick/r"]).get(SECONDS))]
jobs += map(pool.submit, [future, notified, from_another_worker, by_way_of_another_thread, locked, joined])
jobs += map(pool.submit, [lambda: watched()[0], by_way_of_a_poll, by_the_rest_of_a_deadline])
jobs += [pool.submit(through, items) for items in (queue.Queue(), queue.SimpleQueue(), multiprocessing.Queue())]
jobs += [pool.submit(asyncio.run, main()) for main in (completed, cancelled, raced, in_executor, from_a_task)]
signal.signal(signal.SIGALRM, lambda *_: print("too late")), signal.alarm(SECONDS)
post("set"), post("quick/e"), signal.alarm(0)
print(*(job.result() for job in jobs))
"""
DEADLINE = """
from lookahead import tool
pay = tool(quota="box")(lambda: post("pay"))
def is_before(now, until):  # The runtime does not follow a reading in here.
    return now < until
until, job = time.monotonic() + 1, pool.submit(pay)
while not job.done() and is_before(time.monotonic(), until):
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
    assert outcome.stdout.split() == ["answered"] * 19, outcome.stderr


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

async def in_executor():
    pool.submit(post, "quick/c")
    await asyncio.wait_for(asyncio.get_running_loop().run_in_executor(pool, never.wait), 1)

async def in_a_loop():
    pool.submit(post, "quick/d")
    await asyncio.wait_for(asyncio.Event().wait(), 1)

(lock := threading.Lock()).acquire()

def ring(*_):
    raise TimeoutError

for timed in (
    lambda: asyncio.run(command()),
    lambda: asyncio.run(in_executor()),
    lambda: asyncio.run(in_a_loop()),
    lambda: never.wait(1) or ring(),
    lambda: lock.acquire(timeout=1) or ring(),
    lambda: queue.Queue().get(timeout=1),
    lambda: queue.SimpleQueue().get(timeout=1),
    lambda: pool.submit(never.wait).result(1),
    lambda: next(as_completed([pool.submit(never.wait)], 1)),
    lambda: (signal.signal(signal.SIGALRM, ring), signal.alarm(1), time.sleep(600)),
):
    try:
        timed()
    except (TimeoutError, queue.Empty):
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
BEATS = """
done, beats = threading.Event(), []
job = pool.submit(lambda: (post("quick/a"), done.set()))
while True:
    if done.wait(1):
        break
    beats.append(post("release/a" if len(beats) == 2 else "set"))
print(len(beats) > 2 and job.result()[0])
"""
SAMPLES = """
from lookahead import tool
sample = tool(quota="box")(lambda: post("sample"))
began, jobs = time.time(), [pool.submit(sample)]
time.sleep(2), print(time.time() - began, file=sys.stderr)
jobs.append(pool.submit(sample))
time.sleep(1), post("release/a"), post("set")
print(*(job.result() for job in jobs))
"""
NO_DEADLINE = """
import httpx

async def spin():
    while True:
        await asyncio.sleep(0.05)

async def main():
    async with httpx.AsyncClient(timeout=600) as client:
        tasks = [asyncio.create_task(each) for each in (client.post(f"{sys.argv[1]}/quick/a"), spin())]
        await asyncio.to_thread(time.sleep, 2)
        [task.cancel() for task in tasks], await asyncio.wait(tasks)

began = time.time()
asyncio.run(main()), post("release/a"), post("set"), post("quick/b")
limits = {"poll": time.time() + 0.5}
while time.time() < limits["poll"]:
    post("quick/b")  # A side effect would lose time to the disk.
print(time.time() - began > sum([1800, 1800]))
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
    [
        (UNRELATED, ["late"] * 10),
        (HEARTBEAT, ["answered"]),
        (BEATS, ["answered"]),
        (NO_DEADLINE, ["False"]),
        (SAMPLES, ["answered"] * 2),
        (CANCELLED, ["answered"]),
    ],
    ids=[
        "timers of other work",
        "a heartbeat",
        "one with a break",
        "no deadline",
        "equal samples",
        "a worker that cancels",
    ],
)
def test_what_goes_on_while_calls_wait(scripts, source, words):
    outcome, _ = run(scripts, source)
    assert (outcome.code, outcome.stdout.split()) == (0, words), outcome.stderr


def test_a_timer_ends_a_crowd_of_calls_that_never_stops_waiting(monkeypatch):
    """Three workers share one slot for calls of a second, so each has had ten seconds of its own after thirty."""
    monkeypatch.setattr(slot_waits, "monotonic", lambda: 33)
    calls = [SimpleNamespace(needed=max(0, n - 2), left=n, ended=n + 1) for n in range(33)]
    assert slot_waits.time_owed(10, 0, calls, []) == 0


def test_a_side_effect_is_not_sent_again_because_it_used_up_a_deadline_by_the_clock(scripts):
    outcome, events = run(scripts, DEADLINE)
    assert (outcome.code, events.count("pay")) == (PARKED, 1), outcome.stderr


AFTER_THE_WAIT = """
from lookahead.script.boundary import slot_waits
import select
# The gateway's account of the wait is slow to arrive.
slot_waits.learn = lambda *args, learn=slot_waits.learn: (select.select([], [], [], 0.5), learn(*args))[1]
post("set"), post("quick/a")
until = time.time() + 1
while time.time() < until:
    post("quick/b")
"""


def test_a_deadline_that_is_set_just_after_a_wait_has_lost_nothing_to_it(scripts):
    outcome, _ = run(scripts, AFTER_THE_WAIT)
    assert outcome.code == 0, outcome.stderr


def test_an_alarm_with_no_handler_leaves_it_out_and_still_ends_the_script(scripts):
    source = "post('set'), signal.alarm(SECONDS), print(post('quick/a'), flush=True), time.sleep(600)"
    outcome, _ = run(scripts, source)
    assert (outcome.code, outcome.stdout) == (-signal.SIGALRM, "answered\n"), outcome.stderr


WITHIN_REACH = """
done = threading.Event()
pool.submit(lambda: post("quick/a") or done.set())
pool.submit(lambda: (time.sleep(4), done.set()))
print(done.wait(1)), post("set"), post("release/a")
"""


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="only the call's answer tells who will set the event")
def test_an_event_that_a_late_job_could_have_set_and_did_not_is_not_held(scripts):
    assert run(scripts, WITHIN_REACH)[0].stdout == "False\n"


# Under Python each job takes half a second. Here they take turns, so that the last ends after the timers' time.
IN_TURN = """
from lookahead import tool
post("set"), post("release/a")
work = tool(quota="box")(lambda: time.sleep(0.5) or "done")
[pool.submit(work) for _ in range(14)]
"""
SLEEPERS = """
def once():
    job = pool.submit(work)
    time.sleep(SECONDS)
    return job.done()

def several():
    jobs = {"last": [pool.submit(work)]}
    time.sleep(SECONDS)
    return all(job.done() for job in jobs["last"])

def by_a_list():
    got = []
    threading.Thread(target=lambda: got.append(work())).start()
    time.sleep(SECONDS)
    if not got:
        return post("again")
    return True

def counted():
    job = pool.submit(work)
    for _ in range(SECONDS * 10):
        if job.done():
            return True
        time.sleep(0.1)

def retried():
    for attempt in range(2):
        (thread := threading.Thread(target=work)).start()
        time.sleep(SECONDS)
        if not thread.is_alive():
            return attempt == 0

async def in_a_task():
    task = asyncio.create_task(asyncio.to_thread(work))
    await asyncio.sleep(SECONDS)
    return task.done()

jobs = [*map(pool.submit, [once, several, by_a_list, counted, retried]), pool.submit(asyncio.run, in_a_task())]
print(*(job.result() for job in jobs))
"""
REPORTS = """
items, done = queue.Queue(), threading.Event()
pool.submit(lambda: (items.put(work()), done.set()))

def dots():
    while not done.wait(SECONDS):
        sys.stdout.write(".")

pool.submit(dots)
while True:
    try:
        print(items.get(timeout=SECONDS))
        break
    except queue.Empty:
        print("waiting")
"""


@pytest.mark.parametrize(("source", "words"), [(SLEEPERS, ["True"] * 6), (REPORTS, ["done"])], ids=["sleeps", "prints"])
def test_neither_a_sleep_before_a_look_nor_a_loop_that_prints_counts_it(scripts, source, words):
    outcome, _ = run(scripts, IN_TURN + source)
    assert (outcome.code, outcome.stdout.split()) == (0, words), outcome.stderr


def test_a_wait_that_has_held_one_timer_does_not_hold_its_setters_next(monkeypatch):
    monkeypatch.setattr(slot_waits, "monotonic", lambda: 7)
    calls = [SimpleNamespace(needed=0, left=5, ended=inf)]
    assert (slot_waits.time_owed(1, 6, calls, [], lag=0), slot_waits.time_owed(1, 6, calls, [], lag=5)) == (1, 0)


COUNTED = """
job = pool.submit(post, "quick/a")
time.sleep(2), print(job.done()), post("set"), post("release/a")
"""


@pytest.mark.xfail(
    raises=AssertionError, reason="the slot is freed only after the look, so to hold the sleep would hang"
)
def test_a_sleep_does_not_run_out_behind_another_of_the_scripts_calls(scripts):
    outcome, _ = run(scripts, COUNTED)
    assert outcome.code == PARKED or outcome.stdout == "True\n"


FREED_AT_THE_END = """
def free():
    multiprocessing.parent_process().join(), post("set"), post("release/a")
multiprocessing.get_context("fork").Process(target=free).start()
"""
BY_THE_CLOCK = """
began = time.time()
post("set"), post("quick/a")
print("late" if time.time() - began > SECONDS else "in time")
"""
BY_TRIO = """
import httpx, trio
async def main():
    async with httpx.AsyncClient(timeout=600) as client:
        with trio.move_on_after(SECONDS):
            print((await client.post(f"{sys.argv[1]}/quick/a")).text)
trio.run(main)
"""
BY_A_SLEEP = """
import httpx
async def main():
    async with httpx.AsyncClient(timeout=600) as client:
        task = asyncio.create_task(client.post(f"{sys.argv[1]}/quick/a"))
        await asyncio.sleep(SECONDS)
        task.cancel()
        await asyncio.wait([task])
asyncio.run(main()), print("late")
"""


@pytest.mark.parametrize("source", [BY_THE_CLOCK, BY_TRIO, BY_A_SLEEP], ids=["clock", "trio", "sleep"])
def test_a_deadline_that_cannot_be_held_parks_before_the_script_hears_of_it(scripts, source):
    outcome, _ = run(scripts, FREED_AT_THE_END + source)
    assert (outcome.code, outcome.stdout) == (PARKED, ""), outcome.stderr


LIBRARY = """
import datetime, time

def by_the_calendar(attempt, limit):
    start = datetime.datetime.now()
    while not attempt():
        elapsed = datetime.timedelta.total_seconds(datetime.datetime.now() - start)
        if elapsed >= limit:
            return False
        time.sleep(0.01)
    return True

def _is_over(deadline):
    return time.monotonic() + 0.01 > deadline

def by_a_helper(attempt, limit):
    deadline = time.monotonic() + limit
    while not attempt():
        if _is_over(deadline):
            return False
        time.sleep(0.01)
    return True

def timed(attempt):
    start = time.monotonic()
    attempt(), time.sleep(0.01)
    return time.monotonic() - start
"""
RETRIES = """
import os, tenacity
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "site-packages"))
import retries

def second_works(name):
    tries = []
    return lambda: tries.append(post(f"quick/{name}")) or len(tries) > 1

def by_tenacity(attempt, limit):
    failed, stop = tenacity.retry_if_not_result(bool), tenacity.stop_after_delay(limit)
    return tenacity.Retrying(stop=stop, retry=failed, retry_error_callback=lambda _: False)(attempt)

loops = retries.by_the_calendar, retries.by_a_helper, by_tenacity
jobs = [pool.submit(loop, second_works(loop.__name__), SECONDS) for loop in loops]
logged = pool.submit(retries.timed, second_works("timed"))
post("set")
print(*(job.result() for job in jobs), logged.result() > SECONDS, *(loop(bool, 0.2) for loop in loops))
"""


def test_a_librarys_deadline_leaves_it_out_and_its_timings_do_not(scripts):
    scripts.write(LIBRARY, "site-packages/retries.py")
    outcome, _ = run(scripts, RETRIES)
    assert outcome.stdout.split() == ["True"] * 4 + ["False"] * 3, outcome.stderr
