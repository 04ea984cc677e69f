"""Have Claude solve each exercise, run its tests, and feed the failures back."""

import re
import subprocess
import sys
from pathlib import Path

import anthropic

MAX_ATTEMPTS = 3
client = anthropic.Anthropic()


def solve(folder):
    messages = [{"role": "user", "content": f"Write solution.py to pass this:\n{(folder / 'check.py').read_text()}"}]
    for attempt in range(1, MAX_ATTEMPTS + 1):
        reply = client.messages.create(model="claude-sonnet-4-5", max_tokens=1024, messages=messages).content[0].text
        code = re.search(r"```python\n(.*?)```", reply, re.DOTALL)
        (folder / "solution.py").write_text(code.group(1) if code else reply)
        test = subprocess.run(
            [sys.executable, "-B", "check.py"], cwd=folder, capture_output=True, text=True, timeout=60
        )
        if test.returncode == 0:
            return attempt
        messages.append({"role": "assistant", "content": reply})
        messages.append({"role": "user", "content": f"That failed:\n{test.stderr[-2000:]}\nTry again."})
    return None


solved = 0
exercises = sorted(Path("exercises").iterdir())
for exercise in exercises:
    attempts = solve(exercise)
    print(f"{exercise.name}: " + (f"passed on attempt {attempts}" if attempts else "gave up"))
    solved += attempts is not None
print(f"{solved} of {len(exercises)} solved")
