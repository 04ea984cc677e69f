"""A client that waits for a silent run costs the store only its part of a glance."""

import asyncio

from support.stand_in_runner import JOB
from support.stores import joined
from support.waiting import until

from lookahead.core.messages import Output
from lookahead.gateway.front.follow import Followers
from lookahead.store.base import Batch, Kind, Row


async def test_a_followed_run_is_not_read_again_until_it_prints(replicas, database, monkeypatch):
    async with joined(replicas.conninfo(database)) as host, joined(replicas.conninfo(database), "b") as store:
        await host.queue.submit("run", JOB, {}, take=False)
        followers, calls = Followers(store, (), lambda: 0.0), []

        def note(name):
            async def noted(*args):
                found = await plain(*args)
                calls.append(name)
                return found

            plain = getattr(store, name)
            monkeypatch.setattr(store, name, noted)

        async def look_three_times():
            enough = calls.count("glance") + 3
            await until(lambda: calls.count("glance") >= enough)

        for name in "output", "more_output", "glance":
            note(name)
        items = followers.follow("run", (0, 0), None)
        first = asyncio.ensure_future(anext(items))
        await until(lambda: calls)
        polling = asyncio.create_task(followers.poll())
        await look_three_times()
        await host.queue.claim(1)
        await look_three_times()
        await host.write([Batch("run", 1, [Row(Kind.OUTPUT, "1", 0, b"a")])])
        assert await first == Output(1, 0, b"a")
        polling.cancel()
        await items.aclose()
        assert [name for name in calls if name != "glance"] == ["output", "more_output"]
