"""A retry makes again each file that the earlier run left under a name from `tempfile`, so an outbox gets its messages twice. Exit 0.

Severity: repeated side effect.
Trigger: `NamedTemporaryFile(dir="outbox", delete=False)` or `mkstemp`. The control names each file by its item.
Cause: script/heir.py, `_before_new_name`, exempts `tempfile`. The retry draws the same name, finds it taken, and tempfile tries the next.
Fix: park when an exclusive open by tempfile meets a file that the earlier run left outside the temporary folder.
"""

from common import *

lab = Lab(f"""
import tempfile
for item in "abc":
    assert item != os.environ.get("FAIL")
    with open("outbox/" + item, "w") if {CONTROL} else tempfile.NamedTemporaryFile("w", dir="outbox", suffix=".eml", delete=False) as file:
        file.write(ask(item))
""")
(lab.folder / "outbox").mkdir()
need((first := lab.run(FAIL="c")).code == 1, first)
print(lab.retry(), got := sorted(path.read_text() for path in lab.folder.glob("outbox/*")))
sys.exit(int(len(got) != len(set(got))))
