"""The workloads' tools, awaitable: each call gets a thread, and all local work shares one because it holds the GIL."""

import asyncio
import functools
from concurrent.futures import ThreadPoolExecutor

import agent_tools


def _awaitable(function, threads):
    async def run(*args, **kwargs):
        return await asyncio.wrap_future(threads.submit(function, *args, **kwargs))

    return functools.wraps(function)(run)


_waiting = ThreadPoolExecutor(512)
ask, search, read_file, write_file, sandbox, notify = (
    _awaitable(getattr(agent_tools, name), _waiting)
    for name in ("ask", "search", "read_file", "write_file", "sandbox", "notify")
)
crunch = _awaitable(agent_tools.crunch, ThreadPoolExecutor(1))
