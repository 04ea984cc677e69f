"""Real scripts keep to their quotas, and never wait for ever on a slot of their own."""

import textwrap
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

HEAD = """
import asyncio, multiprocessing, subprocess, sys, time, urllib.request
from concurrent.futures import ThreadPoolExecutor
import httpx, requests
from lookahead import tool

URL = sys.argv[1]
FETCH = "import sys, urllib.request as r; [print(*line) for line in r.urlopen(sys.argv[1])]"
WORK = [sys.executable, "-uc", FETCH, URL + "/work"]

@tool(prefetch=True, quota="box")
def ask():
    return requests.get("http://box.test/quick", proxies={"http": URL}).text
"""


class Handler(BaseHTTPRequestHandler):
    """It sends three lines: slowly for `/work`, and for `/endless` the last only after a hang-up. It is a proxy too."""

    def do_GET(self):
        server, is_work = self.server, self.path.endswith("/work")
        if self.path.endswith("/mute"):  # This one gets no answer.
            self.rfile.read(1)
            return
        with server.lock:
            server.now += is_work
            server.peak = max(server.peak, server.now)
        self.send_response(200)
        self.end_headers()
        for _ in range(2):
            self.wfile.write(b"line\n")
            time.sleep(0.5 * is_work)
        if "/endless" in self.path:
            self.rfile.read(1)
        with server.lock:
            server.now -= is_work
        self.wfile.write(b"last\n")

    def log_message(self, *_):
        pass


@pytest.fixture
def box():
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.lock, server.now, server.peak = threading.Lock(), 0, 0
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def run(scripts, box, source, slots):
    script = scripts.write(HEAD + textwrap.dedent(source))
    quotas = ["--quota", f"box={slots}", "--quota", f"other={slots}"]
    outcome = scripts.ahead(script, f"http://127.0.0.1:{box.server_port}", options=quotas)
    assert outcome.code == 0, outcome.stderr
    return outcome.stdout


CROWDS = {
    "a tool's own threads, after a command": """
        @tool(quota="box")
        def job():
            subprocess.run(["true"])
            with ThreadPoolExecutor(4) as pool:
                return sum(pool.map(lambda _: requests.get(URL + "/work").text.count("\\n"), range(4)))

        print(job())
    """,
    "a command, beside a request from its tool's thread": """
        @tool(quota="box")
        def job(n):
            with subprocess.Popen(WORK, stdout=subprocess.PIPE) as process:
                ThreadPoolExecutor().submit(requests.get, URL + "/progress").result()
                return process.stdout.read().count(b"\\n")

        print(sum(ThreadPoolExecutor(4).map(job, range(4))))
    """,
    "commands in tasks' threads, beside requests": """
        @tool(quota="box")
        async def job():
            await asyncio.sleep(0.2)
            return (await asyncio.to_thread(subprocess.run, WORK, capture_output=True)).stdout.count(b"\\n")

        async def main():
            jobs = asyncio.gather(*(job() for _ in range(4)))
            for _ in range(4):
                await asyncio.sleep(0.1), await asyncio.to_thread(ask)
            print(sum(await jobs))

        asyncio.run(main())
    """,
    "a tool's own threads": """
        @tool(quota="box")
        def job():
            with ThreadPoolExecutor(4) as pool:
                return sum(pool.map(lambda _: requests.get(URL + "/work").text.count("\\n"), range(4)))

        print(job())
    """,
    "a request, then a command": """
        @tool(quota="box")
        def job(n):
            requests.get(URL + "/token")
            return subprocess.run(WORK, capture_output=True, check=True).stdout.count(b"\\n")

        with ThreadPoolExecutor(4) as pool:
            print(sum(pool.map(job, range(4))))
    """,
    "a request, then a socket": """
        @tool(quota="box")
        def job(n):
            requests.get(URL + "/token")
            with __import__("socket").create_connection(URL[7:].split(":")) as link:
                link.sendall(b"GET /work HTTP/1.0\\r\\n\\r\\n")
                return link.makefile("rb").read().partition(b"\\r\\n\\r\\n")[2].count(b"\\n")

        print(sum(ThreadPoolExecutor(4).map(job, range(4))))
    """,
    "a generator": """
        @tool(quota="box")
        def job():
            with subprocess.Popen(WORK, stdout=subprocess.PIPE) as process:
                yield from process.stdout

        with ThreadPoolExecutor(4) as pool:
            print(sum(pool.map(lambda _: len(list(job())), range(4))))
    """,
    **{
        f"workers inside a tool, by {method}": f"""
        @tool(prefetch=True, quota="box")
        def job(n):
            return len(list(urllib.request.urlopen(URL + "/work")))

        @tool(prefetch=True, quota="box")
        def jobs():
            with multiprocessing.get_context("{method}").Pool(4) as pool:
                return sum(pool.map(job, range(4), 1))

        if __name__ == "__main__":
            print(jobs())
        """
        for method in ("fork", "spawn")
    },
}
ASYNC_CROWD = """
    @tool(quota="box")
    async def job(client):
        await client.get(URL + "/token")
        {}

    async def main():
        async with httpx.AsyncClient(timeout=None) as client:
            print(sum(await asyncio.gather(*(job(client) for _ in range(4)))))

    asyncio.run(main())
"""


@pytest.mark.parametrize("name", CROWDS)
def test_the_server_never_has_more_than_the_quota(scripts, box, name):
    assert (run(scripts, box, CROWDS[name], 1), box.peak) == ("12\n", 1)


@pytest.mark.parametrize(
    "work",
    [
        """process = await asyncio.create_subprocess_exec(*WORK, stdout=subprocess.PIPE)
        return (await process.communicate())[0].count(b"\\n")""",
        """reader, writer = await asyncio.open_connection(*URL[7:].split(":"))
        writer.write(b"GET /work HTTP/1.0\\r\\n\\r\\n")
        return (await reader.read()).partition(b"\\r\\n\\r\\n")[2].count(b"\\n")""",
    ],
    ids=["a command", "a socket"],
)
def test_an_async_tool_keeps_to_its_quota_after_a_request(scripts, box, work):
    assert (run(scripts, box, ASYNC_CROWD.format(work), 1), box.peak) == ("12\n", 1)


SLOW_DISK = """
import ctypes
from lookahead.script.files.tracker import Files
delays, tool_strays = [2_500_000], Files.tool_strays
Files.tool_strays = lambda *args: (delays and ctypes.CDLL(None).usleep(delays.pop()), tool_strays(*args))
"""
STANDSTILL = """
import ctypes
from lookahead.script.calls.body import Body
from lookahead.script.calls.slot_line import lines
def await_slot(body, delays=[2_500_000], plain=Body.await_slot):
    yield from plain(body)
    if delays and asked.is_set() and body.slot.key and lines["box"].length:
        ctypes.PyDLL(None).usleep(delays.pop()), ctypes.CDLL(None).usleep(200_000)
Body.await_slot = await_slot
"""
DELAYS = {"as it is": "", "a slow disk as it connects": SLOW_DISK, "a standstill before it connects": STANDSTILL}


@pytest.mark.parametrize("delay", DELAYS.values(), ids=DELAYS)
def test_an_async_tool_whose_calls_differ_in_their_client_keeps_to_its_quota(scripts, box, delay):
    source = """
        @tool(quota="box")
        async def job(client, by_socket):
            if not by_socket:
                return await client.get(URL + "/work")
            await asked.wait()
            reader, writer = await asyncio.open_connection(*URL[7:].split(":"))
            writer.write(b"GET /work HTTP/1.0\\r\\n\\r\\n"), await reader.read()

        async def main():
            async with httpx.AsyncClient(timeout=None) as client:
                await job(client, False)
                jobs = asyncio.gather(*(job(client, True) for _ in range(3)))
                for _ in range(3):
                    await asyncio.sleep(0.3), await asyncio.to_thread(ask)
                asked.set(), await jobs

        asked = asyncio.Event()
        asyncio.run(main())
    """
    run(scripts, box, delay + textwrap.dedent(source), 1)
    assert box.peak == 1


def test_a_tools_own_threads_keep_to_its_quota_after_a_socket(scripts, box):
    connect = '__import__("socket").create_connection(URL[7:].split(":")).close()'
    source = CROWDS["a tool's own threads, after a command"].replace('subprocess.run(["true"])', connect)
    assert (run(scripts, box, source, 1), box.peak) == ("12\n", 1)


def test_a_tool_that_has_used_a_socket_gives_way_to_the_request_that_it_waits_for(scripts, box):
    source = """
        @tool(quota="box")
        def job():
            __import__("socket").create_connection(URL[7:].split(":")).close()
            return begun.set() or asked.wait(20)

        begun, asked = (__import__("threading").Event() for _ in range(2))
        waiting = ThreadPoolExecutor().submit(job)
        begun.wait(), ask(), asked.set()
        print(waiting.result())
    """
    assert run(scripts, box, source, 1) == "True\n"


@pytest.mark.xfail(reason="a generator that is in a waiting call's way gives its slot up", raises=AssertionError)
def test_a_generator_that_is_left_alone_keeps_its_slot_while_its_command_runs(scripts, box):
    source = """
        @tool(quota="box")
        def follow():
            with subprocess.Popen([*WORK[:-1], URL + "/endless/work"], stdout=subprocess.PIPE) as process:
                try:
                    yield from process.stdout
                finally:
                    process.kill()

        next(lines := follow())
        tool(quota="box")(lambda: requests.get(URL + "/work"))()
        lines.close()
    """
    run(scripts, box, source, 1)
    assert box.peak == 1


TASKS = """
        @tool(prefetch=True, quota="box")
        async def get(client):
            return (await client.get(URL + "/quick")).text

        @tool(prefetch=True, quota="box")
        async def job(client):
            return {}

        async def main():
            async with httpx.AsyncClient(timeout=None, limits=httpx.Limits(max_connections=1)) as client:
                jobs = asyncio.gather(*(job(client) for _ in range(3)))
                {}
                print(len(await jobs))

        limit = asyncio.Semaphore()

        async def command():
            await (await asyncio.create_subprocess_exec("sleep", "0.2")).wait()

        async def in_turn(*steps):
            async with limit:
                return [await step() for step in steps]

        asyncio.run(main())
"""
NESTED = {
    "behind its client's limit on connections": TASKS.format("(await client.get(URL + '/quick')).text", ""),
    "behind a semaphore": TASKS.format("len(await in_turn(*[lambda: client.get(URL + '/quick')] * 2))", ""),
    "in tools behind a semaphore": TASKS.format("await in_turn(*[lambda: get(client)] * 2)", ""),
    "in an executor": TASKS.format("await asyncio.get_running_loop().run_in_executor(None, ask)", ""),
    "in a task that blocks its loop": TASKS.format("(await asyncio.sleep(0.1), ask())", ""),
    "beside tasks that have yet to begin": TASKS.format("await asyncio.sleep(0.1)", "await asyncio.sleep(0), ask()"),
    "in two quotas that nest both ways": """
        async def nest(inner):
            await asyncio.sleep(0.5)
            return await inner()

        async def leaf():
            await asyncio.sleep(0)

        async def main():
            box, other = (tool(prefetch=True, quota=name) for name in ("box", "other"))
            jobs = box(nest)(other(leaf)), other(nest)(box(leaf)), leaf()
            print(len(await asyncio.gather(*jobs)))

        asyncio.run(main())
    """,
    "in a command behind a semaphore": TASKS.format(
        "len(await in_turn(lambda: client.get(URL + '/quick'), lambda: asyncio.sleep(0.5), command))", ""
    ),
    "behind a semaphore, after a command": TASKS.format(
        "len([await client.get(URL), await command(), await in_turn(*[lambda: client.get(URL)] * 2)])", ""
    ),
    "in a thread's command behind a lock": """
        limit = __import__("threading").Lock()

        @tool(quota="box")
        def job(n):
            with limit:
                return ask(), time.sleep(0.5), subprocess.run(["true"]).returncode

        print(len(list(ThreadPoolExecutor(3).map(job, range(3)))))
    """,
    "after a command that has ended": """
        @tool(quota="box")
        def job():
            subprocess.run(["true"]), begun.set(), asked.wait()

        begun, asked = (__import__("threading").Event() for _ in range(2))
        with subprocess.Popen(["cat"], stdin=subprocess.PIPE):  # It is not the tool's.
            ThreadPoolExecutor().submit(job), begun.wait()
            print(len([ask() for _ in range(3)])), asked.set()
    """,
    "with a socket open": """
        @tool(quota="box")
        def job():
            with __import__("socket").create_connection(URL[7:].split(":")):
                begun.set(), asked.wait()

        begun, asked = (__import__("threading").Event() for _ in range(2))
        ThreadPoolExecutor().submit(job), begun.wait()
        print(len([ask() for _ in range(3)])), asked.set()
    """,
    "behind a stream of requests": """
        @tool(quota="box")
        def judge():
            return subprocess.run(["true"]).returncode + 3

        def work(n):
            while not judged:
                ask(), begun.set()

        pool, judged, begun = ThreadPoolExecutor(9), [], __import__("threading").Event()
        pool.map(work, range(8)), begun.wait()
        judged.append(judge())
        print(*judged)
    """,
    "behind a lock": """
        limit = __import__("threading").Lock()

        @tool(prefetch=True, quota="box")
        def job(n):
            with limit:
                return [(time.sleep(0.1), requests.get(URL + "/quick").text) for _ in range(2)]

        print(len(list(ThreadPoolExecutor(3).map(job, range(3)))))
    """,
    "in a stream": """
        @tool(prefetch=True, quota="box")
        def lines():
            with requests.get("http://box.test/stream", proxies={"http": URL}, stream=True) as reply:
                yield from reply.iter_lines(1)

        print(len([ask() for _ in lines()]))
    """,
    "after a dropped stream": """
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({"http": URL}))

        @tool(prefetch=True, quota="box")
        def first_line():
            return (reply := opener.open("http://box.test/stream")), reply.readline()

        print(len([first_line() for _ in range(3)]))
    """,
    "in an async stream": """
        @tool(prefetch=True, quota="box")
        async def lines(client):
            async with client.stream("GET", "http://box.test/stream") as reply:
                async for line in reply.aiter_lines():
                    yield line

        @tool(prefetch=True, quota="box")
        async def check(client):
            return (await client.get("http://box.test/quick")).text

        async def main():
            async with httpx.AsyncClient(proxy=URL, timeout=None) as client:
                print(len([await check(client) async for _ in lines(client)]))

        asyncio.run(main())
    """,
    "in an endless stream": """
        @tool(prefetch=True, quota="box")
        def follow():
            return urllib.request.urlopen(URL + "/endless")

        with follow() as log:
            log.readline()
            print(len([ask() for _ in range(3)]))
    """,
    "in a tool's pool, after a request and a command": """
        @tool(quota="box")
        def job():
            ask(), subprocess.run(["true"])
            with ThreadPoolExecutor(1) as pool:
                return len(list(pool.map(lambda _: ask(), range(3))))

        print(job())
    """,
    "in a generator that is advanced while it waits": """
        @tool(quota="box")
        def ticks():
            subprocess.run(["true"])
            while True:
                yield

        with ThreadPoolExecutor(1) as pool:
            next(ticking := ticks())
            asked = pool.submit(lambda: len([ask() for _ in range(3)]))
            while not asked.done():
                next(ticking), time.sleep(0.3)
        print(asked.result())
    """,
    "in a generator": """
        @tool(quota="box")
        def lines():
            for line in range(3):
                time.sleep(0.01)
                yield line

        with ThreadPoolExecutor(1) as pool:
            print(len([pool.submit(ask).result() for _ in lines()]))
    """,
}


@pytest.mark.parametrize("name", NESTED)
def test_a_script_does_not_wait_for_ever_on_a_slot_of_its_own(scripts, box, name):
    assert run(scripts, box, NESTED[name], 1) == "3\n"


def test_a_cancelled_request_does_not_make_a_later_call_time_out(scripts, box):
    source = """
        @tool(prefetch=True, quota="box")
        async def get(client, path):
            return (await client.get("http://box.test" + path)).text

        async def main():
            async with httpx.AsyncClient(proxy=URL, timeout=None) as client:
                await asyncio.wait([endless := asyncio.create_task(get(client, "/mute"))], timeout=2)
                endless.cancel()
                print(len(await asyncio.wait_for(get(client, "/quick"), 5)))

        asyncio.run(main())
    """
    assert run(scripts, box, source, 1) == "15\n"


def test_a_tool_gives_its_slot_to_others_while_it_waits_for_another_quota(scripts, box):
    """The worker stands for another run. It has the only `other` slot until it has had the only `box` slot."""
    source = """
        import threading
        context = multiprocessing.get_context("fork")
        has_other, has_box = context.Event(), context.Event()

        def rival():
            (asking := threading.Thread(target=lambda: (has_box.wait(), ask()))).start()
            tool(quota="other")(lambda: (has_other.set(), asking.join()))()

        @tool(prefetch=True, quota="other")
        async def search():
            return 3

        @tool(prefetch=True, quota="box")
        async def answer():
            has_box.set()
            return await search()

        context.Process(target=rival).start(), has_other.wait()
        print(asyncio.run(answer()))
    """
    assert run(scripts, box, source, 1) == "3\n"


def test_a_tool_with_a_connection_keeps_its_slot_through_a_call_of_another_quota(scripts, box):
    source = """
        import socket
        connected = []

        @tool(quota="other")
        def job(_):
            with socket.create_connection(("127.0.0.1", int(URL.rpartition(":")[2]))):
                connected.append(1), tool(quota="box")(lambda: requests.get(URL + "/work").text)()
                return len(connected) * connected.pop()

        print(max(ThreadPoolExecutor(3).map(job, range(3))))
    """
    assert run(scripts, box, source, 1) == "1\n"


def test_workers_whose_tools_of_two_quotas_call_each_other_go_on(scripts, box):
    source = """
        context = multiprocessing.get_context("fork")
        both = context.Barrier(2)

        def nest(outer, inner):
            return tool(quota=outer)(lambda: (both.wait(), tool(quota=inner)(lambda: 1)())[1])()

        with context.Pool(2) as pool:
            print(sum(pool.starmap(nest, [("box", "other"), ("other", "box")], 1)))
    """
    assert run(scripts, box, source, 1) == "2\n"


@pytest.mark.parametrize("quota", ["box=1", "box[key:abcd]=1"])
def test_each_kind_of_tool_in_a_worker_keeps_to_the_quota_of_its_request(scripts, box, quota):
    source = """
        KEY = {"Authorization": "abcd"}

        @tool(quota="box")
        def plain():
            return requests.get(URL + "/work", headers=KEY).text.split()

        @tool(quota="box")
        def lines():
            for line in requests.get(URL + "/work", headers=KEY, stream=True).iter_lines(1):
                yield requests.get(URL + "/quick", headers=KEY)

        @tool(quota="box")
        async def awaited():
            return (await httpx.AsyncClient(timeout=None).get(URL + "/work", headers=KEY)).text.split()

        def work(n):
            return len([plain, lambda: list(lines()), lambda: asyncio.run(awaited())][n % 3]())

        with multiprocessing.get_context("fork").Pool(6) as pool:
            print(sum(pool.map(work, range(6), 1)))
    """
    script = scripts.write(HEAD + textwrap.dedent(source))
    outcome = scripts.ahead(script, f"http://127.0.0.1:{box.server_port}", options=["--quota", quota])
    assert (outcome.stdout, box.peak) == ("18\n", 1), outcome.stderr
