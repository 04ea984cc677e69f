"""Runs finished a second against offered load, with no fault, on a fresh cluster for each rate.

    python goodput.py [--gateways 12 --lookouts 2 ...] [RATE ...]

The layout is that of collapse.py. Runs are half as long, so that they end within the measurement: 13 calls and a side
effect. It exits with 0 if goodput at the highest rate is at least 90% of the best.
"""

import argparse

import rig

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("rates", type=float, nargs="*", default=[10, 15, 30])
for name, default in dict(gateways=12, cores=3, lookouts=2, runners=1002, slots=1667, seconds=100).items():
    parser.add_argument(f"--{name}", type=int, default=default)
options, found = parser.parse_args(), {}
for rate in options.rates:
    with rig.cluster({"model": options.slots}, options.gateways, options.cores) as cluster:
        for part in range(6):
            rig.Runners(cluster, f"part{part}", options.runners // 6, f"zone{part % 3 + 1}")
        cluster.await_links(options.runners // 6 * 6)
        cluster.add_lookouts(options.lookouts)
        cluster.start_clock()
        for part in 0, 1:
            cluster.arrive(rig.poisson(rate, options.seconds)[part::2], f"r{part}-", rounds=1, seconds=6.5)
        cluster.watch(options.seconds)
        last, span = cluster.samples[-1], (options.seconds - 40, options.seconds)
        found[rate] = cluster.rate("finished", *span)
        print(
            f"offered {rate}: {found[rate]:.1f} runs and {cluster.rate('calls', *span):.0f} calls a second; "
            f"{last['running']} running, {last['queued']} queued"
        )
rig.finish(
    "goodput by offered runs a second: " + ", ".join(f"{rate:g}: {each:.1f}" for rate, each in found.items()),
    found[max(found)] >= 0.9 * max(found.values()),
)
