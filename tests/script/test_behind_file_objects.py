"""What a script does to a descriptor, or to its file, behind the file object."""

import pytest

STEP = "import fcntl\n@tool\ndef step(): return 1\n"
CUTS = {
    "by name": "os.truncate('f', 2)",
    "made longer by name": "os.truncate('f', 8)",
    "by another open": "other = open('f', 'w')",
    "by another open that is closed": "open('f', 'w').close()",
    "by another file": "other = open('f', 'r+'); other.truncate(2)",
    "by another file that appends": "other = open('f', 'a'); other.truncate(2)",
    "by an unbuffered file": "other = open('f', 'r+b', 0); other.truncate(2)",
    "by another descriptor": "os.ftruncate(os.open('f', os.O_WRONLY), 2)",
    "and added to": "os.truncate('f', 2)\nwith open('f', 'a') as other: other.write('c')",
}
ORDERS = {"before a step": "{}\nstep()", "after the last step": "step()\n{}"}


def check(attempts, tmp_path, source):
    attempts.write(f"{STEP}{source}\nprint(open('f', 'rb').read())")
    (folder := tmp_path / "plain").mkdir()
    expected = attempts.scripts.plain(attempts.path, **attempts.how() | {"cwd": folder})
    attempts.crash()
    assert attempts.finish() == expected.stdout != ""


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("mode", ["w", "w+"])
@pytest.mark.parametrize("cut", CUTS)
def test_a_resume_keeps_the_truncation_of_an_open_file(attempts, tmp_path, cut, mode, order):
    before = f"file = open('f', {mode!r}); file.write('abcdef'); file.flush()"
    check(attempts, tmp_path, f"{before}\n{ORDERS[order].format(CUTS[cut])}\ncrash()\nfile.write('g'); file.close()")


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize(("opened", "flags"), [("0", "os.O_APPEND"), ("os.O_APPEND", "0"), ("0", "os.O_NONBLOCK")])
def test_a_resume_keeps_the_flags_that_fcntl_set(attempts, tmp_path, opened, flags, order):
    change = ORDERS[order].format(f"fcntl.fcntl(fd, fcntl.F_SETFL, {flags})")
    before = f"fd = os.open('f', os.O_WRONLY | os.O_CREAT | {opened}); os.write(fd, b'abc')"
    after = "step(); os.lseek(fd, 0, 0); os.write(fd, b'X'); print(os.get_blocking(fd))"
    check(attempts, tmp_path, f"{before}\n{change}\ncrash()\n{after}")


@pytest.mark.parametrize("read", ["read()", "readall()", "read(2)", "readline()"])
def test_unbuffered_input_is_read_through_a_file_with_no_name(attempts, read):
    show = "print(data, os.path.exists('/dev/fd/0'), flush=True)"
    attempts.write(f"{STEP}data = open(0, 'rb', 0).{read}\n{show}\nstep()\ncrash()")
    assert attempts.crash(stdin="in").stdout == "b'in' False\n"
    assert attempts.finish() == "b'in' False\n"


def test_ctrl_c_ends_a_read_from_a_pipe_that_has_a_dropped_files_number(attempts):
    attempts.write("""
        import subprocess
        signal.signal(signal.SIGINT, signal.default_int_handler)
        files = [open(__file__, "rb", 0) for _ in range(9)]
        del files
        command = "read go; sleep 1; kill -INT $PPID; read never"
        child = subprocess.Popen(command, shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        try:
            child.stdin.write(b"go\\n")
            child.stdin.flush()
            child.stdout.readline()
        except KeyboardInterrupt:
            pass
        child.kill()
        print(child.wait())
    """)
    assert attempts.finish() == "-9\n"


def test_readinto_takes_and_refuses_what_it_does_under_python(attempts):
    attempts.write("""
        import array
        print("abcdefgh", file=open("f", "w"), flush=True)
        files = open("f", "rb"), open("f", "r+b"), open("f", "r+b", 0), sys.stdin.buffer
        for file in files:
            for args in (), (5,), (b"ab",), (1, 2), (array.array("i", [0]),), (bytearray(),):
                try:
                    print(getattr(file, "raw", file).readinto(*args), args)
                except TypeError as error:
                    print(error)
    """)
    expected = attempts.scripts.plain(attempts.path, stdin="abcdefgh", **attempts.how())
    assert attempts.finish(stdin="abcdefgh") == expected.stdout != ""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="See docs/known-issues.md.")
def test_a_truncation_after_a_resume_counts_beside_an_open_file_that_appends(attempts, tmp_path):
    first, second = "file = open('f', 'w+'); file.write('abcd'); file.flush()", "other = open('f', 'a')"
    check(attempts, tmp_path, f"{first}\n{second}; other.write('e'); other.flush()\nstep()\ncrash()\nfile.truncate(2)")
