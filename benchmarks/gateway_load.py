"""The gateways and the store alone: real gateway processes on a PostgreSQL primary and standby.

Runners and scripts are stand-ins that cost almost nothing, and the tool server answers 4 KB after a fixed time.
Each script makes calls in a chain and saves a trail entry for each. At the end every runner dies at once.

    python benchmarks/gateway_load.py --gateways 2 --runners 1000 --scripts 2000 --latency 1
"""

import argparse
import asyncio
import multiprocessing
import os
import statistics
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import aiohttp
import psutil
import uvloop

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))

from support.replicas import Replicas, free_port
from support.stand_in_runner import JOB, Rig

from lookahead.core import wire
from lookahead.core.api import PREFIX
from lookahead.core.machine import allow_most_files
from lookahead.core.messages import Trail


def serve(port, latency):
    body = os.urandom(2048).hex().encode()
    answer = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)

    class Tool(asyncio.Protocol):
        def connection_made(self, transport):
            self.transport = transport

        def data_received(self, data):
            if data.endswith(b"}"):
                asyncio.get_running_loop().call_later(latency, self.reply)

        def reply(self):
            if not self.transport.is_closing():
                self.transport.write(answer)

    async def forever():
        await (await asyncio.get_running_loop().create_server(Tool, "127.0.0.1", port, backlog=8192)).serve_forever()

    uvloop.run(forever())


def spread(seconds):
    cuts = statistics.quantiles(seconds, n=100, method="inclusive")
    return f"p50 {1000 * cuts[49]:.1f} ms, p99 {1000 * cuts[98]:.1f} ms"


def cpu(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


async def measure(options, rig, replicas, url):
    for name in rig.names:
        rig.start(name, options.patch)
    for _ in range(options.runners):
        await rig.add_runner()
    await rig.upload()
    submitted, starts, overheads, scripts = {}, [], [], []

    async def script(attempt):
        for number in range(sys.maxsize):
            began = time.monotonic()
            await attempt.ask(url, f"{os.urandom(16).hex()}.0.0.0")
            overheads.append(time.monotonic() - began - options.latency)
            attempt.send(Trail(number, (bytes(100),)))

    async def start_scripts():
        for _ in range(options.scripts):
            attempt = await rig.attempts.get()
            starts.append(time.monotonic() - submitted[attempt.assign.run])
            scripts.append(asyncio.create_task(script(attempt)))

    async def submit(http, number):
        await asyncio.sleep(number / options.arrivals)
        submitted[run := f"run{number}"] = time.monotonic()
        api = rig.config.api_url(rig.config.node(rig.names[number % len(rig.names)]))
        async with http.post(f"{api}{PREFIX}submit", data=wire.pack((run, JOB, {}))) as response:
            await response.read()

    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {rig.config.secret}"}) as http:
        await asyncio.gather(start_scripts(), *(submit(http, number) for number in range(options.scripts)))
    print(f"submit to assignment, {options.arrivals:g} a second: {spread(starts)}")

    gateways = [psutil.Process(process.pid) for process in rig.processes.values()]
    backends = psutil.Process(int((replicas.folder / "primary/postmaster.pid").read_text().split()[0])).children()
    overheads.clear()
    before = cpu(gateways), cpu(backends), cpu([psutil.Process()])
    await asyncio.sleep(options.seconds)
    calls = len(overheads)
    used = [
        now - then for now, then in zip((cpu(gateways), cpu(backends), cpu([psutil.Process()])), before, strict=True)
    ]
    print(f"{calls / options.seconds:,.0f} saved results a second; time added to a call: {spread(overheads)}")
    for name, seconds in zip(("gateways", "primary", "this driver"), used, strict=True):
        print(f"  {name}: {seconds / options.seconds:.2f} cores, {1e6 * seconds / calls:.0f} us a call")
    print(f"  memory of a gateway: {gateways[0].memory_info().rss >> 20} MB")

    doomed = list(rig.runners)
    for _ in range(10):
        await rig.add_runner()
    began = time.monotonic()
    for task in scripts:
        task.cancel()
    for runner in doomed:
        runner.die()
    for _ in range(options.scripts):
        await rig.attempts.get()
    print(f"all {options.scripts} runs assigned again {time.monotonic() - began:.1f} s after their runners died")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in dict(
        gateways=1, runners=1000, scripts=2000, latency=1.0, arrivals=200.0, seconds=10.0
    ).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--patch", default="", help="Python to run in each gateway before it starts")
    options = parser.parse_args()
    allow_most_files()
    port = free_port()
    multiprocessing.Process(target=serve, args=(port, options.latency), daemon=True).start()

    async def run(folder, replicas):
        quotas = {"model": {"slots": 20_000}}
        with closing(Rig(Path(folder), replicas.conninfo("postgres"), options.gateways, quotas=quotas)) as rig:
            await measure(options, rig, replicas, f"http://127.0.0.1:{port}")

    with tempfile.TemporaryDirectory() as folder, closing(Replicas()) as replicas:
        uvloop.run(run(folder, replicas))


if __name__ == "__main__":
    main()
