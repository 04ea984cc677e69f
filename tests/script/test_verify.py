import json

import pytest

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
