"""The same light load under one quota and under 50, each run using only one. Every quota is four times as large as its
calls need.

    python many_quotas.py [QUOTAS]

It exits with 0 if the median run takes at most a quarter longer than under one quota.
"""

import sys

import rig


def measure(count):
    with rig.cluster({f"model{number}": 2000 // count for number in range(count)}) as cluster:
        rig.Runners(cluster, "a", 100, "zone1")
        cluster.await_links(100)
        cluster.start_clock()
        cluster.watch(5)
        cluster.arrive(rig.poisson(10, 45), rounds=1, fan=8, wrong=0, spread=0, seconds=4, quotas=count, **rig.LIGHT)
        cluster.watch(100, done=lambda now: now["t"] > 50 and not now["running"] + now["queued"])
        runs = [steps for steps in cluster.steps().values() if steps[0][0] - cluster.began > 25]
        times = [steps[10][0] - steps[0][0] if 10 in steps else float("inf") for steps in runs]
        cores = max(now["cores"]["gateway1"] for now in cluster.samples[1:])
        print(
            f"{count} quotas: a run takes {rig.cut(times, 0.5):.1f} s (p99 {rig.cut(times, 0.99):.1f}); a gateway "
            f"uses up to {cores:.2f} cores"
        )
        return rig.cut(times, 0.5)


one, many = measure(1), measure(count := int((sys.argv[1:] or [50])[0]))
rig.finish(
    f"a median run takes {one:.1f} s under one quota and {many:.1f} s under {count}; in order it takes 36.2 s",
    many <= 1.25 * one,
)
