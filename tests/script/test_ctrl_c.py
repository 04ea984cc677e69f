"""A Ctrl-C that ended a run counts as a crash, whatever the script did as it stopped."""

import signal

import pytest

PRELUDE = """
import asyncio, atexit, subprocess, threading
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
