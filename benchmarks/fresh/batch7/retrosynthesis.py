"""Plan routes to target molecules by working backwards to chemicals that can be bought."""

import functools
import math
import sys

from agent_tools import ask, notify, read_file, search

CAMPAIGN = sys.argv[1] if len(sys.argv) > 1 else "demo"
BLOCK = "<pick aryl amino nitro bromo keto>-<pick ester amide phenol>"


def retry(attempts):
    def decorator(function):
        @functools.wraps(function)
        def inner(*args):
            for attempt in range(attempts - 1):
                try:
                    return function(*args, hint="Give a number. " * attempt)
                except ValueError:
                    pass
            return function(*args, hint="A bare number only. ", strict=True)

        return inner

    return decorator


@functools.cache
@retry(3)
def price(compound, hint="", strict=False):
    listing = search(f"{compound} supplier catalogue {CAMPAIGN}", k=1)[0]
    if listing["score"] < 0.4:
        return math.inf
    reply = "<int 10 90>" if strict else "<pick 15 30 45 80 enquire>"
    return float(ask(f"{hint}Price per gram of {compound}?\n{listing['snippet']}", reply))


def best_route(compound, path=()):
    """The cheapest way to get a compound, as its cost and steps."""
    if path and (cost := price(compound)) < math.inf:
        return cost, []
    if len(path) == 2 or compound in path:
        return math.inf, []
    best = (math.inf, [])
    for approach in ("coupling", "reduction"):
        proposal = ask(f"{CAMPAIGN}: make {compound} by {approach}, avoiding {path}", f"{BLOCK} + {BLOCK}")
        cost, steps = 20, [f"{proposal} -> {compound}"]
        for precursor in proposal.split(" + "):
            extra, earlier = best_route(precursor, (*path, compound))
            cost, steps = cost + extra, earlier + steps
            if cost >= best[0]:
                break
        else:
            best = (cost, steps)
    return best


def main():
    for number in range(1, 6):
        target = ask("Name the target.\n" + read_file(f"{CAMPAIGN}/targets/{number}.mol"), "<words 1>")
        cost, steps = best_route(target)
        if math.isinf(cost):
            print(f"{target}: no route")
            continue
        notify("lab", ask("Write the procedure and its hazards.\n" + "\n".join(steps)))
        print(f"{target}: {cost:.0f} a gram by {'; '.join(steps)}")
    print(price.cache_info().currsize, "compounds priced")


if __name__ == "__main__":
    main()
