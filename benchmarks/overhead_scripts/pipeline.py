"""Two dependent calls for each of many independent items. Argument: calls."""

import sys

from agent_tools import ask

for item in range(int(sys.argv[1]) // 2):
    draft = ask(f"Draft a note on item {item}.", "<words 20>")
    print(item, ask(f"Shorten this: {draft.strip()}", "<words 4>"))
