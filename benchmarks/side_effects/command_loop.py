"""A command with no mark follows each model call, and may change the model."""

import subprocess

from agent_tools import ask

for number in range(12):
    print(ask(f"Write note {number}."))
    subprocess.run(["true"], check=True)
