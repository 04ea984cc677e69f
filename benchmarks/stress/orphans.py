"""2,000 scripts are lost at once, with their runners, while the quota is full.

    python orphans.py [--cancellable] [--kill] [--relayed] [LOST] [OTHERS] [SLOTS]

The runners are frozen for good, or killed. A slot is idle if a gateway counts it as taken and the model has no call in
it. It exits with 0 if the quota is never passed, no other run's call is held up by over 2 s, and under a tenth of the
quota is idle 10 s after the loss, or 5 s if it is cancellable. At full size, the stand-ins need about 12 cores.
With `--relayed`, the runners have `sends_calls = false`, so relays see the end of each call.
"""

import argparse
import itertools
import os
import signal

import rig

from lookahead.runner.outlets import Exits

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
for name, default in dict(lost=2000, others=1000, slots=5000).items():
    parser.add_argument(name, type=int, nargs="?", default=default)
for name in "cancellable", "kill", "relayed":
    parser.add_argument(f"--{name}", action="store_true")
options = parser.parse_args()
if options.relayed:
    rig.Exits = lambda name, relays, upstream, _: Exits(name, relays, upstream, sends_calls=False)
LOST, OTHERS, SLOTS = options.lost, options.others, options.slots
shape = dict(follow=False, time_limit=None, rounds=40, fan=6, effects=False, **rig.LIGHT)


def area(points):
    return sum((end - start) * (first + last) / 2 for (start, first), (end, last) in itertools.pairwise(points))


with rig.cluster({"model": SLOTS}, cancellable=options.cancellable) as cluster:
    parts = range(-(-LOST // 250))  # A process carries about so many scripts.
    doomed = [rig.Runners(cluster, f"doomed{n}", LOST // 10 // len(parts), "zone1", 10, "marked") for n in parts]
    cluster.await_links(links := LOST // 10 // len(parts) * len(parts))
    cluster.start_clock()
    cluster.arrive([30 * number / LOST for number in range(LOST)], "d", **shape)
    cluster.watch(70, 5, lambda now: now["live"] >= LOST)
    for n in (parts := range(-(-(LOST + OTHERS) // 250))):
        rig.Runners(cluster, f"others{n}", 20, "zone2")
    cluster.await_links(links + 20 * len(parts))
    cluster.arrive([15 * number / OTHERS for number in range(OTHERS)], "o", **shape)
    cluster.watch(cluster.samples[-1]["t"] + 40)
    before = cluster.sample()
    scripts, at, orphans = sum(group.counts.live for group in doomed), before["t"], [(0.0, cluster.model.state.marked)]
    for group in doomed:
        os.kill(group.process.pid, signal.SIGKILL if options.kill else signal.SIGSTOP)
        group.counts.live = 0
    print(f"lost {scripts:.0f} scripts with {orphans[0][1]:.0f} calls in flight")

    def note_orphans(now):
        orphans.append((now["t"] - at, cluster.model.state.marked))

    cluster.watch(at + 9, 1, note_orphans)
    cluster.watch(at + 75, 3, note_orphans)
    after = [now for now in cluster.samples if now["t"] > at]
    idle = [(now["t"] - at, now["busy"] - now["flying"]) for now in after]
    print("idle slots:", " ".join(f"{t:.0f}s:{count}" for t, count in idle))
    print("orphans at the model:", " ".join(f"{t:.0f}s:{count:.0f}" for t, count in orphans))
    print(f"they took {area(orphans):.0f} slot-seconds, and {area(idle):.0f} more stood idle")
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
