"""A retry that goes on with the remaining items draws the first items' uuid4s again, and overwrites their results. Exit 0.

Severity: lost data in plain use.
Trigger: a script that skips finished work (it empties an inbox, or has a checkpoint) names results by `uuid4`, raises, and is retried.
    The same ids go into requests, as keys or Idempotency-Keys, after `--repeat-effects`. The control runs `python` twice.
Cause: a retry has the earlier run's seed (record/bequest.py), and counts as agreeing though it has seen what that run did to its files.
Fix: once a retry has seen a file that the earlier run changed, it no longer agrees, and draws from streams of its own.
"""

from common import *

lab = Lab("""
import uuid
for path in sorted(Path("in").iterdir()):
    answer = ask(path.name)
    assert answer != os.environ.get("FAIL")
    Path(f"out/{uuid.uuid4()}.txt").write_text(answer)
    path.unlink()
""")
subprocess.run("mkdir in out; touch in/a in/b in/c in/d", shell=True, cwd=lab.folder)
need((first := (lab.python if CONTROL else lab.run)(FAIL="c")).code == 1, first)
second = lab.python() if CONTROL else lab.retry()
print(second, got := sorted(path.read_text() for path in lab.folder.glob("out/*")))
sys.exit(int(got != list("ab" if second.code == 75 else "abcd")))
