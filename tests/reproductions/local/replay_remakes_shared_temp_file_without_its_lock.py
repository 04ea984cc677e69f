"""Replay writes and removes `state.tmp` again, without the lock, while another process is using that name. That one loses its lines, or fails.

Severity: lost data with one ordinary fault.
Trigger: the usual safe update, `flock; write state.tmp; os.replace`, by several runs in one folder, and a resume of one of them. A lock file made with
    O_EXCL or mkdir is made and removed again likewise. The control resumes after the other has ended.
Cause: files/zones.py, `before_making`, takes any path in a local run's folder that the run made and removed for private scaffolding.
Fix: a path is not scaffolding if it was made under a lock, or by a batch's row, unless `tempfile` named it.
"""

import fcntl
from common import *

lab = Lab("""
import fcntl
for n in range(300):
    with open("lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        Path("state.tmp").write_text(Path("state").read_text() + f"mine{n}\\n")
        os.replace("state.tmp", "state")
ask("stop")
""")
os.chdir(lab.folder), Path("state").touch(), lab.stop_at("stop")
need((first := lab.run()).code == -9, first)
saved, failed, done = [], [], threading.Event()


def other():
    while not done.wait(0.001):
        with open("lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            try:
                Path("state.tmp").write_text(Path("state").read_text() + (line := f"theirs{len(saved)}") + "\n")
                os.replace("state.tmp", "state")
                saved.append(line)
            except OSError as error:
                failed.append(error)


(thread := threading.Thread(target=other)).start()
if CONTROL:
    time.sleep(1), done.set(), thread.join()
second = lab.run()
done.set(), thread.join()
lost = {*saved, *(f"mine{n}" for n in range(300))} - set(Path("state").read_text().split())
print(f"{len(lost)} lines lost, {len(failed)} updates failed", failed[:1], second)
sys.exit(int(bool(lost or failed)))
