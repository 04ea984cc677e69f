"""Nothing but the local work that the runtime's hooks touch most. Argument: deepcopy or clock."""

import copy
import sys
import time

if sys.argv[1] == "deepcopy":
    rows = [{"number": n, "tags": ["a", "b"], "scores": {"first": n / 2}} for n in range(1000)]
    print(sum(len(copy.deepcopy(rows)) for _ in range(800)))
else:
    print(sum(time.time() > 0 for _ in range(20_000_000)))
