"""Runs a script with the hooks and the least of runtimes. Usage: harness.py WAY RECORD SCRIPT [ARG...]

WAY is who answers: `gateway` (the upstream sender), `direct` (the script's own transport) or `replay` (RECORD).
"""

import asyncio
import runpy
import sys
import threading
from pathlib import Path

from lookahead import transport
from lookahead.core import marks, wire
from lookahead.gateway.upstream import Upstream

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


class Runtime:
    def exchange(self, request, direct):
        if way == "replay":
            asked, _, parts = exchanges.pop(0)
            assert asked == transport.replay_digest_of(request)
            yield from parts
            return
        exchanges.append((transport.replay_digest_of(request), request.portable, saved := []))
        for part in (
            from_gateway(wire.unpack(wire.pack(request))) if way == "gateway" and request.portable else direct()
        ):
            saved.append(part)
            yield part


transport.install()
marks.runtime = Runtime()
runpy.run_path(sys.argv[0], run_name="__main__")
if way != "replay":
    Path(record).write_bytes(wire.pack(exchanges))
