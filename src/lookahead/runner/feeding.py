"""Lets blocking work go through items that the event loop fetches, with few of them in memory at once."""

from __future__ import annotations

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine, Iterable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from itertools import islice
from typing import Any, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

_AHEAD = 3


async def feed_thread(fetches: Iterator[Coroutine[Any, Any, Item]], work: Callable[[Iterable[Item]], Result]) -> Result:
    """Call `work` in a thread, with the results of `fetches` in order. If cancelled, wait until it has given up."""
    loop, stopped, ahead = asyncio.get_running_loop(), Future[Item](), deque[Future[Item]]()

    def items() -> Iterator[Item]:
        while True:
            ahead.extend([asyncio.run_coroutine_threadsafe(it, loop) for it in islice(fetches, _AHEAD - len(ahead))])
            if not ahead:
                return
            if stopped in wait([ahead[0], stopped], return_when=FIRST_COMPLETED).done:
                raise asyncio.CancelledError
            yield ahead.popleft().result()

    own_thread = ThreadPoolExecutor(1)  # The fetches need the loop's threads, which such work could use up.
    working = loop.run_in_executor(own_thread, work, items())
    own_thread.shutdown(wait=False)
    try:
        return await asyncio.shield(working)
    finally:
        stopped.set_exception(asyncio.CancelledError())
        await asyncio.gather(working, return_exceptions=True)
        for fetch in ahead:
            fetch.cancel()
