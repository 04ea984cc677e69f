"""Each client meets a server that misbehaves, plain and under lookahead. It must see the same, and so must the server.

For a blocking client, "the same" includes the whole traceback of each error. $SEEDS runs more seeds than the first.
"""

import json
import os
import re
import shutil
from pathlib import Path

import pytest
from transport.misbehaving import Misbehaving, cases
from transport.odd_server import closed_port

LIBRARIES = ["httpx", "httpx2", "httpx-async", "requests", "urllib", "aiohttp", "botocore"]
# What plain aiohttp makes of these depends on how the bytes fall into packets, and it may wait for ever.
RACES = {"aiohttp": ("extra", "size", "chunk-end")}
# Which of these plain h11 says of a long chunk with a bad header depends on how much of it has arrived.
_H11_BAD_CHUNK = re.compile(r"illegal chunk header: bytearray\(b'[0-9a-f]{5}\\n.*|Receive buffer too long")
SEEDS = range(int(os.environ.get("SEEDS", "1")))
READS = ["--prefetch", "* */read/*"]
ORDERS = {"in order": ["--sequential", *READS], "ahead": READS}


@pytest.fixture
def trial(scripts, tls, tls_server, server, library, seed):
    """The observer's command line, and the requests that its two servers have seen, in their order."""
    context, ca_file = tls
    with Misbehaving() as open_server, Misbehaving(context) as secure, closed_port() as closed:
        seen = secure.seen = open_server.seen
        drawn = cases(seed * 8 + [*LIBRARIES, "client"].index(library), 60, RACES.get(library, ()))
        asked = [
            [method, (secure if n // 20 == 1 else open_server).url + path, *rest]
            for n, (method, path, *rest) in enumerate(drawn)
        ]
        unreachable = closed, tls_server.url, secure.url.replace("127.0.0.1", "localhost")
        asked += [["POST", url + "/write/0", kind, False] for url in unreachable for kind in ("bytes", "generator")]
        (scripts.folder / "cases.json").write_text(json.dumps([str(ca_file), asked]))
        script = shutil.copy(Path(__file__).with_name("observer.py"), scripts.folder)
        yield [script, library, scripts.folder / "cases.json"], seen


def taken(seen):
    requests = seen.copy()
    del seen[: len(requests)]
    return requests


def effects(seen):
    return [request[:4] for request in seen if "/write/" in request[1]]


def assert_same(outcome, plain, is_replay=False, count=None):
    """A replay has the class and words of an error that httpx's own transport raised, but not always its frames."""
    lines = [list(map(json.loads, run.stdout.splitlines())) for run in (outcome, plain)]
    for (*case, ours), (*_, theirs) in zip(*lines, strict=False):
        if is_replay and case[2] in ("generator", "file") and "httpcore" in theirs:
            ours, theirs = ours.splitlines()[-1], theirs.splitlines()[-1]
        assert _H11_BAD_CHUNK.sub("", ours) == _H11_BAD_CHUNK.sub("", theirs), case
    assert len(lines[0]) == len(lines[1][:count]), outcome.stderr


def has_ended_alike(outcome, plain, made, expected, order):
    """Check a run's output and side effects. Return False if it has rightly parked, and was alike until then.

    These servers fail whatever their load. A side effect that fails while a guess happens to be there parks the run.
    """
    if order == "ahead" and outcome.code == 75 and "lookahead's early calls" in outcome.stderr:
        count = outcome.stdout.count("\n")
        assert_same(outcome, plain, count=count)
        method, url, *_ = json.loads(plain.stdout.splitlines()[count])
        assert f"{method} {url}" in outcome.stderr
        assert made == expected[: len(made)]
        return False
    assert_same(outcome, plain)
    assert made == expected
    return True


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("library", LIBRARIES)
def test_the_gateway_behaves_as_the_client_would(scripts, trial, order):
    command, seen = trial
    plain = scripts.plain(*command)
    assert plain.code == 0, plain.stderr
    expected, options = effects(taken(seen)), ["--run-id", "r", *ORDERS[order]]

    first = scripts.ahead(*command, options=options, env={"DIE": "1"})
    has_ended = has_ended_alike(first, plain, effects(taken(seen)), expected, order)

    again = scripts.ahead(*command, options=options, cwd=first.cwd)
    if has_ended:
        assert_same(again, plain, is_replay=True)
    else:
        assert again.code == 75
    assert effects(taken(seen)) == []


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("library", LIBRARIES)
def test_a_patched_stack_sends_on_the_same_connections(scripts, trial):
    command, seen = trial
    plain = scripts.plain(*command, "touched")
    expected = taken(seen)
    assert_same(scripts.ahead(*command, "touched", options=READS), plain)
    assert taken(seen) == expected


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("library", ["client"])
def test_a_client_on_raw_sockets_has_only_its_marked_requests_taken_over(scripts, trial, order):
    command, seen = trial
    plain = scripts.plain(*command)
    expected = effects(taken(seen))
    outcome = scripts.ahead(*command, options=ORDERS[order])
    has_ended_alike(outcome, plain, effects(taken(seen)), expected, order)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize(("library", "seed"), [("httpx2", 1), ("requests", 1), ("aiohttp", 1)])
def test_on_a_cluster(scripts, cluster, trial, order):
    command, seen = trial
    plain = scripts.plain(*command)
    expected = effects(taken(seen))
    outcome = scripts.submit(cluster, *command, options=ORDERS[order])
    has_ended_alike(outcome, plain, effects(taken(seen)), expected, order)
