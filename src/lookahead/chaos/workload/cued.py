"""Waits for its cue, and then at once takes a result (`result`) or has a side effect (`effect`)."""

import sys

from witness import ask, cue, notify

before = ask("before the cue", once=True)
word = cue()
if sys.argv[2] == "result":
    word = ask(f"after the cue {word}", "<words 8>", once=True)
notify(f"{before} {word}")
print(sys.argv[1], word)
