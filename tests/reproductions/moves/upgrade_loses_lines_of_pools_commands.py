"""A cluster run that 86da5a3f began loses the lines that its pool's commands wrote, and a harmless one parks.

Trigger: a pool's commands get an open file as their output, or write files of their own; the cluster is upgraded.
Needs: LOOKAHEAD_86da5a3f, that release's command.
"""

from moves import *

REST = '\nwith ThreadPoolExecutor(3) as pool: list(pool.map(job, range(5)))\nmove(1), say("sort log*")'
CASES = {
    "given": 'log = open("log", "a")\ndef job(n): subprocess.call(f"echo {n}", shell=True, stdout=log)' + REST,
    "own": 'def job(n): sh(f"echo {n} > log{n}")' + REST,
}


def check(folder):
    found = compare(folder, CASES, LOOKAHEAD if CONTROL else earlier("86da5a3f"))
    wrong = {name: got for name, (wanted, got) in found.items() if wanted[:2] != got[:2]}
    return any((name, got[0]) != ("given", 75) for name, got in wrong.items()), f"not as under Python: {wrong}"


main(check)
