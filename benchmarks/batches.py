"""Times a large batch on a cluster: its submit, its status, its results and its deletion.

    python benchmarks/batches.py DIR/cluster.toml [ROWS] [RUN]

It lets about RUN rows run, 2,000 by default, and then cancels the rest. Use a cluster made for this.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from lookahead import Client
from lookahead.bench.environment import clear_environment
from lookahead.core.polling import holds_within


def timed(name, *words):
    began = time.monotonic()
    command = [sys.executable, "-m", "lookahead", words[0], "--cluster", sys.argv[1], *map(str, words[1:])]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, name
    print(f"{name}: {time.monotonic() - began:.1f} s, {usage.ru_maxrss / 1024:.0f} MiB", flush=True)


def main(rows=100_000, run=2000):
    client, name = Client(sys.argv[1]), f"timed-{os.urandom(4).hex()}"
    with tempfile.TemporaryDirectory() as folder:
        (script := Path(folder, "code", "echo.py")).parent.mkdir()
        script.write_text("import sys\nprint(*sys.argv[1:])\n")
        with open(file := Path(folder, "rows.jsonl"), "w") as lines:
            for number in range(rows):
                print(json.dumps({"id": number, "question": os.urandom(80).hex()}), file=lines)
        for step in "submit", "the same again":
            timed(step, "submit", "--each", file, "--batch", name, script, "{id}", "{question}")
    began = time.monotonic()
    assert holds_within(3600, lambda: client.batch(name).count("succeeded") >= run, 1)
    print(f"running: {client.batch(name).count('succeeded') / (time.monotonic() - began):.0f} rows a second")
    timed("list --batches", "list", "--batches")
    if run < rows:
        timed("cancel", "cancel", "--batch", name)
    timed("results", "results", name, "--json")
    for result in client.results(name):
        if result.run.state == "finished":
            assert result.stdout.decode() == "{id} {question}\n".format(**result.input)
    timed("delete", "delete", "--force", "--batch", name)


if __name__ == "__main__":
    clear_environment()
    main(*map(int, sys.argv[2:]))
