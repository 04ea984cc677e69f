"""A resume takes another worker's claim of a job (by rename, mkdir or O_EXCL) for its own, so both do the job. Exit 0.

Severity: repeated side effect after one kill.
Trigger: a kill between the intent of a claim and the claim, a gap that includes an fsync. Another worker claims that job while the run is down.
    In the control nobody else claims.
Cause: files/operations.py, `_take_change`, takes any change of the path since the intent for the run's own. `opening.to_write` drops O_EXCL likewise.
Fix: a rename is the run's only if its target has the file. A new path is not the run's if it was made after the attempt ended.
"""

import random
from common import *

WAYS = {
    "rename": 'os.rename(f"q/{n}", f"{me}/{n}")',
    "mkdir": 'os.mkdir(f"claims/{n}")',
    "excl": 'open(f"claims/{n}", "x").close()',
}
bad = False
for way, claim in WAYS.items():
    for attempt in range(8):
        lab = Lab(f"""
me, got = os.environ.get("ME", "mine"), []
ask(me)
for n in range(200):
    try:
        {claim}
        got.append(n)
    except OSError:
        pass
ask("end")
print(got)
""")
        subprocess.run("mkdir q claims mine theirs; cd q; touch $(seq 0 199)", shell=True, cwd=lab.folder)

        def kill():
            while not any((lab.folder / one / "1").exists() for one in ("mine", "claims")):
                time.sleep(0.0002)
            time.sleep(random.random() / 1000), os.killpg(lab.child.pid, signal.SIGKILL)

        lab.on_prompt = lambda prompt: threading.Thread(target=kill).start() if prompt == "mine" else time.sleep(1)
        need((first := lab.run()).code == -9, first)
        lab.on_prompt = lambda _: None
        lab.await_end()
        theirs = [] if CONTROL else json.loads(lab.python(ME="theirs").out)
        second = lab.run()
        need(second.code in (0, 75), second)
        if second.code == 0 and sorted(theirs + json.loads(second.out)) != list(range(200)):
            print(way, "claimed by both:", set(theirs) & set(json.loads(second.out)))
            bad = True
            break
sys.exit(int(bad))
