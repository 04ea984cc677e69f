"""One file through two handles, and code that the run loads and then changes."""

import pytest

HEAD = "import ctypes, importlib, py_compile, shutil, tempfile\nfrom pathlib import Path\n"


def resumed(attempts, source):
    attempts.write(HEAD + source)
    attempts.crash()
    return attempts.run()


READERS = {
    "a reader": 'head, tail = open("queue", "a"), open("queue")',
    "a temporary file": 'tail = tempfile.NamedTemporaryFile("w+", dir="."); head = open(tail.name, "a")',
    "a reader of a whole file": 'head, tail = open("queue", "w"), open("queue")',
}


@pytest.mark.parametrize("name", READERS)
def test_one_handle_reads_what_another_has_written(attempts, name):
    source = """
print("first", file=head, flush=True), Path("size").write_text("1"), time.sleep(0.001), crash()
print("second", file=head, flush=True), print(*tail.read().split())
"""
    assert resumed(attempts, READERS[name] + source)[:2] == (0, "first second\n")


@pytest.mark.parametrize("by", ["SIGINT", "SIGKILL"])
def test_an_idle_handle_cuts_off_nothing_that_another_has_appended(attempts, by):
    attempts.write(f"""
        signal.signal(signal.SIGINT, signal.default_int_handler)
        lines, lock = open("report", "a"), open("report", "r+")
        print("first", file=lines, flush=True), tool(note)(1), "STOP" in os.environ and signal.raise_signal(signal.{by})
        tool(note)(2), print("second", file=lines, flush=True)
    """)
    assert attempts.run(env={"STOP": ""}).code < 0
    attempts.finish()
    assert (attempts.cwd / "report").read_text() == "first\nsecond\n"


def test_a_closed_reader_is_not_taken_for_the_next_file_with_its_number_and_inode(attempts):
    attempts.write("""
        import gc, posix
        from lookahead.script.files.handles import Handles
        with open(__file__) as file:
            fd = file.fileno()
        assert posix.open(__file__, os.O_RDONLY) == fd
        gc.unfreeze(), print([one.at(fd) for one in gc.get_objects() if type(one) is Handles])
    """)
    assert attempts.finish() == "[None]\n"


def test_py_compile_checks_the_file_as_it_was(attempts):
    source = """
verdicts = [Path("code.py").write_text(code) and bool(py_compile.compile("code.py")) for code in ("x = (", "x = 1")]
tool(note)(1), crash(), print(*verdicts)
"""
    assert resumed(attempts, source)[:2] == (0, "False True\n")


def test_a_module_of_a_folder_that_the_run_swaps_is_not_taken_from_the_new_one(attempts):
    for name in "current", "next":
        (attempts.cwd / name).mkdir()
        (attempts.cwd / name / "rules.py").write_text(f"name = '{name}'")
    source = """
sys.path.insert(0, os.getcwd())
from current import rules
os.rename("current", "old"), os.rename("next", "current"), tool(note)(1), crash(), print(rules.name)
"""
    outcome = resumed(attempts, source)
    assert outcome[:2] == (0, "current\n") or "which the run has changed since" in outcome.stderr


def test_a_module_that_has_gone_parks_the_run_rather_than_fail_to_import(attempts):
    source = """
os.system("echo points = 7 > solution.py"), sys.path.insert(0, os.getcwd())
try:
    points = importlib.import_module("solution").points
except ImportError:
    points = 0
os.remove("solution.py"), tool(note)(1), crash(), print(points)
"""
    assert "without the module solution" in resumed(attempts, source).stderr
    assert attempts.settle("--not-done").code == 0


def test_a_library_that_the_run_has_built_anew_is_not_loaded_in_place_of_the_old(attempts):
    source = """
maths = next(line.split()[-1] for line in open("/proc/self/maps") if "/libm.so" in line or "/libm-" in line)
shutil.copy(maths, "built.so"), ctypes.CDLL("./built.so"), tool(note)(1)
shutil.copy(maths, "next.so"), os.replace("next.so", "built.so"), tool(note)(2), crash()
"""
    assert "built.so" in (outcome := resumed(attempts, source)).stderr and outcome.code == 75


@pytest.mark.parametrize("module", ["gzip", "lzma"])
def test_an_archive_that_is_never_closed_is_finished_after_a_resume(attempts, module):
    source = f'import {module}\nout = {module}.open("out", "wb")\n'
    assert resumed(attempts, source + 'out.write(b"a"), tool(note)(1), crash(), out.write(b"b")').code == 0
    assert __import__(module).decompress((attempts.cwd / "out").read_bytes()) == b"ab"


def test_a_destructor_may_read_a_file_that_is_collected_with_it(attempts):
    attempts.write("""
        import gc
        class Last:
            def __del__(self):
                print(self.file.read())
        open("words", "w").write("bye")
        gc.collect(), gc.disable()
        last = Last()
        last.me, last.file = last, open("words")
        del last
        gc.collect()
    """)
    assert attempts.finish() == "bye\n"


def test_a_destructor_may_write_to_a_file_in_a_cluster_runs_folder(scripts, cluster):
    script = scripts.write("""
        import gc, gzip
        gc.collect(), gc.disable()
        out = gzip.open("out", "wb")
        out.me = out
        out.write(b"kept")
        del out
        gc.collect(), print(gzip.open("out").read())
    """)
    assert scripts.submit(cluster, script)[:2] == (0, "b'kept'\n")


def test_a_destructor_may_write_to_a_database_that_is_collected_with_it(attempts):
    attempts.write("""
        import gc, sqlite3
        class Store:
            def __del__(self):
                self.db.execute("insert into rows values (1)"), self.db.commit(), self.db.close()
        gc.collect(), gc.disable()
        store = Store()
        store.me, store.db = store, sqlite3.connect("rows.db")
        store.db.execute("create table rows (n)")
        del store
        gc.collect(), print(sqlite3.connect("rows.db").execute("select * from rows").fetchall()), tool(note)(1), crash()
    """)
    attempts.crash()
    assert attempts.finish() == "[(1,)]\n"
