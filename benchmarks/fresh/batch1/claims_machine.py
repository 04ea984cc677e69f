"""Move insurance claims through a state machine from intake to payment or denial."""

import json
import sys
from enum import Enum, auto

from agent_tools import ask, notify, read_file, search


class State(Enum):
    INTAKE = auto()
    COVERAGE = auto()
    INVESTIGATE = auto()
    ASSESS = auto()
    PAID = auto()
    DENIED = auto()


def intake(claim):
    claim["form"] = read_file(f"claims/{claim['id']}.txt")
    return State.COVERAGE


def coverage(claim):
    shape = '{"covered": <pick true=8 false=2>, "risk": <int 0 9>}'
    match json.loads(ask(f"Check cover and fraud risk.\n{claim['form']}", shape)):
        case {"covered": False}:
            return State.DENIED
        case {"risk": risk} if risk >= 7:
            return State.INVESTIGATE
        case _:
            return State.ASSESS


def investigate(claim):
    reports = [hit["snippet"] for hit in search(f"incident report {claim['id']}", k=2)]
    verdict = ask(f"Do the reports bear out the claim?\n{reports}\n{claim['form']}", "<pick yes=7 no=3>")
    return State.ASSESS if verdict == "yes" else State.DENIED


def assess(claim):
    claim["amount"] = max(0, int(ask(f"Estimate the loss.\n{claim['form']}", "<int 300 8000>")) - 250)
    return State.PAID


HANDLERS = {State.INTAKE: intake, State.COVERAGE: coverage, State.INVESTIGATE: investigate, State.ASSESS: assess}


def main():
    batch = sys.argv[1] if len(sys.argv) > 1 else "demo"
    paid = 0
    for n in range(12):
        claim, state, trail = {"id": f"{batch}-{n:03}", "amount": 0}, State.INTAKE, []
        while state in HANDLERS:
            state = HANDLERS[state](claim)
            trail.append(state.name)
        letter = ask(f"Tell the holder of {claim['id']}: {state.name}, amount {claim['amount']}", "<words 30>")
        notify("policyholders", letter)
        paid += claim["amount"]
        print(claim["id"], " > ".join(trail))
    print("paid out", paid)


if __name__ == "__main__":
    main()
