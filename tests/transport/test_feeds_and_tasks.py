"""What MCP clients and agent frameworks do: they listen to feeds, call from tasks, and keep timeouts of their own."""

import textwrap
import threading

import pytest
from transport.holding_server import HoldingServer
from transport.test_giving_up import START

from lookahead.core.errors import PARKED

MARKS = "--prefetch", "GET *"
LISTENS = """
    def listen():
        feed = urllib.request.urlopen(urllib.request.Request(URL + "/{route}/job", headers={headers}))
        is_open.set()
        for line in feed:
            heard.extend(line.split()[1:]), has_heard.set()
        has_heard.set()
    heard, is_open, has_heard = [], threading.Event(), threading.Event()
    (listener := threading.Thread(target=listen)).start()
    is_open.wait(), {begin}, crash(), listener.join(), print(len(heard))
"""
FIRST_EVENT = 'post("job/1"), has_heard.wait()'
MCP = {"Accept": "text/event-stream", "MCP-Session-Id": "1"}
UNSEEN = pytest.mark.xfail(raises=AssertionError, strict=True, reason="nothing shows that events were lost")
ASTRAY = {
    "tools": """
        @tool
        async def approve(): await send("approve")
        @tool
        async def reject(): await send("reject")
        asyncio.run(approve() if IS_FIRST else reject()), crash()
    """,
    "pool": """
        from concurrent.futures import ThreadPoolExecutor
        list((ThreadPoolExecutor().map if IS_FIRST else map)(post, ["approve"])), crash()
    """,
}
LIBRARY = """
    import concurrent.futures, httpx._client as library
    exec(compile(sys.argv[2], library.__file__, "exec"), vars(library))
"""
ON_THREAD = """
    job = concurrent.futures.ThreadPoolExecutor().submit(post, "await/release/slow")
    is_late = bool(library.is_late(job))
    job.result()
"""
TIMEOUTS = {
    "task": (
        "import asyncio\nasync def is_late(job): return (await asyncio.wait([job], timeout=4))[1]",
        """
    async def main():
        job = asyncio.create_task(send("await/release/slow"))
        is_late = await library.is_late(job)
        await job
        return bool(is_late)
    is_late = asyncio.run(main())
        """,
    ),
    "futures": ("import concurrent.futures as futures\ndef is_late(job): return futures.wait([job], 4)[1]", ON_THREAD),
    "event": (
        "import threading\ndef is_late(job):\n done = threading.Event()\n"
        " job.add_done_callback(lambda _: done.set())\n return not done.wait(4)",
        ON_THREAD,
    ),
    "join": (
        "import threading\ndef is_late(job):\n thread = threading.Thread(target=job.result)\n"
        " thread.start(), thread.join(4)\n return thread.is_alive()",
        ON_THREAD,
    ),
}
HELPED = """
    import contextvars, concurrent.futures
    def copied(): return contextvars.copy_context().run, post, "hold/act"
    def watch(): urllib.request.urlopen(URL + "/await/hold/act"), crash()
    threading.Thread(target=watch).start()
    @tool(prefetch=True)
    def with_own_loop(): return asyncio.run(asyncio.to_thread(post, "hold/act"))
    @tool(prefetch=True)
    async def plan():
        {body}
        return helper
    async def main():
        helper = await plan()
        await helper if asyncio.isfuture(helper) else helper.result()
    asyncio.run(main())
"""
TASK = 'helper = asyncio.create_task(send("hold/act")); await asyncio.create_task(send("await/hold/act?tool"))'
TO_THREAD = TASK.replace('send("hold/act")', 'asyncio.to_thread(post, "hold/act")')
JOB = 'helper = concurrent.futures.ThreadPoolExecutor().submit(*copied()); post("await/hold/act?tool")'


@pytest.fixture
def server():
    with HoldingServer() as holding:
        yield holding


@pytest.fixture
def run(scripts, server, tmp_path):
    def run(source, *options, is_first=False, argument=""):
        script, env = scripts.write(START + textwrap.dedent(source)), {"FIRST": "1" * is_first}
        (folder := tmp_path / "folder").mkdir(exist_ok=True)
        outcome = scripts.ahead(script, server.url, argument, options=["--run-id", "r", *options], env=env, cwd=folder)
        assert not is_first or outcome.code == -9, outcome.stderr
        return outcome

    return run


def add_later(server, cause, seconds, event):
    def add():
        server.awaits(cause)
        threading.Timer(seconds, server.add, [event]).start()

    threading.Thread(target=add, daemon=True).start()


@pytest.mark.parametrize("route", ["events", "lines"])
def test_a_lookup_is_no_older_than_the_event_that_the_script_waited_for(run, server, route):
    source = f"""
        urllib.request.urlopen(URL + "/await/release/first").read()
        feed = urllib.request.urlopen(URL + "/{route}/job")
        post("begin")
        for line in feed:
            if b"end" in line:
                break
        print(urllib.request.urlopen(URL + "/has/job/end").read())
    """
    add_later(server, "await/release/first", 2, "release/first"), add_later(server, "begin", 2, "job/end")
    assert run(source, *MARKS).stdout == "b'True'\n"


@pytest.mark.parametrize(
    ("route", "begin", "headers"),
    [
        pytest.param("events", FIRST_EVENT, {}, id="events"),
        pytest.param("events", 'post("begin")', {}, id="silent"),
        pytest.param("lines", FIRST_EVENT, {}, id="lines", marks=UNSEEN),
        pytest.param("events", 'urllib.request.urlopen(URL + "/job/1"), has_heard.wait()', {}, id="no side effect"),
        pytest.param("events", 'post("begin")', MCP, id="silent MCP", marks=UNSEEN),
    ],
)
def test_a_resume_parks_rather_than_lose_a_feeds_events(run, server, route, begin, headers):
    source = LISTENS.format(route=route, begin=begin, headers=headers)
    run(source, *MARKS, "--sequential", is_first=True)
    server.awaits("hung-up/job"), server.add("job/2"), server.add("job/end")
    outcome = run(source, *MARKS, "--sequential")
    cut = "streamed answer" if begin.startswith("post") else "stream of events"
    assert outcome.code == PARKED and f"{cut} was cut off" in outcome.stderr, outcome.stdout


def test_a_stream_of_events_that_is_read_whole_is_asked_again(run, server):
    source = """
        tool(writes="rows")(post)("save")
        feed = urllib.request.urlopen(URL + "/stream/a")
        start = feed.readline()
        crash(), print(start + feed.read())
    """
    run(source, *MARKS, "--sequential", is_first=True)
    server.holds = False
    assert run(source, *MARKS, "--sequential").stdout == "b'one\\ntwo\\n'\n"


@pytest.mark.parametrize(("method", "copies"), [("read", 1), ("readline", 2)])
def test_only_a_stream_that_is_left_unfinished_makes_early_lookups_stale(run, server, method, copies):
    source = f"""
        urllib.request.urlopen(URL + "/await/release/a").read()
        urllib.request.urlopen(URL + "/stream/b").{method}()
        urllib.request.urlopen(URL + "/later").read()
    """
    add_later(server, "later", 0, "release/a")
    if method == "read":
        add_later(server, "later", 2, "release/b")
    assert run(source, *MARKS).code == 0 and server.events.count("later") == copies


@pytest.mark.parametrize("how", ASTRAY)
def test_a_replay_that_leaves_out_another_strands_side_effect_parks_before_a_new_one(run, server, how):
    run(ASTRAY[how], is_first=True)
    assert run(ASTRAY[how]).code == PARKED and server.events == ["approve"]


def test_a_new_side_effect_waits_for_a_recorded_one_that_is_late(run, server):
    source = """
        def late():
            time.sleep(0 if IS_FIRST else 1), post("late")
        (thread := threading.Thread(target=late)).start()
        IS_FIRST and thread.join(), crash(), post("new")
    """
    run(source, is_first=True)
    assert run(source).code == 0 and server.events == ["late", "new"]


def test_the_replay_of_a_task_sends_no_telemetry(run, server):
    source = """
        async def main():
            await send("collect"), await send("step"), crash(), await send("last"), await send("collect")
        asyncio.run(main())
    """
    run(source, "--telemetry", "POST /collect", is_first=True)
    assert run(source, "--telemetry", "POST /collect").code == 0
    assert server.events == ["collect", "step", "last", "collect"]


@pytest.mark.parametrize("body", [TASK, JOB, TO_THREAD], ids=["task", "thread", "to_thread"])
def test_a_post_that_a_tool_leaves_to_a_helper_is_not_repeated(run, server, body):
    run(HELPED.format(body=body), *MARKS, "--sequential", is_first=True)
    server.holds = False
    server.add("hold/act?tool")
    outcome = run(HELPED.format(body=body), *MARKS, "--sequential")
    assert (outcome.code, server.events.count("hold/act")) == (PARKED, 1), outcome.stderr


@pytest.mark.parametrize(
    "body",
    [
        TASK + "; await helper",
        JOB + "; helper.result()",
        JOB + "; list(concurrent.futures.as_completed([helper]))",
        "await (helper := asyncio.gather(asyncio.to_thread(post, 'hold/act')))",
        "import anyio; await (helper := asyncio.gather(anyio.to_thread.run_sync(post, 'hold/act')))",
        "await (helper := asyncio.gather(asyncio.to_thread(with_own_loop)))",
        pytest.param(
            JOB + "; import queue; helper.add_done_callback((done := queue.Queue()).put); done.get()",
            marks=pytest.mark.xfail(raises=AssertionError, strict=True, reason="a queue does not say who fills it"),
        ),
    ],
    ids=["task", "result", "as_completed", "to_thread", "anyio", "own loop", "queue"],
)
def test_a_post_that_a_tool_comes_to_wait_for_is_its_own(run, server, body):
    run(HELPED.format(body=body), *MARKS, "--sequential", is_first=True)
    server.holds = False
    server.add("hold/act?tool")
    outcome = run(HELPED.format(body=body), *MARKS, "--sequential")
    assert (outcome.code, server.events.count("hold/act")) == (0, 2), outcome.stderr


@pytest.mark.parametrize("how", TIMEOUTS)
def test_a_librarys_timeout_goes_off_again_on_replay(run, server, how):
    library, source = TIMEOUTS[how]
    # Telemetry leaves no step, so only the timeout can keep the answer back on replay.
    source = source.replace("await job", 'post("release/slow"), await job')
    source = source.replace("job.result()", 'post("release/slow"), job.result()')
    source = LIBRARY + source + '\n    post("note"), crash(), print(is_late)'
    run(source, "--telemetry", "POST /release/*", is_first=True, argument=library)
    assert run(source, "--telemetry", "POST /release/*", argument=library).stdout == "True\n"


def test_a_tool_that_is_left_half_read_is_closed_quietly_at_exit(run):
    source = """
        @tool(prefetch=True)
        def stream():
            try:
                yield from "ab"
            finally:
                print("closed")
        print(next(words := stream()))
    """
    outcome = run(source)
    assert (outcome.stdout, outcome.stderr) == ("a\nclosed\n", "")
