"""The CPU that the script's process spends on a tool call, whatever data is in the tool's reach.

    python benchmarks/tool_calls.py [--python OTHER/bin/python] [--rows 1000000] [CASE...]

Each case's tool is called 200 times, as a side effect. The cost is the main thread's CPU time beyond that of the same
loop in plain Python, and includes writing the record. The finished run is then replayed, and has to print the same.
"""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path
from statistics import mean, median

from lookahead.bench.environment import clear_environment
from lookahead.bench.scratch import scratch_folder

ROWS = "rows = [{{'n': n, 'text': f'row {{n}}', 'tags': []}} for n in range({})]"
TAGS = "sum(len(row['tags']) for row in rows)"
AGENT = "class Agent:\n    def __init__(self): self.rows, self.steps = rows, 0\n" + "".join(
    f"    def step{n}(self, k): self.steps += len(rows[k]) + len(json.dumps(k))\n" for n in range(40)
)
CASES = {  # The data, what the tool does, and what is printed at the end.
    "nothing": ("", "pass", "0"),
    "counter": ("usage = {'calls': 0}", "usage['calls'] += 1", "usage"),
    "history": (ROWS.format(200), "rows.append({'n': k}); rows[-9]['seen'] = k", "rows[-40:]"),
    "small": (ROWS.format(1000), "rows[hash(k) * 3]['tags'].append(k)", TAGS),
    "medium": (ROWS.format(5000), "eval('rows')[k]['tags'].append(k)", TAGS),
    "agent": (ROWS.format(300) + f"\n{AGENT}agent = Agent()", "agent.step7(k)", "agent.steps"),
    "large-read": (ROWS.format("ROWS"), "return rows[k * 99]['text']", "0"),
    "large-append": (ROWS.format("ROWS"), "rows.append({'n': k})", "len(rows)"),
    "large-any": (ROWS.format("ROWS"), "rows[hash(k)]['tags'].append(k)", TAGS),
    "array": ("import numpy; table = numpy.ones((ROWS, 2))", "table[k, 0] = 5", "table.sum()"),
    "frame": ("import pandas; df = pandas.DataFrame({'a': [1.0] * 50_000})", "df.loc[k, 'a'] = 5", "df.a.sum()"),
}
SCRIPT = """
import json, sys, time
from lookahead import tool
ROWS = {rows}
{}

@tool
def act(k):
    {}

times = []
for k in range(200):
    began = time.clock_gettime(time.CLOCK_THREAD_CPUTIME_ID)
    act(k)
    times.append(time.clock_gettime(time.CLOCK_THREAD_CPUTIME_ID) - began)
print(json.dumps(times), file=sys.stderr)
print({})
"""


def run(command, folder):
    """Its output, and the CPU time of each call."""
    done = subprocess.run(command, env=os.environ | {"LOOKAHEAD_STATE": folder}, capture_output=True, text=True)
    times = [json.loads(line) for line in done.stderr.splitlines() if line.startswith("[")]
    return done.stdout if done.returncode == 0 else "parked", times[0] if times else []


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--python", default=sys.executable, help="one that has the lookahead to be measured")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    options = parser.parse_args()
    print(f"{'added cpu ms':14}{'median':>8}{'mean':>8}{'first':>8}  replay")
    for name in options.cases:
        with scratch_folder() as folder:
            (path := Path(folder, "script.py")).write_text(SCRIPT.format(*CASES[name], rows=options.rows))
            ahead = [options.python, "-m", "lookahead", "run", "--run-id", "r", str(path)]
            (answer, plain), (_, ours) = run([options.python, str(path)], folder), run(ahead, folder)
            again, _ = run(ahead, folder)
        verdict = again if again == "parked" else "right" if again == answer else "WRONG"
        costs = [(kind(ours) - kind(plain)) * 1000 for kind in (median, mean, lambda times: times[0])]
        print(f"{name:14}{''.join(f'{cost:8.2f}' for cost in costs)}  {verdict}", flush=True)


if __name__ == "__main__":
    clear_environment()
    main()
