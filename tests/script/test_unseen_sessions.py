"""State that a statement or a command leaves where a resume does not look at first."""

import pytest

from lookahead.script.boundary.drivers.statements import POSTGRES, classify

from .test_clients import HEAD, cache  # noqa: F401
from .test_databases import mysql, postgres, trial  # noqa: F401

SETTING = "set_config('app.n', '7', false)"
OF_POSTGRES = "nullif(current_setting('app.n', true), '')::int"


@pytest.mark.clusters
@pytest.mark.parametrize(
    ("driver", "statement", "value"),
    [
        ("psycopg", f"with one as (select {SETTING}) select * from one", OF_POSTGRES),
        ("psycopg2", f"values ({SETTING})", OF_POSTGRES),
        ("pg8000", f"insert into t (u) values ({SETTING}::int)", OF_POSTGRES),
        (
            "psycopg",
            "update pg_settings set setting = 7 where name = 'geqo_effort'",
            "current_setting('geqo_effort')::int",
        ),
        ("pymysql", "select 7 into@n", "@n"),
        ("pymysql", "select @n := 7, (select 1 union select 2)", "@n"),
    ],
)
def test_a_resume_does_not_go_on_without_a_setting(trial, driver, statement, value):  # noqa: F811
    source = f"""
    import contextlib
    with contextlib.suppress(driver.OperationalError):
        (db := connect()).cursor().execute({statement!r})
    db.commit(), stop()
    db.cursor().execute("insert into t (n) values ({value})"), db.commit()
    """
    run = trial(driver, source)
    run.crash()
    before = run.rows()
    assert "had left in it" in run.parks() and run.rows() == before
    assert run.attempts.settle("--not-done", env=run.env).code == 0


@pytest.mark.quick
def test_a_setting_for_one_transaction_leaves_nothing():
    assert not classify("with one as (select set_config('a.b', %s, true)) select * from one", POSTGRES).is_unique


IN_MEMORY = """
import asyncio, redis, redis.asyncio
counts = {}

class Answers:
    def answer(self):
        counts[self.key] = counts.get(self.key, 0) + 1
        return counts[self.key]

class Plain(Answers, redis.Connection):
    def connect(self, *_, **__): pass
    def _connect(self): pass
    def can_read(self, *_, **__): return False
    def send_packed_command(self, command, **_): self.key = b"".join(command)
    def read_response(self, **_): return self.answer()

class Awaited(Answers, redis.asyncio.Connection):
    async def connect(self, *_, **__): pass
    async def _connect(self): pass
    async def can_read(self, *_, **__): return False
    can_read_destructive = can_read
    async def send_packed_command(self, command, **_): self.key = b"".join(command)
    async def read_response(self, **_): return self.answer()

async def awaited():
    client = redis.asyncio.Redis(connection_pool=redis.asyncio.ConnectionPool(connection_class=Awaited))
    return await client.incr("c"), await client.pipeline(False).incr("d").execute()

client = redis.Redis(connection_pool=redis.ConnectionPool(connection_class=Plain))

@tool
def count():
    return client.incr("e")

for _ in range(2):
    print(client.incr("a"), client.pipeline(False).incr("b").execute(), *asyncio.run(awaited()), count())
    stop()
"""


def test_a_redis_in_the_scripts_own_memory_has_its_data_after_a_resume(attempts):
    attempts.write(HEAD + IN_MEMORY)
    assert attempts.run(env={"PORT": "0", "CRASH": ""}).code == -9
    assert attempts.finish(env={"PORT": "0"}) == "1 [1] 1 [1] 1\n2 [2] 2 [2] 2\n"


WRAPPED = """
import redis

class Timed(redis.Connection):
    def _connect(self): return super()._connect()
    def read_response(self, *args, **options): return super().read_response(*args, **options)

client = redis.Redis(connection_pool=redis.ConnectionPool(connection_class=Timed, host="127.0.0.1", port=PORT))
print(client.incr("wrapped"))
stop()
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")
def test_a_real_redis_behind_a_wrapped_connection_is_not_taken_for_one_in_memory(attempts, cache):  # noqa: F811
    attempts.write(HEAD + WRAPPED)
    if (crashed := attempts.run(env={"PORT": str(cache.port), "CRASH": ""})).code != -9:
        pytest.fail(crashed.stderr)
    assert attempts.finish(env={"PORT": str(cache.port)}) == "1\n"
