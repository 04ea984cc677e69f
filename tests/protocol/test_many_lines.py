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


async def test_one_teams_many_programs_hide_no_line_of_another_with_the_same_submitter(replicas, database):
    async with joined(replicas.conninfo(database)) as store:
        await store.queue.submit("team:small/first", JOB._replace(team="small"), {}, take=False)
        replicas.sql(
            f"INSERT INTO runs (id, priority, submitter, program, admitted, {SAME}) "
            f"SELECT 'team:big/' || n, 9, submitter, 'team:big/' || n, false, {SAME} "
            "FROM runs, generate_series(1, 300) n",
            database,
        )
        assert "team:small/first" in [claim.run for claim in await store.queue.claim(2)]
