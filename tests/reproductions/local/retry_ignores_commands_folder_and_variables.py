"""A retry leaves out a command that now has other variables or another working folder, and gives the old output. Exit 0.

Severity: wrong answer and lost side effect in plain use.
Trigger: the mend is `env={"TARGET": "prod"}`, `os.environ[...] = ...` `os.chdir(other)`, or a forgotten `capture_output=True` or `text=True`. The control has the value in the command's line too.
Cause: script/heir.py, `before_crossing`, matches by the step's digest, which has neither. A resume compares the variables apart.
Fix: keep the command's variables and working folder in the item, and compare them.
"""

from common import *

WAYS = {
    "env": 'print(run(["sh", "-c", "echo $T", *also], env={"T": to}))',
    "environ": 'os.environ["T"] = to\nprint(run(["sh", "-c", "echo $T", *also]))',
    "chdir": 'os.chdir(to)\nprint(run(["sh", "-c", "basename $(pwd)", *also]))',
    "capture": 'import subprocess\nprint(subprocess.run(["sh", "-c", "echo PROD", *also], capture_output=to == "prod").stdout.lower())',
}
bad = False
for name, line in WAYS.items():
    script = (
        f"from subprocess import check_output as run\nto = %r\nalso = [to] * {CONTROL}\n{line}\nassert to == 'prod'\n"
    )
    lab = Lab(script % "test")
    (lab.folder / "test").mkdir(), (lab.folder / "prod").mkdir()
    need((first := lab.run()).code == 1, first)
    lab.write(script % "prod")
    print(name, second := lab.retry())
    bad |= second.code != 75 and "prod" not in second.out
sys.exit(int(bad))
