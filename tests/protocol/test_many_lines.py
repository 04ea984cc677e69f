"""The lines of the queue are counted alike whether the query steps to them or sums them up in one pass."""

from support.stand_in_runner import JOB
from support.stores import joined

SAME = "ticket, title, job, env, bundle, state, base, epoch, owners"


async def test_each_of_very_many_lines_is_counted_once(replicas, database):
    async with joined(replicas.conninfo(database)) as store:
        await store.queue.submit("first", JOB, {}, take=False)
        replicas.sql(
            f"INSERT INTO runs (id, priority, submitter, program, admitted, {SAME}) "
            f"SELECT n, mod(n, 2), mod(n, 10), mod(n, 700), mod(n, 3) = 0, {SAME} "
            "FROM runs, generate_series(1, 1500) n",
            database,
        )
        expected = replicas.sql(
            "SELECT priority, submitter, program, count(*), count(*) FILTER (WHERE admitted) "
            "FROM runs GROUP BY 1, 2, 3",
            database,
        )
        assert sorted(line[:5] for line in await store.queue.lines(10)) == sorted(expected)
