"""Investigate the biggest lines of a cloud bill with a plan-and-execute agent until enough is saved."""

import json
import sys
from typing import NamedTuple

from agent_tools import ask, notify, read_file
from toolbox.actions import REGISTRY, ActionFailed, describe

SPEND = {"compute": 9100, "database": 7400, "egress": 5200, "storage": 4800, "logs": 3900, "gpu": 3600, "nat": 2100}
STEP = '{"tool": "<pick metrics=3 config=3 prices=3 shell=1>", "target": "<words 1>"}'
GOAL = 9000


class Saving(NamedTuple):
    service: str
    dollars: int
    how: str


def investigate(account, service):
    bill = read_file(f"{account}/bill/{service}.csv")
    plan = json.loads(ask(f"Tools:\n{describe()}\nPlan how to cut {service}.\n{bill}", f"[{STEP}, {STEP}, {STEP}]"))
    notes = []
    while plan and len(notes) < 5:
        step = plan.pop(0)
        try:
            notes.append(REGISTRY[step["tool"]](account, step["target"]))
        except (KeyError, ActionFailed) as error:
            notes.append(f"{step['tool']} failed: {error!r}")
            plan.insert(0, json.loads(ask(f"Replace the failed step.\n{notes}", STEP)))
    how = ask(f"Recommend one change to {service}.\n" + "\n".join(notes), "<words 15>")
    percent = int(ask(f"What percentage would this save?\n{how}", "<int 5 30>"))
    return Saving(service, SPEND[service] * percent // 100, how)


def main(account="demo"):
    savings = []
    for service in sorted(SPEND, key=SPEND.get, reverse=True):
        savings.append(saving := investigate(account, service))
        print(f"{saving.service:9}${saving.dollars:>5,} {saving.how[:35]}")
        if saving.dollars >= 500:
            notify(f"owners-{service}", saving.how)
        if sum(s.dollars for s in savings) >= GOAL:
            break
    notify("finance", ask(f"Write up these savings: {[s._asdict() for s in savings]}"))
    print(f"${sum(s.dollars for s in savings):,} of ${GOAL:,} found")


if __name__ == "__main__":
    main(*sys.argv[1:])
