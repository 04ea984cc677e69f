"""What a fault costs the runs that live through it.

Every script is a chain of model calls of a fixed length, through the openai SDK. Once all are running, a node is hit. A
run's loss is how much longer it took than its calls, less the same for the median call of the undisturbed start.

    python benchmarks/lost_time.py --hit KILL:gateway1        # or STOP, TERM; any node; on a new cluster
    python benchmarks/lost_time.py --cluster DIR --host ADDRESS --scripts 2000      # inject the faults when told to
"""

import argparse
import os
import signal
import statistics
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path

from lookahead import Client
from lookahead.bench.environment import clear_environment
from lookahead.chaos.controls import Operator
from lookahead.sim.process import Simulator
from lookahead.store.base import Kind

SCRIPT = """
import sys, openai
client, answer = openai.OpenAI(), "start"
for step in range(int(sys.argv[1])):
    streams = step % 2 == 1 and sys.argv[2] == "True"
    messages = [{"role": "user", "content": f"step {step} after {answer}"}]
    reply = client.chat.completions.create(model="m", messages=messages, stream=streams)
    if streams:
        answer = "".join(chunk.choices[0].delta.content or "" for chunk in reply if chunk.choices)
    else:
        answer = reply.choices[0].message.content
    print(step, flush=True)
"""


def measure(options, cluster, sim, folder):
    client, batch = Client(cluster.config), os.urandom(3).hex()
    (folder / "chain.py").write_text(SCRIPT)
    shipment, runs = client.pack(folder / "chain.py"), [f"{batch}-{number}" for number in range(options.scripts)]

    def submit(run):
        arguments = [str(options.calls), str(options.streams)]
        client.submit(shipment, arguments, run_id=run, env=sim.env(run), prefetch=["POST */chat/completions"])

    def judge(run):
        result = client.wait(run)
        scripts = len(client.record(run, [Kind.PLACE]).places) if hasattr(Kind, "PLACE") else result.run.epoch
        if result.run.state == "parked":
            return "parked in a stream" if "stream" in result.run.ending.park.reason else "parked"
        if (result.code, result.stdout.split()) != (0, [b"%d" % step for step in range(options.calls)]):
            return "WRONG"
        return "restarted" if scripts > 1 else "moved alive" if result.run.epoch > 1 else "stayed"

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(submit, runs))
        sim.wait_for(lambda log: len({call["run"] for call in log}) == len(runs), timeout=600, pause=1)
        time.sleep(2 * options.seconds)
        began = time.time()
        print("all are running", flush=True)
        for hit in options.hit:
            number, _, name = hit.partition(":")
            cluster.signal([name], signal.Signals[f"SIG{number}"])
        fates = dict(zip(runs, pool.map(judge, runs), strict=True))
    calls, losses = defaultdict(list), defaultdict(list)
    for call in sim.log():
        calls[call["run"]].append(call)
    steps = [b["start"] - a["start"] for log in calls.values() for a, b in pairwise(log) if b["start"] < began]
    for run, log in calls.items():
        first = max(place for place, call in enumerate(log) if call["start"] < began)
        taken = log[-1]["start"] - log[first]["start"]
        losses[fates[run]].append(taken - (options.calls - 1 - first) * statistics.median(steps))
    for fate, lost in sorted(losses.items()):
        times = f": lost a median of {statistics.median(lost):.1f} s, and at most {max(lost):.1f} s"
        print(f"{len(lost)} {fate}{'' if fate.startswith('parked') else times}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scripts", type=int, default=40)
    parser.add_argument("--calls", type=int, default=15)
    parser.add_argument("--seconds", type=float, default=2.0, help="of each call")
    parser.add_argument("--streams", action="store_true", help="every other answer is streamed")
    parser.add_argument("--hit", action="append", default=[], metavar="SIGNAL:NODE")
    parser.add_argument("--cluster", type=Path)
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=0)
    options = parser.parse_args()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        folder.chmod(0o711)
        (folder / "script").mkdir()
        if options.cluster:
            cluster = Operator(options.cluster)
        else:
            cluster = stack.enter_context(Operator.up(folder / "cluster", "--runners=4", "--gateways=3"))
        sim = stack.enter_context(Simulator(options.host, options.port, latency={"ask": options.seconds}))
        measure(options, cluster, sim, folder / "script")


if __name__ == "__main__":
    clear_environment()
    main()
