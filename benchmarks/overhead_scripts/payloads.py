"""A chain of calls with long texts. Arguments: calls, kB in each prompt, and words in each answer."""

import sys

from agent_tools import ask

calls, kilobytes, words = map(int, sys.argv[1:])
document, text = 'He said "so". ' * (kilobytes * 1000 // 14), "start"
for _ in range(calls):
    text = ask(f"{document} Go on from {text[-100:]}", f"<words {words}>")
print(text[-100:])
