"""What starting calls together costs where the provider caches prompt prefixes.

The bill is for prompt tokens, relative to a plain run's.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor

from overhead import SCRIPTS
from timing import LOOKAHEAD, PLAIN, timed

from lookahead.bench.environment import clear_environment
from lookahead.sim.process import Simulator

WAYS = {
    "plain Python": (PLAIN, "in-turn"),
    "threads, all at once": (PLAIN, "at-once"),
    "threads, first call alone": (PLAIN, "first-alone"),
    # Over plain HTTP, lookahead expects a cache only if the request names one. Over HTTPS it always does.
    "lookahead, no cache seen": (LOOKAHEAD, "in-turn"),
    "lookahead": (LOOKAHEAD, "in-turn document"),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--words", type=int, default=8000, help="the length of the shared prefix")
    parser.add_argument("--questions", type=int, default=20)
    parser.add_argument("--scale", type=float, default=0.25)
    parser.add_argument("--read-price", type=float, default=0.1, help="of a cached token, over a fresh one")
    options = parser.parse_args()
    script = [SCRIPTS / "shared_prefix.py", str(options.words), str(options.questions)]
    with Simulator(scale=options.scale, prefix_cache=True) as sim, ProcessPoolExecutor(len(WAYS)) as pool:
        jobs = [pool.submit(timed, [*program, *script, *how.split()], sim.url, {}) for program, how in WAYS.values()]
        runs = [job.result() for job in jobs]
    print(f"{'':26} seconds  cached    bill")
    bills = []
    for name, run in zip(WAYS, runs, strict=True):
        if run.code or run.stdout != runs[0].stdout:
            raise SystemExit(f"WRONG: {name}: {run.stderr}")
        prompt, read = (sum(entry["usage"][kind] for entry in run.log) for kind in ("prompt", "cache_read"))
        bills.append(prompt - read + read * options.read_price)
        print(f"{name:26}{run.seconds:8.1f}{read / prompt:8.0%}{bills[-1] / bills[0]:7.2f}x")


if __name__ == "__main__":
    clear_environment()
    main()
