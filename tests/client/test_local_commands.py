"""`cancel`, `delete` and `prune` on a local run whose command is no longer below its script."""

import subprocess
import sys
from pathlib import Path

import pytest
from support.waiting import wait_until

from lookahead import Client
from lookahead.client import Conflict
from lookahead.script.children.leftovers import birth

pytestmark = pytest.mark.processes

COMMAND = "sh -c 'echo $$ > pid; while [ ! -e end ]; do sleep 0.05; done'"


@pytest.fixture
def start(scripts, tmp_path, monkeypatch):
    """Starts run `a`, and returns its process and its command's id once that runs."""
    monkeypatch.setenv("LOOKAHEAD_STATE", str(scripts.state))
    monkeypatch.chdir(tmp_path)
    pid = tmp_path / "pid"

    def start(command):
        script = scripts.write(f"import subprocess\nsubprocess.run({command!r}, shell=True, capture_output=True)")
        running = subprocess.Popen([sys.executable, "-m", "lookahead", "run", "--run-id", "a", script])
        return running, int(wait_until(lambda: pid.exists() and pid.read_text()))

    yield start
    (tmp_path / "end").touch()


def test_cancel_ends_a_background_command_that_a_running_script_waits_for(start):
    running, stray = start(f"{COMMAND} &")
    Client().cancel("a")
    running.wait()
    wait_until(lambda: birth(stray) is None)


def test_a_killed_run_is_kept_while_its_command_lives(start):
    running, stray = start(COMMAND)
    running.kill()
    running.wait()
    client = Client()
    assert client.wait("a").run.state == "interrupted"
    with pytest.raises(Conflict, match=rf"still running, as process .*{stray}.*lookahead cancel"):
        client.delete("a", force=True)
    assert [client.prune(0, states=["interrupted"], dry_run=dry) for dry in (True, False)] == [{}, {}]
    client.cancel("a")
    assert birth(stray) is None
    client.delete("a", force=True)


def test_new_code_goes_to_cancelled_rows_though_their_earlier_runs_are_gone(scripts, tmp_path, monkeypatch):
    monkeypatch.setenv("LOOKAHEAD_STATE", str(scripts.state))
    monkeypatch.chdir(tmp_path)
    source = "from lookahead import tool\nimport time\nprint(tool(prefetch=True)(lambda text: text)(%r), flush=True)\n"
    client = Client()
    client.submit_batch(scripts.write(source % "old" + "time.sleep(600)"), each=[1], name="b")
    wait_until(lambda: next(client.results("b")).stdout)
    client.cancel_batch("b")
    client.retry_batch("b", scripts.write(source % "next" + "time.sleep(600)", "next.py"))
    wait_until(lambda: next(client.results("b")).stdout == b"next\n")
    client.cancel_batch("b")
    client.delete("b.1", force=True)
    client.retry_batch("b", scripts.write(source % "new", "new.py"))
    client.wait_batch("b")
    assert [(row.run.id, row.stdout) for row in client.results("b")] == [("b.1-retry2", b"new\n")]


def test_a_cancel_that_is_one_of_the_runs_own_commands_gets_to_its_end(start):
    running, own = start(f"echo $$ > pid; exec {sys.executable} -m lookahead cancel a > said")
    running.wait()
    wait_until(lambda: birth(own) is None)
    assert Path("said").read_text() == "a: cancelled\n"
