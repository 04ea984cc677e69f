import json
import subprocess
from pathlib import Path

from kit import SIZE, URL, account, ask, keep, next_effect

with account():
    for job in range(1 + SIZE // 2):
        patch = ask(f"patch {job}")
        subprocess.run(["sh", "-c", 'echo "$0" >> patches.txt', patch], check=True)
        path, body = next_effect(patches=Path("patches.txt").read_text())
        command = ["curl", "-sS", "--noproxy", "*", URL + path, "--json", json.dumps(body)]
        print(keep(subprocess.run(command, capture_output=True, text=True, check=True).stdout))
