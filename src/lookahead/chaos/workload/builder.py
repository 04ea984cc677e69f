"""A build: commands leave megabytes in the run's folder and go on changing them, and the last one reads them all."""

import shlex
import subprocess
import sys

from witness import ask, notify

from lookahead import tool

MAKE = """
import os, random, sys
dice, folder = random.Random(sys.argv[2]), f"build/{sys.argv[1]}"
os.makedirs(folder)
for number in range(100):
    with open(f"{folder}/{number}", "wb") as file:
        file.write(dice.randbytes(dice.randrange(4000)))
with open("build/archive", "ab") as file:
    file.write(dice.randbytes(20_011) * 60)
"""


@tool(idempotent=True)
def sh(command: str) -> str:
    return subprocess.run(command, shell=True, capture_output=True, text=True, check=True).stdout


for step in range(int(sys.argv[2])):
    seed = ask(f"build {step}", once=True)
    sh(shlex.join([sys.executable, "-c", MAKE, str(step), seed]))
    sh(f"mv build/{step}/0 build/latest && rm build/{step}/1?")
    print(step, sh("cksum build/latest"), end="", flush=True)
digest = sh("find build -type f | LC_ALL=C sort | xargs cksum | cksum")
notify(digest)
print(digest)
