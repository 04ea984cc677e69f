"""Destructors of the script's globals, which Python runs as it exits."""

import bz2
import os

import pytest

HELPER = """
from subprocess import PIPE, Popen

class Helper:
    def __del__(self, write=os.write):
        self.child.stdin.close(), write(1, self.child.stdout.read()), self.child.wait()

def fail():
    try:
        {}[1]
    except KeyError:
        raise ValueError

signal.signal(signal.SIGINT, signal.default_int_handler)
helper = Helper()
helper.child = Popen(["sh", "-c", "cat; echo bye"], stdin=PIPE, stdout=PIPE)
"""
SAVER = """
class Saver:
    def __del__(self, open=open):
        with open("out", MODE) as file:
            file.write("row")

saver = Saver()
"""


@pytest.mark.parametrize("end, code", [("sys.exit(3)", 3), ("fail()", 1), ("signal.raise_signal(signal.SIGINT)", -2)])
def test_one_may_wait_for_its_child_though_the_script_has_failed(attempts, end, code):
    attempts.write(HELPER + end)
    outcome = attempts.run()
    assert (outcome.code, outcome.stdout) == (code, "bye\n")


@pytest.mark.parametrize("mode", "aw")
def test_a_finished_run_leaves_its_file_as_it_was(attempts, mode):
    attempts.write(SAVER.replace("MODE", repr(mode)))
    attempts.finish()
    assert "the __del__ of a Saver ran as the script exited" in attempts.park()
    assert attempts.settle("--not-done").code == 0
    assert (attempts.cwd / "out").read_text() == "row"


ACTS = """
class Base:
    SLOTS
    def __del__(self, write=os.write, log=os.open("out", os.O_WRONLY | os.O_APPEND | os.O_CREAT)):
        write(log, b"row")

class Saver(Base):
    SLOTS

import colorsys
colorsys.saver = Saver() if HELD_ELSEWHERE else None
saver = None if HELD_ELSEWHERE else Saver()
"""


@pytest.mark.parametrize("end", ["", "sys.exit(3)", "signal.raise_signal(signal.SIGINT)"])
@pytest.mark.parametrize(("slots", "is_held"), [("pass", False), ("pass", True), ("__slots__ = ()", False)])
def test_what_one_did_at_exit_is_not_done_again_unasked(attempts, end, slots, is_held):
    attempts.write(ACTS.replace("SLOTS", slots).replace("HELD_ELSEWHERE", str(is_held)) + end)
    attempts.run()
    assert "[destructor]" in attempts.park()
    assert (attempts.cwd / "out").read_text() == "row"


def test_one_that_has_run_before_the_end_parks_nothing(attempts):
    attempts.write(SAVER.replace("MODE", "'a'") + "del saver")
    attempts.finish(), attempts.finish()
    assert (attempts.cwd / "out").read_text() == "row"


def test_a_failed_run_that_makes_its_file_anew_keeps_the_destructors_row(attempts):
    attempts.write(SAVER.replace("MODE", "'a'") + "(f := open('out', 'w')).write('head '), f.flush()\nsys.exit(2)")
    attempts.run(), attempts.run()
    assert (attempts.cwd / "out").read_text() == "head row"


IDLE = "import subprocess\nchild = subprocess.Popen(['cat'], stdin=-1, stdout=-3, stderr=-3)\n"


@pytest.mark.parametrize("code", [0, 1])
@pytest.mark.parametrize("opener", [open, bz2.open])
def test_a_file_that_is_left_open_beside_a_child_is_written(attempts, opener, code):
    head = "import bz2\nclass Thing:\n    def __del__(self): pass\n"
    name = "open" if opener is open else "bz2.open"
    attempts.write(f"{head}{IDLE}tool(int)()\nout = {name}('out', 'wt')\nout.write('row')\nsys.exit({code})")
    assert attempts.run().code == code
    with opener(attempts.cwd / "out", "rt") as file:
        assert file.read() == "row"


def test_a_finished_run_does_not_empty_such_a_file(attempts, tmp_path):
    """The child lives through both attempts, until the gate is closed."""
    os.mkfifo(gate := tmp_path / "gate")
    attempts.write(f"""
        import subprocess
        from agent_tools import ask
        child = subprocess.Popen(["timeout", "240", "cat", "{gate}"], stdin=-3, stdout=-3, stderr=-3)
        out = open("out", "w")
        for word in "abcd":
            out.write(answer := ask(word)), tool(ask)(answer)
    """)
    with open(gate, "r+b", buffering=0):
        attempts.finish()
        written = (attempts.cwd / "out").read_text()
        attempts.finish()
    assert (attempts.cwd / "out").read_text() == written != ""


def test_one_that_ends_a_child_does_not_make_a_failure_final(attempts):
    server = "class Server:\n    def __del__(self): self.child.kill(), self.child.wait()\n"
    attempts.write(f"{server}{IDLE}(server := Server()).child = child\nopen('config').close()\nprint('done')")
    assert attempts.run().code == 1
    (attempts.cwd / "config").touch()
    assert "[destructor]" in attempts.park()
    assert attempts.settle("--not-done").code == 75  # At the file that was missing.
    assert attempts.settle("--not-done").stdout == "done\n"


OWN_ERROR = "class Refused(Exception):\n    def __str__(self): return 'refused'\n"


def test_one_may_wait_for_its_child_after_an_error_of_the_scripts_own_class(attempts):
    attempts.write(f"{HELPER}{OWN_ERROR}raise Refused")
    outcome = attempts.run()
    assert (outcome.code, outcome.stdout) == (1, "bye\n")


def test_they_run_though_the_script_has_written_a_file_as_it_handled_such_an_error(attempts):
    handling = "try:\n    raise Refused\nexcept Refused:\n    open('log', 'w').close()"
    attempts.write(SAVER.replace("MODE", "'w'") + OWN_ERROR + handling)
    attempts.finish()
    assert (attempts.cwd / "out").read_text() == "row"


def test_one_runs_though_typing_has_the_scripts_class_in_its_cache(scripts):
    script = scripts.write("""
        import io, typing
        class Saver:
            def __del__(self, write=io.FileIO(1, "w", closefd=False).write):
                write(b"saved")
        saver: typing.Optional[Saver] = Saver()
    """)
    assert scripts.ahead(script).stdout == scripts.plain(script).stdout


def test_a_file_that_is_left_open_is_written_though_typing_has_the_scripts_class_in_its_cache(attempts):
    head = "import bz2, typing\nclass Row:\n    def text(self): return 'row'\n"
    attempts.write(head + "row: typing.Optional[Row] = Row()\nout = bz2.open('out', 'wt')\nout.write(row.text())")
    attempts.finish()
    assert bz2.decompress((attempts.cwd / "out").read_bytes()) == b"row"


def test_they_run_though_the_script_has_a_class_of_its_own_for_sqlite(attempts):
    own = "import sqlite3\nclass Own(sqlite3.Connection):\n    def save(self): pass\n"
    last = "class Last:\n    def __del__(self): print('bye')\nlast = Last()\n"
    attempts.write(own + last + "sqlite3.connect('a.db', factory=Own).close()")
    assert attempts.finish() == "bye\n"


def test_one_may_wait_for_its_child_in_another_module(attempts, scripts):
    scripts.write("import os, signal" + HELPER, "held.py")
    attempts.write("import held")
    outcome = attempts.run()
    assert (outcome.code, outcome.stdout) == (0, "bye\n")


@pytest.mark.parametrize("holder", ["sqlite3.register_adapter(set, keep)", "warnings.formatwarning = keep"])
def test_files_are_finished_though_a_standard_module_holds_the_globals(scripts, holder):
    text = f"import bz2, sqlite3, warnings\nkeep = lambda *_: ''\n{holder}\n(out := bz2.open('out', 'wt')).write('row')"
    outcome = scripts.ahead(scripts.write(text))
    assert (bz2.decompress((outcome.cwd / "out").read_bytes()), outcome.stderr) == (b"row", "")


@pytest.mark.parametrize(
    "holder",
    [
        "os.register_at_fork(before=keep)",
        "sqlite3.register_adapter(set, keep)",
        "sqlite3.register_adapter(Last, str), sqlite3.register_converter('a', keep)",
        "sqlite3.register_adapter(set, keep), os.register_at_fork(before=keep)",
    ],
)
def test_one_runs_just_where_python_runs_it(scripts, holder):
    scripts.same(
        scripts.write(f"""
            import os, sqlite3

            class Last:
                def __del__(self):
                    print("bye", len(sqlite3.adapters))

            keep, last = lambda *_: "", Last()
            {holder}
        """)
    )


def test_a_run_that_appended_outside_its_folder_is_verified(attempts, tmp_path):
    (path := tmp_path / "outside").write_text("old")
    attempts.write(f"os.system('true'), tool(note)(1), open({str(path)!r}, 'a').write('row')")
    attempts.finish()
    assert attempts.cli("verify", "r").code == 0


@pytest.mark.parametrize("before", ["pass", "os.system('true')"])
def test_what_one_prints_to_a_buffer_comes_out_once(scripts, before):
    script = scripts.write(f"import os\n{before}\nclass Last:\n def __del__(self): print('bye')\nlast = Last()")
    assert scripts.ahead(script, env={"PYTHONUNBUFFERED": ""}).stdout == "bye\n"
