"""In a script with any thread or task, a resume puts back lines that the script had truncated away, so they are sent twice. Exit 0.

Severity: repeated side effect after one kill during a model call.
Trigger: a file that stays open for appending and is emptied now and then, and one more thread (tqdm's monitor is enough). The control has no thread.
Cause: beside threads there are no marks (`handles.changes`), so `_shortened` notes nothing, and `_publish_appends` adds all that the file lacks.
Fix: replay shortens the handle's scratch file too.
"""

from common import *

SCRIPT = f"""
import threading
{CONTROL} or threading.Thread(target=threading.Event().wait, daemon=True).start()
spool = open("spool", "a", buffering=1)
for item in "a", "stop":
    spool.write(ask(item) + "\\n")
    call("/upload", Path("spool").read_text())
    os.truncate("spool", 0)
"""
(lab := Lab(SCRIPT)).stop_at("stop")
need((first := lab.run("--sequential")).code == -9, first)
print(second := lab.run("--sequential"), sent := [body for _, _, body, _ in lab.log])
sys.exit(int(sent != ["a\n", "stop\n"][: 1 if second.code == 75 else 2]))
