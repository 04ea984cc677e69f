"""Which of a script's equal side effects count as a pool's, and which as a retry, once the cluster has stalled."""

import signal
import time

from support.waiting import wait_until

from lookahead.core.errors import PARKED

VOTING = """
import select
from concurrent.futures import ThreadPoolExecutor
from lookahead.core import marks

def until(condition):
    while not condition():
        select.poll().poll(10)

def exists(suffix):
    return posix.access(os.environ["TRACES"] + suffix, os.F_OK)

def vote():
    return http.post("/tools/notify", json={"text": "vote"}).status_code

def vote_twice():
    until(lambda: jobs)
    vote(), seen("answered"), until(lambda: exists(".go"))
    return vote()

jobs, pool = [], ThreadPoolExecutor(2)
"""
TOGETHER = """
reach, reached = marks.runtime.overdue.reach, []

def reach_together(step, is_new):
    "Neither worker waits for the cluster until both have come to their first vote."
    reach(step, is_new), reached.append(step), until(lambda: len(reached) > 1)

marks.runtime.overdue.reach = reach_together
jobs += [pool.submit(vote_twice), pool.submit(vote_twice)]
print(sum(job.result() for job in jobs))
"""
IN_TURN = """
from lookahead.script.boundary import stalls

ask_gateway = stalls.Question.__init__
stalls.Question.__init__ = lambda *args: (ask_gateway(*args), seen("asked"))[0]
jobs += [pool.submit(vote_twice), pool.submit(lambda: (until(lambda: exists(".next")), vote()))]
"""


def stall_and_go_on(clustered):
    """Pause the gateways, and then let the script come to its next vote. Return their names."""
    clustered.nodes.signal(gateways := clustered.nodes.named("gateway"), signal.SIGSTOP)
    time.sleep(2)  # At least as long as counts for a stall.
    clustered.traces.with_name("traces.txt.go").touch()
    return gateways


def test_equal_side_effects_that_began_at_the_same_moment_are_a_pools(clustered):
    clustered.steps("hold")
    clustered.start(VOTING + TOGETHER)
    wait_until(clustered.seen)
    clustered.nodes.signal(stall_and_go_on(clustered), signal.SIGCONT)
    wait_until(lambda: len(clustered.calls()) > 2)
    clustered.scripts.sim.release()
    assert (clustered.finish(), len(clustered.calls())) == ("400\n", 4)


def test_an_equal_side_effect_that_had_ended_does_not_make_a_retry_a_pools(clustered):
    clustered.start(VOTING + IN_TURN)
    wait_until(clustered.seen)
    clustered.steps("hold")
    clustered.traces.with_name("traces.txt.next").touch()
    clustered.await_call("vote", 2)
    gateways = stall_and_go_on(clustered)
    wait_until(lambda: "asked" in clustered.seen())
    clustered.scripts.sim.release()
    clustered.nodes.signal(gateways, signal.SIGCONT)
    clustered.finish(PARKED)
    assert "may be a retry" in clustered.stderr and len(clustered.calls()) == 2
