"""A command of an idempotent tool runs again unaided only if that neither doubles its work nor undoes another's."""

import subprocess
import uuid

import psutil
import pytest
from support.waiting import wait_until

from lookahead.script.files.remakes import Remakes

pytestmark = pytest.mark.clusters

OUTLASTS = """
import posix, subprocess
from lookahead import tool
import os, signal

@tool(idempotent=True)
def start():
    command = "{}; echo >&2; read line"
    return subprocess.Popen(command, shell=True, stdin=-1, stderr=-1, stdout={})

job = start()
job.stderr.readline()
{}
tool(prefetch=True)(os.getpid)()
if not posix.access(os.environ["MARK"], 0):
    posix.mkdir(os.environ["MARK"]), os.kill(os.getpid(), signal.SIGKILL)
job.communicate(b"\\n"), print("finished")
"""
BESIDE = 'os.system("echo text > built"), open("own", "w").write("text")'


@pytest.fixture(params=["local", "cluster"])
def resume(request, attempts, tmp_path):
    def resume(source):
        attempts.write(source)
        env = {"MARK": str(tmp_path / "mark")}
        if request.param == "cluster":
            options = ["--run-id", uuid.uuid4().hex]
            return attempts.scripts.submit(request.getfixturevalue("cluster"), attempts.path, env=env, options=options)
        assert attempts.run(env=env).code == -9
        return attempts.run(env=env)

    return resume


@pytest.mark.parametrize("command", ["echo begun >> log", "mkdir -p a/b; echo begun >> a/b/log"])
def test_a_process_that_outlasted_its_tool_parks_the_run_if_it_had_written_a_file(resume, command):
    outcome = resume(OUTLASTS.format(command, None, ""))
    assert (outcome.code, outcome.stdout) == (75, "") and "log. Undo" in outcome.stderr


def test_it_starts_again_if_only_the_script_and_other_commands_had(resume):
    outcome = resume(OUTLASTS.format("true", None, BESIDE))
    assert outcome[:2] == (0, "finished\n"), outcome.stderr


def test_a_run_that_had_signalled_a_child_resumes(resume):
    outcome = resume(
        OUTLASTS.format("true", None, 'child = subprocess.Popen(["sleep", "240"]); child.kill(), child.wait()')
    )
    assert outcome[:2] == (0, "finished\n"), outcome.stderr


@pytest.mark.parametrize(("command", "output"), [("echo begun >> log", None), ("echo begun", 'open("log", "a")')])
def test_that_park_changes_nothing_and_a_settlement_starts_it_again(attempts, tmp_path, command, output):
    attempts.write(OUTLASTS.format(command, output, ""))
    env = {"MARK": str(tmp_path / "mark")}
    assert [attempts.run(env=env).code for _ in range(2)] == [-9, 75]
    assert (attempts.cwd / "log").read_text() == "begun\n"
    assert attempts.settle("--not-done", env=env)[:2] == (0, "finished\n")


BUILD = """
@tool(idempotent=True)
def build():
    os.system('echo line >> built; test -z "$CRASH" || { sh -c "$MEANWHILE"; kill -9 $PPID; }')

build()
"""


@pytest.mark.parametrize("place", [".", "below"])
def test_a_rollback_parks_if_another_program_was_at_work_in_the_folder(attempts, tmp_path, place):
    (attempts.cwd / "below").mkdir()
    attempts.write(BUILD)
    theirs = f"until test -e {tmp_path}/begun; do sleep 0.01; done; echo result > theirs"
    meanwhile = f"touch {tmp_path}/begun; until test -s {place}/theirs; do sleep 0.01; done"
    with subprocess.Popen(["timeout", "200", "sh", "-c", theirs], cwd=attempts.cwd / place):
        assert attempts.run(env={"CRASH": "1", "MEANWHILE": meanwhile}).code == -9
    assert "was at work in the same folder" in attempts.park()
    assert attempts.settle("--not-done").code == 0 and (attempts.cwd / place / "theirs").read_text() == "result\n"


def test_a_sidecar_that_is_starting_there_does_not_hold_it_up(attempts):
    attempts.write(BUILD)
    sidecar = ["sh", "-c", "read line", attempts.scripts.state / "runs" / "r"]
    with subprocess.Popen(sidecar, cwd=attempts.cwd, stdin=-1):
        assert attempts.run(env={"CRASH": "1", "MEANWHILE": "true"}).code == -9
    attempts.finish()


def test_a_shell_that_only_waited_there_does_not_hold_it_up(attempts):
    attempts.write(BUILD)
    with subprocess.Popen(["sh", "-c", "echo; read line"], cwd=attempts.cwd, stdin=-1, stdout=-1) as shell:
        shell.stdout.readline()
        wait_until(lambda: psutil.Process(shell.pid).status() == psutil.STATUS_SLEEPING)
        assert attempts.run(env={"CRASH": "1", "MEANWHILE": "true"}).code == -9
        attempts.finish()
    assert (attempts.cwd / "built").read_text() == "line\n"


@pytest.mark.parametrize("then", ["", "tool(note)(1)"])
@pytest.mark.parametrize("change", ["echo edited > notes", "rm notes"])
def test_a_change_that_the_second_try_does_not_make_again_parks_the_run(attempts, change, then):
    """The command stands in for an editor here, since nothing tells the two apart."""
    (attempts.cwd / "notes").write_text("old\n")
    attempts.write(BUILD + then)
    assert attempts.run(env={"CRASH": "1", "MEANWHILE": change}).code == -9
    assert "notes was taken back" in attempts.park() and attempts.notes() == []
    assert attempts.settle("--not-done").code == 0 and (attempts.cwd / "built").read_text() == "line\n"


def test_one_that_it_does_make_again_does_not(attempts):
    (attempts.cwd / "built").write_text("old\n")
    attempts.write(BUILD)
    assert attempts.run(env={"CRASH": "1", "MEANWHILE": "true"}).code == -9
    attempts.finish()
    assert (attempts.cwd / "built").read_text() == "old\nline\n"


def test_a_rollback_leaves_the_file_of_a_program_that_works_elsewhere(attempts, tmp_path):
    attempts.write(BUILD)
    theirs = f"until test -e begun; do sleep 0.01; done; echo result > {attempts.cwd}/theirs; touch ended"
    meanwhile = f"touch {tmp_path}/begun; until test -e {tmp_path}/ended; do sleep 0.01; done"
    with subprocess.Popen(["timeout", "200", "sh", "-c", theirs], cwd=tmp_path):
        assert attempts.run(env={"CRASH": "1", "MEANWHILE": meanwhile}).code == -9
    assert attempts.run().code == 75 or (attempts.cwd / "theirs").exists()


def test_a_passing_file_whose_whole_name_is_random_counts_as_made_again(tmp_path):
    remakes = Remakes({f"{tmp_path}/a1b2c3d4"})
    (twin := tmp_path / "e5f6a7b8").touch(), twin.unlink()
    assert remakes.find_missing() is None
