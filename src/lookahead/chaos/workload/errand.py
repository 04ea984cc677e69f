"""The load: votes, a chain, guessable branches, fenced reads and side effects, each fed by the results before it."""

import sys
import time

from witness import Rejected, ask, insist, local, notify, publish, read_file, write_file

carry = sys.argv[1]
for step in range(int(sys.argv[2])):
    votes = [ask(f"vote {step}") for _ in range(3)]
    print(step, "votes", *votes, flush=True)
    if ask(f"fork {step}", "<pick left right> <words 1>", once=True).startswith("left"):
        side = ask(f"left {step}", once=True)
        write_file("notes", f"{step} {side} {votes[0]}")
    else:
        side = ask(f"right {step}", once=True)
        notify(f"{step} {side} {votes[1]}")
    try:
        verdict = insist(f"check {step}")
    except Rejected as error:
        verdict = f"rejected: {error}"
    carry = ask(f"carry {step} {carry} {read_file('notes')[:20]} {local()}", once=True)
    time.sleep(0.4)  # Local work, so that faults also fall between a saved result and the side effect after it.
    publish("report", f"{step} {carry}")
    print(step, side, verdict, read_file("report"), flush=True)
sys.exit(3 if carry[1] < "4" else 0)
