"""How a gateway's rows share transactions."""

import asyncio
from collections import Counter

import pytest
from support.virtual import run_virtually
from support.waiting import until

from lookahead.calls import saver
from lookahead.core.messages import Output, Trail, TrailKept
from lookahead.store.base import Kind, Postponed, Row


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
@pytest.mark.parametrize("hurry", ["hurry", "draft"])
def test_rows_that_nobody_waits_for_share_one_write_unless_somebody_begins_to(hurry):
    writes = []

    class Store:
        async def write(self, batches):
            writes.append((round(asyncio.get_running_loop().time() - began, 3), [batch.run for batch in batches]))
            return ()

    async def main():
        nonlocal began
        group, began = saver.Saver(Store(), Counter()), asyncio.get_running_loop().time()
        for run in "abc":
            group.draft(run, 1, awaited=False).rows.append(Row(Kind.RESULT, "key", 0, b""))
            await asyncio.sleep(0.02)
        assert group.oldest_wait() == 0
        getattr(group, hurry)("b", 1)
        await asyncio.sleep(1)

    began = 0.0
    run_virtually(main())
    assert writes == [(0.06, ["b"]), (saver.HOLD_SECONDS, ["a", "c"])]


@pytest.mark.quick
@pytest.mark.parametrize(("gateways", "runs", "most"), [(1, 50, 200), (30, 50, 50), (30, 1, 250)])
def test_many_gateways_space_their_writes_more_widely_but_not_a_lone_runs(gateways, runs, most):
    writes = []

    class Store:
        async def write(self, batches):
            writes.append(batches)
            return ()

    async def main():
        group = saver.Saver(Store(), Counter(), lanes=3)
        group.gateways = gateways
        for turn in range(2500):
            group.draft(f"run{turn % runs}", 1)
            await asyncio.sleep(0.004)

    run_virtually(main())
    assert len(writes) / 10 == pytest.approx(most, rel=0.05)


@pytest.mark.quick
def test_a_slow_store_makes_rows_old_and_a_locked_run_does_not():
    class Store:
        async def write(self, batches):
            if all(batch.run == "locked" for batch in batches):
                raise Postponed({"locked"}, ())
            await asyncio.sleep(10)
            return ()

    async def main():
        group = saver.Saver(Store(), Counter(), lanes=2)
        for run in "locked", "locked", "slow":
            assert group.oldest_wait() == 0
            group.draft(run, 1)
            await asyncio.sleep(1.01)
        assert group.oldest_wait() == pytest.approx(1.01, abs=0.02)
        group.close()

    run_virtually(main())


@pytest.mark.quick
def test_a_large_draft_that_was_postponed_still_goes_in_pieces(monkeypatch):
    monkeypatch.setattr(saver, "_MOST_BYTES", 10)
    writes = []

    def add(group, run, keys):
        (draft := group.draft(run, 1)).rows.extend(Row(Kind.RESULT, key, 0, bytes(10)) for key in keys)
        draft.size = 10 * len(keys)

    class Store:
        async def write(self, batches):
            writes.append("".join(row.key for batch in batches for row in batch.rows))
            if len(writes) == 1:
                add(self.group, "slow", "s")
                raise Postponed({"large"}, ())
            if len(writes) == 2:
                add(self.group, "small", "z")
                await asyncio.sleep(1)
            return ()

    async def main():
        Store.group = saver.Saver(Store(), Counter())
        add(Store.group, "large", "abc")
        await asyncio.sleep(2)

    run_virtually(main())
    assert writes == ["a", "s", "a", "b", "c", "z"]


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
