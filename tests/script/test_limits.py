"""`lookahead run` with limits on time and memory, and with declared dependencies."""

import json
import os
import pty
import signal

import pytest
from support.wheels import greeting

GROWS = "import time; held = b'x' * (300 << 20); time.sleep(600)"
DECLARES = '# /// script\n# dependencies = ["greeting{}"]\n# ///\nimport greeting\nprint(greeting.TEXT)\n'


@pytest.mark.parametrize(
    ("source", "option", "code", "message"),
    [
        ("while True: pass", "--time-limit=0.3s", 124, "time limit of 0.3 s"),
        (GROWS, "--memory-limit=200M", 137, "memory limit of 200 MiB"),
        (f"import subprocess; subprocess.run([sys.executable, '-c', {GROWS!r}])", "--memory-limit=.2G", 137, "memory"),
    ],
)
def test_a_script_past_a_limit_is_stopped_with_its_children(attempts, source, option, code, message):
    attempts.write(source)
    outcome = attempts.run(option)  # A child that lived on would keep the output open.
    assert outcome.code == code and message in outcome.stderr


def test_a_higher_limit_goes_on_from_what_was_saved(attempts):
    attempts.write("""
        @tool
        def once():
            note("ran")
        once()
        held = b"x" * (300 << 20)
        time.sleep(int(os.environ["WAIT"]))
        print("done")
    """)
    attempts.scripts.write('memory_limit = "200M"', "lookahead.toml")
    assert attempts.run(env={"WAIT": "600"}).code == 137
    assert attempts.finish("--memory-limit=2G", env={"WAIT": "0"}) == "done\n"
    assert attempts.notes() == ["ran"]
    assert json.loads(attempts.cli("show", "r", "--json").stdout)["exit_code"] == 0


@pytest.mark.parametrize(
    "source",
    [
        "print(input(), signal.pthread_sigmask(signal.SIG_BLOCK, [])); sys.exit(3)",
        "os.kill(os.getpid(), signal.SIGTERM)",
        "os.kill(os.getpid(), signal.SIGKILL)",
        "raise KeyboardInterrupt",
        "os.wait()",
    ],
)
def test_a_script_within_its_limits_ends_as_under_python(scripts, source):
    script = scripts.write(f"import os, signal, sys\n{source}")
    scripts.same(script, options=["--time-limit=1h", "--memory-limit=2G"], stdin="text\n")


@pytest.mark.parametrize(("number", "code"), [(signal.SIGTERM, 7), (signal.SIGKILL, -signal.SIGKILL)])
def test_a_signal_to_a_run_with_limits_reaches_the_script(scripts, number, code):
    script = scripts.write("""
        import signal, sys, time
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))
        print("ready", flush=True)
        while True:
            time.sleep(0.1)
    """)
    process = scripts.start("run", "--time-limit=1h", script)
    assert process.stdout.readline() == "ready\n"
    process.send_signal(number)
    assert (process.stdout.read(), process.wait()) == ("", code)


@pytest.mark.parametrize("option", ["--time-limit=soon", "--time-limit=0", "--memory-limit=512", "--memory-limit=0G"])
def test_a_wrong_limit_is_refused_with_an_example(scripts, option):
    outcome = scripts.ahead(scripts.write("print('ran')"), options=[option])
    assert (outcome.code, outcome.stdout) == (2, "")
    assert option.partition("=")[0] in outcome.stderr and "such as" in outcome.stderr


def test_dependencies_are_installed_only_when_asked_for_and_then_once(scripts, tmp_path):
    wheel, env = greeting(tmp_path)
    script = scripts.write(
        DECLARES.format("") + "import os, sys\nos.system(sys.executable + ' -c \"import greeting\"')"
    )
    assert scripts.same(script, env=env).code == 1
    for _ in range(2):
        assert scripts.ahead(script, options=["--install"], env=env)[:3] == (0, "hello\n", "")
        wheel.unlink(missing_ok=True)


def test_a_dependency_counts_as_a_library_and_not_as_the_scripts_code(scripts, tmp_path):
    asks = "from lookahead.process.origin import is_users\nprint(is_users(greeting.__file__))"
    outcome = scripts.ahead(scripts.write(DECLARES.format("") + asks), options=["--install"], env=greeting(tmp_path)[1])
    assert outcome.stdout == "hello\nFalse\n"


def test_a_failed_import_at_a_terminal_names_the_option(scripts):
    near, far = pty.openpty()
    assert scripts.start("run", scripts.write(DECLARES.format("")), stderr=far).wait() == 1
    os.write(far, b"<end>")
    shown = b""
    while b"<end>" not in shown:
        shown += os.read(near, 4096)
    os.close(near)
    os.close(far)
    assert shown.index(b"No module named 'greeting'") < shown.index(b"lookahead run --install")


@pytest.mark.parametrize(
    ("source", "message"),
    [
        (DECLARES.format(">1"), "could not be installed"),
        (DECLARES.format('"'), "block is not valid"),
        (DECLARES.format("") * 2, "more than one"),
    ],
)
def test_dependencies_that_cannot_be_had_stop_the_run_before_it_starts(scripts, tmp_path, source, message):
    outcome = scripts.ahead(scripts.write(source), options=["--install"], env=greeting(tmp_path)[1])
    assert outcome.code == 2 and message in outcome.stderr
    assert scripts.cli("list", "--json").stdout == "[]\n"
