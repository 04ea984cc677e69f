"""At a full quota, the provider slows down or refuses for a minute, or the operator halves the quota.

    python provider.py slow|429|cut

It exits with 0 if calls are back at 90% of what they could be within 15 s, and no run's call is then held up by over 10
s.
"""

import sys
import threading
import time

import rig

FAULT, SLOTS, AT, OVER, END = (sys.argv[1:] or ["slow"])[0], 600, 60, 120, 200
with rig.cluster({"model": SLOTS}) as cluster:
    rig.Runners(cluster, "a", 100, "zone1")
    cluster.await_links(100)
    cluster.start_clock()
    cluster.arrive(sorted(rig.poisson(3.2, END) + [number / 5 for number in range(50)]), **rig.LIGHT)
    cluster.watch(AT)
    state, share = cluster.model.state, 1
    if FAULT == "cut":
        OVER, END, share = AT, 150, 0.5

        def halve():
            cluster._cluster("quota", f"model={SLOTS // 2}")
            print(
                f"the command returned after {time.time() - cluster.began - AT:.1f} s, with {state.flying:.0f} calls "
                "at the model"
            )

        threading.Thread(target=halve).start()
    state.slowdown, state.refusing = 5 if FAULT == "slow" else 1, 2 * (FAULT == "429")
    cluster.watch(OVER)
    state.slowdown, state.refusing = 1, 0
    cluster.watch(END, 5)
    could = share * SLOTS * 0.9
    back = next(
        (now["t"] - OVER for now in cluster.samples if now["t"] > OVER + 1 and now["flying"] >= 0.9 * could),
        float("inf"),
    )
    over = max((now["t"] - AT for now in cluster.samples if now["t"] > AT and now["flying"] > share * SLOTS), default=0)
    held = [*cluster.delays(OVER + 15 * (FAULT != "cut"), END).values()]
    print(
        f"calls a second: {cluster.rate('calls', AT - 20, AT):.0f} before, "
        f"{cluster.rate('calls', OVER + 15, OVER + 45):.0f} from 15 to 45 s after, "
        f"{cluster.rate('calls', END - 30, END):.0f} at the end; {state.refused:.0f} refusals, of which scripts saw "
        f"{cluster.count('failures')}"
    )
    last = cluster.samples[-1]
rig.finish(
    f"{FAULT}: the quota was filled again after {back:.0f} s, and exceeded for {over:.0f} s; a run's worst delay was "
    f"then {rig.cut(held, 0.5):.1f} s in the median, "
    f"at most {max(held):.1f}; {last['running']} running, {last['queued']} queued, {last['stopped']} parked or "
    f"failed, {last['wrong']} wrong answers",
    back <= 15 and max(held) <= 10 and not last["stopped"],
)
