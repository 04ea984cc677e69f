"""The three failures at scale, timed, on one machine.

    python benchmarks/failures.py flood|votes|deaths [--size 0.1]

Size 1 is 5,000 slots with guesses that want 15,000; 600 killed loops; and 2,000 scripts that die at once.
"""

import argparse
import signal
import statistics
import tempfile
from contextlib import contextmanager
from pathlib import Path

from lookahead.chaos import scale
from lookahead.chaos.controls import Operator
from lookahead.sim.process import Simulator

SECONDS = 5.0
"""The median model call."""


@contextmanager
def stage(size, quota, cancellable, rate="", **settings):
    options = ["--runners", str(max(4, round(40 * size))), "--gateways", "3", "--quota", f"model={quota}{rate}"]
    options += ["--cancellable", "model"] * cancellable
    hang_up = "at-once" if cancellable else "never"
    with tempfile.TemporaryDirectory(prefix="lookahead-failures-") as name:
        folder = Path(name)
        folder.chmod(0o711)
        with (
            Simulator(latency={"ask": SECONDS}, quota=quota, hang_up=hang_up, **settings) as sim,
            Operator.up(folder / "cluster", *options) as cluster,
        ):
            yield scale.Stage(cluster, sim, folder)


def gaps(seconds):
    return f"median {statistics.median(seconds) * 1000:.0f} ms, worst {max(seconds) * 1000:.0f} ms"


def flood(size, only):
    quota = round(5000 * size)
    per_minute = round(quota * 60 / SECONDS / 2)
    cases = {
        "hang-ups honoured": {"cancellable": True},
        "hang-ups ignored": {"cancellable": False},
        "requests a minute": {"cancellable": True, "rate": f",{per_minute}rpm", "requests_per_minute": per_minute},
        "tokens a minute": {
            "cancellable": True,
            "rate": f",{per_minute * 20}tpm",
            "tokens_per_minute": per_minute * 20,
        },
        "first come, first served": {"cancellable": True},
    }
    for name, case in cases.items():
        if only not in name:
            continue
        with stage(size, quota, **case) as staged:
            eager = name.startswith("first")
            seen = scale.flood(staged, quota // 50, 8, wide=quota * 3 // 50, width=50, lead=20, eager=eager)
        print(
            f"{name}: chains took {statistics.median(seen.slowdowns):.3f}x their plain time, at worst "
            f"{max(seen.slowdowns):.3f}x; between their calls {gaps(seen.gaps)}; "
            f"{len(seen.flood_calls)} other calls; peak {seen.peak} of {quota}; {seen.refused} refused",
            flush=True,
        )


def votes(size):
    with stage(0, 10_000, True) as staged:
        runs, faults = scale.votes(staged, copies=max(1, round(20 * size)))
    print(f"{runs} runs killed, {len(faults)} wrong", *faults, sep="\n")


def deaths(size):
    scripts = round(2000 * size)
    for death in (signal.SIGKILL, signal.SIGSTOP):
        with stage(size, scripts * 4, True) as staged:
            seen = scale.deaths(staged, scripts, width=3, chains=max(4, scripts // 20), length=8, number=death)
        print(
            f"{death.name}, {scripts} scripts: {seen.guesses} guesses freed in {seen.guesses_freed:.1f} s; "
            f"all running again in {seen.resumed:.1f} s; between survivors' calls {gaps(seen.survivors_gaps)}; "
            f"{seen.refused} refused",
            flush=True,
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("failure", choices=["flood", "votes", "deaths"])
    parser.add_argument("--size", type=float, default=1.0)
    parser.add_argument("--only", default="", help="the flood's cases whose names have this text")
    arguments = parser.parse_args()
    if arguments.failure == "flood":
        flood(arguments.size, arguments.only)
    else:
        (votes if arguments.failure == "votes" else deaths)(arguments.size)
