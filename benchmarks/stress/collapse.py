"""A zone, with the primary, is lost under overload and comes back. Arrivals then stop. Does the cluster recover?

    python collapse.py [--rate RUNS_A_SECOND] [--fault 90 --back 140 --stop 190 --end 300] [--no-follow] ...

It needs nine cores and about 7 GB. Each zone's four gateways share one core, which has the live runs, waiting guesses
and 555 slots that one gateway had on many machines. Each gateway has 1,000 runner links, and is knocked at as if there
were 36. It exits with 0 if, after the arrivals, calls are back at 90% of their rate, the runners are connected, and no
live gateway was deposed.
"""

import argparse
import json

import rig

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
for name, default in dict(
    rate=16, first=300, fault=40, back=70, stop=100, end=160, gateways=12, cores=3, lookouts=2, runners=1002, slots=1667
).items():
    parser.add_argument(f"--{name}", type=int, default=default)
parser.add_argument("--shape", type=json.loads, default={"seconds": 6.5}, help="changes to rig.SHAPE, as JSON")
parser.add_argument("--no-follow", action="store_true", help="clients submit, and do not wait for their runs")
parser.add_argument("--no-limit", action="store_true", help="runs have no time limit")
options = parser.parse_args()

with rig.cluster({"model": options.slots}, options.gateways, options.cores) as cluster:
    for part in range(6):
        rig.Runners(cluster, f"part{part}", options.runners // 6, f"zone{part % 3 + 1}")
    cluster.await_links(options.runners // 6 * 6)
    print("gateways:", *map(cluster.pid, cluster.gateways), flush=True)
    times = sorted(
        rig.poisson(options.rate, options.stop) + [10 * number / options.first for number in range(options.first)]
    )
    cluster.add_lookouts(options.lookouts)
    cluster.start_clock()
    for part in 0, 1:
        cluster.arrive(
            times[part::2],
            f"r{part}-",
            not options.no_follow,
            time_limit=None if options.no_limit else 1000,
            **options.shape,
        )
    cluster.watch(options.fault)
    print("lost:", zone := cluster.lose_zone())
    cluster.watch(options.back)
    cluster.bring_back(zone)
    print("back:", zone)
    cluster.watch(options.stop)
    print("arrivals have stopped")
    cluster.watch(options.end, done=lambda now: not now["running"] + now["queued"])
    print(
        cluster.logged(
            " is silent\n",
            " is back",
            "silent: queueing",
            "gave up on this one",
            "trying the store again",
            "starts again",
            "Traceback",
        )
    )
    last, before = cluster.samples[-1], cluster.rate("calls", options.fault - 20, options.fault)
    during, after = (
        cluster.rate("calls", options.fault + 10, options.back),
        cluster.rate("calls", options.stop + 10, options.end),
    )
    goodput, links = (
        cluster.rate("finished", options.stop + 10, options.end),
        options.runners // 6 * 6 * options.gateways,
    )
    false = cluster.logged("gave up on this one")["gave up on this one"]
rig.finish(
    f"calls a second: {before:.0f} before the fault, {during:.0f} with two zones, {after:.0f} after the arrivals, "
    f"with {goodput:.1f} runs a second; "
    f"{last['finished']} of {len(times)} finished by {last['t']:.0f} s, {last['running']} running, {last['stopped']} "
    f"parked or failed, {last['wrong']} wrong; "
    f"{false} live gateways deposed; {last['links']} of {links} links up",
    after >= 0.9 * before and not (false or last["wrong"]) and last["links"] >= 0.99 * links,
)
