"""Runs a script with the hooks and the least of runtimes. Usage: harness.py WAY RECORD SCRIPT [ARG...]

WAY is who answers: `gateway` (the upstream sender), `alone` (the sender in the script's process), `direct` (the
script's own transport) or `replay` (RECORD).
"""

import asyncio
import runpy
import select
import sys
import threading
import time
from pathlib import Path

from lookahead import transport
from lookahead.core import marks, wire
from lookahead.core.messages import Part
from lookahead.transport.sender import Sender
from lookahead.upstream.client import Upstream

way, record, *sys.argv = sys.argv[1:]
exchanges = list(wire.unpack(Path(record).read_bytes())) if way == "replay" else []
loop, upstream = asyncio.new_event_loop(), Upstream()
threading.Thread(target=loop.run_forever, daemon=True).start()


def from_gateway(request):
    parts = upstream.send("key", request, effect=True)

    async def step(action):
        return await action

    try:
        while True:
            yield asyncio.run_coroutine_threadsafe(step(anext(parts)), loop).result()
    finally:
        asyncio.run_coroutine_threadsafe(step(parts.aclose()), loop).result()


def from_sender(request):
    sender = Sender()
    try:
        for step in sender.send("key", request):
            if type(step) is Part:
                yield step
            else:
                (poller := select.poll()).register(*step[:2])
                poller.poll(1000 * max(0, min(1, step[2] - time.monotonic())))
    finally:
        sender.close()


class Replayed:
    def __init__(self, parts):
        self.saved_upload, self._parts = lambda: parts[0].upload, iter(parts)

    def __next__(self):
        return next(self._parts)

    def close(self):
        pass

    def park(self, why):
        sys.exit(why)


class Runtime:
    def exchange(self, request, direct):
        if way == "replay":
            asked, _, parts = exchanges.pop(0)
            assert asked == transport.replay_digest_of(request)
            return Replayed(parts)
        exchanges.append((transport.replay_digest_of(request), request.portable, saved := []))
        send = {"gateway": from_gateway, "alone": from_sender}.get(way)
        parts = send(wire.unpack(wire.pack(request))) if send and request.portable else direct()
        return (saved.append(part) or part for part in parts)


transport.install()
marks.runtime = Runtime()
runpy.run_path(sys.argv[0], run_name="__main__")
if way != "replay":
    Path(record).write_bytes(wire.pack(exchanges))
