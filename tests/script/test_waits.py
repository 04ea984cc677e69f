"""Sleeps and other waits count, and a side effect on a URL fences its lookups. The server judges, by its own clock."""

import itertools
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from support.waiting import wait_until

TOOLS = """
import asyncio, os, queue, random, select, subprocess, threading, time, urllib.request
from lookahead import tool

def http(path, data=None):
    return urllib.request.urlopen(os.environ["WORLD"] + path, data).read().decode()

look = tool(prefetch=True)(http)

@tool(prefetch=True, quota="model")
def ask(prompt):
    return http("model", prompt.encode())

@tool
def sh(command):
    subprocess.run(command, shell=True)

born = time.monotonic()
ask(ask(ask("warm up")))
"""
WAITS = [
    "time.sleep(0.2)",
    "time.sleep(0.2 + random.random() / 100)",
    "asyncio.run(asyncio.sleep(0.2))",
    "threading.Event().wait(0.2)",
    "select.select([], [], [], 0.2)",
    "subprocess.run(['sleep', '0.2'])",
    "tool(lambda: time.sleep(0.2))()",
]


class World(BaseHTTPRequestHandler):
    def do_GET(self):
        path, server = self.path[1:], self.server
        body = self.rfile.read(int(self.headers["Content-Length"] or 0)).decode()
        began = time.monotonic()
        if path == "model":
            time.sleep(server.model_seconds)
        elif body:
            server.items[path] = body
        answer = {"model": f"<{body}>", "clock": str(began), "tickets": json.dumps(server.items)}
        text = answer.get(path.partition("?")[0], server.items.get(path, "unset")).encode()
        time.sleep(0.02)
        server.log.append((path, body, began, time.monotonic()))
        self.send_response(200)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    do_POST = do_GET

    def log_message(self, *args):
        pass


@pytest.fixture
def run(scripts):
    with ThreadingHTTPServer(("127.0.0.1", 0), World) as server:
        server.socket.listen(128)
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()

        def run(source, how=scripts.ahead, model_seconds=0.2):
            server.log, server.items, server.model_seconds = [], {}, model_seconds
            outcome = how(scripts.write(TOOLS + source), env={"WORLD": f"http://127.0.0.1:{server.server_port}/"})
            assert outcome.code == 0, outcome.stderr
            return outcome.stdout, sorted(server.log, key=lambda call: call[2])

        run.server = server
        yield run
        server.shutdown()


BY_SOCKET = """
import socket
PORT = int(os.environ["WORLD"].rpartition(":")[2][:-1])

def fetch(n):
    with socket.create_connection(("127.0.0.1", PORT)) as link:
        link.sendall(b"GET /search?%d HTTP/1.0\\r\\n\\r\\n" % n)
        return link.makefile("rb").read()

search = tool(prefetch=True)(lambda n: BODY)
[search(n) for n in range(5)]
"""
POLITE = {
    "before a connection of the tool's own": BY_SOCKET.replace("BODY", "time.sleep(0.2) or fetch(n)"),
    "after a connection of the tool's own": BY_SOCKET.replace("BODY", "(fetch(n), time.sleep(0.2))"),
    "in a branch of a side effect": """
@tool(writes="log")
def rest(n):
    for _ in range(2):
        if n >= 0:
            time.sleep(0.1)

for n in range(5):
    look(f"search?{n}")
    rest(n)
""",
    **{wait: f"for n in range(5):\n    look(f'search?{{n}}')\n    {wait}" for wait in WAITS},
    "at the end of the tool": """
@tool(prefetch=True)
def search(n):
    text = http(f"search?{n}")
    time.sleep(0.2)
    return text

[search(n) for n in range(5)]
""",
    "at the start of the tool": """
search = tool(prefetch=True)(lambda n: time.sleep(0.2) or http(f"search?{n}"))
[search(n) for n in range(5)]
""",
    "with questions from a model": "for n in range(5):\n    look('search?' + ask(str(n)))\n    time.sleep(0.2)",
    "in a coroutine": """
async def main():
    for n in range(5):
        look(f"search?{n}")
        await asyncio.sleep(0.2)

asyncio.run(main())
""",
}


@pytest.mark.no_stalls  # After a stall, a lookup that has gone early is made again at once.
@pytest.mark.parametrize("name", POLITE)
def test_a_polite_loop_stays_polite(run, scripts, name):
    del scripts.changes["shadow.pauses"]
    searches = [call for call in run(POLITE[name])[1] if call[0].startswith("search")]
    assert len(searches) >= 5
    assert min(later[2] - earlier[3] for earlier, later in itertools.pairwise(searches)) >= 0.2


@pytest.mark.parametrize("wait", [*WAITS[2:], "sh('sleep 0.2')", "for _ in 'ab': time.sleep(0.1)"])
def test_a_lookup_is_not_answered_from_before_a_wait_for_something(run, wait):
    printed, _ = run(f"began = time.monotonic()\n{wait}\nask('between')\nprint(float(look('clock')) - began)")
    assert float(printed) >= 0.2


def test_a_lookup_behind_a_sleep_starts_that_long_after_the_script(run):
    assert float(run("time.sleep(1)\nprint(float(look('clock')) - born)")[0]) >= 1


@pytest.mark.parametrize("wait", [wait.replace("0.2", "LONG") for wait in WAITS[2:5]])
def test_a_lookup_is_not_answered_from_before_a_wait_that_ended_while_the_run_was_down(run, scripts, wait):
    def crash_and_resume(script, env):
        first = scripts.start("run", "--run-id=r", script, env=env | {"LONG": "600"})
        assert first.stderr.readline() == "waiting\n"
        wait_until(lambda: any(body.startswith("<at") for _, body, *_ in run.server.log))
        first.kill()
        first.wait()
        run.resumed = time.monotonic()
        return scripts.ahead(script, options=["--run-id=r"], env=env | {"LONG": "0"}, cwd=first.cwd)

    source = f"""
import sys
LONG = int(os.environ["LONG"])

@tool(writes="job")
def await_job():
    print("waiting", file=sys.stderr, flush=True)
    LONG and {wait}

await_job()
print(now := look("clock"))
ask(ask("at " + now))
"""
    assert float(run(source, crash_and_resume)[0]) >= run.resumed


def test_no_request_goes_early_past_a_guard_that_the_script_is_about_to_add(run):
    source = """
import sys

def guard(event, args):
    if event.startswith("socket."):
        raise PermissionError

sys.addaudithook(guard)
try:
    look("forbidden")
except OSError:
    print("refused")
"""
    printed, log = run(source)
    assert printed == "refused\n" and "forbidden" not in [call[0] for call in log]


@pytest.mark.parametrize("write", ["tool(http)", "tool(writes='other')(http)", "http"])
def test_a_lookup_sees_a_side_effect_on_its_url_or_inside_it(run, scripts, write):
    source = f"""
close = {write}
for n in range(3):
    ask(f"triage {{n}}")
    close(f"tickets/{{n}}", b"closed")
    print(look(f"tickets/{{n}}"), look("tickets"), look(f"tickets/{{n + 1}}"))
"""
    assert run(source)[0] == run(source, scripts.plain)[0]
