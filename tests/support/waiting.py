"""Waiting for something that another process or task does."""

import asyncio
import time


def wait_until(condition, timeout=60, what="the condition"):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"{what} did not hold within {timeout} s"
        time.sleep(0.02)
    return value


async def until(condition, seconds=60):
    """The same, while the event loop goes on."""
    async with asyncio.timeout(seconds):
        while not (value := condition()):
            await asyncio.sleep(0.005)
    return value
