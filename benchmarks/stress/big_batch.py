"""A batch of 100,000 lands beside single runs of other teams. How long do those wait for their first call, and in all?

    python big_batch.py [light|heavy] [ROWS]

With `light` calls the quota fills. With `heavy` ones, which are streams and long prompts, the gateways fill.
It exits with 0 if 99% of the single runs start their first call within 2 s, and their median time grows by under half.
"""

import json
import sys
import time

import rig

KIND, ROWS = sys.argv[1:] + ["light", "100000"][len(sys.argv) - 1 :]
shape, slots = (rig.LIGHT, 600) if KIND == "light" else ({"streams": 0.5}, 1667)
with rig.cluster({"model": slots}) as cluster:
    rig.Runners(cluster, "a", 100, "zone1"), rig.Runners(cluster, "b", 100, "zone2")
    flood, *teams = (cluster.client(f"team{number}") for number in range(6))
    cluster.await_links(200)
    cluster.start_clock()
    for number, team in enumerate(teams):
        cluster.arrive(
            rig.poisson(0.3, 110, seed=number),
            f"i{number}-",
            client=team,
            rounds=1,
            fan=8,
            spread=0,
            seconds=4,
            **shape,
        )
    cluster.watch(25)
    flood.submit_batch(cluster.script, [json.dumps(shape), "{}"], each=map(str, range(int(ROWS))), name="flood")
    print(f"the batch was in at {time.time() - cluster.began:.0f} s")
    cluster.watch(150)
    runs = [steps for run, steps in cluster.steps().items() if run.startswith("i")]
    figures = {}
    for name, since, until in ("alone", 0, 16), ("as it lands", 25, 60), ("beside it", 60, 110):
        chosen = [steps for steps in runs if since <= steps[0][0] - cluster.began < until]
        first = [steps.get(1, (time.time(), 0))[0] - 4 - steps[0][0] for steps in chosen]
        whole = [steps.get(10, (time.time(), 0))[0] - steps[0][0] for steps in chosen]
        figures[name] = rig.cut(first, 0.99), rig.cut(whole, 0.5)
        print(
            f"{name}: {len(chosen)} runs; first call after {rig.cut(first, 0.5):.2f} s, at worst {max(first):.2f}; "
            f"done after {rig.cut(whole, 0.5):.1f} s, at worst {max(whole):.1f}; in order they take 36.2 s"
        )
worst, slowest = (max(each[field] for each in figures.values()) for field in (0, 1))
rig.finish(
    f"{KIND}: first call within {worst:.1f} s (p99), and a median run of {slowest:.1f} s against "
    f"{figures['alone'][1]:.1f} alone",
    worst <= 2 and slowest < 1.5 * figures["alone"][1],
)
