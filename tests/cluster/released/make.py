"""Fills a store with runs in every state, using a released lookahead, and writes it to `RELEASE.sql.gz` here.

From 0.3.0 on, it writes that release's own backup and cluster.toml instead: `RELEASE.backup` and `RELEASE.toml`.
From 0.4.0 on, the finished runs are sealed.

/path/to/that/release/bin/python tests/cluster/released/make.py RELEASE
"""

import gzip
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psycopg

from lookahead import Client
from lookahead.cluster import control, layout, programs
from lookahead.sim.process import Simulator

SECRET = "the-secret-of-the-stored-cluster"
SCRIPT = """
import json, os, random, sys, time, urllib.request
from lookahead import tool

def post(path, body):
    headers = {"Authorization": "Bearer " + sys.argv[1], "Content-Type": "application/json"}
    request = urllib.request.Request(os.environ["AGENT_URL"] + path, json.dumps(body).encode(), headers)
    return json.load(urllib.request.urlopen(request))

@tool(prefetch=True, quota="model")
def ask(prompt):
    return post("/v1/chat/completions", {"messages": [{"role": "user", "content": prompt}], "temperature": 1})

@tool
def notify(text):
    post("/tools/notify", {"channel": "log", "text": text})

answers = [ask(f"question {number}")["choices"][0]["message"]["content"] for number in range(3)]
print(len(answers), answers[0][:20], random.random(), flush=True)
notify("asked")
print("told", flush=True)
if sys.argv[1] in ("running", "cancelled"):
    time.sleep(float(os.environ.get("HOLD", 0)))
print("ended")
sys.exit(3 if sys.argv[1] == "exited" else 0)
"""


def wait_until(condition):
    while not condition():
        time.sleep(0.1)


def fill(config, folder, sim):
    client = Client(config.path)
    (folder / "script.py").write_text(SCRIPT)
    (folder / "plain.py").write_text("import os\nprint(os.environ['WORD'])\nprint('ended')\n")

    def submit(name):
        return client.submit(folder / "script.py", [name], run_id=name, env={"AGENT_URL": sim.url})

    def kill(name):
        os.killpg(next(node["pid"] for node in control.ps(config) if node["name"] == name), signal.SIGKILL)
        control.stop(config, name)

    client.wait(submit("finished")), client.wait(submit("exited"))
    if sys.argv[1] >= "0.4.0":
        with psycopg.connect(config.conninfo(), autocommit=True) as store:
            wait_until(lambda: not store.execute("SELECT FROM lookahead.runs WHERE object IS NULL").rowcount)
    sim.script(["hold"], run="parked", tool="notify")
    submit("parked")
    wait_until(lambda: len(sim.log("parked")) == 4)
    kill("gateway1")
    control.start(config, "gateway1")
    client.wait("parked")
    for name in ("running", "cancelled"):
        submit(name)
        wait_until(lambda name=name: b"told" in client.logs(name)[0])
    client.cancel("cancelled")
    kill("runner1")
    client.submit(folder / "plain.py", run_id="queued", env={"WORD": "sealed"})
    kill("gateway1")


with tempfile.TemporaryDirectory() as top, Simulator(latency={"ask": 0.2}) as simulator:
    os.chmod(top, 0o711)
    os.environ["HOLD"] = "1000"
    path = Path(layout.create(Path(top, "cluster"), runners=1, gateways=1).path)
    haste = "seal_after_minutes = 0.001\n" if sys.argv[1] >= "0.4.0" else ""
    path.write_text(haste + path.read_text().replace(Client(path)._backend.config.secret, SECRET))
    cluster = Client(path)._backend.config
    try:
        control.up(cluster)
        Path(top, "work").mkdir()
        fill(cluster, Path(top, "work"), simulator)
        if sys.argv[1] >= "0.3.0":
            from lookahead.cluster.backup import backup

            backup(cluster, Path(__file__).with_name(f"{sys.argv[1]}.backup"))
            Path(__file__).with_name(f"{sys.argv[1]}.toml").write_text(path.read_text())
            sys.exit()
        options = ["--schema=lookahead", "--no-owner", "--inserts", cluster.conninfo()]
        dump = subprocess.check_output([programs.postgres_folder() / "pg_dump", *options])
    finally:
        control.down(cluster, 0)
statements = b"".join(line for line in dump.splitlines(keepends=True) if not line.startswith(b"\\"))
Path(__file__).with_name(f"{sys.argv[1]}.sql.gz").write_bytes(gzip.compress(statements, mtime=0))
