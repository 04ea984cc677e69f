"""Time agent scripts under lookahead, check every answer, and compare with plain Python and hand-written asyncio.

    python benchmarks/speedup.py                        # the 12 workloads and their asyncio twins
    python benchmarks/speedup.py debate screening       # some of them
    python benchmarks/speedup.py FOLDER_OR_SCRIPT...    # any scripts that call agent_tools

plain    start-up and local work under plain Python, plus the latency of every call that the script consumed.
         With --paired, a real plain run instead.
ideal    every branch is foreseen, and a call starts once the results that it quotes have arrived.
sure     the same with no guess: a call also waits for each result that can change its arguments, or whether it is
         made. With --sure, which runs the script again several times for each call.
extra    model time beyond the calls that the script consumed.
cpu      of all the product's processes, over that of a plain run (with no latency, unless --paired).
"""

import argparse
import functools
import json
import math
import os
import shlex
import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import geometric_mean

from dependence import needs_of
from rich.console import Console
from rich.table import Column, Table
from timing import LOOKAHEAD, PLAIN, timed

from lookahead.bench import WORKLOADS, scripts_in
from lookahead.bench.environment import clear_environment
from lookahead.bench.judge import judge, read_trace
from lookahead.sim.process import Simulator

TWINS = Path(__file__).resolve().with_name("asyncio_twins")


def measure(script, twin, url, plain_url, options):
    args = [options.task] if options.task else []
    env = {"AGENT_SCALE": str(options.scale), "AGENT_WORK": str(options.work)}
    history = {"LOOKAHEAD_STATE": str(options.state.resolve())} if options.state else {}
    run = timed([*options.runner, script, *args], url, env | history, timeout=options.timeout)
    if options.verbose:
        print(run.stderr, end="", file=sys.stderr)
    row = {"script": script.parent.name if script.stem == "main" else script.stem}
    if run.code:
        return row | {"faults": [f"exit code {run.code}: {run.stderr[-600:]}"]}
    judge_it = functools.partial(judge, script, args, run.stdout, run.trace, run.log, work=options.scale * options.work)
    verdict = judge_it()
    if verdict.faults:
        return row | {"faults": verdict.faults}
    plain = timed([*PLAIN, script, *args], plain_url, env, timeout=options.timeout)
    start_up = read_trace(plain.trace)[0].asked - plain.began
    row |= verdict._asdict() | {"took": run.seconds, "cpu": run.cpu, "plain_cpu": plain.cpu}
    row |= {"plain": plain.seconds if options.paired else start_up + verdict.plain, "ideal": start_up + verdict.ideal}
    if options.sure:
        row["sure"] = start_up, functools.partial(judge_it, needs_of=functools.partial(needs_of, script, args))
    if twin:
        by_hand = timed([*PLAIN, twin, *args], url, env, timeout=options.timeout)
        row["asyncio"] = by_hand.seconds
        if by_hand.stdout != plain.stdout:
            row["faults"] = [f"the asyncio twin's output differs: {by_hand.stderr[-300:]}"]
    return row


def with_bound(row):
    """This takes much CPU, so it waits until every script has been timed."""
    if "sure" not in row:
        return row
    start_up, judge_it = row["sure"]
    return row | {"sure": start_up + judge_it().unguessed}


def figures(rows):
    """Ratios of times are geometric means over the rows. Model time and CPU are summed first."""

    def mean(over, under, most=math.inf):
        ratios = [min(most, row[over] / row[under]) for row in rows if over in row and under in row]
        return geometric_mean(ratios) if ratios else None

    def total(name):
        return sum(row[name] for row in rows)

    return {
        "speedup": mean("plain", "took"),
        "ideal_speedup": mean("plain", "ideal"),
        "of_ideal": mean("ideal", "took"),
        "of_ideal_capped": mean("ideal", "took", 1),
        "of_sure": mean("sure", "took"),
        "of_sure_capped": mean("sure", "took", 1),
        "extra": total("model_spent") / total("model_needed") - 1 if total("model_needed") else None,
        "asyncio_speedup": mean("plain", "asyncio"),
        "over_asyncio": mean("asyncio", "took"),
        "cpu_ratio": total("cpu") / total("plain_cpu"),
    }


COLUMNS = {
    "calls": ("calls", "{}"),
    "plain": ("plain s", "{:.1f}"),
    "took": ("took s", "{:.1f}"),
    "speedup": ("speedup", "{:.2f}x"),
    "ideal_speedup": ("ideal", "{:.2f}x"),
    "of_ideal": ("of ideal", "{:.0%}"),
    "of_sure": ("of sure", "{:.0%}"),
    "extra": ("extra", "{:.0%}"),
    "asyncio_speedup": ("asyncio", "{:.2f}x"),
    "over_asyncio": ("over it", "{:.2f}x"),
    "cpu": ("cpu s", "{:.1f}"),
    "cpu_ratio": ("cpu", "{:.2f}x"),
}


def report(rows):
    right = [row for row in rows if not row["faults"]]
    summary = figures(right) if right else {}
    table = Table("script", *(Column(title, justify="right") for title, _ in COLUMNS.values()), box=None)
    for row in [*(row | figures([row]) for row in right), {"script": "all", **summary}]:
        cells = ("" if row.get(name) is None else form.format(row[name]) for name, (_, form) in COLUMNS.items())
        table.add_row(row["script"], *cells)
    Console(width=140).print(table)
    for row in rows:
        for fault in row["faults"][:3]:
            print(f"WRONG {row['script']}: {fault}")
    rounded = {name: round(value, 3) for name, value in summary.items() if value is not None}
    print(json.dumps({"scripts": len(rows), "wrong": len(rows) - len(right), **rounded}))
    return len(right) == len(rows)


def parse():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("scripts", nargs="*", help="scripts, folders of them, or names of workloads")
    add("--runner", type=shlex.split, default=LOOKAHEAD, help="the command put before each script")
    add("--scale", type=float, default=0.25, help="1 is real time")
    add("--work", type=float, default=1.0, help="multiplies local work")
    add("--task", help="passed to each script; it varies the prompts")
    add("--seed", type=int, default=0)
    add("--random", action="store_true", help="truly random answers above temperature 0; implies --no-twins")
    add("--failure-rate", type=float, default=0.0)
    add("--quota", type=int, help="the server's limit on model calls at once")
    add("--hang-up", default="at-once", choices=["at-once", "late", "never"])
    add("--no-twins", action="store_true", help="leave out the asyncio twins")
    add("--paired", action="store_true", help="time real plain runs, which takes minutes")
    add("--sure", action="store_true", help="also work out the best time with no guess")
    add("--state", type=Path, help="a state folder to keep, with its branch counts; default: a fresh one each run")
    add("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2), help="scripts at once")
    add("--timeout", type=float, default=3600)
    add("--verbose", action="store_true", help="show each run's stderr")
    add("--json", type=Path, help="also write the rows here")
    return parser.parse_args()


def chosen(names, workloads):
    for name in names or [workloads]:
        path = Path(name).resolve() if Path(name).exists() else workloads / f"{name}.py"
        if not path.exists():
            sys.exit(f"{name} is no script, folder or workload")
        yield from [*scripts_in(path), *sorted(path.glob("*/main.py"))] if path.is_dir() else [path]


def main():
    options = parse()
    answers = {"seed": options.seed, "output": "auto" if options.random else "seeded"}
    faults = {"failure_rate": options.failure_rate, "quota": options.quota, "hang_up": options.hang_up}
    with (
        tempfile.TemporaryDirectory() as scratch,
        Simulator(scale=options.scale, **answers, **faults) as sim,
        Simulator(scale=options.scale * options.paired, **answers) as plain_sim,
        ProcessPoolExecutor(options.jobs) as pool,
    ):
        # Out of the package, so that they run as a user's scripts would.
        workloads = shutil.copytree(WORKLOADS, Path(scratch, "workloads"))
        jobs = []
        for script in chosen(options.scripts, workloads):
            twinned = script.parent == workloads and not (options.no_twins or options.random)
            twin = TWINS / script.name if twinned else None
            jobs.append(pool.submit(measure, script, twin, sim.url, plain_sim.url, options))
        rows = list(pool.map(with_bound, [job.result() for job in jobs]))
        print("model calls at once: at most {peak}; refused: {refused}".format(**sim.stats()))
    if options.json:
        options.json.write_text(json.dumps(rows, indent=1))
    sys.exit(not report(rows))


if __name__ == "__main__":
    clear_environment()
    main()
