"""Search, paging and the fleet's figures, against a real store."""

import random

import pytest
from support.stand_in_runner import JOB
from support.stores import joined

from lookahead.report.life import phases
from lookahead.store import search
from lookahead.store.base import Batch, Ending
from lookahead.store.history import History
from lookahead.store.queue import Crashes
from lookahead.store.search import ORDERS, Query, Search


@pytest.fixture
async def store(replicas, database):
    async with joined(replicas.conninfo(database)) as joined_store:
        yield joined_store


async def every_page(finder, query):
    found, after = await finder.page(query, 7)
    while after:
        runs, after = await finder.page(query._replace(after=after), 7)
        found += runs
    return [run.id for run in found]


async def test_pages_give_each_match_once_and_in_order(store, replicas, database, monkeypatch):
    monkeypatch.setattr(search, "_NEARBY", 20)
    rng, fruits = random.Random(1), {}
    for number in range(60):
        fruits[f"r{number:02}"] = fruit = rng.choice(["apple", "apple", "apple", "apricot", "it's & (fig)\\"])
        with monkeypatch.context() as patch:
            if number % 3 == 0:  # In clear, as an earlier release stored it.
                patch.setattr(store.cipher, "_seal", None)
                patch.setattr(store.cipher, "blind", lambda word: [])
            await store.queue.submit(f"r{number:02}", JOB._replace(args=(fruit,)), {}, take=False)
    # Many runs share a time or a duration, and a third of them were stored with no words.
    replicas.sql(
        "UPDATE lookahead.runs SET submitted = to_timestamp(1e9 + substr(id, 2)::int / 4); "
        "UPDATE lookahead.runs SET state = 'cancelled', ended = submitted + substr(id, 2)::int % 5 * interval '1.1 s' "
        "WHERE id > 'r09'; UPDATE lookahead.words SET words = NULL WHERE run < 'r20'",
        database,
    )
    finder, runs = Search(store), await store.runs()
    assert await finder.fill_in() and not await finder.fill_in()
    for order in ORDERS:
        by_time = order in ("newest", "oldest")
        runs.sort(
            key=lambda run: (run.submitted if by_time else round((run.ended or 2e9) - run.submitted, 3), run.id),
            reverse=order in ("newest", "longest"),
        )
        for text, state in [("", ""), ("AP", ""), ("apr", "cancelled"), ("(fig)\\", ""), ("", "queued"), ("'&!", "")]:
            expected = [run.id for run in runs if text.lower() in fruits[run.id] and state in ("", run.state)]
            assert await every_page(finder, Query(text, "argument", state, order)) == expected


async def test_a_common_word_still_narrows_a_search_for_a_rare_one(store):
    for run, text in enumerate(["rare", "rare common", "common", "common", "common"]):
        await store.queue.submit(str(run), JOB._replace(args=(text,)), {}, take=False)
    assert await every_page(Search(store), Query("common rare")) == ["1"]


async def test_a_life_says_why_each_attempt_ended(store):
    await store.queue.submit("run", JOB, {}, take=False)
    [claim] = await store.queue.claim(1)
    assert store.queue.waited > 0
    await store.queue.advance([claim._replace(crashes=Crashes(reason="its runner died"))])
    await store.queue.fail("run", 2, "no such package")
    await store.queue.reopen("run", 2)
    await store.queue.claim(1)
    await store.write([Batch("run", 3, [], ending=Ending(4, None, {}))])
    assert [(phase.state, phase.why) for phase in phases(await History(store).life("run"), {}, 0.0)] == [
        ("queued", "a gateway took it"),
        ("running", "its runner died"),
        ("running", "it failed: no such package"),
        ("failed", "it was resumed"),
        ("queued", "a gateway took it"),
        ("running", "the script exited with code 4"),
    ]


async def test_activity_adds_up_over_gateways_and_is_saved_once(store):
    history = History(store)
    for boot in "a", "a", "b":
        await history.note(boot, {(10, 600): {"saved_seconds": 2, "queued": 5}, (10, 610): {"saved_seconds": 1}})
    assert await history.activity(600, 60) == {600: {"saved_seconds": 6, "queued": 5}}
    await history.forget(1e6)
    assert not await history.activity(600, 60)
