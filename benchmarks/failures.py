"""The three failures at scale, timed.

    python benchmarks/failures.py flood|votes|deaths [--size 0.1] [--only TEXT]

Size 1 is 5,000 slots with guesses that want 15,000 or more; 600 killed loops; and 2,000 scripts that die at once.
Each case gets a new cluster on this machine. With `--runner-cores N` the runners keep to N cores, the simulator to
one, and the other nodes to the rest, as if each had machines of their own. For a cluster on several machines:

    python benchmarks/failures.py flood --cluster DIR --host ADDRESS [--first-come]
    python benchmarks/failures.py deaths --cluster DIR --host ADDRESS --at UNIXTIME

The simulator listens on ADDRESS, and enforces the cluster's quota `model`, which should be in no other use. For
`deaths`, begin with only the runners that are to die, and start the others when told to. At UNIXTIME, kill, freeze
or cut off the first.
"""

import argparse
import os
import signal
import statistics
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

from lookahead.bench.environment import clear_environment
from lookahead.chaos import scale
from lookahead.chaos.controls import Operator
from lookahead.chaos.deaths import Appointed, Signalled, deaths
from lookahead.core.config import load
from lookahead.sim.process import Simulator

SECONDS = 5.0
"""A model call."""
VARIED = (4.4, 0.5, 2.0, 30.0)
"""A log-normal latency with about that mean."""
CORES = sorted(os.sched_getaffinity(0))


class Pinned(Operator):
    """Nodes that it starts one by one keep to `cores`."""

    cores = CORES

    def _on(self, name, command):
        return ["taskset", "-c", ",".join(map(str, self.cores)), *command]


@contextmanager
def stage(options, limits=None, cancellable=True):
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="lookahead-failures-")))
        folder.chmod(0o711)
        if options.cluster:
            cluster = Operator(options.cluster)
        else:
            flags = ["--runners", str(options.runners), "--gateways", "3", "--quota", f"model={limits}"]
            flags += ["--cancellable", "model"] * cancellable
            os.sched_setaffinity(0, CORES[options.runner_cores : -1] if options.runner_cores else CORES)
            cluster = stack.enter_context(Pinned.up(folder / "cluster", *flags))
            if options.runner_cores:
                cluster.cores = CORES[: options.runner_cores]
                cluster.signal(cluster.named("runner"), signal.SIGKILL)
                cluster.start(cluster.named("runner"), wait=True)
        quota = load(cluster.config).quotas["model"]
        sim = Simulator(
            options.host,
            options.port,
            latency={"ask": VARIED if options.varied else SECONDS},
            quota=quota.slots,
            hang_up="at-once" if quota.cancellable else "never",
            requests_per_minute=quota.requests_per_minute,
            tokens_per_minute=quota.tokens_per_minute,
        )
        stack.enter_context(sim)
        if options.runner_cores:
            os.sched_setaffinity(sim.process.pid, CORES[-1:])
        yield scale.Stage(cluster, sim, folder)


def chosen(options, cases):
    if options.cluster:
        return [(str(load(options.cluster).quotas["model"]), ())]
    return [(name, case) for name, case in cases.items() if options.only in name]


def delays(gaps, waits):
    return (
        f"between their calls median {statistics.median(gaps) * 1000:.0f} ms, worst {max(gaps) * 1000:.0f} ms, and "
        f"{len(waits)} waited for quota (at most {max(waits, default=0):.2f} s)"
    )


def time_flood(options):
    quota = round(5000 * options.size)
    per_minute = round(quota * 60 / SECONDS / 2)
    cases = {
        "hang-ups honoured": (quota, True),
        "hang-ups ignored": (quota, False),
        "requests a minute": (f"{quota},{per_minute}rpm", True),
        "tokens a minute": (f"{quota},{per_minute * 300}tpm", True),
        "first come, first served": (quota, True),
    }
    for name, case in chosen(options, cases):
        with stage(options, *case) as staged:
            staged.sim.script([{"seconds": SECONDS}] * 8 * (quota // 50 + 1), match="chain ")
            eager = options.first_come or name.startswith("first")
            width = 100 if eager else 200  # A script's guesses run down to none in each round, and threads do not.
            seen = scale.flood(staged, quota // 50, 8, wide=quota * 3 // 100, width=width, lead=20, eager=eager)
        print(
            f"{name}: chains took {statistics.median(seen.slowdowns):.3f}x their plain {seen.plain:.2f} s, at worst "
            f"{max(seen.slowdowns):.3f}x; {delays(seen.gaps, seen.waits)}; "
            f"the cluster's part of a gap was at most {max(seen.own_gaps) * 1000:.0f} ms; "
            f"{len(seen.flood_calls)} other calls; "
            f"median {statistics.median(seen.wanted):.0f} slots wanted, peak {seen.peak} of {quota}; "
            f"{seen.refused} refused",
            flush=True,
        )


def time_votes(options):
    with stage(options, 10_000) as staged:
        runs, faults = scale.votes(staged, copies=max(1, round(20 * options.size)))
    print(f"{runs} runs killed, {len(faults)} wrong", *faults, sep="\n")


def time_deaths(options):
    scripts, quota = round(2000 * options.size), round(5000 * options.size)
    signals = {"killed": signal.SIGKILL, "frozen": signal.SIGSTOP}
    ways = {"honoured": True, "ignored": False}
    cases = {f"{how}, hang-ups {way}": (quota, ways[way]) for how in signals for way in ways}
    for name, case in chosen(options, cases):
        with stage(options, *case) as staged:
            blow = Appointed(staged, options.at) if options.cluster else Signalled(staged, signals[name.split(",")[0]])
            seen = deaths(staged, blow, scripts, width=2, chains=max(4, scripts // 20), length=8, drain=SECONDS)
        print(
            f"{name}: {seen.guesses} guesses freed in {seen.guesses_freed:.1f} s; {scripts} scripts running again in "
            f"{max(seen.resumed):.1f} s (median {statistics.median(seen.resumed):.1f} s), {seen.restarts} restarts; "
            f"survivors: {delays(seen.survivors_gaps, seen.survivors_waits)}; "
            f"peak {seen.peak} of {quota}; {seen.refused} refused",
            flush=True,
        )


if __name__ == "__main__":
    clear_environment()
    failures = {"flood": time_flood, "votes": time_votes, "deaths": time_deaths}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("failure", choices=failures)
    parser.add_argument("--size", type=float, default=1.0)
    parser.add_argument("--only", default="", help="the cases whose names have this text")
    parser.add_argument("--runners", type=int, default=8)
    parser.add_argument("--runner-cores", type=int)
    parser.add_argument("--cluster", type=Path, help="the folder of a running cluster's cluster.toml")
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=0)
    parser.add_argument("--at", type=float)
    parser.add_argument("--varied", action="store_true", help="the flood's calls take 2 to 30 s, not all the same")
    parser.add_argument("--first-come", action="store_true", help="the flood's scripts send all their calls at once")
    arguments = parser.parse_args()
    if arguments.cluster and (arguments.failure == "votes" or (arguments.failure == "deaths" and not arguments.at)):
        parser.error("with --cluster, choose flood, or deaths with --at")
    failures[arguments.failure](arguments)
