"""The id of a stored answer, and who may use an answer that is in the ledger."""

import asyncio

import pytest
from support.waiting import until

from lookahead.core.messages import Head, Part
from lookahead.gateway.stored_answers import id_in
from lookahead.store.local_debts import LocalDebts

STORED = "a.s_0.0.0"


@pytest.mark.quick
@pytest.mark.parametrize(
    "text",
    [
        b'{"id":"own","output":[{"id":"item"}]}',
        b'{"metadata": {"id": "parent"}, "text": "{\\"id\\": \\"quoted\\"} }", "output": [{"id": "x"}], "id": "own"}',
        b': ping\n\ndata: {"item": {"id": "x"}}\n\ndata: {"response": {"tool": {"id": "y"}, "id": "own"}}\n\n',
        b'data: {"interaction": {"id": "own"}}\n\n',
    ],
)
def test_only_an_answers_own_id_is_found_wherever_it_is_cut(text):
    for cut in range(len(text)):
        first, rest = Part("", 0, text[:cut], False, Head(200, "OK", ())), Part("", 1, text[cut:], True)
        assert id_in([first]) in ("", "own") and id_in([first, rest]) == "own"


async def test_the_next_attempt_asks_again_for_an_unsaved_answer_that_was_in_the_ledger(
    attempt, new_hub, store, sim, run, tmp_path
):
    """Another gateway may have read the entry, found no result, and deleted the answer."""
    hub = new_hub()
    hub.debts = LocalDebts(tmp_path)
    first = await attempt(hub)
    first.earn(1)
    first.guess(STORED)
    await until(lambda: first.arrived[STORED])
    assert len(list(tmp_path.iterdir())) == 1
    store.open.clear()
    first.need(STORED)
    assert not list(tmp_path.iterdir())
    opening = asyncio.create_task(attempt(hub))
    await until(lambda: store.epochs[run] == 2)
    store.open.set()
    await (await opening).get(STORED)
    assert len(sim.log(run)) == 2
