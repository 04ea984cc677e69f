"""A resume gives a run the input and output that it had, or parks. `settle` starts no command beside itself."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.waiting import wait_until

from lookahead.script.children.leftovers import birth

LINES = [f"line {number:05} {'.' * 90}" for number in range(300)]
TEXT = "".join(f"{line}\n" for line in LINES)
READS = """
for line in sys.stdin:
    note(line.strip())
    crash(line[:10])
"""
REWINDS = "sys.stdin.read(1000)\nsys.stdin.seek(0)\n" + READS


def from_file(attempts, path, **env):
    with path.open() as given:
        process = attempts.scripts.start("run", "--run-id", "r", attempts.path, stdin=given, **attempts.how(env))
    process.communicate()
    return process.returncode


@pytest.mark.parametrize("source", [READS, REWINDS], ids=["reads", "rewinds"])
@pytest.mark.parametrize("way", ["resume", "the same command"])
def test_a_file_is_read_on_from_where_the_run_had_got(attempts, tmp_path, source, way):
    (given := tmp_path / "input").write_text(TEXT)
    attempts.write(source)
    assert from_file(attempts, given, CRASH="line 00005") == -9
    assert (attempts.cli("resume", "--wait", "r").code if way == "resume" else from_file(attempts, given)) == 0
    assert attempts.notes() == LINES
    assert attempts.cli("verify", "r").code == 0


def test_an_input_that_is_missing_or_edited_parks_until_the_same_one_is_given(attempts, tmp_path):
    attempts.write(READS)
    attempts.crash("line 00005", stdin=TEXT)
    (edited := tmp_path / "edited").write_text(TEXT.replace("00002", "two"))
    assert attempts.cli("resume", "--wait", "r").code == 75
    assert from_file(attempts, edited) == 75
    for other in "", edited.read_text(), TEXT[:4000]:
        assert attempts.run(stdin=other).code == 75
    attempts.finish(stdin=TEXT)
    assert attempts.notes() == LINES


def test_an_input_that_was_not_begun_is_not_taken_for_empty(attempts):
    attempts.write("tool(note)('begun')\ncrash()\nprint(input())")
    attempts.crash(stdin="task\n")
    assert attempts.cli("resume", "--wait", "r").code == 75
    assert attempts.finish(stdin="task\n") == "task\n"


def test_an_operator_can_have_a_run_read_on_from_another_input(attempts, tmp_path):
    attempts.write(READS)
    (given := tmp_path / "input").write_text("one\n")
    assert from_file(attempts, given, CRASH="one\n") == -9
    given.write_text("two\nthree\n")
    assert from_file(attempts, given) == 75
    assert attempts.settle("--not-done", env={"CRASH": "two\n"}).code == 130
    assert from_file(attempts, given) == 0
    assert attempts.notes() == ["one", "two", "three"]


def test_a_command_goes_on_from_what_the_script_had_read(attempts):
    attempts.write("os.write(1, sys.stdin.buffer.raw.read(4))\ncrash()\nos.system('cat')")
    with subprocess.Popen(["printf", "one two"], stdout=subprocess.PIPE) as feeder:
        feeder.wait()
        how = attempts.how({"CRASH": ""})
        first = attempts.scripts.start("run", "--run-id", "r", attempts.path, stdin=feeder.stdout, **how)
    assert first.wait() == -9
    assert attempts.finish(stdin="one two") == "one two"


def test_what_a_command_took_from_a_slow_pipe_is_not_given_to_the_script(attempts):
    attempts.write("os.system('touch reading; read header')\ncrash()\nprint(input())")
    first = attempts.scripts.start("run", "--run-id", "r", attempts.path, **attempts.how({"CRASH": ""}))
    wait_until((attempts.cwd / "reading").exists)
    first.communicate("header\n")
    assert first.returncode == -9
    assert attempts.run(stdin="header\nrow\n")[:2] == (75, "")


@pytest.mark.parametrize("stream", ["os.fdopen(1, 'w', buffering=1)", "open('/dev/stdout', 'w')"])
def test_resume_gives_output_that_bypasses_pythons_stream(attempts, stream):
    attempts.write(f"sys.stdout = {stream}\nprint('one')\ntool(note)(1)\ncrash()\nprint('two' * 99999)")
    attempts.crash()
    expected = f"one\n{'two' * 99999}\n"
    assert attempts.cli("resume", "--wait", "r")[:2] == (0, expected)
    assert attempts.cli("logs", "r").stdout == expected


PAYS = "os.system('echo $$ > pid.new; mv pid.new pid; until [ -e go ]; do sleep 0.1; done; echo paid >> $NOTES')"


def start_paying(attempts):
    attempts.write(PAYS)
    process = attempts.scripts.start("run", "--run-id", "r", attempts.path, **attempts.how())
    wait_until((attempts.cwd / "pid").exists)
    return process, int((attempts.cwd / "pid").read_text())


def test_cancel_ends_a_local_runs_command(attempts):
    _, command = start_paying(attempts)
    try:
        assert attempts.cli("cancel", "r").code == 0
        wait_until(lambda: not birth(command))
    finally:
        (attempts.cwd / "go").touch()


def test_a_command_that_still_runs_is_not_started_again_and_one_settlement_wins(attempts):
    process, command = start_paying(attempts)
    try:
        process.kill()
        process.wait()
        attempts.park()
        refused = attempts.cli("settle", "--not-done", "r")
        assert refused.code == 2 and str(command) in refused.stderr
    finally:
        (attempts.cwd / "go").touch()
    wait_until(lambda: not birth(command))
    with ThreadPoolExecutor(4) as pool:
        codes = pool.map(lambda _: attempts.settle("--done").code, range(4))
    assert sorted(codes) == [0, 2, 2, 2] and attempts.notes() == ["paid"]


def test_a_finished_runs_id_with_other_arguments_is_refused_and_keeps_its_output(attempts):
    attempts.write("print(tool(note)(sys.argv[1]), sys.argv[1])")
    how = {"options": ["--run-id", "r"], **attempts.how()}
    assert attempts.scripts.ahead(attempts.path, "alice", **how).code == attempts.cli("show", "r").code == 0
    assert attempts.scripts.ahead(attempts.path, "bob", **how).code == 2
    assert attempts.cli("logs", "r").stdout == "None alice\n"
