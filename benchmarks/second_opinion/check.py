"""A second check of the promises, which shares no code with `lookahead chaos` or the simulators.

    python benchmarks/second_opinion/check.py load RECORD --cluster cluster.toml --host HOST --seconds 200
    python benchmarks/second_opinion/check.py judge RECORD --quota 60

Inject faults while `load` runs. It is the model, the tool server and the clients, so leave its machine alone. Unlike
`chaos`, it never submits a run again once that was acknowledged, and its script keeps no trace: the judge has only what
the clients were told and what the server saw.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import pairwise
from pathlib import Path

from lookahead.bench.environment import clear_environment
from lookahead.client import Client, Unreachable
from lookahead.core.errors import PARKED, UsageError

SCRIPT = Path(__file__).resolve().with_name("script") / "agent.py"
KINDS = "request", "request", "command", "request", "socket"
PATIENCE_SECONDS = 180


def serve(host, port, answer):
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            data = json.dumps(answer(self.path, json.loads(self.rfile.read(int(self.headers["Content-Length"])))))
            self.wfile.write(f"HTTP/1.1 200 OK\r\nContent-Length: {len(data)}\r\n\r\n{data}".encode())

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024

        def handle_error(self, request, address):
            """Clients are killed in mid-request."""

    server = Server((host, port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


def load(options):
    calls, runs, board = [], {}, {}

    def answer(path, request):
        """Every answer is random. A model call holds its slot to the end, whether or not its client stays."""
        calls.append(call := {**request, "path": path, "start": time.time(), "result": os.urandom(6).hex()})
        if path == "/read":
            call["result"] = board.get(call["run"])
        time.sleep(random.uniform(0.2, 1.0) if path == "/ask" else 0.6 if path == "/effect" else 0.2)
        if path == "/effect":
            board[call["run"]] = call["text"]
        call["end"] = time.time()
        return call["result"]

    url = f"http://{options.host}:{serve(options.host, options.port, answer)}"
    client, calm = Client(options.cluster), time.time() + options.seconds
    folder = client.pack(SCRIPT)

    def again(action, *arguments, **keywords):
        while True:
            try:
                return action(*arguments, **keywords)
            except Unreachable:
                time.sleep(0.5)

    def settle(name, ending):
        """Look the side effect up at the server by its call id, as an operator would."""
        time.sleep(max(2, calm - time.time()))
        now = again(client.show, name)
        if now.state == "parked" and now.ending.park:
            sent = [call for call in calls if call.get("id") and call["id"] == now.ending.park.call_id]
            again(client.settle, name, bool(sent), *(call["result"] for call in sent[:1]))
            ending["settled"] = "done" if sent else "not done"

    def follow(name, run):
        try:
            again(client.submit, folder, [url, name, *run["args"]], run_id=name)
            run["acknowledged"] = time.time()
            while len(run["endings"]) < 5:
                result = again(client.wait, name)
                ending = {"code": result.code, "stdout": result.stdout.decode(), "stderr": result.stderr.decode()}
                park = result.run.ending and result.run.ending.park
                run["endings"].append(ending := ending | {"at": time.time(), "park": park and park._asdict()})
                if result.code != PARKED:
                    break
                settle(name, ending)
        except UsageError as error:
            run["error"] = repr(error)

    threads, batch = [], os.urandom(3).hex()
    while time.time() < calm:
        number = len(runs)
        args = [KINDS[number % len(KINDS)], "3" if number % 2 else "1"]
        runs[name := f"second-{batch}-{number}"] = {"args": args, "sent": time.time(), "endings": []}
        threads.append(threading.Thread(target=follow, args=[name, runs[name]], daemon=True))
        threads[-1].start()
        time.sleep(1 / options.rate)
    for thread in threads:
        thread.join(max(0, calm + PATIENCE_SECONDS - time.time()))
    for name, run in runs.items():
        try:
            run["reread"] = client.logs(name)[0].decode()
        except UsageError as error:
            run["error"] = repr(error)
    options.record.write_text(json.dumps({"runs": runs, "calls": calls}))


def judge(options):
    record = json.loads(options.record.read_text())
    served, replies, plain_effects = defaultdict(list), {}, defaultdict(list)
    for call in record["calls"]:
        served[call["run"]].append(call)

    def answer(path, request):
        made = plain_effects[request["run"]]
        if path == "/read":
            return made[-1]
        if path == "/effect":
            made.append(request["text"])
        return replies[request["run"]][path].pop(0)

    url = f"http://127.0.0.1:{serve('127.0.0.1', 0, answer)}"

    def faults(name):
        run = record["runs"][name]
        if "error" in run or not run["endings"] or run["endings"][-1]["code"] not in (0, 1, 2):
            yield f"lost or unfinished: {run}"
            return
        *parks, last = run["endings"]
        lines = [line.split() for line in last["stdout"].splitlines()]
        asked = [tuple(line[1:]) for line in lines if line[0] == "asked"]
        asks = [call for call in served[name] if call["path"] == "/ask"]
        effects = [call for call in served[name] if call["path"] == "/effect"]
        if extra := Counter(asked) - Counter((call["prompt"], call["result"]) for call in asks):
            yield f"it used answers that the server did not send, or one twice: {extra}"
        replies[name] = {"/ask": [result for _, result in asked], "/effect": [call["result"] for call in effects]}
        with tempfile.TemporaryDirectory() as empty:
            command = [sys.executable, "-B", SCRIPT, url, name, *run["args"]]
            env = os.environ | {"DRAWN": lines[0][1] if lines else ""}
            plain = subprocess.run(command, cwd=empty, env=env, capture_output=True, text=True)
        if (plain.stdout, plain.stderr, plain.returncode) != (last["stdout"], last["stderr"], last["code"]):
            yield f"plain Python gives {plain.returncode} {plain.stdout!r} {plain.stderr[-200:]!r}, and the run {last}"
        if plain_effects[name] != [call["text"] for call in effects]:
            yield f"plain Python makes {plain_effects[name]}, and the server got {effects}"
        if any(later["start"] < one["end"] for one, later in pairwise(effects)):
            yield "side effects overlapped"
        if run["reread"] != last["stdout"] or not all(last["stdout"].startswith(park["stdout"]) for park in parks):
            yield "output was shown, and later changed"
        for park in parks:
            made = [call for call in effects if call["start"] < park["at"]]
            named = [place for place, call in enumerate(effects) if call["id"] == (park["park"] or {}).get("call_id")]
            if "settled" in park and (not named or len(made) - named[0] not in (0, 1)):
                yield f"it parked on a call other than the side effect in doubt: {park}"
        made, consumed = 0, {}
        for line in lines:
            made += line[0] == "made"
            if line[0] == "asked" and made < len(effects):
                consumed[line[1]] = effects[made]["start"]
        for call in asks:
            if (late := call["start"] - consumed.get(call["prompt"], float("inf"))) > 0:
                yield f"{call['prompt']} was asked at {call['start']:.1f}, {late:.1f} s after it was consumed"

    with ThreadPoolExecutor(4) as pool:
        found = [
            line for lines in pool.map(lambda n: [f"{n}: {f}" for f in faults(n)], record["runs"]) for line in lines
        ]
    asks = [call for call in record["calls"] if call["path"] == "/ask"]
    held = peak = 0
    for _, change in sorted(edge for call in asks for edge in [(call["start"], 1), (call.get("end", 1e99), -1)]):
        peak = max(peak, held := held + change)
    if peak > options.quota:
        found.append(f"the server held {peak} calls at once")
    began = min(run["sent"] for run in record["runs"].values())
    for name, run in record["runs"].items():
        for ending in run["endings"]:
            if ending["code"] == PARKED:
                how, why = ending.get("settled", "not settled"), (ending["park"] or {}).get("reason", "")
                print(f"parked at {ending['at'] - began:.0f} s, {how}: {name} {run['args'][0]}: {why[:110]}")
    print(*(f"BROKEN {line}" for line in found), sep="\n")
    counts = dict(Counter(call["path"] for call in record["calls"]))
    print(f"{len(record['runs'])} runs from {began:.0f}, {counts}, peak {peak} of {options.quota}, {len(found)} broken")
    return bool(found)


if __name__ == "__main__":
    clear_environment()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["load", "judge"])
    parser.add_argument("record", type=Path)
    parser.add_argument("--cluster")
    parser.add_argument("--host", default="127.0.0.1", help="this machine, as the nodes reach it")
    parser.add_argument("--port", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=60, help="how long to submit; end the faults within it")
    parser.add_argument("--rate", type=float, default=2, help="runs a second")
    parser.add_argument("--quota", type=int, default=60, help="the cluster's model quota, which is not cancellable")
    options = parser.parse_args()
    sys.exit({"load": load, "judge": judge}[options.action](options))
