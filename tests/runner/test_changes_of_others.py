"""What others do on a runner's machine is not taken for the work of a run's commands."""

import os
import subprocess
import sys

import pytest

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="fanotify needs root")

RUNNER = """
import os, subprocess, sys
from lookahead.runner.changes import Changes
changes = Changes(os.getpid(), "/nowhere")
print(flush=True), input()
subprocess.run(["touch", sys.argv[1] + "/ours"], check=True)
print(*(os.path.basename(path) for path, _ in changes.report() if path.startswith(sys.argv[1] + "/")))
"""


def test_a_process_outside_the_runners_container_is_not_taken_for_a_command(tmp_path):
    command = ["unshare", "--pid", "--fork", "--mount-proc", sys.executable, "-c", RUNNER, tmp_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as runner:
        assert runner.stdout.readline() == "\n"
        subprocess.run(["nsenter", "--mount", "--target", str(runner.pid), "true"], check=True)
        (tmp_path / "theirs").mkdir()
        assert runner.communicate("\n")[0] == "ours\n"


def test_a_mounted_folder_that_has_been_removed_is_no_disk_that_cannot_be_watched(tmp_path):
    """Each folder beside a covered `cluster.toml` is a mount for a script."""
    (tmp_path / "folder").mkdir(), (tmp_path / "shown").mkdir()
    command = ["unshare", "--mount", "sh", "-c", 'mount --bind folder shown && echo && read _ && exec "$@"', "sh"]
    command += [sys.executable, "-c", RUNNER, tmp_path]
    with subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as runner:
        assert runner.stdout.readline() == "\n"
        (tmp_path / "folder").rmdir()
        assert runner.communicate("\n\n")[0] == "\nours\n"
