"""A retry that skips finished items takes the first item's outcome for the next item's equal side effect, which is never sent. Exit 0.

Severity: a lost side effect, or a wrong answer, in plain use.
Trigger: each item makes the same request (`POST /invoices/next`, `POST /sessions`), and items with an output file are skipped.
    Item c gets item a's invoice number. The control runs `python` twice.
Cause: script/heir.py ends agreement only at a call. A look at a file that the earlier run wrote has changed the course, unseen.
Fix: once a retry has seen a file that the earlier run changed, it no longer agrees, so this parks.
"""

from common import *

lab = Lab("""
for item in "abc":
    if not Path(item).exists():
        assert item != os.environ.get("FAIL")
        Path(item).write_text("number " + call("/invoices/next", "{}"))
""")
need((first := (lab.python if CONTROL else lab.run)(FAIL="c")).code == 1, first)
second = lab.python() if CONTROL else lab.retry()
print(second, lab.log)
sys.exit(int(second.code != 75 and len(lab.log) != 3))
