"""Rounds of independent calls, so that it always wants WIDTH at once. With `eager`, it sends them all itself."""

import sys
from concurrent.futures import ThreadPoolExecutor

from witness import ask

width, rounds, eager = int(sys.argv[1]), int(sys.argv[2]), "eager" in sys.argv
topic = "start"
for _ in range(rounds):
    prompts = [f"wide {topic} {number}" for number in range(width)]
    answers = list(ThreadPoolExecutor(width).map(ask, prompts)) if eager else [ask(prompt) for prompt in prompts]
    topic = max(answers)
print(topic)
