import asyncio

import pytest

from lookahead.core.waiting import wait_for

pytestmark = pytest.mark.quick


async def test_a_cancellation_that_comes_as_the_work_ends_is_not_dropped():
    work = asyncio.get_running_loop().create_future()
    waiter = asyncio.create_task(wait_for(work, 600))
    await asyncio.sleep(0)
    work.set_result(None)
    waiter.cancel()
    with pytest.raises(asyncio.CancelledError):
        await waiter


async def test_work_that_never_ends_times_out():
    with pytest.raises(TimeoutError):
        await wait_for(asyncio.Event().wait(), 0)
