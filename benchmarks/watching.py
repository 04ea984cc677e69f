"""What it costs a call that replay can skip to have the script's data watched, and whether a resume then gets it back.

    python benchmarks/watching.py [--rows 1000000] [CASE...]

Each case's tool sleeps 20 ms and is called 30 times. The cost is its time beyond that of the same loop in plain Python.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

ROWS = "rows = [{{'n': n, 'text': f'row {{n}}', 'tags': []}} for n in range({})]"
CASES = {  # The data, what the tool does, and what is printed at the end.
    "nothing": ("", "pass", "0"),
    "counter": ("usage = {'calls': 0}", "usage['calls'] += 1", "usage"),
    "history": (ROWS.format(200), "rows.append({'n': k}); rows[-9]['seen'] = k", "rows[-40:]"),
    "small": (ROWS.format(1000), "rows[hash(k) * 3]['tags'].append(k)", "sum(len(row['tags']) for row in rows)"),
    "medium": (ROWS.format(5000), "rows[hash(k) * 9]['tags'].append(k)", "sum(len(row['tags']) for row in rows)"),
    "medium-found": (
        ROWS.format(5000),
        "row = next(row for row in rows if row['n'] == k); row['text'] = 'done'; return row",
        "sum(row['text'] == 'done' for row in rows)",
    ),
    "medium-opaque": (
        ROWS.format(5000),
        "eval('rows')[k]['tags'].append(k)",
        "sum(len(row['tags']) for row in rows)",
    ),
    "large-read": (ROWS.format("ROWS"), "return rows[k * 99]['text']", "0"),
    "large-append": (ROWS.format("ROWS"), "rows.append({'n': k})", "len(rows)"),
    "large-row": (ROWS.format("ROWS"), "rows[k + 500]['tags'].append(k)", "sum(len(row['tags']) for row in rows)"),
    "large-any": (ROWS.format("ROWS"), "rows[hash(k)]['tags'].append(k)", "sum(len(row['tags']) for row in rows)"),
    "array": ("import numpy; table = numpy.ones((ROWS, 2))", "table[k, 0] = 5", "table.sum()"),
    "frame": (
        "import pandas; table = pandas.DataFrame({'a': [1.0] * 50_000})",
        "table.loc[k, 'a'] = 5",
        "table.a.sum()",
    ),
}
SCRIPT = """
import json, os, sys, time
from lookahead import tool
ROWS = {rows}
{}

@tool(prefetch=True)
def act(k):
    time.sleep(0.02), sys.setswitchinterval(0.5)  # No replay restores that, so it shows whether a body ran.
    {}

times = []
for k in range(300, 330):
    began = time.clock_gettime(time.CLOCK_MONOTONIC)
    act(k)
    times.append(time.clock_gettime(time.CLOCK_MONOTONIC) - began)
print(json.dumps(times), "\\nran" * (sys.getswitchinterval() > 0.4), file=sys.stderr)
print({})
"""


def run(command: list[str], folder: str) -> tuple[str, list[float], bool]:
    """Its output, the time of each call, and whether any body ran."""
    done = subprocess.run(command, env=os.environ | {"LOOKAHEAD_STATE": folder}, capture_output=True, text=True)
    times = [line for line in done.stderr.splitlines() if line.startswith("[")]
    return (
        done.stdout if done.returncode == 0 else "parked",
        json.loads(times[0]) if times else [],
        "ran\n" in done.stderr,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    options = parser.parse_args()
    print(f"{'':14}{'median ms':>10}{'all 30, ms':>12}  resumed")
    for name in options.cases:
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
            (path := Path(folder, "script.py")).write_text(SCRIPT.format(*CASES[name], rows=options.rows))
            ahead = [sys.executable, "-m", "lookahead", "run", "--sequential", "--run-id", "r", str(path)]
            (answer, plain, _), (_, watched, _) = run([sys.executable, str(path)], folder), run(ahead, folder)
            again, _, ran = run(ahead, folder)
        how = "parked" if again == "parked" else "WRONG" if again != answer else "right"
        how += ", by running again" * (how == "right" and ran)
        median = (statistics.median(watched) - statistics.median(plain)) * 1000
        print(f"{name:14}{median:10.2f}{(sum(watched) - sum(plain)) * 1000:12.0f}  {how}", flush=True)


if __name__ == "__main__":
    main()
