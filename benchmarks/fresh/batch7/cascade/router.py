"""Routing between model tiers, with a running account of the cost."""

from collections import Counter

from agent_tools import ask

CENTS = {"small": 1, "large": 8}


class Ledger:
    def __init__(self, cents):
        self.cents = cents
        self.calls = Counter()

    def __enter__(self):
        return self

    def __exit__(self, *exc_info):
        print(f"spent {self.spent}c of {self.cents}c on {dict(self.calls)}")

    @property
    def spent(self):
        return sum(CENTS[tier] * count for tier, count in self.calls.items())

    def call(self, tier, prompt, reply):
        self.calls[tier] += 1
        return ask(f"[model: {tier}]\n{prompt}", reply)


def route(ledger, prompt, reply, threshold=65):
    answer, confidence = ledger.call("small", prompt, reply + " @<int 40 99>").rsplit(" @", 1)
    if int(confidence) >= threshold or ledger.spent + CENTS["large"] > ledger.cents:
        return answer
    return ledger.call("large", f"{prompt}\nA first try said: {answer}", reply)
