import json
import select
import shutil
import socket
import sqlite3
from contextlib import closing

import pytest
from support.replicas import Replicas

pytestmark = pytest.mark.clusters

SOURCE = """
from agent_tools import ask, notify
for n in range(3):
    print(ask(f"question {n}", temperature=1), notify("a", str(n)), tool(note)(n), time.time())
sys.exit(3)
"""


def test_a_run_is_verified_with_no_call_sent(attempts):
    attempts.write(SOURCE)
    assert attempts.run().code == 3
    outcome = attempts.cli("verify", "r", "--json")
    assert json.loads(outcome.stdout) == {"run": "r", "verified": True, "calls": 9, "faults": []}
    assert (outcome.code, len(attempts.calls("ask")), len(attempts.calls("notify"))) == (0, 3, 3)
    assert attempts.notes() == ["0", "1", "2"]


@pytest.mark.parametrize(
    ("old", "new", "fault"),
    [
        ("question", "riddle", "diverged"),
        ("print(", "print(1, ", "line 1 of stdout"),
        ("exit(3)", "exit(4)", "exited with 3"),
        ("range(3)", "range(4)", "a call that the run did not"),
        ("sys.exit(3)", "tool(note)('more')", "a call that the run did not"),
    ],
)
def test_each_kind_of_difference_is_reported(attempts, old, new, fault):
    attempts.write(SOURCE)
    attempts.run()
    attempts.write(SOURCE.replace(old, new))
    outcome = attempts.cli("verify", "r")
    assert outcome.code == 1 and fault in outcome.stdout
    assert len(attempts.calls("ask")) == len(attempts.notes()) == 3


def test_an_unfinished_run_is_refused(attempts):
    attempts.write("crash()")
    attempts.crash()
    outcome = attempts.cli("verify", "r")
    assert outcome.code == 2 and "resume" in outcome.stderr


def test_a_cluster_run_replays_in_a_fresh_folder(scripts, cluster, tmp_path):
    path = scripts.write(
        """
        import os, shutil, sqlite3, subprocess, sys
        from pathlib import Path
        from agent_tools import ask
        from lookahead import tool
        db = sqlite3.connect("notes.db")
        db.execute("create table notes (text)")

        @tool
        def shell(command):
            with open(sys.argv[1], "a") as file:
                print("ran", file=file)
            return subprocess.run(command, shell=True, capture_output=True, text=True).stdout

        @tool
        def remember(text):
            db.execute("insert into notes values (?)", [text])
            db.commit()

        @tool
        def tidy(folder):
            shutil.rmtree(folder / "build/old")
            os.rename("build/pid", "build/kept")

        print(shell("mkdir -p build/old; touch build/old/x; echo $$ > build/pid; ln -s kept build/link; date +%N"))
        remember(ask("a note", temperature=1))
        tidy(Path(__file__).parent)
        print(sorted(os.listdir("build")), Path("build/link").read_text(), db.execute("select * from notes").fetchall())
        """
    )
    log = tmp_path / "log"
    ran = scripts.submit(cluster, path, log, options=["--run-id", tmp_path.name])
    assert ran.code == 0, ran.stderr
    outcome = scripts.cli("verify", "--cluster", cluster.config, tmp_path.name, run=ran.run)
    assert outcome.code == 0, outcome.stdout + outcome.stderr
    assert log.read_text() == "ran\n"


CHANGES = {
    "C code overwrites": "io.FileIO('kept', 'w').write(b'old')",
    "C code appends": "io.FileIO('kept', 'a').write(b'old')",
    "C code makes": "io.FileIO('new', 'x').write(b'old')",
    "C code renames": "io.FileIO('new', 'w').write(b'old'); assert libc.rename(b'new', b'kept') == 0",
    "C code removes": "assert libc.unlink(b'kept') == 0",
    "C code makes a folder": "assert libc.mkdir(b'made', 0o700) == 0; io.FileIO('made/new', 'w')",
    "C code truncates": "assert libc.truncate(b'kept', 0) == libc.chmod(b'kept', 0o600) == 0",
    "a temporary folder": "d = tempfile.TemporaryDirectory(); io.FileIO(d.name + '/f', 'w').write(b'x'); "
    "print(io.FileIO(d.name + '/f').read()); d.cleanup()",
    "a temporary file": "f = tempfile.NamedTemporaryFile(); f.write(b'x'); f.flush(); "
    "print(io.FileIO(f.name).read()); f.close()",
    "its output by name": "print('by name', file=open('/dev/stderr', 'w'), flush=True)",
    "SQLite": "db = sqlite3.connect('rows.db'); db.execute('insert into t values (2)'); db.commit()",
}


def lay_out(folder):
    for path in folder.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    (folder / "kept").write_text("later")
    with closing(sqlite3.connect(folder / "rows.db")) as db:
        db.executescript("pragma journal_mode = wal; create table t (n); insert into t values (1)")


def state(folder):
    return {path: (path.is_file() and path.read_bytes(), path.stat().st_ctime_ns) for path in folder.rglob("*")}


@pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)
@pytest.mark.parametrize("is_added_later", [False, True])
def test_a_verify_changes_no_file(attempts, change, is_added_later):
    start = "import ctypes, io, sqlite3, tempfile\nlibc = ctypes.CDLL(None)\n"
    lay_out(attempts.cwd)
    attempts.write(start + change * (not is_added_later))
    attempts.finish()
    lay_out(attempts.cwd)
    before = state(attempts.cwd)
    attempts.write(start + change)
    outcome = attempts.cli("verify", "r")
    assert state(attempts.cwd) == before
    assert outcome.code in (0, 1) and not outcome.stderr
    if not is_added_later and "libc" not in change and "'a'" not in change and "'x')." not in change:
        assert outcome.code == 0, outcome.stdout


def test_a_command_that_the_run_did_not_finish_is_not_run(attempts):
    source = "tool(idempotent=True)(lambda: os.system('echo ran >> $NOTES; [ -e quick ] || sleep 999'))()"
    attempts.write(source)
    for seconds in 2, 8, 32, 128:  # Until the limit is long enough for the command to begin.
        if attempts.run(f"--time-limit={seconds}").code == 124 and attempts.notes():
            break
    (attempts.cwd / "quick").touch()
    before = attempts.notes()
    assert attempts.cli("verify", "r").code == 1 and attempts.notes() == before != []


def test_no_connection_is_opened(attempts):
    attempts.write("")
    attempts.finish()
    with socket.create_server(("127.0.0.1", 0)) as server:
        attempts.write(f"import socket\nsocket.create_connection({server.getsockname()})")
        assert attempts.cli("verify", "r").code == 1
        assert not select.select([server], [], [], 0)[0]


@pytest.mark.parametrize("ending", ["db.commit()", "raise ValueError"])
def test_a_run_that_used_a_database_is_verified_without_it(attempts, ending):
    with closing(Replicas()) as replicas:
        replicas.sql("CREATE TABLE public.invoices (id serial)")
        attempts.write(f"""
            import psycopg
            db = psycopg.connect({replicas.conninfo("postgres", "primary")!r})
            db.execute("insert into invoices default values")
            {ending}
        """)
        attempts.run()
        outcome = attempts.cli("verify", "r")
        assert replicas.sql("SELECT last_value, is_called FROM public.invoices_id_seq") == [(1, True)]
        assert outcome.code == 0, outcome.stdout
