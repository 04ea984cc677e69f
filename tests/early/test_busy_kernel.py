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
