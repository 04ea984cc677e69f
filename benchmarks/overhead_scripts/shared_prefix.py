"""Questions about one long document. Arguments: words in the document, questions, and how to send them."""

import sys
from concurrent.futures import ThreadPoolExecutor

from agent_tools import ask

length, count, how = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
document = " ".join(f"word{number}" for number in range(length))
prompts = [f"{document}\n\nQuestion {number}?" for number in range(count)]
in_turn = {"in-turn": count, "first-alone": 1, "at-once": 0}[how]
for prompt in prompts[:in_turn]:
    print(ask(prompt))
if in_turn < count:
    with ThreadPoolExecutor(count) as threads:
        print(*threads.map(ask, prompts[in_turn:]), sep="\n")
