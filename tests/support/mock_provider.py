"""A provider whose every answer a test writes, and a script's means of asking it.

The script's first prompt is held until the test's `awaits` is true. So whatever comes before then was started early.
"""

import json
import textwrap
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support.waiting import wait_until

JSON, SSE = "application/json", "text/event-stream"
CHAT = "/v1/chat/completions"
PRELUDE = """
import json, os, sys, threading, time, urllib.error, urllib.request
from lookahead import tool

URL = os.environ["PROVIDER"]

def send(path, body=None, method=None, url=URL, headers={}):
    data = None if body is None else json.dumps(body).encode()
    return urllib.request.urlopen(urllib.request.Request(url + path, data, headers, method=method))

def post(*args, **options):
    with send(*args, **options) as response:
        return response.read().decode()

def text(answer):
    return json.loads(answer)["text"]

def ask(prompt, path="/v1/chat/completions", **fields):
    return post(path, {"model": "m", "contents" if ":" in path else "input": prompt, **fields})

"""


def events(*values):
    return "".join(f"data: {value if isinstance(value, str) else json.dumps(value)}\n\n" for value in values)


class Exchange(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def do_POST(self):
        provider, data = self.server, self.rfile.read(int(self.headers["Content-Length"] or 0))
        self.fields = json.loads(data or "{}")
        self.prompt = self.fields.get("input") or self.fields.get("contents") or self.fields.get("messages") or ""
        self.is_early = not provider.has_answered_first
        provider.log.append(self)
        if self.prompt == "first":
            wait_until(provider.awaits)
            provider.has_answered_first = True
            return self.reply({})
        if (value := provider.answer(self)) is not None:
            self.reply(value)

    do_GET = do_DELETE = do_POST

    def reply(self, value, status=200, kind=JSON, **headers):
        data = (value if isinstance(value, str) else json.dumps(value)).encode()
        self.send_response(status)
        for name, text in {"Content-Type": kind, "Content-Length": len(data), **headers}.items():
            self.send_header(name, str(text))
        self.end_headers()
        self.wfile.write(data)

    def stream(self, start, until, rest):
        """Send `start` at once, and `rest` when `until` is true."""
        self.send_response(200)
        self.send_header("Content-Type", SSE)
        self.send_header("Transfer-Encoding", "chunked")
        self.end_headers()
        self.wfile.write(b"%x\r\n%s\r\n" % (len(start), start.encode()))
        wait_until(until)
        self.wfile.write(b"%x\r\n%s\r\n0\r\n\r\n" % (len(rest), rest.encode()))

    def log_message(self, *args):
        pass


class MockProvider(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, scripts):
        super().__init__(("127.0.0.1", 0), Exchange)
        self.url, self._scripts = f"http://127.0.0.1:{self.server_port}", scripts
        self.log, self.has_answered_first = [], False
        self.answer, self.awaits = lambda request: {}, lambda: True
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def __exit__(self, *details):
        self.shutdown()
        super().__exit__(*details)

    def handle_error(self, *args):
        """A guess may be hung up on."""

    def prompts(self):
        return [request.prompt for request in self.log if request.prompt not in ("", "first")]

    def run(self, source, options=(), cluster=None, **how):
        script = self._scripts.write(PRELUDE + textwrap.dedent(source))
        how |= {"options": [*options, "--prefetch", "models"], "env": {"PROVIDER": self.url}}
        return self._scripts.submit(cluster, script, **how) if cluster else self._scripts.ahead(script, **how)
