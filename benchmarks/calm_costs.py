"""What each rule that protects a provider costs where the provider is calm. It runs on a virtual clock.

    python benchmarks/calm_costs.py [--seeds 3]

Scripts arrive at random for 400 s, and their needed calls fill `--load` of a quota that is not cancellable. Calls
take 2 to 30 s. Each figure is the geometric mean of the scripts' speedups over the sum of their calls' latencies.
"""

import argparse
import asyncio
import math
import random
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))

from support.providers import Fleet, Provider, later
from support.virtual import run_virtually

from lookahead.core.messages import Plan
from lookahead.quota.fairness import Owner
from lookahead.quota.limit import Limit, reserve_of

PROGRAMS = {
    "chain": (40, 1, 0),
    "narrow": (8, 6, 1),
    "branchy": (3, 20, 6),
    "wide": (1, 80, 0),
}  # Phases, width, wrong.
MEAN_SECONDS, MEAN_CALLS, SECONDS = 6.4, 57, 400
OFF = {
    "the controller": ("lookahead.quota.congestion.Congestion.admits_guess", lambda *_: True),
    "the allowance of tokens": ("lookahead.calls.waste.FIRST_TOKENS", 10**12),
    "the wider start of proven code": ("lookahead.calls.history.History.teach", lambda *_: None),
    "the budget of bytes": ("lookahead.calls.waste.MOST_BYTES", 1 << 50),
    "the reserve": (f"{__name__}.reserve_of", lambda slots: 0),
    "fair shares": (f"{__name__}.owner_of", lambda program: SameForTurns(program=program)),
}


class SameForTurns(Owner):
    """All such owners count as one in a queue, and each still has its program's history."""

    def __eq__(self, other):
        return isinstance(other, Owner)

    def __hash__(self):
        return 0


class Model(Provider):
    def seconds(self, key):
        return min(30, max(2, random.Random(f"{self.seed} {key}").lognormvariate(math.log(5), 0.7)))


def owner_of(program):
    return Owner(program=program)


async def script(fleet, model, number, program, tokens):
    run, (phases, width, wrong), plain = fleet.script(f"run{number}", tokens, owner_of(program)), PROGRAMS[program], 0
    await run.session.open(fresh=True)
    for phase in range(phases):
        keys, unused = run.keys(width, f"{phase} "), run.keys(wrong, f"{phase} wrong ")
        run.guess(unused, 0.5)
        for key in keys:
            await run.ask(key, keys[1:] if key is keys[0] else ())
            plain += model.seconds(key)
        run.session.receive(Plan((), {}, tuple(unused)))
    return plain / run.end()


async def mix(seed, options):
    model, dice, at, runs = Model(seed, frees_slots=False), random.Random(seed), 0.0, []
    fleet = Fleet(model, limit=Limit(options.slots, reserve=reserve_of(options.slots)))
    while (at := at + dice.expovariate(options.load * options.slots / MEAN_SECONDS / MEAN_CALLS)) < SECONDS:
        arguments = fleet, model, len(runs), dice.choice(list(PROGRAMS)), options.tokens
        runs.append(later(at, lambda arguments=arguments: script(*arguments)))
    speedups = await asyncio.gather(*runs)
    await fleet.close()
    return statistics.geometric_mean(speedups[int(options.skip * len(speedups)) :])


def measure(off, seed, options):
    with ExitStack() as stack:
        for name in off:
            stack.enter_context(patch(*OFF[name]))
        return run_virtually(mix(seed, options))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--slots", type=int, default=300)
    parser.add_argument("--load", type=float, default=0.8)
    parser.add_argument("--tokens", type=int, default=2000, help="in each prompt")
    parser.add_argument("--skip", type=float, default=0.5, help="the share of scripts that only warm up")
    options = parser.parse_args()
    cases = {"every rule": [], **{f"without {name}": [name] for name in OFF}, "with none": list(OFF)}
    with ProcessPoolExecutor(4) as pool:
        results = {
            name: [pool.submit(measure, off, n, options) for n in range(options.seeds)] for name, off in cases.items()
        }
        for name, futures in results.items():
            print(f"{name:40}", *(f"{each.result():.3f}" for each in futures))


if __name__ == "__main__":
    main()
