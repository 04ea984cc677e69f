"""One real script on a real runner, alone on the cluster: a chain of 5,000 calls, a fan of 5,000, and a conversation
that grows to 1 MB.

    python long_script.py

It exits with 0 if the gateway's cost of a call stays under 10 ms, a chain's late calls cost at most half more than its
early ones, and the fan takes at most twice what its 1,000 slots allow.
"""

import subprocess
import sys
import threading
import time

import psutil
import rig

SCRIPT = """
import os, ssl, sys, httpx
from lookahead import tool
shape, calls, seconds = sys.argv[1], int(sys.argv[2]), sys.argv[3]
tls = ssl.create_default_context(cadata=os.environ["ROOT"])
web = httpx.Client(verify=tls, headers={"X-Seconds": seconds}, timeout=600, trust_env=False)
URL = os.environ["URL"] + "/v1/chat/completions"

@tool(prefetch=True, quota="model")
def ask(messages):
    response = web.post(URL, json={"model": "m", "max_tokens": 200, "messages": messages})
    return response.json()["choices"][0]["message"]["content"]

answer, talk, total = "", [], 0
for number in range(calls):
    if shape == "fan":
        answer = ask([{"role": "user", "content": f"item {number}"}])
    elif shape == "chain":
        answer = ask([{"role": "user", "content": answer}])
    else:
        talk += [{"role": "assistant", "content": answer}, {"role": "user", "content": f"page {number} " * 470}]
        answer = ask(talk)
    total += len(answer)
print(total)
"""


def timed(work, calls):
    """Return the seconds in all, and the seconds and the gateways' CPU of a call in the first and last tenth."""
    state, gateways = cluster.model.state, [psutil.Process(cluster.pid(name)) for name in cluster.gateways]
    first, began, marks, most, thread = state.begun, time.time(), {}, 0, threading.Thread(target=work)
    thread.start()
    while thread.is_alive():
        most = max(most, state.flying)
        for share in 0.02, 0.12, 0.89, 0.99:
            if state.begun - first >= share * calls and share not in marks:
                marks[share] = time.time(), sum(sum(each.cpu_times()[:2]) for each in gateways), state.begun
        time.sleep(0.005)
    spans = [
        [
            (b - a) / max(1, marks[end][2] - marks[start][2])
            for a, b in zip(marks[start][:2], marks[end][:2], strict=True)
        ]
        for start, end in ((0.02, 0.12), (0.89, 0.99))
    ]
    return time.time() - began, *spans, most


with rig.cluster({"model": 1000}, gateways=1, real_runners=1) as cluster:
    cluster.script.write_text(SCRIPT)
    client, env, found = cluster.client(), {"ROOT": cluster.model.root, "URL": cluster.model.url}, {}
    client.run(cluster.script, ["chain", "1", "0"], env=env)
    for shape, calls, seconds in ("chain", 5000, "0"), ("talk", 200, "0.1"), ("fan", 5000, "1"):
        args, results = [shape, str(calls), seconds], []
        took, early, late, most = found[shape] = timed(
            lambda args=args, results=results: results.append(
                client.run(cluster.script, args, env=env, time_limit=150)
            ),
            calls,
        )
        is_right = results[0].stdout == b"%d\n" % (816 * calls)
        print(
            f"{shape}: {took:.1f} s, {'right' if is_right else 'WRONG'}; a call takes {early[0] * 1e3:.1f} ms early "
            f"and {late[0] * 1e3:.1f} late, "
            f"and of the gateway's CPU {early[1] * 1e3:.1f} and {late[1] * 1e3:.1f} ms; at most {most:.0f} at once",
            flush=True,
        )
        if shape != "fan":
            took, early, late, _ = timed(
                lambda args=args: subprocess.run(
                    [sys.executable, cluster.script, *args], env=env, stdout=subprocess.DEVNULL
                ),
                calls,
            )
            print(
                f"  under python: {took:.1f} s; {early[0] * 1e3:.1f} ms early and {late[0] * 1e3:.1f} late", flush=True
            )
growth, cost, fan = found["chain"][2][0] / found["chain"][1][0], found["talk"][2][1], found["fan"][0]
rig.finish(
    f"a chain's late calls take {growth:.2f} times its early ones; a 1 MB request costs the gateway {cost * 1e3:.0f} "
    f"ms; the fan takes {fan:.1f} s, where 5 would do",
    growth <= 1.5 and cost < 0.01 and fan <= 10,
)
