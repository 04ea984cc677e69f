"""Size markets by splitting each quantity into factors until they can be looked up or guessed."""

import math
import sys
from dataclasses import dataclass, field
from statistics import median

from agent_tools import ask, search, write_file


@dataclass
class Quantity:
    question: str
    value: float = 0
    basis: str = "product"
    factors: list["Quantity"] = field(default_factory=list)

    def outline(self, indent=0):
        head = f"{'  ' * indent}{self.question[:40]} = {self.value:.3g} ({self.basis})"
        return "\n".join([head] + [factor.outline(indent + 1) for factor in self.factors])


def estimate(question, depth=0):
    if depth:
        evidence = search(question, k=2)
        best = max(evidence, key=lambda hit: hit["score"])
        if best["score"] > 0.8:
            figure = ask(f"Read off the figure for: {question}\n{best['snippet']}", "<int 2 90>")
            return Quantity(question, float(figure), "sourced")
    if depth == 2:
        guesses = [
            float(ask(f"As {who}, guess: {question}", "<int 2 90>")) for who in ("an optimist", "a cynic", "an actuary")
        ]
        return Quantity(question, median(guesses), "guessed")
    parts = ask(f"Write this as a product of simpler quantities: {question}", "<lines 2 3>").splitlines()
    factors = [estimate(part, depth + 1) for part in parts]
    return Quantity(question, math.prod(factor.value for factor in factors), factors=factors)


def main(country):
    memo = []
    for product in ("e-bike repairs", "home batteries", "pet insurance", "language tutoring"):
        root = estimate(f"Yearly spend on {product} in {country}")
        check = ask(f"Sanity-check this estimate.\n{root.outline()}", "<pick plausible=2 high=1 low=1>")
        root.value *= {"high": 0.5, "low": 2}.get(check, 1)
        memo.append(root.outline())
        print(f"{product}: {root.value:.2e} from {len(root.factors)} factors, judged {check}")
    advice = ask("Which market should we enter?\n" + "\n\n".join(memo), "<words 20>")
    write_file(f"sizing/{country}.txt", "\n\n".join([*memo, advice]))
    print(advice)


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "demo")
