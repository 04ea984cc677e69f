"""What lookahead costs where it has little or nothing to gain, from real plain runs paired with real runs under it.

    python benchmarks/overhead.py [CASE...]

Each figure is the median of --pairs pairs, run one after the other. Use a quiet machine.
"""

import argparse
import os
import shlex
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import median
from typing import NamedTuple

from timing import LOOKAHEAD, PLAIN, timed

from lookahead.bench.environment import clear_environment
from lookahead.sim.process import Simulator

SCRIPTS = Path(__file__).resolve().with_name("overhead_scripts")


class Case(NamedTuple):
    command: str
    latency: float = 0.25
    cores: int | None = None
    copies: int = 1
    calls: int = 0  # If given, costs are also reported for one call.


CASES = {
    "start": Case("empty.py"),
    "call": Case("chain.py 2000 0 0", latency=0, calls=2000),
    "call-10ms": Case("chain.py 500 0 0", latency=0.01, calls=500),
    "call-60ms": Case("chain.py 200 0 0", latency=0.06, calls=200),
    "effect": Case("effects.py 2000 http", latency=0, calls=2000),
    "function-effect": Case("effects.py 2000 function", calls=2000),
    "tiny-call": Case("tiny_calls.py 20000", calls=20000),
    "chain": Case("chain.py 40 0 0"),
    "long-prompts": Case("payloads.py 40 400 8", calls=40),
    "long-answers": Case("payloads.py 40 0 50000", calls=40),
    "commands": Case("commands.py 200", calls=200),
    "deadline": Case("rows.py deadline 400000", calls=400_000),
    "logged": Case("rows.py log 20000", calls=20_000),
    "one-core": Case("chain.py 30 0.1 0", cores=1),
    "crowded": Case("chain.py 20 0.04 0", cores=2, copies=20),
    "crowded-naps": Case("naps.py", cores=2, copies=20),
    "big-heap": Case("chain.py 40 0 2048"),
    "cpu-bound": Case("cpu_bound.py", latency=0.01),
    "cpu-bound-one-core": Case("cpu_bound.py", latency=0.01, cores=1),
    "400-calls": Case("pipeline.py 400", latency=0.02, calls=400),
    "4000-calls": Case("pipeline.py 4000", latency=0.02, calls=4000),
}
LOOPS = {
    "clock": 20_000_000,
    "monotonic": 10_000_000,
    "now": 3_000_000,
    "random": 20_000_000,
    "uuid4": 500_000,
    "urandom": 2_000_000,
    "print": 3_000_000,
    "read": 200_000,
    "write": 100_000,
    "log": 500_000,
    "create": 20_000,
    "stat": 500_000,
    "query": 200_000,
    "id": 15_000_000,
    "import": 10_000,
    "deepcopy": 400,
}
CASES |= {name: Case(f"local_work.py {name} {times}", calls=times) for name, times in LOOPS.items()}


def pair(case, url, runner):
    script, *args = case.command.split()
    cores = sorted(os.sched_getaffinity(0))[-case.cores :] if case.cores else None
    how = {"env": {"AGENT_TRACE": os.devnull, "PYTHONUNBUFFERED": ""}, "copies": case.copies, "cores": cores}
    plain, ahead = (timed([*program, SCRIPTS / script, *args], url, **how) for program in (PLAIN, runner))
    if plain.code or (ahead.code, ahead.stdout) != (0, plain.stdout):
        sys.exit(f"WRONG: {case.command}\n{plain.stderr}{ahead.stderr}")
    return plain.seconds, ahead.seconds, plain.cpu, ahead.cpu


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", help=f"any of {', '.join(CASES)}; default: all")
    parser.add_argument("--runner", type=shlex.split, default=LOOKAHEAD, help="the command put before each script")
    parser.add_argument("--pairs", type=int, default=3)
    options = parser.parse_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(unknown)}")
    print(f"{'case':19} plain s  added ms  ratio (range)      plain cpu s  ratio  added µs a call  cpu µs a call")
    for name in options.cases or CASES:
        case = CASES[name]
        with Simulator(latency=dict.fromkeys(("ask", "notify"), case.latency)) as sim, ProcessPoolExecutor(1) as pool:
            pairs = [pool.submit(pair, case, sim.url, options.runner).result() for _ in range(options.pairs)]
        plain, _, plain_cpu, cpu = map(median, zip(*pairs, strict=True))
        added, ratios = median(two[1] - two[0] for two in pairs), [two[1] / two[0] for two in pairs]
        times = f"{plain:8.2f}{added * 1e3:10.0f}{median(ratios):7.3f} ({min(ratios):.2f}-{max(ratios):.2f})"
        each = f"{added / case.calls * 1e6:17.2f}{cpu / case.calls * 1e6:15.2f}" if case.calls else ""
        print(f"{name:19}{times}{plain_cpu:13.2f}{cpu / plain_cpu:7.2f}{each}", flush=True)


if __name__ == "__main__":
    clear_environment()
    main()
