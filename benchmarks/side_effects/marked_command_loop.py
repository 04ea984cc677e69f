"""The same as `command_loop.py`, with a mark that says what the command changes."""

import subprocess

from agent_tools import ask

from lookahead import tool


@tool(writes="workspace")
def check():
    subprocess.run(["true"], check=True)


for number in range(12):
    print(ask(f"Write note {number}."))
    check()
