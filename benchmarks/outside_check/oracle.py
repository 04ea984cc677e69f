"""Plain Python, run on the answers that a cluster's run says it consumed."""

import json
import os
import subprocess
import sys
import tempfile
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from clients import code
from server import document, events, identify


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        kind, label = identify(self.path, body)
        left, effects, values = self.server.trials[label]
        # An answer serves once, and only for a request that equals the one which the real server answered with it.
        call = next((call for call in left if (call["path"], call["body"]) == (self.path, body)), None)
        status, text = 418, "no such answer"
        if call:
            left[:] = [other for other in left if other is not call]
            status, text = call["status"], call["answer"]
        if kind == "act":
            effects.append((self.path, body))
            values[body.get("name")] = body.get("value")
        elif call and kind == "value":  # What the script's own writes have left, so that a stale read shows.
            text = f"{call['serial']} {values.get(self.path.split('/')[3], 'unset')}"
        elif call and kind == "model":
            text = "".join(events(text)) if body.get("stream") else document(text)
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    do_GET = do_POST

    def log_message(self, *_):
        pass


class Oracle(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, port):
        super().__init__(("127.0.0.1", port), Handler)
        self.trials, self.known, self.locks = {}, {}, {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def run(self, accepted, calls):
        label = accepted["args"][0]
        key = json.dumps([accepted, [(call["path"], call["body"], call["answer"]) for call in calls]])
        with self.locks.setdefault(label, threading.Lock()):
            if key not in self.known:
                self.known[key] = self._run(label, accepted, calls)
        return self.known[key]

    def _run(self, label, accepted, calls):
        _, effects, _ = self.trials[label] = list(calls), [], {}
        team, script = accepted["team"], accepted["script"]
        env = {"PATH": os.environ["PATH"], "TEAM_API_KEY": "" if team == "operator" else f"the key of team {team}"}
        with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as shared:
            for name, text in code(script, is_mended=accepted["way"] == "retry").items():
                Path(folder, name).write_text(text)
            args = [label, f"http://127.0.0.1:{self.server_port}", shared, accepted["args"][3], "unwatched"]
            words = [sys.executable, f"{script}.py", *args]
            done = subprocess.run(words, cwd=folder, env=env, capture_output=True, text=True)
            files = {path.name: path.read_text() for path in Path(folder).glob("*.txt")}
            outside = "".join(path.read_text() for path in Path(shared).iterdir())
        results = {"out": done.stdout, "err": done.stderr, "exit_code": done.returncode}
        return results | {"files": files, "shared": outside, "effects": effects}
