"""After a resume, `truncate()` of a file that is open for appending does nothing, so a spool keeps lines that were already handed on. Exit 0.

Severity: wrong file, and repeated work, after one kill.
Trigger: a kill or Ctrl-C in local work between a flushed append and `file.truncate(0)`. The control is not killed.
Cause: the handle stays a scratch file while its unnoted appends are matched. files/stand_ins.py, `_truncate`, shortens only that.
Fix: a new truncation first puts the real file behind the handle.
"""

from common import *

lab = Lab("""
spool = open("spool", "a+")
spool.write(ask("a") + "\\n"), spool.flush()
sum(n * n for n in range(20_000_000))
spool.truncate(0)
spool.write("b\\n"), spool.flush()
ask("end")
""")


def kill():
    while not (lab.folder / "spool").read_text():
        time.sleep(0.01)
    os.killpg(lab.child.pid, signal.SIGKILL)


if not CONTROL:
    lab.on_prompt = lambda _: threading.Thread(target=kill).start()
    need((first := lab.run("--sequential")).code == -9, first)
    lab.on_prompt = lambda _: None
print(second := lab.run("--sequential"), repr(got := (lab.folder / "spool").read_text()))
sys.exit(int(second.code != 75 and got != "b\n"))
