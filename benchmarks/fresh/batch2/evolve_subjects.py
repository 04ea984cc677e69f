"""Evolve an email subject line with a small genetic algorithm, scored by a simulated reader."""

import random
import sys
from functools import cache

from agent_tools import ask

CAMPAIGN = sys.argv[1] if len(sys.argv) > 1 else "demo"
POPULATION = 8
SURVIVORS = 3
GENERATIONS = 4
GOOD_ENOUGH = 99

random.seed(CAMPAIGN)


@cache
def fitness(subject: str) -> int:
    return int(ask(f"Out of 100 readers, how many open an email titled: {subject}", "<int 5 99>"))


def offspring(parents: list[str]) -> str:
    if random.random() < 0.4:
        twist = random.choice(["shorter", "funnier", "a question", "more specific"])
        return ask(f"Make this {twist}: {random.choice(parents)}", "<words 6>", temperature=0.8)
    mother, father = random.sample(parents, 2)
    return ask(f"Blend these subject lines:\n{mother}\n{father}", "<words 6>", temperature=0.8)


def evolve() -> str:
    population = [ask(f"Subject line {i} for the {CAMPAIGN} spring sale", "<words 6>") for i in range(POPULATION)]
    for generation in range(GENERATIONS):
        population.sort(key=fitness, reverse=True)
        print(f"generation {generation}:", [fitness(subject) for subject in population])
        if generation >= 2 and fitness(population[0]) >= GOOD_ENOUGH:
            break
        parents = population[:SURVIVORS]
        population = parents + [offspring(parents) for _ in range(POPULATION - SURVIVORS)]
    return max(population, key=fitness)


if __name__ == "__main__":
    best = evolve()
    print(best, fitness(best))
