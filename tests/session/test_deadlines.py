"""A gateway declares a timeout only for a silence that was the server's, on a virtual clock."""

import asyncio

import pytest
from support.virtual import run_virtually

from lookahead.upstream.deadlines import Contact, Deadline

pytestmark = pytest.mark.quick


@pytest.mark.parametrize(
    ("away", "expires"),
    [((0, 0), 5), ((1, 9), 22), ((4.5, 12.5), 25.5), ((6, 9), 5)],
    ids=["in touch", "cut off", "cut off at the last moment", "cut off later"],
)
def test_a_gateway_that_was_cut_off_waits_for_the_server_to_send_again(away, expires):
    async def scenario():
        loop, contact = asyncio.get_running_loop(), Contact()
        began, expired = loop.time(), loop.create_future()
        contact.hurry = lambda: None
        Deadline(contact, lambda: expired.set_result(loop.time() - began)).restart(5)
        while not expired.done():
            if not away[0] < loop.time() - began < away[1]:
                contact.beaten(0)
            await asyncio.sleep(0.125)
        return expired.result()

    assert run_virtually(scenario()) == pytest.approx(expires, abs=0.3)
