"""A settlement rests on what the operator saw before sending it, so it may not outwait a runner that then acts."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from lookahead.core.api import Conflict
from lookahead.core.messages import Park
from lookahead.core.parking import LOST_RECORD
from lookahead.gateway.runs.outcomes import Outcomes
from lookahead.store.base import Ending, Kind, Row
from lookahead.store.record import Place, place_row

pytestmark = pytest.mark.quick


async def settle_as_the_script_ends(was_silent, stays_unheard=False, ending=None, is_latest=False):
    """The runner reports its script's end just after the first look at the record. Returns the writes made."""
    runner = SimpleNamespace(name="runner1", boot="boot", silent=was_silent, entrust=lambda *_: None)
    rows, written = [place_row(1, Place("runner1", "boot", (), "", ()))], []
    rows += [] if is_latest else [place_row(2, Place("runner2", "other", (), "", ())), Row(Kind.GONE, "", 2, b"")]
    looks = iter([rows, [*rows, Row(Kind.GONE, "", 1, b"")]])

    async def read(run, kinds):
        found = next(looks)
        runner.silent &= found is rows or stays_unheard
        return found

    async def write(batches):
        written.extend(batches)

    fleet = SimpleNamespace(runners=[runner], is_dead=lambda place: False, runner_at=lambda place: None)
    outcomes = Outcomes(SimpleNamespace(rows=read, write=write), None, None, fleet, Mock(), None, None)
    await outcomes.fence(SimpleNamespace(id="run", epoch=2, ending=ending, ended=None), force=False)
    return written


@pytest.mark.parametrize("tells_another_gateway", [False, True])
async def test_it_is_refused_if_a_silent_runner_comes_back_while_it_waits(tells_another_gateway):
    with pytest.raises(Conflict, match="runner1 has only just come back"):
        await settle_as_the_script_ends(was_silent=True, stays_unheard=tells_another_gateway)


@pytest.mark.parametrize("tells_another_gateway", [False, True])
async def test_only_a_call_that_can_have_an_effect_has_to_be_looked_at_again(tells_another_gateway):
    def settle(key):
        return settle_as_the_script_ends(True, tells_another_gateway, Ending(75, Park("cut off", "", key), {}))

    assert await settle("a811df45.0l.0.0")
    with pytest.raises(Conflict, match="runner1 has only just come back"):
        await settle("effect.1.0")


@pytest.mark.parametrize("tells_another_gateway", [False, True])
async def test_the_script_that_parked_is_only_waited_for_unless_a_restore_parked_it(tells_another_gateway):
    def settle(key):
        return settle_as_the_script_ends(True, tells_another_gateway, Ending(75, Park("cut off", "", key), {}), True)

    assert await settle("effect.1.0") and await settle(None)
    with pytest.raises(Conflict, match="runner1 has only just come back"):
        await settle(LOST_RECORD)


async def test_it_waits_for_a_runner_that_is_well():
    assert await settle_as_the_script_ends(was_silent=False)


def parked_at_100(gone_at):
    """Returns a function that settles a run whose two scripts were reported gone at these times."""
    rows = [place_row(born, Place(f"runner{born}", f"boot{born}", (), "", ())) for born in (1, 2)]
    rows += [Row(Kind.GONE, "", born, str(at).encode()) for born, at in enumerate(gone_at, 1)]
    rows += [Row(Kind.INTENT, "effect.1.0", 1, b"")]
    ending = Ending(75, Park("cut off", "script.py:1", "effect.1.0"), {})

    async def read(run, kinds, key=None):
        return [row for row in rows if row.kind in kinds]

    async def write(batches):
        rows.extend(row for batch in batches for row in batch.rows)

    fleet = SimpleNamespace(runners=[], is_dead=None)
    outcomes = Outcomes(SimpleNamespace(rows=read, write=write), None, None, fleet, Mock(), None, None)
    return lambda force=False: outcomes.fence(SimpleNamespace(id="run", epoch=2, ending=ending, ended=100.0), force)


async def test_the_first_is_refused_if_an_earlier_script_ended_after_the_park():
    settle = parked_at_100(gone_at=[130.0, 100.1])
    with pytest.raises(Conflict, match="runner1 has only just come back"):
        await settle()
    await settle()


@pytest.mark.parametrize(("first_gone_at", "force"), [(99.0, False), (130.0, True)])
async def test_it_is_accepted_if_that_script_had_ended_before_the_park_or_with_force(first_gone_at, force):
    assert await parked_at_100(gone_at=[first_gone_at, 100.1])(force) is None
