"""A tool server that shows how far a script was overlapped, with no timing: it answers only whole waves of calls."""

import json
import os
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from support.stalls import launcher

PATIENCE = float(os.environ.get("WAVE_PATIENCE", 20))
TOOLS = """
import json, os, urllib.request
from lookahead import tool
from lookahead.core import marks

def post(path, prompt, reply, server="WAVES"):
    data = json.dumps([prompt, reply]).encode()
    with urllib.request.urlopen(os.environ[server] + path, data) as response:
        return json.load(response)

@tool(prefetch=True, quota="model")
def ask(prompt, reply=None):
    return post("/ask", prompt, reply)

@tool(prefetch=True, quota="model", reads=())
def ask_fixed(prompt, reply=None):
    return post("/ask", prompt, reply)

@tool(prefetch=True, reads=lambda path: path)
def read(path):
    return post("/read", path, None)

@tool(writes=lambda path, text: path)
def write(path, text):
    return post("/write", path, text)

if marks.runtime:  # The first call waits for the snapshot, however quick it is.
    marks.runtime.alone.end()

if late := int(os.environ.get("SNAPSHOT_AFTER", 0)):
    runtime = marks.runtime
    runtime.liaison.must_not_fork = lambda: sum(runtime.journal.ledger.counts.values()) <= late
"""
# Trials, and guesses at a branch that stays undecided, depend on how far apart a wave's answers happen to arrive.
# Whether a tool on a socket is overlapped from its first call depends on how soon the sidecar starts.
UNTIMED = {
    "agent.policy": "PATIENCE *= 1e9",
    "agent.trials": "Trials.is_due = lambda *_: False",
    "script.liaison": "_AGENT_STARTS_IN = 60",
}
# A pass that has seen only some answers of a wave may rightly bet on the rest. So its sure calls start as usual, and
# its doubtful ones wait for a pass that has seen them all.
NO_BETS_WITHIN_A_WAVE = """
class Knowledge(Knowledge):
    def __init__(self, *args):
        super().__init__(*args)
        self.heard, self.saw_part, self.owes_pass = {}, False, False

    def has_part(self):
        return any(len(keys) < int(wave.split()[0]) for wave, keys in self.heard.items())

    def wake_if_whole(self):
        if self.owes_pass and not self.has_part():
            self.is_awake, self.owes_pass = True, False

    def add_result(self, key, parts):
        if wave := parts[0].head and dict(parts[0].head.headers).get("Wave"):
            self.heard.setdefault(wave, set()).add(key)
        super().add_result(key, parts)
        self.wake_if_whole()

    def fall_asleep(self):
        super().fall_asleep()
        self.saw_part, self.owes_pass = self.has_part(), False

    def take_report(self, report):
        from lookahead.agent import policy

        is_outdated = super().take_report(report)
        self.owes_pass = has_bets = self.saw_part and any(odds < policy.SURE for _, odds in report.wanted.values())
        self.wake_if_whole()
        return is_outdated or has_bets
"""


class Waves(ThreadingHTTPServer):
    """`ask` is answered once as many calls wait as the next wave has. After the last wave, calls do not wait."""

    request_queue_size = 512
    daemon_threads = True

    def __init__(self, waves=()):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.asked, self.files, self.stalled = [], {}, None
        self._ends = [sum(waves[: index + 1]) for index in range(len(waves))]
        self._changed, self.answering = threading.Condition(), threading.local()
        # The same files on another port, for side effects that must not count as changing the model's server.
        self._files = ThreadingHTTPServer(("127.0.0.1", 0), lambda sock, peer, _: _Handler(sock, peer, self))
        self.env = {"WAVES": self.url, "FILES": f"http://127.0.0.1:{self._files.server_port}"}
        for server in self, self._files:
            threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()

    def __exit__(self, *details):
        for server in self, self._files:
            server.shutdown()
            server.server_close()

    def handle_error(self, request, address):
        pass  # A dropped guess has hung up.

    def ask(self, prompt, reply):
        with self._changed:
            self.asked.append(prompt)
            end = next((end for end in self._ends if end >= len(self.asked)), 0)
            if end:
                self.answering.wave = f"{end - max(one for one in [0, *self._ends] if one < end)} calls up to {end}"
            self._changed.notify_all()
            if not self._changed.wait_for(lambda: self.stalled or len(self.asked) >= end, PATIENCE):
                self.stalled = f"waited for {end} calls, and got {self.asked}"
                self._changed.notify_all()
        return f"<{prompt}>" if reply is None else reply


class _Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        first, second = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.path == "/write":
            self.server.files[first] = second
        answer = self.server.ask(first, second) if self.path == "/ask" else self.server.files.get(first, first.upper())
        body = json.dumps(answer).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        if wave := vars(self.server.answering).pop("wave", None):
            self.send_header("Wave", wave)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *args):
        pass


def check_waves(scripts, source, waves, *args, **kwargs):
    """The script prints what it does under plain Python, its calls come in these waves, and few others are made."""
    return check_server(scripts, source, lambda plain: Waves(waves), *args, **kwargs)


def check_server(scripts, source, server_for, snapshot_after=0, wasted=0, stdin="", timed=False, options=()):
    """The same for any such server, which is made from the prompts of a plain run. Returns what it was asked."""
    scripts.write(TOOLS, "wave_tools.py")
    script = scripts.write("from wave_tools import ask, read, write\n" + source)
    with Waves() as plain_server:
        plain = scripts.plain(script, env=plain_server.env, stdin=stdin)
    assert plain.code == 0, plain.stderr
    with server_for(plain_server.asked) as server:
        env = {**server.env, "SNAPSHOT_AFTER": str(snapshot_after), "LOOKAHEAD_DEBUG": "1"}
        # A wrong guess may be hung up on, and then its wave would never be whole.
        untimed = UNTIMED | ({} if wasted else {"agent.knowledge": NO_BETS_WITHIN_A_WAVE})
        program = {} if timed else {"program": launcher(scripts.changes | untimed)}
        ahead = scripts.ahead(script, options=["--run-id=waves", *options], env=env, stdin=stdin, **program)
    assert (ahead.code, ahead.stdout) == (0, plain.stdout), ahead.stderr
    unneeded = len(server.asked) - len(plain_server.asked)
    if server.stalled or unneeded > wasted:
        why = scripts.cli("explain", "waves").stdout
        raise AssertionError(f"{server.stalled or server.asked}\n{why}")
    return server.asked
