"""A cluster's batches through a cut submit, late requests, lost nodes, a restore and expiry."""

import os
import signal

import psycopg
import pytest
from support.waiting import wait_until

from lookahead import Client
from lookahead.client import Conflict, UnknownRun, gateways, remote_batches
from lookahead.client.gateways import Gateways
from lookahead.cluster.backup import restore
from lookahead.core.config import load
from lookahead.gateway.front.batches import QUEUED_AHEAD

MARKS = """
    import os, sys, time
    folder, row = sys.argv[1:]
    with open(f"{folder}/began", "a") as file:
        print(row, file=file)
    print(row + "." * 1_000_000 * row.startswith("long"), flush=True)
    while row.startswith("wait") and not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
"""


def sql(cluster, statement):
    with psycopg.connect(load(cluster.config).conninfo(), target_session_attrs="read-write") as connection:
        return connection.execute(statement).fetchall()


@pytest.fixture
def submit(scripts, tmp_path):
    script = scripts.write(MARKS)
    yield lambda client, name, rows, **how: client.submit_batch(script, [str(tmp_path)], each=rows, name=name, **how)
    (tmp_path / "go").touch()


def began(folder):
    return sorted((folder / "began").read_text().split()) if (folder / "began").exists() else []


def test_a_submit_that_was_cut_off_starts_nothing_and_is_completed_by_its_repeat(
    cluster, submit, tmp_path, monkeypatch
):
    client, rows, ask, asked = Client(cluster.config), [f"secret{number}" for number in range(7)], Gateways.ask, []

    def cut_off(self, operation, *args):
        answer = ask(self, operation, *args)
        asked.append((operation, *args))
        if operation == "add_rows" and answer == 4:
            raise KeyboardInterrupt
        return answer

    monkeypatch.setattr(remote_batches, "_PAGE", 2)
    monkeypatch.setattr(Gateways, "ask", cut_off)
    with pytest.raises(KeyboardInterrupt):
        submit(client, "cut", rows, env={"KEY": "secret"})
    assert client.wait_batch("cut").state == "incomplete" and not began(tmp_path)
    with pytest.raises(Conflict, match="other rows"):
        submit(client, "cut", rows[::-1])
    with pytest.raises(Conflict, match=r"another \$KEY"):
        submit(client, "cut", rows)
    submit(client, "cut", rows, env={"KEY": "secret"})
    assert [request[3] for request in asked if request[0] == "add_rows"] == [0, 2, 4, 6]
    for request in asked[:]:  # Each may reach the store again, at any time.
        ask(Gateways(client.config), *request)
    assert client.wait_batch("cut").has_succeeded and began(tmp_path) == rows
    assert [result.stdout.decode().strip() for result in client.results("cut")] == rows
    stored = sql(cluster, "SELECT plan FROM lookahead.batches UNION ALL SELECT data FROM lookahead.batch_rows")
    assert len(stored) >= 8 and not any(b"secret" in data for (data,) in stored)


def test_a_late_cancel_or_delete_does_not_touch_a_batch_that_was_resumed(cluster, submit, tmp_path):
    client = Client(cluster.config)
    before = client.batch(submit(client, "late", ["wait", "a"], max_live=1))
    client.cancel_batch("late")
    client.resume_batch("late")
    (tmp_path / "go").touch()
    assert client.wait_batch("late").has_succeeded
    for operation in "cancel_batch", "delete_batch":
        with pytest.raises(Conflict):
            Gateways(client.config).ask(operation, "late", before.ticket, before.turn)
    assert client.batch("late").has_succeeded


def test_few_rows_are_in_the_queue_and_cancelling_all_runs_stops_the_rest(start_cluster, submit):
    cluster = start_cluster("--runners=1", "--gateways=1")
    os.killpg(cluster.nodes("runner")[0]["pid"], signal.SIGKILL)
    client = Client(cluster.config)
    submit(client, "large", list(map(str, range(20_000))))
    wait_until(lambda: len(client.list(1000)) == QUEUED_AHEAD)
    assert client.batch("large").counts == {"queued": 20_000} and len(client.list(1000)) == QUEUED_AHEAD
    assert len(client.cancel_all()) == QUEUED_AHEAD
    assert client.batch("large").counts == {"cancelled": 20_000}
    assert [result.input for result in client.results("large")] == list(map(str, range(20_000)))


def test_a_batch_outlives_a_runner_and_each_gateway(start_cluster, submit, tmp_path, monkeypatch):
    cluster = start_cluster("--runners=2", "--gateways=2")
    # More output than the sockets hold, so the gateway that is killed last cannot have sent all the results.
    client, rows = Client(cluster.config), [f"{'wait' if number < 4 else 'long'}{number}" for number in range(64)]
    submit(client, "hardy", rows, max_live=4)
    wait_until(lambda: began(tmp_path) == rows[:4])
    wait_until(lambda: all(client.logs(f"hardy.{number + 1}")[0] for number in range(4)))
    first, second = cluster.nodes("gateway")
    for node in cluster.nodes("runner")[0], first:
        os.killpg(node["pid"], signal.SIGKILL)
    cluster.command("start", first["name"])
    (tmp_path / "go").touch()
    assert client.wait_batch("hardy").has_succeeded
    monkeypatch.setattr(gateways.Gateways, "_in_order", lambda self, _: self._nodes[::-1])
    results, exchange, asked = client.results("hardy"), Gateways._exchange, []
    monkeypatch.setattr(Gateways, "_exchange", lambda *args: asked.append(args[1].name) or exchange(*args))
    outputs = [next(results).stdout]
    os.killpg(second["pid"], signal.SIGKILL)
    outputs += [result.stdout for result in results]
    assert [(output.replace(b".", b""), output.count(b".")) for output in outputs] == [
        (f"{row}\n".encode(), 1_000_000 * row.startswith("long")) for row in rows
    ]
    assert asked[:2] == [second["name"], first["name"]], "the results did not break off"
    assert began(tmp_path) == sorted(rows)


def test_after_a_restore_a_batch_is_stopped_and_no_row_runs_twice(start_cluster, submit, tmp_path):
    cluster = start_cluster("--runners=1", "--gateways=1")
    client, rows = Client(cluster.config), ["a", "wait", "b", "wait2", "c"]
    submit(client, "restored", rows, max_live=1)
    wait_until(lambda: began(tmp_path) == ["a", "wait"])
    cluster.command("backup", file := tmp_path / "store.backup")
    client.cancel("restored.2")
    wait_until(lambda: began(tmp_path) == ["a", "b", "wait", "wait2"])
    for node in cluster.nodes("runner") + cluster.nodes("gateway"):
        os.killpg(node["pid"], signal.SIGKILL)
    wait_until(lambda: not sql(cluster, "SELECT FROM pg_stat_activity WHERE application_name LIKE 'gateway%'"))
    restore(client.config, file, True)  # Without the archive, which would have all that came later.
    cluster.command("up")
    batch = client.batch("restored")
    assert (batch.state, batch.counts) == ("stopped", {"succeeded": 1, "parked": 1, "cancelled": 3})
    client.resume_batch("restored")
    client.wait_batch("restored")
    states = [result.run.state for result in client.results("restored")]
    assert (states, began(tmp_path)) == (["finished", "parked", "parked", "parked", "finished"], sorted(rows))


def test_a_batchs_runs_are_kept_until_it_has_ended_and_then_all_of_it_expires(start_cluster, submit, scripts, tmp_path):
    cluster = start_cluster("--runners=1", "--gateways=1")
    client = Client(cluster.config)
    submit(client, "aging", ["a", "wait"])
    single = client.run(scripts.write("", "other/single.py")).run.id
    wait_until(lambda: client.batch("aging").count("succeeded"))
    age = "UPDATE lookahead.{} SET {} = now() - interval '8 days' WHERE {} RETURNING 1"
    sql(cluster, age.format("runs", "ended", "state = 'finished'"))
    sql(cluster, age.format("bundles", "added", "true"))
    wait_until(lambda: single not in [run.id for run in client.list()])
    assert next(client.results("aging")).stdout == b"a\n"
    (tmp_path / "go").touch()
    wait_until(lambda: client.batch("aging").ended)
    for table in "runs", "batches":
        sql(cluster, age.format(table, "ended", "true"))
    left = " + ".join(f"(SELECT count(*) FROM lookahead.{table})" for table in ("runs", "batch_rows", "bundles"))
    wait_until(lambda: sql(cluster, f"SELECT {left}") == [(0,)])
    with pytest.raises(UnknownRun):
        client.batch("aging")


def test_no_row_expires_while_another_has_gone_on_after_the_batchs_end(cluster, scripts):
    client = Client(cluster.config)
    name = client.submit_batch(scripts.write("import sys\nprint(1 // int(sys.argv[1]))"), each=[1, 0])
    wait_until(lambda: client.batch(name).ended)
    going = client.retry(f"{name}.2", scripts.write("import time\ntime.sleep(600)"))
    single = client.run(scripts.write("")).run.id
    for table in "batches", "runs":
        sql(cluster, f"UPDATE lookahead.{table} SET ended = ended - interval '8 days' RETURNING 1")
    for _ in range(2):  # The second round of expiry shows that the first has ended.
        wait_until(lambda run=single: run not in [run.id for run in client.list()])
        single = client.run(scripts.write("")).run.id
        sql(cluster, f"UPDATE lookahead.runs SET ended = ended - interval '8 days' WHERE id = '{single}' RETURNING 1")
    client.cancel(going)
    assert next(client.results(name)).stdout == b"1\n"
