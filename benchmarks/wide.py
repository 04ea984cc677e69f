"""What a call costs when hundreds are in flight, beside plain Python. The server answers each in a second.

    python benchmarks/wide.py [--clients aiohttp threads] [--widths 100 600] [--rounds 3] [--resume]

With --resume, the run is killed before its last round, and the time is that until the resume's first new call.
"""

import argparse
import asyncio
import json
import os
import signal
import sys
import time
from pathlib import Path

from lookahead.bench.scratch import scratch_folder
from lookahead.core.machine import allow_most_files

SCRIPT = str(Path(__file__).resolve().with_name("wide_script.py"))
CLIENTS = "aiohttp", "posts", "httpx", "openai", "tool", "sleeping-tool", "threads"
ANSWER = json.dumps({"choices": [{"index": 0, "message": {"role": "assistant", "content": "right"}}]}).encode()
RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (len(ANSWER), ANSWER)


class Server:
    def __init__(self):
        self.asked = 0

    async def serve(self, reader, writer):
        try:
            while True:
                head = (await reader.readuntil(b"\r\n\r\n")).lower()
                await reader.readexactly(int(head.partition(b"content-length:")[2].split()[0]))
                self.asked += 1
                await asyncio.sleep(1)
                writer.write(RESPONSE)
        except (asyncio.IncompleteReadError, OSError, asyncio.CancelledError):
            writer.close()

    async def await_calls(self, count, process):
        while self.asked < count and process.returncode is None:
            await asyncio.sleep(0.005)


async def start(command, folder):
    env = os.environ | {"LOOKAHEAD_STATE": f"{folder}/state"}
    return await asyncio.create_subprocess_exec(*command, cwd=folder, env=env, stdout=-1, process_group=0)


async def timed(command, folder):
    """Return the seconds that a command takes, those of its own process's CPU, and its output."""
    began, cpu = time.monotonic(), os.times()
    output, _ = await (await start(command, folder)).communicate()
    return time.monotonic() - began, sum(os.times()[2:4]) - sum(cpu[2:4]), output.decode().strip()


async def timed_resume(command, folder, server, calls):
    """Kill a run once it has made so many calls. Return the seconds that its resume takes to make another."""
    first = await start(command, folder)
    await server.await_calls(server.asked + calls, first)
    await asyncio.sleep(0.5)
    os.killpg(first.pid, signal.SIGKILL)
    await asyncio.sleep(3)
    began, second = time.monotonic(), await start(command, folder)
    await server.await_calls(server.asked + 1, second)
    seconds = time.monotonic() - began
    return seconds, (await second.communicate())[0].decode().strip()


async def main(options):
    server = Server()
    listener = await asyncio.start_server(server.serve, "127.0.0.1", 0, backlog=4096)
    url = f"http://127.0.0.1:{listener.sockets[0].getsockname()[1]}"
    run = options.python, "-m", "lookahead", "run", "--run-id", "wide", "--prefetch", "models"
    for client in options.clients:
        for width in options.widths:
            items = width * options.rounds
            words = SCRIPT, client, url, str(width), str(items)
            with scratch_folder() as folder:
                plain, plain_cpu, expected = await timed((options.python, *words), folder)
                line = f"{client:13} {width:5} wide: Python {plain:5.2f} s, {plain_cpu / items * 1e3:5.2f} ms a call;"
                if options.resume:
                    seconds, output = await timed_resume((*run, *words), folder, server, items - width)
                    line += f" replay {seconds:5.2f} s"
                else:
                    seconds, cpu, output = await timed((*run, *words), folder)
                    line += f" lookahead {seconds:5.2f} s, {cpu / items * 1e3:5.2f} ms a call; {plain / seconds:.2f}x"
            print(line, "" if output == expected else f"WRONG: {output} for {expected}", flush=True)
    listener.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clients", nargs="+", choices=CLIENTS, default=CLIENTS)
    parser.add_argument("--widths", nargs="+", type=int, default=(100, 300, 600, 2000))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--resume", action="store_true")
    parser.add_argument("--python", default=sys.executable, help="the interpreter that has the lookahead to time")
    allow_most_files()
    asyncio.run(main(parser.parse_args()))
