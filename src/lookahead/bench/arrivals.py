"""Who asks for what, and when. The same seed gives the same arrivals."""

from __future__ import annotations

from collections.abc import Sequence
from itertools import cycle
from pathlib import Path
from random import Random
from typing import NamedTuple

HOT_SCRIPTS, HOT_WEIGHT = 3, 3
HOT_TASKS, HOT_TASK_SHARE = 3, 0.1


class Arrival(NamedTuple):
    at: float  # Seconds from the start.
    script: Path
    task: str


def arrivals(scripts: Sequence[Path], per_hour: float, seconds: float, seed: int) -> list[Arrival]:
    """Poisson arrivals. A few scripts are hot, and a few tasks, and so their prompts, come again and again."""
    rng = Random(seed)
    hot = rng.sample(scripts, min(HOT_SCRIPTS, len(scripts)))
    weights = [HOT_WEIGHT if script in hot else 1 for script in scripts]
    found: list[Arrival] = []
    at = 0.0
    while (at := at + rng.expovariate(per_hour / 3600)) < seconds:
        task = f"hot{rng.randrange(HOT_TASKS)}" if rng.random() < HOT_TASK_SHARE else f"task{len(found)}"
        found.append(Arrival(at, rng.choices(scripts, weights)[0], f"{task}-{seed}"))
    return found


def mixed(schedule: Sequence[Arrival], scripts: Sequence[Path], share: float, seed: int) -> list[Arrival]:
    """Give a share of the arrivals to these other scripts, in turn. The rest, and all times and tasks, stay."""
    rng, turns = Random(f"mixed {seed}"), cycle(scripts)
    return [arrival._replace(script=next(turns)) if rng.random() < share else arrival for arrival in schedule]
