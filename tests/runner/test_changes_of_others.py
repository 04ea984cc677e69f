"""A runner in a container sees every process outside it as process 0."""

import os
import subprocess
import sys

import pytest

RUNNER = """
import os, subprocess, sys
from lookahead.runner.changes import Changes
changes = Changes(os.getpid(), "/nowhere")
print(flush=True), input()
subprocess.run(["touch", sys.argv[1] + "/ours"], check=True)
print(*(os.path.basename(path) for path, _ in changes.report() if path.startswith(sys.argv[1] + "/")))
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="fanotify needs root")
def test_a_process_outside_the_runners_container_is_not_taken_for_a_command(tmp_path):
    command = ["unshare", "--pid", "--fork", "--mount-proc", sys.executable, "-c", RUNNER, tmp_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as runner:
        assert runner.stdout.readline() == "\n"
        subprocess.run(["nsenter", "--mount", "--target", str(runner.pid), "true"], check=True)
        (tmp_path / "theirs").mkdir()
        assert runner.communicate("\n")[0] == "ours\n"
