"""Run a Delphi panel of simulated experts on a project's durations until their estimates converge."""

import json
import re
import statistics
import sys
from dataclasses import asdict, dataclass, field

from agent_tools import ask, read_file, write_file

PACKAGES = ["groundworks", "steel frame", "facade", "fit-out"]
MAX_ROUNDS = 4


@dataclass
class Expert:
    role: str
    said: list[str] = field(default_factory=list)

    def estimate(self, brief, feedback, low, high):
        prompt = f"You are the {self.role}. How many weeks?\n{brief}\nYou last said: {self.said[-1:]}\n{feedback}"
        self.said.append(ask(prompt, f"<words 12>, so <int {low} {high}> weeks"))
        return int(re.findall(r"(\d+) weeks", self.said[-1])[-1])


@dataclass
class Consensus:
    package: str
    weeks: float
    spread: float
    rounds: int


def deliberate(project, package):
    brief = read_file(f"{project}/packages/{package}.md")
    panel = [Expert(role) for role in ("site manager", "surveyor", "engineer", "planner", "subcontractor")]
    feedback, low, high = "", 4, 40
    rounds = 0
    while True:
        rounds += 1
        estimates = [expert.estimate(brief, feedback, low, high) for expert in panel]
        q1, middle, q3 = statistics.quantiles(estimates, n=4)
        if q3 - q1 <= 6 or rounds == MAX_ROUNDS:
            return Consensus(package, middle, q3 - q1, rounds)
        low, high = int(q1), int(q3)
        views = "\n".join(expert.said[-1] for expert in panel)
        feedback = f"Median {middle}. " + ask(f"Summarise these views without names.\n{views}", "<words 25>")


def main():
    project = sys.argv[1] if len(sys.argv) > 1 else "demo"
    results = [deliberate(project, package) for package in PACKAGES]
    for result in results:
        print("{package}: {weeks} weeks (IQR {spread}) after {rounds} rounds".format(**asdict(result)))
    shakiest = max(results, key=lambda result: result.spread)
    advice = ask(f"How much contingency does {shakiest} need, and why?", "<words 15>")
    write_file(f"{project}/durations.json", json.dumps({"results": [asdict(r) for r in results], "advice": advice}))
    print(f"total {sum(result.weeks for result in results)} weeks; {advice[:60]}")


if __name__ == "__main__":
    main()
