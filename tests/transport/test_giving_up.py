"""A request times out, is cancelled and is closed as under Python, and a replay gives up where the run did."""

import json
import textwrap

import pytest
from support.waiting import wait_until
from transport.holding_server import HoldingServer

from lookahead.core.errors import PARKED

START = """
import asyncio, contextlib, os, signal, sys, threading, time, urllib.request
import httpx
from lookahead import tool
URL, IS_FIRST = sys.argv[1], bool(os.environ.get("FIRST"))
def post(path):
    return urllib.request.urlopen(f"{URL}/{path}", b"").read().decode()
async def send(path):
    async with httpx.AsyncClient(timeout=None) as client:
        return (await client.post(f"{URL}/{path}")).text
def crash():
    if IS_FIRST:
        os.kill(os.getpid(), signal.SIGKILL)
"""
LINES = {
    "requests": "import requests\nlines = requests.get(url, stream=True, timeout=3).iter_lines()",
    "httpx": "client = httpx.Client(timeout=3)\nlines = client.send(client.build_request('GET', url), stream=True).iter_lines()",  # noqa: E501
    "urllib": "lines = iter(urllib.request.urlopen(url, timeout=3))",
}


@pytest.fixture
def server():
    with HoldingServer() as holding:
        yield holding


@pytest.fixture
def run(scripts, server):
    def run(source, *options, **how):
        script = scripts.write(START + textwrap.dedent(source))
        return scripts.ahead(script, server.url, options=["--run-id", "r", *options], **how)

    return run


@pytest.fixture
def resumed(run, server):
    """The server holds nothing on the resume, so whatever is sent then is answered."""

    def resume(source, *options):
        first = run(source, *options, env={"FIRST": "1"})
        assert first.code == -9, first.stderr
        server.holds = False
        outcome = run(source, *options, cwd=first.cwd)
        assert outcome.code == 0, outcome.stderr
        return outcome.stdout

    return resume


def test_a_cancelled_request_reaches_its_server_as_a_hang_up_and_is_cancelled_on_replay(resumed, server):
    source = """
        async def main():
            poll = asyncio.create_task(send("hold/poll"))
            await send("await/hold/poll")
            poll.cancel()
            await asyncio.wait([poll])
            print(poll.cancelled(), await send("await/hung-up/poll"))
        asyncio.run(main())
        crash()
    """
    assert resumed(source) == "True yes\n"
    assert server.events.count("hold/poll") == 1


@pytest.mark.parametrize("backend", ["'asyncio'", "'trio'", "'asyncio', backend_options={'use_uvloop': True}"])
def test_a_stream_that_was_cut_off_at_a_deadline_is_cut_off_there_on_replay(resumed, backend):
    source = f"""
        import anyio
        async def main():
            lines = []
            async with httpx.AsyncClient(timeout=None) as client, client.stream("GET", URL + "/stream/a") as response:
                with anyio.CancelScope() as scope:
                    async for line in response.aiter_lines():
                        lines.append(line)
                        scope.deadline = anyio.current_time() + 0.3
            return lines, scope.cancelled_caught
        result = anyio.run(main, backend={backend})
        post("note"), crash(), print(result)
    """
    assert resumed(source) == "(['one'], True)\n"


JOBS = {
    "trio's thread": """
        import trio
        async def main():
            with trio.move_on_after(0.5):
                return await trio.to_thread.run_sync(job, abandon_on_cancel=True)
        result = trio.run(main)
    """,
    "trio's sleep": """
        import trio
        async def main():
            with trio.move_on_after(0.5):
                await trio.sleep(600 * IS_FIRST)
                return "in time"
        result = trio.run(main)
    """,
    "uvloop": """
        import uvloop
        async def main():
            with contextlib.suppress(TimeoutError):
                return await asyncio.wait_for(asyncio.to_thread(job), 0.5)
        async def then_release():
            return await main(), is_over.set()
        result = uvloop.run(then_release())[0]
    """,
}


@pytest.mark.parametrize("kind", JOBS)
def test_a_timeout_of_another_loop_runs_out_on_replay_where_it_did(resumed, kind):
    job = "is_over = threading.Event()\ndef job():\n    while IS_FIRST and not is_over.is_set():\n        os.sched_yield()\n    return 'in time'\n"  # noqa: E501
    assert resumed(job + textwrap.dedent(JOBS[kind]) + "post('note'), crash(), print(result)") == "None\n"


@pytest.mark.parametrize("loop", ["asyncio", "uvloop"])
def test_a_side_effect_that_a_timeout_had_kept_the_task_from_is_not_sent_on_replay(resumed, server, loop):
    source = f"""
        import uvloop
        async def main():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(1):
                    await asyncio.Semaphore(not IS_FIRST).acquire()
                    return await send("order")
        result = {loop}.run(main())
        post("withdraw"), crash(), print(result)
    """
    assert resumed(source) == "None\n"
    assert server.events == ["withdraw"]


def test_a_tool_that_was_cancelled_as_it_waited_for_its_slot_does_not_run_on_replay(resumed, server):
    source = """
        @tool(prefetch=True, quota="model")
        async def think():
            return await send("stream/thought")
        @tool(quota="model")
        async def order():
            return post("order")
        async def main():
            thinking = asyncio.create_task(think())
            await send("await/stream/thought")
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(1):
                    await order()
            await send("release/thought"), await thinking
        asyncio.run(main())
        crash()
    """
    resumed(source, "--quota", "model=1", "--sequential")
    assert "order" not in server.events


def test_a_side_effect_that_is_cancelled_in_the_queue_for_its_quota_is_never_sent(run, server):
    source = """
        async def think():
            async with httpx.AsyncClient(timeout=None) as client:
                return await client.post(URL + "/stream/thought", json={})
        async def main():
            thinking = asyncio.create_task(think())
            await send("await/stream/thought")
            async with httpx.AsyncClient(timeout=None) as client:
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(client.post(URL + "/stream/order", json={"store": True}), 1)
            await send("release/thought"), await thinking, await think()
        asyncio.run(main())
    """
    outcome = run(source, "--prefetch", "POST /stream/* quota=model", "--quota", "model=1", "--sequential")
    assert outcome.code == 0, outcome.stderr
    assert "stream/order" not in server.events


@pytest.mark.parametrize("library", LINES)
def test_a_read_timeout_does_not_run_while_the_script_is_busy(run, library):
    """The loop gets past a machine so slow that a read does time out."""
    source = f"""
for attempt in range(5):
    url = f"{{URL}}/stream/{{attempt}}"
    with contextlib.suppress(OSError, httpx.TimeoutException):
{textwrap.indent(LINES[library], " " * 8)}
        next(lines), time.sleep(4), post(f"release/{{attempt}}")
        print(next(lines).strip() in ("two", b"two"))
        break
"""
    outcome = run(source)
    assert outcome.stdout == "True\n", outcome.stderr


@pytest.mark.parametrize(("before", "after", "result"), [(3, None, "b'two\\n'"), (600, 0.2, "timed out")])
def test_a_timeout_that_is_set_on_a_responses_socket_counts(run, before, after, result):
    source = f"""
        for attempt in range(5):
            with contextlib.suppress(OSError):
                response = urllib.request.urlopen(f"{{URL}}/stream/{{attempt}}", timeout={before})
                response.readline()
                break
        response.fp.raw._sock.settimeout({after})
        if not response.fp.raw._sock.gettimeout():
            threading.Timer(4, post, [f"release/{{attempt}}"]).start()
        try:
            print(response.readline())
        except TimeoutError as error:
            print(error)
    """
    outcome = run(source)
    assert outcome.stdout == f"{result}\n", outcome.stderr


CLOSERS = {
    "thread": """
        response = (client := httpx.Client(timeout=None)).send(client.build_request("GET", URL + "/stream/a"), stream=True)
        with contextlib.suppress(httpx.HTTPError):
            for line in response.iter_lines():
                threading.Timer(0.2, response.close).start()
    """,  # noqa: E501
    "task": """
        async def main():
            async with httpx.AsyncClient(timeout=None) as client, client.stream("GET", URL + "/stream/a") as response:
                with contextlib.suppress(httpx.HTTPError):
                    async for line in response.aiter_lines():
                        closing = asyncio.create_task(response.aclose())
        asyncio.run(main())
    """,
}


@pytest.mark.parametrize("closed", ["response", "client"])
@pytest.mark.parametrize("closer", CLOSERS)
def test_closing_a_stream_wakes_its_reader(run, closer, closed):
    source = CLOSERS[closer].replace("response.close", f"{closed}.close").replace("response.aclose", f"{closed}.aclose")
    outcome = run(textwrap.dedent(source) + "print(post('await/hung-up/a'))")
    assert outcome.stdout == "yes\n", outcome.stderr


def test_a_response_that_came_whole_can_be_read_after_its_client_is_closed(run):
    source = """
        with httpx.Client(timeout=60) as client:
            response = client.send(client.build_request("GET", URL + "/note"), stream=True)
        async def main():
            async with httpx.AsyncClient(timeout=60) as client:
                response = await client.send(client.build_request("GET", URL + "/note"), stream=True)
            return await response.aread()
        print(response.read(), asyncio.run(main()))
    """
    outcome = run(source)
    assert outcome.stdout == "b'answered' b'answered'\n", outcome.stderr


def test_a_stream_that_is_dropped_frees_its_place_in_the_pool(run):
    source = """
        client = httpx.Client(limits=httpx.Limits(max_connections=1), timeout=60)
        def first_line():
            for line in client.send(client.build_request("GET", URL + "/stream/a"), stream=True).iter_lines():
                return line
        print(first_line(), first_line())
    """
    outcome = run(source)
    assert outcome.stdout == "one one\n", outcome.stderr


def test_aiohttps_total_timeout_raises_its_own_error_also_on_replay(resumed):
    source = """
        import aiohttp
        async def main():
            try:
                async with aiohttp.request("POST", URL + "/hold/a", timeout=aiohttp.ClientTimeout(total=5)):
                    pass
            except Exception as error:
                return type(error)
        print(asyncio.run(main()), flush=True)
        post("note"), crash()
    """
    assert resumed(source) == "<class 'TimeoutError'>\n"


RESENDS = {
    "cancelled": """
        @tool
        async def pay():
            paying = asyncio.create_task(send("hold/pay"))
            await send("await/hold/pay")
            paying.cancel(), await asyncio.wait([paying])
            await send("hold/pay")
        asyncio.run(pay())
    """,
    "in its body": """
        import aiohttp
        @tool
        async def pay():
            for _ in range(2):
                async with aiohttp.request("POST", URL + "/stream/pay") as response:
                    with contextlib.suppress(TimeoutError):
                        await asyncio.wait_for(response.read(), 1)
        asyncio.run(pay())
    """,
    "in a pool": """
        from concurrent.futures import ThreadPoolExecutor
        def twice():
            for _ in range(2):
                with contextlib.suppress(httpx.ReadTimeout):
                    httpx.post(URL + "/hold/pay", timeout=httpx.Timeout(60, read=1))
        tool(lambda: ThreadPoolExecutor().submit(twice).result())()
    """,
}


@pytest.mark.parametrize("how", RESENDS)
def test_a_tool_parks_before_it_sends_again_what_it_gave_up_on(run, server, how):
    outcome = run(RESENDS[how])
    assert outcome.code == PARKED and "about to send it again" in outcome.stderr
    assert server.events.count("hold/pay") + server.events.count("stream/pay") <= 1


def test_a_tool_may_send_again_what_was_answered_and_a_poll_that_it_gave_up_on(run):
    source = """
        import aiohttp
        @tool
        async def work():
            for _ in range(3):
                async with aiohttp.request("POST", URL + "/stream/beat") as response:
                    await asyncio.sleep(0.1)
                async with httpx.AsyncClient(timeout=None) as client:
                    with contextlib.suppress(TimeoutError):
                        await asyncio.wait_for(client.get(URL + "/hold/status"), 0.2)
        asyncio.run(work())
    """
    outcome = run(source)
    assert outcome.code == 0, outcome.stderr


@pytest.mark.xfail(raises=AssertionError, reason="A heartbeat cannot be told from a payment whose outcome is unknown.")
def test_a_tool_may_send_again_a_heartbeat_that_it_cancelled(run):
    source = """
        @tool
        async def work():
            async with httpx.AsyncClient(timeout=None) as client:
                for _ in range(2):
                    beat = asyncio.create_task(client.post(URL + "/hold/beat"))
                    await asyncio.sleep(1)
                    beat.cancel()
                    await asyncio.wait([beat])
        asyncio.run(work())
    """
    outcome = run(source)
    assert outcome.code == 0, outcome.stderr


def test_a_resume_does_not_wait_for_the_stream_of_an_mcp_servers_notices(resumed):
    source = """
        headers = {"Accept": "text/event-stream", "Mcp-Session-Id": "1"}
        threading.Thread(target=lambda: httpx.get(URL + "/hold/mcp", headers=headers, timeout=None), daemon=True).start()
        post("await/hold/mcp"), crash(), print("done")
    """  # noqa: E501
    assert resumed(source) == "done\n"


def test_an_mcp_servers_ping_does_not_park_a_resume(resumed):
    source = """
        def listen():
            headers = {"Accept": "text/event-stream", "Mcp-Session-Id": "1"}
            with httpx.stream("GET", URL + "/ping/mcp", headers=headers, timeout=None) as response:
                for _ in response.iter_lines():
                    pinged.set()
        pinged = threading.Event()
        (listener := threading.Thread(target=listen)).start()
        pinged.wait(), post("note"), crash(), listener.join(), print("done")
    """
    assert resumed(source) == "done\n"


LEFT_OPEN = {
    "sync": """
        response = (client := httpx.Client(timeout=None)).send(client.build_request("GET", URL + "/stream/a"), stream=True)
        line = next(lines := response.iter_lines())
        post("note"), crash(), print(line)
    """,  # noqa: E501
    "async": """
        async def main():
            client = httpx.AsyncClient(timeout=None)
            response = await client.send(client.build_request("GET", URL + "/stream/a"), stream=True)
            async for line in response.aiter_lines():
                break
            post("note"), crash(), print(line)
        asyncio.run(main())
    """,
}


@pytest.mark.parametrize("how", LEFT_OPEN)
def test_a_stream_that_the_script_left_without_closing_it_does_not_park_a_resume(resumed, server, how):
    assert resumed(LEFT_OPEN[how], "--prefetch", "GET /stream/*", "--sequential") == "one\n"
    assert server.events.count("stream/a") == server.events.count("note") == 1


@pytest.mark.parametrize("shut", ["response.raw.shutdown()", "response.raw._fp.fp.raw._sock.shutdown(2)"])
@pytest.mark.parametrize("caller", ["shut()", "threading.Timer(0.2, shut).start()"])
@pytest.mark.parametrize("proxy", ["{}", "{'http': URL}"], ids=["by the gateway", "by the script"])
def test_shutting_down_a_responses_socket_ends_its_stream(resumed, shut, caller, proxy):
    source = f"""
        import requests
        response = requests.get(URL + "/stream/a", stream=True, proxies={proxy})
        shut = lambda: {shut}
        try:
            for piece in response.iter_content(None):
                print(piece), {caller}
        except requests.RequestException as error:
            print(error)
        post("await/hung-up/a"), crash()
    """
    assert resumed(source) == "b'one\\n'\nResponse ended prematurely\n"


@pytest.mark.xfail(
    raises=AssertionError, reason="Replay waits for the script to give up, and does not run the generator."
)
def test_an_aiohttp_upload_whose_generator_failed_is_replayed(resumed):
    resumed("""
        import aiohttp
        async def rows():
            yield b"a"
            raise KeyError
        async def main():
            with contextlib.suppress(aiohttp.ClientError):
                async with aiohttp.request("POST", URL + "/hold/a", data=rows(), headers={"Content-Length": "2"}):
                    pass
        asyncio.run(main()), post("note"), crash()
    """)


def test_the_retry_of_a_side_effect_that_has_timed_out_is_sent_as_under_python(run, server):
    run("""
        for _ in range(2):
            with contextlib.suppress(httpx.ReadTimeout):
                httpx.post(URL + "/hold/pay", timeout=httpx.Timeout(None, read=0.2))
        post("note")
    """)
    assert "note" in server.events
    wait_until(lambda: server.events.count("hold/pay") == 2)


QUEUED = """
    import aiohttp
    async def main():
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit={limit})) as session:
            async def get(path, total):
                with contextlib.suppress(TimeoutError):
                    async with session.get(URL + path, timeout=aiohttp.ClientTimeout(total)) as response:
                        return await response.text()
            holder = asyncio.create_task(get("/hold/a", {holds_for}))
            await send("await/hold/a")
            queued = asyncio.gather(*(get(f"/quick/{{n}}", 10) for n in range(3)))
            {release}
            print(await holder, *await queued)
    asyncio.run(main()), post("note"), crash()
"""


@pytest.mark.parametrize("limit", [2, 100], ids=["behind the pool", "at the gateway"])
def test_a_wait_for_a_slot_does_not_count_against_aiohttps_total_timeout(resumed, limit):
    source = QUEUED.format(limit=limit, holds_for=None, release="await asyncio.sleep(11), holder.cancel()")
    options = "--prefetch", "GET /* quota=box", "--quota", "box=1", "--cancellable", "box", "--sequential"
    assert resumed(source.replace("await holder, ", ""), *options) == "answered answered answered\n"


def test_a_request_that_had_its_slot_times_out_and_those_behind_it_do_not(resumed):
    options = "--prefetch", "GET /* quota=box", "--quota", "box=1", "--cancellable", "box", "--sequential"
    assert resumed(QUEUED.format(limit=2, holds_for=13, release=""), *options) == "None answered answered answered\n"


def test_a_resume_does_not_wait_for_the_end_of_a_silent_feed(resumed):
    source = """
        line = next(feed := urllib.request.urlopen(URL + "/stream/feed"))
        post("note"), crash(), print(line)
    """
    assert resumed(source) == "b'one\\n'\n"


def test_a_resume_does_not_wait_for_the_end_of_a_feed_that_keeps_sending(resumed):
    source = """
        line = next(feed := urllib.request.urlopen(URL + "/ticks/feed"))
        post("note"), crash(), print(line)
    """
    assert resumed(source) == "b'tick\\n'\n"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="nothing tells a long answer from an endless one")
def test_an_endless_answer_to_a_post_is_left_once_its_script_has_died(run, server):
    run('feed = urllib.request.urlopen(URL + "/lines/job", b"")\npost("note"), crash()', env={"FIRST": "1"})
    is_left = server.awaits("hung-up/job")
    server.add("job/end")
    assert is_left


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a run whose helper is at work counts as running")
def test_a_resume_counts_while_the_killed_scripts_side_effect_is_under_way(run, scripts, server):
    source = """
        if IS_FIRST:
            threading.Thread(target=lambda: (post("await/hold/a"), crash())).start()
        post("hold/a")
    """
    run(source, env={"FIRST": "1"})
    scripts.cli("resume", "r")
    server.add("release/a")
    wait_until(lambda: json.loads(scripts.cli("show", "--json", "r").stdout)["state"] != "running")
    assert json.loads(scripts.cli("show", "--json", "r").stdout)["state"] == "finished"


def test_a_wait_for_a_slot_does_not_count_against_a_timer_of_the_scripts_own(resumed):
    source = """
        async def main():
            holder = asyncio.create_task(send("stream/a"))
            await send("await/stream/a")
            quick = asyncio.create_task(asyncio.wait_for(send("quick/b"), 3))
            await asyncio.wait([quick], timeout=4), await send("release/a"), print(await quick)
        asyncio.run(main()), post("note"), crash()
    """
    routes = "--prefetch", "POST /stream/* quota=box", "--prefetch", "POST /quick/* quota=box"
    assert resumed(source, *routes, "--quota", "box=1", "--sequential") == "answered\n"


def test_a_wait_for_a_slot_elsewhere_does_not_hold_the_timeout_of_a_request_behind_its_pool(run, server):
    source = """
        import aiohttp
        async def main():
            async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=1)) as session:
                holder = asyncio.create_task(session.get(URL + "/hold/pool"))
                await send("await/hold/pool")
                others = [asyncio.create_task(httpx.AsyncClient(timeout=None).get(URL + "/hold/a")) for _ in range(2)]
                with contextlib.suppress(TimeoutError):
                    await session.get(URL + "/quick/never", timeout=aiohttp.ClientTimeout(2))
                print("timed out")
        asyncio.run(main())
    """
    outcome = run(
        source, "--prefetch", "GET /hold/a quota=box", "--quota", "box=1", "--cancellable", "box", "--sequential"
    )
    assert outcome.stdout == "timed out\n" and "quick/never" not in server.events


@pytest.mark.parametrize(("route", "options"), [("hold", ["--prefetch", "POST */hold/*"]), ("stream", [])])
def test_a_request_that_ctrl_c_cancelled_is_not_held_until_the_scripts_timeout(run, server, route, options):
    """A side effect whose answer was cut off parks."""
    source = f"""
    import trio
    async def interrupt(client):
        await client.get(f"{{URL}}/await/{route}/a")
        IS_FIRST and signal.raise_signal(signal.SIGINT)
    async def main():
        async with httpx.AsyncClient(timeout=None) as client, trio.open_nursery() as tasks:
            "{route}" == "hold" and tasks.start_soon(interrupt, client)
            with trio.move_on_after(40) as timeout:
                async with client.stream("POST", f"{{URL}}/{route}/a") as response:
                    "{route}" == "stream" and tasks.start_soon(interrupt, client)
                    await response.aread()
            print("timed out" if timeout.cancelled_caught else "answered")
    signal.signal(signal.SIGINT, signal.default_int_handler), trio.run(main)
    """
    options = [*options, "--prefetch", "GET */await/*"]
    first = run(source, *options, env={"FIRST": "1"})
    assert "KeyboardInterrupt" in first.stderr
    server.holds = False
    for _ in range(2):
        outcome = run(source, *options, cwd=first.cwd)
        assert outcome[:2] == ((0, "answered\n") if route == "hold" else (PARKED, "")), outcome.stderr
