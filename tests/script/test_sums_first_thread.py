"""Replay compares the text that is on its way out as the first thread or task starts."""

import pytest

from .test_order import PRELUDE, crash, env  # noqa: F401
from .test_sums import END, SKIPPED, has_parked

OUTS = {
    "standard output": "out, text = sys.stdout, 'é' + os.environ['TEXT']",
    "its buffer": "out, text = sys.stdout.buffer, os.environb[b'TEXT']",
    "a text file": "out, text = open('out', 'a'), os.environ['TEXT']",
    "a binary file": "out, text = open('out', 'w+b'), os.environb[b'TEXT']",
}
WAYS = {
    "by a method that was kept": "write = out.write\nside_by_side(lambda: (write(text), out.flush()))",
    "in a buffer": "out.write(text), out.write(text), side_by_side(int), out.flush()",
    "in a buffer, as a tool starts it": "out.write(text), tool(lambda: side_by_side(int))(), out.flush()",
    "after a library's first task": "import anyio\nanyio.run(anyio.sleep, 0), out.write(text), out.flush()",
}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("out", OUTS)
def test_other_text_parks_and_the_same_text_does_not(attempts, env, out, way):  # noqa: F811
    attempts.write(f"{PRELUDE}{OUTS[out]}\n{WAYS[way]}{END}")
    env = env | {"PYTHONUNBUFFERED": ""}
    crash(attempts, env | {"TEXT": "one"})
    assert has_parked(attempts, attempts.run(env=env | {"TEXT": "two"}))
    attempts.finish(env=env | {"TEXT": "one"})
    assert attempts.notes() == ["new"]


@pytest.mark.parametrize("is_early", ["FIRST", "not FIRST"])
@pytest.mark.parametrize("out", ["standard output", "a text file"])
def test_a_library_may_start_its_task_at_another_point_on_replay(attempts, env, out, is_early):  # noqa: F811
    source = f"""
import anyio
out.write(text), out.flush(), out.write(text), {is_early} and anyio.run(anyio.sleep, 0)
out.write(text), out.flush(), out.write(text), anyio.run(anyio.sleep, 0), out.write(text), out.flush()
"""
    attempts.write(PRELUDE + OUTS[out] + source + END)
    env = env | {"PYTHONUNBUFFERED": "", "TEXT": "one"}
    crash(attempts, env)
    attempts.finish(env=env)
    assert attempts.notes() == ["new"]


def test_a_kept_write_method_goes_on_working_as_under_python(attempts, env):  # noqa: F811
    source = """
import weakref
plain, add = sys.stdout.write, open("out", "w").write
sys.stdout.write, alive = lambda text: plain(text.upper()), weakref.ref(add)
side_by_side(lambda: print("loud", add("text"), add.__name__))
try:
    add(1)
except TypeError as error:
    print(error)
del add
print(alive(), open("out").read())
"""
    attempts.write(PRELUDE + source)
    assert attempts.finish(env=env) == attempts.scripts.plain(attempts.path, **attempts.how(env)).stdout


@pytest.mark.parametrize("body", ["side_by_side(int)", "print('in'), side_by_side(lambda: print('a', flush=True))"])
def test_other_text_in_a_buffer_parks_if_a_tool_that_replay_skips_starts_the_thread(attempts, env, body):  # noqa: F811
    tools = SKIPPED.format(body).rpartition('say("before")')[0]
    attempts.write(f"{PRELUDE}{tools}print(os.environ['TEXT']), send(), sys.stdout.flush(){END}")
    crash(attempts, env := env | {"PYTHONUNBUFFERED": "", "TEXT": "one"})
    assert attempts.run(env=env | {"TEXT": "two"}).code == 75
    assert attempts.finish(env=env) == attempts.finish(env=env)
    assert attempts.notes() == ["new"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is flushed in one block with the tool's own text")
def test_so_does_other_text_in_a_files_buffer_as_a_tool_that_replay_skips_begins(attempts, env):  # noqa: F811
    tools = SKIPPED.format("pass").rpartition('say("before")')[0]
    attempts.write(f"{PRELUDE}{tools}(file := open('log', 'a')).write(os.environ['TEXT']), send(){END}")
    crash(attempts, env | {"TEXT": "one"})
    assert attempts.run(env=env | {"TEXT": "two"}).code == 75


def test_a_childs_earlier_output_may_come_at_another_moment_on_replay(attempts, env):  # noqa: F811
    source = """
print("a")
child = subprocess.Popen("echo child; touch said", shell=True)
while not os.path.exists("said"):
    time.sleep(0.01)
print("c"), side_by_side(lambda: print("d", flush=True)), child.wait()
"""
    attempts.write(PRELUDE + source + END)
    crash(attempts, env := env | {"PYTHONUNBUFFERED": ""})
    attempts.finish(env=env)
    assert attempts.notes() == ["new"]


def test_a_record_whose_sums_lack_kept_methods_resumes(attempts, env):  # noqa: F811
    as_of_old = "from lookahead.script.output import unheard\nif FIRST: unheard.saved_writes = lambda _: []\n"
    source = "write = sys.stdout.write\nside_by_side(lambda: (write('a'), print('b', flush=True)))"
    attempts.write(PRELUDE + as_of_old + source + END)
    crash(attempts, env)
    attempts.finish(env=env)
    assert attempts.notes() == ["new"]
