"""What each fault costs the runs that live through it, with every node on a make-believe machine of its own.

Each script is a chain of model calls through the openai SDK, of which every other is streamed. Needed calls fill three
quarters of a quota that is not cancellable. A run's loss is how much longer it took than its calls, less the usual gaps
between them. Every answer is checked. The faults are those of `lookahead chaos faults`, and need what that needs.

    python benchmarks/fault_table.py                       # the table of journal/the-manual.md
    python benchmarks/fault_table.py unplug:runner --logs  # with the nodes' logs, timed from the fault
"""

import argparse
import math
import random
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from lookahead import Client
from lookahead.bench.environment import clear_environment
from lookahead.chaos import faults
from lookahead.chaos.lab import Lab
from lookahead.chaos.machine import ROUTER, isolated
from lookahead.core.config import Quota
from lookahead.sim.process import Simulator
from lookahead.store.base import Kind

TABLE = "unplug:runner unplug:gateway unplug:primary unplug:zone slow:gateway slow:runner preempt:runner".split()
NOTICEABLE_SECONDS = 0.25
CHAIN = """
import sys, openai
from lookahead import tool
model = openai.OpenAI()

@tool(prefetch=True, quota="model")
def ask(prompt, stream):
    reply = model.chat.completions.create(model="m", messages=[{"role": "user", "content": prompt}], stream=stream)
    if stream:
        return "".join(chunk.choices[0].delta.content or "" for chunk in reply if chunk.choices)
    return reply.choices[0].message.content

answer = "start"
for step in range(int(sys.argv[1])):
    print(answer := ask(f"{step} {answer}", (step + int(sys.argv[2])) % 2 == 1), flush=True)
"""


class Fate(NamedTuple):
    lost: float
    last_delay: float  # When its last step that was noticeably slow ended.
    restarted: bool


def fate_of(client, sim, run, options):
    """Return None if the run did not finish, and exit if it gave a wrong answer."""
    result = client.wait(run)
    if result.run.state != "finished":
        return None
    lines = result.stdout.decode().splitlines()
    served = {(call["args"]["prompt"], call.get("result")): call for call in sim.log(run)}
    steps = [(f"{step} {before}", line) for step, (before, line) in enumerate(pairwise(["start", *lines]))]
    if len(steps) != options.calls or not served.keys() >= set(steps):
        sys.exit(f"{run} gave a wrong answer")
    ends = [served[step]["end"] for step in steps[1:]]
    usual = statistics.quantiles((end - before for before, end in pairwise(ends)), method="inclusive")[0]
    delays = {end: end - before - usual for before, end in pairwise(ends) if end - before > usual + NOTICEABLE_SECONDS}
    return Fate(sum(delays.values()), max(delays, default=0.0), len(client.record(run, [Kind.PLACE]).places) > 1)


def victims(lab, client, fault, runs):
    """Return the nodes that a fault hits. A single runner or gateway is the one with the most runs."""
    if fault.endswith(":runner"):
        return [statistics.mode(at.runner for run in runs for at in client.record(run, [Kind.PLACE]).places.values())]
    if fault.endswith(":gateway"):
        return [statistics.mode(map(lab.owner, runs))]
    return faults.aim(lab, [fault], random.Random())[0][1]


def measure(lab, sim, script, fault, options):
    client = Client(lab.config)
    shipment, runs = client.pack(script), [f"chain{number}-{time.time_ns()}" for number in range(options.scripts)]
    with ThreadPoolExecutor(len(runs)) as pool:  # This starts the runners' interpreters.
        list(pool.map(lambda _: client.run(shipment, ["0", "0"], env=sim.env("warm")), runs))
    for number, run in enumerate(runs):
        client.submit(shipment, [str(options.calls), str(number)], run_id=run, env=sim.env(run))
        time.sleep(2 * options.seconds / len(runs))
    for run in runs:
        while len(sim.log(run)) < 3:
            time.sleep(0.05)
    nodes, began = victims(lab, client, fault, runs), time.time()
    with ExitStack() as held, ThreadPoolExecutor(len(runs)) as pool:
        held.enter_context(faults.KINDS[fault.partition(":")[0]].apply(lab, nodes))
        if options.hold:
            time.sleep(options.hold)
            held.close()
        fates = list(filter(None, pool.map(lambda run: fate_of(client, sim, run, options), runs)))
    lost = [fate.lost for fate in fates if fate.lost]
    over = max([began, *(fate.last_delay - options.seconds for fate in fates)]) - began
    counts = len(lost), sum(fate.restarted for fate in fates), len(runs) - len(fates)
    seconds = f"{statistics.median(lost or [0]):.1f}, {max(lost, default=0):.1f}"
    print("|", " | ".join(map(str, (fault, *counts, seconds, f"{over:.1f}"))), "|", flush=True)
    if options.logs:
        print(f"{' '.join(nodes)}:", *log_lines(lab, began, over + 1), sep="\n")


def log_lines(lab, began, seconds):
    found = []
    for path in (lab.folder / "logs").glob("*.log"):
        for line in path.read_text(errors="replace").splitlines():
            with suppress(ValueError):
                found.append((datetime.fromisoformat(line[:23]).timestamp() - began, path.stem, line[24:160]))
    return [f"{at:6.2f} {node} {text}" for at, node, text in sorted(found) if 0 <= at <= seconds]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("faults", nargs="*", default=TABLE, metavar="FAULT")
    parser.add_argument("--scripts", type=int, default=60)
    parser.add_argument("--calls", type=int, default=14, help="in each script; at least 4")
    parser.add_argument("--seconds", type=float, default=2.4, help="that each call takes")
    parser.add_argument("--nodes", type=int, default=6, help="gateways, and as many runners")
    parser.add_argument(
        "--hold", type=float, help="seconds after which the fault ends; by default it outlasts the runs"
    )
    parser.add_argument("--logs", action="store_true")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    chosen = [name for pattern in options.faults for name in faults.matching(pattern)]
    if not options.inside:
        with tempfile.TemporaryDirectory() as scratch:
            command = [sys.executable, __file__, *sys.argv[1:], "--inside", scratch]
            sys.exit(subprocess.run(isolated(command)).returncode)
    (script := options.inside / "chain" / "chain.py").parent.mkdir()
    script.write_text(CHAIN)
    lab = Lab(options.inside / "cluster", options.nodes, options.nodes, Quota(math.ceil(options.scripts / 0.75)))
    lab.start(lab.roles)
    print("| Fault | Runs delayed | Restarted | Parked | Seconds lost: median, most | All at full speed after |")
    with Simulator(ROUTER, latency={"ask": options.seconds}, hang_up="never", output="random") as sim:
        for fault in chosen:
            if unwell := lab.unwell():
                sys.exit(f"not ready: {', '.join(unwell)}")
            measure(lab, sim, script, fault, options)


if __name__ == "__main__":
    clear_environment()
    main()
