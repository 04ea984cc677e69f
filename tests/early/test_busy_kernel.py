"""A busy kernel takes a thread's core now and then. That is a wait only in a script that has something to wait with."""

import pytest

pytestmark = pytest.mark.real_waits

# From here on, the thread seems to have given up its core between any two calls.
BUSY_KERNEL = """
import itertools, types
from lookahead.script.ordering import brief_waits
switches = itertools.count(1)
idle_disk = {'ru_majflt': 0, 'ru_inblock': 0, 'ru_oublock': 0}
brief_waits.getrusage = lambda _: types.SimpleNamespace(ru_nvcsw=next(switches), **idle_disk)
brief_waits.has_kept_core_since = lambda _: True
"""


def lookups_sent(world, head):
    world.awaits = lambda: world.sent("/state")
    world.run(head + BUSY_KERNEL + "ask('first')\nprint(look('/state'))")
    return len(world.sent("/state"))


@pytest.mark.parametrize("head", ["", "import ctypes, sqlite3, ssl, zlib", "import httpx, pydantic.main"])
def test_a_script_that_names_no_native_package_keeps_its_early_lookup(world, head):
    assert lookups_sent(world, head) == 1


MEANS = {
    "an extension": "import pydantic_core",
    "a name out of one": "from pydantic_core import to_json",
    "cffi": "import cffi",
    "a named pipe": "os.mkfifo('pipe')\nos.close(os.open('pipe', os.O_RDONLY | os.O_NONBLOCK))",
    "a device": "os.close(os.open('/dev/zero', os.O_WRONLY))",
    "its input": "sys.stdin.read()",
}


@pytest.mark.parametrize("means", MEANS)
def test_a_script_that_has_something_to_wait_with_asks_again(world, means):
    assert lookups_sent(world, MEANS[means]) == 2


UNSEEN_WAITS = {
    "a signal": "import signal\ndef wait(_): signal.sigtimedwait([signal.SIGUSR1], 0.2)",
    "a database": """
import contextlib, sqlite3
holder, other = (sqlite3.connect("../held.db", timeout=0.2, isolation_level=None) for _ in range(2))
holder.execute("begin exclusive")
def wait(_):
    with contextlib.suppress(sqlite3.OperationalError):
        other.execute("select * from sqlite_master")
""",
}


@pytest.mark.parametrize("wait", UNSEEN_WAITS)
def test_a_long_wait_counts_even_in_a_script_with_no_such_means(world, scripts, wait):
    """So a stall of that length cannot be passed over: the standard library alone has ways to wait unseen."""
    library = scripts.write(UNSEEN_WAITS[wait], "site-packages/waiting.py").parent
    world.answer = lambda request: request.path == "/state" and world.state.get("first", "too early")
    world.awaits = lambda: world.sent("/state")
    source = f"sys.path.append({str(library)!r})\nimport waiting\nwaiting.wait(ask('first'))\nprint(look('/state'))"
    assert world.run(source) == "answered\n"


@pytest.mark.parametrize("client", ["httpx", "openai"])
def test_the_runtime_and_a_client_do_not_themselves_seem_to_wait(scripts, client):
    """A stall may spoil any one gap between calls. Only something that the run itself does can spoil most of them."""
    scripts.changes = {}
    script = scripts.write("""
        from agent_tools import ask
        from lookahead.script.ordering.waits import Waits
        waits, report = [], Waits._report
        Waits._report = lambda *args: waits.append(1) or report(*args)
        for n in range(40):
            ask(f"topic {n}")
        print(len(waits))
    """)
    assert int(scripts.ahead(script, env={"AGENT_CLIENT": client}).stdout) < 20


def test_the_requests_of_an_async_tool_do_not_seem_to_be_waits(world, scripts):
    """As above, only a fault of the runtime can spoil most of the gaps."""
    scripts.changes = {}
    source = """
import asyncio, httpx
from lookahead.script.ordering.waits import Waits
waits, report, client = [], Waits._report, httpx.AsyncClient(timeout=None)
Waits._report = lambda *args: waits.append(1) or report(*args)

@tool(prefetch=True)
async def get(n):
    return (await client.get(f"{URL}/page{n}")).status_code

async def main():
    for n in range(40):
        await get(n)

asyncio.run(main())
print(len(waits) < 20)
"""
    assert world.run(source, held=False) == "True\n"
