"""A cluster run that is moved after every step has plain Python's output, side effects and files, and never parks."""

import os
import sys
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from programs.moved_programs import PRELUDE, generate

BLOCKS = 9
SEEDS = range(int(os.environ.get("MOVED_PROGRAMS", 6)))


def assert_same_when_moved(scripts, cluster, marks, source, moves, *options):
    marks.mkdir()
    script, env = scripts.write(source), {"PY": sys.executable}
    plain = scripts.plain(script, env=env)
    moved = scripts.submit(cluster, script, env=env | {"MARKS": str(marks)}, options=options)
    assert plain.code == 0, plain.stderr
    assert (moved.code, moved.stdout) == (0, plain.stdout), moved.stderr
    assert scripts.effects(moved) == scripts.effects(plain)
    assert len(os.listdir(marks)) == moves


@pytest.mark.parametrize("seed", SEEDS)
def test_a_generated_script(scripts, cluster, tmp_path, seed):
    assert_same_when_moved(scripts, cluster, tmp_path / "marks", generate(seed, BLOCKS), BLOCKS)


DATABASE = 'db = sqlite3.connect("rows.db")\ndb.execute("create table t (n)")\n'
LEAVES_A_LOG = (
    'import os, sqlite3; db = sqlite3.connect("new"); db.execute("pragma journal_mode = wal"); '
    'db.execute("create table t as select 7"); os.rename("new", "rows.db"); os.rename("new-wal", "rows.db-wal"); '
    "os._exit(0)"
)
LABELS = "import os; os.setxattr('a', 'user.url', b'1')"
POOL_TOOL = """
import concurrent.futures, lookahead
@lookahead.tool
def prepare():
    add((folder := tempfile.mkdtemp()) + "/a", 1)
    with concurrent.futures.ProcessPoolExecutor(1) as pool:
        pool.submit(abs, 1).result()
"""
CASES = {  # What the script does before its move, and after.
    "a command removes what C code wrote": ('c_add("mail", 1), sh("rm mail")', 'print(glob.glob("mail"))'),
    "lines are appended beside a command": (
        'file, p = open("a", "a"), job()\nprint(ask("a"), file=file), file.close(), finish(p)',
        'sh("cat a")',
    ),
    "a command ends within a transaction": (
        DATABASE + 'p, q = job(), job()\ndb.execute("insert into t values (1)"), finish(p), db.commit(), finish(q)\n'
        'p = job(sql("insert into t values (3)"))\ndb.execute("insert into t values (2)"), db.commit(), finish(p)',
        "print(rows())",
    ),
    "a command ends within a database's first statement": (
        'p, db = job(), sqlite3.connect("rows.db")\n'
        'db.create_function("f", 0, lambda: finish(p), deterministic=True)\n'
        'db.execute("create table t as select f() as n"), db.execute("insert into t values (1)"), db.commit()',
        "print(rows())",
    ),
    "C code extends a file beside a command": (
        'p = subprocess.Popen("until test -e done; do sleep 0.01; done", shell=True)\n'
        'sizes = [c_add("a", ask(word)) for word in "abcd"]\nadd("done", 1), p.wait()',
        'print(sizes, c_read("a"))',
    ),
    "C code reads what a running command has announced": (
        'add("a", 1)\n'
        'p = job("echo 2 > a; echo ready; until test -e done; do sleep 0.01; done; echo 3 > a", stdout=-1)\n'
        'p.stdin.close(), p.stdout.readline(), print(c_read("a")), add("done", 1), p.wait()',
        'print(c_read("a"))',
    ),
    "a target is newer than its database": (
        DATABASE + 'sh("sleep 0.02; touch target")',
        'sh("find rows.db -newer target")',
    ),
    "a file is named after the process": (
        'add(f"part-{os.getpid()}", 1), sh("true"), c_add(f"part-{os.getpid()}c", 1), sh("true")',
        'print(len(glob.glob("part-*")), c_read(f"part-{os.getpid()}c"))',
    ),
    "a skipped tool makes a temporary folder": (
        "import lookahead, multiprocessing\n@lookahead.tool\ndef prepare():\n"
        '    add((folder := tempfile.mkdtemp()) + "/a", 1)\n'
        '    (worker := multiprocessing.get_context("fork").Process()).start(), worker.join()\n'
        '    return folder\nfolder = prepare()\nadd(folder + "/a", 2)',
        'sh("cat a; rm -r $PWD", cwd=folder)',
    ),
    "C code reads what a skipped tool has written": (
        POOL_TOOL + '    return folder\nfolder = prepare()\ntext = c_read(folder + "/a")',
        'print(text, flush=True), sh("rm -r $PWD", cwd=folder)',
    ),
    "C code reads between a skipped tool's items": (
        POOL_TOOL + '    yield folder\n    add(folder + "/a", 2)\n    yield folder\n'
        'texts = [c_read((folder := one) + "/a") for one in prepare()]',
        'print(texts, flush=True), sh("rm -r $PWD", cwd=folder)',
    ),
    "a command sums a closed database": (
        DATABASE + 'db.close(), sh(sql("insert into t values (1)")), sh(sql("vacuum") + "; md5sum rows.db > sums")',
        'sh("md5sum -c sums")',
    ),
    "a command sums a database that was open as it changed": (
        DATABASE + 'sh(";".join([sql("insert into t values (1)")] * 3)), db.close(), sh("md5sum rows.db > sums")',
        'sh("md5sum -c sums")',
    ),
    "a command overwrites a closed database with text": (
        DATABASE + 'db.close(), sh("seq 500 > rows.db")',
        'sh("md5sum rows.db")',
    ),
    "a command sets an owner and an attribute": (
        f'sh("touch a; chown 12:34 a; true"), subprocess.run([os.environ["PY"], "-c", {LABELS!r}]), sh("chmod 444 a")',
        'print(os.getxattr("a", "user.url"), flush=True), sh("stat -c %u:%g:%a a")',
    ),
    "a command links to an open file": (
        'file = open("b", "a", buffering=1)\nprint(1, file=file), sh("ln b a"), print(2, file=file)',
        'print(3, file=file), sh("cat a b")',
    ),
    "a command replaces a database and its log": (
        DATABASE + f'db.close(), subprocess.run([os.environ["PY"], "-c", {LEAVES_A_LOG!r}])',
        'db = sqlite3.connect("rows.db")\nprint(rows())',
    ),
    "a log is followed": (
        'add("log", 1)\np, log = job("echo 2 >> log"), open("log")\nprint(log.read()), finish(p), print(log.read())\n'
        'sh("echo 3 >> log; mv log old")',
        'sh("echo 4 >> old"), print(log.read())',
    ),
    "a command moves the working folder": (
        'os.mkdir("now"), os.chdir("now"), sh("cd ..; mv now old; mkdir now")',
        "print(os.path.basename(os.getcwd()))",
    ),
    "git compares inodes": (
        'sh("git init -q repo; cd repo; echo a > a; touch -d yesterday a; git add a; sleep 1.1")',
        'sh("git -C repo diff-files --name-only")',
    ),
    "a module is imported before a command rewrites it": (
        'sys.path.insert(0, os.getcwd()), add("limits.py", "most = 1")\n'
        'p = subprocess.Popen("until test -e done; do sleep 0.01; done; echo most = 22 > limits.py", shell=True)\n'
        'ask("a"), ask("b")\nimport limits\nadd("done", 1), p.wait()',
        "print(limits.most)",
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_script_in_which(scripts, cluster, tmp_path, case):
    source = PRELUDE + "\nstep(1)\n".join(CASES[case])
    assert_same_when_moved(scripts, cluster, tmp_path / "marks", source, 1)


class Sandbox(BaseHTTPRequestHandler):
    def do_POST(self):
        with open(self.rfile.read(int(self.headers["Content-Length"])), "a") as file:
            file.write("server\n")
        self.send_response(204), self.end_headers()


NO_TIME_LEFT = """
if os.environ.get("MARKS"):
    from lookahead.core import marks
    marks.runtime.files.operations.checkpoints._cheap_from = float("inf")
"""


POLLS = 'notify("job", "start"), lookahead.tool(prefetch=True)(send)()'  # An early copy would edit the file too.


@pytest.mark.parametrize(("request_", "options"), [("send()", []), (POLLS, ["--sequential"])], ids=["effect", "poll"])
def test_what_a_server_did_to_the_folder_by_its_answer_is_kept(scripts, cluster, tmp_path, request_, options):
    with HTTPServer(("127.0.0.1", 0), Sandbox) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        source = f"""
import lookahead, urllib.request{NO_TIME_LEFT}
def send():
    urllib.request.urlopen("http://127.0.0.1:{server.server_port}", os.getcwdb() + b"/a").read()
add("a", 1), {request_}
step(1), sh("cat a")
"""
        try:
            assert_same_when_moved(scripts, cluster, tmp_path / "marks", PRELUDE + source, 1, *options)
        finally:
            server.shutdown()


def test_c_code_does_not_miss_what_a_running_command_has_announced_after_many_costly_looks(scripts, cluster, tmp_path):
    source = PRELUDE + NO_TIME_LEFT + "\nstep(1)\n".join(CASES["C code reads what a running command has announced"])
    outcome = scripts.submit(cluster, scripts.write(source.replace("print(c_", "(c_")), env={"MARKS": str(tmp_path)})
    assert outcome.code == 75 and "what C code has read of a," in outcome.stderr


def test_a_path_in_another_attempts_folder_parks_the_run(scripts, cluster):
    source = 'import os\nos.makedirs(os.getcwd().replace("/script", "-2-0a1b2c3d/script"))'
    outcome = scripts.submit(cluster, scripts.write(source))
    assert outcome.code == 75 and "has had to move" in outcome.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the edit is only on the disk that was lost")
def test_what_a_server_did_after_the_last_checkpoint_is_kept(scripts, cluster, tmp_path):
    server = 'posix.access(os.environ["MARKS"] + "/1", 0) or ctypes.CDLL(None).system(b"echo server > a")'
    source = PRELUDE + f'notify("job", "start"), {server}, crash(1), print(os.path.exists("a"))'
    assert scripts.submit(cluster, scripts.write(source), env={"MARKS": str(tmp_path)}).stdout != "False\n"
