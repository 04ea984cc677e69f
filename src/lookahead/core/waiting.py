"""Waits with a time limit."""

import asyncio
from collections.abc import Awaitable
from typing import TypeVar

T = TypeVar("T")


async def wait_for(work: Awaitable[T], seconds: float | None) -> T:
    """Do what `asyncio.wait_for` does. In Python 3.11, that drops a cancellation that comes just as the work ends."""
    async with asyncio.timeout(seconds):
        return await work
