"""A log behind a MemoryHandler gets a line twice after an exception and a resume.

Severity: a repeated line in a log.
Trigger: records that wait in the handler's buffer as the script fails. The control logs straight to the file.
Cause: they are flushed at exit. files/handles.py leaves a log its last lines, and stops matching them at the next call, before the buffer is flushed again.
Fix: take those lines back, as for any other file.
"""

from common import *

lab = Lab(f"""
import logging.handlers
handler, log = logging.FileHandler("log", delay=True), logging.getLogger("a")
log.addHandler(handler if {CONTROL} else logging.handlers.MemoryHandler(3, target=handler))
for item in "abcde":
    assert item != os.environ.get("CRASH")
    log.warning(ask(item)), log.warning("done " + item)
""")
for item in "bc":
    need((first := lab.run("--sequential", CRASH=item)).code == 1, first)
print(lab.run("--sequential"), lines := (lab.folder / "log").read_text().splitlines())
sys.exit(int(len(lines) != len(set(lines))))
