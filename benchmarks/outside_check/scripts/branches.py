import sys

from kit import SIZE, account, act, ask, fetch

with account():
    raised = 0
    for case in range(SIZE):
        if "yes" in ask(f"is {case} urgent"):
            print(case, ask(f"escalate {case}"), act(case=case))
            raised += 1
        elif "yes" in ask(f"is {case} known"):
            print(case, fetch("search", case))
        else:
            print(case, ask(f"close {case}"))
sys.exit(3 * (raised % 2))
