"""Rank grant proposals by quicksort with the model as comparator, and fund from the top down."""

import sys

from agent_tools import ask, notify, read_file

ROUND = sys.argv[1] if len(sys.argv) > 1 else "demo"
POT = 250_000


def load(number):
    text = read_file(f"grants/{ROUND}/{number}.md")
    return {
        "number": number,
        "pitch": ask(f"Summarise without naming the applicant:\n{text}", "<words 25>"),
        "cost": 1000 * int(ask(f"How many thousands does it ask for?\n{text}", "<int 20 90>")),
    }


def stronger(a, b):
    return ask(f"Which is the stronger proposal?\nA: {a['pitch']}\nB: {b['pitch']}", "<pick A B>") == "A"


def rank(proposals):
    if len(proposals) <= 1:
        return proposals
    pivot, *rest = proposals
    above, below = [], []
    for proposal in rest:
        (above if stronger(proposal, pivot) else below).append(proposal)
    return [*rank(above), pivot, *rank(below)]


def main():
    remaining = POT
    for place, proposal in enumerate(rank([load(n) for n in range(1, 11)]), 1):
        if proposal["cost"] > remaining:
            print(f"the pot runs out at place {place}, with {remaining} left")
            return
        remaining -= proposal["cost"]
        notify("applicants", ask(f"Write an award letter for: {proposal['pitch']}", "<words 30>"))
        print(place, f"proposal {proposal['number']}", proposal["cost"])


if __name__ == "__main__":
    main()
