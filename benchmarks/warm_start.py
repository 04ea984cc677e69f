"""Time from submit to a script's first line of work, and its private memory, with and without warm libraries.

python benchmarks/warm_start.py DIR/cluster.toml [REPEATS]        # a cluster on this machine, with one runner
"""

import statistics
import subprocess
import sys
import tempfile
import time
import uuid
from pathlib import Path

from lookahead import Client
from lookahead.bench.environment import clear_environment

REPEATS = 11
LIBRARIES = {
    "nothing": ("import os", "pass"),
    "httpx": ("import httpx", "httpx.Client()"),
    "openai": ("import openai", "openai.OpenAI(api_key='none', base_url='http://127.0.0.1:1').chat.completions"),
}
SCRIPT = """{imports}
import gc, time
{use}
ready = time.time()
{extra}
gc.collect()
private = sum(int(line.split()[1]) for line in open("/proc/self/smaps_rollup") if line.startswith("Private_Dirty"))
print(ready, private / 1024, time.time())
"""


def measure(run, script, repeats):
    """The first time until ready, then the medians of that, of private MiB, and of the time that ending takes."""
    rows = []
    for _ in range(1 + repeats):
        began = time.time()
        ready, private, last = map(float, run(script).split())
        rows.append(((ready - began) * 1000, private, (time.time() - last) * 1000))
    return rows[0][0], *(statistics.median(column) for column in zip(*rows[1:], strict=True))


def main(path, repeats=REPEATS):
    client = Client(path)

    def plain(script):
        return subprocess.check_output([sys.executable, script])

    def submitted(script):
        return client.run(script).stdout

    def submitted_by_team(script):
        return client.run(script, run_id=f"team:measured/{uuid.uuid4().hex}").stdout

    print(f"{'library':8} {'how':28} first ms  ready ms  private MiB  ending ms")
    for library, (imports, use) in LIBRARIES.items():
        ways = {
            "python": (plain, imports, ""),
            "fork, library not warm": (submitted, f"if True: {imports}", ""),
            "fork, warm": (submitted, imports, ""),
            "fork, warm, in a sandbox": (submitted_by_team, imports, ""),
            "fork, warm, heap not frozen": (submitted, imports, "gc.unfreeze()"),
        }
        for how, (run, imports, extra) in ways.items():
            with tempfile.TemporaryDirectory() as folder:
                script = Path(folder, "script.py")
                script.write_text(SCRIPT.format(imports=imports, use=use, extra=extra))
                first, ready, private, ending = measure(run, script, int(repeats))
            print(f"{library:8} {how:28} {first:8.0f} {ready:9.0f} {private:12.1f} {ending:10.0f}", flush=True)


if __name__ == "__main__":
    clear_environment()
    main(*sys.argv[1:])
