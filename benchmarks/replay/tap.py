"""Runs a cluster's runner, and writes down what each run's session hears, and when it has saved each answer.

python -m replay.tap CLUSTER RUNNER FILE
"""

import os
import pickle
import sys
import time

from lookahead.core import config, wire
from lookahead.core.messages import Kept
from lookahead.core.nodes import Resting, Usage
from lookahead.runner import node
from lookahead.runner.attempt import Attempt
from lookahead.runner.crew import Crew
from lookahead.runner.setup import setup_from
from lookahead.runner.stay import Stay


def tap(file):
    receive, from_session, leg_of = Stay.receive, Stay._from_session, Attempt._leg

    def note(run, message):
        file.write(pickle.dumps((run, time.monotonic(), wire.pack(message))))

    def receive_and_note(stay, message):
        note(stay.session.run, message)
        receive(stay, message)

    def pass_on_and_note(stay, message):
        if type(message) is Kept:
            note(stay.session.run, message)
        from_session(stay, message)

    def tapped_leg(attempt):
        def tell_and_note(message):
            if type(message) in (Usage, Resting):
                note(attempt.assign.run, message)
            tell(message)

        leg = leg_of(attempt)
        tell, leg.tell = leg.tell, tell_and_note
        return leg

    Stay.receive, Stay._from_session, Attempt._leg = receive_and_note, pass_on_and_note, tapped_leg
    Crew.tend = lambda *_: None  # Its other processes would not be tapped.


def notes_in(path):
    """Yield the run, the time and the message of each note."""
    with open(path, "rb") as file:
        while file.peek(1):
            run, at, data = pickle.load(file)
            yield run, at, wire.unpack(data)


if __name__ == "__main__":
    cluster = config.load(sys.argv[1])
    runner = cluster.node(sys.argv[2])
    os.makedirs(runner.data, 0o700, exist_ok=True)
    with open(sys.argv[3], "wb", buffering=0) as notes:
        tap(notes)
        node.main(setup_from(cluster, runner))
