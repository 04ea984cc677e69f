"""Batches as a user meets them, alike on a cluster and on this machine."""

import json
import os
import pty
import signal
import uuid
from contextlib import closing, suppress

import pytest
from support.scripts import overlap
from support.waiting import wait_until

from lookahead import Client
from lookahead.client import Conflict, UnknownRun
from lookahead.local import again
from lookahead.store.local_batches import BatchFile, folder_of

MARKS = """
    import os, subprocess, sys, time
    folder, row = sys.argv[1:]
    with open(f"{folder}/began", "a") as file:
        print(row, file=file)
    print("row", row, flush=True)
    while row.startswith("wait") and not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    if row.startswith("bad"):
        raise ValueError(f"cannot do {row}")
"""
ASKS = """
    import sys
    from openai import OpenAI
    client = OpenAI()
    for step in range(2):
        messages = [{"role": "user", "content": f"{sys.argv[1]} {step}"}]
        print(client.chat.completions.create(model="m", messages=messages).usage.total_tokens)
"""


class Place:
    """Where batches run, with a fresh name for one."""

    def __init__(self, scripts, cluster, folder):
        self.scripts, self.folder, self.name = scripts, folder, f"batch {uuid.uuid4().hex[:8]}"
        self.client = Client(cluster and cluster.config)
        self.flags = ["--cluster", cluster.config] if cluster else []
        self.verb = ["submit", *self.flags, "--wait"] if cluster else ["run"]
        self.script = scripts.write(MARKS)

    def words(self, rows, *options):
        (file := self.folder / "rows.txt").write_text("\n".join(rows))
        return [*self.verb, "--each", file, "--batch", self.name, *options, self.script, self.folder, "{}"]

    def cli(self, command, *words):
        return self.scripts.cli(command, *self.flags, *words)

    def results(self, *options):
        return [json.loads(line) for line in self.cli("results", self.name, "--json", *options).stdout.splitlines()]

    def began(self):
        return sorted((self.folder / "began").read_text().split()) if (self.folder / "began").exists() else []

    def go(self):
        (self.folder / "go").touch()


@pytest.fixture
def here(scripts, tmp_path, monkeypatch):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(scripts.state))
    yield (place := Place(scripts, None, tmp_path))
    place.go()


@pytest.fixture(params=["local", "cluster"])
def place(request, here, scripts, tmp_path):
    return here if request.param == "local" else Place(scripts, request.getfixturevalue("cluster"), tmp_path)


def test_each_row_runs_once_and_results_come_in_order(place):
    rows = ["a", "bad1", "$(b)", "bad2", "c"]
    for _ in range(2):
        outcome = place.scripts.cli(*place.words(rows))
        assert (outcome.code, outcome.stdout) == (1, "".join(f"row {row}\n" for row in rows)), outcome.stderr
        assert "3 succeeded, 2 errored" in outcome.stderr and "2  ValueError: cannot do bad1" in outcome.stderr
    assert place.began() == sorted(rows)
    assert place.results() == [
        {"row": number, "input": row, "run": f"{place.name}.{number}", "state": "finished", "stdout": f"row {row}\n"}
        | {"exit_code": int("bad" in row), "error": f"ValueError: cannot do {row}" if "bad" in row else None}
        | {"tokens": 0}
        for number, row in enumerate(rows, 1)
    ]
    assert [result["row"] for result in place.results("--failed")] == [2, 4]
    for which in ["--batch", place.name], []:
        failed = json.loads(place.cli("list", "--failed", "--json", *which).stdout)
        assert {run["error"] for run in failed if place.name in run["id"]} == {
            f"ValueError: cannot do bad{number}" for number in (1, 2)
        }
    assert [run["args"][1] for run in json.loads(place.cli("list", "--batch", place.name, "--json").stdout)] == rows
    assert (
        place.name in place.cli("list", "--batches").stdout and "cannot do" in place.cli("results", place.name).stdout
    )
    other = place.scripts.cli(*place.words([*rows, "d"]))
    assert other.code == 2 and "submitted before with other rows" in other.stderr


def test_a_bad_row_starts_nothing(place):
    outcome = place.scripts.cli(*place.words(['"a"', '"b'], "--format=jsonl"))
    assert outcome.code == 2 and "row 2 of" in outcome.stderr
    with pytest.raises(UnknownRun):
        place.client.batch(place.name)


def test_a_batch_does_not_take_another_runs_id(place):
    assert place.scripts.cli(*place.verb, f"--run-id={place.name}.2", place.script, place.folder, "own").code == 0
    outcome = place.scripts.cli(*place.words("abc"))
    assert outcome.code == 2 and "which another run has" in outcome.stderr and place.began() == ["own"]


def test_a_limited_batch_is_cancelled_resumed_and_deleted(place):
    rows = ["a", "wait1", "wait2", "b", "c"]
    waiting = place.scripts.start(*place.words(rows, "--max-live=2"))
    wait_until(lambda: len(place.began()) >= 3 and place.client.batch(place.name).count("succeeded"))
    wait_until(lambda: all(result.stdout for result in list(place.client.results(place.name))[:3]))
    assert [result["state"] for result in place.results()] == ["finished", "running", "running", "queued", "queued"]
    assert "is running" in place.cli("delete", "--batch", place.name).stderr
    assert place.cli("cancel", "--batch", place.name).code == 0
    assert waiting.wait(60) == 1
    assert [result["state"] for result in place.results()] == ["finished", *["cancelled"] * 4]
    assert place.scripts.cli(*place.words(rows)).code == 1 and place.began() == ["a", "wait1", "wait2"]
    assert "--force" in place.cli("delete", "--batch", place.name).stderr
    place.go()
    resumed = place.cli("resume", "--wait", "--batch", place.name)
    assert (resumed.code, resumed.stdout) == (0, "".join(f"row {row}\n" for row in rows)), resumed.stderr
    assert place.began() == sorted(rows)
    place.client.delete(f"{place.name}.1")
    assert [(result["state"], result["input"]) for result in place.results()[:2]] == [
        ("deleted", None),
        ("finished", "wait1"),
    ]
    assert place.cli("delete", "--batch", place.name).code == 0
    assert not [run for run in place.client.list(1000) if place.name in run.id]
    assert place.scripts.cli(*place.words(["new"])).stdout == "row new\n"


def test_cancelling_a_scripts_runs_stops_its_batch(place):
    place.script = place.scripts.write(MARKS, "doomed.py")
    waiting = place.scripts.start(*place.words(["wait", "a"], "--max-live=1"))
    wait_until(lambda: place.began() and place.client.logs(f"{place.name}.1")[0])
    assert place.cli("cancel", "--script=doomed.py").code == 0
    assert waiting.wait(60) == 1
    assert ([result["state"] for result in place.results()], place.began()) == (["cancelled"] * 2, ["wait"])


def test_a_batch_stops_after_so_many_failures(place):
    rows = ["bad1", "a", "bad2", "b", "bad3", "c"]
    outcome = place.scripts.cli(*place.words(rows, "--max-live=1", "--max-failures=2"))
    assert outcome.code == 1 and "is stopped, since 2 runs failed" in outcome.stderr
    assert place.began() == sorted(rows[:3])
    place.client.resume_batch(place.name)
    batch = place.client.wait_batch(place.name)
    assert (batch.state, batch.counts, place.began()) == ("finished", {"succeeded": 3, "errored": 3}, sorted(rows))
    with pytest.raises(Conflict, match="already finished"):
        place.client.cancel_batch(place.name)


def test_a_client_submits_values_and_reads_the_tokens_that_were_billed(place, sim, monkeypatch):
    env = sim.env(place.name.replace(" ", ""))
    for name, value in env.items():
        monkeypatch.setenv(name, value)
    rows, options = [{"city": "Oslo"}, {"city": "Lima"}], {"env": env} if place.flags else {}
    name = place.client.submit_batch(place.scripts.write(ASKS), ["{city}"], each=rows, prefetch="models", **options)
    assert place.client.wait_batch(name).has_succeeded
    results = list(place.client.results(name))
    assert [result.input for result in results] == rows
    assert [result.tokens for result in results] == [sum(map(int, result.stdout.split())) for result in results]


def test_a_terminal_is_shown_the_progress_and_ctrl_c_ends_the_wait(place):
    ours, theirs = pty.openpty()
    waiting = place.scripts.start(*place.words(["bad", "a", "wait"]), stderr=theirs, env={"TERM": "xterm"})
    os.close(theirs)
    seen = b""
    while b"2 of 3, 1 failed, 1 running" not in seen:
        seen += os.read(ours, 4096)
    waiting.send_signal(signal.SIGINT)
    with suppress(OSError), open(ours, "rb") as terminal:
        terminal.read()
    assert waiting.wait(60) == 130
    assert place.client.batch(place.name).state == ("running" if place.flags else "interrupted")


def test_local_runs_share_one_quota(here, sim):
    here.script = here.scripts.write(ASKS.replace("argv[1]", "argv[2]"))
    sim.script(["hold"] * 3, tool="ask", run=(run := uuid.uuid4().hex))
    running = here.scripts.start(*here.words("abcde", "--max-live=5", "--quota=model=3", "--prefetch=models"), run=run)
    try:
        sim.wait_for(lambda log: len(log) >= 3, run)
        wait_until(lambda: len(here.client.list()) == 5)
    finally:
        sim.release()
    assert running.wait(120) == 0
    assert (len(sim.log(run)), overlap(sim.log(run))) == (10, 3)


@pytest.mark.parametrize("victim", ["command", "driver"])
def test_a_local_batch_that_was_killed_goes_on_when_it_is_repeated(here, victim):
    import psutil

    words = here.words(rows := ["a", "wait1", "wait2", "b"], "--max-live=2")
    first = here.scripts.start(*words)
    wait_until(lambda: len(here.began()) == 3)
    command = psutil.Process(first.pid)
    (command if victim == "command" else command.children()[0]).kill()
    wait_until(lambda: here.client.batch(here.name).counts == {"succeeded": 1, "interrupted": 3})
    here.go()
    second = here.scripts.cli(*words)
    assert (second.code, second.stdout) == (0, "".join(f"row {row}\n" for row in rows)), second.stderr
    assert here.began() == sorted(rows)


def test_a_local_run_that_was_killed_alone_waits_for_a_resume(here):
    here.scripts.write("import os, sys\nif not os.path.exists(f'{sys.argv[1]}/go'): os.kill(os.getpid(), 9)")
    for _ in range(2):
        assert here.scripts.cli(*here.words("a")).code == 1
        assert [(result["state"], result["error"]) for result in here.results()] == [
            ("interrupted", "its process was killed")
        ]
    here.go()
    assert here.cli("resume", "--wait", "--batch", here.name).code == 0


def test_a_local_batch_is_encrypted_and_expires_after_its_runs(here):
    from lookahead.store import local_batches

    assert here.scripts.cli(*here.words(["hunter2"])).code == 0
    assert not [path for path in here.scripts.stored() if path.is_file() and b"hunter2" in path.read_bytes()]
    local_batches.expire(0)
    assert here.client.batches()
    here.client.prune(0)
    local_batches.expire(0)
    assert not here.client.batches()


def test_a_failed_install_is_said_once_and_stops_the_batch(place):
    place.scripts.write('# /// script\n# dependencies = ["absent"]\n# ///\n')
    offline = {"UV_OFFLINE": "1", "UV_NO_CACHE": "1"}
    options = [f"--env={name}" for name in offline] if place.flags else ["--install"]
    outcome = place.scripts.cli(*place.words(map(str, range(1000)), "--max-live=3", *options), env=offline)
    assert outcome.code == 1 and outcome.stderr.count("could not be installed: ") == 1, outcome.stderr
    assert place.client.batch(place.name).state == "stopped" and place.client.batch(place.name).count("failed") <= 3


def test_a_row_counts_as_its_run_now_stands(place):
    assert place.scripts.cli(*place.words(["a", "bad"])).code == 1
    assert place.cli("retry", "--wait", "--script", place.scripts.write("", "new.py"), f"{place.name}.2").code == 0
    assert place.client.wait_batch(place.name).counts == {"succeeded": 2}
    place.client.delete(f"{place.name}.1")
    assert place.client.batch(place.name).counts == {"succeeded": 1, "deleted": 1}


def test_a_local_batch_whose_rows_had_all_begun_goes_on_when_it_is_repeated(here):
    process = here.scripts.start(*here.words(["wait"]))
    wait_until(here.began)
    process.send_signal(signal.SIGINT)
    process.communicate()
    here.go()
    assert here.scripts.cli(*here.words(["wait"]))[:2] == (0, "row wait\n")


def test_a_finished_row_is_replayed_if_its_output_had_not_reached_the_disk(here):
    assert here.scripts.cli(*here.words(["a"]))[:2] == (0, "row a\n")
    again.begin_log(f"{here.name}.1").close()  # As a power cut leaves it, along with the batch's next two values.
    with closing(BatchFile(folder_of(here.name))) as batch:
        batch.reopen()
        batch.set_outcome(1, "running")
    assert here.scripts.cli(*here.words(["a"]))[:2] == (0, "row a\n") and here.began() == ["a"]
