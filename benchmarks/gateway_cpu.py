"""One gateway's CPU for a script like those of the realistic profile, at a 24th of 160,000 scripts an hour.

    python benchmarks/gateway_cpu.py [--gateway-sends] [--cancellable] [--rate 6667] [--seconds 40]

Real scripts would need over 20 cores at that rate. These are stand-ins on a runner's real uplink and sender. Each has
14 rounds of 4 model calls and 3 searches, which it guesses together and reads in order. Prompts have 2,000 to 50,000
tokens. Half of the answers are streamed at 60 tokens a second. Each answer is checked. There is no TLS.
"""

import argparse
import asyncio
import json
import math
import multiprocessing
import os
import random
import sys
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import closing, suppress
from itertools import count
from pathlib import Path

import psutil
import uvloop

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))

from support.replicas import free_port
from support.stand_in_runner import Rig
from support.store_nodes import StoreNodes

from lookahead.core import machine
from lookahead.core.channel import connect
from lookahead.core.messages import Arrived, Call, Exit, Guess, Kept, Need, Output, Plan, Request, Trail
from lookahead.core.nodes import BEAT_SECONDS, Assign, Beat, Envelope, Hello, Revoke
from lookahead.core.orders import Landed, Send, Steer
from lookahead.record import trail
from lookahead.runner.sender import Sender
from lookahead.runner.uplink import Uplink

ROUNDS, ASKS, SEARCHES = 14, 4, 3
LINE = b"x" * 59 + b"\n"
EVENT = (
    b'data: {"id":"chatcmpl-%s","object":"chat.completion.chunk","created":1700000000,"model":"sim",'
    b'"choices":[{"index":0,"delta":{"content":"%s"},"logprobs":null,"finish_reason":%s}]}\n\n'
)


def serve(port):
    """Answer `POST /SECONDS/KIND/NAME/...` with something that has the name in it."""

    def chunk(data):
        return b"%x\r\n%s\r\n" % (len(data), data)

    async def talk(reader, writer):
        with suppress(OSError, RuntimeError, asyncio.IncompleteReadError), closing(writer):
            while head := (await reader.readuntil(b"\r\n\r\n")).lower():
                await reader.readexactly(int(head.partition(b"content-length:")[2].split()[0]))
                seconds, kind, name = head.split()[1].split(b"/")[1:4]
                tokens = int(60 * (float(seconds) - 0.5))
                await asyncio.sleep(0.5 if kind == b"stream" else float(seconds))
                if kind != b"stream":
                    message = {"message": {"content": os.urandom(2 * tokens).hex()}, "finish_reason": "stop"}
                    body = json.dumps({"id": name.decode(), "choices": [message]}).encode()
                    fields = b"Content-Type: application/json\r\nContent-Length: %d" % len(body)
                    writer.write(b"HTTP/1.1 200 OK\r\n%s\r\n\r\n%s" % (fields, body))
                    continue
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n")
                writer.write(b"Transfer-Encoding: chunked\r\n\r\n")
                began = time.monotonic()
                for number in range(tokens):
                    writer.write(chunk(EVENT % (name, random.randbytes(2).hex().encode(), b"null")))
                    await asyncio.sleep(began + (number + 1) / 60 - time.monotonic())
                writer.write(chunk(EVENT % (name, b"", b'"stop"')) + chunk(b"data: [DONE]\n\n") + chunk(b""))

    async def forever():
        await (await asyncio.start_server(talk, "127.0.0.1", port, backlog=8192)).serve_forever()

    machine.allow_most_files()
    uvloop.run(forever())


def guess_of(url, is_model, position):
    name = os.urandom(16).hex()
    if is_model:
        seconds, kind = min(30, 2 + random.expovariate(1 / 4.25)), random.choice(["stream", "whole"])
        prompt = name + " word" * int(0.8 * math.exp(random.uniform(math.log(2000), math.log(50_000))))
        fields = {"messages": [{"role": "user", "content": prompt}], "model": "sim", "stream": kind == "stream"}
        path, call = f"/{seconds}/{kind}/{name}/v1/chat/completions", Call("ask", "model", "script.py:1")
    else:
        fields, path, call = {"query": name}, f"/1/whole/{name}/search", Call("search", None, "script.py:2")
    body = json.dumps(fields).encode()
    headers = *((f"X-Stainless-{number}", "a value") for number in range(14)), ("Content-Length", str(len(body)))
    return Guess(f"{name}.0.0.0", call, Request("POST", url + path, headers, body, 5.0, 600.0), 1.0, position)


class Script:
    def __init__(self, assign, send, counts):
        self.uplink, self._counts = Uplink(assign, send, self._hear), counts
        self._parts, self._whole = defaultdict(list), defaultdict(asyncio.Event)

    def _hear(self, message):
        if type(message) is Arrived:
            self._parts[message.part.key].append(message.part)
            self._counts["parts"] += 1
        elif type(message) is Kept and self._parts[message.key][message.number].last:
            self._whole[message.key].set()
            self._counts["calls"] += 1

    async def play(self, url, rounds):
        steps, entry, say = count(), trail.encode(trail.Input(0, -1, "", bytes(100))), self.uplink.from_script
        for number in range(rounds):
            width = ASKS + SEARCHES
            guesses = [guess_of(url, place >= SEARCHES, 1.0 + number * width + place) for place in range(width)]
            self.uplink.from_shadow(Plan(tuple(guesses[1:]), {}, ()))
            for place, (key, call, request, *_) in enumerate(guesses):
                say(Trail(next(steps), (entry,), False))
                say(Need(key, call, request))
                await self._whole[key].wait()
                parts = self._parts.pop(key)
                is_right = key[:32].encode() in b"".join(part.data for part in parts) and not parts[-1].failure
                self._counts["wrong"] += not is_right
                say(Trail(next(steps), (entry,), False))
                self.uplink.from_shadow(Plan((), {later.key: 1.0 for later in guesses[place + 1 :]}, ()))
            say(Output(1, number * len(LINE), LINE))
        say(Exit(0, {}))


async def measure(options, rig, url):
    node, counts, scripts, tasks = rig.config.node("gateway1"), Counter(), {}, set()
    await rig.upload()
    channel = await connect(node.host, node.ports["channel"], rig.config.secret)
    line = Sender("disk", "boot").open_line(channel.send)

    def hear(message):
        if type(message) is Envelope:
            scripts[message.run].uplink.from_gateway(message.message)
        elif type(message) is Send and not scripts[message.run].uplink.carry_out(message, line):
            channel.send(Landed(message.number))
        elif type(message) is Steer:
            line.steer(message)
        elif type(message) is Assign:
            script = scripts[message.run] = Script(message, channel.send, counts)
            tasks.add(asyncio.create_task(script.play(url, int(message.run.partition("-")[0]))))
        elif type(message) is Revoke:
            scripts.pop(message.run).uplink.close()

    async def beat():
        while True:
            channel.send(Beat(len(scripts)))
            await asyncio.sleep(BEAT_SECONDS)

    async def arrive(number, seconds, rounds):
        for _ in range(number):
            tasks.add(asyncio.create_task(rig.submit(f"{rounds()}-{os.urandom(4).hex()}")))
            await asyncio.sleep(seconds / number)

    channel.send(Hello("runner1", machine.identity(), 10_000, "boot", link="" if options.gateway_sends else line.name))
    channel.start(hear)
    tasks.add(asyncio.create_task(beat()))
    rate, gateway = options.rate / 3600, psutil.Process(rig.processes["gateway1"].pid)
    live = round(rate * ROUNDS * 11)  # A round takes about 11 s. These begin as if they were under way.
    await arrive(live, options.seconds / 4, lambda: random.randint(2, ROUNDS))
    await arrive(math.ceil(rate * options.seconds / 4), options.seconds / 4, lambda: ROUNDS)
    before, used, began = counts.copy(), sum(gateway.cpu_times()[:2]), time.monotonic()
    while counts["calls"] == before["calls"]:
        await arrive(math.ceil(rate * options.seconds), options.seconds, lambda: ROUNDS)
    used, seconds = sum(gateway.cpu_times()[:2]) - used, time.monotonic() - began
    channel.abort()
    done = (counts["calls"] - before["calls"]) / (ROUNDS * (ASKS + SEARCHES))
    print(f"{3600 * done / seconds:,.0f} scripts an hour on {used / seconds:.2f} cores: {used / done:.2f} s a script")
    print(f"{(counts['parts'] - before['parts']) / done:.0f} parts a script; {counts['wrong']} wrong answers")
    assert not counts["wrong"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=float, default=160_000 / 24, help="scripts an hour")
    parser.add_argument("--seconds", type=float, default=40, help="that are timed")
    parser.add_argument("--gateway-sends", action="store_true", help="as for a runner with sends_calls = false")
    parser.add_argument("--cancellable", action="store_true", help="whether the model's quota is")
    options, port = parser.parse_args(), free_port()
    machine.allow_most_files()
    multiprocessing.get_context("spawn").Process(target=serve, args=(port,), daemon=True).start()
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o711)  # Under root, the store runs as another user.
        with StoreNodes(Path(folder, "store")) as stores:
            quotas = {"model": {"slots": 20_000, "cancellable": options.cancellable}}
            with closing(Rig(Path(folder), stores.config.conninfo(), 1, quotas=quotas)) as rig:
                rig.start("gateway1")
                uvloop.run(measure(options, rig, f"http://127.0.0.1:{port}"))


if __name__ == "__main__":
    main()
