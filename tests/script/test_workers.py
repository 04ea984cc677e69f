"""Tool calls in `multiprocessing` workers that are new Pythons."""

import pytest

from lookahead.core.errors import PARKED
from lookahead.sim.client import most_at_once

METHODS = ["spawn", "forkserver"]
POOL = """
import multiprocessing, os, signal, sys
from concurrent.futures import ProcessPoolExecutor
from agent_tools import ask, notify
from lookahead import tool

def pool(size):
    context = multiprocessing.get_context(sys.argv[1])
    context.set_forkserver_preload(["agent_tools"])
    return ProcessPoolExecutor(size, context)
"""


@pytest.mark.parametrize("method", METHODS)
def test_workers_and_their_own_workers_keep_to_the_quota(scripts, method):
    path = scripts.write(
        POOL
        + """
def meet_and_ask(prompt, barrier):
    barrier.wait()
    return ask(prompt)

def delegate(prompt, barrier):
    with pool(1) as inner:
        return inner.submit(meet_and_ask, prompt, barrier).result()

if __name__ == "__main__":
    with multiprocessing.Manager() as manager, pool(3) as outer:
        barrier = manager.Barrier(3)
        work = zip([meet_and_ask, meet_and_ask, delegate], "abc")
        print([future.result() for future in [outer.submit(job, prompt, barrier) for job, prompt in work]])
"""
    )
    calls = scripts.calls(scripts.same(path, method, options=["--quota", "model=1"]))
    assert (len(calls), most_at_once(calls)) == (3, 1)


@pytest.mark.parametrize("method", METHODS)
def test_a_worker_shares_the_slot_of_the_tool_that_started_it(scripts, method):
    path = scripts.write(
        POOL
        + """
@tool(quota="model")
def ask_elsewhere(prompt):
    with pool(1) as workers:
        return workers.submit(ask, prompt).result()

if __name__ == "__main__":
    print(ask_elsewhere("a"))
"""
    )
    assert len(scripts.calls(scripts.same(path, method, options=["--quota", "model=1"]))) == 1


@pytest.mark.parametrize("method", METHODS)
def test_a_resume_parks_rather_than_repeat_a_workers_side_effect(scripts, method):
    path = scripts.write(
        POOL
        + """
if __name__ == "__main__":
    with pool(1) as workers:
        workers.submit(notify, "team", "once").result()
    os.kill(os.getpid(), signal.SIGKILL)
"""
    )
    scripts.ahead(path, method, options=["--run-id", "workers"], run=f"workers-{method}")
    resumed = scripts.ahead(path, method, options=["--run-id", "workers"], run=f"workers-{method}")
    assert resumed.code == PARKED and len(scripts.calls(resumed, "notify")) == 1
