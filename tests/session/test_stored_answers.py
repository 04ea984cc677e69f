"""The id of a stored answer, and who may use an answer that is in the ledger."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from support.waiting import until

from lookahead.calls.session import Session
from lookahead.calls.stored_answers import creditor_of, id_in
from lookahead.core.messages import Head, Part, Request
from lookahead.store.debt import Debt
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


@pytest.mark.quick
@pytest.mark.parametrize(
    ("header", "found"),
    [
        (("Helicone-Cache", "MISS"), ""),
        (("x-portkey-cache-status", "SEMANTIC HIT"), ""),
        (("x-litellm-cache-key", "6b86"), ""),
        (("x-portkey-cache-status", "DISABLED"), "own"),
        (("cf-cache-status", "DYNAMIC"), "own"),
        (("X-Cache", "Miss from cloudfront"), "own"),
        (("Cache-Control", "no-cache"), "own"),
    ],
)
def test_an_answer_that_a_cache_holds_has_no_id_of_its_own(header, found):
    assert id_in([Part("", 0, b'{"id": "own"}', True, Head(200, "OK", (header,)))]) == found


@pytest.mark.quick
def test_a_key_in_the_query_names_another_creditor():
    def creditor(query):
        return creditor_of("run", Request("POST", f"https://api.test/v1beta/interactions?{query}", (), b""))

    assert creditor("alt=sse&key=a") == creditor("key=a") != creditor("key=b")


async def test_an_answer_that_cannot_be_deleted_does_not_keep_the_others_stored(new_hub):
    async def send(key, request, **_):
        yield Part(key, 0, b"", True, Head(400 if request.url.endswith("stuck") else 200, "", ()))

    hub, debts = (
        new_hub(),
        [Debt(name.encode().hex().zfill(32), "", "run", 1, STORED, name) for name in ("stuck", "other")],
    )
    hub.upstream.send, hub.debts = send, Mock(abandoned=AsyncMock(side_effect=lambda _: debts.copy()))
    for _ in range(64):  # Each run has an even chance.
        hub.debt_looks = {}
        leftovers = Session(hub, "later", 1, print).leftovers
        leftovers.pay_old_debts(Request("POST", "https://api.test/v1/responses", (), b""))
        await leftovers.cleared()
    hub.debts.remove.assert_called_with(debts[1], is_used=False)


async def test_the_next_attempt_asks_again_for_an_unsaved_answer_that_was_in_the_ledger(
    attempt, new_hub, store, sim, run, tmp_path
):
    """Another gateway may have read the entry, found no result, and deleted the answer."""
    hub = new_hub()
    hub.debts = LocalDebts(tmp_path)
    first = await attempt(hub)
    first.earn(1)
    first.guess(STORED)
    # The entry goes by the line, so it may come a turn of the loop after the answer.
    await until(lambda: first.arrived[STORED] and list(tmp_path.iterdir()))
    assert len(list(tmp_path.iterdir())) == 1
    store.open.clear()
    first.need(STORED)
    await until(lambda: not list(tmp_path.iterdir()))
    opening = asyncio.create_task(attempt(hub))
    await until(lambda: store.epochs[run] == 2)
    store.open.set()
    await (await opening).get(STORED)
    assert len(sim.log(run)) == 2
