"""A chain of shell commands of about 25 ms, each a side effect. Argument: how many."""

import subprocess
import sys

from lookahead import tool


@tool
def shell(command):
    return subprocess.run(command, shell=True, capture_output=True, text=True).stdout


text = "start"
for _ in range(int(sys.argv[1])):
    text = shell(f"sleep 0.02; echo {text[:8]} | cksum")
print(text)
