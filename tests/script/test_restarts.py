"""A command of an idempotent tool runs again unaided only if that neither doubles its work nor undoes another's."""

import uuid

import pytest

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


@pytest.mark.parametrize(("command", "output"), [("echo begun >> log", None), ("echo begun", 'open("log", "a")')])
def test_that_park_changes_nothing_and_a_settlement_starts_it_again(attempts, tmp_path, command, output):
    attempts.write(OUTLASTS.format(command, output, ""))
    env = {"MARK": str(tmp_path / "mark")}
    assert [attempts.run(env=env).code for _ in range(2)] == [-9, 75]
    assert (attempts.cwd / "log").read_text() == "begun\n"
    assert attempts.settle("--not-done", env=env)[:2] == (0, "finished\n")
