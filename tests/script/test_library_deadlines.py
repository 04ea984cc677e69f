"""What a resume makes of a library's deadline. `test_slot_waits` has the waits that it leaves out."""

import pytest

# Each try moves tenacity's start back by an hour, and the runtime finds an hour lost in each attempt at the run.
START = """
import tenacity
from lookahead.script.boundary import deadlines, transfers

is_first = "CRASH" in os.environ
transfers.seconds_since = lambda _: 3600

def pass_an_hour(state):
    state.start_time -= 3600

@tool
def attempt(number):
    note(number)

def retry(function, seconds):
    failed, stop = tenacity.retry_if_not_result(bool), tenacity.stop_after_delay(seconds)
    loop = tenacity.Retrying(stop=stop, retry=failed, before=pass_an_hour, retry_error_callback=lambda _: False)
    return loop(function)

tries = []
"""
IN_THE_MIDDLE = """
def third_works():
    attempt(len(tries)), tries.append(1)
    if len(tries) == 2:
        crash()
    return len(tries) == 3

print(retry(third_works, 1800))
"""
AS_RELEASED = """
if is_first:
    deadlines.Deadlines.lost_to_library = lambda *_: 0.0

def second_works():
    attempt(len(tries)), tries.append(1)
    return len(tries) == 2

attempt(outcome := retry(second_works, 1800))
crash()
print(outcome)
"""


def test_the_time_lost_before_a_crash_is_still_left_out(attempts):
    attempts.write(START + IN_THE_MIDDLE)
    assert attempts.run(env={"CRASH": ""}).code == -9
    assert attempts.finish() == "True\n"


def test_a_loop_that_an_earlier_release_gave_up_is_given_up_again(attempts):
    attempts.write(START + AS_RELEASED)
    assert attempts.run(env={"CRASH": ""}).code == -9
    assert attempts.finish() == "False\n"
    assert attempts.notes() == ["0", "False"]


# The runtime finds all of the loop's time lost. Any clock has passed the limit after the first try.
LIBRARY = """
import time

class Budget:
    def __init__(self, seconds):
        self.ends = time.monotonic() + seconds

    def is_spent(self):
        return time.monotonic() > self.ends

def in_a_variable(attempt, seconds):
    ends = time.monotonic() + seconds
    while not attempt():
        if time.monotonic() > ends:
            return False
        time.sleep(0.01)
    return True

def in_an_object(attempt, seconds):
    budget = Budget(seconds)
    while not attempt():
        if budget.is_spent():
            return False
        time.sleep(0.01)
    return True
"""
USES_IT = """
sys.path.insert(0, os.path.join(os.path.dirname(__file__), "site-packages"))
import retries

def second_works():
    time.sleep(0.2), tries.append(1)
    return len(tries) == 2

print(retries.LOOP(second_works, 0.1))
"""


@pytest.mark.parametrize(
    "loop",
    [
        "in_a_variable",
        pytest.param("in_an_object", marks=pytest.mark.xfail(raises=AssertionError, reason="it is not followed")),
    ],
)
def test_a_deadline_leaves_out_the_time_lost(attempts, loop):
    attempts.scripts.write(LIBRARY, "site-packages/retries.py")
    attempts.write(START + USES_IT.replace("LOOP", loop))
    assert attempts.finish() == "True\n"
