"""Statements that change many runs lock them in the order in which saves do."""

import asyncio

import psycopg
import pytest
from support.stand_in_runner import JOB
from support.stores import joined
from support.waiting import until

IS_WAITING = "SELECT 1 FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))"


@pytest.mark.parametrize("change", ["advance", "release"])
async def test_restarting_or_releasing_runs_cannot_deadlock_with_a_save(replicas, database, change):
    async with joined(replicas.conninfo(database)) as store:
        claims = [(await store.queue.submit(run, JOB, {}, take=True))[1] for run in "ba"]
        with psycopg.connect(replicas.conninfo(database, "primary")) as save:
            save.execute("SELECT FROM lookahead.runs WHERE id = 'a' FOR NO KEY UPDATE")
            attempts = claims if change == "advance" else [claim[:2] for claim in claims]
            changing = asyncio.create_task(getattr(store.queue, change)(attempts))
            await until(lambda: save.execute(IS_WAITING).fetchall())
            save.execute("SELECT FROM lookahead.runs WHERE id = 'b' FOR NO KEY UPDATE NOWAIT")
        await changing
        assert await store.queue.owned() == ({"a": 2, "b": 2} if change == "advance" else {})
