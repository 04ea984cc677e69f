"""A Ctrl-C that ended a run counts as a crash, whatever the script did as it stopped."""

import signal

import pytest

PRELUDE = """
import asyncio, atexit, queue, subprocess, threading
from concurrent.futures import ThreadPoolExecutor

signal.signal(signal.SIGINT, signal.default_int_handler)
stopped = threading.Event()

def stop():
    if "STOP" in os.environ:
        signal.raise_signal(signal.SIGINT)

@tool(prefetch=True)
def ask():
    stop()
    return "answer"

@tool
def post(text):
    note(text)
"""


def interrupt(attempts, source):
    attempts.write(PRELUDE + source)
    outcome = attempts.run(env={"STOP": ""})
    assert outcome.code == -signal.SIGINT, outcome.stderr


def test_the_calls_of_a_pool_that_goes_on_do_not_make_a_resume_stop_again(attempts):
    source = """
job = tool(lambda: post("job"))
with ThreadPoolExecutor(1) as pool:
    pool.submit(lambda: (stopped.wait(), job()))
    try:
        "STOP" in os.environ and threading.Timer(0.5, signal.pthread_kill, [threading.get_ident(), 2]).start()
        time.sleep(999 * ("STOP" in os.environ))
    finally:
        stopped.set()
post("answer")
"""
    interrupt(attempts, source)
    attempts.finish()
    assert attempts.notes() == ["job", "answer"]


@pytest.mark.parametrize("work", ["answer = ask()", "stop(); answer = 'answer'"], ids=["in a call", "between calls"])
@pytest.mark.parametrize(
    "last",
    ["post('last')", "subprocess.run('echo last >> $NOTES', shell=True)", "atexit.register(post, 'last')"],
    ids=["a tool", "a command", "an exit handler"],
)
def test_calls_that_it_made_as_it_stopped_park_the_run_and_can_be_settled(attempts, work, last):
    source = f"""
with open("log", "a") as log:
    try:
        post("first"), log.write("first\\n")
        {work}
        post(answer), log.write("second\\n")
    finally:
        log.write("last\\n"), log.flush()
        {last}
"""
    interrupt(attempts, source)
    outcome = attempts.run()
    assert outcome.code == 75 and "as Ctrl-C stopped it" in outcome.stderr and attempts.notes() == ["first", "last"]
    attempts.settle("--not-done")
    for _ in range(2):
        attempts.finish()
        assert attempts.notes() == ["first", "last", "answer", "last"]
        assert sorted((attempts.cwd / "log").read_text().split()) == ["first", "last", "second"]


def test_so_do_those_of_a_task(attempts):
    source = """
@tool
async def tell(text):
    note(text)

async def main():
    try:
        await tell("first"), stop(), await asyncio.sleep(0), await tell("second")
    finally:
        await tell("last")

asyncio.run(main())
"""
    interrupt(attempts, source)
    outcome = attempts.run()
    assert outcome.code == 75 and "as Ctrl-C stopped it" in outcome.stderr
    assert attempts.settle("--not-done").code == 0 and attempts.notes() == ["first", "last", "second", "last"]


def test_jobs_that_it_cancelled_are_done_by_the_resume(attempts):
    source = """
async def main():
    loop, pool = asyncio.get_running_loop(), ThreadPoolExecutor(1)
    pool.submit(stopped.wait)
    job = loop.run_in_executor(pool, post, "job")
    try:
        stop(), "STOP" in os.environ or stopped.set()
        await job
    finally:
        await asyncio.sleep(0), stopped.set()

asyncio.run(main())
"""
    interrupt(attempts, source)
    attempts.finish()
    assert attempts.notes() == ["job"]


ELSEWHERE = {
    "a generator": """
def steps():
    try:
        yield from (ask, lambda: post("work"))
    finally:
        post("last")
def main():
    for step in steps():
        step()
main()
""",
    "an inner handler": """
try:
    ask(), post("work")
finally:
    try:
        int("")
    except ValueError:
        post("last")
""",
    "a tool": """
@tool
def job():
    try:
        ask(), post("work")
    finally:
        post("last")
job()
""",
    "a task's request": """
import httpx
async def main():
    async with httpx.AsyncClient(timeout=None) as client:
        tell = lambda text: client.post(os.environ["AGENT_URL"] + "/tools/notify", json={"channel": "a", "text": text})
        try:
            await tell("first"), stop(), await asyncio.sleep(0), await tell("work"), post("work")
        finally:
            await tell("last"), post("last")
asyncio.run(main())
""",
}


@pytest.mark.parametrize("name", ELSEWHERE)
def test_so_do_those_made_elsewhere(attempts, name):
    interrupt(attempts, ELSEWHERE[name])
    outcome = attempts.run()
    assert outcome.code == 75 and "as Ctrl-C stopped it" in outcome.stderr
    assert attempts.settle("--not-done").code == 0 and attempts.notes() == ["last", "work", "last"]


@pytest.mark.parametrize("tell", ["stopped.set()", "flag.append(1)"])
def test_so_do_those_of_a_thread_that_it_told_to_stop(attempts, tell):
    source = f"""
def keep():
    while not (flag or stopped.is_set()):
        time.sleep(0.01)
    post("last")
flag, keeper = [], threading.Thread(target=keep)
keeper.start()
try:
    ask(), post("work")
finally:
    {tell}, keeper.join()
"""
    interrupt(attempts, source)
    assert attempts.run().code == 75
    assert attempts.settle("--not-done").code == 0 and attempts.notes() == ["last", "work", "last"]


def test_a_thread_that_only_finished_its_work_needs_no_operator(attempts):
    source = """
heard, told = os.pipe()
def work():
    "STOP" in os.environ and os.read(heard, 1)
    for n in range(3):
        time.sleep(0.01), time.sleep(0.01), post(n)
(worker := threading.Thread(target=work)).start()
try:
    answer = ask()
finally:
    stopped.set(), os.write(told, b".")
worker.join(), post(answer)
"""
    interrupt(attempts, source)
    attempts.finish()
    assert attempts.notes() == ["0", "1", "2", "answer"]


def test_a_worker_that_ran_out_of_jobs_after_it_does_the_rest(attempts):
    source = """
jobs, (heard, told) = queue.Queue(), os.pipe()
def work():
    "STOP" in os.environ and os.read(heard, 1)
    try:
        while job := jobs.get(timeout=0.01 if "STOP" in os.environ else 999):
            post(job)
    except queue.Empty:
        pass
threading.Thread(target=work).start()
try:
    jobs.put(ask()), jobs.put(None)
finally:
    os.write(told, b'.')
"""
    interrupt(attempts, source)
    attempts.finish()
    assert attempts.notes() == ["answer"]


def test_workers_do_not_wait_for_an_item_that_only_its_clean_up_had_put(attempts):
    source = """
items = queue.Queue()
def work():
    while not stopped.is_set():
        try:
            items.get(timeout=0.1), items.task_done()
        except queue.Empty:
            pass
workers = [threading.Thread(target=work) for _ in range(3)]
[worker.start() for worker in workers]
try:
    answer = ask()
except KeyboardInterrupt:
    items.put("stopped early")
    raise
finally:
    items.join(), stopped.set(), [worker.join() for worker in workers]
post(answer)
"""
    interrupt(attempts, source)
    attempts.finish()
    assert attempts.notes() == ["answer"]


@pytest.mark.parametrize("closes", [False, True])
def test_only_what_follows_the_item_that_its_clean_up_had_put_parks_the_run(attempts, closes):
    source = f"""
jobs = queue.Queue()
def work():
    stopped.wait()
    while job := jobs.get():
        post(job)
    {closes} and post("last")
jobs.put("queued"), (worker := threading.Thread(target=work)).start()
try:
    jobs.put(ask())
finally:
    jobs.put(None), stopped.set(), worker.join()
"""
    interrupt(attempts, source)
    assert attempts.run().code == 75 * closes
    assert not closes or attempts.settle("--not-done").code == 0
    assert attempts.notes() == ["queued", *["last"] * closes, "answer", *["last"] * closes]


@pytest.mark.parametrize("cancel", ["job.cancel()", "ThreadPoolExecutor().submit(job.cancel).result()"])
def test_a_job_that_was_both_submitted_and_cancelled_by_the_ctrl_c_is_done_by_the_resume(attempts, cancel):
    source = f"""
with ThreadPoolExecutor(1) as pool:
    pool.submit(stopped.wait)
    try:
        ask()
    finally:
        job = pool.submit(str, "saved")
        "STOP" in os.environ and {cancel}
        stopped.set()
print(job.result())
"""
    interrupt(attempts, source)
    assert attempts.finish() == "saved\n"


def test_a_writers_batches_after_the_ctrl_c_are_cut_in_the_same_places(attempts):
    source = """
items, ready, written = queue.Queue(), threading.Semaphore(0), threading.Semaphore(0)
def write():
    for _ in range(3):
        "STOP" in os.environ and ready.acquire()
        batch = [items.get()]
        while not items.empty():
            batch.append(items.get())
        with open("out", "a") as file:
            print(batch, file=file)
        written.release()
def produce():
    for batch in [0], [1, 2], [3]:
        [items.put(n) for n in batch]
        "STOP" in os.environ and (ready.release(), written.acquire(), stopped.set(), heard.wait())
    stopped.set()
heard = threading.Event()
(producer := threading.Thread(target=produce)).start()
"STOP" in os.environ or __import__("ctypes").CDLL(None).sleep(1)
(writer := threading.Thread(target=write, daemon=True)).start()
try:
    stopped.wait(), stop()
finally:
    heard.set(), writer.join(30)
print(open("out").read(), end="")
"""
    interrupt(attempts, source)
    assert attempts.finish() == "[0]\n[1, 2]\n[3]\n"


def test_a_writers_first_batch_after_the_ctrl_c_is_cut_in_the_same_place(attempts):
    source = """
items = queue.Queue()
def write():
    batch = [items.get()]
    "STOP" in os.environ and stopped.wait()
    while not items.empty():
        batch.append(items.get())
    note(batch)
(writer := threading.Thread(target=write)).start()
while not items.not_empty._waiters:
    pass
items.put(0), "STOP" in os.environ or __import__("ctypes").CDLL(None).sleep(1), items.put(1)
try:
    stop()
finally:
    stopped.set()
writer.join()
"""
    interrupt(attempts, source)
    attempts.finish()
    assert attempts.notes() == ["[0, 1]"]


@pytest.mark.parametrize("act", ["note(n)", "post(n)", "print(n, file=log, flush=True)"])
def test_a_daemon_thread_does_nothing_once_the_record_has_ended(attempts, act):
    source = f"""
import ctypes, sys
from lookahead.core import marks
log, let_go, acted = open(os.environ["NOTES"], "a"), marks.runtime.let_go, []
def work():
    for n in range(2):
        {act}
        acted.append(n)
        while "STOP" in os.environ and len(acted) == 1:
            pass
# The process takes a moment to exit, as it does on a terminal.
marks.runtime.let_go = lambda: (acted.append(None), ctypes.CDLL(None).sleep(1), let_go())
(worker := threading.Thread(target=work, daemon=True)).start()
while not acted:
    pass
stop(), worker.join()
"""
    interrupt(attempts, source)
    attempts.finish()
    assert attempts.notes() == ["0", "1"]


def test_workers_whose_queue_the_ctrl_c_had_cleared_go_on_with_it(attempts):
    source = """
jobs, begun = queue.Queue(), threading.Event()
[jobs.put(n) for n in range(3)]
def work():
    while not jobs.empty():
        post(jobs.get()), begun.set(), stopped.wait()
(worker := threading.Thread(target=work)).start()
try:
    begun.wait(), stop()
except KeyboardInterrupt:
    jobs.queue.clear()
    raise
finally:
    stopped.set(), worker.join()
"""
    interrupt(attempts, source)
    attempts.finish()
    assert attempts.notes() == ["0", "1", "2"]


def test_the_closing_call_of_a_job_that_it_told_to_stop_can_be_settled(attempts):
    source = """
def job():
    "STOP" in os.environ and stopped.wait()
    post("closed" if stopped.is_set() else "work")

with ThreadPoolExecutor(1) as pool:
    future = pool.submit(job)
    try:
        ask(), future.result()
    finally:
        stopped.set()
"""
    interrupt(attempts, source)
    attempts.park()
    assert attempts.cli("settle", "r", "--not-done").code == 0
    attempts.finish()
    assert attempts.notes() == ["closed", "work"]


@pytest.mark.parametrize("start", ["ThreadPoolExecutor(1).submit(job)", "threading.Thread(target=job).start()"])
@pytest.mark.parametrize("work", ['post("work")', "pass", 'tool(lambda: post("work"))()'])
def test_a_closing_call_can_be_settled_whatever_takes_its_place(attempts, start, work):
    source = f"""
done = threading.Event()
def job():
    "STOP" in os.environ and stopped.wait()
    if stopped.is_set():
        post("closed")
    else:
        {work}
    done.set()

{start}
try:
    ask(), done.wait()
finally:
    stopped.set()
"""
    interrupt(attempts, source)
    assert "Ctrl-C" in attempts.park()
    assert attempts.settle("--not-done").code == 0
    assert attempts.notes() == ["closed", *["work"] * (work != "pass")]
