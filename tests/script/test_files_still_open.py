"""The known issues of files that have no test beside a mended one. Each fails until its bug is gone."""

import pytest

HEAD = "import ctypes, tempfile, threading\nlibc, IS_FIRST = ctypes.CDLL(None), 'CRASH' in os.environ\n"


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


def crashed(attempts, source):
    attempts.write(HEAD + source)
    if attempts.run(env={"CRASH": ""}).code != -9:
        pytest.fail("the first attempt was not killed")


def test_a_difference_in_an_open_file_parks_a_script_with_threads(attempts):
    source = """
(thread := threading.Thread(target=tool(lambda: os.system("true")))).start(), thread.join()
print(IS_FIRST, file=(file := open("out", "a")), flush=True), os.system("true"), os.system("true"), crash()
"""
    crashed(attempts, source)
    assert attempts.run().code == 75
