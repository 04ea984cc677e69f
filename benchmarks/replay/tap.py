"""Runs a cluster's gateway, and writes down what it hears of each run, and when it has saved each answer.

python -m replay.tap CLUSTER FILE
"""

import pickle
import sys
import time

from lookahead.cluster import node
from lookahead.core import config, wire
from lookahead.core.messages import Kept
from lookahead.gateway.runs.attempt import Attempt
from lookahead.web.app import mounter
from replay.rig import GATEWAY


def tap(file):
    hear, send = Attempt.hear, Attempt._send

    def note(attempt, message):
        file.write(pickle.dumps((attempt.session.run, time.monotonic(), wire.pack(message))))

    def hear_and_note(attempt, epoch, message):
        note(attempt, message)
        hear(attempt, epoch, message)

    def send_and_note(attempt, message):
        if type(message) is Kept:
            note(attempt, message)
        send(attempt, message)

    Attempt.hear, Attempt._send = hear_and_note, send_and_note


def notes_in(path):
    """Yield the run, the time and the message of each note."""
    with open(path, "rb") as file:
        while file.peek(1):
            run, at, data = pickle.load(file)
            yield run, at, wire.unpack(data)


if __name__ == "__main__":
    cluster = config.load(sys.argv[1])
    gateway = cluster.node(GATEWAY)
    with open(sys.argv[2], "wb", buffering=0) as notes:
        tap(notes)
        node.run(cluster, gateway, mounter(cluster, gateway))
