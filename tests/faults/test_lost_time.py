"""A move or a stall uses up a deadline by the clock, before the request that it limits has begun."""

import os
import signal
import time

import pytest
from support.waiting import wait_until

from .test_relief import begin, cluster  # noqa: F401

SCRIPT = """
import posix, select, sys, time
from concurrent.futures import ThreadPoolExecutor
from agent_tools import ask, notify

began = time.time()
ask("second after " + ask("first"))
job = ThreadPoolExecutor().submit(notify, "log", "pay")
while not posix.access(sys.argv[1] + "/sent", posix.F_OK):
    select.poll().poll(50)
ask(f"looked at {time.time() - began}")
"""
RETRIES = "notify('log', 'pay')"
WAITS = "job.result(); notify('log', 'next')"


def move(run):
    run.stop_runner()


def stall(run):
    gateways = [pid for name, pid in run.pids.items() if name.startswith("gateway")]
    for pid in gateways:
        os.killpg(pid, signal.SIGSTOP)
    time.sleep(2)  # At least as long as counts for a stall.
    for pid in gateways:
        os.killpg(pid, signal.SIGCONT)


@pytest.mark.parametrize("lose_time", [stall, move])
@pytest.mark.parametrize(("ending", "outcome"), [(RETRIES, ("parked", 1)), (WAITS, ("finished", 2))])
def test_only_a_retry_parks(begin, tmp_path, lose_time, ending, outcome):  # noqa: F811
    run = begin(SCRIPT + ending, tmp_path)
    run.sim.script(["hold"], run=run.name, tool="notify")

    def calls(word):
        return [call for call in run.sim.log(run.name) if word in f"{call['tool']} {call['args']}"]

    run.await_call()
    lose_time(run)
    run.sim.release()
    wait_until(lambda: calls("notify"))
    (tmp_path / "sent").touch()
    wait_until(lambda: calls("looked"))
    run.sim.release()
    assert (run.client.wait(run.name).run.state, len(calls("notify"))) == outcome


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="it looks like a retry with new arguments")
def test_another_request_to_the_same_url_does_not_park(begin, tmp_path):  # noqa: F811
    script = SCRIPT.replace('ask(f"looked at {time.time() - began}")', "time.time()")
    run = begin(script + "notify('log', 'other')", tmp_path)
    run.sim.script(["hold"], run=run.name, tool="notify")
    run.await_call()
    move(run)
    run.sim.release()
    wait_until(lambda: any(call["tool"] == "notify" for call in run.sim.log(run.name)))
    (tmp_path / "sent").touch()
    time.sleep(1)  # A park waits for the first answer, so nothing shows that the script has come to the second request.
    run.sim.release()
    assert run.client.wait(run.name).run.state == "finished"
