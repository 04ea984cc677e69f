"""For `lookahead bench --scripts`: a chain of 600 model calls, each with an answer of 1,200 characters."""

import sys

from agent_tools import ask

answer = sys.argv[1]
for step in range(600):
    answer = ask(f"Step {step} after {answer[:60]}", "<words 5> <bytes 1150>")
print(answer[:60])
