"""What it costs to save a large folder of noise that a command has made, and to resume when the runner is killed.

    python benchmarks/large_folder.py MEGABYTES [--settings FILE]

Half is in files of 50 KB, and half in one file. Another run times steps that each wait for the store.
"""

import argparse
import os
import re
import signal
import statistics
import tempfile
import time
from pathlib import Path

from lookahead import Client
from lookahead.bench.environment import clear_environment
from lookahead.chaos.controls import Operator
from lookahead.cluster import layout

LARGE = '''
import os, subprocess, sys, time
MAKE = """
import os, sys, time
for n in range(int(sys.argv[1]) * 10):
    os.makedirs(f"repo/{n // 200}", exist_ok=True)
    for path in f"repo/{n // 200}/{n}", "repo/large":
        with open(path, "ab") as file:
            file.write(os.urandom(50_000))
print(time.time())
"""
def sh(command):
    return subprocess.check_output(command, shell=True)
made = float(subprocess.check_output([sys.executable, "-c", MAKE, sys.argv[1]]))
saved, steps = time.time(), []
for step in range(11):
    began = time.time()
    sh("echo more >> repo/0/0")
    steps.append(time.time() - began)
before = sh(SUM := "find repo -type f | sort | xargs cksum | cksum")
print(made, saved, sorted(steps)[5], flush=True)
while not os.path.exists(sys.argv[2]):
    time.sleep(0.1)
print(float(sh("date +%s.%N")))
assert sh(SUM + "; rm -r repo") == before
'''
NEIGHBOUR = """
import os, subprocess, sys, time
while not os.path.exists(sys.argv[1]):
    began = time.time()
    subprocess.run("true")
    print(began, time.time() - began, flush=True)
    time.sleep(0.02)
"""


def peak_megabytes(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def output(client, run, lines):
    while len(found := client.logs(run)[0].splitlines()) < lines:
        assert client.show(run).state in ("queued", "running"), client.wait(run)
        time.sleep(0.2)
    return [[*map(float, line.split())] for line in found]


def spread(times):
    times = sorted(times) or [0]
    return f"median {statistics.median(times) * 1000:.0f} ms, p99 {times[len(times) * 99 // 100] * 1000:.0f} ms"


def measure(cluster, top, megabytes):
    client, nodes = Client(cluster.config), cluster.nodes()
    (code := top / "code").mkdir()
    (code / "large.py").write_text(LARGE)
    (code / "neighbour.py").write_text(NEIGHBOUR)
    client.submit(code / "neighbour.py", [str(top / "saved")], run_id="neighbour")
    output(client, "neighbour", 20)
    client.submit(code / "large.py", [str(megabytes), str(top / "killed")], run_id="large")
    [(made, saved, step)] = output(client, "large", 1)
    (top / "saved").touch()
    steps = output(client, client.wait("neighbour").run.id, 1)
    print(f"saving: {saved - made:.1f} s; a later command that changes one file: {step * 1000:.0f} ms")
    print("the other run's steps before:", spread(took for began, took in steps if began < made))
    print("and during the save:", spread(took for began, took in steps if made <= began < saved))
    [place] = client.record("large").places.values()
    print("peak MB:", {name: peak_megabytes(nodes[name]["pid"]) for name in (place.runner, "gateway1")})
    os.kill(nodes[place.runner]["pid"], signal.SIGKILL)
    killed = time.time()
    while client.show("large").epoch == 1:
        time.sleep(0.1)
    (top / "killed").touch()
    result = client.wait("large")
    assert result.code == 0, result
    print(f"from the kill to the next new command: {float(result.stdout.split()[-1]) - killed:.1f} s; files are equal")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("megabytes", type=int)
    parser.add_argument("--settings", type=Path, help="A file to append to cluster.toml, as for [object_store].")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as top:
        cluster = Operator(Path(top, "cluster"))
        layout.create(cluster.folder, runners=2, gateways=1)
        with open(cluster.config, "a") as file:
            file.write(options.settings.read_text() if options.settings else "")
        try:
            cluster._cluster("up")
            measure(cluster, Path(top), options.megabytes)
        finally:
            cluster._cluster("down", "--timeout=0")


if __name__ == "__main__":
    clear_environment()
    main()
