"""Nothing to overlap: each prompt is the last answer. Prints the seconds that its calls took."""

import sys
import time

from witness import ask

answer = ask("chain")
began = time.time()
for _ in range(int(sys.argv[1])):
    answer = ask(f"chain {answer}")
print(time.time() - began)
