"""Ctrl-C frees a lock that is a file or folder. Another process updates the guarded file. The resume overwrites that update. Exit 0.

Severity: lost data after one Ctrl-C.
Trigger: a lock by `os.mkdir` or O_EXCL, removed in `finally`, around a read, a model call and a write. The control uses `flock`, which parks.
Cause: files/undo.py brings the lock back, and `handles.check_guarded` knows only flock and lockf.
Fix: if a resume brings back a small, exclusively made path, what was read since its making counts as guarded.
"""

from common import *

lab = Lab(f"""
import fcntl
fcntl.flock(lock := open("lock", "w"), fcntl.LOCK_EX) if {CONTROL} else os.mkdir("lock")
try:
    text = Path("state").read_text()
    Path("state").write_text(text + ask(os.environ.get("ME", "mine")) + " ")
finally:
    lock.close() if {CONTROL} else os.rmdir("lock")
""")
(lab.folder / "state").touch(), lab.stop_at("mine", signal.SIGINT)
need((first := lab.run()).code == -2, first)
lab.await_end()
need(lab.python(ME="theirs").code == 0)
print(lab.run(), repr(got := (lab.folder / "state").read_text()))
sys.exit(int("theirs" not in got))
