"""Open bugs of a run that stops itself or is stopped. See the README's known issues."""

import pytest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="See the README's known issues.")


def test_a_logged_line_of_a_clean_up_is_taken_back(attempts):
    attempts.write("""
        import logging
        logging.basicConfig(filename="log", format="%(message)s")
        signal.signal(signal.SIGINT, signal.default_int_handler)
        done = 0
        try:
            tool(note)(1), "STOP" in os.environ and signal.raise_signal(signal.SIGINT)
            tool(note)(done := 2)
        finally:
            logging.warning("did %d", done)
    """)
    attempts.run(env={"STOP": ""})
    assert attempts.run().code == 75 or (attempts.cwd / "log").read_text() == "did 2\n"


def test_a_resume_does_not_see_a_marker_that_the_run_made_as_it_died(attempts):
    attempts.write("""
        tool(note)(1)
        if not os.path.exists("marker"):
            open("marker", "w").close()
            "CRASH" in os.environ and os.kill(os.getpid(), 9)
            print("first time")
    """)
    attempts.run(env={"CRASH": ""})
    outcome = attempts.run()
    assert outcome.code == 75 or outcome.stdout == "first time\n"
