"""Rank system prompts by pairwise judging, in both orders to cancel position bias."""

import itertools
import sys
from collections import Counter

from agent_tools import ask

PERSONAS = {
    "terse": "Answer in as few words as you can.",
    "tutor": "Explain step by step, for a beginner.",
    "expert": "Answer as a senior specialist would to a colleague.",
    "socratic": "Lead the reader to the answer with questions.",
}
QUESTIONS = [
    "Why does my sourdough collapse in the oven?",
    "When should I use a median and not a mean?",
    "How does a heat pump work below freezing?",
    "What is the difference between a lease and a licence?",
    "Why is DNS propagation slow?",
]
K = 24


def judge(suite, question, first, second):
    prompt = f"[{suite}] Which answer helps more?\nQuestion: {question}\n\nA: {first}\n\nB: {second}"
    return ask(prompt, "<words 20>\nWinner: <pick A=5 B=4 tie=1>").rsplit(":", 1)[1].strip()


def main():
    suite = sys.argv[1] if len(sys.argv) > 1 else "helpfulness"
    ratings = dict.fromkeys(PERSONAS, 1000.0)
    positions = Counter()

    for question in QUESTIONS:
        answers = {name: ask(f"{system}\n\n{question}") for name, system in PERSONAS.items()}
        for left, right in itertools.combinations(answers, 2):
            forward = judge(suite, question, answers[left], answers[right])
            backward = judge(suite, question, answers[right], answers[left])
            positions.update([forward, backward])
            match forward, backward:
                case "A", "B":
                    outcome = 1.0
                case "B", "A":
                    outcome = 0.0
                case _:
                    outcome = 0.5
            expected = 1 / (1 + 10 ** ((ratings[right] - ratings[left]) / 400))
            ratings[left] += K * (outcome - expected)
            ratings[right] -= K * (outcome - expected)
        print(f"after {question!r}: {max(ratings, key=ratings.get)} leads")

    for name, rating in sorted(ratings.items(), key=lambda item: -item[1]):
        print(f"{name:10}{rating:7.1f}")
    print(f"first position won {positions['A'] / positions.total():.0%} of judgements")


if __name__ == "__main__":
    main()
