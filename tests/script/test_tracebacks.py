"""A traceback on replay shows the lines that it showed, though the run has gone on to change their file."""

import pytest

HEAD = """
import inspect, runpy, traceback
from pathlib import Path
sys.path.insert(0, os.getcwd())
sys.dont_write_bytecode = True
FILE = Path("solution.py")

def attempt(run):
    try:
        run()
    except Exception:
        print(traceback.format_exc().splitlines()[-2].strip())
    tool(note)(1)
"""
RUNS = {
    "import": "lambda: __import__('solution')",
    "runpy": "lambda: runpy.run_path('solution.py')",
    "exec": "lambda: exec(compile(FILE.read_text(), 'solution.py', 'exec'))",
}
CHANGES = {
    "rewritten": "FILE.write_text('raise KeyError(22)')",
    "rewritten by a command": "os.system('echo raise Warning > solution.py')",
    "moved aside": "FILE.rename('old.py'), FILE.touch()",
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("run", RUNS)
def test_a_traceback_shows_the_source_of_its_time(attempts, run, change):
    (attempts.cwd / "solution.py").write_text("raise KeyError(1)")
    attempts.write(f"{HEAD}attempt({RUNS[run]}), {CHANGES[change]}, tool(note)(2), crash()")
    attempts.crash()
    assert attempts.finish() == "raise KeyError(1)\n"


def test_each_version_is_shown_in_its_turn_and_then_the_real_one(attempts):
    loop = f"for n in range(4):\n    FILE.write_text(f'raise KeyError({{10**n}})'), attempt({RUNS['exec']}), crash(n)"
    attempts.write(HEAD + loop)
    attempts.crash(1), attempts.crash(2)
    assert attempts.finish() == "".join(f"raise KeyError({10**n})\n" for n in range(4))


@pytest.mark.parametrize("names", ["{}", "globals()"])
def test_a_file_that_was_saved_only_later_is_not_shown(attempts, names):
    run = f"lambda: exec(compile('raise KeyError', 'solution.py', 'exec'), {names})"
    attempts.write(f"{HEAD}attempt({run}), FILE.write_text('later'), tool(note)(2), crash()")
    attempts.crash()
    assert "later" not in attempts.finish()


def test_getsource_after_a_traceback_gives_that_version_too(attempts):
    (attempts.cwd / "solution.py").write_text("def f():\n    raise KeyError(1)\n")
    work = "import solution\nattempt(solution.f), print(inspect.getsource(solution.f).split()[-1])"
    attempts.write(f"{HEAD}{work}, {CHANGES['rewritten']}, tool(note)(2), crash()")
    attempts.crash()
    assert attempts.finish() == "raise KeyError(1)\nKeyError(1)\n"


def test_a_mended_script_is_shown_as_it_is_now(attempts):
    source = "import traceback\ntry:\n    raise KeyError({})\nexcept KeyError:\n    traceback.print_exc()\n"
    attempts.write(source.format(1) + "tool(note)(1), crash()")
    attempts.crash()
    attempts.write(source.format(22) + "tool(note)(1), crash()")
    assert "raise KeyError(22)" in attempts.run().stderr
