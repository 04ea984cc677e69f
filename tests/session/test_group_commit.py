"""How a gateway's rows share transactions."""

import asyncio
from collections import Counter

import pytest
from support.waiting import until

from lookahead.core.messages import Output, Trail, TrailKept
from lookahead.gateway import saver
from lookahead.store.base import Kind, Row


@pytest.fixture
def held_for_good(monkeypatch):
    monkeypatch.setattr(saver, "HOLD_SECONDS", 3600)


async def test_what_nobody_waits_for_is_joined_and_goes_with_the_next_result(held_for_good, attempt, store, run):
    script = await attempt()
    for number in range(3):
        script.tell(Trail(number, (b"%d" % number,), awaited=False))
        script.tell(Output(1, number, b"%d" % number))
    await script.get("a")
    kinds = Counter(kind for kind, *_ in store.saved[run])
    assert (kinds[Kind.TRAIL], kinds[Kind.OUTPUT], script.session.hub.counters["writes"]) == (1, 1, 1)
    assert (store.record(run).trail, store.record(run).output[1]) == ([b"0", b"1", b"2"], b"012")
    assert not any(type(message) is TrailKept for message in script.heard)


async def test_a_script_can_wait_for_entries_that_it_sent_earlier(held_for_good, attempt, store, run):
    script = await attempt()
    script.tell(Trail(0, (b"x",), awaited=False))
    script.tell(Trail(1, ()))
    assert await script.hears(TrailKept) == TrailKept(1)
    assert store.record(run).trail == [b"x"]


async def test_a_large_output_is_not_held(held_for_good, attempt, store, run):
    script = await attempt()
    script.tell(Output(1, 0, bytes(1 << 16)))
    await until(lambda: store.record(run).output[1])


async def test_held_rows_are_saved_though_nothing_follows(attempt, store, run):
    script = await attempt()
    script.tell(Trail(0, (b"x",), awaited=False))
    script.tell(Output(2, 0, b"waiting"))
    await until(lambda: store.record(run).output[2] == b"waiting")
    assert store.record(run).trail == [b"x"]


@pytest.mark.quick
async def test_a_slow_write_holds_up_only_its_own_run():
    writes, slow = [], asyncio.Event()

    class Store:
        async def write(self, batches):
            writes.append([(batch.run, batch.epoch) for batch in batches])
            if len(writes) == 1:
                await slow.wait()
            return ()

    group = saver.Saver(Store(), Counter(), lanes=3)

    def add(run, epoch):
        group.draft(run, epoch).rows.append(Row(Kind.RESULT, "key", 0, b""))

    add("slow", 1)
    await until(lambda: writes)
    for attempt in [("slow", 1), ("slow", 2), ("a", 1), ("b", 1)]:
        add(*attempt)
    await until(lambda: len(writes) == 2)
    slow.set()
    await until(lambda: len(writes) == 3)
    assert writes == [[("slow", 1)], [("a", 1), ("b", 1)], [("slow", 1), ("slow", 2)]]
