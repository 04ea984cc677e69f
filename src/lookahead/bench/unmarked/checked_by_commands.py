"""Have a model write each page, and check it with real commands in a temporary folder."""

import subprocess
import sys
import tempfile
from pathlib import Path

from openai import OpenAI

task = sys.argv[1]
client = OpenAI(max_retries=8)

for number in range(24):
    page = client.responses.create(model="sim", input=f"Write page {number} of the manual for {task}.").output_text
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "page.txt").write_text(page)
        size = subprocess.run(["wc", "-c", "page.txt"], cwd=folder, capture_output=True, text=True, check=True)
        found = subprocess.run(["grep", "-q", "ka", "page.txt"], cwd=folder)
    print(number, size.stdout.split()[0], found.returncode)
