"""A script is killed while it waits for a Redis stream's next entry, which comes before the resume."""

import os
import signal

import pytest
from support.waiting import wait_until

from .test_clients import HEAD, cache  # noqa: F401

SOURCE = """
import asyncio, redis, redis.asyncio
options = dict(host="127.0.0.1", port=PORT, socket_timeout=600, decode_responses=True)
client, streams = redis.Redis(**options), {{"empty": "$", "results": "$"}}

async def read():
    async with redis.asyncio.Redis(**options) as client:
        return await client.xread(streams, count=1, block=0)

client.set_response_callback("XREVRANGE", dict.fromkeys), client.xread(streams, block=1), note("waiting")
[(_, [(_, entry)])] = {read}
print(entry["result"])
"""
PLAIN, PIPED = "client.xread(streams, count=1, block=0)", "client.pipeline(False).xread(streams, 1, 0).execute()[0]"
WATCHED = "((pipe := client.pipeline()).watch('other'), pipe.xread(streams, count=1, block=0))[1]"


def kill_and_resume(attempts, server, read):
    def start():
        return attempts.scripts.start("run", "--run-id", "r", attempts.path, env=env, cwd=attempts.cwd)

    def is_waiting():
        return server.info()["blocked_clients"]

    env = attempts.how({"PORT": str(server.port)})["env"]
    server.xadd("results", {"result": b"\xff is old"})
    attempts.write(HEAD + SOURCE.format(read=read))
    first = start()
    wait_until(lambda: attempts.notes() and is_waiting())
    os.killpg(first.pid, signal.SIGKILL)
    first.communicate()
    wait_until(lambda: not is_waiting())
    server.xadd("results", {"result": "first"})
    second = start()
    wait_until(lambda: second.poll() is not None or is_waiting())
    server.xadd("results", {"result": "second"})
    return *second.communicate(), second.returncode


@pytest.mark.parametrize("read", [PLAIN, "asyncio.run(read())", WATCHED], ids=["plain", "asyncio", "watched"])
def test_the_resume_gets_that_entry(attempts, cache, read):  # noqa: F811
    stdout, stderr, code = kill_and_resume(attempts, cache, read)
    assert (stdout, code) == ("first\n", 0), stderr


@pytest.mark.parametrize(("read", "rule"), [(PIPED, "+xrevrange"), (PLAIN, "-xrevrange")], ids=["piped", "forbidden"])
def test_it_parks_if_the_streams_end_was_not_known(attempts, cache, read, rule):  # noqa: F811
    cache.execute_command("ACL", "SETUSER", "default", rule)
    _, stderr, code = kill_and_resume(attempts, cache, read)
    assert code == 75 and "would miss those" in stderr, stderr


def test_a_subclass_hears_only_of_the_scripts_own_commands(attempts, cache):  # noqa: F811
    source = """
import asyncio, redis, redis.asyncio
heard, options = [], dict(host="127.0.0.1", port=PORT)

def hearing(base):
    class Hearing(base):
        def parse_response(self, connection, name, **options):
            return heard.append(name) or super().parse_response(connection, name, **options)
    return Hearing(**options)

async def read():
    async with hearing(redis.asyncio.Redis) as client:
        await client.xread({"results": "$"}, block=1), await client.ping()

(client := hearing(redis.Redis)).xread({"results": "$"}, block=1), client.ping(), asyncio.run(read())
print(*heard)
"""
    attempts.write(HEAD + source)
    assert attempts.finish(env={"PORT": str(cache.port)}) == "XREAD PING XREAD PING\n"
