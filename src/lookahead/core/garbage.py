"""A server's garbage is collected by the clock, since a collection holds up every call.

CPython starts one when objects made outnumber objects freed. Under a steady load they balance, so the young
generation grows to hold every call in flight, and then collecting it takes tens of milliseconds.
"""

from __future__ import annotations

import asyncio
import gc
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

_YOUNG_SECONDS = 0.1
_FULL_SHARE = 0.002  # Of the time, so that full collections stay out of the slowest 1% of calls.
_LONGEST_SECONDS = 300.0


@asynccontextmanager
async def collected(rest: float = 10.0) -> AsyncIterator[None]:
    """Takes the place of Python's own collections. Full ones are at least `rest` seconds apart."""
    gc.disable()
    collecting = asyncio.create_task(_collect(rest))
    try:
        yield
    finally:
        collecting.cancel()
        gc.enable()


async def _collect(rest: float) -> None:
    took = 0.0
    while True:
        full_at = time.monotonic() + max(rest, min(took / _FULL_SHARE, _LONGEST_SECONDS))
        while time.monotonic() < full_at:
            await asyncio.sleep(_YOUNG_SECONDS)
            gc.collect(1)
        began = time.thread_time()
        gc.collect()
        took = time.thread_time() - began
