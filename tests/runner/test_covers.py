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


def test_no_file_of_a_cover_is_opened_for_writing_since_it_could_then_be_too_busy_to_seal(tmp_path):
    for name in "cluster.toml", "notes.txt":
        (tmp_path / name).write_text(name)
    source = """
import os, sys
from lookahead.runner import hiding
sys.addaudithook(lambda event, about: event == "open" and sys.argv[2] in str(about[0]) and print(about[2] & 3))
hiding.hide(tuple(sys.argv[1:]))
print([os.path.getsize(f"{sys.argv[2]}/{name}") for name in ("cluster.toml", "notes.txt")])
"""
    command = [*AS_A_USER, sys.executable, "-c", source, tmp_path / "cluster.toml", tmp_path]
    assert subprocess.check_output(command, text=True) == "0\n[0, 9]\n"
