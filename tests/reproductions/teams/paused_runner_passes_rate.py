"""A runner that is paused for 4 s lets the server get twice its `rpm` within a minute.

Severity: another promise
Promise: "`rpm` and `tpm` hold over any 61 s."
Trigger: calls wait under `20rpm`, and their runner is paused as the rate lets the next 20 go. The control pauses nothing.
Cause: gateway/flight.py, `Flight.send`, dates the charge (`quota.left`) as it orders the runner to send. The runner
    sends when it wakes, and the next calls go 61 s after the order, which is under a minute after those requests.
Fix: date a runner's try again when the runner is first heard from after the order.
Needs: over two minutes.
"""

import os
import signal
import time

from common import CONTROL, Cluster, Server, completion, main, must, script, until

AGENT = """
    import asyncio, sys
    import httpx

    async def main():
        async with httpx.AsyncClient(timeout=600) as client:
            asked = [{"model": "m", "messages": [{"role": "user", "content": str(number)}]} for number in range(60)]
            await asyncio.gather(*(client.post(sys.argv[1] + "/v1/chat/completions", json=one) for one in asked))

    asyncio.run(main())
"""


def check(folder):
    times = []
    server = Server(lambda *_: times.append(time.monotonic()) or time.sleep(1) or completion())
    with Cluster(folder, 1, 1, "--quota", "model=50,20rpm") as cluster:
        runner = cluster.nodes()["runner1"]["pid"]
        must(cluster.ask("submit", "--prefetch", "models", script(folder, "job", AGENT), server.url))
        until(lambda: times, 60, "the first call")
        time.sleep(times[0] + 60.5 - time.monotonic())
        if not CONTROL:
            os.kill(runner, signal.SIGSTOP)
            time.sleep(4)
            os.kill(runner, signal.SIGCONT)
        until(lambda: len(times) >= 60, 200, "the last call")
    most = max(sum(start <= each < start + 60 for each in times) for start in times)
    return most > 20, f"expected at most 20 requests in any minute; the server got {most}"


main(check)
