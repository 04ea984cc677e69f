"""A model's stream is saved once, unless the script acts on its start. The clock is virtual."""

import asyncio

import pytest
from support.attempts import Attempt, MemoryStore
from support.virtual import run_virtually

from lookahead.calls.hub import Hub
from lookahead.core.messages import Call, Head, Kept, Leave, Need, Output, Part, Trail
from lookahead.record import trail
from lookahead.store.base import Kind
from lookahead.store.record import Mark, Record, part_row, result_rows

PARTS = [Part("a", n, b"data: %d\n\n" % n, n == 9, None if n else Head(200, "", ())) for n in range(10)]


class Server:
    """Gives a stream's parts at 1 s, 2 s and so on."""

    async def send(self, key, request, **_):
        for part in PARTS:
            await asyncio.sleep(1)
            yield part._replace(key=key)

    def release(self, *_):
        pass


async def begin_stream(is_local=False, **fields):
    """Return a store and a script that has asked for a stream, once four parts have come."""
    hub = Hub(store := MemoryStore(), {})
    hub.upstream = Server()
    script = Attempt(hub, "run", "http://server", orphan=None if is_local else lambda *_: asyncio.sleep(0))
    await script.session.open(fresh=True)
    script.tell(Need("a", Call("ask", "model", "script.py:1"), script.request("a", stream=True), **fields))
    await asyncio.sleep(4.5)
    assert script.kept["a"] == 3
    return store, script


def results_in(store):
    return [number for kind, _, number in store.saved["run"] if kind == Kind.RESULT]


def test_a_stream_that_is_only_read_takes_one_row_and_its_end_waits_for_that():
    async def scenario():
        store, script = await begin_stream()
        script.tell(Trail(0, (trail.encode(trail.Observed()),), False))
        await asyncio.sleep(1)
        store.open.clear()
        await asyncio.sleep(10)
        assert script.kept["a"] == 8 and not results_in(store)
        store.open.set()
        assert await script.result("a") == store.record("run").whole("a") == PARTS
        assert results_in(store) == [9]
        assert [it.number for it in script.heard if type(it) is Kept and not it.is_deferred] == [9]

    run_virtually(scenario())


ACTS = {
    "prints": lambda script: script.tell(Output(1, 0, b"word")),
    "logs": lambda script: script.tell(Output(2, 0, b"word")),
    "strays": lambda script: script.tell(Trail(0, (trail.encode(trail.Strayed(0, "socket")),), False)),
    "waits for its trail": lambda script: script.tell(Trail(0, (b"entry",), True)),
    "has a side effect": lambda script: script.need("effect.1.0", effect=True),
    "hangs up": lambda script: script.tell(Leave("a")),
    "dies": lambda script: script.session.detach(),
}


@pytest.mark.parametrize("act", ACTS)
def test_the_start_is_saved_with_the_first_thing_that_follows_it(act):
    async def scenario():
        store, script = await begin_stream()
        write, records = store.write, []

        async def write_and_read(batches):
            fenced = await write(batches)
            records.append(store.record("run"))
            return fenced

        store.write = write_and_read
        ACTS[act](script)
        await asyncio.sleep(0.4)
        assert records[0].parts["a"] == PARTS[:4] and records[0].marks["a"] == Mark(0, 0, 0)

    run_virtually(scenario())


@pytest.mark.parametrize("case", [{"is_local": True}, {"may_write_unseen": True}])
def test_each_part_is_saved_first_if_an_act_could_go_unrecorded(case):
    assert results_in(run_virtually(begin_stream(**case))[0]) == [0, 1, 2, 3]


def test_a_gateway_replaces_another_trys_start_with_what_the_script_has_read():
    async def scenario():
        hub = Hub(store := MemoryStore(), {})
        store.saved["run"] = {row[:3]: row for row in result_rows([it._replace(data=b"other") for it in PARTS[:2]])}
        script = Attempt(hub, "run", "http://server")
        await script.session.open()
        script.session.save_seen(PARTS[:4])
        await script.session.flushed()
        assert store.record("run").parts["a"] == PARTS[:4] and script.session.unfinished() == {"a": 4}

    run_virtually(scenario())


def test_rows_that_two_gateways_have_grouped_differently_give_one_answer_and_the_earlier_mark():
    first = [*result_rows(PARTS[:6], Mark(0, 3, 0)), part_row(PARTS[6], False)]
    second = [*result_rows(PARTS[:2], Mark(0, 9, 0)), *result_rows(PARTS[2:7]), *result_rows(PARTS[7:])]
    record = Record({row[:3]: row for row in [*second, *first]}.values())
    assert record.whole("a") == PARTS and record.marks["a"] == Mark(0, 3, 0)
    assert Record([*result_rows(PARTS[:2]), *result_rows(PARTS[4:])]).parts["a"] == PARTS[:2]


def test_a_long_answer_is_joined_into_rows_that_are_still_compressed():
    parts = [part._replace(data=bytes(40_000)) for part in PARTS]
    rows = result_rows(parts)
    assert len(rows) == 5 and all(len(row.data) < 1000 for row in rows) and Record(rows).whole("a") == parts
