"""A run that an earlier version left with an undo log resumes.

`format1_files.json` has that run's state and folder as they were after its crash, made with the released version.
"""

import json
import os
import sqlite3
import subprocess
from base64 import b64decode
from contextlib import closing
from pathlib import Path

import msgpack
import pytest
from support.trees import tree

from lookahead.record import spool

STORED = json.loads(Path(__file__).with_name("format1_files.json").read_text())


def moved(value, top):
    if type(value) is str:
        return value.replace(STORED["top"], str(top))
    return [moved(one, top) for one in value] if type(value) is list else value


def unpack(top):
    for name, (mode, time, data) in STORED["files"].items():
        (path := top / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(b64decode(data)), path.chmod(mode)
        if path.name in ("trail", "undo"):
            entries = [msgpack.unpackb(entry, strict_map_key=False) for entry in spool.read(str(path))]
            path.unlink()
            with closing(spool.Spool(str(path))) as new:
                new.write(msgpack.packb(moved(entry, top)) for entry in entries)
        os.utime(path, ns=(time, time))


@pytest.fixture
def resume(scripts, tmp_path):
    unpack(top := tmp_path / "old")
    env = {"LOOKAHEAD_STATE": str(top / "state"), "PYTHONHASHSEED": "1"}
    return lambda **more: scripts.ahead(top / "script.py", options=["--run-id", "r"], cwd=top / "cwd", env=env | more)


def test_its_files_end_as_after_one_plain_run(resume, scripts, tmp_path):
    (plain_cwd := tmp_path / "plain").mkdir()
    (plain_cwd / "counter").write_text("5"), (plain_cwd / "log").write_text("old\n")
    sqlite3.connect(plain_cwd / "rows.db").execute("create table rows (n)").connection.close()
    plain = scripts.plain(tmp_path / "old/script.py", cwd=plain_cwd)
    assert [resume(CRASH=place).code for place in "02"] == [-9, -9]
    for _ in "resumed", "replayed":
        assert (resume().stdout, tree(tmp_path / "old/cwd")) == (plain.stdout, tree(plain_cwd))


@pytest.mark.parametrize(
    ("change", "name"),
    [("echo edited > counter", "cwd/counter"), ("rm out/0", "cwd/out/0"), ("echo rows > rows.db-wal", "cwd/rows.db")],
)
def test_a_file_that_has_been_changed_since_parks_it_each_time(resume, tmp_path, change, name):
    subprocess.run(change, shell=True, cwd=tmp_path / "old/cwd", check=True)

    def state():  # Not `tree`, which would open the database and so remove its log.
        paths = (tmp_path / "old/cwd").rglob("*")
        return {path: (path.stat().st_mode, path.is_file() and path.read_bytes()) for path in paths}

    before = state()
    for _ in range(2):
        outcome = resume()
        assert outcome.code == 75 and name in outcome.stderr and state() == before
