"""Scripts with timeouts and deadlines, while the cluster's store, gateways or relays stand still."""

import signal
import time

import pytest
from support.waiting import wait_until

from lookahead.core.errors import PARKED

TIMED_REQUEST = """
@tool(prefetch=True)
def search():
    return http.post("/tools/search", json={"query": "slow", "k": 1}, timeout=8).status_code

try:
    print(search())
except httpx.ReadTimeout:
    print("timed out")
"""


def test_a_request_times_out_by_what_its_server_did_while_the_store_stalls(clustered):
    stores = clustered.nodes.named("store")
    clustered.steps("hold", "hold")
    clustered.options = ["--sequential"]
    clustered.start(TIMED_REQUEST)
    clustered.await_call("slow")
    clustered.nodes.signal(stores, signal.SIGSTOP)
    wait_until(lambda: "end" in clustered.calls()[0], 25, "its sender to hang up")
    clustered.nodes.signal(stores, signal.SIGCONT)
    clustered.scripts.sim.release()
    assert clustered.finish() == "timed out\n"


WAITING = """
import datetime, logging, select, subprocess, threading, time
from concurrent.futures import ThreadPoolExecutor

pool = ThreadPoolExecutor()

def exists(suffix):
    return posix.access(os.environ["TRACES"] + suffix, os.F_OK)

def await_file(suffix):
    while not exists(suffix):
        select.poll().poll(50)  # A replay would wait for as many sleeps.

def keep(look):
    "Does this for two seconds of the stall."
    await_file(".stalled")
    for _ in range(40):
        look(), time.sleep(0.05)
    seen("looked")

def post(text):
    return http.post("/tools/notify", json={"text": text}).status_code

def command():
    subprocess.run(["sh", "-c", "echo ran >> $TRACES"])
"""
DEADLINES = {
    "other arguments": "job = pool.submit(post, 'pay'); keep(time.monotonic); post('pay, try 2')",
    "after the answer": "job = pool.submit(post, 'pay'); keep(datetime.datetime.now); job.result(); post('undo')",
    "a command": "job = pool.submit(notify, 'pay'); keep(time.time); job.result(); command()",
    "a busy loop": "job = pool.submit(post, 'pay')\nwhile not exists('.stalled'): time.time()\n"
    "keep(time.time); job.result(); post('undo')",
    "a counted sleep": "job = pool.submit(post, 'pay'); keep(int); pool.submit(post, 'pay, try 2').result()",
    "a watchdog": "threading.Thread(target=lambda: (keep(time.time), post('undo'))).start(); post('pay')",
    "a task": "import asyncio\nasync def main():\n    job = asyncio.create_task(asyncio.to_thread(post, 'pay'))\n"
    "    await asyncio.sleep(0); keep(lambda: asyncio.get_running_loop().time())\n"
    "    await job; post('undo')\nasyncio.run(main())",
    "a timer": "job = pool.submit(post, 'pay'); await_file('.stalled')\n"
    "threading.Timer(2, seen, ['looked']).start(); job.result(); post('undo')",
}
HARMLESS = {
    "blocks": "began = time.time(); post('pay'); print(time.time() > began); post('next')",
    "a heartbeat": "threading.Thread(target=keep, args=[time.time]).start(); post('pay'); post('next')",
    "logs": "job = pool.submit(post, 'pay'); keep(lambda: logging.warning('waiting')); job.result(); post('next')",
    "a held timeout": "job = pool.submit(post, 'pay'); job.result(300); time.time(); post('next')",
    "an SDK": "import openai; sdk = openai.OpenAI(max_retries=0, timeout=300); logging.basicConfig(level='DEBUG')\n"
    "for text in 'pay', 'next':\n"
    "    sdk.chat.completions.create(model='sim', store=True, messages=[{'role': 'user', 'content': text}])",
    "timed workers": "def work(text):\n    text == 'next' and keep(int)\n"
    "    began = time.time(); post(text); return time.time() - began\n"
    "list(pool.map(work, ['pay', 'next']))",
}


def stall_each(clustered, sources, role="gateway"):
    """Start a run for each source, and stall the nodes of a role while the server holds its first side effect."""
    runs = {name: type(clustered)(clustered.scripts, clustered.nodes) for name in sources}
    for number, (name, run) in enumerate(runs.items()):
        run.traces = run.traces.with_name(f"traces{number}")
        run.write(WAITING + sources[name] + "\n", f"script{number}.py")
        run.steps("hold", match="pay")
    for run in runs.values():
        run.start()
    for run in runs.values():
        run.await_call("pay")
    clustered.nodes.signal(stalled := clustered.nodes.named(role), signal.SIGSTOP)
    for run in runs.values():
        run.traces.with_suffix(".stalled").touch()
    time.sleep(2)  # At least as long as counts for a stall.
    wait_until(lambda: all(run.seen() for name, run in runs.items() if "keep" in sources[name] or name == "a timer"))
    clustered.scripts.sim.release()
    clustered.nodes.signal(stalled, signal.SIGCONT)
    for run in runs.values():
        run.stdout, run.stderr = run.process.communicate(timeout=200)
    return runs


def test_a_script_that_may_have_met_a_deadline_in_a_stall_parks_before_its_next_side_effect(clustered):
    runs = stall_each(clustered, DEADLINES)
    outcomes = {name: (run.process.returncode, len(run.calls()), run.seen()) for name, run in runs.items()}
    assert outcomes == dict.fromkeys(runs, (PARKED, 1, ["looked"]))
    assert "stalled-deadline" in runs["a command"].stderr
    for name in "a command", "other arguments":
        settled = runs[name].cli("settle", "--not-done", "--wait")
        assert settled.code == 0, settled.stderr
    assert runs["a command"].seen().count("ran") == 1 and len(runs["other arguments"].calls()) == 2


def test_a_script_that_only_waits_or_takes_times_goes_on_after_a_stall(clustered):
    runs = stall_each(clustered, HARMLESS)
    assert {name: (run.process.returncode, len(run.calls())) for name, run in runs.items()} == dict.fromkeys(
        runs, (0, 2)
    )


@pytest.mark.parametrize("role", ["gateway", "relay"])
def test_a_script_does_not_end_on_a_deadline_that_only_a_stall_made_it_miss(clustered, role):
    source = "job = pool.submit(post, 'pay'); keep(time.time); print('paid' if job.done() else 'too late')"
    run = stall_each(clustered, {"prints": source}, role)["prints"]
    assert run.process.returncode == PARKED or run.stdout == "paid\n"


READ = """
@tool(prefetch=True)
def search():
    return http.post("/tools/search", json={"query": "pay", "k": 1}).status_code
"""


def test_a_script_does_not_miss_a_deadline_for_a_read_that_a_stall_has_held_up(clustered):
    """It allows itself a second less than it has taken, and the stall alone took two."""
    source = "began = time.time(); search(); allowed = time.time() - began - 1\n"
    source += "print('late' if time.time() - began > allowed else 'in time')"
    run = stall_each(clustered, {"reads": READ + source})["reads"]
    assert (run.process.returncode, run.stdout) == (PARKED, "")
    assert run.cli("settle", "--not-done", "--wait").code == 0


def test_a_deadline_that_passes_with_no_stall_parks_nothing(clustered):
    clustered.steps("hold", match="pay")
    clustered.start(WAITING + DEADLINES["other arguments"].replace("pay, try 2", "undo") + "\n")
    clustered.await_call("pay")
    clustered.traces.with_name("traces.txt.stalled").touch()
    clustered.await_call("undo")
    clustered.scripts.sim.release()
    clustered.finish()
