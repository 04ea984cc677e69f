"""What a park says of a step that has been cut short twice."""

import re

import pytest


@pytest.mark.xfail(raises=AssertionError, reason="a step keeps the time of its first try")
def test_a_second_park_gives_the_time_of_the_second_try(attempts):
    attempts.write("""
        import subprocess
        from lookahead import tool

        @tool
        def pay():
            subprocess.run(["sh", "-c", "sleep 1; kill -9 $PPID"])  # A park gives whole seconds.

        pay()
    """)
    attempts.crash()
    first = attempts.park()
    attempts.settle("--not-done")
    began = [re.search("It began at (.*?) UTC", reason)[1] for reason in (first, attempts.park())]
    assert began[0] < began[1]
