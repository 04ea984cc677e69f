"""Each call needs the one before, so nothing can start early. Arguments: calls, seconds of work after each, MB held."""

import sys

from agent_tools import ask, crunch

calls, work, megabytes = int(sys.argv[1]), float(sys.argv[2]), int(sys.argv[3])
heap = [str(number).ljust(975) for number in range(megabytes * 1024)]
text = "start"
for step in range(calls):
    text = ask(f"Step {step}: go on from {text}, checksum {crunch(text, work)}", "<words 8>")
print(text, len(heap))
