"""Users who submit, follow, cancel, retry and settle runs, and write down all that they send and get."""

import base64
import http.client
import itertools
import json
import os
import random
import re
import subprocess
import threading
import time
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path

from nodes import LOOKAHEAD

SCRIPTS = Path(__file__).parent / "scripts"
MIX = {"fan": 8, "branches": 6, "votes": 5, "chain": 4, "gathered": 4, "ledger": 4, "printed": 3, "files": 3}
MIX |= {"commands": 3, "pool": 2, "tasks": 2, "flaky": 1}
WAYS = {"plain": 5, "followed": 4, "repeated": 3, "command": 3, "cancelled": 3, "retried": 2, "batch": 1}
LOOKUPS = ["GET */search/*", "GET */value/*", "GET */flaky/*"]
HOOK_KEY = b"a key that signs the callbacks.."
ENDS = ("finished", "failed", "cancelled")
NETWORK = (OSError, http.client.HTTPException)


def code(script, is_mended=False):
    text = (SCRIPTS / f"{script}.py").read_text()
    text = text.replace("IS_MENDED = False", f"IS_MENDED = {is_mended}")
    return {f"{script}.py": text, "kit.py": (SCRIPTS / "kit.py").read_text()}


class Team:
    """Teams number their runs alike, so their ids collide. A label is unique."""

    def __init__(self, name, token, urls, server, shared, note):
        self.name, self.token, self.urls, self.server, self.shared = name, token, urls, server, shared
        self._note, self.numbers, self.runs, self.deadline = note, itertools.count(1), [], float("inf")

    def note(self, event, **fields):
        self._note(event, team=self.name, **fields)

    def open(self, method, path, body=None, timeout=12):
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"{random.choice(self.urls)}/v1{path}", data, headers, method=method)
        return urllib.request.urlopen(request, timeout=timeout)

    def api(self, method, path, body=None, is_json=True):
        """Repeat a request at any gateway until it is answered, as the manual allows."""
        while time.time() < self.deadline:
            try:
                try:
                    with self.open(method, path, body) as reply:
                        text = reply.read().decode()
                        return reply.status, json.loads(text) if is_json else text
                except urllib.error.HTTPError as error:
                    if error.code not in (429, 503):
                        return error.code, {"message": error.read().decode()}
            except NETWORK:
                pass
            time.sleep(0.3)
        raise TimeoutError(f"{method} {path}")

    def must(self, method, path, body=None, **options):
        status, answer = self.api(method, path, body, **options)
        if status >= 300:
            raise RuntimeError(f"{method} {path}: {status} {answer}")
        return answer

    def lookahead(self, *words):
        env = os.environ | {"LOOKAHEAD_URL": ",".join(random.sample(self.urls, 3)), "LOOKAHEAD_TOKEN": self.token}
        options = {"capture_output": True, "text": True, "stdin": subprocess.DEVNULL, "timeout": 900}
        return subprocess.run([*LOOKAHEAD, *words], env=env, **options)

    def plan(self, rng, script=None, size=None, tag=""):
        script, run = script or rng.choices(list(MIX), list(MIX.values()))[0], f"r{next(self.numbers)}"
        label, size = f"{self.name}-{run}{tag}", size or min(2 + int(rng.paretovariate(1.1) * 1.5), 12)
        watch = "watched" if rng.random() < 0.6 and not tag else "unwatched"
        marks = ["models reads=" if rng.random() < 0.75 else "models", *LOOKUPS]
        args = [label, self.server, str(self.shared), str(size), watch]
        return run, script, {"script": f"{script}.py", "args": args, "prefetch": marks, "telemetry": ["* */witness/*"]}

    def submit(self, run, script, request, way):
        began = time.time()
        self.must("POST", "/runs", request | {"id": run, "files": code(script)})
        self.accepted(run, script, request["args"], way, began=began, has_callback="callback" in request)

    def accepted(self, run, script, args, way, **more):
        self.runs.append(run)
        self.note("accepted", run=run, script=script, args=args, way=way, **more)

    def settle(self, shown):
        """Look at the server for the side effect in doubt, as an operator would, and say what is true."""
        found = re.search(r"/act/[\w-]+/\d+/", f"{shown['unknown_call']} {shown['reason']}")
        answer = None
        if found:
            with urllib.request.urlopen(f"{self.server}/seen{found[0]}") as reply:
                answer = json.load(reply)
        body = {"done": bool(answer), "turn": shown["turn"]} | ({"value": answer} if answer else {})
        status, reply = self.api("POST", f"/runs/{shown['id']}/settle", body)
        self.note("parked", run=shown["id"], shown=shown, settlement=body, status=status, reply=reply)
        time.sleep(2 * (status >= 300))

    def finish(self, run):
        while (shown := self.must("GET", f"/runs/{run}?wait=5"))["state"] != "finished":
            if shown["state"] == "parked":
                self.settle(shown)
            elif shown["state"] in ENDS:
                self.note("stopped", run=run, shown=shown)
                self.api("POST", f"/runs/{run}/resume")
                time.sleep(1)
        self.read(run, "ended")

    def read(self, run, event):
        shown = self.must("GET", f"/runs/{run}")
        out, err = (self.must("GET", f"/runs/{run}/{name}", is_json=False) for name in ("stdout", "stderr"))
        listed = self.must("GET", f"/runs/{run}/files") if shown["state"] == "finished" else []
        names = [file["path"] for file in listed if file["path"].endswith((".txt", ".new"))]
        files = {name: self.must("GET", f"/runs/{run}/files/{name}", is_json=False) for name in names}
        self.note(event, run=run, shown=shown, out=out, err=err, files=files)

    def plain(self, rng, **choices):
        run, script, request = self.plan(rng, **choices)
        secret = "whsec_" + base64.b64encode(HOOK_KEY).decode()
        request["callback"] = {"url": f"{self.server}/hook/{request['args'][0]}", "secret": secret}
        self.submit(run, script, request, "plain")
        self.finish(run)

    def followed(self, rng):
        run, script, request = self.plan(rng)
        self.submit(run, script, request, "followed")
        got = b""
        with suppress(*NETWORK), self.open("GET", f"/runs/{run}/stdout?follow=true", timeout=30) as reply:
            while part := reply.read1():
                got += part
        self.note("live", run=run, out=got.decode())
        self.finish(run)

    def repeated(self, rng):
        run, script, request = self.plan(rng)
        body = request | {"id": run, "files": code(script)}
        twin = threading.Thread(target=self.must, args=("POST", "/runs", body))
        twin.start()
        self.submit(run, script, request, "repeated")
        twin.join()
        status, _ = self.api("POST", "/runs", body | {"args": [*request["args"], "more"]})
        self.note("conflict", run=run, status=status)
        self.finish(run)
        self.note("again", run=run, shown=self.must("POST", "/runs", body))

    def command(self, rng):
        run, script, request = self.plan(rng)
        marks = [word for mark in request["prefetch"] for word in ("--prefetch", mark)]
        words = ["--run-id", run, "--wait", "--no-project", *marks, "--telemetry", *request["telemetry"]]
        began = time.time()
        while (done := self.lookahead("submit", *words, SCRIPTS / f"{script}.py", *request["args"])).returncode == 69:
            self.note("unreachable", run=run)
        self.accepted(run, script, request["args"], "command", began=began)
        self.note("waited", run=run, out=done.stdout, err=done.stderr, exit_code=done.returncode)
        self.finish(run)

    def cancelled(self, rng):
        run, script, request = self.plan(rng)
        self.submit(run, script, request, "cancelled")
        time.sleep(rng.uniform(0, 3))
        began = time.time()
        status, reply = self.api("POST", f"/runs/{run}/cancel")
        answered = time.time()
        time.sleep(rng.uniform(1, 4))
        self.note("cancel", run=run, status=status, reply=reply, began=began, answered=answered)
        self.api("POST", f"/runs/{run}/resume")
        self.finish(run)

    def retried(self, rng):
        run, script, request = self.plan(rng, "broken")
        self.submit(run, script, request, "to retry")
        self.finish(run)
        body = {"script": "broken.py", "files": code(script, is_mended=True)}
        began = time.time()
        while (answer := self.api("POST", f"/runs/{run}/retry", body))[0] == 409:
            self.note("retry refused", run=run, reply=answer[1])
            time.sleep(2)
        first, second = answer[1], self.must("POST", f"/runs/{run}/retry", body)
        self.accepted(first["id"], script, request["args"], "retry", began=began, of=run, repeat=second["id"])
        self.finish(first["id"])

    def batch(self, rng):
        name, script, request = self.plan(rng, size=3)
        rows = [f"{request['args'][0]}-{row}" for row in range(1, rng.choice([4, 6, 12]) + 1)]
        rest = request["args"][1:]
        body = request | {"name": name, "files": code(script), "rows": rows, "args": ["{}", *rest], "max_live": 4}
        began = time.time()
        self.must("POST", "/batches", body), self.must("POST", "/batches", body)
        for number, label in enumerate(rows, 1):
            self.accepted(f"{name}.{number}", script, [label, *rest], "row", began=began)
        while True:
            self.must("GET", f"/batches/{name}?wait=3")
            text = self.must("GET", f"/batches/{name}/results", is_json=False)
            results = [json.loads(line) for line in text.splitlines()]
            if all(row["state"] == "finished" for row in results):
                break
            for row in results:
                if row["state"] in ("parked", "failed"):
                    self.finish(row["run"])
            time.sleep(0.5)
        self.note("batch", name=name, rows=rows, results=results, max_live=4)
        for row in results:
            self.read(row["run"], "ended")

    def pry(self, other, rng):
        """Ask for another team's run, by its own id and by the operator's name for it."""
        run = rng.choice(other.runs)
        for method, end in (("GET", ""), ("GET", "/stdout"), ("POST", "/cancel"), ("DELETE", "?force=true")):
            status, _ = self.api(method, f"/runs/team%3A{other.name}%2F{run}{end}", is_json=False)
            self.note("pried", run=run, status=status)
        status, shown = self.api("GET", f"/runs/{run}")
        is_theirs = status == 200 and shown["args"][0].startswith(other.name)
        self.note("pried", run=run, status=200 if is_theirs else 404)
