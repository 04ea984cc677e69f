"""Threads take turns at a pool with few connections."""

import threading

import pytest
from support.waiting import wait_until

from lookahead.transport.turns import Turns

CLIENTS = {
    "httpx": "import httpx\nclient = httpx.Client(limits=httpx.Limits(max_connections=1), timeout=None)",
    "requests": """import requests
(client := requests.Session()).mount("http://", requests.adapters.HTTPAdapter(pool_maxsize=1, pool_block=True))""",
}
# On the resume, the thread whose call came second is the first to reach the pool.
SCRIPT = """
import os, sys, threading
from lookahead.core import marks
from lookahead.process.threads import pause

def is_asking(thread):
    frame = sys._current_frames().get(thread.ident)
    while frame and frame.f_code.co_name not in ("_respond", "_exchange"):
        frame = frame.f_back
    return frame

def send(n):
    while n != marks.runtime.steps.is_resumed and not (codes or is_asking(threads[1 - n])):
        pause(0.001)
    body = {"messages": [{"role": "user", "content": str(n)}]}
    codes.append((n, client.post(os.environ["OPENAI_BASE_URL"] + "/chat/completions", json=body).status_code))

codes, threads = [], [threading.Thread(target=send, args=[n]) for n in range(2)]
[thread.start() for thread in threads], [thread.join() for thread in threads]
print(codes)
"""


@pytest.mark.quick
def test_a_thread_that_leaves_goes_behind_those_that_wait():
    turns, order = Turns(1), []
    assert turns.take([None]) and not turns.take([0])
    (waiter := threading.Thread(target=lambda: (turns.take([None]), order.append("waiter"), turns.release()))).start()
    wait_until(lambda: turns._waiting)
    turns.release(), turns.take([None]), order.append("leaver"), waiter.join()
    assert order == ["waiter", "leaver"]


@pytest.mark.parametrize("client", CLIENTS)
def test_replay_holds_no_turn_that_an_earlier_call_needs(scripts, client):
    script, options = scripts.write(CLIENTS[client] + SCRIPT), ["--run-id", "r", "--sequential"]
    first = scripts.ahead(script, options=options)
    again = scripts.ahead(script, options=options, run=first.run, cwd=first.cwd)
    assert (first.stdout, again.code, again.stdout) == ("[(0, 200), (1, 200)]\n", 0, first.stdout)


@pytest.mark.parametrize("is_async", [False, True])
def test_a_pools_timeout_leaves_out_the_time_that_others_wait_for_a_slot(scripts, is_async):
    script = scripts.write(f"""
        import asyncio, httpx, os, threading, time
        from concurrent.futures import ThreadPoolExecutor
        from lookahead import tool
        from lookahead.transport import places

        has_slot, has_timed_out, delay = threading.Event(), threading.Event(), places.Watch.delay
        seconds = iter(range(1, 200))
        # Each timeout is drawn out until the gateway has told of a wait, and then for good.
        places.Watch.delay = lambda watch: (has_timed_out.set() or 600) if delay(watch) else next(seconds)

        @tool(prefetch=True, quota="model")
        def hold_the_slot():
            time.sleep(0.001), has_slot.set(), has_timed_out.wait()

        settings = dict(limits=httpx.Limits(max_connections=1), timeout=httpx.Timeout(None, pool=0.2))
        url, body = os.environ["OPENAI_BASE_URL"] + "/chat/completions", dict(messages=[dict(role="user", content="a")])

        async def ask_twice(client):
            return await asyncio.gather(*(client.post(url, json=body) for _ in range(2)))

        threading.Thread(target=hold_the_slot, daemon=True).start(), has_slot.wait()
        if {is_async}:
            replies = asyncio.run(ask_twice(httpx.AsyncClient(**settings)))
        else:
            client = httpx.Client(**settings)
            replies = ThreadPoolExecutor().map(lambda _: client.post(url, json=body), range(2))
        print([reply.status_code for reply in replies])
    """)
    outcome = scripts.ahead(script, options=["--sequential", "--prefetch", "models", "--quota", "model=1"])
    assert outcome.stdout == "[200, 200]\n", outcome.stderr
