"""A settlement rests on what the operator saw before sending it, so it may not outwait a runner that then acts."""

from types import SimpleNamespace

import pytest

from lookahead.core.api import Conflict
from lookahead.gateway.outcomes import Outcomes
from lookahead.store.base import Kind, Row
from lookahead.store.record import Place, place_row


async def settle_as_the_script_ends(was_silent, stays_unheard=False):
    """The runner reports its script's end just after the first look at the record. Returns the writes made."""
    runner = SimpleNamespace(name="runner1", boot="boot", silent=was_silent)
    rows, written = [place_row(1, Place("runner1", "boot", (), "", ()))], []
    looks = iter([rows, [*rows, Row(Kind.GONE, "", 1, b"")]])

    async def read(run, kinds):
        found = next(looks)
        runner.silent &= found is rows or stays_unheard
        return found

    async def write(batches):
        written.extend(batches)

    fleet = SimpleNamespace(runners=[runner], is_dead=lambda place: False, by_boot=lambda boot: None)
    outcomes = Outcomes(SimpleNamespace(rows=read, write=write), None, None, fleet, bool)
    await outcomes.fence(SimpleNamespace(id="run", epoch=2, ending=None), force=False)
    return written


@pytest.mark.parametrize("tells_another_gateway", [False, True])
async def test_it_is_refused_if_a_silent_runner_comes_back_while_it_waits(tells_another_gateway):
    with pytest.raises(Conflict, match="runner1 has only just come back"):
        await settle_as_the_script_ends(was_silent=True, stays_unheard=tells_another_gateway)


async def test_it_waits_for_a_runner_that_is_well():
    assert await settle_as_the_script_ends(was_silent=False)
