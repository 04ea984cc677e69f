"""Commands, MCP tools and gRPC methods start early under their marks, and an idle child holds nothing back."""

import os
import signal
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import grpc
import pytest
from support.mock_provider import MockProvider
from support.scripts import NO_STALLS
from support.waiting import wait_until

from lookahead.client import Client
from lookahead.core.errors import UsageError
from lookahead.core.messages import Call
from lookahead.shadow.errands import foresight
from lookahead.shadow.processes.protocol import Facts
from lookahead.shadow.state import S
from lookahead.transport.routes import Routes

# It prints a document, and its session. An early run is not in the script's.
CONVERT = "t=$(mktemp); tr a-z A-Z < $1 > $t; cat $t; rm $t; cut -d' ' -f6 /proc/self/stat"
COMMANDS = """
import pathlib, subprocess
HERE = os.path.dirname(__file__)

def convert(path):
    text, session = subprocess.check_output(["sh", HERE + "/convert.sh", path], text=True).split()
    return text, int(session) != os.getsid(0)
"""
SERVER = """
import os
from mcp.server.mcpserver import Context, MCPServer

server, memory = MCPServer("facts", log_level="ERROR"), ["old"]

@server.tool()
def look(term: str) -> str:
    return f"{term[::-1]} {memory[-1]} {open('note').read() if os.path.exists('note') else ''}".strip()

@server.tool()
def learn(term: str) -> str:
    memory.append(term)
    return "ok"

@server.tool()
def look_whose(term: str, context: Context) -> str:
    return f"{term} {str(context.request_id).startswith('lookahead')}"

server.run()
"""
CLIENT = """
import asyncio, mcp

async def main():
    server = mcp.StdioServerParameters(command=sys.executable, args=[os.path.dirname(__file__) + "/server.py"])
    async with mcp.Client(server, {options}) as client:
        async def call(name, term):
            return (await client.call_tool(name, dict(term=term))).content[0].text
{body}

asyncio.run(main())
"""


@pytest.fixture
def provider(scripts):
    scripts.write(CONVERT, "convert.sh")
    scripts.write(SERVER, "server.py")
    for name in "abc":
        scripts.write(f"{name}\n", name)
    with MockProvider(scripts) as server:
        yield server


def printed(provider, source, marks, awaits="", options=(), **how):
    """The first model call is held until the prompt `awaits` has come."""
    provider.awaits = lambda: not awaits or awaits in provider.prompts()
    outcome = provider.run(source, [*options, *(f"--prefetch={mark}" for mark in marks)], **how)
    assert outcome.code == 0, outcome.stderr
    return outcome.stdout.splitlines()


@pytest.mark.quick
@pytest.mark.parametrize(
    ("mark", "line", "is_covered"),
    [
        ("command cat *", "cat a b", True),
        ("command cat * quota=disk reads=docs", "cat a", True),
        ("command cat *", "cat a; deploy", False),
        ("command cat *", "cat $(deploy)", False),
        ("command cat *", "cat a > b", False),
        ("command cat * | sort", "cat a | sort", True),
        ("command cat * | sort", "cat a | deploy | sort", False),
        ("mcp cat*", "cat a", False),
    ],
)
def test_a_star_stands_for_no_operator_of_a_shell(mark, line, is_covered):
    assert bool(Routes([mark]).tools.find("command", line, is_for_shell=True)) == is_covered


@pytest.mark.quick
@pytest.mark.parametrize("mark", ["command", "mcp a b", "grpc /a/b quota=", "command ls idempotent", "mcp reads=a"])
def test_a_wrong_mark_is_refused(mark):
    with pytest.raises(UsageError, match="the mark"):
        Routes([mark])


DOCUMENTS = """
ask("first")
for name in "abc":
    found = convert(f"{HERE}/{name}")
    ask(found[0])
    print(*found)
    pathlib.Path(name + ".out").write_text("done")
"""


def test_commands_and_the_prompts_behind_them_start_early(provider, scripts):
    scripts.write('prefetch = ["command sh */convert.sh * quota=converter"]\n[quota]\nconverter = 2', "lookahead.toml")
    provider.awaits = lambda: {"A", "B", "C"} <= {*provider.prompts()}
    outcome = provider.run(COMMANDS + DOCUMENTS)
    assert outcome.stdout.splitlines() == ["A True", "B True", "C True"], outcome.stderr


@pytest.mark.parametrize(
    "change",
    [
        "os.system(f'echo new > {HERE}/b')",
        "os.write(os.open(HERE + '/b', os.O_WRONLY), b'new\\n')",
        "(open('x', 'w').write('new\\n'), os.remove(HERE + '/b'), os.symlink(os.path.abspath('x'), HERE + '/b'))",
    ],
)
def test_a_command_sees_a_change_to_its_file(provider, change):
    source = f"""{COMMANDS}\nask("first")\nask(convert(HERE + "/a")[0])\n{change}\nprint(*convert(HERE + "/b"))"""
    assert printed(provider, source, ["command sh *"], "A")[0].split()[0] == "NEW"


def test_an_early_outcome_is_not_taken_once_its_file_has_changed(provider, scripts):
    def change():
        return "B" in provider.prompts() and scripts.write("new\n", "b")

    provider.awaits = change
    source = COMMANDS + 'ask("first")\nask((found := convert(HERE + "/b"))[0])\nprint(*found)'
    assert provider.run(source, ["--prefetch=command sh * quota=q", "--quota=q=2"]).stdout == "NEW False\n"


@pytest.mark.parametrize(
    ("shell", "look", "is_taken"),
    [
        ("sh", "true", True),
        ("bash", "true", True),
        ("bash", "test -d $OLDPWD", False),
        ("sh", "stat $OLDPWD", False),
        ("sh", "env -u PWD sh -c 'test $0/PWD -nt /' $PWD", False),
        ("bash", "./no_shebang", False),
    ],
)
def test_a_shells_start_does_not_tie_it_to_the_folders_that_it_has_left(provider, shell, look, is_taken):
    provider.awaits = lambda: "done" in provider.prompts()
    line = f"{look} > /dev/null; echo done; cut -d' ' -f6 /proc/self/stat"
    source = f"""
        import subprocess
        for name in "PWD", "OLDPWD":
            os.mkdir(name)
            os.environ[name] = os.path.abspath(name)
        with open("no_shebang", "w") as file:
            file.write("test $PWD/PWD -nt /"), os.chmod("no_shebang", 0o700)
        ask("first")
        open("PWD/new", "w").close(), open("OLDPWD/new", "w").close()
        text, session = subprocess.check_output([{shell!r}, "-c", {line!r}], text=True).split()
        ask(text)
        print(int(session) != os.getsid(0))
    """
    assert provider.run(source, [f"--prefetch=command {shell} *"]).stdout == f"{is_taken}\n"


@pytest.mark.parametrize(
    "line",
    [
        *["echo x >> log", "mkdir made", "rm kept", "mv kept log", "touch kept", "kill -USR1 $0", "cat", "mktemp"],
        "exec 3< kept; echo x >> /dev/fd/3",
        "mkdir t/lock; rmdir t/lock",  # The script, or another command, may want that name meanwhile.
        "true < /dev/tty",  # It would ask for a password there.
        f"{sys.executable} -c 'import fcntl, sys; fcntl.lockf(sys.stdin, fcntl.LOCK_SH)' < kept",
    ],
)
def test_a_command_that_does_more_than_read_has_not_done_it_early(provider, line):
    source = f"""{COMMANDS}
import signal
heard = []
signal.signal(signal.SIGUSR1, lambda *_: heard.append(1))
os.mkdir("t"), open("kept", "w").close(), os.utime("kept", (1, 1))
env, me = dict(os.environ, TMPDIR=os.path.abspath("t")), str(os.getpid())
ask("first")
print(sorted(os.listdir()), os.listdir("t"), os.stat("kept").st_mtime, heard)
done = subprocess.run(["sh", "-c", "{line}; cut -d' ' -f6 /proc/self/stat", me], capture_output=True, env=env)
print(int(done.stdout.split()[-1]) == os.getsid(0))
ask(convert(HERE + "/a")[0])
"""
    options = ["--quota=q=2"]  # Guesses get one slot, so the last command starts only once the first is given up.
    assert printed(provider, source, ["command sh * quota=q"], "A", options) == ["['kept', 't'] [] 1.0 []", "True"]


def test_a_command_gets_a_variable_that_os_environ_misses(provider):
    source = f"""{COMMANDS}
ask("first")
os.putenv("SET", "yes")
found = subprocess.check_output(["sh", "-c", "echo $SET"])
ask(convert(HERE + "/a")[0])
print(found)
"""
    assert printed(provider, source, ["command sh * quota=q"], "A", ["--quota=q=2"]) == ["b'yes\\n'"]


REACH = "import sys, urllib.request; urllib.request.urlopen(sys.argv[1])"


def test_the_end_of_an_early_command_removes_no_file_of_the_scripts(provider):
    provider.answer = lambda request: wait_until(lambda: "stored" in provider.prompts()) and {}
    provider.awaits = lambda: any(request.path == "/made" for request in provider.log)
    source = f"""
import pathlib, subprocess
os.mkdir("t")
env = dict(os.environ, TMPDIR=os.path.abspath("t"))
line = "mkdir -pm 700 t/cache; " + sys.executable + " -c '{REACH}' $PROVIDER/made"
ask("first")
pathlib.Path("t/cache/kept").touch()
if not sys.modules["lookahead.process.forks"].is_shadow:
    ask("stored")
subprocess.run(["sh", "-c", line], env=env)
print(os.listdir("t/cache"))
"""
    outcome = provider.run(source, ["--prefetch=command sh * quota=q", "--quota=q=2"])
    assert outcome.stdout == "['kept']\n", outcome.stderr


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="the kernel lets nobody write to a program that runs")
def test_the_script_can_write_over_a_program_that_runs_early(provider):
    provider.answer = lambda request: None
    provider.awaits = lambda: any(request.path == "/running" for request in provider.log)
    source = f"""
import shutil, subprocess
shutil.copy("/bin/sh", "program")
ask("first")
shutil.copy("/bin/true", "program")
subprocess.run(["./program", "-c", sys.executable + " -c '{REACH}' $PROVIDER/running; true"])
"""
    assert provider.run(source, ["--prefetch=command ./program *"]).code == 0


def test_an_early_command_fails_prints_and_takes_input_as_its_own_run_would(provider, scripts):
    source = """
import subprocess
ask("first")
try:
    subprocess.run(["sh", "-c", "tr a b; echo oops >&2; exit 3"], input="a\\r\\n", stdout=-1, text=True, check=True)
except subprocess.CalledProcessError as error:
    print(error, repr(error.stdout), error.stderr, flush=True)
    ask(f"code {error.returncode}")
"""
    provider.awaits = lambda: "code 3" in provider.prompts()
    ahead = provider.run(source, ["--prefetch=command sh *"])
    plain = scripts.plain(scripts.folder / "script.py", env={"PROVIDER": provider.url})
    assert (ahead.stdout, ahead.stderr) == (plain.stdout, "oops\n")


@pytest.mark.quick
@pytest.mark.parametrize(("is_quick", "prompts", "is_worth"), [(False, 0, True), (True, 0, False), (True, 2, True)])
def test_quick_commands_start_early_only_for_the_calls_among_them(monkeypatch, is_quick, prompts, is_worth):
    call, facts = Call("command cat *", None, ""), Facts.none()
    facts.values["quick command cat *#0"] = b"yes" if is_quick else None
    for name, value in {"facts": facts, "trace": [SimpleNamespace(call=call)] * 8, "blocked": prompts}.items():
        monkeypatch.setattr(S, name, value, raising=False)
    assert foresight._is_worth_starting(call) == is_worth


def client(body, options=""):
    return CLIENT.format(body=textwrap.indent(textwrap.dedent(body), " " * 8), options=options)


@pytest.mark.parametrize("options", ["", "mode='legacy'"])
def test_an_mcp_tool_starts_early_and_the_script_takes_its_result(provider, options):
    body = """
        await call("look_whose", "a")  # The first lookup after the wait for the server is always the script's own.
        ask("first")
        for term in "bc":
            ask(found := await call("look_whose", term))
            print(found)
    """
    assert printed(provider, client(body, options), ["mcp look*"], "c True") == ["b True", "c True"]


def test_an_mcp_tool_sees_what_other_tools_and_the_script_have_written(provider):
    body = """
        ask("first")
        ask(await call("look", "ab"))
        await call("learn", "new")
        print(await call("look", "ab"), await call("look", "cd"))
        open("note", "w").write("noted")
        print(await call("look", "ef"))
    """
    assert printed(provider, client(body), ["mcp look"], "ba old") == ["ba new dc new", "fe new noted"]


@pytest.mark.parametrize(("tool", "code"), [("look", 0), ("learn", 75)])
def test_a_server_that_only_marked_tools_have_used_is_started_again_unaided(provider, tmp_path, tool, code):
    body = f"""
        print(await call("look", "ab")), await call("{tool}", "old"), ask("a")
        if os.environ.get("STOP"):
            os.kill(os.getpid(), 9)
        print(await call("look", "cd"))
    """
    options, how = ["--run-id=r", "--prefetch=mcp look"], {"cwd": tmp_path, "run": "r"}
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("STOP", "1")
        assert provider.run(client(body), options, **how).code == -9
    outcome = provider.run(client(body), options, **how)
    assert outcome.code == code, outcome.stderr
    assert code or outcome.stdout == "ba old\ndc old\n"


@pytest.fixture
def store():
    """A gRPC server. It returns its address, and the terms that it has been asked for."""
    asked, suffix = [], [b""]

    def search(term, context):
        asked.append(term)
        if term == b"bad":
            context.abort(grpc.StatusCode.NOT_FOUND, "no such term")
        return term.upper() + suffix[-1] + dict(context.invocation_metadata()).get("shelf", "").encode()

    methods = {"Search": search, "Put": lambda data, _: suffix.append(data) or b""}
    handlers = {name: grpc.unary_unary_rpc_method_handler(method) for name, method in methods.items()}
    server = grpc.server(ThreadPoolExecutor(4), [grpc.method_handlers_generic_handler("store", handlers)])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    yield (
        (
            f"import grpc\nchannel = grpc.insecure_channel('127.0.0.1:{port}')\n"
            "search, put = channel.unary_unary('/store/Search'), channel.unary_unary('/store/Put')\n"
        ),
        asked,
    )
    server.stop(0)


def test_a_grpc_method_starts_early_and_sees_writes(provider, store):
    source = """
ask("first")
for term in b"a", b"b":
    ask(found := search(term, timeout=600, metadata=[("shelf", "1")]).decode())
    print(found)
try:
    search(b"bad")
except grpc.RpcError as error:
    print(error.code().name)
put(b"!")
print(search.with_call(b"c")[0].decode())
"""
    assert printed(provider, store[0] + source, ["grpc /store/Search"], "B1") == ["A1", "B1", "NOT_FOUND", "C!"]
    assert store[1].count(b"b") == 1


def test_a_library_that_rates_what_it_finds_by_grpc_is_overlapped(provider, store, scripts):
    library = "def rate(search, ask, topic):\n    return [ask(one) for one in search(topic)]"
    folder = scripts.write(library, "site-packages/ratings.py").parent
    source = f"""
sys.path.append({str(folder)!r})
import ratings
ratings.rate(lambda topic: search(topic).decode().lower().split(), ask, b"first a b")
"""
    printed(provider, store[0] + source, ["grpc /store/Search"], "b")


HELPER = """
import subprocess
child = subprocess.Popen(["sh", "-c", "while read line; do echo $line; done"], stdin=-1, stdout=-1, bufsize=0)

def talk():
    child.stdin.write(b"a\\n"), child.stdout.readline()
    while open(f"/proc/{child.pid}/stat").read().split()[2] != "S":
        pass
"""


def test_an_idle_child_holds_no_call_back(provider):
    assert printed(provider, HELPER + 'talk()\nask("first")\nask("a"), ask("b")\nprint("end")', [], "b") == ["end"]
    assert sorted(provider.prompts()) == ["a", "b"]


def test_no_answer_is_from_before_a_child_has_woken(provider):
    """The shadow does not see what sets the child to work."""
    provider.answer = lambda request: {"text": "early" if request.is_early else "late"}
    source = """
talk()
ask("first")
ask("a")
if not sys.modules["lookahead.process.forks"].is_shadow:
    talk()
print(text(ask("b")))
"""
    assert printed(provider, HELPER + source, [], "b") == ["late"]


JOB = """
import asyncio, concurrent.futures, threading
from unittest.mock import MagicMock
from lookahead.script.ordering import blocking

(waits := MagicMock()).steps.main_thread = threading.get_ident()
waits.steps.strands.of().watch.has_waited = {has_waited}
blocking._futures(waits, concurrent.futures)

async def beside():
    await asyncio.Future()

async def main():
    {line}

asyncio.run(main())
print(*(name for name, _, options in waits.method_calls if options.get("for_main")))
"""


@pytest.mark.parametrize(
    ("line", "has_waited", "told"),
    [
        ("await asyncio.to_thread(int)", False, "restart"),
        ("await asyncio.to_thread(int)", True, "happens"),
        ("task = asyncio.create_task(asyncio.Event().wait()); await asyncio.to_thread(int)", False, "restart"),
        ("task = asyncio.create_task(beside()); await asyncio.to_thread(int)", False, ""),
        ("await asyncio.gather(asyncio.to_thread(int))", False, ""),
        ("await asyncio.get_running_loop().run_in_executor(None, int)", False, ""),
    ],
)
def test_to_await_only_a_job_that_ends_on_a_call_is_no_wait(scripts, line, has_waited, told):
    """Where the script's code may run meanwhile, it may also wait for something, which must not be hidden."""
    outcome = scripts.plain(scripts.write(JOB.format(line=line, has_waited=has_waited)))
    assert outcome.stdout == f"{told}\n", outcome.stderr


@pytest.mark.clusters
def test_marked_tools_start_early_on_a_cluster_and_outlive_their_runner(provider, store, start_cluster):
    cluster, has_killed = start_cluster("--runners=2"), []

    def answer(request):
        if request.prompt == "middle" and not has_killed:
            wait_until(lambda: provider.has_answered_first and any(one.path == "/reached" for one in provider.log))
            [place] = Client(cluster.config).record("marked").places.values()
            has_killed.append(next(node["pid"] for node in cluster.nodes("runner") if node["name"] == place.runner))
            os.kill(has_killed[0], signal.SIGKILL)
        return {}

    provider.answer = answer
    body = """
        ask("first")
        for name in "abc":
            if name == "c":
                post("/reached", {}), ask("middle")
            ask(found := f"{convert(f'{HERE}/{name}')[0]} {search(name.encode()).decode()} {await call('look', name)}")
            print(found, flush=True)
    """
    marks = ["command sh *", "grpc /store/Search", "mcp look"]
    source = f"{NO_STALLS}\n{COMMANDS}{store[0]}{client(body)}"
    lines = printed(provider, source, marks, "B B b old", ["--run-id=marked"], cluster=cluster, timeout=240)
    assert lines == ["A A a old", "B B b old", "C C c old"]
    assert has_killed
