"""Run a knockout tournament of advertising slogans, each match judged best of three."""

import functools
import random
import sys
import time

from agent_tools import ask

BRAND = sys.argv[1] if len(sys.argv) > 1 else "demo"
TONES = ["witty", "plain", "bold", "warm", "nerdy", "luxurious", "urgent", "calm", "retro", "green", "local", "dry"]
JUDGES = ["a student", "a parent", "a retiree"]


def timed(fn):
    @functools.wraps(fn)
    def wrapper(*args, **kwargs):
        began = time.perf_counter()
        try:
            return fn(*args, **kwargs)
        finally:
            print(f"{fn.__name__} took {time.perf_counter() - began:.2f}s", file=sys.stderr)

    return wrapper


def play(a, b):
    wins = {"A": 0, "B": 0}
    for judge in JUDGES:
        wins[ask(f"You are {judge}. Which slogan is better?\nA: {a}\nB: {b}", "<pick A B>")] += 1
        if max(wins.values()) == 2:
            break
    return a if wins["A"] > wins["B"] else b


@timed
def play_round(field):
    bye = [field.pop()] if len(field) % 2 else []
    return bye + [play(a, b) for a, b in zip(field[::2], field[1::2], strict=True)]


entries = {ask(f"Write a {tone} slogan for {BRAND} coffee", "<words 6>", temperature=0.9): tone for tone in TONES}
field = list(entries)
random.Random(BRAND).shuffle(field)
while len(field) > 1:
    field = play_round(field)
    print("through:", ", ".join(entries[slogan] for slogan in field))
print("winner:", field[0])
