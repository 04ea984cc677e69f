"""A moved run ends with status 0, without the text that it appended to a file in a tool's temporary folder.

Trigger: a tool makes a temporary folder and uses a process pool; the script appends there; the runner is killed.
"""

from moves import *

SOURCE = f"""
@tool
def prepare():
    report = Path(tempfile.mkdtemp(), "report")
    report.write_text("head ")
    with ProcessPoolExecutor(2) as pool:
        list(pool.map(abs, range(5)))
    return str(report)

report = prepare()
with open(report, "a") as file:
    file.write(post())
{"" if CONTROL else "move(1)"}
print(open(report).read())
"""


def check(folder):
    wanted, got = compare(folder, {"r": SOURCE})["r"]
    return wanted[:2] != got[:2] and got[0] != 75, f"Python gave {wanted[:2]}, the cluster {got}"


main(check)
