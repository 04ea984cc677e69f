"""Telling a script that kills its runner from those that only shared it."""

import os
import signal
import subprocess
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from support.stand_in_runner import JOB
from support.waiting import wait_until

from lookahead.calls.home import Home
from lookahead.calls.line import Leg, Line
from lookahead.core.messages import Arrived, Call, Need, Output, Part, Request, Trail
from lookahead.core.nodes import Assign, Doing, Resting
from lookahead.gateway.runs.programs import Program
from lookahead.gateway.runs.witness import Witness
from lookahead.record import trail
from lookahead.runner.attempt import Attempt
from lookahead.runner.stay import Stay
from lookahead.store.queue import Crashes
from lookahead.store.record import Record

pytestmark = pytest.mark.quick


def watched(crashes):
    """A witness, and the runner's end that tells it of a script whose calls nobody answers."""
    witness = Witness(Program(), crashes)

    def hear(message):
        if type(message) in (Doing, Resting):
            witness.hear(message) if type(message) is Doing else witness.hear_rest()
            witness.is_cleared()

    assign = Assign("run", 1, JOB, {}, {}, (), (), True, suspect=crashes.suspicions > 0)
    stay = Stay(Home(), Line(Leg(hear, 1)), assign, Record(), lambda _: None)
    stay.session = SimpleNamespace(receive=lambda _: None)
    return witness, stay


def attempt(crashes, calls, *, waiting=False, printed_ago=None, suspects=1):
    """One that makes so many calls, and then loses its runner."""
    witness, stay = watched(crashes)
    if printed_ago is not None:
        stay.receive(Output(1, 0, b"news"))
    for number in range(calls):
        stay.receive(Need(str(number), Call("ask", "model", ""), Request("GET", "", (), b"")))
        if not (waiting and number == calls - 1):
            stay._from_session(Arrived(Part(str(number), 0, b"", True)))
    return witness.after_death(crashes, time.monotonic() + (printed_ago or 0), suspects)


@pytest.mark.parametrize("calls", [0, 3])
async def test_a_second_death_at_the_same_point_sets_a_script_aside(calls):
    crashes, is_killer = attempt(Crashes(), calls, suspects=0)
    assert not is_killer
    assert attempt(crashes, calls)[1]
    assert attempt(crashes, calls, printed_ago=0)[1], "its last words may have been lost the first time"


@pytest.mark.parametrize(
    "second",
    [
        {"calls": 4},
        {"calls": 2},
        {"calls": 3, "waiting": True},
        {"calls": 3, "printed_ago": 5},
        {"calls": 3, "suspects": 2},
        {"calls": 3, "suspects": 0},
    ],
    ids=["got further", "still replaying", "in a call", "printed more", "not alone", "never started"],
)
async def test_a_neighbour_is_not_set_aside(second):
    assert not attempt(attempt(Crashes(), 3)[0], **second)[1]


async def test_a_script_whose_answer_had_come_early_was_not_waiting():
    witness, stay = watched(Crashes())
    stay._from_session(Arrived(Part("key", 0, b"", True)))
    stay.receive(Need("key", Call("ask", "model", ""), Request("GET", "", (), b"")))
    assert witness.after_death(Crashes(), time.monotonic(), 0)[0].suspicions == 1


async def test_a_script_that_was_asleep_is_no_suspect():
    witness, stay = watched(Crashes())
    died = time.monotonic()
    stay.note_rest()
    assert witness.after_death(Crashes(), died, 0)[0].suspicions == 0
    stay.receive(Output(2, 0, b"awake"))
    assert witness.after_death(Crashes(), time.monotonic(), 0)[0].suspicions == 1


async def test_the_notes_and_requests_of_a_replay_do_not_clear_a_suspect():
    witness, stay = watched(crashes := Crashes(suspicions=1))
    entries = (trail.encode(trail.Attempt(trail.VERSION)),)
    for message in Trail(0, entries), Need("effect.1.0", Call("pay", None, ""), None, effect=True):
        stay.receive(message)
    assert witness.after_death(crashes, time.monotonic() + 5, 1)[1]


async def test_a_script_that_was_waiting_for_a_call_is_no_suspect():
    assert attempt(Crashes(), 3, waiting=True)[0].suspicions == 0


@pytest.mark.parametrize(("steps_since", "is_killer"), [(0, True), (1, False)])
async def test_a_record_that_has_grown_since_the_first_death_clears_a_suspect_at_any_gateway(steps_since, is_killer):
    def dies_as_it_starts(crashes, steps):
        witness = Witness(Program(), crashes)
        witness.resume_from(trail.encode(trail.End(number, trail.RERUN)) for number in range(steps))
        return witness.after_death(crashes, time.monotonic(), 1)

    crashes, _ = dies_as_it_starts(Crashes(), 2)
    assert dies_as_it_starts(crashes, 2 + steps_since)[1] is is_killer


@pytest.mark.processes
def test_a_script_that_is_kept_from_running_is_not_taken_for_asleep():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as script:
        attempt = Mock(pid=script.pid, over=False, uplink=Mock(is_in_call=False), _used=[])
        wait_until(lambda: Attempt.look_for_rest(attempt) or attempt.stay.note_rest.called)
        attempt.stay.note_rest.reset_mock()
        script.send_signal(signal.SIGSTOP)
        os.waitpid(script.pid, os.WUNTRACED)
        for _ in range(3):
            Attempt.look_for_rest(attempt)
        script.kill()
    attempt.stay.note_rest.assert_not_called()
