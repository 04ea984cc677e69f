"""Rebuild an outage's timeline from service logs, ask why five times, and draft the postmortem."""

# %%
import re
import sys
from collections import Counter

from agent_tools import ask, notify, read_file, sandbox, search, write_file

incident = sys.argv[1] if len(sys.argv) > 1 else "demo"
services = "edge gateway auth checkout payments inventory pricing redis postgres kafka mailer cdn".split()
page = read_file(f"incidents/{incident}/page.txt")

# %% first anomaly in each log
events = []
for svc in services:
    log = read_file(f"incidents/{incident}/logs/{svc}.log")
    line = ask(
        f"We were paged with: {page[:200]}\nFind the first anomaly in this log.\n{log}",
        "14:<int 10 59> [<pick INFO=3 WARN=3 ERROR=4>] <words 10>",
    )
    m = re.match(r"(\d\d:\d\d) \[(\w+)\] (.*)", line)
    if not m:
        print("could not parse", svc)
        continue
    events.append({"svc": svc, "at": m[1], "level": m[2], "what": m[3]})

events.sort(key=lambda e: e["at"])
print(Counter(e["level"] for e in events).most_common())

# %% line the suspicious ones up with deploys
suspects = [e for e in events if e["level"] != "INFO"]
for e in suspects:
    history = sandbox(f"deployctl history {e['svc']} --env {incident} --before {e['at']}")
    e["deploy"] = history["stdout"] if history["exit_code"] == 0 else "no recent deploy"
    e["role"] = ask(f"Cause or symptom?\n{e['what']}\nDeploys: {e['deploy']}", "<pick cause=1 symptom=2>")

timeline = "\n".join(f"{e['at']} {e['svc']}: {e['what']} ({e.get('role', 'noise')})" for e in events)
causes = [e for e in suspects if e["role"] == "cause"] or events[:1]

# %% five whys
chain = [causes[0]["what"]]
for _ in range(5):
    chain.append(ask(f"{timeline}\n\nWhy did this happen: {chain[-1]}", "<words 14>"))

# %% actions
actions = ask("Propose action items.\n" + " <- ".join(chain), "<lines 4 6>").splitlines()
owners = {}
for action in actions:
    similar = search(f"past postmortems {action}", k=2)
    owners[action] = ask(f"Who should own '{action}'? Last time: {similar[0]['snippet']}", "<pick sre platform data>")

doc = ask(f"Write a blameless postmortem.\n{timeline}\nRoot cause: {chain[-1]}\nActions: {owners}", "<words 90>")
write_file(f"incidents/{incident}/postmortem.md", doc)
notify("incidents", f"Postmortem for {incident} is ready, with {len(actions)} actions")
print("causes:", [e["svc"] for e in causes])
print("owners:", sorted(Counter(owners.values()).items()))
print(doc[:120])
