"""How well gateways spend a quota that needed calls nearly fill. It runs on a virtual clock.

    python benchmarks/spare_slots.py [--slots 5000] [--gateways 36] [--load 0.83] [--seeds 2] [--cancellable]

The gates, shares and admission are real, and the scripts are models. "Idle" is the share of the slots that have no
call, at times when guesses wait. "Usable" counts no more of them than there are waiting guesses, and "seats" the empty
seats among those.
"""

import argparse
import asyncio
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import fmean, median, quantiles

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))

from support.slot_cluster import Cluster, Shape
from support.virtual import run_virtually

MIX = (
    *[Shape("chain", 45, other_seconds=0.5)] * 2,
    *[Shape("wide", 2, 21, 1, other_seconds=6)] * 3,
    *[Shape("medium", 4, 10, 1, other_seconds=2)] * 4,
    *[Shape("narrow", 9, 4, 0, other_seconds=1)] * 2,
    Shape("late fan", 1, 39, lead=6),
)
SLOT_SECONDS = 347  # Of a run's needed calls.


async def measure(options, seed):
    cluster = Cluster(options.slots, options.gateways, options.cancellable, seed=seed, gap=options.gap)
    await asyncio.sleep(2)
    rate = options.load * options.slots / SLOT_SECONDS
    await cluster.arrive(6 * rate, [MIX[0]._replace(stages=left) for left in range(1, 46)], 10)  # The chains so far.
    await cluster.arrive(rate, MIX, 100)
    first, calls, waits, beats = len(cluster.looks), cluster.calls, len(cluster.waits_behind_guesses), cluster.beats
    runs = await cluster.arrive(rate, MIX, options.seconds)
    looks, beats = cluster.looks[first:], (cluster.beats - beats) / options.seconds
    await cluster.arrive(rate, MIX, 120)
    speedups = [max(1, run.in_order / run.took) for run in runs]  # One that has not ended counts as 1.
    idle = [options.slots - it.busy for it in looks if it.guesses_waiting]
    usable = fmean(min(options.slots - it.busy, it.guesses_waiting) for it in looks)
    behind = cluster.waits_behind_guesses[waits:]
    return (
        f"seed {seed}: median {median(speedups):.2f}x, third {quantiles(speedups, n=3)[0]:.2f}x, mean wait "
        f"{fmean(min(400, run.took) for run in runs if run.shape.name != 'chain'):.1f} s | idle "
        f"{fmean(idle or [0]) / options.slots:.1%}, usable {usable / options.slots:.1%}, seats "
        f"{fmean(it.empty_seats for it in looks) / options.slots:.1%} | "
        f"{fmean(it.guesses_waiting for it in looks):.0f} guesses wait | "
        f"behind guesses {len(behind)} of {cluster.calls - calls}, up to {max(behind, default=0):.2f} s | "
        f"first call p99 {quantiles([run.first_call for run in runs], n=100)[-1]:.2f} s | {beats:.0f} beats/s"
    )


def play(options, seed):
    return run_virtually(measure(options, seed))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in dict(slots=5000, gateways=36, load=0.83, seeds=2, seconds=240).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--gap", type=float, help="the least seconds between a gateway's beats; default: as shipped")
    parser.add_argument("--cancellable", action="store_true")
    options = parser.parse_args()
    with ProcessPoolExecutor(4) as pool:
        for line in pool.map(play, [options] * options.seeds, range(options.seeds)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
