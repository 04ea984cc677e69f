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
    "tiny-call": Case("tiny_calls.py 20000", calls=20000),
    "chain": Case("chain.py 40 0 0"),
    "one-core": Case("chain.py 30 0.1 0", cores=1),
    "crowded": Case("chain.py 20 0.04 0", cores=2, copies=20),
    "big-heap": Case("chain.py 40 0 2048"),
    "cpu-bound": Case("cpu_bound.py", latency=0.01),
    "cpu-bound-one-core": Case("cpu_bound.py", latency=0.01, cores=1),
    "deepcopy": Case("local_work.py deepcopy"),
    "clock": Case("local_work.py clock"),
    "400-calls": Case("pipeline.py 400", latency=0.02, calls=400),
    "4000-calls": Case("pipeline.py 4000", latency=0.02, calls=4000),
}


def pair(case, url, runner):
    script, *args = case.command.split()
    cores = sorted(os.sched_getaffinity(0))[-case.cores :] if case.cores else None
    how = {"env": {"AGENT_TRACE": os.devnull}, "copies": case.copies, "cores": cores}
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
    print(f"{'case':20} plain s   took s   ratio  added ms  plain cpu s  cpu s   ratio  added ms a call  cpu ms a call")
    for name in options.cases or CASES:
        case = CASES[name]
        with Simulator(latency={"ask": case.latency}) as sim, ProcessPoolExecutor(1) as pool:
            pairs = [pool.submit(pair, case, sim.url, options.runner).result() for _ in range(options.pairs)]
        plain, took, plain_cpu, cpu = map(median, zip(*pairs, strict=True))
        each = f"{(took - plain) / case.calls * 1e3:17.3f}{cpu / case.calls * 1e3:15.2f}" if case.calls else ""
        times = f"{plain:8.2f}{took:9.2f}{took / plain:7.3f}x{(took - plain) * 1e3:10.0f}"
        print(f"{name:20}{times}{plain_cpu:13.2f}{cpu:7.2f}{cpu / plain_cpu:7.2f}x{each}", flush=True)


if __name__ == "__main__":
    main()
