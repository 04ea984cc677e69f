"""A settlement rests on what the operator saw before sending it, so it may not outwait a runner that then acts."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from support.virtual import run_virtually

from lookahead.core import relaying
from lookahead.core.api import Conflict
from lookahead.core.messages import Failure, Park, Part
from lookahead.core.parking import LOST_RECORD, UNKNOWN_OUTCOME
from lookahead.core.relaying import Carrier, Collected
from lookahead.gateway.runs.outcomes import Outcomes
from lookahead.store.base import Ending, Kind, Row
from lookahead.store.record import Place, carrier_row, part_row, place_row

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


def parked_at_a_relay(*states, outcome=None, boot="boot"):
    """Returns `Outcomes` and a run whose relay is in each of these states in turn, and then stays in the last.

    `boot` is that of the relay's life which the gateway hears.
    """
    key, states = "effect.1.0", list(states)
    rows = [Row(Kind.INTENT, key, 1, b""), carrier_row(key, 1, 0, Carrier("relay1", "boot", (), "", "link", 1))]

    async def collect(*_):
        state = states.pop(0) if len(states) > 1 else states[0]
        if outcome and state == relaying.LOST:  # It has forgotten the call, since that is saved.
            rows.append(part_row(outcome._replace(key=key), True))
        return Collected(0, state)

    store = AsyncMock()
    store.rows.side_effect = lambda run, kinds, of=None: [
        it for it in rows if it.kind in kinds and of in (None, it.key)
    ]
    store.write.side_effect = lambda batches: rows.extend(row for batch in batches for row in batch.rows)
    store.unheard.return_value, store.open_intents.return_value = {}, [(key, 1)]
    queue = Mock(doubts=AsyncMock(return_value=[("run", 1, key, 1)]))
    relay = SimpleNamespace(name="relay1", hello=SimpleNamespace(boot=boot))
    relays = Mock(collect=collect, silence_of=lambda carrier: 1000.0, by_name={"relay1": relay})
    relays.hears = lambda name: states[0] != relaying.SILENT
    run = SimpleNamespace(id="run", epoch=1, ending=Ending(75, Park(UNKNOWN_OUTCOME, "", key), {}), ended=100.0)
    return Outcomes(store, queue, saver_to(rows), Mock(runners=[]), relays, None, None), run


def saver_to(rows):
    def draft(run, epoch):
        asyncio.get_running_loop().call_soon(lambda: waiters[0](True))
        return SimpleNamespace(rows=rows, size=0, waiters=(waiters := []))

    return SimpleNamespace(draft=draft)


@pytest.mark.parametrize("silent_looks", [0, 3])
def test_it_is_refused_if_a_relay_has_woken_and_made_the_call(silent_looks):
    outcomes, run = parked_at_a_relay(
        *[relaying.SILENT] * silent_looks, relaying.LOST, outcome=Part("", 0, b"paid", True)
    )
    with pytest.raises(Conflict, match="has turned up"):
        run_virtually(outcomes.fence(run, force=False))


@pytest.mark.parametrize("outcome", [None, Part("", 0, b"", True, failure=Failure("disconnected", "reset"))])
@pytest.mark.parametrize("wakes_during_the_wait", [False, True])
def test_it_is_refused_once_if_a_relay_has_woken_and_its_call_has_failed(outcome, wakes_during_the_wait):
    looks = 3 if wakes_during_the_wait else 13
    outcomes, run = parked_at_a_relay(*[relaying.SILENT] * looks, relaying.LOST, outcome=outcome)
    if not wakes_during_the_wait:
        assert run_virtually(outcomes.wait("run", "effect.1.0", 1))
    with pytest.raises(Conflict, match="relay1 has only just come back"):
        run_virtually(outcomes.fence(run, force=False))
    assert run_virtually(outcomes.fence(run, force=False)) is None


@pytest.mark.parametrize(
    ("states", "boot"),
    [
        pytest.param([relaying.SILENT, relaying.UNSENT], "boot", id="it has woken and never sent it"),
        pytest.param([relaying.SILENT, relaying.LOST], "later", id="it has been restarted"),
        pytest.param([relaying.WHOLE, relaying.LOST], "boot", id="it has been heard all along"),
    ],
)
def test_it_is_accepted_if_the_relay_turns_out_to_have_no_outcome(states, boot):
    outcomes, run = parked_at_a_relay(*states, boot=boot)
    assert run_virtually(outcomes.fence(run, force=False)) is None


@pytest.mark.parametrize("verb", ["cancel", "settle"])
@pytest.mark.parametrize(("state", "is_freed"), [(relaying.SILENT, True), (relaying.AT_WORK, False)])
def test_force_frees_a_run_from_a_relay_that_is_gone_for_good(verb, state, is_freed):
    async def may_retry():
        try:
            return await outcomes.actors.require_none("run", "retried") is None
        except Conflict:
            return False

    outcomes, run = parked_at_a_relay(state)
    assert not run_virtually(may_retry())
    run_virtually(outcomes.fence(run, True) if verb == "settle" else outcomes.actors.confirm_cancelled(["run"], True))
    assert run_virtually(may_retry()) == is_freed
