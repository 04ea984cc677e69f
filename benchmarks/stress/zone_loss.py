"""What a lost zone, with the primary in it, costs the runs that are live at a peak which two zones can just carry.

    python zone_loss.py [--rate RUNS_A_SECOND] [--gateways 6] [--runners 300] [--slots 3000]

A run's loss is the most that one of its calls took beyond its own time, so a call that is made again counts.
It also prints how much of that came after the loss. The rest is the age of a call that died with its sender.
With `--slots 900`, the quota is full.
It exits with 0 if 99% of the zone's runs lose under 10 s, and 99% of the others under 2 s.
"""

import argparse
import re
import time
from datetime import datetime

import rig

PARTS = "to notice and claim", "for a runner", "to replay", "for a slot"


def restarts(cluster, lost_at):
    """Yield the seconds of each of `PARTS`, for each run that the gateways have started again."""
    logs = "".join((cluster.folder / "logs" / f"{name}.log").read_text() for name in cluster.gateways)
    for stamp, steps in re.findall(r"(.*) INFO run \S+ goes on: (.*)", logs):
        seconds = [float(step.split()[0]) for step in steps.split(", ")]
        if (since := datetime.fromisoformat(stamp).timestamp() - lost_at) > 0:
            yield since - sum(seconds), *seconds


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
for name, default in dict(rate=5, gateways=6, runners=300, slots=3000, fault=50, end=110).items():
    parser.add_argument(f"--{name}", type=int, default=default)
options = parser.parse_args()

with rig.cluster({"model": options.slots}, options.gateways, 3) as cluster:
    for part in range(3):
        rig.Runners(cluster, f"zone{part + 1}", options.runners // 3, f"zone{part + 1}")
    cluster.await_links(options.runners // 3 * 3)
    cluster.start_clock()
    cluster.arrive(rig.poisson(options.rate, options.end), seconds=6.5)
    cluster.watch(options.fault)
    owners = dict(cluster.sql("SELECT id, owners[epoch] FROM runs WHERE state = 'running'"))
    zone, at = cluster.lose_zone(), time.time() - cluster.began
    print("lost:", zone)
    cluster.watch(at + 15, 1.5)
    cluster.watch(options.end)
    on_its_runners = {line.partition(" ")[0] for line in (cluster.folder / f"steps-{zone}").read_text().splitlines()}
    delays, losses = cluster.delays(at - 20, at + 10), {"its gateways": [], "its runners": [], "neither": []}
    standstills = {kind: [] for kind in losses}
    for run, steps in cluster.steps().items():
        if run in owners and len(steps) > 1 and steps[1][0] < cluster.began + at:
            is_hosted = owners[run].partition("/")[0] in cluster.lost
            kind = "its runners" if run in on_its_runners else "its gateways" if is_hosted else "neither"
            last = max(got for got, _ in steps.values()) - cluster.began
            is_stuck = last < at + 10 and len(steps) < 29  # With its submit, a run has 29 steps.
            losses[kind].append(options.end - last if is_stuck else delays[run])
            calls = ((steps[step - 1][0], *steps[step]) for step in steps if step > 1 and step - 1 in steps)
            waits = (got - took - max(asked, cluster.began + at) for asked, got, took in calls)
            standstills[kind].append(options.end - at if is_stuck else max([0.0, *waits]))
    calm, stopped = [*cluster.delays(at - 40, at - 30).values()], cluster.samples[-1]["stopped"]
    standstills = {f"{kind}, after the loss": seconds for kind, seconds in standstills.items()}
    split = list(restarts(cluster, cluster.began + at))
    parts = {f"restarted, {part}": [seconds[n] for seconds in split] for n, part in enumerate(PARTS)}
    for kind, seconds in {"before the loss": calm, **losses, **standstills, **parts}.items():
        print(f"{kind}: {len(seconds)} runs;", *(f"{it:.0%} {rig.cut(seconds, it):.1f} s" for it in (0.5, 0.9, 0.99)))
hit, others = rig.cut(losses["its gateways"] + losses["its runners"], 0.99), rig.cut(losses["neither"], 0.99)
rig.finish(
    f"99% of the zone's runs lost under {hit:.1f} s, and of the others {others:.1f} s; {stopped} parked",
    hit < 10 and others < 2,
)
