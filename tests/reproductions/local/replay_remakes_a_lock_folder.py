"""Replay makes and removes a lock folder again, and so frees it while another process holds it.

Severity: a lock that does not hold, after one kill.
Trigger: a lock by `os.mkdir` in the folder of a run that is no batch's row, and another process that uses it during the resume.
    The control resumes after the other has ended.
Cause: files/zones.py, `before_making`, takes it for a private scratch folder, which C code may need.
Fix: note in the live run whether a folder has ever held anything.
"""

from common import *

lab = Lab("""
for n in range(2000):
    os.mkdir("lock"), os.rmdir("lock")
ask("stop")
""")
lab.stop_at("stop")
need((first := lab.run()).code == -9, first)
lost, done = [], threading.Event()


def other():
    while not done.is_set():
        try:
            os.mkdir(lab.folder / "lock"), time.sleep(0.002), os.rmdir(lab.folder / "lock"), time.sleep(0.001)
        except FileExistsError:
            pass
        except FileNotFoundError as error:
            lost.append(error)


(thread := threading.Thread(target=other)).start()
if CONTROL:
    time.sleep(1), done.set(), thread.join()
second = lab.run()
done.set(), thread.join()
print(f"its lock was removed {len(lost)} times", second)
sys.exit(int(bool(lost)))
