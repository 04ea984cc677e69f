"""Replay leaves a command out only if it would get the environment that it had."""

import os
import uuid

import pytest
from support.clusters import running_cluster

pytestmark = pytest.mark.clusters

SOURCE = "import subprocess\n{}\ncrash()\nprint('finished')"
COMMAND = "subprocess.run(['true'])"


def resume(attempts, first, second, command=COMMAND):
    attempts.write(SOURCE.format(command))
    assert attempts.run(env={"CRASH": "", **first}).code == -9
    return attempts.run(env=second)


@pytest.mark.parametrize(
    "command", [COMMAND, "subprocess.Popen(['true'], env=os.environ | {'A': 'b'}).wait()", "tool(os.system)('true')"]
)
@pytest.mark.parametrize(
    ("first", "second"),
    [({"TARGET": "staging"}, {"TARGET": "live"}), ({"TARGET": "staging"}, {}), ({}, {"TARGET": "live"})],
    ids=["changed", "removed", "added"],
)
def test_any_variable_that_differs_parks_the_run_by_its_name_until_it_is_settled(attempts, command, first, second):
    outcome = resume(attempts, first, second, command)
    assert outcome.code == 75 and "another value of TARGET than" in outcome.stderr
    assert attempts.settle("--not-done", env=second)[:2] == (0, "finished\n")


def test_restoring_the_variable_is_enough(attempts):
    assert resume(attempts, {"TARGET": "staging"}, {}).code == 75
    assert attempts.finish(env={"TARGET": "staging"}) == "finished\n"


def test_so_is_naming_it_as_one_to_ignore(attempts):
    assert resume(attempts, {"TARGET": "a"}, {"TARGET": "b", "LOOKAHEAD_IGNORE_VARIABLES": "OTHER,TARGET"}).code == 0


def test_a_new_terminal_login_or_key_does_not_park_it(attempts, tmp_path):
    desktop = {"DISPLAY": ":0", "TERM": "xterm", "WINDOWID": "7", "XDG_SESSION_ID": "2", "SHLVL": "1"}
    desktop |= {"VSCODE_IPC_HOOK_CLI": "/run/a", "PATH": f"{tmp_path}:{os.environ['PATH']}", "API_KEY": "first-key"}
    remote = {"SSH_CONNECTION": "a 1 b 22", "SSH_TTY": "/dev/pts/3", "TERM": "screen", "TMUX": "/tmp/t,1,0"}
    remote |= {"XDG_SESSION_ID": "9", "OLDPWD": "/", "HOSTNAME": "b", "API_KEY": "second-key"}
    remote |= {"KRB5CCNAME": "FILE:/tmp/krb5cc_2", "SLURM_JOB_ID": "8", "CONDA_SHLVL": "2"}
    assert resume(attempts, desktop, remote)[:2] == (0, "finished\n")


def test_a_path_that_finds_another_program_does(attempts, tmp_path):
    (tmp_path / "true").symlink_to("/bin/echo")
    outcome = resume(attempts, {}, {"PATH": f"{tmp_path}:{os.environ['PATH']}"})
    assert outcome.code == 75 and "another value of PATH" in outcome.stderr


def test_a_variable_that_the_command_is_not_given_does_not(attempts):
    command = "subprocess.run(['true'], env={'PATH': os.defpath})"
    assert resume(attempts, {"TARGET": "staging"}, {"TARGET": "live"}, command).code == 0


def test_a_runner_with_other_variables_of_its_own_resumes_a_run_unaided(scripts, tmp_path, monkeypatch):
    os.mkfifo(gate := tmp_path / "gate")
    script = scripts.write(f"""
        import os, posix
        os.system("true")
        if os.environ["POD_NAME"] == "first":
            posix.read(posix.open("{gate}", os.O_RDONLY), 1)
        os.system("echo finished")
    """)
    monkeypatch.setenv("POD_NAME", "first")
    with running_cluster(tmp_path / "cluster", "--runners=1", "--gateways=1") as cluster:
        client = scripts.start("submit", "--cluster", cluster.config, "--wait", "--run-id", uuid.uuid4().hex, script)
        with open(gate, "w"):
            monkeypatch.setenv("POD_NAME", "second")
            first = cluster.nodes("runner")[0]["pid"]
            cluster.command("add-runners", 1)
            os.killpg(first, 9)
            assert client.communicate(timeout=240)[0] == "finished\n" and client.returncode == 0
