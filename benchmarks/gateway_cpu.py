"""What a script of the realistic profile costs a gateway, a relay and the store's primary, as in a large cluster.

    python benchmarks/gateway_cpu.py FILE [--live 30] [--echoes 12] [--first-runs] [--printed] [--cancellable]

Real scripts need 5 s of CPU each, so few fit on one machine. If FILE does not exist, each workload is first run on a
real cluster, which takes about 7 minutes, and what its agent says is kept there. Record again after a change to scripts
or agents. Those messages are then played through runners' real sessions, at one real gateway and one real relay.

Sessions are costly too, so each played run has `--echoes`, which repeat to the gateway what its session has said. The
defaults give about 10,000 scripts an hour. What each node takes with no runs, for its links and timers, is given apart.
Each run is submitted and followed by the real client, and all links have TLS. The live runs are spread evenly over
the recording. A call's added time includes any lateness of this process.

Unless `--first-runs` is given, the gateway has already heard the ends of a few runs of each program.
"""

import argparse
import asyncio
import gc
import itertools
import statistics
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

import uvloop
from replay import player, recording, rig
from replay.crowd import Crowd

from lookahead.cluster import control
from lookahead.core import machine
from lookahead.core.config import Quota

EARLIER_RUNS = 3
OF_THE_STORE = "primary", "transactions", "log_bytes"
NODES = {"gateway": "gateway", "relay": "relay", "primary": "primary", "runners": "runners, and their clients"}
OF_PLAYED = "relay", "idle_relay", "parts", "trail_waits"  # Echoes add nothing to these.


class Measured(Exception):
    """Ends every task of the load."""


async def keep_running(crowd, runs, share, delay, lags):
    """Play the runs end to end, again and again, from that share of their whole length on."""
    await asyncio.sleep(delay)
    start = share * sum(run.seconds for run in runs)
    for run in itertools.cycle(runs):
        if start < run.seconds:
            await crowd.run(run.program, player.from_middle(run.events, start) if start else run.events, lags)
        start = max(0.0, start - run.seconds)


async def totals(meter, crowd):
    """Return the totals so far, less what the store has spent on the rows that stand for other gateways."""
    used = await asyncio.to_thread(meter.read) + crowd.counts + Counter(runners=time.process_time())
    return used - Counter({name: used[f"mirror_{name}"] for name in OF_THE_STORE})


async def measure(options, cluster, runs):
    """Return what was used and done in the seconds that are timed, and the scripts' waits in them."""
    meter = await asyncio.to_thread(rig.Meter, cluster)
    print(f"The gateway is process {meter.gateway.pid}, and the relay {meter.relay.pid}.", file=sys.stderr)
    try:
        async with asyncio.TaskGroup() as tasks:
            crowd = Crowd(cluster, options.gateways, tasks)
            tasks.create_task(crowd.mirror(meter.conninfo, options.share))
            await crowd.join(options.runners, with_room=2 * options.in_all)
            for _ in range(0 if options.first_runs else EARLIER_RUNS):
                await asyncio.gather(*(crowd.run(run.program, player.ending_of(run.events)) for run in runs))
            quiet = await totals(meter, crowd)
            await asyncio.sleep(options.warm_up / 3)
            idle = await totals(meter, crowd) - quiet
            lags = [options.warm_up / 3 * (n + 1) / options.echoes for n in range(options.echoes)]
            for share in (seat / options.live for seat in range(options.live)):
                tasks.create_task(keep_running(crowd, runs, share, share * options.warm_up / 3, lags))
            await asyncio.sleep(options.warm_up)
            before = await totals(meter, crowd)
            crowd.waits.clear()
            while crowd.counts["calls"] == before["calls"]:
                await asyncio.sleep(options.seconds or sum(run.seconds for run in runs) / options.live)
            used = await totals(meter, crowd) - before
            used["wrong"] = crowd.counts["wrong"]
            for name in {*NODES, *OF_THE_STORE}:
                used[f"idle_{name}"] = idle[name] / idle["seconds"] * used["seconds"]
            crowd.is_over = True
            raise Measured
    except* Measured:
        await crowd.close()
    return used, crowd.waits


def _without_streams(places):
    return tuple(place for place in places if not place.endswith(" True"))


def as_played(run, sim, is_printed):
    def change(message):
        return player.with_places(turn(message), _without_streams) if is_printed else turn(message)

    turn = player.aimed_at(sim)
    return run._replace(events=[event._replace(message=change(event.message)) for event in run.events])


def added_seconds(waits, log):
    """Return how much longer than its server each call took that was sent once, and only when it was needed."""
    tries = defaultdict(list)
    for entry in log:
        tries[entry["run"], entry.get(player.KEY_FIELD)].append(entry)
    return [
        wait.answered_at - wait.asked_at - (sent[0]["end"] - sent[0]["start"])
        for wait in waits
        if len(sent := tries[wait.run, wait.key]) == 1 and sent[0]["start"] >= wait.asked_at
    ]


def report(used, added, runs):
    calls = statistics.mean(run.calls for run in runs)
    played, scripts = used["calls"] / calls, (used["calls"] + used["echoed_calls"]) / calls
    each = Counter({name: amount / (played if name in OF_PLAYED else scripts) for name, amount in used.items()})
    print(f"{3600 / each['seconds']:,.0f} scripts an hour, on {used['gateway'] / used['seconds']:.2f} of a core. Each:")
    for name, whose in NODES.items():
        print(f"  {each[name]:8.3f} s of CPU at the {whose}, of which {each[f'idle_{name}']:.3f} go with no runs")
    print(f"  {each['transactions']:8.0f} transactions that write, of which {each['idle_transactions']:.0f} likewise")
    print(f"  {each['log_bytes'] / 1e3:8.0f} KB of log, of which {each['idle_log_bytes'] / 1e3:.0f} likewise")
    print(f"  {each['parts']:8.0f} parts of answers")
    print(f"  {each['trail_waits']:8.0f} waits for its trail to be saved")
    for way in ("up", "down"):
        kinds = Counter({name[1]: amount for name, amount in each.items() if type(name) is tuple and name[0] == way})
        most = ", ".join(f"{kind} {amount:.0f}" for kind, amount in kinds.most_common() if amount >= 1)
        print(f"  {kinds.total():8.0f} messages {way} the runners' links: {most}")
    if len(added) > 1:
        median, p99 = statistics.median(added), statistics.quantiles(added, n=100, method="inclusive")[-1]
        print(f"{len(added)} needed calls outlasted their server by {1e3 * median:.0f} ms, or {1e3 * p99:.0f} at p99.")
    if used["wrong"]:
        sys.exit(f"{used['wrong']} calls have failed, or runs been restarted")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("file", type=Path, help="a recording, which is made if it does not exist")
    group = parser.add_argument_group("recording")
    group.add_argument("--workloads", nargs="+", default=[], metavar="NAME", help="by default, all")
    group.add_argument("--copies", type=int, default=1, help="runs of each workload")
    group.add_argument("--scale", type=float, default=1.0, help="of all latencies")
    group = parser.add_argument_group("playing")
    group.add_argument("--live", type=int, default=30, help="played runs at once")
    group.add_argument("--echoes", type=int, default=12, help="of each")
    group.add_argument("--runners", type=int, default=1000)
    group.add_argument("--gateways", type=int, default=24, help="of which one is real")
    group.add_argument("--slots", type=float, default=6, help="of the model's quota, for each live run")
    group.add_argument("--warm-up", type=float, default=24, help="seconds")
    group.add_argument("--seconds", type=float, help="that are timed; by default, enough to cover the recording once")
    group.add_argument("--first-runs", action="store_true", help="the gateway knows nothing of the programs")
    group.add_argument("--printed", action="store_true", help="as if the scripts printed their streams")
    group.add_argument("--cancellable", action="store_true", help="whether the model's quota is")
    options = parser.parse_args()
    options.in_all = options.live * (1 + options.echoes)
    options.share = round(options.slots * options.in_all)
    return options


def main():
    options = parse_options()
    machine.allow_most_files()
    if not options.file.exists():
        recording.record(options.file, options.workloads, options.copies, options.scale)
    scale, runs = recording.read(options.file)
    quota = Quota(options.share * options.gateways, cancellable=options.cancellable)
    with rig.cluster_with_store(quota, runners=0) as cluster, rig.simulator(scale) as sim:
        control.start(cluster, rig.GATEWAY, rig.RELAY)
        runs = [as_played(run, sim, options.printed) for run in runs]
        gc.freeze()  # A collection of the recording would hold up every run.
        used, waits = uvloop.run(measure(options, cluster, runs))
        added = added_seconds(waits, sim.log())
    report(used, added, runs)


if __name__ == "__main__":
    main()
