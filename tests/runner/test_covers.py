"""The covers over other nodes' folders are no disks that a command could have changed."""

import subprocess
import sys

from .test_enclosures import AS_A_USER, pytestmark  # noqa: F401

SOURCE = """
import os, sys
from lookahead.runner import changes, hiding
hiding.hide(tuple(sys.argv[1:]))
print(os.listdir(sys.argv[3]), sys.argv[3] in dict(changes.writable_disks(os.getpid())))
"""


def test_a_hidden_folder_is_empty_and_cannot_be_written(tmp_path):
    (tmp_path / "node/settings").mkdir(parents=True)
    command = [*AS_A_USER, sys.executable, "-c", SOURCE, tmp_path / "cluster.toml", "", tmp_path / "node"]
    assert subprocess.check_output(command, text=True) == "[] False\n"
