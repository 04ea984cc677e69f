"""The gateways and the store alone: real gateway processes on a cluster's three replicas.

Runners and scripts are stand-ins that cost little, and the tool server answers after a fixed time. Each script makes
calls in a chain, and after each one prints a line and adds to its trail. At the end every runner dies at once.

    python benchmarks/gateway_load.py --gateways 2 --runners 300 --scripts 2000 --latency 1

With --steps, scripts end and new ones keep arriving. The timing then begins once --scripts have been submitted.
"""

import argparse
import asyncio
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import count
from pathlib import Path

import aiohttp
import psutil
import uvloop

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))

from support.replicas import free_port
from support.stand_in_runner import JOB, Rig, StandInRunner
from support.store_nodes import StoreNodes

from lookahead.bench.environment import clear_environment
from lookahead.client.remote import Remote
from lookahead.core import wire
from lookahead.core.api import PREFIX
from lookahead.core.machine import allow_most_files
from lookahead.core.messages import Output, Trail
from lookahead.record import trail
from lookahead.store.base import Kind

LINE = b"x" * 59 + b"\n"
PROCESSES = multiprocessing.get_context("spawn")


def entry_of(size):
    """An entry of a trail, of about so many bytes."""
    return trail.encode(trail.Input(0, -1, "", bytes(size)))


def serve(port, options):
    allow_most_files()
    body = os.urandom(options.bytes // 2).hex().encode()
    answer = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)

    class Tool(asyncio.Protocol):
        def connection_made(self, transport):
            self.transport = transport

        def data_received(self, data):
            if data.endswith(b"}"):
                asyncio.get_running_loop().call_later(options.latency, self.reply)

        def reply(self):
            if not self.transport.is_closing():
                self.transport.write(answer)

    async def forever():
        server = await asyncio.get_running_loop().create_server(Tool, "127.0.0.1", port, backlog=8192, reuse_port=True)
        await server.serve_forever()

    uvloop.run(forever())


class Driver:
    """Some of the runners, and the scripts that they are given. Each public method is an order that it obeys."""

    def __init__(self, cluster, url, options):
        self._cluster, self._url, self._options = cluster, url, options
        self._runners, self._scripts, self._starts, self._overheads = [], set(), [], []

    async def add_runners(self, number):
        for _ in range(number):
            self._runners.append(runner := StandInRunner(self._cluster, os.urandom(8).hex(), 10_000, self._assigned))
            for gateway in self._cluster.of_role("gateway"):
                await runner.join(gateway.name)

    async def replace_runners(self):
        doomed = self._runners[:]
        await self.add_runners(10)
        for task in self._scripts:
            task.cancel()
        for runner in doomed:
            runner.die()
        return [time.monotonic()]

    async def starts(self):
        starts, self._starts = self._starts, []
        return starts

    async def overheads(self):
        overheads, self._overheads = self._overheads, []
        return overheads

    def _assigned(self, attempt):
        self._starts.append(time.monotonic() - float(attempt.assign.run))
        if attempt.assign.epoch == 1:
            self._scripts.add(task := asyncio.create_task(self._script(attempt)))
            task.add_done_callback(self._scripts.discard)

    async def _script(self, attempt):
        options = self._options
        for step in range(options.steps) if options.steps else count():
            began = time.monotonic()
            attempt.send(Trail(2 * step, (entry_of(150 * options.width),), False))
            for answer in [attempt.ask(self._url, f"{os.urandom(16).hex()}.0.0.0") for _ in range(options.width)]:
                await answer
                self._overheads.append(time.monotonic() - began - options.latency)
            attempt.send(Trail(2 * step + 1, (entry_of(50 * options.width),), False))
            attempt.send(Output(1, step * len(LINE), LINE))
        attempt.finish()


def drive(pipe, *args):
    async def obey():
        driver = Driver(*args)
        while order := await asyncio.to_thread(pipe.recv):
            pipe.send(await getattr(driver, order[0])(*order[1:]) or [])

    allow_most_files()
    uvloop.run(obey())


def spread(seconds):
    if len(seconds) < 2:
        return "too few to tell"
    cuts = statistics.quantiles(seconds, n=100, method="inclusive")
    return f"p50 {1000 * cuts[49]:.1f} ms, p99 {1000 * cuts[98]:.1f} ms"


def cpu(processes):
    return sum(sum(process.cpu_times()[:4]) for process in processes if process.is_running())


async def submit_all(options, rig, scripts):
    async def submit(http, number):
        await asyncio.sleep(number / options.arrivals)
        api = rig.config.api_url(rig.config.node(rig.names[number % len(rig.names)]))
        run = repr(time.monotonic())  # So that whoever is given it knows when it was submitted.
        async with http.post(f"{api}{PREFIX}submit", data=wire.pack((run, JOB, {}))) as response:
            await response.read()
        return run

    await rig.upload()
    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {rig.config.secret}"}) as http:
        return await asyncio.gather(*(submit(http, number) for number in range(scripts)))


def savings(rig, runs, began, ended):
    """Seconds from a result's arrival until it was saved, from the timelines of up to 400 of these runs."""
    remote, sample = Remote(rig.config), runs[:: -(-len(runs) // 400)]
    with ThreadPoolExecutor(8) as pool:
        timelines = pool.map(lambda run: remote.record(run, [Kind.TIMELINE]).timeline, sample)
        return [span.saving for timeline in timelines for span in timeline if began <= span.ended < ended]


def measure(options, rig, stores):
    port, pipes, stand_ins = free_port(), [], []
    for _ in range(options.drivers):
        ours, theirs = PROCESSES.Pipe()
        pipes.append(ours)
        args = theirs, rig.config, f"http://127.0.0.1:{port}", options
        stand_ins += [PROCESSES.Process(target=drive, args=args), PROCESSES.Process(target=serve, args=(port, options))]

    def order(*words):
        for pipe in pipes:
            pipe.send(words)
        return [value for pipe in pipes for value in pipe.recv()]

    def all_started(patience):
        starts, deadline = [], time.monotonic() + patience
        while len(starts) < options.scripts and time.monotonic() < deadline:
            time.sleep(0.05)
            starts += order("starts")
        return starts

    for name in rig.names:
        rig.start(name, options.patch)
    try:
        for process in stand_ins:
            process.start()
        order("add_runners", max(1, options.runners // options.drivers))
        primary = psutil.Process(stores.nodes()[stores.primary()]["pid"])
        runs = uvloop.run(submit_all(options, rig, options.scripts))
        starts = all_started(0.1 if options.steps else 5)
        print(f"submit to assignment, {options.arrivals:g} a second: {spread(starts)}")
        roles = {
            "gateways": [psutil.Process(process.pid) for process in rig.processes.values()],
            "primary": primary.children(recursive=True),
            "stand-ins": [psutil.Process(process.pid) for process in stand_ins],
        }
        order("overheads")
        before = {role: cpu(processes) for role, processes in roles.items()}
        began = time.time()
        if options.steps:
            runs += uvloop.run(submit_all(options, rig, round(options.arrivals * options.seconds)))
        else:
            time.sleep(options.seconds)
        overheads, deadline = order("overheads"), time.monotonic() + 120
        while not overheads:
            assert time.monotonic() < deadline, "no call was answered"
            time.sleep(0.1)
            overheads = order("overheads")
        ended = time.time()
        rate = len(overheads) / (ended - began)
        print(f"{rate:,.0f} saved results a second; time added to a call: {spread(overheads)}")
        for role, processes in roles.items():
            cores = (cpu(processes) - before[role]) / (ended - began)
            print(f"  {role}: {cores:.2f} cores, {1e6 * cores / rate:.0f} us a call")
        print(f"  memory of a gateway: {roles['gateways'][0].memory_info().rss >> 20} MB")
        later = order("starts")
        if options.steps:
            print(f"submit to assignment meanwhile: {spread(later)}")
        print(f"result received to saved: {spread(savings(rig, runs, began, ended))}")
        if queued := len(runs) - len(starts + later + order("starts")):
            print(f"the gateways were full, and left {queued} runs in the queue")
        elif not options.steps:
            died = min(order("replace_runners"))
            again = len(all_started(60))
            print(f"{again} runs assigned again {time.monotonic() - died:.1f} s after their runners died")
    finally:
        for process in stand_ins:
            process.kill()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    numbers = dict(gateways=1, runners=300, scripts=2000, latency=2.0, bytes=4096, arrivals=200.0, seconds=10.0)
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=type(default), default=default, help="default: %(default)s")
    parser.add_argument("--width", type=int, default=1, help="calls that a script makes at once, in each step")
    parser.add_argument("--steps", type=int, default=0, help="after which a script ends; by default it never does")
    parser.add_argument("--drivers", type=int, default=1, help="processes of stand-ins; one does 4,000 calls a second")
    parser.add_argument("--patch", default="", help="Python to run in each gateway before it starts")
    options = parser.parse_args()
    allow_most_files()
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o711)  # Under root, the store runs as another user.
        with StoreNodes(Path(folder, "store")) as stores:
            quotas = {"model": {"slots": 20_000}}
            with closing(Rig(Path(folder), stores.config.conninfo(), options.gateways, quotas=quotas)) as rig:
                measure(options, rig, stores)


if __name__ == "__main__":
    clear_environment()
    main()
