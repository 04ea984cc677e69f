"""Trace who owns a company, breadth first, screening every owner found against a watch list."""

import json
import sys
from collections import defaultdict
from dataclasses import dataclass
from queue import SimpleQueue

from agent_tools import ask, notify, search

MAX_ENTITIES = 15


@dataclass(frozen=True)
class Entity:
    name: str
    level: int = 0
    stake: float = 1.0


def trace(target):
    todo = SimpleQueue()
    todo.put(Entity(target))
    visited = set()
    while not todo.empty() and len(visited) < MAX_ENTITIES:
        entity = todo.get()
        if entity.name in visited:
            continue
        visited.add(entity.name)
        filings = " ".join(hit["snippet"] for hit in search(f"{entity.name} shareholders register", k=2))
        yield entity, filings
        if entity.level < 3:
            owners = json.loads(ask(f"Who owns {entity.name}?\n{filings}", "<list 2 3>"))
            for owner in owners:
                todo.put(Entity(owner, entity.level + 1, entity.stake / len(owners)))


def main():
    target = f"Meridian Holdings {sys.argv[1] if len(sys.argv) > 1 else 'demo'}"
    by_risk = defaultdict(list)
    for entity, filings in trace(target):
        risk = ask(f"Sanctions risk of {entity.name}?\n{filings}", "<pick low=7 medium=2 high=1>")
        by_risk[risk].append(entity)
        print("-" * entity.level, entity.name, f"{entity.stake:.0%}", risk)

    exposure = sum(entity.stake for entity in by_risk["high"])
    if exposure >= 0.25:
        notify("compliance", ask(f"Write an escalation about {[e.name for e in by_risk['high']]}"))
    print({risk: len(entities) for risk, entities in sorted(by_risk.items())}, f"exposure {exposure:.2f}")


if __name__ == "__main__":
    main()
