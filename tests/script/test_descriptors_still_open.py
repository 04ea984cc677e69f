"""Open bugs in what a script does to a descriptor, or to its file, behind the file object."""


import pytest

OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="See the README's known issues.")
STEP = "import fcntl\n@tool\ndef step(): return 1\n"
CHANGES = {
    "truncated by name": (
        "file = open('f', 'w'); file.write('abcdef'); file.flush(); os.truncate('f', 2)",
        "file.close()",
        "ab",
    ),
    "set to append": (
        "fd = os.open('f', os.O_WRONLY | os.O_CREAT); os.write(fd, b'abc')\n"
        "fcntl.fcntl(fd, fcntl.F_SETFL, os.O_APPEND)",
        "os.lseek(fd, 0, 0); os.write(fd, b'X')",
        "abcX",
    ),
}


@OPEN
@pytest.mark.parametrize("name", CHANGES)
def test_a_resume_keeps_a_change_to_an_open_file(attempts, name):
    before, after, content = CHANGES[name]
    attempts.write(f"{STEP}{before}\nstep()\ncrash()\n{after}\nprint(open('f').read())")
    if (crashed := attempts.run(env={"CRASH": ""})).code != -9:
        pytest.fail(crashed.stderr)
    assert attempts.finish() == content + "\n"


@OPEN
def test_unbuffered_input_is_read_through_a_file_with_no_name(attempts):
    attempts.write("print(open(0, 'rb', 0).read())")
    assert attempts.finish(stdin="in") == "b'in'\n"


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="See the README's known issues. It takes a race.")
def test_ctrl_c_ends_a_read_from_a_pipe_that_has_a_dropped_files_number(attempts):
    attempts.write("""
        import subprocess
        signal.signal(signal.SIGINT, signal.default_int_handler)
        open(__file__, "rb", 0).read()
        child = subprocess.Popen("sleep 2; kill -INT $PPID; sleep 5; echo late", shell=True, stdout=subprocess.PIPE)
        try:
            child.stdout.readline()
        except KeyboardInterrupt:
            pass
        child.kill()
        print(child.wait())
    """)
    assert attempts.finish() == "-9\n"
