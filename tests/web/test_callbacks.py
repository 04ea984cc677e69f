"""Signed callbacks, as a receiver on this machine gets them. The specification's own library checks each signature."""

import base64
import os
import signal
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import psycopg
import pytest
from standardwebhooks import Webhook
from support.waiting import wait_until

from lookahead import Client
from lookahead.core import config
from lookahead.core.errors import UsageError
from lookahead.gateway.front.callbacks import PAUSES

SECRET = f"whsec_{base64.b64encode(b'the secret of these callbacks').decode()}"


class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        event = Webhook(SECRET).verify(self.rfile.read(int(self.headers["Content-Length"])), dict(self.headers))
        status = self.server.statuses.pop(0) if self.server.statuses else 204
        self.server.got.append((self.headers["webhook-id"], self.path, event))
        if status is None:
            self.rfile.read()  # Until the sender has gone.
            return
        self.send_response(status)
        self.send_header("Location", "/elsewhere")
        self.end_headers()

    def log_message(self, *_):
        pass


@pytest.fixture
def receiver():
    with ThreadingHTTPServer(("127.0.0.1", 0), Receiver) as server:
        server.got, server.statuses, server.url = [], [], f"http://127.0.0.1:{server.server_port}/ended"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def sql(cluster, statement):
    with psycopg.connect(config.load(cluster.config).conninfo(), target_session_attrs="read-write") as connection:
        return connection.execute(statement).fetchall()


def delivered(cluster, receiver, count):
    """The events, once the store has no more to send. A slow store can make a gateway repeat one."""
    wait_until(lambda: len(receiver.got) >= count and not sql(cluster, "SELECT 1 FROM lookahead.callbacks"), 120)
    return list({key: event for key, _, event in receiver.got}.values())


def test_a_callback_is_repeated_until_it_is_taken_and_follows_no_redirect(cluster, scripts, receiver):
    receiver.statuses = [307]
    script, flags = scripts.write("raise SystemExit(3)"), ["--cluster", cluster.config, "--callback", receiver.url]
    assert "LOOKAHEAD_CALLBACK_SECRET" in scripts.cli("submit", *flags, script).stderr
    run = scripts.cli("submit", *flags, script, env={"LOOKAHEAD_CALLBACK_SECRET": SECRET}).stdout.strip()
    [event] = delivered(cluster, receiver, 2)
    assert (event["type"], {path for _, path, _ in receiver.got}) == ("run.ended", {"/ended"})
    assert event["data"] == {"id": run, "state": "finished", "exit_code": 3, "reason": None}
    [stored] = sql(cluster, "SELECT callback, job FROM lookahead.runs WHERE callback IS NOT NULL LIMIT 1")
    assert SECRET.encode() not in b"".join(stored)


def test_a_batch_has_one_callback_and_its_runs_have_none(cluster, receiver):
    loaded = config.load(cluster.config)
    request = {"files": {"a.py": "import sys\n1 / int(sys.argv[1])"}, "name": "told", "rows": [1, 0, 2]}
    httpx.post(
        f"{loaded.api_url(loaded.of_role('gateway')[0])}/v1/batches",
        json=request | {"callback": {"url": receiver.url, "secret": SECRET}},
        headers={"Authorization": f"Bearer {loaded.secret}"},
        timeout=120,
        trust_env=False,
    ).raise_for_status()
    [event] = delivered(cluster, receiver, 1)
    assert (event["type"], event["data"]["state"]) == ("batch.ended", "finished")
    assert event["data"]["counts"] == {"succeeded": 2, "errored": 1}


def test_each_end_is_reported_though_the_run_or_batch_is_deleted_at_once(cluster, scripts, receiver):
    client, script = Client(cluster.config), scripts.write("import time\ntime.sleep(600)")
    run = client.submit(script, callback=(receiver.url, SECRET))
    batch = client.submit_batch(script, each=[1], callback=(receiver.url, SECRET))
    for step in client.cancel, client.resume, client.cancel:
        step(run)
    client.cancel_batch(batch)
    client.delete_batch(batch, force=True)
    client.delete(run, force=True)
    ends = sorted((event["type"], event["data"]["state"]) for event in delivered(cluster, receiver, 3))
    assert ends == [("batch.ended", "cancelled"), ("run.ended", "cancelled"), ("run.ended", "cancelled")]


def test_tries_are_bounded(cluster, scripts, receiver):
    receiver.statuses = [500] * 100
    Client(cluster.config).submit(scripts.write("pass"), callback=(receiver.url, SECRET))
    skip_to_the_last = f"UPDATE lookahead.callbacks SET failures = {len(PAUSES)}, due = now() WHERE failures > 0"
    wait_until(lambda: sql(cluster, f"{skip_to_the_last} RETURNING 1"))
    assert len(delivered(cluster, receiver, 2)) == 1
    assert receiver.statuses, "it was never taken"


def test_a_callback_outlives_the_gateway_that_was_sending_it(start_cluster, scripts, receiver):
    cluster, receiver.statuses = start_cluster("--runners=1", "--gateways=1"), [None]
    run = Client(cluster.config).submit(scripts.write("pass"), callback=(receiver.url, SECRET))
    wait_until(lambda: receiver.got)
    os.killpg(cluster.nodes("gateway")[0]["pid"], signal.SIGKILL)
    wait_until(lambda: not cluster.nodes("gateway")[0]["pid"])
    cluster.command("start", "gateway1")
    assert [event["data"]["id"] for event in delivered(cluster, receiver, 2)] == [run]


def test_a_bad_callback_is_refused_before_anything_starts(cluster, scripts, receiver):
    for callback in ("127.0.0.1/ended", SECRET), (receiver.url, "short"), (receiver.url, SECRET + "!"), receiver.url:
        with pytest.raises(UsageError, match="callback"):
            Client(cluster.config).submit(scripts.write("pass"), callback=callback)
    with pytest.raises(UsageError, match="needs a cluster"):
        Client().submit_batch(scripts.write("pass"), each=[1], callback=(receiver.url, SECRET))


def test_an_address_is_used_as_it_was_written(cluster, scripts, receiver):
    Client(cluster.config).submit(scripts.write("pass"), callback=(f"{receiver.url}?to=a%40b%2Fc", SECRET))
    delivered(cluster, receiver, 1)
    assert receiver.got[0][1] == "/ended?to=a%40b%2Fc"


def test_a_batch_is_reported_again_after_one_of_its_rows_has_gone_on(cluster, scripts, receiver):
    client = Client(cluster.config)
    batch = client.submit_batch(scripts.write("1 / 0"), each=[1], callback=(receiver.url, SECRET))
    delivered(cluster, receiver, 1)
    client.retry(f"{batch}.1", scripts.write("pass"))
    assert [event["data"]["counts"] for event in delivered(cluster, receiver, 2)] == [{"errored": 1}, {"succeeded": 1}]
