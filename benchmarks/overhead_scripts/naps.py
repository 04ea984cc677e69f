"""A chain of calls that only sleep, with next to no imports or work."""

import json
import time

from lookahead import tool


@tool(prefetch=True)
def follow(path):
    time.sleep(0.1)
    return json.dumps([*path, len(path)])


path = []
for _ in range(40):
    path = json.loads(follow(path))
print(path)
