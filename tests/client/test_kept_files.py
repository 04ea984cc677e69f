"""The files that a cluster run makes, from its folder to the user's."""

import json
import os
import random
import signal
import sqlite3
import subprocess
import zlib
from contextlib import closing

import psycopg
import pytest
from support.scripts import LOOKAHEAD
from support.waiting import wait_until

from lookahead import Client
from lookahead.client import Conflict
from lookahead.client.files import fetch
from lookahead.core import bundle
from lookahead.core.errors import UsageError
from lookahead.core.kept import KEPT, File

WRITER = """
import os, random, sys
os.makedirs("out/empty")
open("out/noise é.bin", "wb").write(random.Random(1).randbytes(2_500_000))
open("report.csv", "w").write("a,b\\n")
os.chmod("report.csv", 0o640)
os.symlink("report.csv", "latest")
before = os.stat("notes.txt")
open("notes.txt", "w").write("NEW")
os.utime("notes.txt", ns=(before.st_atime_ns, before.st_mtime_ns))
os.remove("old.txt")
open("too-large", "wb").truncate(9 << 30)
sys.exit(3)
"""


def lookahead(cluster, command, *words):
    words = [*LOOKAHEAD, command, "--cluster", cluster.config, *words]
    return subprocess.run(words, capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=120)


def project(root, files):
    root.mkdir()
    for name, text in files.items():
        (root / name).write_text(text)
    return root / "main.py"


def test_what_a_run_made_or_changed_is_listed_and_fetched(cluster, tmp_path):
    script = project(tmp_path / "app", {"main.py": WRITER, "notes.txt": "old", "old.txt": "", "same.txt": ""})
    done = lookahead(cluster, "submit", "--run-id", "writer", "--wait", script)
    assert done.returncode == 3 and "5 kept, 1 LEFT OUT" in done.stderr
    shown = lookahead(cluster, "show", "writer").stdout
    assert "report.csv" in shown and "left out: a run keeps at most 8192 MiB" in shown
    listed = json.loads(lookahead(cluster, "files", "--json", "--into", tmp_path / "got", "writer").stdout)
    assert {file["path"]: file["fate"] for file in listed} == {
        **dict.fromkeys(["latest", "notes.txt", "out/empty/", "out/noise é.bin", "report.csv"], "kept"),
        "old.txt": "deleted",
        "too-large": "left out",
    }
    got = tmp_path / "got"
    assert (got / "out/noise é.bin").read_bytes() == random.Random(1).randbytes(2_500_000)
    assert os.readlink(got / "latest") == "report.csv" and (got / "out/empty").is_dir()
    assert (got / "latest").read_text() == "a,b\n" and (got / "report.csv").stat().st_mode & 0o777 == 0o640

    client = Client(cluster.config)
    client.files("writer", into=script.parent)
    assert (script.parent / "notes.txt").read_text() == "NEW" and (script.parent / "old.txt").exists()
    (got / "report.csv").write_text("edited since")
    with pytest.raises(Conflict, match=r"its own version of 'report\.csv'.*--force"):
        client.files("writer", into=got)
    client.files("writer", into=got, force=True)
    assert (got / "report.csv").read_text() == "a,b\n"

    (tmp_path / "linked").mkdir()
    (tmp_path / "linked/out").symlink_to(script.parent)
    with pytest.raises(UsageError, match="through a link"):
        client.files("writer", into=tmp_path / "linked")


def test_a_run_that_its_time_limit_stops_keeps_its_files(cluster, tmp_path):
    source = "import time\nwith open('so-far', 'w') as file: file.write('1')\ntime.sleep(600)"
    client = Client(cluster.config)
    result = client.run(project(tmp_path / "app", {"main.py": source}), time_limit=3)
    assert result.code == 124 and [file.path for file in client.files(result.run.id)] == ["so-far"]


def test_a_kept_log_is_never_laid_over_another_version_of_its_database(cluster, tmp_path):
    def add(folder, row):
        with closing(sqlite3.connect(folder / "rows.db", isolation_level=None)) as db:
            db.executescript(
                f"pragma journal_mode = wal; create table if not exists t (a); insert into t values ({row})"
            )
            return [a for (a,) in db.execute("select a from t")]

    source = (
        "import os, sqlite3\ndb = sqlite3.connect('rows.db')\ndb.execute('insert into t values (2)')\ndb.commit()\n"
    )
    client, folder = Client(cluster.config), tmp_path / "project"
    folder.mkdir()
    (folder / "main.py").write_text(source + "os._exit(0)")
    add(folder, 1)
    assert client.run(folder / "main.py", run_id="logged").code == 0
    assert lookahead(cluster, "files", "logged", "--into", folder).returncode == 0
    assert add(folder, 3) == [1, 2, 3]
    assert "its own version of 'rows.db'" in lookahead(cluster, "files", "logged", "--into", folder).stderr
    with pytest.raises(Conflict):  # As an earlier release kept it.
        fetch([File("rows.db-wal", KEPT, 1)], iter([zlib.compress(b"x")]), str(folder), force=False)
    assert add(folder, 4) == [1, 2, 3, 4]


def test_a_dotenv_file_is_announced_and_never_stored_in_clear(cluster, tmp_path):
    source = "import shutil\nshutil.copy('.env', 'copy')\nprint(len(open('.env').read()))"
    script = project(tmp_path / "app", {"main.py": source, ".env": "KEY=made-up", ".env.example": "KEY="})
    done = lookahead(cluster, "submit", "--run-id", "dotenv", "--wait", script)
    assert done.stdout == "11\n" and "shipped '.env', stored encrypted" in done.stderr
    client = Client(cluster.config)
    name = client.pack(script).hash
    with psycopg.connect(client.config.conninfo(), target_session_attrs="primary") as store:
        stored = [row[0] for row in store.execute("SELECT data FROM lookahead.bundles WHERE hash = %s", [name])]
        stored += [row[0] for row in store.execute("SELECT data FROM lookahead.files WHERE run = 'dotenv'")]
    stored += [path.read_bytes() for path in cluster.dir.glob(f"data/runner*/bundles/{name}")]
    assert len(stored) == 4
    for data in stored:
        assert b"made-up" not in data
        with pytest.raises(bundle.BadBundle, match="decompressing"):
            bundle.read(data, name)
    client.checkout("dotenv", tmp_path / "back")
    assert (tmp_path / "back/.env").read_text() == "KEY=made-up"


@pytest.mark.parametrize("role", ["gateway", "runner"])
def test_files_arrive_whole_though_a_node_dies_while_they_are_saved(start_cluster, tmp_path, role):
    cluster = start_cluster("--runners=2", "--gateways=2")
    client = Client(cluster.config)
    source = "import random\nwith open('noise', 'wb') as file: file.write(random.Random(1).randbytes(5_000_000))"
    with psycopg.connect(client.config.conninfo(), target_session_attrs="primary") as store:
        store.execute("LOCK lookahead.files")  # The first piece waits for this transaction.
        run = client.submit(project(tmp_path / "app", {"main.py": source}))
        blocked = "SELECT FROM pg_locks WHERE relation = 'lookahead.files'::regclass AND NOT granted"
        wait_until(lambda: store.execute(blocked).fetchall())
        [(owner,)] = store.execute("SELECT owners[epoch] FROM lookahead.runs WHERE id = %s", [run])
        victims = [node for node in cluster.nodes(role) if role == "runner" or owner.startswith(node["name"])]
        for node in victims:
            os.killpg(node["pid"], signal.SIGKILL)
        assert client.show(run).state != "finished"
    wait_until(lambda: not any(node["pid"] for node in cluster.nodes(role) if node["name"] == victims[0]["name"]))
    cluster.command("start", victims[0]["name"])
    assert client.wait(run).code == 0
    client.files(run, into=tmp_path / "got")
    assert (tmp_path / "got/noise").read_bytes() == random.Random(1).randbytes(5_000_000)


@pytest.mark.processes
def test_a_text_file_that_is_named_like_a_log_stays(tmp_path):
    (tmp_path / "trades-journal").write_text("bought 3")
    fetch([File("trades", KEPT, 1, 0o600)], iter([zlib.compress(b"x")]), str(tmp_path), force=False)
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {"trades-journal": "bought 3", "trades": "x"}


def test_a_run_that_prints_its_paths_is_verified(cluster, tmp_path):
    script = project(tmp_path / "app", {"main.py": "import os, sys\nprint(sys.argv, __file__, os.getcwd())"})
    assert Client(cluster.config).run(script, run_id="paths").code == 0
    assert "is verified" in lookahead(cluster, "verify", "paths").stdout
