"""Where a run's folder is, and what is kept of it."""

import os
import shutil
import subprocess

import pytest
from support.stand_in_gateway import StandInGateway

from lookahead.core.messages import Exit
from lookahead.core.nodes import FilePiece
from lookahead.runner import folders, harvest


async def test_nothing_above_a_runs_folder_is_the_project_around_the_cluster(tmp_path):
    subprocess.run(["git", "init", "-q", tmp_path], check=True)
    (tmp_path / "tmp").mkdir()
    source = """
        import os, subprocess
        print(os.getcwd())
        print(subprocess.run(["git", "rev-parse", "--git-dir"], stdout=subprocess.PIPE).stdout)
    """
    inside = str(tmp_path / "tmp")
    env = {"TMPDIR": inside, "LOOKAHEAD_RUN_FOLDERS": inside, "GIT_DIR": str(tmp_path / ".git")}
    async with StandInGateway(tmp_path, env=env) as gateway:
        folder, found = (await gateway.start(source).output()).splitlines()
    assert not folder.startswith(str(tmp_path)) and found == "b''"


@pytest.mark.parametrize("mark", [".env", "package.json", "conftest.py", ".hg"])
def test_a_place_below_a_project_is_passed_over(tmp_path, monkeypatch, mark):
    for name in ("project/tmp", "clean"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "project" / mark).touch()
    monkeypatch.setattr(folders, "_PLACES", (tmp_path / "project/tmp", tmp_path / "clean"))
    assert folders.choose_root() == tmp_path / "clean"


async def test_deleting_a_folder_spares_the_next_attempts_at_the_same_path(tmp_path, monkeypatch):
    monkeypatch.setattr(folders, "_PLACES", (tmp_path,))
    place = folders.Folders(b"key")
    first, remove = await place.claim("run", 1), shutil.rmtree

    def remove_and_be_overtaken(path, **options):
        monkeypatch.setattr(shutil, "rmtree", remove)
        remove(path, **options)
        first.path.mkdir(parents=True)

    monkeypatch.setattr(shutil, "rmtree", remove_and_be_overtaken)
    await place.release(first)
    assert first.path.exists()


async def test_a_run_has_not_finished_until_its_files_are_saved(gateway):
    gateway.keeps_files = False
    attempt = gateway.start("open('report.csv', 'w').write('a,b')")
    await gateway.until(lambda: len(gateway.messages[FilePiece]) == 2)
    assert not attempt.of(Exit)
    gateway.keeps_files = True
    assert (await attempt.end()).notes["files"] == (1, 1, 1, 0, 0)


def test_private_folders_take_no_files_place(tmp_path, monkeypatch):
    monkeypatch.setattr(harvest, "MAX_KEPT_FILES", 2)
    for name in "ab":
        (tmp_path / name).mkdir(0o750)
        (tmp_path / name / "inner").mkdir(0o750)
        (tmp_path / name / "inner/result").touch()
    fates = {file.path: file.reason for file in harvest.changes(tmp_path, {})}
    assert fates == dict.fromkeys(["a/", "b/", "a/inner/result", "b/inner/result"], "")


def test_shallow_and_small_files_come_first_and_the_rest_are_named(tmp_path, monkeypatch):
    monkeypatch.setattr(harvest, "MAX_KEPT_BYTES", 100)
    monkeypatch.setattr(harvest, "MAX_KEPT_FILES", 3)
    sizes = {"huge": 101, "report": 90, "deep/a": 1, "deep/b": 2, "deep/c": 3, "env/pyvenv.cfg": 0, "__pycache__/x": 0}
    for name, size in sizes.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_bytes(bytes(size))
    os.mkfifo(tmp_path / "pipe")
    assert {file.path: file.reason for file in harvest.changes(tmp_path, {})} == {
        **dict.fromkeys(["report", "deep/a", "deep/b"], ""),
        "huge": "a run keeps at most 0 MiB",
        "deep/c": "a run keeps at most 3 files",
        "env/": "it is a Python environment",
    }
