"""Evolve the instruction of an intent classifier against a small labelled set."""

import random
import statistics
import sys
from dataclasses import dataclass

from agent_tools import ask

DEV_SET = [
    ("I was charged twice", "billing"),
    ("Where is my parcel?", "shipping"),
    ("The reset link has expired", "account"),
    ("Can I get a VAT invoice?", "billing"),
    ("It went to my old address", "shipping"),
    ("Please delete my profile", "account"),
]
POPULATION = 4
GENERATIONS = 3


@dataclass
class Candidate:
    instruction: str
    score: float | None = None
    misses: tuple[str, ...] = ()

    def evaluate(self):
        misses = []
        for message, label in DEV_SET:
            guess = ask(f"{self.instruction}\n\nMessage: {message}", "<pick billing shipping account>")
            if guess != label:
                misses.append(f"{message!r} is {label}, not {guess}")
        self.misses = tuple(misses)
        self.score = 1 - len(misses) / len(DEV_SET)

    def mutate(self, style):
        mistakes = "\n".join(self.misses)
        return Candidate(ask(f"Rewrite to be {style}:\n{self.instruction}\nIt got wrong:\n{mistakes}", "<words 18>"))


def evolve(product):
    rng = random.Random(0)
    styles = ["shorter", "more explicit", "example-led", "a checklist", "more formal"]
    seed = Candidate(f"Classify this message to {product} support.")
    population = [seed] + [seed.mutate(style) for style in styles[: POPULATION - 1]]
    for generation in range(1, GENERATIONS + 1):
        for candidate in population:
            if candidate.score is None:
                candidate.evaluate()
        population.sort(key=lambda c: c.score, reverse=True)
        mean = statistics.mean(c.score for c in population)
        print(f"generation {generation}: best {population[0].score:.2f}, mean {mean:.2f}")
        if population[0].score == 1 or generation == GENERATIONS:
            break
        parents = population[:2]
        population = parents + [rng.choice(parents).mutate(style) for style in rng.sample(styles, POPULATION - 1)]
    return population[0]


if __name__ == "__main__":
    print(evolve(sys.argv[1] if len(sys.argv) > 1 else "shop").instruction)
