"""Nothing but side effects. Arguments: calls, and http or function."""

import sys

from agent_tools import notify

from lookahead import tool


@tool(writes="outbox")
def pretend(channel, text):
    return len(text)


send = notify if sys.argv[2] == "http" else pretend
for number in range(int(sys.argv[1])):
    send("team", f"Message {number}")
