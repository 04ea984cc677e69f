"""A subprocess is started once in a run's life, and a resume gets its output, its exit code and its files."""

import os
import signal
import sys
import time
import uuid

import pytest
from support.trees import tree
from support.waiting import wait_until

pytestmark = pytest.mark.clusters

PRELUDE = """
import asyncio, ctypes, json, os, posix, select, shutil, signal, sqlite3, subprocess, sys, tempfile, threading, time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import DEVNULL, PIPE, STDOUT, Popen
from lookahead import tool
RAN, MARKS = os.environ["RAN"], os.environ["MARKS"]
os.environ.update({f"GIT_{who}_{what}": "a@a.test" for who in ("AUTHOR", "COMMITTER") for what in ("NAME", "EMAIL")})

@tool
def sh(command, cwd=None):
    return subprocess.run(counted(command), shell=True, cwd=cwd, stdout=PIPE, stderr=STDOUT, text=True).stdout

def counted(command):
    return f"echo >> $RAN; {command}"

@tool(prefetch=True)
def think(n):
    return n * n if os.getpid() else None

def call(n):
    '''It dies once, unheard by the runtime.'''
    think(n)
    if str(n) in os.environ["CRASHES"] and not posix.access(f"{MARKS}/{n}", 0):
        posix.mkdir(f"{MARKS}/{n}")
        ctypes.CDLL(None).kill(posix.getpid(), signal.SIGKILL)
"""

ROUNDS = {
    "run, call and system": """
print(subprocess.run(counted("echo out; echo err >&2; exit 3"), shell=True, capture_output=True), flush=True)
print(subprocess.check_output(["sh", "-c", counted("tr a-z A-Z")], input=f"é{n}x", text=True), flush=True)
print(subprocess.call(counted("echo inherited"), shell=True), os.system(counted("echo system; exit 2")), flush=True)
print(os.popen(counted("echo popen")).read(), subprocess.getstatusoutput(counted("kill -9 $$")), flush=True)
""",
    "errors and timeouts": """
try:
    subprocess.check_output("false")
except subprocess.CalledProcessError:
    print([frame.line for frame in __import__("traceback").extract_tb(sys.exception().__traceback__)])
slow = {"timeout": 0.05, "capture_output": True}
for args, options in (["missing"], {}), (["false"], {"check": True}), (["sleep", "600"], slow):
    for start in subprocess.run, lambda args, **_: Popen(args[:1], stderr=DEVNULL).wait():
        try:
            print(start(args, **options))
        except (OSError, subprocess.SubprocessError) as error:
            print(repr(error), error)
""",
    "pipes": """
with Popen(counted("while read line; do echo got $line; done; echo end >&2; exit 4"), shell=True, text=True,
           stdin=PIPE, stdout=PIPE, stderr=PIPE) as child:
    for word in "ab":
        print(word, n, file=child.stdin, flush=True)
        print(child.stdout.readline(), child.poll())
    print(child.communicate("last\\n"), child.returncode)
first = Popen(counted("seq 100000"), shell=True, stdout=PIPE)
second = subprocess.run(["tail", "-1"], stdin=first.stdout, capture_output=True)
print(first.stdout.close(), second.stdout, first.wait())
print(tool(lambda: list(Popen(counted("echo never waited for"), shell=True, stdout=PIPE).stdout))())
print(len(Popen(["cat"], stdin=PIPE, stdout=PIPE).communicate(bytes(3_000_000))[0]))
""",
    "a process that is killed": """
child = Popen(counted("echo up; exec sleep 600"), shell=True, stdout=PIPE, start_new_session=True)
print(child.stdout.readline(), child.poll(), child.pid == os.getpgid(child.pid))
for wait in child.wait, child.communicate:
    try:
        wait(timeout=0.02)
    except subprocess.TimeoutExpired as error:
        print(type(error))
os.killpg(os.getpgid(child.pid), signal.SIGTERM) if n % 2 else child.kill()
print(child.communicate(), child.returncode)
""",
    "asyncio": """
async def one(k):
    child = await asyncio.create_subprocess_shell(counted(f"cat; exit {k}"), stdin=PIPE, stdout=PIPE)
    return await child.communicate(b"%d" % k), child.returncode

async def main():
    slow = await asyncio.create_subprocess_exec("sleep", "600")
    results = await asyncio.gather(*map(one, range(3)))
    slow.terminate()
    return results, await slow.wait()

print(asyncio.run(main()))
""",
    "posix_spawn": """
pid = os.posix_spawnp("sh", ["sh", "-c", counted("echo spawned; exit 5")], os.environ)
print(os.waitpid(pid, 0) == (pid, 5 << 8), flush=True)
ours, theirs = os.pipe()
actions = [(os.POSIX_SPAWN_DUP2, theirs, 1)]
pid = os.posix_spawnp("sh", ["sh", "-c", counted("echo piped")], os.environ, file_actions=actions)
print(os.close(theirs), os.fdopen(ours).read(), os.wait()[0] == pid, flush=True)
""",
    "output into the script's files": """
with tempfile.TemporaryFile() as file:
    file.write(b"head "), file.flush(), subprocess.run(counted("echo run"), shell=True, stdout=file)
    Popen(counted("echo popen"), shell=True, stdout=file).wait(), file.write(b"tail"), file.seek(0)
    print(file.read())
held = held if n else open("held", "w")
print(n, file=held, flush=True), subprocess.run(counted("echo child"), shell=True, stdout=held)
""",
    "files before and after a command": """
Path("code").write_text(f"x={n}") if not os.path.exists("clone") else None
before = Path("code").read_text()
sh("mkdir -p clone/empty; sed -i 's/=/ = /' c*e 2>/dev/null; ln -f code clone/same; ln -sf code link; chmod 700 code")
print(before, Path("code").read_text(), os.stat("code").st_nlink, sorted(os.listdir("clone")))
with tempfile.TemporaryDirectory() as folder:
    sh("mkdir inner; echo failed > inner/report", folder), call(n + 4)
    print(os.listdir(folder), sh("cat inner/report", folder))
""",
    "git and make": """
Path("Makefile").write_text("out: in\\n\\tcp in out\\n") if not n else None
print(sh(f"git init -q . 2>/dev/null; make -s 2>/dev/null; cat out; sleep 0.02; echo {n} > in"))
Path(f"own{n}").write_text("text"), os.remove(f"own{n - 1}") if n else None
print(sh(f"git add in own{n} -u .; git add in own{n}; git commit -qm {n}; git log --format=%s; git ls-files"))
sh("rm -rf .git") if n == 3 else None
""",
    "commands from threads, beside a thread that appends": """
def report():
    for step in range(3):
        with open("progress", "a") as file:
            print(n, step, file=file)
        time.sleep(0.02)

(thread := threading.Thread(target=report)).start()
with ThreadPoolExecutor(2) as pool:
    print(list(pool.map(sh, ["touch lock; sleep 0.1; rm lock; echo one", "sleep 0.03; echo two | tee -a two"])))
thread.join()
print(Path("progress").read_text(), sh("ls lock; cat progress two"))
""",
    "a database that a command changes": """
db = db if n else sqlite3.connect("rows.db", isolation_level=None)
db.executescript(f"pragma journal_mode = wal; create table if not exists rows (n); insert into rows values ({n})")
sh(f"$PYTHON -c \\"import sqlite3; sqlite3.connect('rows.db').executescript('insert into rows values (-{n})')\\"")
print(db.execute("select * from rows").fetchall())
""",
    "bytecode and packages that a command leaves": """
sh("mkdir -p env/site-packages/pkg; touch env/site-packages/pkg/m.py; $PYTHON -m compileall -q env")
print(sh("find env -type f | sort")), call(n + 4), print(sh("find env -type f | sort")), shutil.rmtree("env")
""",
    "a job in the background, and a module that it installs": """
import importlib.util
sys.path.insert(0, "vendor"), importlib.invalidate_caches()
print(importlib.util.find_spec(f"plugin{n}") is None)
sh(f"mkdir -p vendor; (sleep 0.1; echo job >> result; touch vendor/plugin{n}.py) >&- 2>&- & echo $! > $MARKS/job")
while not os.path.exists(f"vendor/plugin{n}.py"):
    time.sleep(0.01)
sh("while grep -qs 'State:.[^Z]' /proc/$(cat $MARKS/job)/status; do sleep 0.01; done")
with open("result", "a") as file:
    print("script", file=file)
""",
    "SQLite's own random numbers and clock": """
for name in ":memory:", "rows.db":
    db = sqlite3.connect(name, isolation_level=None)
    db.execute("create table if not exists drawn (n, id default (randomblob(8)), at default current_timestamp)")
    db.execute("insert into drawn (n) values (random())")
    drawn = db.execute("select *, strftime('%f', 'now'), date('2020-01-31', '+1 day') from drawn").fetchall()
    sh(f"true {zlib.crc32(repr(drawn).encode())}"), print(len(drawn), drawn[0][-1])
""",
    "a tool that forks": """
def forks(log):
    print("before", file=log), Path(f"own{n}").write_text("own")
    if not os.fork():
        os.system(counted(f"echo child > forked{n}")), os._exit(0)
    return os.wait()[1]

with open("log", "a") as log:
    print("script", file=log), tool(lambda: forks(open("other", "a")))()
print(sh("cat log other own* forked*"))
""",
}
SHOW = """
for path in sorted(Path().iterdir()):
    if path.is_file() and path.suffix not in (".py", ".db") and not path.name.startswith("rows"):
        print(path, oct(path.stat().st_mode), path.read_text())
"""


@pytest.fixture
def run(scripts, request, tmp_path):
    """Gives the outcome, and how many commands have run. With no crashes, it uses plain Python."""

    def run(source, where="plain", crashes=""):
        (marks := tmp_path / (name := uuid.uuid4().hex) / "marks").mkdir(parents=True)
        (cwd := marks.parent / "cwd").mkdir(), (ran := marks.parent / "ran").touch()
        env = {"RAN": str(ran), "MARKS": str(marks), "CRASHES": crashes, "PYTHON": sys.executable}
        path, options = scripts.write(PRELUDE + source), ["--run-id", name]
        if where == "plain":
            outcome = scripts.plain(path, env=env, cwd=cwd)
        elif where == "cluster":
            outcome = scripts.submit(request.getfixturevalue("cluster"), path, env=env, options=options)
        else:
            while (outcome := scripts.ahead(path, env=env, options=options, cwd=cwd)).code == -9:
                pass
        assert outcome.code == 0, outcome.stderr
        return outcome.stdout, len(ran.read_text())

    return run


@pytest.mark.parametrize("where", ["local", "cluster"])
@pytest.mark.parametrize("name", ROUNDS)
def test_output_and_files_are_those_of_one_plain_run(run, name, where):
    source = "for n in range(4):" + ROUNDS[name].replace("\n", "\n    ") + "call(n)" + SHOW
    assert run(source, where, "26" if "n + 4" in source else "12") == run(source)


CUT_SHORT = """
@tool(idempotent=True)
def build():
    sh("echo finished >> log")
    return sh("echo begun >> log; rm old; mkdir made; mkdir $MARKS/$CRASHES 2>/dev/null && kill -9 $PPID; ls old made")

Path("old").write_text("old")
print(build(), Path("log").read_text())
"""


@pytest.mark.parametrize("where", ["local", "cluster"])
def test_an_idempotent_command_that_was_cut_short_finds_the_folder_as_it_was(run, where):
    plain, count = run(CUT_SHORT)
    assert run(CUT_SHORT, where, "1") == (plain, count + 1)


def test_what_is_left_of_such_a_command_is_ended_first(run):
    source = CUT_SHORT.replace("kill -9 $PPID", "{ kill -9 $PPID; while :; do echo late >> log; sleep 0.01; done; }")
    assert run(source, "local", "1")[0] == run(source)[0]


def await_grace(attempts):
    """Until the 5 s are over in which any change is put down to the command."""
    (ended,) = attempts.scripts.state.glob("runs/*/ended")
    wait_until(lambda: 0 < ended.stat().st_mtime < time.time() - 6)


def test_what_such_a_command_writes_long_after_the_crash_is_taken_back(attempts):
    attempts.write("""
        import posix, select, subprocess
        if posix.access("log", os.F_OK):
            select.select([], [], [], 0.05)  # The clock that stamps files is coarse.
            size = posix.stat("log").st_size
            while posix.stat("log").st_size == size:  # Until the command has written during this attempt.
                select.select([], [], [], 0.01)
        late = "exec >&- 2>&-; kill -9 $PPID; for n in $(seq 30000); do echo late >> log; sleep 0.01; done"
        line = "echo begun >> log; [ -z ${CRASH+1} ] || { %s; }" % late
        tool(idempotent=True)(lambda: subprocess.run(line, shell=True))()
        print(open("log").read())
    """)
    attempts.crash()
    await_grace(attempts)
    assert attempts.finish().split() == ["begun"]


def test_a_late_edit_beside_such_a_command_parks_and_stays(attempts):
    attempts.write("""
        import subprocess
        line = "[ -z ${CRASH+1} ] || { exec >&- 2>&-; kill -9 $PPID; exec sleep 600; }; cat config"
        tool(idempotent=True)(lambda: subprocess.run(line, shell=True))()
    """)
    (config := attempts.cwd / "config").write_text("old")
    attempts.crash()
    await_grace(attempts)
    config.write_text("new")
    assert "config has changed" in attempts.park()
    assert attempts.settle("--not-done").stdout == "new"


BESIDE = """
import posix, subprocess, threading
from pathlib import Path
command = "echo begun >> log; [ -z ${{CRASH+1}} ] || {{ echo $$ >> $NOTES; exec sleep 600 2>&-; }}"
build = tool(idempotent=True)(lambda: subprocess.{start})
(thread := threading.Thread(target=build)).start()
while "CRASH" in os.environ and not posix.stat(os.environ["NOTES"]).st_size:
    time.sleep(0.01)
tool(lambda: None)(), tool(lambda: None)(), crash(), thread.join()
print(Path("log").read_text().split())
"""


@pytest.mark.parametrize(
    "start", ["run(command, shell=True, stdout=-3)", "Popen(command, shell=True, stdout=-1).communicate()"]
)
def test_such_a_command_on_a_thread_is_taken_back_though_the_main_thread_made_calls_beside_it(attempts, start):
    attempts.write(BESIDE.format(start=start))
    attempts.crash()
    assert attempts.finish() == "['begun']\n"
    wait_until(lambda: not os.path.exists(f"/proc/{attempts.notes()[0]}/fd/0"))


def test_a_process_that_has_outlasted_its_idempotent_tool_is_ended_before_it_starts_again(attempts):
    source = """
import subprocess
command = "echo $$ >> $NOTES; echo; [ -z ${CRASH+1} ] || exec sleep 600"
build = tool(idempotent=True)(lambda: subprocess.Popen(command, shell=True, stdout=-1, stderr=-3))()
build.stdout.readline(), tool(lambda: None)(), crash(), build.wait()
"""
    attempts.write(source)
    attempts.crash(), attempts.finish()
    wait_until(lambda: not os.path.exists(f"/proc/{attempts.notes()[0]}/fd/0"))


@pytest.mark.parametrize(
    "start", ["run({}, shell=True, capture_output=True).returncode", "Popen({}, shell=True).wait()"]
)
def test_any_other_command_that_was_cut_short_parks_the_run_until_it_is_settled(attempts, start):
    command = '"echo >> $NOTES; [ -z $CRASH ] || { sleep 0.2; kill -9 $PPID; }"'
    attempts.write(f"import subprocess\nprint(subprocess.{start.format(command)})")
    attempts.crash("1")
    assert "kill -9" in attempts.park()
    assert (attempts.settle("--done", "--value", "7").stdout, len(attempts.notes())) == ("7\n", 1)


SERVICE = """
import subprocess
quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

@tool({})
def start():
    {}

start()
tool(note)("started")
crash()
pid = open("pid").read().strip()
print(subprocess.getoutput(f"grep -c 'State:.[SR]' /proc/{{pid}}/status; kill {{pid}}"))
"""
STARTS = {
    "Popen": 'subprocess.Popen("echo $$ > pid; exec sleep 600", shell=True, **quiet)',
    "a daemon": 'subprocess.run("setsid sleep 600 & echo $! > pid", shell=True, **quiet)',
}


def kill_service(attempts):
    pid = int(wait_until(lambda: (path := attempts.cwd / "pid").exists() and path.read_text()))
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not os.path.exists(f"/proc/{pid}/fd/0"))
    (attempts.cwd / "pid").unlink()


@pytest.mark.parametrize("how", STARTS)
def test_a_service_that_has_outlived_the_crash_is_used_again(attempts, how):
    attempts.write(SERVICE.format("", STARTS[how]))
    attempts.crash()
    wait_until(lambda: (attempts.cwd / "pid").exists())
    assert attempts.finish() == "1\n"


@pytest.mark.parametrize(("last", "code"), [("del server; subprocess.run('true')", 0), ("server.wait()", 75)])
def test_the_end_of_such_a_service_parks_the_run_only_if_the_script_asks_for_its_code(attempts, last, code):
    source = f"""
import posix, subprocess
server = subprocess.Popen(["sleep", "600"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
os.system("true"), crash(), os.system(f"kill {{server.pid}}")
posix.waitid(os.P_PID, vars(server)["pid"], os.WEXITED | os.WNOWAIT)  # Until the runtime has noticed.
{last}
"""
    attempts.write(source)
    attempts.crash()
    assert attempts.run().code == code


@pytest.mark.parametrize("how", STARTS)
def test_a_service_that_is_gone_parks_the_run(attempts, how):
    attempts.write(SERVICE.format("", STARTS[how]).replace("crash()", "crash(), tool(note)('next')"))
    attempts.crash()
    kill_service(attempts)
    assert "sleep 600" in attempts.park() and attempts.notes() == ["started"]


def test_a_service_that_an_idempotent_tool_has_started_is_started_again(attempts):
    wait = "crash()\nwhile not (os.path.exists('pid') and os.path.getsize('pid')):\n    time.sleep(0.01)"
    attempts.write(SERVICE.format("idempotent=True", STARTS["Popen"]).replace("crash()", wait))
    attempts.crash()
    kill_service(attempts)
    assert (attempts.finish(), attempts.notes()) == ("1\n", ["started"])


SERVER = """
import json, os, sys
for line in sys.stdin:
    request = json.loads(line)
    if request["method"] == "tools/call":
        print(request["params"], file=open(os.environ["NOTES"], "a"))
    if "id" in request:
        result = {"protocolVersion": "1"} if request["method"] == "initialize" else request["params"] * 2
        print(json.dumps({"jsonrpc": "2.0", "id": request["id"], "result": result}), flush=True)
"""
CLIENT = """
import json, subprocess
command = [sys.executable, os.path.dirname(__file__) + "/server.py"]
server = tool({})(lambda: subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))()

@tool
def ask(method, number):
    print(json.dumps(dict(jsonrpc="2.0", id=number, method=method, params=number)), file=server.stdin, flush=True)
    return json.loads(server.stdout.readline())["result"]

print(ask("initialize", 0))
for n in range(1, 5):
    print(ask("tools/call", n))
    crash(n)
server.stdin.close()
print(server.wait())
"""


@pytest.mark.parametrize("mark", ["", "idempotent=True"])
def test_an_mcp_server_is_started_again_and_gets_no_request_twice(attempts, mark):
    attempts.scripts.write(SERVER, "server.py")
    attempts.write(CLIENT.format(mark))
    for place in 1, 3:
        outcome = attempts.run(env={"CRASH": str(place)})
        if place == 3:
            assert "still running" in outcome.stderr
            outcome = attempts.settle("--not-done", env={"CRASH": "3"})
        assert outcome.code not in (0, 75), outcome.stderr
    last = attempts.park() and attempts.settle("--not-done")
    assert last.stdout == attempts.finish() == "{'protocolVersion': '1'}\n2\n4\n6\n8\n0\n"
    assert attempts.notes() == list("1234")


def test_a_process_that_is_sent_other_input_on_replay_parks_the_run(attempts):
    source = (
        "import subprocess\nsubprocess.Popen('cat', stdin=subprocess.PIPE).communicate({!r})\ntool(note)(1)\ncrash()"
    )
    attempts.write(source.format(b"one"))
    attempts.crash()
    attempts.write(source.format(b"two"))
    assert "other input" in attempts.park()


def test_a_daemon_gets_what_the_script_wrote_to_it_last(attempts):
    attempts.write("import subprocess\nsubprocess.Popen('cat > got', shell=True, stdin=-1).stdin.write(b'x' * 99999)")
    attempts.finish()
    wait_until(lambda: tree(attempts.cwd).get("got", ("", b""))[1] == b"x" * 99999)


def test_a_process_that_ctrl_c_has_ended_counts_as_cut_short(attempts):
    attempts.write("""
        import subprocess
        command = "cat; [ -z $CRASH ] || kill -INT 0; echo whole"
        with subprocess.Popen(command, shell=True, stdin=-1, stdout=-1) as child:
            try:
                print(child.communicate()[0], child.returncode)
            finally:
                child.wait()
    """)
    assert attempts.run(env={"CRASH": "1"}).code == -2
    assert "still running" in attempts.park()
    assert attempts.settle("--not-done").stdout == "b'whole\\n' 0\n"


@pytest.mark.parametrize("use", ["child.stdin.write(b'line\\n'), child.stdout.readline()", "tool(note)('next')"])
def test_a_process_that_a_failed_attempt_has_ended_is_not_taken_to_be_running(attempts, use):
    attempts.write(f"""
        import subprocess
        child = subprocess.Popen("cat", stdin=-1, stdout=-1, bufsize=0)
        try:
            assert "CRASH" not in os.environ
            {use}
        finally:
            child.kill(), child.wait()
    """)
    assert attempts.run(env={"CRASH": ""}).code == 1
    assert "to start it again" in attempts.park()
    assert attempts.settle("--not-done").code == 0


def test_many_processes_at_once_do_not_use_up_the_scripts_descriptors(scripts):
    source = """
        import resource, subprocess
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
        children = [subprocess.Popen("cat", stdin=-1, stdout=-1, stderr=-1) for _ in range(150)]
        print({child.communicate(b"text") for child in children})
    """
    assert scripts.same(scripts.write(source)).code == 0


def test_a_service_that_has_outlived_the_crash_keeps_its_log(attempts):
    start = 'subprocess.Popen("echo up; echo $$ > pid; exec sleep 600", shell=True, stdout=log, stderr=log)'
    attempts.write('log = open("log", "w")' + SERVICE.format("", start))
    attempts.crash()
    wait_until(lambda: (attempts.cwd / "pid").exists())
    assert (attempts.finish(), (attempts.cwd / "log").read_text()) == ("1\n", "up\n")


def test_what_a_command_has_consumed_of_the_scripts_input_is_consumed_again(attempts, tmp_path):
    (given := tmp_path / "input").write_text("one\ntwo\n")
    attempts.write("os.system('read line')\ncrash()\nprint(sys.stdin.read())")
    for env, outcome in ({"CRASH": ""}, ("", -9)), ({}, ("two\n\n", 0)):
        with given.open() as stdin:
            process = attempts.scripts.start("run", "--run-id", "r", attempts.path, stdin=stdin, **attempts.how(env))
        assert (process.communicate()[0], process.returncode) == outcome
