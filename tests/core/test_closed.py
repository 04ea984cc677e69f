"""Tools that wait without HTTP are run early as a whole, but only where that cannot change a result."""

import textwrap

import pytest
from support.waves import check_waves

from lookahead.core import chance
from lookahead.core.marks import Tool
from lookahead.purity import closed

HEAD = """
import collections, json, os, random, re, socket, statistics, time
LIMIT, SEEN, counts = 3, [], collections.Counter()
"""
BY_SOCKET = """
import json, os, random, socket
from lookahead import tool
PORT, STYLE = int(os.environ["WAVES"].rpartition(":")[2]), "plain"

@tool(prefetch=True)
def query(prompt):
    body = json.dumps([f"{STYLE} {prompt}", None]).encode()
    with socket.create_connection(("127.0.0.1", PORT)) as link:
        link.sendall(b"POST /ask HTTP/1.0\\r\\nContent-Length: %d\\r\\n\\r\\n%s" % (len(body), body))
        reply = link.makefile("rb").read()
    return RESULT
"""
ANSWER = 'json.loads(reply.partition(b"\\r\\n\\r\\n")[2])'


def made(source):
    namespace = {"__name__": "script"}
    exec(compile(HEAD + textwrap.dedent(source), "script.py", "exec"), namespace)
    return Tool(namespace["f"], True, None, None, None), namespace


@pytest.mark.quick
@pytest.mark.parametrize(
    "source",
    [
        "def f(x): time.sleep(0); return json.dumps([x, LIMIT])",
        "from time import sleep\ndef f(x): sleep(0); return g(x)\ndef g(x): return re.escape(str(x))",
        "def f(x): time.sleep(random.uniform(0, 1)); return x",
        "def f(x): return socket.create_connection(x).recv(1)",
    ],
)
def test_closed(source, monkeypatch):
    monkeypatch.setattr(chance, "is_free", lambda: True)  # The test runner has threads.
    assert closed.digest_of(made(source)[0], ([1],), {})


@pytest.mark.quick
@pytest.mark.parametrize(
    "source",
    [
        "def f(x): return time.time()",
        "from time import monotonic\ndef f(x): return monotonic()",
        "def f(x): print(x)",
        "def f(x): return open(x).read()",
        "def f(x): return os.environ['HOME']",
        "def f(x): return socket.os.getpid()",
        "def f(x): SEEN.append(1)",
        "def f(x): x += [1]",
        "def f(x): x[0] = 2",
        "def f(x, cache={}): cache[1] = x",
        "def f(x):\n global LIMIT\n LIMIT = 4",
        "note = counts.update\ndef f(x): note(x)",
        "def f(x): random.seed(1)",
        "def f(x): yield x",
        "def f(x): import sys",
        "def f(x): return g()\ndef g(): return time.time()",
        "def f(x):\n try: return socket.create_connection(x)\n except OSError: return None",
    ],
)
def test_not_closed(source):
    assert closed.digest_of(made(source)[0], ([1],), {}) is None


@pytest.mark.quick
def test_identity_covers_types_and_the_globals_that_are_read():
    tool, namespace = made("def f(x): return g(x)\ndef g(x): return x, LIMIT, g.scale\ng.scale = 1")
    digests = [closed.digest_of(tool, (value,), {}) for value in (1, 1.0, True, "1", b"1", [1], (1,), {1: 1})]
    namespace["LIMIT"] = 4
    digests.append(closed.digest_of(tool, (1,), {}))
    namespace["g"].scale = 2
    digests.append(closed.digest_of(tool, (1,), {}))
    assert None not in digests
    assert len(set(digests)) == len(digests)


def test_raw_socket_calls_overlap_and_see_their_globals(scripts):
    loop = 'for STYLE in "plain", "bold":\n    print([query(n) for n in range(3)])\n'
    check_waves(scripts, BY_SOCKET.replace("RESULT", ANSWER) + loop, [6])


def test_results_feed_later_calls(scripts):
    check_waves(scripts, BY_SOCKET.replace("RESULT", ANSWER) + "print([query(query(n)) for n in range(3)])\n", [3, 3])


def test_early_draws_are_distinct(scripts):
    source = BY_SOCKET.replace("RESULT", "random.random()") + "print(len({query('vote') for _ in range(6)}))\n"
    check_waves(scripts, source, [6])


def test_seeded_draws_keep_their_order(scripts):
    loop = "random.seed(1)\nprint([query('vote') for _ in range(4)], random.random())\n"
    check_waves(scripts, BY_SOCKET.replace("RESULT", "random.random()") + loop, [])


def test_a_result_that_is_one_of_the_scripts_objects_stays_so(scripts):
    loop = "TABLE = [1]\nprint([query(n) is TABLE for n in range(4)])\n"
    check_waves(scripts, BY_SOCKET.replace("RESULT", "TABLE") + loop, [], wasted=3)
