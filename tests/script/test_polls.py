"""A lookup is fresh after the script has waited for others, or changed something that no mark tells of."""

import contextlib
import sqlite3
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from support.scripts import LOOKAHEAD

from lookahead.core.messages import Request
from lookahead.dialects import asks_model

TOOLS = """
import asyncio, os, sqlite3, time, urllib.request
from agent_tools import ask
from lookahead import tool

def get(path, **how):
    return urllib.request.urlopen(os.environ["WORLD"] + path, **how).read().decode()

look = tool(prefetch=True)(get)
read = tool(prefetch=True, reads="rows")(get)

def busy():
    end = time.monotonic() + 0.15
    while time.monotonic() < end:
        pass

ask("warm up"), ask("the shadow")
"""
POLL = """
for n in range(8):
    print(state := {poll}, flush=True)
    if state == "done":
        break
    {wait}
print(look("result"))
"""
TWICE = """
print({poll}, end="\\n" * 3, flush=True)
time.sleep(0.1)
print({poll})
print(look("result"))
"""
SOCKET = """
import socket
PORT = int(os.environ["WORLD"].rpartition(":")[2].strip("/"))

@tool(prefetch=True)
def look(path):
    with socket.create_connection(("127.0.0.1", PORT)) as link:
        link.sendall(f"GET /{path} HTTP/1.0\\r\\n\\r\\n".encode())
        time.sleep(0.1)
        return link.makefile().read().split()[-1]
"""
SCRIPTS = {
    **{
        f"polls parted by {wait}": POLL.format(poll='look("status")', wait=wait)
        for wait in ("time.sleep(0.01)", "asyncio.run(asyncio.sleep(0.15))", "os.system('sleep 0.15')", "busy()")
    },
    "polls by a side effect": POLL.format(poll='tool(get)("status")', wait="time.sleep(0.1)"),
    "polls with no mark": POLL.format(poll='get("status")', wait="time.sleep(0.01)"),
    "a wait that makes no call": POLL.format(poll='"done" if n == 3 else "not yet"', wait="time.sleep(0.1)"),
    "a mark around other decorators": """
import functools

class Client:
    @tool(prefetch=True)
    @staticmethod
    def static(prompt):
        return ask(prompt)

    @tool(prefetch=True)
    @classmethod
    def of_class(cls, prompt):
        return ask(cls.__name__ + prompt)

cached = tool(prefetch=True)(functools.lru_cache(ask))
print(Client().static("a"), Client().of_class("b"), [cached(prompt) for prompt in "cdc"], cached.cache_info())
""",
    "polls over a socket": SOCKET + POLL.format(poll='look("status")', wait="time.sleep(0.1)"),
    "two polls over a socket": SOCKET + "look('other')" + TWICE.format(poll='look("status")'),
    "two polls of numbered jobs": TWICE.format(poll='[look(f"status?job={n}") for n in range(2)]'),
    "two polls of many named jobs": TWICE.format(poll='[look(f"status?job={name}") for name in "uvwxyz"]'),
    "two polls with a long query": TWICE.format(poll='look("status", data=b"?" * 5000)'),
    "polls of a coroutine": """
import httpx

@tool(prefetch=True)
async def look(path):
    async with httpx.AsyncClient(trust_env=False, timeout=60) as client:
        return (await client.get(os.environ["WORLD"] + path)).text

async def main():
    print(await look("status"), end="\\n" * 3, flush=True)
    for _ in range(8):
        await asyncio.sleep(0.15)
        if await look("status") == "done":
            break
    print(await look("result"))

asyncio.run(main())
""",
    "polls of a pool's task": """
from concurrent.futures import ThreadPoolExecutor

def work(job):
    print(look("status"), end="\\n" * 3, flush=True)
    for _ in range(8):
        time.sleep(0.15)
        if look("status") == "done":
            break
    return look("result")

print(ThreadPoolExecutor().submit(work, 1).result())
""",
    "polls with a counter": POLL.format(poll='look(f"status?try={n}")', wait="time.sleep(0.1)"),
    "polls of a tool that sleeps first": "slowly = tool(prefetch=True)(lambda: time.sleep(0.15) or get('status'))"
    + POLL.format(poll="slowly()", wait="pass"),
    "a file that a request names": """
for n in range(3):
    with open("notes", "w") as file:
        file.write(ask(f"note {n}"))
    print(look("file/notes"))
""",
    "an open file that a request names": """
file = open("notes", "a", buffering=1)
for n in range(3):
    print(ask(f"note {n}"), file=file)
    print(look(f"file/notes?{n}"))
""",
    "a file that an early tool has written": """
@tool(prefetch=True)
def download(n):
    text = ask(f"note {n}")
    with open("notes", "w") as file:
        file.write(text)

for n in range(3):
    download(n)
    print(tool(prefetch=True, reads="notes")(get)(f"notes?{n}"))
""",
    "commits to a database": """
db = sqlite3.connect("rows.db", isolation_level=None)
db.execute("create table rows (text)")
for n in range(3):
    ask(f"row {n}")
    db.execute("insert into rows values (?)", [n])
    print(read(f"rows?{n}"))
""",
    "a patched library under a closed function": """
import builtins, math

@tool(prefetch=True)
def work(n):
    time.sleep(0.1)
    return math.floor(n), math.pi, round(n)

print(work(1.5))
for n, (module, name, value) in enumerate([(math, "floor", math.ceil), (math, "pi", 3), (builtins, "round", str)]):
    ask(f"wait {n}")
    setattr(module, name, value)
    print(work(n + 2.5))
""",
}


class World(BaseHTTPRequestHandler):
    """Its job is done once the script has printed three lines."""

    def do_GET(self):
        self.rfile.read(int(self.headers["Content-Length"] or 0))
        folder, path = self.server.folder, self.path[1:].partition("?")[0]
        is_done = len((folder / "printed").read_text().splitlines()) >= 3
        answer = {"status": ("running", "done"), "result": ("none", "42")}.get(path, ("", ""))[is_done]
        with contextlib.suppress(OSError, sqlite3.Error):
            if path == "rows":
                with contextlib.closing(sqlite3.connect(folder / "rows.db")) as db:
                    answer = str(db.execute("select count(*) from rows").fetchone())
            elif path.endswith("notes"):
                answer = (folder / "notes").read_text()
        self.send_response(200)
        self.send_header("Content-Length", str(len(answer.encode())))
        self.end_headers()
        self.wfile.write(answer.encode())

    do_POST = do_GET

    def log_message(self, *args):
        pass


@pytest.fixture
def start(scripts, tmp_path_factory):
    with contextlib.ExitStack() as stack:

        def start(source, program):
            server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), World))
            server.socket.listen(128)
            server.folder = tmp_path_factory.mktemp("world")
            threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
            stack.callback(server.shutdown)
            printed = stack.enter_context(open(server.folder / "printed", "w"))
            env = {"WORLD": f"http://127.0.0.1:{server.server_port}/"}
            path = scripts.write(TOOLS + source)
            return scripts.start(path, program=program, cwd=server.folder, env=env, stdout=printed)

        yield start


def output(process, stdin=""):
    _, stderr = process.communicate(stdin, 120)
    assert process.returncode == 0, stderr
    return (process.cwd / "printed").read_text()


@pytest.mark.parametrize("name", SCRIPTS)
def test_the_same_as_python(start, name):
    plain = output(start(SCRIPTS[name], [sys.executable]))
    assert output(start(SCRIPTS[name], [*LOOKAHEAD, "run"])) == plain


def test_a_lookup_after_a_prompt_sees_what_the_user_did_meanwhile(start):
    process = start("input('edit, then press enter: ')\nprint(look('notes'))", [*LOOKAHEAD, "run"])
    stat, sleeping = Path(f"/proc/{process.pid}/stat"), 0
    while sleeping < 10 and process.poll() is None:
        is_waiting = (process.cwd / "printed").read_text() and stat.read_text().rpartition(")")[2].split()[0] == "S"
        sleeping = sleeping + 1 if is_waiting else 0
        time.sleep(0.05)
    (process.cwd / "notes").write_text("edited")
    assert output(process, "\n").endswith("edited\n")


def test_a_get_asks_no_model_whatever_its_path():
    url = "http://a.test/forms/1/responses"
    assert [asks_model(Request(method, url, (), b'{"input": "a"}')) for method in ("GET", "POST")] == [False, True]
    assert not asks_model(Request("POST", url, (), b'{"text": "a"}'))
