"""A cluster's ledger of stored guesses gives up an answer only when no run can use it."""

import os

import pytest
from support.stand_in_runner import JOB
from support.stores import joined

from lookahead.calls.stored_answers import creditor_of, id_in
from lookahead.core.messages import Head, Part, Request
from lookahead.store.base import Batch, Ending
from lookahead.store.debt import Debt
from lookahead.store.debts import StoreDebts
from lookahead.store.primary import Lane
from lookahead.store.record import Place, part_row, place_row

KEY = "a.s_0.0.0"
REQUEST = Request("POST", "https://api.test/v1/responses", (("Authorization", "Bearer secret"),), b"")
CREDITOR = creditor_of("run", REQUEST)


@pytest.fixture
async def store(replicas, database):
    async with joined(replicas.conninfo(database)) as store:
        await store.queue.submit("run", JOB, {}, take=True)
        yield store


async def enter(store, stored_id, run="run", is_unwanted=False):
    debts = StoreDebts(store, id_in)
    debts.enter(Debt(os.urandom(16).hex(), creditor_of(run, REQUEST), run, 1, KEY, stored_id), is_unwanted)
    await debts.flush()


async def abandoned(store, creditor=CREDITOR):
    return sorted(debt.stored_id for debt in await StoreDebts(store, id_in).abandoned(creditor))


async def test_an_answer_is_abandoned_once_it_is_given_up_or_can_no_longer_be_saved(store):
    for stored_id in "saved", "unsaved":
        await enter(store, stored_id)
    await enter(store, "unwanted", is_unwanted=True)
    await store.write([Batch("run", 1, [part_row(Part(KEY, 0, b'{"id": "saved"}', True, Head(200, "OK", ())), False)])])
    assert await abandoned(store) == ["unwanted"]
    await store.members.depose("a", 1, dead=False)
    assert await abandoned(store) == ["unsaved", "unwanted"]


async def test_a_script_that_may_live_on_under_another_gateway_keeps_its_unsaved_answer(store):
    await enter(store, "unsaved")
    await store.write([Batch("run", 1, [place_row(1, Place("runner1", "boot", (), "", ()))])])
    await store.members.depose("a", 1, dead=False)
    assert await abandoned(store) == []


async def test_an_ended_attempt_may_still_save_a_call(store):
    await enter(store, "in_flight")
    await store.write([Batch("run", 1, [], ending=Ending(1, None, {}))])
    assert await abandoned(store) == []


async def test_a_deleted_run_proves_nothing_since_its_retry_may_have_the_answer(store):
    await enter(store, "copied", run="deleted")
    assert await abandoned(store) == []


async def test_entries_are_encrypted_and_kept_to_their_team_and_key(store):
    await enter(store, "resp_hidden", run="team:red/run", is_unwanted=True)
    other_key = REQUEST._replace(headers=(("Authorization", "Bearer other"),))
    for creditor in CREDITOR, creditor_of("team:blue/run", REQUEST), creditor_of("team:red/run", other_key):
        assert await abandoned(store, creditor) == []
    assert await abandoned(store, creditor := creditor_of("team:red/later", REQUEST)) == ["resp_hidden"]
    [row] = await Lane(store.primary).run("SELECT creditor || answer FROM debts")
    assert not any(text.encode() in row[0] for text in ("resp_hidden", KEY, creditor))
