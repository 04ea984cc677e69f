"""`lookahead run SCRIPT` is `python SCRIPT`, as far as the script and its user can tell."""

import os
import signal
import sys

import pytest

TOOLS = """
import sys, time
from lookahead import tool

@tool(prefetch=True)
def double(n):
    time.sleep(0.02)
    return 2 // n

"""

SOURCES = {
    "identity": """
print(__name__, __file__, sys.argv, sys.path[0], __spec__, __package__, type(__loader__).__name__, sorted(globals()))
import __main__
print(__main__.double is double, sys.stdout is sys.__stdout__, type(sys.stdout))
""",
    "exit with a number": "sys.exit(double(1))",
    "exit with a message": "sys.exit('no luck')",
    "uncaught error in a tool": "print(double(1))\ndouble(0)",
    "chained errors": "try:\n    double(0)\nexcept ArithmeticError as error:\n    raise KeyError('x') from error",
    "error while handling one": "try:\n    {}[1]\nexcept KeyError:\n    double(0)",
    "syntax error": "def (:",
    "own exception hook": "import traceback\nsys.excepthook = lambda *e: traceback.print_exception(*e)\ndouble(0)",
    "bad sleep": "time.sleep(-1)",
    "sleep kept in a class": "class Waiter:\n    sleep = time.sleep\nWaiter().sleep(0.001)",
    "exit handlers and threads": """
import atexit, threading
atexit.register(lambda: print('last', double(2)))
threading.Thread(target=lambda: (time.sleep(0.1), print('thread', double(1)))).start()
print('main')
""",
    "no threads, children or variables": """
import os, threading
double(1), double(2)
print(threading.active_count(), len(os.listdir('/proc/self/task')))
print(sorted(name for name in os.environ if 'HASHSEED' in name))
os.wait()
""",
    "id, called often": """
import copy, pickle
loop = [[n] for n in range(3000)]
loop.append(loop)
before, twin = (id, id(loop)), copy.deepcopy(loop)
class Holder:
    key = id
print(twin[-1] is twin, before == (id, Holder().key(loop)), id, id.__doc__, pickle.loads(pickle.dumps(id)) is id)
print(double(1), double(2))
sys.addaudithook(lambda event, args: event == 'builtins.id' and print(event))
copy.deepcopy(())
id(1, 2)
""",
    "stdin": "print(input('name? '), double(1), sys.stdin.read())",
    "generator": """
@tool
def count(n):
    try:
        for i in range(n):
            got = yield i
            print('got', got)
    finally:
        print('closed')
    return 'done'
def outer():
    print((yield from count(2)))
print(list(outer()))
g = count(5)
print(g.__name__, next(g), g.send('x'))
g.close()
g = count(5)
next(g)
g.throw(ValueError('thrown'))
""",
    "async": """
import asyncio
@tool(prefetch=True, quota='model')
async def ask(n):
    await asyncio.sleep(0.01)
    return 6 // n
@tool
async def count(n):
    for i in range(n):
        yield await ask(i + 1)
async def main():
    print(await asyncio.gather(*map(ask, [1, 2, 3])), [n async for n in count(3)])
    try:
        await asyncio.wait_for(ask(1), 0.001)
    except TimeoutError:
        print('timed out')
    await ask(0)
asyncio.run(main())
""",
    "objects are freed at once": """
class Noisy:
    def __del__(self):
        print('freed')
@tool
def use(thing, fail):
    return 1 // (not fail)
use(Noisy(), False)
print('after a result')
try:
    use(Noisy(), True)
except ArithmeticError:
    pass
print('after an error')
""",
    "odd arguments and values": """
@tool
def same(value):
    return value
loop = []
loop.append(loop)
for value in loop, 10**5000, '\\ud800', {1, 'a'}, {(1, 2): float('nan')}, lambda: 0, sys, sys.stdout, iter('ab'):
    print(same(value) is value)
""",
    "spawned pool": """
import multiprocessing
if __name__ == '__main__':
    with multiprocessing.get_context('spawn').Pool(1) as pool:
        print(pool.map(double, [1, 2]))
""",
}


@pytest.mark.parametrize("name", SOURCES)
def test_same_streams_and_exit_code(scripts, name):
    path = scripts.write(TOOLS + SOURCES[name], name="mön dossier/the script.py")
    arguments, stdin = ("--quota", "é"), "Ada\nthe rest\n"
    plain = scripts.plain(path, *arguments, stdin=stdin)
    ahead = scripts.ahead(path, *arguments, stdin=stdin, options=["--quota", "model=1"])
    assert ahead[:3] == plain[:3]


def test_a_file_left_open_is_flushed(scripts):
    outcome = scripts.ahead(scripts.write("file = open('out', 'w')\nfile.write('kept')"))
    assert (outcome.cwd / "out").read_text() == "kept"


def test_a_script_saved_on_windows_runs(scripts):
    path = scripts.folder / "script.py"
    path.write_bytes(b"\xef\xbb\xbfif True:\r\n    print('caf\xc3\xa9')\r\n")
    assert scripts.same(path).stdout == "café\n"


def test_a_folder_with_a_main_module_runs(scripts):
    scripts.write("import sys\nprint(__name__, sys.path[0], sys.argv)", name="app/__main__.py")
    scripts.same(scripts.folder / "app", "x")


def test_uncaught_ctrl_c_ends_by_the_signal(scripts):
    path = scripts.write(
        """
        from agent_tools import ask
        ask("never answered")
        """
    )
    process = scripts.start("run", path, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    scripts.sim.script(["hold"], run=process.run)
    scripts.sim.wait_for(bool, run=process.run)
    os.killpg(process.pid, signal.SIGINT)
    _, stderr = process.communicate()
    assert process.returncode == -signal.SIGINT
    assert stderr.endswith("KeyboardInterrupt\n") and "/lookahead/" not in stderr


@pytest.mark.parametrize("name", ["select", "types", "json", "pickle", "queue", "token", "email", "msgpack"])
@pytest.mark.parametrize("file", ["{}.py", "{}/__init__.py"])
def test_a_module_beside_the_script_hides_a_standard_one(scripts, name, file):
    scripts.write("print('loaded')\nclass Thing: pass", file.format(name))
    source = f"""
import os, {name} as own
print(hasattr(own, "Thing") and tool(lambda: own.Thing())().__module__, double(1), double(2), os.system("true"))
print(sys.modules["{name}"] is own is __import__("{name}"))
"""
    script = scripts.write(TOOLS + source)
    first = scripts.same(script, options=["--run-id=r"])
    again = scripts.ahead(script, options=["--run-id=r"], run=first.run, cwd=first.cwd)
    assert (again.code, again.stdout) == (0, first.stdout)


def test_the_runtime_runs_no_file_beside_the_script_that_is_named_like_a_standard_module(scripts, tmp_path):
    source = "from agent_tools import ask\nimport subprocess, sys\nsubprocess.run([ask(n) and 'true' for n in 'abc'])\n"
    used = scripts.plain(scripts.write(source + "print(*sys.modules)")).stdout.split()
    for name in {name for name in sys.stdlib_module_names if name[0] != "_"} - {*used, "msvcrt", "nt", "winreg"}:
        scripts.write(f"open({str(tmp_path / 'ran')!r}, 'a').write('{name} ')", f"{name}.py")
    scripts.same(scripts.write(source), together=3)
    assert not (tmp_path / "ran").exists()


def test_nor_does_a_resume_or_a_verify_in_the_scripts_folder(attempts):
    attempts.write("print('before')\ncrash()\nprint('after')")
    for name in "mmap", "select", "json", "sqlite3":
        (attempts.cwd / f"{name}.py").write_text("raise SystemExit('a namesake has run')")
    attempts.crash()
    for command in ("resume", "r", "--wait"), ("verify", "r"):
        outcome = attempts.cli(*command)
        assert outcome.code == 0, outcome.stdout + outcome.stderr


def test_an_exit_handler_in_c_can_import_beside_a_namesake(scripts):
    scripts.write("", "secrets.py")
    scripts.same(scripts.write("import atexit, pickle, sys\natexit.register(pickle.dump, range, sys.stdout.buffer, 0)"))


def test_a_namesake_puts_no_frame_under_the_scripts_imports(scripts):
    scripts.write("", "token.py"), scripts.write("import sys\nprint(sys._getframe(1).f_code.co_filename)", "helper.py")
    source = "try:\n    import helper, missing\nexcept ImportError as error:\n    print(error.__traceback__.tb_next)"
    scripts.same(scripts.write(source))


def test_import_has_its_attributes_beside_a_namesake(scripts):
    scripts.write("", "secrets.py")
    scripts.same(scripts.write("print(__import__.__name__, __import__.__qualname__)"))


def test_an_error_that_is_false_is_shown_as_under_python(scripts):
    script = scripts.write("class Problems(Exception):\n    def __len__(self): return 0\nraise Problems")
    assert scripts.ahead(script).stderr == scripts.plain(script).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")
def test_a_library_of_the_runtimes_gives_way_to_one_that_the_script_puts_on_its_path(scripts, tmp_path):
    (tmp_path / "msgpack.py").write_text("print('vendored')")
    scripts.same(scripts.write(f"import sys\nsys.path.insert(0, {str(tmp_path)!r})\nimport msgpack"))
