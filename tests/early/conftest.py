"""Compares a script under plain Python and under lookahead, once the shadow has been through all of it.

Each script begins with `ask("first")`, whose answer is held until the shadow has sent the `ask("last")` at its end.
The model reads nothing and has a port of its own, so that no side effect holds back the calls to it.
"""

import json
import tempfile
import textwrap
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace

import pytest
from support.stalls import STEADY_SHADOW
from support.waiting import wait_until

PRELUDE = """
import asyncio, json, os, sys, threading, time, urllib.request
from lookahead import tool

URL = os.environ["WORLD"]

def http(path, body=None, headers={}, url=URL):
    data = None if body is None else json.dumps(body).encode()
    return json.load(urllib.request.urlopen(urllib.request.Request(url + path, data, headers)))

look = tool(prefetch=True)(http)

@tool(prefetch=True, quota="model", reads=())
def ask(prompt):
    return http("/ask", prompt, url=os.environ["MODEL"])

"""


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        world, data = self.server, self.rfile.read(int(self.headers["Content-Length"] or 0))
        request = SimpleNamespace(path=self.path, body=json.loads(data or "null"), headers=self.headers)
        world.log.append(request)
        if any(one.body == "last" for one in world.log) and world.awaits():
            world.is_through.set()
        if request.body == "first":
            world.was_held = world.is_through.wait(120)
            time.sleep(0.1)  # What was sent beside the last call must not be right by coming late.
            world.state["first"] = "answered"
        if self.path == "/events":
            return self.stream(world)
        answer = json.dumps(world.answer(request) or f"<{request.body or request.path}>").encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        time.sleep(0.3 * (self.path == "/stream"))  # So that its body is a part by itself.
        self.wfile.write(answer)

    def stream(self, world):
        """Its second line, a tracing id, comes once the script has said that it has the first."""
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"start\n")
        wait_until(lambda: world.sent("/act"))
        self.wfile.write(self.headers["traceparent"].encode())

    do_POST = do_GET

    def log_message(self, *args):
        pass


class World(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, scripts):
        super().__init__(("127.0.0.1", 0), Handler)
        self.scripts, self.answer = scripts, lambda request: None
        self.model = ThreadingHTTPServer(("127.0.0.1", 0), lambda sock, peer, _: Handler(sock, peer, self))
        self.model.socket.listen(self.request_queue_size)
        self.awaits = lambda: True  # What else has to have been sent before the first answer.

    def run(self, source, ahead=True, held=True, crashes=False, **how):
        self.log, self.state, self.is_through = [], {}, threading.Event()
        self.is_ahead, self.was_held = ahead, not held
        self.folder = Path(tempfile.mkdtemp(dir=self.scripts.folder.parent))
        if not (ahead and held):
            self.is_through.set()
        script = self.scripts.write(PRELUDE + textwrap.dedent(source) + '\nask("last")\n')
        env = {"WORLD": f"http://127.0.0.1:{self.server_port}", "MODEL": f"http://127.0.0.1:{self.model.server_port}"}
        how |= {"env": env, "cwd": self.folder, "timeout": 240}
        if not ahead:
            how.pop("options", None)
        if crashes:
            first = self.scripts.ahead(script, **how | {"env": env | {"CRASH": "1"}})
            assert first.code == -9
            how["run"] = first.run
        outcome = (self.scripts.ahead if ahead else self.scripts.plain)(script, **how)
        assert outcome.code == 0, outcome.stderr
        assert self.was_held, "the shadow did not get to the script's end"
        return outcome.stdout

    def sent(self, part):
        return [request for request in self.log if part in request.path]

    def same(self, source, **how):
        """Assert that the output is Python's, and so are the requests with `/act` in their path."""
        printed, effects = self.run(source, ahead=False, **how), sorted(repr(one.body) for one in self.sent("/act"))
        assert self.run(source, **how) == printed
        assert sorted(repr(one.body) for one in self.sent("/act")) == effects
        return printed


@pytest.fixture
def world(scripts):
    scripts.changes |= STEADY_SHADOW
    with World(scripts) as server, server.model:
        for each in server, server.model:
            threading.Thread(target=each.serve_forever, args=(0.02,), daemon=True).start()
        yield server
        server.is_through.set()
        server.shutdown()
        server.model.shutdown()
