"""Commands on a run that looks stopped and is not, and commands that come twice."""

import sys
import threading
import uuid
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import AsyncMock
from urllib.parse import quote

import httpx
import psutil
import pytest
from support.virtual import run_virtually
from support.waiting import wait_until

from lookahead import Client
from lookahead.client import Conflict
from lookahead.core import config
from lookahead.gateway.members.actors import Actors
from lookahead.script.children.leftovers import birth

HEAD = """
import os, subprocess, sys, urllib.request

def send(path, body=None):
    return urllib.request.urlopen(f"{sys.argv[1]}/{path}/{sys.argv[2]}", body).read()
"""
PAY_AND_LOOK = "send('pay', b'1'); send('held/look')"
LOCAL, CLUSTER = (pytest.mark.parametrize("place", [kind], indirect=True) for kind in ("local", "cluster"))


class Handler(BaseHTTPRequestHandler):
    def answer(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.log.append(self.path)
        if self.path.startswith("/held/"):
            self.server.go.wait()
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_GET = do_POST = answer

    def log_message(self, *_):
        pass


class Place:
    """One batch, on a cluster or on this machine."""

    def __init__(self, scripts, cluster, server):
        self.scripts, self.cluster, self.server, self.go = scripts, cluster, server, server.go
        self.client, self.name = Client(cluster and cluster.config), f"b{uuid.uuid4().hex[:8]}"
        self.first, self.second = f"{self.name}.1", f"{self.name}.2"

    @property
    def seen(self):
        return Counter(self.server.log)

    def write(self, source):
        return self.scripts.write(HEAD + source)

    def submit(self, source, rows="a", **options):
        url = f"http://127.0.0.1:{self.server.server_port}"
        options |= {"each": list(rows), "name": self.name, "sequential": True, "prefetch": [f"GET {url}/*"]}
        self.client.submit_batch(self.write(source), [url], **options)

    def states(self):
        return [row.run.state for row in self.client.results(self.name)]

    def cancel_two_that_have_paid(self):
        self.submit(PAY_AND_LOOK, "ab")
        wait_until(lambda: self.seen["/held/look/a"] and self.seen["/held/look/b"])
        self.client.cancel_batch(self.name)

    def queue_the_second(self):
        self.cancel_two_that_have_paid()
        self.submit(PAY_AND_LOOK, "ab", max_live=1, start=False)
        self.client.resume_batch(self.name)
        wait_until(lambda: self.states() == ["running", "queued"])

    def end(self):
        self.go.set()
        self.client.wait_batch(self.name)
        return self.states()

    def api(self, path, body=None):
        loaded = config.load(self.cluster.config)
        url, headers = loaded.api_url(loaded.of_role("gateway")[0]), {"Authorization": f"Bearer {loaded.secret}"}
        method = "POST" if body else "GET"
        return httpx.request(method, f"{url}/v1{path}", json=body, headers=headers, timeout=120, trust_env=False)


@pytest.fixture(params=["local", "cluster"])
def place(request, scripts, tmp_path, monkeypatch):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(scripts.state))
    monkeypatch.chdir(tmp_path)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.log, server.go = [], threading.Event()
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        yield Place(scripts, request.getfixturevalue("cluster") if request.param == "cluster" else None, server)
        server.go.set()
        server.shutdown()


def test_a_queued_row_of_a_resumed_batch_stays_cancelled(place):
    place.queue_the_second()
    place.client.cancel(place.second)
    assert place.end() == ["finished", "cancelled"]
    place.client.resume_batch(place.name)
    assert place.end() == ["finished"] * 2 and place.seen["/pay/b"] == 1


def test_a_queued_row_of_a_resumed_batch_is_not_deleted(place):
    place.queue_the_second()
    place.client.prune(0, states=["cancelled", "interrupted"])
    with pytest.raises(Conflict, match="is queued"):
        place.client.delete(place.second, force=True)
    assert place.end() == ["finished"] * 2 and place.seen["/pay/b"] == 1


def test_prune_leaves_the_finished_rows_of_a_running_batch(place):
    place.submit("print(sys.argv[2]); sys.argv[2] == 'b' and send('held/look')", "ab")
    wait_until(lambda: place.states() == ["finished", "running"])
    place.client.prune(0)
    assert place.end() == ["finished"] * 2
    assert [row.stdout for row in place.client.results(place.name)] == [b"a\n", b"b\n"]
    wait_until(lambda: (place.client.prune(0), place.states())[1] == ["deleted"] * 2)


@LOCAL
def test_a_row_whose_run_was_deleted_does_not_start_afresh(place):
    place.queue_the_second()
    place.client.cancel_batch(place.name)
    place.client.delete(place.second, force=True)
    place.client.resume_batch(place.name)
    assert place.end() == ["finished", "deleted"] and place.seen["/pay/b"] == 1


@LOCAL
def test_a_batch_whose_row_passed_a_limit_is_deleted_only_by_force(place):
    place.submit("send('held/look')", time_limit=1)
    place.client.wait_batch(place.name)
    with pytest.raises(Conflict, match="could be resumed"):
        place.client.delete_batch(place.name)
    place.client.delete_batch(place.name, force=True)


def test_a_repeat_with_a_higher_limit_lets_a_row_go_on(place):
    work = "send('pay', b'1'); data = b'x' * (200 << 20); send('held/look'); print('done')"
    place.submit(work, memory_limit=150 << 20 if place.cluster else "150M")
    assert place.client.wait_batch(place.name).counts == {"errored": 1}
    place.go.set()
    place.submit(work, memory_limit=2 << 30 if place.cluster else "2G")
    place.end()
    assert [row.stdout for row in place.client.results(place.name)] == [b"done\n"] and place.seen["/pay/a"] == 1


def test_no_retry_passes_over_what_a_run_did_after_its_first_retry(place):
    client, run, work = place.client, place.first, "send('held/look'); send('pay', b'1')"
    place.submit(work + "; sys.exit(1)")
    wait_until(lambda: place.seen["/held/look/a"])
    client.cancel_batch(place.name)
    place.go.set()
    stale = client.retry(run, place.write("sys.exit(1)"))
    assert client.wait(stale).code == 1
    place.write(work + "; sys.exit(1)")
    client.resume(run)
    assert client.wait(run).code == 75
    client.settle(run, done=False)
    assert client.wait(run).code == 1
    for named in run, stale:
        with pytest.raises(Conflict, match="has gone on"):
            client.retry(named, place.write(work))
    client.delete(stale)
    mended = place.write(work)
    mended = client.pack(mended) if place.cluster else mended
    assert [client.wait(client.retry(run, mended)).code for _ in range(2)] == [0, 0] and place.seen["/pay/a"] == 1


@pytest.mark.parametrize("rounds", [1, 2])
def test_a_run_parks_once_another_of_its_line_has_been_let_go_on(place, rounds):
    client = place.client

    def cancel_in_its_lookup(run, count):
        wait_until(lambda: place.seen["/held/look/a"] == count)
        if count == 2:
            client.resume(place.first)
            assert client.wait(place.first).code == 75
            with pytest.raises(Conflict, match="retry1 is running"):
                client.settle(place.first, done=False)
        client.cancel(run)

    place.submit("send('held/look'); send('pay', b'1')")
    cancel_in_its_lookup(goes_on := place.first, 1)
    cancel_in_its_lookup(other := client.retry(place.first), 2)
    client.settle(goes_on, done=False)
    if rounds == 2:
        cancel_in_its_lookup(goes_on, 3)
        goes_on, other = other, goes_on
        client.resume(goes_on)
        assert client.wait(goes_on).code == 75
        client.settle(goes_on, done=False)
    place.go.set()
    assert client.wait(goes_on).code == 0
    client.resume(other)
    assert client.wait(other).code == 75 and place.seen["/pay/a"] == 1


def test_a_relay_that_may_still_send_for_a_cancelled_run_holds_back_its_retry():
    store, sender = AsyncMock(), AsyncMock(return_value="relay2")
    store.unheard.return_value, store.open_intents.return_value = {}, [("key", 1)]
    with pytest.raises(Conflict, match="relay2 has not said"):
        run_virtually(Actors(store, None, sender).require_none("a", "retried"))
    sender.assert_awaited_with("a", "key", 1)


@LOCAL
@pytest.mark.parametrize("verb", ["retry", "cancel", "both"])
def test_a_command_that_outlives_its_script_is_not_forgotten(place, verb, tmp_path):
    command = "echo $$ > pid; while [ ! -e end ]; do sleep 0.05; done"
    script = place.write(f"subprocess.run({command!r}, shell=True, cwd={str(tmp_path)!r})")
    running = psutil.Popen([sys.executable, "-m", "lookahead", "run", "--run-id", "a", script])
    try:
        wait_until(lambda: (tmp_path / "pid").exists() and (tmp_path / "pid").read_text())
        stray = psutil.Process(int((tmp_path / "pid").read_text()))
        running.kill()
        running.wait()
        assert place.client.wait("a").run.state == "interrupted"
        if verb != "cancel":
            retry = place.client.retry("a")
            assert place.client.wait(retry).code == 75
            with pytest.raises(Conflict, match="still running"):
                place.client.settle(retry, done=False)
        if verb != "retry":
            place.client.cancel("a")
            wait_until(lambda: birth(stray.pid) is None)
    finally:
        (tmp_path / "end").touch()


@CLUSTER
def test_a_repeated_settlement_does_not_settle_the_next_call(place):
    place.submit("send('pay', b'1'); send('mail', b'1'); sys.exit(1)")
    place.end()
    run = place.client.retry(place.first, place.write("send('pay', b'2'); send('mail', b'2')"))
    place.client.wait(run)
    first = place.api(f"/runs/{run}").json()
    assert place.api(f"/runs/{run}/settle", {"done": False}).status_code == 200
    assert place.client.wait(run).code == 75
    for turn in None, first.get("turn"):
        assert place.api(f"/runs/{run}/settle", {"done": False} | ({"turn": turn} if turn else {})).status_code == 409
    second = place.api(f"/runs/{run}").json()
    assert place.api(f"/runs/{run}/settle", {"done": True, "turn": second["turn"]}).status_code == 200
    assert place.client.wait(run).code == 0 and place.seen == {"/pay/a": 2, "/mail/a": 1}


@CLUSTER
def test_a_repeated_retry_of_a_batch_repeats_its_side_effects_once(place):
    place.submit("import time; send('mail', str(time.time()).encode()); sys.exit(1)")
    statuses = []
    for more in {}, {}, {"turn": 1}, {"turn": 1}:
        place.end()
        statuses.append(place.api(f"/batches/{place.name}/retry", {"repeat_effects": True} | more).status_code)
    place.end()
    assert statuses == [200, 409, 200, 409] and place.seen["/mail/a"] == 3


@CLUSTER
@pytest.mark.parametrize(
    "more", [{}, {"env": {"MODE": "b"}}, {"files": {"a.py": "exit(1)", "data": "x"}, "script": "a.py"}]
)
def test_a_repeated_retry_of_a_run_makes_one_run(place, more):
    run = place.client.run(place.write("sys.exit(1)")).run.id
    for _ in range(2):
        assert place.api(f"/runs/{run}/retry", {"repeat_effects": True} | more).json()["id"] == f"{run}-retry1"
        place.client.wait(f"{run}-retry1")


@CLUSTER
def test_a_batchs_submit_can_be_repeated_after_its_retry_has_changed_variables(place):
    source = "assert os.environ['MODE'] == 'c'"
    place.submit(source, env={"MODE": "a"})
    for env in {"MODE": "b", "MORE": "1"}, {"MODE": "c"}:
        place.end()
        place.client.retry_batch(place.name, env=env)
    place.end()
    for env in {"MODE": "a"}, {"MODE": "c", "MORE": "1"}:
        place.submit(source, env=env)
    assert place.client.batch(place.name).counts == {"succeeded": 1}
    with pytest.raises(Conflict, match=r"another \$MODE"):
        place.submit(source, env={"MODE": "d"})


@CLUSTER
def test_a_batchs_retry_that_its_twin_has_overtaken_repeats_nothing(place, monkeypatch):
    place.submit("import time; send('mail', str(time.time()).encode()); sys.exit(1)")
    place.end()
    slow = Client(place.cluster.config)

    def overtaken(*args, results=slow._batches.results):
        if not place.client.batch(place.name).turn:
            place.client.retry_batch(place.name, repeat_effects=True)
            place.end()
        return results(*args)

    monkeypatch.setattr(slow._batches, "results", overtaken)
    with pytest.raises(Conflict, match="resumed or retried"):
        slow.retry_batch(place.name, repeat_effects=True)
    place.end()
    assert place.seen["/mail/a"] == 2


@CLUSTER
def test_any_kept_file_can_be_fetched_over_http(place):
    names = ["line\n.md", "\udcff", "%FF", "a b/c"]
    place.submit(f"os.mkdir('a b')\nfor name in {names!a}: print(ascii(name), end='', file=open(name, 'w'))")
    place.end()
    for name in names:
        assert place.api(f"/runs/{place.first}/files/{quote(name, errors='surrogateescape')}").text == ascii(name)
