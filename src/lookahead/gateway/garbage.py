"""Collects garbage by the clock, since a collection holds up every call.

CPython starts one when objects made outnumber objects freed. Under a steady load they balance, so the young
generation grows to hold every call in flight, and then collecting it takes tens of milliseconds.
"""

from __future__ import annotations

import asyncio
import gc
import time

_YOUNG_SECONDS = 0.1
_FULL_SHARE = 0.002  # Of the time, so that full collections stay out of the slowest 1% of calls.
_FULL_SECONDS = (10.0, 300.0)


def _until_next_full(took: float) -> float:
    return min(max(_FULL_SECONDS[0], took / _FULL_SHARE), _FULL_SECONDS[1])


async def collect() -> None:
    """Takes the place of Python's own collections until it is cancelled."""
    gc.disable()
    try:
        full_at = time.monotonic() + _until_next_full(0.0)
        while True:
            await asyncio.sleep(_YOUNG_SECONDS)
            if time.monotonic() < full_at:
                gc.collect(1)
            else:
                began = time.thread_time()
                gc.collect()
                full_at = time.monotonic() + _until_next_full(time.thread_time() - began)
    finally:
        gc.enable()
