"""The known issues of files that have no test beside a mended one. Each fails until its bug is gone."""

import pytest

HEAD = "import ctypes, tempfile, threading\nlibc, IS_FIRST = ctypes.CDLL(None), 'CRASH' in os.environ\n"


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


def crashed(attempts, source):
    attempts.write(HEAD + source)
    if attempts.run(env={"CRASH": ""}).code != -9:
        pytest.fail("the first attempt was not killed")


@known("a temporary folder is made again, since C code may need it")
def test_replay_does_not_make_a_temporary_folder_again(attempts):
    source = """
with tempfile.TemporaryDirectory(dir=".") as folder:
    IS_FIRST or libc.access(folder.encode(), 0) or os.write(2, b"it is there again")
    os.system("true")
os.system("true"), crash()
"""
    crashed(attempts, source)
    assert "it is there again" not in attempts.run().stderr


def test_a_difference_in_an_open_file_parks_a_script_with_threads(attempts):
    source = """
(thread := threading.Thread(target=tool(lambda: os.system("true")))).start(), thread.join()
print(IS_FIRST, file=(file := open("out", "a")), flush=True), os.system("true"), os.system("true"), crash()
"""
    crashed(attempts, source)
    assert attempts.run().code == 75
