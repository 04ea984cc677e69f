"""Criteria, and the model calls that score a bid against them."""

import functools
import re

from agent_tools import ask

WEIGHTS = {"security": 0.35, "support": 0.15, "fit": 0.3, "price": 0.2}


def retry(times, default):
    def decorate(function):
        @functools.wraps(function)
        def wrapper(*args):
            for attempt in range(times):
                try:
                    return function(*args, attempt=attempt)
                except ValueError:
                    continue
            return default

        return wrapper

    return decorate


@retry(times=3, default=3)
def score(criterion, requirements, bid, attempt=0):
    reminder = " Answer as N/5." * attempt
    text = ask(f"Score the bid on {criterion}.{reminder}\n{requirements}\n{bid}", "<pick 2 3=3 4=3 5=2 n/a>/5")
    found = re.match(r"(\d)/5", text)
    if not found:
        raise ValueError(text)
    return int(found[1])


def weighted(scores):
    return round(sum(WEIGHTS[name] * value for name, value in scores.items()), 2)
