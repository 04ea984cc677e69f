"""2,000 scripts are lost at once, with their runners, while the quota is full.

    python orphans.py [--cancellable] [--kill] [LOST] [OTHERS] [SLOTS]

The runners are frozen for good, or killed. A slot is idle if a gateway counts it as taken and the model has no call in
it. It exits with 0 if the quota is never passed, no other run's call is held up by over 2 s, and under a tenth of the
quota is idle 10 s after the loss, or 5 s if it is cancellable.
"""

import argparse
import os
import signal

import rig

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
for name, default in dict(lost=2000, others=1000, slots=5000).items():
    parser.add_argument(name, type=int, nargs="?", default=default)
for name in "cancellable", "kill":
    parser.add_argument(f"--{name}", action="store_true")
options = parser.parse_args()
LOST, OTHERS, SLOTS = options.lost, options.others, options.slots
shape = dict(follow=False, time_limit=None, rounds=40, fan=6, effects=False, **rig.LIGHT)
with rig.cluster({"model": SLOTS}, cancellable=options.cancellable) as cluster:
    doomed = rig.Runners(cluster, "doomed", 200, "zone1", capacity=LOST // 200, label="marked")
    cluster.await_links(200)
    cluster.start_clock()
    cluster.arrive([30 * number / LOST for number in range(LOST)], "d", **shape)
    cluster.watch(70, 5, lambda now: now["live"] >= LOST)
    rig.Runners(cluster, "others", 250, "zone2")
    cluster.await_links(450)
    cluster.arrive([15 * number / OTHERS for number in range(OTHERS)], "o", **shape)
    cluster.watch(cluster.samples[-1]["t"] + 40)
    before = cluster.sample()
    os.kill(doomed.process.pid, signal.SIGKILL if options.kill else signal.SIGSTOP)
    print("lost", int(doomed.counts.live), "scripts with", int(cluster.model.state.marked), "calls in flight")
    at, doomed.counts.live = before["t"], 0
    cluster.watch(at + 75, 3)
    after = [now for now in cluster.samples if now["t"] > at]
    idle = [(now["t"] - at, now["busy"] - now["flying"]) for now in after]
    print("idle slots:", " ".join(f"{t:.0f}s:{count}" for t, count in idle))
    calm, hit, moved = (
        [*cluster.delays(at + a, at + b, prefix).values()]
        for a, b, prefix in ((-25, -10, "o"), (0, 45, "o"), (-30, 0, "d"))
    )
    print(
        f"worst delay of a call, by run (median, p99): others before {rig.cut(calm, 0.5):.1f}, "
        f"{rig.cut(calm, 0.99):.1f} s; "
        f"others after {rig.cut(hit, 0.5):.1f}, {rig.cut(hit, 0.99):.1f} s; the lost {rig.cut(moved, 0.5):.1f}, "
        f"{rig.cut(moved, 0.99):.1f} s"
    )
    lasted = max((t for t, count in idle if count > SLOTS / 10), default=0)
    peak = cluster.model.state.peak
rig.finish(
    f"up to {max(count for _, count in idle)} of {SLOTS} slots idle, and over a tenth until {lasted:.0f} s; "
    f"{sum(each > 2 for each in hit)} of "
    f"{len(hit)} other runs had a call held up by over 2 s, the worst {max(hit):.1f} s; {after[-1]['wrong']} wrong "
    f"answers; at most {peak:.0f} calls at the model",
    lasted <= (5 if options.cancellable else 10) and max(hit) <= 2 and peak <= SLOTS and not after[-1]["wrong"],
)
