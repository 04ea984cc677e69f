"""A lock file that is emptied before its first write must not park a resume.

Trigger: a daemon thread, and a kill in a later call. The control has no thread.
"""

from common import *

lab = Lab(f"""
import threading
{CONTROL} or threading.Thread(target=threading.Event().wait, daemon=True).start()
lock = open("lock", "a+")
lock.truncate(0), lock.write("running"), lock.flush()
ask("stop")
""")
lab.stop_at("stop")
need((first := lab.run()).code == -9, first)
print(second := lab.run())
sys.exit(int((second.code, (lab.folder / "lock").read_text()) != (0, "running")))
