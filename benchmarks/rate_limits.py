"""Time a batch that needs ten minutes of a limit by the minute, against the least that the provider allows.

Real gateway sessions run on a virtual clock. The provider counts as Anthropic does: see tests/support/rated.py.
"""

import argparse
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from support.rated import Metered, batch
from support.virtual import run_virtually

from lookahead.quota.limit import Limit

CASES = {
    "tokens": ({"tokens": 200_000}, {}, {}),
    "tokens-no-headers": ({"tokens": 200_000}, {"headers": False}, {}),
    "tokens-cached": ({"tokens": 200_000}, {}, {"system": 5000}),
    "tokens-slow": ({"tokens": 200_000}, {"latency": (10, 30)}, {"at_once": 150}),
    "input-cached": ({"input_tokens": 130_000, "output_tokens": 200_000}, {}, {"system": 5000}),
    "output": ({"input_tokens": 500_000, "output_tokens": 75_000}, {}, {}),
    "requests": ({"requests": 250}, {}, {}),
}


async def measure(case, gateways, shape, runs):
    sizes, behaviour, options = CASES[case]
    provider = Metered(limit := Limit(**sizes), **behaviour)
    seconds = await batch(provider, limit, runs, gateways, shape, **options)
    print(
        f"{case:18} {gateways:2} gateways, {shape}: {seconds:5.0f} s, {seconds / provider.floor():.3f} of the floor, "
        f"{seconds / provider.at_the_rate():.3f} of its amount over the rate, {provider.refused} refused",
        flush=True,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=CASES, help=", ".join(CASES))
    parser.add_argument("--gateways", type=int, nargs="+", default=[1, 3, 16])
    parser.add_argument("--shape", choices=["batch", "chain"], default="batch", help="a chain has no guesses")
    parser.add_argument("--runs", type=int, default=250)
    options = parser.parse_args()
    for case in options.cases:
        for gateways in options.gateways:
            run_virtually(measure(case, gateways, options.shape, options.runs))
